//! Keys, and the size and decoding of messages.

use std::collections::BTreeSet;

use proptest::prelude::*;
use quietmeter_protocol::{Element, Money, Nullifier, Page, PageName, Schedule};
use quietmeter_shardmap::Layout;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::limits::{
    MAX_LIFETIME, MAX_PRUNED_EPOCHS, MAX_RUNNING_PER_MESSAGE, PORTION_ANNEX_BYTES, PORTION_RECORDS,
    PORTION_SETTLEMENTS, PORTION_SUBTOTALS,
};
use quietmeter_store_core::{
    Accepted, Ballot, Filed, Hold, Key, Kind, Line, Locator, PageLocator, PeerMessage, Portion,
    Pruned, Record, Reply, Request, Slot, State, Subtotal, Terms, Till, Totals, rules,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn size(value: &impl Serialize) -> usize {
    postcard::to_stdvec(value).unwrap().len()
}

/// If this changes, every stored record is lost, and every spent ticket can be spent again.
#[test]
fn a_nullifiers_slot_is_frozen_and_depends_on_the_secret() {
    let nullifier = Nullifier(Element::from(1));
    let one_cell = Layout { shards: 1_024, cells: 1 };
    let slot = Locator::new(&[7; 32]).slot(&nullifier, one_cell);
    assert_eq!((slot.shard.0, slot.key.number()), (296, 3075661581447031420546624148504917));
    assert_ne!(Locator::new(&[8; 32]).slot(&nullifier, one_cell).key, slot.key);

    // The same draw, 296/1024 of the way through the 16 shards of its cell.
    let slot_in_cells = Locator::new(&[7; 32]).slot(&nullifier, Layout { cells: 64, ..one_cell });
    assert_eq!((slot_in_cells.shard.0, slot_in_cells.key), (4, slot.key));
    let in_sector_37 = Nullifier(Element::from(37 << 10));
    let slot = Locator::new(&[7; 32]).slot(&in_sector_37, Layout { cells: 64, ..one_cell });
    assert_eq!(slot.shard.0 / 16, 37);
}

#[test]
fn the_largest_parts_of_messages_fit_well_within_a_links_limit() {
    let (key, epoch) = (Key::from([0xff; Key::BYTES]), u32::MAX);
    let terms = Terms {
        salt: u64::MAX,
        state: Element::default().into(),
        reserve: Money::MAX,
        epoch,
        floor: epoch,
        kind: Kind::Payout,
    };
    let settlement = terms.charged(Money::from_nanos(1 << 55).unwrap());
    let ballot = Ballot { round: u32::MAX, draw: u64::MAX };
    let accepted = Some(Accepted { ballot, settlement: settlement.clone() });
    let record = Record {
        terms,
        lowest_floor: epoch,
        hold: Hold::Granted(u64::MAX),
        promised: ballot,
        accepted,
    };
    // Over a trillion dollars, in each epoch of one shard.
    let (charged, paid_out) = (u128::MAX, (1 << 70) - 1);
    let totals = Totals {
        count: u64::MAX,
        charged,
        paid_out,
        fingerprint: u128::MAX,
        pages: 1 << 34,
        long_bytes: 1 << 48,
    };
    let summary = (
        vec![(epoch, Filed { all: totals, sealed: totals }); MAX_LIFETIME as usize + 1_000],
        vec![(epoch, totals); MAX_PRUNED_EPOCHS],
    );
    let sizes = [
        size(&vec![(key, record); PORTION_RECORDS]) + PORTION_ANNEX_BYTES + 2 * Page::MAX_BYTES,
        size(&Portion {
            settlements: vec![(key, settlement); PORTION_SETTLEMENTS],
            next: Some(key),
        }),
        size(&Request::Running(vec![
            Slot { shard: ShardId(u32::MAX.into()), key };
            MAX_RUNNING_PER_MESSAGE
        ])),
    ];
    assert!(sizes.iter().all(|size| *size < 1_000_000), "{sizes:?}");
    assert!(size(&summary) < 1_200_000, "a link takes 2 MiB");
    let subtotal = Subtotal { from: Line::LAST, count: u64::MAX, sum: Money::MAX };
    assert!(size(&vec![subtotal; PORTION_SUBTOTALS]) < 700_000, "they go with a summary");
}

#[test]
fn pruned_totals_stay_bounded_and_exact_however_the_horizon_moves() {
    let all = Totals { count: 2, charged: 3, paid_out: 7, fingerprint: 5, ..Totals::default() };
    let filed: Vec<_> = (1..=6_000).map(|epoch| (epoch, Filed { all, sealed: all })).collect();
    let schedule = Schedule::default().then(300).unwrap().then(302).unwrap();
    let prune = |pruned: &Pruned, horizon, filed| pruned.up_to(horizon, filed, Some(&schedule));
    let at_once = prune(&Pruned::default(), 5_001, &filed);
    assert_eq!(at_once, prune(&prune(&Pruned::default(), 4_501, &filed), 5_001, &filed[4_500..]));
    assert_eq!(at_once, prune(&Pruned::default().up_to(5_001, &filed, None), 5_001, &[]));
    for since in [300, 302] {
        let made: u128 = at_once.totals.range(since..).map(|(_, totals)| totals.paid_out).sum();
        assert_eq!(made, 7 * u128::from(5_001 - since), "an audit reads this as one generation's");
    }
    assert_eq!(at_once.totals.len(), MAX_PRUNED_EPOCHS);
    assert_eq!(at_once.totals.values().map(|totals| totals.charged).sum::<u128>(), 15_000);
    assert_eq!(at_once.totals.values().map(|totals| totals.paid_out).sum::<u128>(), 35_000);
}

/// The tuples are these types as logs of format 1 have them.
#[test]
fn only_a_payout_has_other_bytes_than_in_format_1_where_those_bytes_meant_nothing() {
    fn check<Old: Serialize + DeserializeOwned, New>(old: Old, ordinary: New, payout: New)
    where
        New: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug,
    {
        assert_eq!(postcard::to_stdvec(&ordinary), postcard::to_stdvec(&old));
        assert!(postcard::from_bytes::<Old>(&postcard::to_stdvec(&payout).unwrap()).is_err());
        let both = (payout, ordinary);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&both).unwrap()), Ok(both));
    }
    for reserve in [Money::from_nanos(1).unwrap(), Money::MAX] {
        let (salt, state, epoch, floor) = (1u64, Element::from(2), 4u32, 3u32);
        let call = Terms { salt, state: state.into(), reserve, epoch, floor, kind: Kind::Call };
        let payout = Terms { kind: Kind::Payout, ..call.clone() };
        check((salt, state, reserve, epoch, floor), call.clone(), payout.clone());
        let settled = [call.won(reserve), payout.won(Money::ZERO)];
        check((salt, state, Money::ZERO, reserve, epoch), settled[0].clone(), settled[1].clone());
        let [charged, paid_out] = settled.map(|settlement| {
            let mut totals = Totals::default();
            totals.add([0; Key::BYTES].into(), &settlement);
            totals
        });
        check((1u64, u128::from(reserve.nanos()), 0u128), charged, paid_out);
        assert_eq!((paid_out.charged, paid_out.paid_out), (0, charged.charged));
    }
}

#[test]
fn a_settlement_is_sent_with_its_posting() {
    let terms = Terms {
        kind: Kind::Call,
        reserve: Money::MAX,
        ..Terms::page(State::new([1; _], &[2]), 1, 0)
    };
    let settlement = terms.charged(Money::MAX).posted(Till([3; _]), 4);
    assert_eq!(
        postcard::from_bytes(&postcard::to_stdvec(&settlement).unwrap()),
        Ok(settlement.clone())
    );
}

/// If this changes, every page is lost, and its name is free again.
#[test]
fn a_pages_slot_is_frozen_has_no_sector_and_is_no_nullifiers() {
    let (layout, pages) = (Layout { shards: 1_024, cells: 64 }, PageLocator::new(&[7; 32]));
    let element = Element::from(1);
    let slot = pages.slot(&PageName(*element.as_bytes()), layout);
    assert_eq!((slot.shard.0, slot.key.number()), (567, 3929023041922607454898606300047435));
    assert_ne!(slot.key, Locator::new(&[7; 32]).slot(&Nullifier(element), layout).key);
    let in_one_sector = (0..1_000).map(|number| PageName(*Element::from(number << 16).as_bytes()));
    let cells = BTreeSet::from_iter(in_one_sector.map(|it| pages.slot(&it, layout).shard.0 / 16));
    assert_eq!(cells.len(), 64);
}

#[test]
fn no_page_gives_a_refund_to_sign_and_no_spend_is_a_page() {
    let (nullifier, page) = (Nullifier(Element::from(1)), Page::new(vec![0; 512]).unwrap());
    for state in [State::from(&page), Element::from(2).into()] {
        let terms = Terms::page(state, 1, 0);
        for settled in [terms.won(Money::MAX), rules::proposal(None, &terms)] {
            assert_eq!(settled.refund_for(nullifier), None);
        }
    }
    let terms = Terms::page((&page).into(), 1, 0);
    assert_eq!(rules::proposal(None, &terms).page().unwrap().page, page);
    assert_eq!(Terms { kind: Kind::Call, ..terms }.won(Money::ZERO).page(), None);
}

#[test]
fn a_state_decodes_only_at_a_length_that_its_kind_holds() {
    let limits = [(Kind::Call, 512), (Kind::Payout, 512), (Kind::Page, Page::MAX_BYTES)];
    for ((kind, most), more) in limits.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let state = State::from_bytes(&vec![0xff; most + more]).unwrap();
        let terms = Terms { kind, ..Terms::page(state, 1, 0) };
        let both = (terms.won(Money::ZERO), terms);
        let read = postcard::from_bytes(&postcard::to_stdvec(&both).unwrap()).ok();
        assert_eq!(read, (more == 0).then_some(both));
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        cases: 2_000,
        ..ProptestConfig::default()
    })]

    #[test]
    fn keys_sort_as_their_bytes_and_numbers_do(a: [u8; Key::BYTES], b: [u8; Key::BYTES]) {
        let (x, y) = (Key::from(a), Key::from(b));
        prop_assert_eq!(<[u8; Key::BYTES]>::from(x), a);
        prop_assert_eq!((x.cmp(&y), x.number().cmp(&y.number())), (a.cmp(&b), a.cmp(&b)));
    }

    /// Small bytes, because most others end at the first variant number.
    #[test]
    fn whatever_decodes_as_a_message_encodes_to_the_same_message(
        bytes in prop::collection::vec(prop_oneof![4 => 0..5u8, 1 => any::<u8>()], 0..200),
    ) {
        fn check<T: Serialize + DeserializeOwned + PartialEq>(bytes: &[u8]) -> bool {
            let again = |message: &T| postcard::from_bytes(&postcard::to_stdvec(message).unwrap()).ok();
            postcard::from_bytes::<T>(bytes).ok().is_none_or(|message| again(&message) == Some(message))
        }
        prop_assert!(check::<Request>(&bytes) && check::<Reply>(&bytes) && check::<PeerMessage>(&bytes));
    }
}
