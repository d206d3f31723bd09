//! A gateway's arithmetic on curve25519-dalek. It is the oracle for the slots.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use curve25519_dalek::traits::{IsIdentity, MultiscalarMul, VartimeMultiscalarMul};
use quietmeter_protocol::notes::Word;
use zeroize::Zeroizing;

use super::{Arithmetic, Job, Sum, fixed_total, key};
use crate::group::{ByteTable, Generator, Point, Scalar, decode, encode_doubles};
use crate::message::ADDED;
use crate::{KeyName, SecretKeys};

pub struct Library;

impl Arithmetic for Library {
    fn vanish_together(&self, keys: &SecretKeys, sums: &[&Sum]) -> bool {
        total(keys, sums).is_some_and(|total| total.is_identity())
    }

    fn vanish_each(&self, keys: &SecretKeys, sums: &[&Sum]) -> Vec<bool> {
        sums.iter().map(|sum| self.vanish_together(keys, &[sum])).collect()
    }

    fn sign(&self, jobs: &[Job]) -> Vec<Option<[Word; 3]>> {
        static TABLES: LazyLock<[ByteTable; 4]> =
            LazyLock::new(|| ADDED.map(|(it, bits)| ByteTable::new(it.point(), bits.div_ceil(8))));
        let states: Vec<_> = jobs.iter().map(|job| decode(&job.message.state)).collect();
        let halves = jobs.iter().zip(&states).flat_map(|(Job { message, factors }, state)| {
            let mut whole = state.unwrap_or_default() + Generator::Unit.point();
            for (table, (_, value)) in TABLES.iter().zip(message.added()) {
                whole = table.vartime_add(whole, value.as_bytes());
            }
            let halves = Zeroizing::new(factors.map(|it| it.div_by_2()));
            [whole * halves[0], whole * halves[1], Generator::Base.times(&halves[2])]
        });
        let encoded = encode_doubles(&halves.collect::<Vec<_>>());
        encoded
            .as_chunks()
            .0
            .iter()
            .zip(states)
            .map(|(points, state)| state.map(|_| *points))
            .collect()
    }
}

fn total(keys: &SecretKeys, sums: &[&Sum]) -> Option<Point> {
    let mut open = (fixed_total(sums).to_vec(), Generator::points().to_vec());
    let mut keyed: BTreeMap<KeyName, (Vec<Scalar>, Vec<Point>)> = BTreeMap::new();
    // With room for any one spend's, so that they are never copied.
    let (mut secrets, mut points) = (Zeroizing::new(Vec::with_capacity(16)), Vec::new());
    for term in sums.iter().flat_map(|sum| &sum.added) {
        let point = decode(&term.point)?;
        match term.keyed {
            Some(_) if sums.len() == 1 => {
                secrets.push(term.secret(keys));
                points.push(point);
                continue;
            }
            Some((name, factor)) => keyed.entry(name).or_default().extend([(factor, point)]),
            None => {}
        }
        open.extend([(term.open, point)]);
    }
    for (point, weight) in sums.iter().flat_map(|sum| &sum.subtracted) {
        open.extend([(*weight, -decode(point)?)]);
    }
    // Each key multiplies one total.
    for (name, (factors, multiplied)) in keyed {
        secrets.push(*key(keys, name));
        points.push(Point::vartime_multiscalar_mul(factors, multiplied));
    }
    let open = Point::vartime_multiscalar_mul(open.0, open.1);
    Some(if points.is_empty() { open } else { open + Point::multiscalar_mul(&*secrets, points) })
}
