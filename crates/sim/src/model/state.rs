//! One nullifier on one shard: everything that the model remembers.
//!
//! There is no queue of messages. A request that has been sent may reach any process at any later
//! time, any number of times, and a coordinator may act on any subset of the yeses that it was given.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;
use quietmeter_protocol::Epoch;
use quietmeter_store_core::{Accepted, Record, Settlement, Terms, Trust};

/// The one horizon that is ever announced.
pub const HORIZON: Epoch = 2;

pub type View = u8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub open: Option<Record>,
    pub mark: Option<Settlement>,
    pub whole: bool,
    pub pruned: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub disk: Disk,
    /// The views from `born` up to but not including `superseded` name it.
    pub born: View,
    pub superseded: View,
    pub view: View,
    pub voting: bool,
    pub leased: bool,
    pub closing: bool,
    pub knows_horizon: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Client {
    Attempt(u8),
    Recoverer(u8),
    /// A look-up that begins once the spend has been accepted.
    Witness,
}

/// A seat's yes to the question that a client is asking now.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Yes {
    pub client: Client,
    pub view: View,
    pub accepted: Option<Accepted>,
}

/// How far the rejoiner that was born in `reader` has read a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Read {
    pub reader: View,
    pub trust: Trust,
    pub finished: bool,
}

/// Nothing outside a seat refers to it, so states that differ in the order of seats are alike.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Seat {
    /// The newest process, and one that should have died.
    pub processes: [Option<Process>; 2],
    pub backup: Option<Disk>,
    pub damaged: bool,
    /// At the ledger, in the newest view.
    pub closed: bool,
    pub yeses: Vec<Yes>,
    pub reads: Vec<Read>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Attempt {
    Asking,
    Won,
    GaveUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Recoverer {
    Idle,
    Preparing {
        terms: Terms,
        seen: Option<Accepted>,
    },
    /// Its prepare may still be on its way to some replicas.
    Accepting {
        terms: Terms,
        finishing: bool,
        settlement: Settlement,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Breach {
    RanTwice,
    SignedTwice,
    NotFound,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    pub seats: Vec<Seat>,
    pub view: View,
    /// The view in which the horizon rose.
    pub raised: Option<View>,
    pub attempts: [Attempt; 2],
    pub recoverers: [Recoverer; 2],
    pub signed: Option<Settlement>,
    pub breach: Option<Breach>,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let each = self.seats.iter().map(|seat| FixedState::with_seed(1).hash_one(seat));
        each.fold(0, u64::wrapping_add).hash(hasher);
        (self.view, self.raised, self.attempts, &self.recoverers, &self.signed, self.breach)
            .hash(hasher);
    }
}

/// A seat, and whether its zombie is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct At(pub usize, pub bool);

impl Process {
    pub fn start(disk: Disk, view: View, knows_horizon: bool) -> Self {
        Self {
            born: view,
            superseded: View::MAX,
            view,
            voting: false,
            leased: disk.open.is_some(),
            closing: false,
            knows_horizon: knows_horizon || disk.pruned,
            disk,
        }
    }

    pub fn trust(&self) -> Trust {
        match (self.voting, self.disk.whole) {
            (true, _) => Trust::Voting,
            (false, true) => Trust::Whole,
            (false, false) => Trust::Blank,
        }
    }

    pub fn learn(&mut self, mark: Option<Settlement>) {
        if mark.as_ref().is_some_and(|mark| !self.disk.pruned || mark.epoch >= HORIZON) {
            (self.disk.mark, self.disk.open, self.leased) = (mark, None, false);
        }
    }

    pub fn prune(&mut self) {
        self.disk.pruned = true;
        self.disk.mark.take_if(|mark| mark.epoch < HORIZON);
    }

    /// The first step of a round.
    pub fn copy_open(&mut self, source: &Self) {
        if let (Some(record), None) = (&source.disk.open, &self.disk.mark) {
            self.leased |= self.disk.open.is_none();
            self.disk.open = Some(Record::copy(self.disk.open.take(), record));
        }
    }

    /// The rest of a round.
    pub fn copy_settled(&mut self, source: &Self) {
        self.knows_horizon |= source.knows_horizon;
        if source.disk.pruned {
            self.prune();
        }
        if source.disk.whole {
            self.learn(source.disk.mark.clone());
        }
    }
}

impl State {
    pub fn founded(replicas: usize) -> Self {
        let disk = Disk { whole: true, ..Disk::default() };
        let seat = Seat {
            processes: [Some(Process { voting: true, ..Process::start(disk, 0, false) }), None],
            backup: None,
            damaged: false,
            closed: false,
            yeses: Vec::new(),
            reads: Vec::new(),
        };
        Self {
            seats: vec![seat; replicas],
            view: 0,
            raised: None,
            attempts: [Attempt::Asking; 2],
            recoverers: [const { Recoverer::Idle }; 2],
            signed: None,
            breach: None,
        }
    }

    pub fn get(&self, At(seat, zombie): At) -> &Process {
        self.seats[seat].processes[usize::from(zombie)].as_ref().expect("it runs")
    }

    pub fn get_mut(&mut self, At(seat, zombie): At) -> &mut Process {
        self.seats[seat].processes[usize::from(zombie)].as_mut().expect("it runs")
    }

    pub fn processes(&self) -> impl Iterator<Item = (At, &Process)> {
        self.seats.iter().enumerate().flat_map(|(number, seat)| {
            let both = [false, true].into_iter().zip(&seat.processes);
            both.filter_map(move |(zombie, process)| Some((At(number, zombie), process.as_ref()?)))
        })
    }

    pub fn winner(&self) -> Option<u8> {
        (0..2).find(|attempt| self.attempts[usize::from(*attempt)] == Attempt::Won)
    }

    pub fn is_accepted(&self) -> bool {
        self.winner().is_some() || self.signed.is_some()
    }

    pub fn is_expired(&self) -> bool {
        self.raised.is_some() && self.signed.as_ref().is_some_and(|signed| signed.epoch < HORIZON)
    }

    pub fn forget_yeses(&mut self, client: Client) {
        self.seats.iter_mut().for_each(|seat| seat.yeses.retain(|yes| yes.client != client));
    }

    pub fn forget_reads(&mut self, reader: View) {
        self.seats.iter_mut().for_each(|seat| seat.reads.retain(|read| read.reader != reader));
    }
}

/// Every set of `size` numbers below `count`.
pub fn subsets(count: usize, size: usize) -> impl Iterator<Item = Vec<usize>> {
    let masks = (0..1u32 << count).filter(move |mask| mask.count_ones() as usize == size);
    masks.map(move |mask| (0..count).filter(|number| mask >> number & 1 == 1).collect())
}
