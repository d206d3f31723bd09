//! Works out the commitments that a pass over the leaves looks for.
//!
//! Each takes up to three hashes, and a pass that looks for other copies' codes needs over a thousand for
//! each epoch. So those of the newest epochs are kept in a file, which may be lost at no cost but time.

use std::collections::BTreeMap;

use quietmeter_credit::Form;
use quietmeter_protocol::{Commitment, Epoch, Scheme};
use quietmeter_wallet_core::deposits::{Code, Deposits, Pass, first_number, form_of};
use rayon::prelude::*;

use crate::disk::files::Name;
use crate::home::{Home, blocking};
use crate::limits;

/// The codes that one thread works out at a time.
const BATCH: u32 = 64;

/// Unfunded codes, in the order of their commitments.
pub(crate) struct Codes(Vec<(Commitment, Code)>);

impl Codes {
    pub async fn of(
        home: &Home,
        pass: Pass,
        deposits: &Deposits,
        notes_since: Option<Epoch>,
    ) -> (Self, Pass) {
        let (home, deposits) = (home.clone(), deposits.clone());
        blocking(move || {
            let own = pass.offered.iter().map(|&code| (home.identity.commitment(code), code));
            let mut codes: Vec<_> = own.collect();
            for ((epoch, first), commitments) in windows(&home, &pass.windows, notes_since) {
                codes.extend(commitments.into_iter().zip((first..).map(|number| (epoch, number))));
            }
            codes.retain(|(_, code)| !deposits.is_funded(*code));
            codes.sort_unstable();
            (Self(codes), pass)
        })
        .await
    }

    pub fn get(&self, commitment: Commitment) -> Option<Code> {
        self.0.binary_search_by_key(&commitment, |entry| entry.0).ok().map(|at| self.0[at].1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn commitments(&self) -> Vec<Commitment> {
        self.0.iter().map(|entry| entry.0).collect()
    }
}

/// Those that a code of `epoch` may have. A release from before notes goes on making the direct form (N17).
fn forms(
    home: &Home,
    epoch: Epoch,
    notes_since: Option<Epoch>,
) -> impl Iterator<Item = Form> + use<> {
    let own = Form::of(epoch, notes_since);
    let has_old_wallets = home.identity.deployment.scheme() == Scheme::Groth16;
    [own].into_iter().chain((has_old_wallets && own != Form::Direct).then_some(Form::Direct))
}

/// For the first code of each epoch and form, its commitment and those of the codes that follow it.
type Cache = BTreeMap<Code, Vec<Commitment>>;

/// At least as many commitments of each epoch as `widths` asks for.
fn windows(home: &Home, widths: &BTreeMap<Epoch, u32>, notes_since: Option<Epoch>) -> Cache {
    if widths.is_empty() || home.identity.holding.is_some() {
        return Cache::new();
    }
    let cached = home.files.load(Name::CodeCache).ok();
    let cached = cached.and_then(|contents| postcard::from_bytes(&contents.body).ok());
    let (mut cache, mut grew): (Cache, _) = (cached.unwrap_or_default(), false);
    // The file of release 0.3.1 has other keys, and may still decode.
    cache.retain(|&code, _| widths.contains_key(&code.0) && code.1 == first_number(form_of(code)));
    if let many @ 128.. = widths.len().saturating_sub(cache.len()) {
        home.options.say(format_args!("working out the deposit codes of {many} epochs"));
    }
    for (&epoch, &width) in widths {
        for form in forms(home, epoch, notes_since) {
            let (first, end) = (first_number(form), first_number(form) + width);
            let known = cache.entry((epoch, first)).or_default();
            let missing = first + known.len() as u32..end;
            grew |= !missing.is_empty();
            let secret = &home.identity.secret;
            let batch = |from: u32| secret.commitments_of(form, epoch, from..end.min(from + BATCH));
            known.par_extend(missing.into_par_iter().step_by(BATCH as usize).flat_map_iter(batch));
        }
    }
    if grew {
        let from = widths.keys().nth_back(limits::CACHED_EPOCHS - 1).copied().unwrap_or(0);
        let newest = BTreeMap::from_iter(cache.range((from, 0)..));
        let bytes = postcard::to_stdvec(&newest).expect("its lengths are known");
        // Without the file, the next pass only takes longer.
        let _ = home.state.locked(|| home.files.write(Name::CodeCache, |_| bytes));
    }
    cache
}
