use std::collections::HashSet;

use group::{Group, GroupEncoding};
use jubjub::{AffinePoint, ExtendedPoint, Fq, Fr, SubgroupPoint};
use proptest::prelude::*;
use quietmeter_credit::*;
use quietmeter_protocol::{DeploymentId, Element, Money, Nullifier, Refund, SchnorrTicket};

const DEPLOYMENT: DeploymentId = DeploymentId([1; 32]);

fn key() -> RefundKey {
    RefundKey::from_seed(&[7; 32])
}

fn money() -> impl Strategy<Value = Money> {
    let any = (0..=Money::MAX.nanos()).prop_map(|nanos| Money::from_nanos(nanos).unwrap());
    prop_oneof![Just(Money::ZERO), Just(Money::MAX), any]
}

fn ticket() -> impl Strategy<Value = TicketId> {
    (1..=u32::MAX, 0..1u64 << 48, any::<u32>()).prop_map(|(opened, lane, index)| {
        let fields = serde_json::json!({ "opened": opened, "lane": lane, "index": index });
        serde_json::from_value(fields).unwrap()
    })
}

fn refund() -> impl Strategy<Value = Refund> {
    let element = || any::<[u8; 32]>().prop_map(Element::truncating);
    (element(), any::<u64>(), element(), money(), any::<u32>()).prop_map(
        |(nullifier, salt, state, amount, epoch)| Refund {
            nullifier: Nullifier(nullifier),
            salt,
            state,
            amount,
            epoch,
        },
    )
}

/// The refund, and one more for each field with only that field changed.
fn neighbours(refund: Refund) -> [Refund; 6] {
    let amount = Money::from_nanos(refund.amount.nanos() ^ 1).unwrap();
    [
        refund,
        Refund { nullifier: Nullifier(refund.state), ..refund },
        Refund { salt: refund.salt ^ 1, ..refund },
        Refund { state: refund.nullifier.0, ..refund },
        Refund { amount, ..refund },
        Refund { epoch: refund.epoch ^ 1, ..refund },
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_state_opens_only_with_its_secret_ticket_and_salt(
        left in money(),
        sent in money(),
        to in prop::option::of(ticket()),
        [ticket, other] in [ticket(), ticket()],
        salt: u64,
    ) {
        let (secret, state) = (WalletSecret::from_bytes(&[3; 32]).unwrap(), State { left, sent, to });
        let sealed = secret.seal(ticket, salt, &state);
        prop_assert_eq!(secret.open(ticket, salt, sealed), Some(state));
        prop_assert_eq!(secret.open(ticket, salt ^ 1, sealed), None);
        prop_assert_eq!(secret.open(other, salt, sealed), None);
        prop_assert_eq!(WalletSecret::from_bytes(&[4; 32]).unwrap().open(ticket, salt, sealed), None);
    }

    #[test]
    fn a_signature_is_the_same_alone_in_a_batch_and_at_another_gateway(
        refunds in prop::collection::vec(refund(), 0..20),
    ) {
        let alone: Vec<_> = refunds.iter().map(|refund| key().sign(&DEPLOYMENT, refund)).collect();
        prop_assert_eq!(&key().sign_batch(&DEPLOYMENT, &refunds), &alone);
        let public = RefundPublicKey::from_bytes(&key().public()).unwrap();
        prop_assert!(alone.iter().all(|ticket| public.verify(ticket).is_ok()));
    }

    #[test]
    fn a_signature_satisfies_schnorrs_equation_in_the_librarys_own_arithmetic(refund in refund()) {
        let ticket = key().sign(&DEPLOYMENT, &refund);
        let signature = key().public_key().signature(&ticket).unwrap();
        let [e, z] = [signature.challenge, signature.response]
            .map(|number| Fr::from_bytes(&number.to_bytes_le()).unwrap());
        let public = SubgroupPoint::from_bytes(&key().public()).unwrap();
        let nonce = ExtendedPoint::from(SubgroupPoint::generator() * z - public * e);
        prop_assert_eq!(&AffinePoint::from(nonce).get_u().to_bytes(), &ticket.signature[..32]);
    }

    #[test]
    fn no_two_messages_share_a_nonce(refund in refund()) {
        let mut tickets = key().sign_batch(&DEPLOYMENT, &neighbours(refund));
        tickets.push(key().sign(&DeploymentId([2; 32]), &refund));
        let nonces: HashSet<_> = tickets.iter().map(|ticket| &ticket.signature[..32]).collect();
        prop_assert_eq!(nonces.len(), tickets.len());
    }

    #[test]
    fn a_signature_fits_no_other_message_or_key(refund in refund(), bit in 0..512usize) {
        let (key, ticket) = (key(), key().sign(&DEPLOYMENT, &refund));
        for refund in &neighbours(refund)[1..] {
            let moved = SchnorrTicket { refund: *refund, ..ticket };
            prop_assert!(key.public_key().verify(&moved).is_err());
        }
        let mut flipped = ticket;
        flipped.signature[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(key.public_key().verify(&flipped).is_err());
        prop_assert!(RefundKey::from_seed(&[8; 32]).public_key().verify(&ticket).is_err());
    }

    #[test]
    fn a_response_plus_the_groups_order_is_refused(refund in refund()) {
        let mut ticket = key().sign(&DEPLOYMENT, &refund);
        let response = key().public_key().signature(&ticket).unwrap().response;
        let order = Scalar::from_bytes_le(&(-Fr::one()).to_bytes()).unwrap() + Scalar::from(1);
        ticket.signature[32..].copy_from_slice(&(response + order).to_bytes_le());
        prop_assert!(key().public_key().verify(&ticket).is_err());
    }
}

#[test]
fn a_key_outside_the_prime_order_subgroup_is_refused() {
    let order_two = ExtendedPoint::from(AffinePoint::from_raw_unchecked(Fq::zero(), -Fq::one()));
    for point in [ExtendedPoint::identity(), order_two, key().public_key().point() + order_two] {
        assert!(RefundPublicKey::from_bytes(&point.to_bytes()).is_err());
    }
    assert!(RefundPublicKey::from_bytes(&[0xff; 32]).is_err());
}

#[test]
fn each_use_of_the_hash_gives_another_value() {
    let (secret, ticket) = (WalletSecret::random(), TicketId::first(1, 0));
    let (s, t) = (secret.expose_scalar(), ticket.to_scalar());
    let values = HashSet::from([
        secret.nullifier(ticket).0,
        secret.commitment(ticket).0,
        secret.seal(ticket, 0, &State::default()),
        to_element(hash::leaf(&mut poseidon::Native, s, t)),
    ]);
    assert_eq!(values.len(), 4);
}

#[test]
fn a_lane_has_a_first_and_a_last_ticket() {
    let first = TicketId::first(4, u64::MAX);
    assert_eq!((first.previous(), first.lane()), (None, (1 << 48) - 1));
    assert_eq!(first.next().unwrap().to_scalar(), first.to_scalar() + Scalar::from(1));
    let parse = serde_json::from_str::<TicketId>;
    assert_eq!(parse(r#"{"opened":4,"lane":1,"index":4294967295}"#).unwrap().next(), None);
    assert!(parse(r#"{"opened":4,"lane":281474976710656,"index":0}"#).is_err());
}
