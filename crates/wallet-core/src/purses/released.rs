//! Pages that earlier builds filed, and that are too large to keep with a whole deployment in `tests/stored`.

use std::collections::BTreeMap;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Money, Page};

use super::pages::{Gate, PageId, PageKeys, Text};

/// Commit 1e89b94a sealed it, for a wallet with 2,400 deposits that has crossed two switches. Never write it again.
const PACKED: &[u8] = include_bytes!("../../tests/fixtures/common-page-2");

#[test]
fn a_common_page_of_version_2_keeps_every_deposit_and_gate() {
    let deposits = (0..2400).map(|at| TicketId::first(1 + at as u32 % 5, (1 << 47) + 7919 * at));
    let leaves = Vec::from_iter(deposits.zip(1_000_000_000..));
    let leaves = leaves.iter().map(|&(it, nanos)| (it, Money::from_nanos(nanos).unwrap()));
    let gates = leaves.clone().enumerate().flat_map(|(at, (it, _))| {
        let second = (at % 3 > 0).then_some(if at == 7 { Gate::GivenTo(it) } else { Gate::Used });
        [(10, Some(Gate::Used)), (20, second)].map(|(switch, gate)| it.gate(switch).zip(gate))
    });
    let (leaves, gates) = (leaves.collect(), gates.flatten().collect());

    let (keys, id) = (PageKeys::new(&[7; 32]), PageId::Common { lineage: 11, number: 40 });
    let text = keys.open(&id, &Page::new(PACKED.to_vec()).unwrap()).unwrap();
    let Ok(Text::Common(sheet)) = Text::read(&text) else { panic!("it is a common page") };
    assert_eq!((text[0], sheet.lineage, sheet.number, sheet.epoch), (2, 11, 40, 21));
    assert_eq!((sheet.listing.withdrawn, sheet.listing.dust), (250_000_000, 1500));
    assert!(sheet.listing.leaves == leaves && sheet.listing.gates == gates);
}

/// This release sealed it and its one overflow page, each under its name, in mid-crossing. Never write them again.
const EXTENDED: &[u8] = include_bytes!("../../tests/fixtures/common-page-3");

#[test]
fn one_of_version_3_keeps_its_overflow_its_rooms_and_what_an_allowance_owes() {
    let (keys, pages) = (PageKeys::new(&[7; 32]), postcard::from_bytes(EXTENDED));
    let pages: BTreeMap<[u8; 32], Vec<u8>> = pages.unwrap();
    let text = |id| keys.open(&id, &Page::new(pages[&keys.name(&id).0].clone()).unwrap()).unwrap();
    let first = text(PageId::Common { lineage: 11, number: 40 });
    let Ok(Text::Common(mut sheet)) = Text::read(&first) else { panic!("it is a common page") };
    let [overflow] = sheet.overflow[..] else { panic!("it has one overflow page") };
    sheet.take_in(overflow, Text::read(&text(overflow)).ok());

    let leaves = sheet.listing.leaves.iter().map(|(ticket, amount)| (*ticket, amount.nanos()));
    assert!(first[0] == 3 && leaves.eq((0..3000).map(deposit).zip(1_000_000_000..)));
    let rooms = sheet.listing.rooms.iter().map(|it| it.1.as_ref().map(|note| note.amount.nanos()));
    assert_eq!(Vec::from_iter(rooms), [Some(5_000_000), None]);
    assert_eq!(sheet.listing.allowances.lagging(), [(1, 40, 77)]);
}

fn deposit(number: u64) -> TicketId {
    TicketId::first(40, (1 << 47) + 7919 * number)
}
