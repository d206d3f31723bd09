//! The two hashes that a spend costs a wallet, for as many spends at once as there are SIMD slots.

use quietmeter_credit::poseidon::Native;
use quietmeter_credit::{Scalar, State, TicketId, WalletSecret, hash, pack, to_element};
use quietmeter_curve::Engine;
use quietmeter_curve::scalar::{ScalarWork, SimdScalars};
use quietmeter_protocol::{Element, Nullifier, Salt};

pub(crate) struct Unhashed {
    secret: Scalar,
    ticket: TicketId,
    next: TicketId,
    salt: Salt,
}

pub(crate) struct Hashes {
    pub salt: Salt,
    /// That of the ticket after this one.
    pub next: Nullifier,
    pad: Scalar,
}

impl Unhashed {
    /// Draws a salt.
    pub fn new(secret: &WalletSecret, ticket: TicketId) -> Self {
        let next = ticket.next().expect("no run spends four billion tickets of one lane");
        Self { secret: secret.expose_scalar(), ticket, next, salt: rand::random() }
    }
}

impl Hashes {
    pub fn of_all(spends: &[Unhashed]) -> Vec<Self> {
        Engine::detect().on_simd_scalars(All(spends))
    }

    pub fn seal(&self, state: &State) -> Element {
        to_element(self.pad + pack(state.fields(), State::WIDTHS))
    }
}

struct All<'a>(&'a [Unhashed]);

impl ScalarWork for All<'_> {
    type Output = Vec<Hashes>;

    fn run<L: SimdScalars>(self) -> Vec<Hashes> {
        let mut all = Vec::with_capacity(self.0.len());
        for spends in self.0.chunks(L::SLOTS) {
            let gather = |part: fn(&Unhashed) -> Scalar| {
                L::from_fn(|slot| spends.get(slot).map(part).unwrap_or_default())
            };
            let (secret, salt) = (gather(|it| it.secret), gather(|it| it.salt.into()));
            let (ticket, next) =
                (gather(|it| it.ticket.to_scalar()), gather(|it| it.next.to_scalar()));
            let (pads, nexts) = L::compiled(
                #[inline(always)]
                || {
                    (
                        hash::pad(&mut Native, secret, ticket, salt),
                        hash::nullifier(&mut Native, secret, next),
                    )
                },
            );
            for ((spend, pad), next) in spends.iter().zip(pads.slots()).zip(nexts.slots()) {
                all.push(Hashes { salt: spend.salt, next: Nullifier(to_element(next)), pad });
            }
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_are_what_a_real_wallet_computes() {
        let wallets: Vec<_> =
            (0..21).map(|_| (WalletSecret::random(), TicketId::random_lane(5))).collect();
        let spends: Vec<_> =
            wallets.iter().map(|(secret, ticket)| Unhashed::new(secret, *ticket)).collect();
        let state = State { left: "3".parse().unwrap(), ..State::default() };
        for engine in Engine::available() {
            let all = engine.on_simd_scalars(All(&spends));
            assert_eq!(all.len(), wallets.len());
            for ((secret, ticket), hashes) in wallets.iter().zip(all) {
                assert_eq!(hashes.seal(&state), secret.seal(*ticket, hashes.salt, &state));
                assert_eq!(hashes.next, secret.nullifier(ticket.next().unwrap()));
            }
        }
    }
}
