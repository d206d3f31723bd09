//! `quietmeter rotate`: starting the next generation of the refund key, and who has followed (K4).

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quietmeter_deploy::{NodeRole, Offline};
use quietmeter_ledger_client::{Presences, Reissued};
use quietmeter_protocol::{Chain, Epoch, Generation, Notices, Schedule};
use quietmeter_shardmap::Concern;
use quietmeter_transport::Role;
use tokio::time::{Instant, sleep};

use super::Operator;
use super::page::Page;
use super::revoke::Unaware;
use super::status::{PATIENCE, degraded, some_of};

/// How long gateways are given to read their bundles, or to hear of a switch.
const GATEWAYS_TIME: Duration = Duration::from_secs(10);
/// A planned switch is waited for if epochs are no longer than this.
const SHORT_EPOCH: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);
const COPY: &str = "Copy each one's bundle from nodes/, but never to a machine that was stolen";
const CONFIRM: &str = "It may still sell calls for forged credit. Start or upgrade it, or \
                       `quietmeter revoke` it";

/// What `rotate` has done.
#[derive(Debug)]
pub struct Rotation {
    pub generation: Generation,
    pub first_epoch: Epoch,
    pub has_begun: bool,
    /// It was announced before notes, or before the topology asked for another design of them.
    is_outdated: bool,
    roll: Roll,
    /// A revoked gateway is not on the roll, which holds only if the store refuses it.
    unaware: Unaware,
}

/// The gateways that are not revoked, and are behind.
#[derive(Debug, Default)]
struct Roll {
    /// They answer, and have no keys for the newest generation.
    unseeded: Vec<String>,
    /// They have not shown that they know of the present one.
    unconfirmed: Vec<String>,
    /// How many have the newest generation's keys.
    seeded: usize,
}

impl Operator {
    /// Has the next generation begin with the next epoch, once every running gateway has its seed.
    ///
    /// `at_once` is for a theft. It waits for nothing, and goes on to a generation whose seed had not
    /// left `secrets/` before, passing through any that was on its way.
    ///
    /// Generations are announced one ahead, so the way to notes, or to another design of them, leads
    /// through one more of the old kind. This goes on from there, if that has begun.
    pub async fn rotate(&self, at_once: bool) -> Result<Rotation> {
        if at_once {
            self.remember_stolen_key()?;
        }
        loop {
            let rotation = self.switch(at_once).await?;
            if !(rotation.has_begun && rotation.is_outdated) {
                return Ok(rotation);
            }
        }
    }

    async fn switch(&self, at_once: bool) -> Result<Rotation> {
        let offline = Offline::open(&self.cluster.directory);
        let offline = offline.context("the next generation's seed comes from secrets/")?;
        let known = self.checked(self.ledger.offer_notices(&Chain::default()).await?)?;
        let current = known.schedule().of(self.ledger.head().await?.epoch);
        // Another copy of the directory may have revoked a gateway, which a later `provision` must not give the seed.
        self.save_revocations()?;
        let mut generation = current + 1;
        if at_once {
            let pages = self.gateway_pages().await;
            let seeds = pages.iter().filter_map(|page| page.figure(NEWEST_SEED));
            // A stolen gateway could say anything, so none is believed beyond what is announced.
            let shown = (seeds.fold(0.0, f64::max) as Generation).min(known.announced());
            generation = 1 + shown.max(self.cluster.may_be_out(&known)?);
            let lacking = self.cluster.gateways_without_bundles(self.credentials.revoked());
            ensure!(
                lacking.is_empty(),
                "nodes/ has no bundle for {}, so the switch would stop them. Run `quietmeter \
                 provision`, and then this again",
                some_of(&lacking)
            );
        }
        let release = |known: &Notices| {
            self.cluster.release(&offline, generation, known, self.credentials.revoked())
        };
        let mut chain = self.ledger.offer_notices(release(&known)?.chain()).await?;
        if !at_once && known.schedule().newest() < generation {
            let is_ready = |roll: &Roll| roll.unseeded.is_empty() && roll.seeded > 0;
            let roll = self.roll_until(current, generation, is_ready).await?;
            let lacking =
                if roll.unseeded.is_empty() { "any gateway".into() } else { names(&roll.unseeded) };
            ensure!(
                is_ready(&roll),
                "the seed of generation {generation} has not reached {lacking}, so no switch is set. \
                 {COPY}. Then run this again"
            );
        }
        for next in current + 1..=generation {
            chain = self.ledger.switch(next, at_once).await?;
        }
        let notices = release(&self.checked(chain)?)?;
        let first_epoch =
            notices.schedule().first_epoch(generation).context("no switch was set")?;
        let set = Rotation {
            generation,
            first_epoch,
            has_begun: false,
            is_outdated: self.cluster.is_outdated(&notices, generation),
            roll: Roll::default(),
            unaware: Unaware::default(),
        };

        let epoch = Duration::from_millis(self.cluster.deployment.epoch_ms);
        let until = Instant::now()
            + if epoch <= SHORT_EPOCH { epoch + GATEWAYS_TIME } else { Duration::ZERO };
        while self.ledger.head().await?.epoch < first_epoch {
            if Instant::now() >= until {
                return Ok(set);
            }
            sleep(POLL).await;
        }
        let is_over = |roll: &Roll| roll.unseeded.is_empty() && roll.unconfirmed.is_empty();
        let roll = self.roll_until(generation, generation, is_over).await?;
        let map = self.ledger.clone().with_patience(PATIENCE).status().await.ok().map(|it| it.map);
        let unaware = self.unaware_stores(map.as_ref()).await;
        Ok(Rotation { has_begun: true, roll, unaware, ..set })
    }

    /// What `status` says of gateways that are behind `schedule` in `epoch`.
    pub(super) fn generation_concerns(
        &self,
        pages: &[Page],
        processes: &Presences,
        reissued: &Reissued,
        schedule: &Schedule,
        epoch: Epoch,
    ) -> Result<Vec<Concern>> {
        let (current, newest) = (schedule.of(epoch), schedule.newest());
        let roll = self.roll(pages, processes, reissued, current, newest)?;
        let concerns = roll.problems(current, newest).into_iter().filter(|_| newest > 0);
        Ok(concerns.map(|(problem, advice)| degraded(problem, &format!("{advice}."))).collect())
    }

    pub(super) fn checked(&self, chain: Chain) -> Result<Notices> {
        chain
            .verify(&self.cluster.deployment)
            .context("the ledger's notices are not this deployment's")
    }

    pub(super) async fn gateway_pages(&self) -> Vec<Page<'_>> {
        Page::of(self.cluster.topology.with_role(NodeRole::Gateway)).await
    }

    async fn roll_until(
        &self,
        current: Generation,
        newest: Generation,
        is_enough: impl Fn(&Roll) -> bool,
    ) -> Result<Roll> {
        let until = Instant::now() + GATEWAYS_TIME;
        loop {
            let (pages, processes, reissued) = tokio::join!(
                self.gateway_pages(),
                self.ledger.gateway_processes(),
                self.ledger.reissued()
            );
            let roll = self.roll(&pages, &processes, &reissued, current, newest)?;
            if is_enough(&roll) || Instant::now() >= until {
                return Ok(roll);
            }
            sleep(POLL).await;
        }
    }

    /// It goes by certificates, since a gateway that has left the topology can still serve.
    pub(super) fn unrevoked_gateways(
        &self,
        pages: &[Page],
        reissued: &Reissued,
    ) -> Result<Vec<String>> {
        let revoked = self.credentials.revoked();
        let mut holders = self.cluster.certificates()?;
        holders.retain(|it| {
            self.cluster.employs(&it.identity) && !self.is_shut_out(it, pages, reissued)
        });
        holders.extend(self.cluster.strays(revoked)?);
        let gateways = holders.into_iter().filter(|it| it.identity.role == Role::Gateway);
        Ok(gateways.map(|it| it.identity.name).collect())
    }

    /// A gateway's address shows one of its processes, and the ledger knows of any others.
    fn roll(
        &self,
        pages: &[Page],
        processes: &Presences,
        reissued: &Reissued,
        current: Generation,
        newest: Generation,
    ) -> Result<Roll> {
        let mut roll = Roll::default();
        for name in self.unrevoked_gateways(pages, reissued)? {
            let page = pages.iter().find(|page| *page.node.name == name && !page.text.is_empty());
            let shows =
                |gauge, least| page.and_then(|it| it.figure(gauge)) >= Some(f64::from(least));
            let own = || processes.iter().filter(|((of, _), _)| *of == name).map(|(_, said)| said);
            let lags = own().any(|said| said.generation < current);
            if lags || current > 0 && !shows("quietmeter_gateway_generation", current) {
                roll.unconfirmed.push(name.clone());
            }
            if own().any(|said| said.newest_seed < newest) {
                roll.unseeded.push(name);
            } else if shows(NEWEST_SEED, newest) {
                roll.seeded += 1;
            } else if page.is_some() {
                roll.unseeded.push(name);
            }
        }
        Ok(roll)
    }
}

/// What `status` says of a `rotate` that has stopped between handing a seed out and setting its switch. One with
/// `at_once` may have got as far as a generation whose seed the thief has, or not even to that: `stolen` is the last
/// such generation that this directory has noted.
pub(super) fn unfinished(notices: &Notices, stolen: Option<Generation>) -> Option<Concern> {
    // A generation is announced when the seed before it is handed out.
    let wanted = notices.announced().saturating_sub(1).max(stolen.map_or(0, |it| it + 1));
    let problem = format!("a rotation is unfinished: no switch to generation {wanted} is set");
    let advice = "Run `quietmeter rotate` again. After a theft add `--now`, since the thief may \
                  have the present key.";
    (wanted > notices.schedule().newest()).then(|| degraded(problem, advice))
}

const NEWEST_SEED: &str = "quietmeter_gateway_newest_seed";

fn names(all: &[String]) -> String {
    some_of(&all.iter().map(String::as_str).collect::<Vec<_>>())
}

impl Roll {
    /// Each with what to do.
    fn problems(&self, current: Generation, newest: Generation) -> Vec<(String, &'static str)> {
        let all = [
            (
                &self.unconfirmed,
                format!("the switch to generation {current} is not confirmed by"),
                CONFIRM,
            ),
            (&self.unseeded, format!("the seed of generation {newest} has not reached"), COPY),
        ];
        let some = all.into_iter().filter(|(gateways, ..)| !gateways.is_empty());
        some.map(|(gateways, what, advice)| (format!("{what} {}", gateways.join(", ")), advice))
            .collect()
    }
}

impl Rotation {
    /// Fails if the switch has been made and some gateway has not followed it.
    pub fn check(&self) -> Result<()> {
        let mut problems = self.roll.problems(self.generation, self.generation);
        problems.extend(self.unaware.problem(Unaware::ANY).map(|it| (it, Unaware::ADVICE)));
        let lines: Vec<_> =
            problems.iter().map(|(problem, advice)| format!("{problem}. {advice}.")).collect();
        ensure!(
            lines.is_empty(),
            "{}\n`quietmeter status` shows when the switch is over. Another `rotate` would start \
             another generation",
            lines.join("\n")
        );
        Ok(())
    }
}

impl fmt::Display for Rotation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { generation, first_epoch, .. } = self;
        match self.has_begun {
            false if self.is_outdated => write!(
                f,
                "generation {generation} will begin with the next epoch, {first_epoch}. It was \
                 announced before `[credit]` changed, so run this again once it has begun"
            ),
            false => {
                write!(f, "generation {generation} will begin with the next epoch, {first_epoch}")
            }
            true if self.check().is_err() => {
                write!(f, "generation {generation} began with epoch {first_epoch}")
            }
            true => write!(
                f,
                "generation {generation} began with epoch {first_epoch}, and every gateway has confirmed it or is revoked"
            ),
        }
    }
}
