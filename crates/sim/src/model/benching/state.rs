//! The state of one shard and one nullifier, and what can be read off it.

use std::hash::{Hash, Hasher};

use super::setting::{Bounds, Breach, Bug, Setting};

/// An incarnation is the number of the view that its start made.
pub type View = u8;

pub const VIEWS: usize = 16;
pub const MAX_REPLICAS: usize = 5;

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub enum Hold {
    #[default]
    Free,
    Granted(u8),
    Pinned,
    Decided,
}

/// The winner proposes its charge in ballot 0. The recovery proposes either value in ballot 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Charge,
    FullRefund,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Record {
    pub hold: Hold,
    pub promised: u8,
    pub accepted: Option<(u8, Value)>,
}

impl Record {
    /// S8: a grant that meets no other claim stays a grant.
    pub fn copy(&mut self, source: Self) {
        self.hold = match (self.hold, source.hold) {
            (Hold::Free, Hold::Granted(_)) => source.hold,
            (own @ Hold::Granted(_), theirs) if own == theirs => own,
            (own, Hold::Free) => own,
            (Hold::Decided, _) | (_, Hold::Decided) => Hold::Decided,
            _ => Hold::Pinned,
        };
        self.promised = self.promised.max(source.promised);
        self.accepted = self.accepted.max(source.accepted);
    }

    /// S12: the same, with any planted mistake.
    pub fn cover(&mut self, setting: &Setting, mut source: Self) {
        match setting.bug {
            Some(Bug::CopySkipsPromises) if source.accepted.is_none() => source.promised = 0,
            Some(Bug::CopySkipsAccepts) => source.accepted = None,
            Some(Bug::CopySkipsSettlements) if source.hold == Hold::Decided => return,
            _ => {}
        }
        let own = self.hold;
        self.copy(source);
        match (own, source.hold) {
            (Hold::Free | Hold::Granted(_), Hold::Granted(_))
                if setting.has(Bug::CopyPinsEverything) =>
            {
                self.hold = Hold::Pinned
            }
            (Hold::Granted(_), Hold::Granted(_)) if setting.has(Bug::CopyKeepsOwnGrant) => {
                self.hold = own
            }
            _ => {}
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Disk {
    pub record: Record,
    pub whole_since: Option<View>,
    /// S14: the incarnation that stopped here as a voter.
    pub stop_record: Option<View>,
    /// S15: the last view adopted. Kept only where the ledger can be lost.
    pub view: Option<View>,
    /// S15: the first view that came after the disk was last empty. Kept likewise.
    pub began: View,
    /// S21: the view whose cover it has waived.
    pub waiver: Option<View>,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Hash)]
pub enum Trust {
    #[default]
    Unread,
    Blank,
    Whole,
    Voting,
}

impl Trust {
    /// What the production rule is given for a seat that has been read.
    pub fn as_read(self) -> Option<quietmeter_store_core::Trust> {
        match self {
            Self::Unread => None,
            Self::Blank => Some(quietmeter_store_core::Trust::Blank),
            Self::Whole => Some(quietmeter_store_core::Trust::Whole),
            Self::Voting => Some(quietmeter_store_core::Trust::Voting),
        }
    }
}

/// What a process has read of each seat in its view. `State::fingerprint` hashes it.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Readings(pub [Trust; MAX_REPLICAS]);

impl Hash for Readings {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub struct Process {
    pub is_voter: bool,
    pub incarnation: View,
    pub seated: View,
    pub view: View,
    /// Its disk, with the writes that are not yet synced.
    pub memory: Disk,
    pub readings: Readings,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Node {
    /// A directory is locked, so each disk has at most one process.
    pub disks: [Option<Disk>; 2],
    pub processes: [Option<Process>; 2],
    /// What the ledger holds.
    pub incarnation: View,
    /// It runs on `last_disk`, and no view names it.
    pub is_idle: bool,
    pub is_written_off: bool,
    /// The rest is known only to the checker.
    pub last_disk: u8,
    pub is_gone: bool,
}

/// A seat in one view.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Listing {
    pub node: u8,
    pub member: View,
    pub seated: View,
    pub is_benched: bool,
    pub is_covered: bool,
}

impl Hash for Listing {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let flags = self.node | u8::from(self.is_benched) << 1 | u8::from(self.is_covered) << 2;
        hasher.write(&[flags, self.member << 4 | self.seated]);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Question {
    ClaimX,
    ClaimY,
    Settle,
    Prepare,
    Accept,
}

/// Where `Seat::yeses` keeps the promises that showed the winner's charge.
pub const PROMISED_WITH_CHARGE: usize = 5;
pub const QUESTIONS: [Question; 5] =
    [Question::ClaimX, Question::ClaimY, Question::Settle, Question::Prepare, Question::Accept];
pub const CLAIMS: [Question; 2] = [Question::ClaimX, Question::ClaimY];

/// States that differ only in the order of seats are alike.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Seat {
    pub history: [Listing; VIEWS],
    /// The founder, and the node that the seat can move to.
    pub nodes: [Node; 2],
    /// For each question, one bit for each view in which the seat said yes.
    pub yeses: [u16; 6],
    /// S12: it has reported its copy in the current view.
    pub has_copied: bool,
    /// S10: one bit for each view in which it has closed.
    pub closed: u16,
    /// S21: one bit for each view in which it has waived a cover.
    pub waived: u16,
    /// The rest is known only to the checker.
    /// Its cover has been waived, so it counts towards the budget again.
    pub is_exposed: bool,
    pub is_faulty: bool,
    pub is_damaged: bool,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Attempt {
    Asking,
    Won,
    GaveUp,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Ledger {
    Founded,
    /// It has a backup's view, and the newest that it has been shown.
    Lost {
        backup: View,
        newest: View,
    },
    Restored,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub struct Shared {
    pub view: View,
    pub ledger: Ledger,
    /// The view in which the horizon passed the ticket's floor.
    pub horizon: Option<View>,
    pub attempts: [Attempt; 2],
    pub proposal: Option<Value>,
    pub signed: Option<Value>,
    pub left: Bounds,
    pub breach: Option<Breach>,
}

#[derive(Clone, Copy)]
pub struct State<const N: usize> {
    pub seats: [Seat; N],
    pub shared: Shared,
}

/// A seat, one of its nodes, and one of that node's disks.
#[derive(Clone, Copy, PartialEq)]
pub struct At(pub usize, pub usize, pub usize);

impl std::fmt::Debug for At {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let seat = char::from(b'A' + self.0 as u8);
        write!(f, "{seat}{}{}", ["", "2"][self.1], ["", "-copy"][self.2])
    }
}

/// The disk that a start finds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Found {
    Synced,
    /// With the writes of the killed process that were not yet synced.
    Written,
    Empty,
    Rotten,
}

impl Process {
    pub fn rejoining(listing: Listing, view: View, memory: Disk) -> Self {
        let Listing { member: incarnation, seated, .. } = listing;
        Self { is_voter: false, incarnation, seated, view, memory, readings: Readings::default() }
    }

    /// S9.
    pub fn trust(&self) -> Trust {
        match self.memory.whole_since {
            _ if self.is_voter => Trust::Voting,
            Some(since) if since == self.seated => Trust::Whole,
            _ => Trust::Blank,
        }
    }
}

impl<const N: usize> State<N> {
    pub const MAJORITY: usize = N / 2 + 1;

    pub fn founded(setting: &Setting) -> Self {
        let disk = Disk { whole_since: Some(0), view: Some(0), ..Disk::default() };
        let process = Process { is_voter: true, ..Process::rejoining(Listing::default(), 0, disk) };
        let founder =
            Node { disks: [Some(disk), None], processes: [Some(process), None], ..Node::default() };
        let races = setting.races();
        let mut state = Self {
            seats: std::array::from_fn(|number| Seat {
                nodes: [founder, Node::default()],
                is_faulty: number < setting.faulty,
                ..Seat::default()
            }),
            shared: Shared {
                view: 0,
                ledger: Ledger::Founded,
                horizon: None,
                attempts: [Attempt::Asking, if races { Attempt::Asking } else { Attempt::GaveUp }],
                proposal: None,
                signed: None,
                left: setting.bounds,
                breach: None,
            },
        };
        if setting.covered > 0 {
            let benched = N - setting.covered;
            state.change_view(|number, listing| listing.is_benched = number >= benched);
            state.cover();
            (0..benched).for_each(|number| state.adopt(setting, At(number, 0, 0), 2));
        }
        state
    }

    pub fn node(&self, at: At) -> &Node {
        &self.seats[at.0].nodes[at.1]
    }

    pub fn node_mut(&mut self, at: At) -> &mut Node {
        &mut self.seats[at.0].nodes[at.1]
    }

    pub fn get(&self, at: At) -> &Process {
        self.node(at).processes[at.2].as_ref().expect("it runs")
    }

    pub fn get_mut(&mut self, at: At) -> &mut Process {
        self.node_mut(at).processes[at.2].as_mut().expect("it runs")
    }

    pub fn processes(&self) -> impl Iterator<Item = At> {
        let places = (0..4 * N).map(|place| At(place / 4, place / 2 % 2, place % 2));
        places.filter(|at| self.node(*at).processes[at.2].is_some())
    }

    pub fn listing(&self, number: usize, view: View) -> Listing {
        self.seats[number].history[usize::from(view)]
    }

    pub fn current(&self, number: usize) -> Listing {
        self.listing(number, self.shared.view)
    }

    /// The disk that a node last started on.
    pub fn place(&self, number: usize, node: usize) -> At {
        At(number, node, self.seats[number].nodes[node].last_disk.into())
    }

    pub fn seated(&self, number: usize) -> At {
        self.place(number, self.current(number).node.into())
    }

    /// Whether the process can act in `view` with the seat that it has now.
    pub fn reaches(&self, setting: &Setting, at: At, view: View) -> bool {
        self.is_named(at, view) && !self.refuses(setting, at, view)
    }

    pub fn is_named(&self, at: At, view: View) -> bool {
        let Listing { node, member, seated, .. } = self.listing(at.0, view);
        self.node(at).processes[at.2].is_some_and(|process| {
            (usize::from(node), member, seated) == (at.1, process.incarnation, process.seated)
                && view >= process.view
        })
    }

    pub fn views_of(&self, setting: &Setting, at: At) -> impl Iterator<Item = View> {
        let named =
            (self.get(at).view..=self.shared.view).take_while(move |v| self.is_named(at, *v));
        named.filter(move |view| !self.refuses(setting, at, *view))
    }

    /// S12: a benched seat has no vote, unless by S21.
    pub fn votes_in(&self, setting: &Setting, at: At) -> impl Iterator<Item = View> {
        let (is_voter, heeds) = (self.get(at).is_voter, !setting.has(Bug::BenchedSeatVotes));
        let is_out =
            move |v| heeds && self.listing(at.0, v).is_benched && !self.is_waived(setting, at.0, v);
        self.views_of(setting, at).filter(move |v| is_voter && !is_out(*v))
    }

    pub fn is_caught_up(&self, number: usize) -> bool {
        let at = self.seated(number);
        self.is_named(at, self.shared.view) && self.get(at).is_voter
    }

    pub fn count(holds: impl Fn(usize) -> bool) -> usize {
        (0..N).filter(|number| holds(*number)).count()
    }
}
