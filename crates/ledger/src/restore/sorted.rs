//! Which of billing's records the lost ledger funded.
//!
//! A deposit that was refused looks there like one that was never answered, and funding it would make
//! money of nothing. So a record counts only if it has an index, or if the tree holds its deposit.

use std::collections::HashSet;
use std::io;

use anyhow::{Result, bail, ensure};
use quietmeter_credit::tree::Leaf;
use quietmeter_ledger_client::Deposit;
use quietmeter_ledger_core::deposit::Payment;
use quietmeter_ledger_core::state::{Leaves, State};

use super::later::Record;
use crate::disk::{Disk, Reading};

#[derive(Default)]
pub struct Sorted<'a> {
    /// Most are in the tree already. The others lay under heads that are being forgotten.
    pub funded: Vec<&'a Record>,
    /// Each once, for billing to send again.
    pub unfunded: Vec<Deposit>,
}

impl<'a> Sorted<'a> {
    /// The first `published` deposits of `state` lead to the newest head that was found.
    pub async fn of(
        disk: &Disk,
        state: &State,
        published: u64,
        forgets_later_heads: bool,
        records: &'a [Record],
    ) -> Result<Self> {
        // With no index, only its payment tells a record from another for the same code and amount.
        let sought = |it: &Record| (it.leaf, it.payment.filter(|_| it.index.is_none()));
        let (size, leaves) = (state.frontier.size(), Vec::from_iter(records.iter().map(sought)));
        let places = disk.read(move |disk: &Reading| {
            let tree = disk.tree()?;
            let find = |(leaf, payment): &(Leaf, Option<Payment>)| {
                let Some((index, amount)) = tree.find(&leaf.commitment, size)? else {
                    return Ok(None);
                };
                let is_another =
                    payment.zip(tree.payment(index)?).is_some_and(|(own, held)| own != held);
                Ok((amount == leaf.amount && !is_another).then_some(index))
            };
            leaves.iter().map(find).collect::<io::Result<Vec<_>>>()
        });
        let (mut sorted, mut seen) = (Self::default(), HashSet::new());
        // Those with an index come first.
        for (record, place) in records.iter().zip(places.await?) {
            let is_first = seen.insert(record.key());
            match (record.index, place) {
                (Some(_), Some(place)) if place < published => {}
                (Some(index), None) if index < published => bail!(record.cannot_have_been_made()),
                // Billing is told an index only once a root holds it.
                (Some(index), _) => ensure!(
                    forgets_later_heads,
                    "{record} has index {index}, but the newest head has only {published} deposits. \
                     So there were later heads, and wallets that saw one would halt: name a gateway \
                     that has kept running with --gateway, give newer --heads, or add \
                     --forget-later-heads"
                ),
                (None, Some(_)) => {}
                (None, None) => {
                    sorted.unfunded.extend(is_first.then(|| record.deposit()));
                    continue;
                }
            }
            sorted.funded.push(record);
        }
        Ok(sorted)
    }
}
