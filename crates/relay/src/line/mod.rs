//! Whether the line towards callers has room for another call. No clock or socket is involved.
//!
//! Any one caller may be slow, even on purpose. But a chat needs so little that, where many chats lag,
//! what they share is full. Each address is judged by its connections, and the relay by its addresses.

mod limit;
mod replies;
mod socket;

use std::time::{Duration, Instant};

use self::limit::Limit;
pub use self::replies::Replies;
pub use self::socket::Watched;

/// How often a connection that is written to is looked at, and a line judged.
const LOOK_GAP: Duration = Duration::from_millis(200);
/// Over one in so many must lag. A full line stalls some connections, and leaves the others prompt.
const LAGGING_SHARE: u32 = 8;
/// Lag that lasts this long after refusals have emptied the line has another cause. That much of it is then
/// no reason to refuse, for the second time.
const DISPROVED_AFTER: Duration = Duration::from_secs(5);
const EXCUSED_TIME: Duration = Duration::from_secs(60);
/// Fewer lagging addresses than this never cost another address a call.
pub const LAGGING_ADDRESSES: u32 = 8;

/// How a connection or an address has fared since the last look.
#[derive(Clone, Copy)]
pub struct Look {
    pub lags: bool,
    /// The bytes that were acknowledged.
    pub carried: u64,
}

pub struct Line {
    /// Fewer laggards than this show nothing.
    quorum: u32,
    /// Of the looks since `began`.
    tally: Tally,
    began: Instant,
    spell: Option<Spell>,
    /// So many laggards, until then.
    excused: (u32, Instant),
    limit: Option<Limit>,
}

#[derive(Default)]
struct Tally {
    looks: u32,
    laggards: u32,
    carried: u64,
}

/// A time in which many have lagged without a break.
struct Spell {
    began: Instant,
    /// The least that was carried in a second, before refusals could have any effect.
    capacity: f64,
    /// When it first carried far less.
    emptied: Option<Instant>,
}

impl Line {
    pub fn new(quorum: u32, now: Instant) -> Self {
        Self {
            quorum,
            tally: Tally::default(),
            began: now,
            spell: None,
            excused: (0, now),
            limit: None,
        }
    }

    /// Takes in one look. Once in a while it returns their sum.
    pub fn note(&mut self, look: Look, now: Instant) -> Option<Look> {
        self.tally.looks += 1;
        self.tally.laggards += u32::from(look.lags);
        self.tally.carried += look.carried;
        (now >= self.began + LOOK_GAP).then(|| {
            let tally = std::mem::take(&mut self.tally);
            self.judge(&tally, now);
            self.began = now;
            Look { lags: self.spell.is_some(), carried: tally.carried }
        })
    }

    /// A full line goes on carrying all that it can until the lag is over. So callers who lag for reasons
    /// of their own can cost the others only a part of their calls, and that briefly.
    fn judge(&mut self, &Tally { looks, laggards, carried }: &Tally, now: Instant) {
        let excused = if now < self.excused.1 { self.excused.0 } else { 0 };
        let unexplained = laggards.saturating_sub(excused);
        let rate = carried as f64 / (now - self.began).as_secs_f64();
        if self.limit.take_if(|it| it.is_disproved_by(rate)).is_some() {
            self.spell = None;
        }
        let spell = match unexplained >= self.quorum && unexplained * LAGGING_SHARE > looks {
            true => self.spell.get_or_insert(Spell { began: now, capacity: rate, emptied: None }),
            false => {
                self.spell = None;
                return self.limit.iter_mut().for_each(|it| it.follow(rate, unexplained > 1));
            }
        };
        if now < spell.began + 4 * LOOK_GAP {
            spell.capacity = spell.capacity.min(rate);
        }
        if 3.0 * rate < 2.0 * spell.capacity {
            spell.emptied.get_or_insert(now);
            self.limit.iter_mut().for_each(|it| it.follow(rate, false));
        } else if now > spell.began {
            self.limit = Some(Limit::of_a_full_line(spell.capacity, now));
        }
        if spell.emptied.is_some_and(|since| now > since + DISPROVED_AFTER) {
            (self.excused, self.limit) = ((laggards + laggards / 4, now + EXCUSED_TIME), None);
        }
    }

    pub fn admits(&mut self, open: usize, now: Instant) -> bool {
        self.limit.take_if(|it| it.has_lapsed(now));
        self.limit.as_mut().is_none_or(|it| it.admits(open, now))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The open calls at each look, of 1,000 that are wanted. Each has an address, and lasts for 50 looks.
    /// Those lag that the line has no `room` for, and so many `idlers` beside them.
    fn run(room: usize, idlers: usize) -> Vec<usize> {
        let mut now = Instant::now();
        let (mut line, mut begun) = (Line::new(LAGGING_ADDRESSES, now), VecDeque::from([20; 50]));
        let look = |_| {
            now += LOOK_GAP;
            begun.pop_front();
            let (before, mut open) = (begun.iter().sum::<usize>(), begun.iter().sum());
            (0..20).for_each(|_| open += usize::from(line.admits(open, now)));
            begun.push_back(open - before);
            for lags in (0..open).map(|call| call >= room).chain(vec![true; idlers]) {
                line.note(Look { lags, carried: u64::from(!lags) }, now);
            }
            open
        };
        (0..600).map(look).collect()
    }

    #[test]
    fn a_full_line_is_given_about_what_it_carries() {
        let open = run(500, 0);
        assert!(open[100..].iter().all(|it| (300..650).contains(it)), "{open:?}");
    }

    #[test]
    fn a_line_that_was_cut_has_room_as_soon_as_it_is_back() {
        let mut now = Instant::now();
        let (mut line, mut open) = (Line::new(LAGGING_ADDRESSES, now), 0);
        for _ in 0..50 {
            now += LOOK_GAP;
            (0..1000).for_each(|_| _ = line.note(Look { lags: true, carried: 0 }, now));
        }
        // Its calls have ended meanwhile, and 50 new ones come between two looks.
        for _ in 0..50 {
            now += LOOK_GAP;
            (0..50).for_each(|_| open += usize::from(line.admits(open, now)));
            (0..open).for_each(|_| _ = line.note(Look { lags: false, carried: 1 }, now));
        }
        assert!(open > 2400, "{open} of 2,500");
    }

    #[test]
    fn callers_who_lag_on_purpose_cost_the_others_little() {
        assert_eq!(run(9999, 100), [1000; 600]);
        let open = run(9999, 5000);
        assert!(
            open.iter().all(|it| *it > 550) && open.iter().sum::<usize>() > 900 * 600,
            "{open:?}"
        );
    }
}
