//! Each public value has one encoding (C7), and anything else is refused with its cause.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quietmeter_protocol::*;

const MODULUS_HEX: &str = "01000000fffffffffe5bfeff02a4bd5305d8a10908d83933487d9d2953a7ed73";

fn element() -> impl Strategy<Value = Element> {
    any::<[u8; 32]>().prop_map(Element::truncating)
}

fn money() -> impl Strategy<Value = Money> {
    (0..=Money::MAX.nanos()).prop_map(|nanos| Money::from_nanos(nanos).unwrap())
}

prop_compose! {
    fn spend()(
        (height, salt, epoch, lookback, filler) in any::<(u64, u64, u32, u32, u8)>(),
        nullifier in element(), state in element(), reserve in money(),
    ) -> Spend {
        let (nullifier, floor) = (Nullifier(nullifier), epoch.saturating_sub(lookback));
        let claim = Claim { nullifier, salt, state, reserve, epoch, floor };
        Spend { height, claim, proof: Proof::Groth16([filler; PROOF_BYTES]) }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_spend_survives_its_header(spend in spend()) {
        let header = spend.to_authorization();
        prop_assert!(header.len() < 1024);
        prop_assert_eq!(Spend::from_authorization(header.as_bytes()), Some(Ok(spend)));
    }

    #[test]
    fn a_changed_header_is_never_the_same_spend(spend in spend(), at in 11..653usize, byte: u8) {
        let mut header = spend.to_authorization().into_bytes();
        prop_assume!(header[at] != byte);
        header[at] = byte;
        prop_assert_ne!(Spend::from_authorization(&header), Some(Ok(spend)));
    }

    #[test]
    fn a_refund_ticket_survives_its_text(spend in spend(), charge in money()) {
        let refund = Refund::after(&spend.claim, charge);
        prop_assert_eq!(refund.is_some(), charge <= spend.claim.reserve);
        if let Some(refund) = refund {
            let ticket = RefundTicket { refund, signature: Signature::Schnorr([7; _]) };
            prop_assert_eq!(ticket.to_string().parse(), Ok(ticket));
        }
    }

    #[test]
    fn an_amount_survives_printing(amount in money()) {
        prop_assert_eq!(amount.to_string().parse(), Ok(amount));
    }

    #[test]
    fn one_wrong_character_spoils_a_code(commitment in element(), at in 0..75usize, letter in "[a-z0-9]") {
        let code = DepositCode::new(&DeploymentId([3; 32]), Commitment(commitment), 9);
        let mut text = code.to_string();
        prop_assert_eq!(text.parse(), Ok(code));
        prop_assume!(text[at..=at] != letter);
        text.replace_range(at..=at, &letter);
        prop_assert!(text.parse::<DepositCode>().is_err());
    }

    #[test]
    fn arbitrary_text_is_refused_without_a_panic(text in "\\PC{0,80}") {
        let _ = text.parse::<Money>();
        prop_assert!(text.parse::<DepositCode>().is_err());
        prop_assert!(text.parse::<RefundTicket>().is_err());
        prop_assert!(!matches!(Spend::from_authorization(text.as_bytes()), Some(Ok(_))));
    }
}

fn spend_bytes() -> [u8; Spend::BYTES] {
    let (nullifier, state) = (Nullifier(Element::from(0)), Element::from(5));
    let claim = Claim { nullifier, salt: 1, state, reserve: Money::MAX, epoch: 8, floor: 7 };
    Spend { height: 3, claim, proof: Proof::Groth16([0; _]) }.to_bytes().try_into().unwrap()
}

#[test]
fn a_nullifier_plus_the_modulus_is_refused() {
    let mut bytes = spend_bytes();
    hex::decode_to_slice(MODULUS_HEX, &mut bytes[17..49]).unwrap();
    assert_eq!(Spend::from_bytes(&bytes), Err(DecodeError::Range("nullifier")));
    bytes[17] = 0;
    assert!(Spend::from_bytes(&bytes).is_ok(), "the modulus less one is an element");
}

#[test]
fn damaged_spends_name_their_cause() {
    let changed = |at: usize, byte: u8| {
        let mut bytes = spend_bytes();
        bytes[at] = byte;
        Spend::from_bytes(&bytes).unwrap_err()
    };
    assert_eq!(changed(0, 5), DecodeError::Version(5));
    assert_eq!(changed(0, 1), DecodeError::Version(1));
    assert_eq!(changed(13, 9), DecodeError::Range("floor"));
    assert_eq!(changed(96, 1), DecodeError::Range("reserve"));
    let short = Spend::from_bytes(&spend_bytes()[..480]);
    assert_eq!(short, Err(DecodeError::Length { expected: 481, found: 480 }));
    assert_eq!(Spend::from_authorization(b"Bearer sk-1"), None);
}

#[test]
fn amounts_read_as_people_type_them() {
    for (text, nanos) in [
        ("20", 20_000_000_000),
        ("$0.50", 500_000_000),
        (" $ .5\r\n", 500_000_000),
        ("3.", 3_000_000_000),
        ("0.000000001000", 1),
    ] {
        assert_eq!(text.parse::<Money>().map(Money::nanos), Ok(nanos), "{text}");
    }
    for (text, error) in [
        ("", AmountError::Malformed),
        ("1e3", AmountError::Malformed),
        ("+1", AmountError::Malformed),
        ("1.2.3", AmountError::Malformed),
        ("-1", AmountError::Negative),
        ("1,000", AmountError::Comma),
        ("0.0000000001", AmountError::TooPrecise),
        ("72057595", AmountError::TooLarge),
        ("99999999999999999999999", AmountError::TooLarge),
    ] {
        assert_eq!(text.parse::<Money>(), Err(error), "{text}");
    }
}

#[test]
fn a_code_survives_mail_and_knows_its_deployment() {
    let code = DepositCode::new(&DeploymentId([3; 32]), Commitment(Element::from(4)), 9);
    let text = code.to_string().to_uppercase();
    assert_eq!(format!("\u{feff} {}\r\n{}\n", &text[..40], &text[40..]).parse(), Ok(code));
    let pasted = |text: &str| format!("\u{202a}{}\u{200b}{}\u{202c}", &text[..40], &text[40..]);
    assert_eq!(pasted(&text).parse(), Ok(code));
    assert_eq!(pasted(&"07".repeat(32)).parse(), Ok(DeploymentId([7; 32])));
    assert!(code.is_for(&DeploymentId([3; 32])) && !code.is_for(&DeploymentId([4; 32])));
}

#[test]
fn every_part_of_a_request_moves_its_digest() {
    let id = DeploymentId([1; 32]);
    let digests = [
        request_digest(&id, "POST", "/a", [b"json", b"", b""], b"body"),
        request_digest(&DeploymentId([2; 32]), "POST", "/a", [b"json", b"", b""], b"body"),
        request_digest(&id, "PUT", "/a", [b"json", b"", b""], b"body"),
        request_digest(&id, "POST", "/a?b", [b"json", b"", b""], b"body"),
        request_digest(&id, "POST", "/a", [b"", b"json", b""], b"body"),
        request_digest(&id, "POST", "/a", [b"json", b"", b"b"], b"ody"),
        request_digest(&id, "POST", "/a", [b"json", b"", b""], b"bodY"),
    ];
    assert_eq!(std::collections::HashSet::from(digests).len(), digests.len());
}

#[test]
fn a_head_verifies_only_unchanged_and_at_home() {
    let (key, id) = (HeadKey::from_seed(&[5; 32]), DeploymentId([1; 32]));
    let head = Head {
        height: 4,
        root: Root(Element::from(6)),
        size: 9,
        epoch: 2,
        checkpoint: 3,
        ahead: 0,
    };
    let bytes = key.sign(&id, head).to_bytes();
    assert_eq!(SignedHead::verify(&bytes, &id, &key.public()).unwrap().head(), &head);
    assert!(SignedHead::verify(&bytes, &DeploymentId([2; 32]), &key.public()).is_err());
    for at in 0..bytes.len() {
        let mut changed = bytes;
        changed[at] ^= 1;
        assert!(SignedHead::verify(&changed, &id, &key.public()).is_err(), "byte {at}");
    }
    assert!(Head { epoch: 3, ..head }.may_follow(&head));
    assert!(!Head { root: Root(Element::from(7)), ..head }.may_follow(&head));
    assert!(!Head { height: 5, ..head }.may_follow(&head));
    assert!(Head { height: 6, size: 11, ..head }.may_follow(&head));
    assert!(!Head { height: 7, size: 11, ..head }.may_follow(&head));
}

#[test]
fn an_announcement_is_signed_and_stored_and_never_withdrawn() {
    let (key, id, root) = (HeadKey::from_seed(&[5; 32]), DeploymentId([1; 32]), Root(6.into()));
    let quiet = Head { height: 9, root, size: 9, epoch: 2, checkpoint: 3, ahead: 0 };
    let head = Head { ahead: 5, ..quiet };
    for generation in [0, 7] {
        let signed = key.sign_in(&id, head, generation);
        let bytes = signed.to_bytes();
        assert_eq!((bytes[0], &bytes[53..61]), (3, &[3, 0, 0, 0, 0, 0, 0, 5][..]));
        assert_eq!(SignedHead::verify(&bytes, &id, &key.public()), Ok(signed));
        for (at, byte) in [(0, 1), (0, 2), (60, 0), (60, 4)] {
            let mut changed = bytes;
            changed[at] = byte;
            assert!(SignedHead::verify(&changed, &id, &key.public()).is_err());
        }
    }
    assert_eq!(serde_json::from_value::<Head>(serde_json::json!(head)).unwrap(), head);
    assert_eq!(serde_json::json!(quiet)["checkpoint"], 3);
    assert!(head.may_follow(&quiet) && !quiet.may_follow(&head));
    assert!(Head { checkpoint: 8, ..quiet }.may_follow(&head));
}

#[test]
fn the_deployment_id_covers_every_field() {
    let base = Deployment {
        version: Deployment::VERSION,
        refund_key: [1; 32],
        head_key: [2; 32],
        verifying_key: vec![3; 10],
        proving_key_sha256: [4; 32],
        reserve_tiers: vec![Money::ZERO, Money::MAX],
        lookbacks: vec![1, 365],
        epoch_ms: 1000,
    };
    assert_eq!(base.check(), Ok(()));
    let json = serde_json::to_string(&base).unwrap();
    assert_eq!(serde_json::from_str::<Deployment>(&json).unwrap(), base);
    for other in [
        Deployment { refund_key: [9; 32], ..base.clone() },
        Deployment { head_key: [9; 32], ..base.clone() },
        Deployment { verifying_key: vec![3; 11], ..base.clone() },
        Deployment { proving_key_sha256: [9; 32], ..base.clone() },
        Deployment { reserve_tiers: vec![Money::MAX], ..base.clone() },
        Deployment { lookbacks: vec![1, 30, 365], ..base.clone() },
        Deployment { epoch_ms: 1001, ..base.clone() },
    ] {
        assert_ne!(other.id(), base.id());
    }
    assert!(Deployment { lookbacks: vec![1, 2, 3, 4], ..base }.check().is_err());
}
