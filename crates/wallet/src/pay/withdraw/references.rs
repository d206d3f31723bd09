//! How a disk snapshot learns of a later `--instead-of` that spent no witness (W2).

use quietmeter_protocol::reference_note;

use super::choice::{Order, WhichPayout};
use crate::core::lanes::{Filed, FoundPayout, Lanes, Plan, Scene};
use crate::error::Result;
use crate::net::gateways::{Found, Sought};
use crate::pay::jobs;
use crate::wallet::Wallet;

impl Wallet {
    /// Fails if a gateway has noted that an open payout may have a voucher for the payee of `order`.
    pub(super) async fn rule_out_further_references(&self, order: &Order) -> Result<()> {
        let state = self.home.state.snapshot().await?;
        if order.which != WhichPayout::Any || !order.may_be_new(&state.lanes) {
            return Ok(());
        }
        let scene = jobs::scene(self, &state, self.up_to_date().await?.base_fee());
        for (payout, born) in state.lanes.unwitnessed_payouts(&scene) {
            let FoundPayout { ticket, .. } = payout;
            if !payout.may_be_meant_by(order.amount) {
                continue;
            }
            let sought = Sought {
                nullifier: reference_note(
                    self.home.identity.secret.nullifier(ticket),
                    &order.payee,
                ),
                generation: scene.name_of(scene.schedule.of(born)),
            };
            let epochs = jobs::epochs_of(self, Filed::Since(born), &scene);
            if matches!(self.home.gateways.look_up(sought, epochs).await?, Found::NotSpent) {
                continue;
            }
            // One that has been redeemed since then may say whom it paid, and else stays in doubt.
            self.home.state.note(Lanes::doubt_references).await?;
            let since = order.since;
            let check = move |lanes: &Lanes, scene: &Scene| {
                lanes.check_ticket(ticket, since, scene).unwrap_or(Plan::Nothing)
            };
            jobs::work_through(self, check).await?;
            let lanes = &self.home.state.snapshot().await?.lanes;
            if lanes.unwitnessed_payouts(&scene).iter().any(|(it, _)| it.ticket == ticket) {
                return Err(order.unclear(&[payout]));
            }
        }
        Ok(())
    }
}
