//! A claimed call waits for its turn at a scarce pool.

use quietmeter_meter::HangUp;
use tokio::time::timeout;

use super::forward::{Forward, Stop, Unsent};
use super::settle::Payment;
use crate::exchange::Caller;
use crate::limits;
use crate::turns::{Taken, Turn};

impl<C: Caller> Forward<'_, C> {
    /// `None` means that the call has been ended and settled, and that nothing ran.
    pub(super) async fn await_turn<'t, 'p>(
        &mut self,
        turn: Turn<'t>,
        payment: Box<Payment<'p>>,
    ) -> Option<(Taken<'t>, Box<Payment<'p>>)> {
        let waiting = async { Ok(timeout(limits::BACKEND_TIME / 2, turn.take()).await) };
        let unsent = match self.attend(waiting, HangUp::Cancel).await {
            Ok(Ok(taken)) => return Some((taken, payment)),
            Err(Stop::HungUp) => Unsent::Left,
            Ok(Err(_)) | Err(_) => Unsent::HeldUp,
        };
        self.give_up(unsent, *payment).await;
        None
    }
}
