//! The chain of notices, and the rules that keep generations apart.

use quietmeter_protocol::{
    Deployment, Element, Epoch, Fork, Head, HeadKey, Keys, Money, Notices, Root, Schedule, Scheme,
    Setup, SignedHead, Statement, api,
};
use serde_json::Value;

fn head_key() -> HeadKey {
    HeadKey::from_seed(&[1; 32])
}

fn notice_key() -> HeadKey {
    HeadKey::from_seed(&[2; 32])
}

fn deployment() -> Deployment {
    Deployment {
        version: Deployment::VERSION,
        refund_key: [0; 32],
        head_key: head_key().public(),
        verifying_key: vec![0],
        proving_key_sha256: [0; 32],
        reserve_tiers: vec![Money::MAX],
        lookbacks: vec![1, 3, 6],
        epoch_ms: 1000,
    }
}

fn keys(mark: u8) -> Keys {
    let setup = Setup { verifying_key: vec![mark; 1537], proving_key_sha256: [mark; 32] };
    Keys {
        scheme: Scheme::Groth16,
        refund_key: [mark; 32],
        voucher_key: [mark; 32],
        spend: setup.clone(),
        bridge: setup,
    }
}

fn chain(marks: &[u8], switches: &[Epoch]) -> Notices {
    let deployment = deployment();
    let mut chain =
        Notices::begin(&deployment, &head_key(), notice_key().public(), [9; 32]).unwrap();
    for mark in marks {
        chain = chain.announce(&deployment, &notice_key(), keys(*mark)).unwrap();
    }
    switches.iter().fold(chain, |chain, at| chain.switch(&deployment, &head_key(), *at).unwrap())
}

#[test]
fn a_chain_reads_back_and_no_part_of_it_can_be_left_out_moved_or_swapped() {
    let (deployment, whole) = (deployment(), chain(&[1, 2, 3], &[5, 9]));
    assert_eq!(Notices::verify(&whole.to_bytes(), &deployment), Ok(whole.clone()));
    assert_eq!(whole.keys(2), Some(&keys(2)));
    let other = Deployment { epoch_ms: 2, ..deployment.clone() };
    assert!(Notices::verify(&whole.to_bytes(), &other).is_err());

    let json = |chain: &Notices| serde_json::from_slice::<Value>(&chain.to_bytes()).unwrap();
    let reads = |list: &str, edit: &dyn Fn(&mut Vec<Value>)| {
        let mut json = json(&whole);
        edit(json[list].as_array_mut().unwrap());
        Notices::verify(json.to_string().as_bytes(), &deployment).is_ok()
    };
    let rival = json(&chain(&[4, 2, 3], &[5, 9]));
    for list in ["notices", "switches"] {
        assert!(reads(list, &|all| drop(all.pop())));
        assert!(!reads(list, &|all| drop(all.remove(0))));
        assert!(!reads(list, &|all| all.swap(0, 1)));
        assert!(!reads(list, &|all| all.push(all[1].clone())));
        assert!(!reads(list, &|all| all[1] = rival[list][1].clone()));
    }
    assert!(!reads("notices", &|all| all.truncate(2)), "a switch without its notice");
}

#[test]
fn each_key_signs_only_its_own_part() {
    let (deployment, one) = (deployment(), chain(&[1], &[]));
    assert!(one.clone().announce(&deployment, &head_key(), keys(2)).is_err());
    assert!(one.clone().switch(&deployment, &notice_key(), 5).is_err());
    assert!(Notices::begin(&deployment, &notice_key(), [0; 32], [0; 32]).is_err());
    for used in [0, 1] {
        assert!(one.clone().announce(&deployment, &notice_key(), keys(used)).is_err());
    }
    assert!(one.switch(&deployment, &head_key(), 1).is_err());
    assert!(chain(&[1, 2], &[5]).switch(&deployment, &head_key(), 5).is_err());
}

#[test]
fn chains_merge_unless_they_differ_under_one_number() {
    let (announced, switched) = (chain(&[1, 2, 3], &[5]), chain(&[1, 2], &[5, 9]));
    assert_eq!(announced.merged(&switched), Ok(chain(&[1, 2, 3], &[5, 9])));
    assert_eq!(switched.merged(&announced), Ok(chain(&[1, 2, 3], &[5, 9])));
    assert_eq!(Notices::default().merged(&switched), Ok(switched.clone()));
    assert_eq!(switched.merged(&chain(&[1, 4], &[])), Err(Fork::Notice(2)));
    assert_eq!(switched.merged(&chain(&[1], &[6])), Err(Fork::Switch(1)));
}

#[test]
fn the_longest_chain_is_within_the_limit() {
    let most = Notices::MOST_GENERATIONS;
    let longest = chain(&Vec::from_iter(1..=most as u8), &Vec::from_iter(2..most + 2));
    assert!(longest.to_bytes().len() <= Notices::MAX_BYTES);
    assert!(longest.announce(&deployment(), &notice_key(), keys(255)).is_err());
}

/// C5 lets a ticket be proved if it was born from the floor to the epoch that the proof names.
#[test]
fn a_ticket_can_be_proved_in_the_generation_of_its_birth_for_a_lifetime_and_in_no_other() {
    let deployment = deployment();
    let schedule = [5, 6, 14].into_iter().try_fold(Schedule::default(), Schedule::then).unwrap();
    for (born, epoch) in (1..25).flat_map(|born| (1..35).map(move |epoch| (born, epoch))) {
        let proves = |generation: &u32| {
            let mut floors = schedule.floors(&deployment, *generation, epoch).inspect(|floor| {
                assert_eq!(schedule.of(*floor), *generation);
            });
            floors.any(|floor| (floor..=schedule.named(*generation, epoch)).contains(&born))
        };
        let is_alive = (born..=born + deployment.lifetime()).contains(&epoch);
        let expected = Vec::from_iter(is_alive.then(|| schedule.of(born)));
        assert_eq!(Vec::from_iter((0..6).filter(proves)), expected, "born {born}, in {epoch}");
    }
    let open = |into| {
        (1..35)
            .filter(|at| schedule.bridge_floor(&deployment, into, *at).is_some())
            .collect::<Vec<_>>()
    };
    assert_eq!([open(0), open(1), open(4)], [vec![], Vec::from_iter(5..=11), vec![]]);
}

#[test]
fn a_head_of_a_later_generation_says_so_under_its_signature_and_has_another_version() {
    let (key, id) = (head_key(), deployment().id());
    let head = Head {
        height: 4,
        root: Root(Element::from(6)),
        size: 9,
        epoch: 2,
        checkpoint: 3,
        ahead: 0,
    };
    assert_eq!(key.sign_in(&id, head, 0), key.sign(&id, head));
    let bytes = key.sign_in(&id, head, 3).to_bytes();
    let read = SignedHead::verify(&bytes, &id, &key.public()).unwrap();
    assert_eq!((bytes[0], read.head(), read.generation()), (2, &head, 3));
    for (at, flip) in (0..bytes.len()).flat_map(|at| [(at, 1), (at, 3)]) {
        let mut changed = bytes;
        changed[at] ^= flip;
        assert!(SignedHead::verify(&changed, &id, &key.public()).is_err(), "byte {at}");
    }
}

#[test]
fn a_key_has_one_path() {
    for key in [(0, Statement::Spend), (1, Statement::Spend), (12, Statement::Bridge)] {
        assert_eq!(api::key_at(&api::key_path(key.0, key.1)), Some(key));
    }
    assert_eq!(api::key_path(0, Statement::Spend), api::PROVING_KEY_PATH);
    for path in ["01/proving-key", "+1/bridge-key", "1/key", "1", "0/proving-key"] {
        assert_eq!(api::key_at(&format!("/quietmeter/v1/generations/{path}")), None);
    }
}

#[test]
fn a_notice_names_its_scheme_unless_that_is_the_first_and_a_later_one_spoils_no_chain() {
    let mut written = serde_json::to_value(keys(2)).unwrap();
    assert_eq!(written.get("scheme"), None);
    written["scheme"] = "later".into();
    let (deployment, later) = (deployment(), serde_json::from_value(written).unwrap());
    let announced = chain(&[1], &[5]).announce(&deployment, &notice_key(), later).unwrap();
    let read = Notices::verify(&announced.to_bytes(), &deployment).unwrap();
    assert_eq!(
        [0, 1, 2, 3].map(|generation| read.scheme(&deployment, generation)),
        [Some(Scheme::Groth16), Some(Scheme::Groth16), Some(Scheme::Unknown), None]
    );
}
