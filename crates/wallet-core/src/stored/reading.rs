//! Carries saved times over a restart of the machine, which begins the steady clock anew.

use quietmeter_client_core::START;
use serde::{Deserialize, Serialize};

use crate::Millis;

/// Both clocks, read together and saved beside the times that were taken from the steady one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// Names this run of the machine, where the system does that.
    pub boot: Option<String>,
    pub steady: Millis,
    pub wall: u64,
    /// The relays' date, where setting the machine's own moves the steady clock too.
    #[serde(skip)]
    pub relay: Option<u64>,
}

impl Reading {
    /// Stands for the reading of a file in format 1, whose times are dates.
    pub(crate) fn of_dates(&self) -> Self {
        Self { boot: None, steady: self.wall, wall: self.wall, relay: None }
    }

    /// Carries a time that was `saved` with another reading over to this one's steady clock.
    pub fn carry(&self, saved: &Self, time: Millis) -> Millis {
        if self.boot.is_some() && self.boot == saved.boot && self.steady >= saved.steady {
            return time;
        }
        let away = self.wall.saturating_sub(saved.wall);
        time.saturating_add(self.steady).saturating_sub(saved.steady.saturating_add(away))
    }

    /// The same with no regard to the date, as if this run of the machine had begun at that other reading.
    pub fn carry_by_uptime(&self, saved: &Self, time: Millis) -> Millis {
        match self.boot == saved.boot {
            true => time,
            false => START.saturating_sub(saved.steady.saturating_sub(time)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR: u64 = 365 * 86_400_000;

    #[test]
    fn only_a_restart_lets_the_date_age_a_time_and_nothing_makes_it_younger() {
        let at = |boot: &str, up, wall| Reading {
            boot: Some(boot.into()),
            steady: START + up,
            wall,
            relay: None,
        };
        let saved = at("first", 9_000, 50 * YEAR);
        let age = |now: Reading| now.steady - now.carry(&saved, saved.steady - 100);
        for wall in [0, 50 * YEAR, 51 * YEAR] {
            assert_eq!(age(at("first", 10_000, wall)), 1_100);
        }
        assert_eq!(age(at("second", 5, 51 * YEAR)), YEAR + 100);
        assert_eq!(age(at("second", 20_000, 0)), 100);
    }
}
