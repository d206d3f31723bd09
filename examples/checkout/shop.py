"""Turns a card payment into one deposit, or gives the money back.

Stripe's events come late, twice and in any order. So an event only says which payment to look at,
and every decision rests on what Stripe and the ledger say now. Any step can be cut short and run again.
"""

import logging
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from ledger import Ledger
from orders import NANO_DOLLARS_PER_CENT, Order, Orders
from stripe import Charge, InvalidRequestError, StripeClient

log = logging.getLogger("checkout")

TAKEN = "this code has been funded already"
# On a payment: the cents of each deposit that may have reached the ledger. No restore of ours loses it.
SENT = "quietmeter_sent"
# The ends of a dispute that leave the money with the shop.
DISPUTE_IS_VOID = ("won", "warning_closed")
REFUND_IS_VOID = ("failed", "canceled")
DEPOSITS_AT_ONCE = 1000


class Refused(Exception):
    """Why a code cannot be funded, for the customer to read."""


class UnknownOrder(Exception):
    """A payment is for an order that the database lacks, and cannot rebuild."""


def obstacle_in(checked: Any) -> str | None:
    return None if checked["status"] == "usable" else str(checked.get("message", TAKEN))


def own_position(order: Order, result: Any) -> int | None:
    """Where a funded order's deposit lies. One that names no payment is its own only at its old place."""
    index: int | None = result.get("index")
    return None if result["status"] == "in_doubt" and index != order.position else index


@dataclass
class Shop:
    orders: Orders
    ledger: Ledger
    stripe: StripeClient

    def begin(self, code: str, cents: int, site: str) -> str:
        """Returns the address of Stripe's payment page. No money is taken for a code that is of no use."""
        if obstacle := obstacle_in(self.ledger.check(code)):
            raise Refused(obstacle)
        order = self.orders.add(code)
        session = self.stripe.v1.checkout.sessions.create(
            {
                "mode": "payment",
                "line_items": [
                    {
                        "quantity": 1,
                        "price_data": {
                            "currency": "usd",
                            "unit_amount": cents,
                            "product_data": {"name": "Prepaid credit"},
                        },
                    }
                ],
                "payment_intent_data": {
                    "metadata": {"quietmeter_order": order.id, "quietmeter_sealed": self.orders.seal(order)}
                },
                "success_url": f"{site}/orders/{order.id}",
                "cancel_url": site,
            },
            {"idempotency_key": f"session-{order.id}"},
        )
        self.orders.change(order, session=session.id)
        return str(session.url)

    def follow_up(self, order: Order) -> Order:
        """Does what an event would, for a customer who is back first or an event that never came."""
        if order.session is None or order.state in ("funded", "returned"):
            return order
        session = self.stripe.v1.checkout.sessions.retrieve(order.session)
        if session.status == "expired":
            return self.orders.change(order, session=None)
        intent = session.payment_intent
        return (self.settle(intent) if isinstance(intent, str) else None) or order

    def unsettled(self) -> Iterator[str]:
        """Every payment for credit, but those that are funded in full and stand at Stripe as they do here."""
        payments = self.stripe.v1.payment_intents.list({"limit": 100, "expand": ["data.latest_charge"]})
        for intent in payments.auto_paging_iter():
            order_id, charge = (intent.metadata.to_dict().get("quietmeter_order"), intent.latest_charge)
            if order_id is None or intent.status != "succeeded" or not isinstance(charge, Charge):
                continue
            order, kept = (self.orders.find(order_id), charge.amount_captured - charge.amount_refunded)
            in_full = ("funded", charge.amount_captured, kept)
            if not order or (order.state, order.cents, order.kept_cents) != in_full or charge.disputed:
                yield intent.id

    def send_again(self) -> Iterator[tuple[Order, Any]]:
        """Yields each funded order that a restore has taken from the ledger, and the answer to its repeat."""
        funded = self.orders.funded()
        # Where the whole payment has gone back, only the deposit's place is kept true.
        for order in (it for it in funded if it.kept_cents == 0 and it.position is not None):
            found = self.ledger.check(order.code)
            if found["status"] == "already_funded":
                # A repeat funds nothing now, and shows whether the deposit is this payment's.
                found = self.ledger.deposit(order.deposit())
            self.orders.change(order, position=own_position(order, found))
        paid = [order for order in funded if order.kept_cents != 0]
        for start in range(0, len(paid), DEPOSITS_AT_ONCE):
            orders = paid[start : start + DEPOSITS_AT_ONCE]
            results = self.ledger.deposit_all([order.deposit() for order in orders])
            for order, result in zip(orders, results, strict=True):
                if (position := own_position(order, result)) != order.position:
                    self.orders.change(order, position=position)
                if result["status"] == "funded" or position is None:
                    yield order, result

    def settle(self, intent_id: str) -> Order | None:
        """Takes a payment's order as far as it can go. `None` if the payment is for something else."""
        intent = self.stripe.v1.payment_intents.retrieve(intent_id, {"expand": ["latest_charge"]})
        metadata, charge = intent.metadata.to_dict(), intent.latest_charge
        if (order_id := metadata.get("quietmeter_order")) is None:
            return None
        sealed = metadata.get("quietmeter_sealed", "")
        order = self.orders.find(order_id) or self.orders.recover(order_id, sealed)
        if order is None:
            raise UnknownOrder(f"{intent_id} pays for the order {order_id}, which the database lacks")
        if intent.status != "succeeded" or not isinstance(charge, Charge):
            return order
        kept = self.note_kept(order, intent_id, charge)

        # A payment that is older than the seal is older than this note too, and may have been sent whole.
        noted = metadata.get(SENT, "" if sealed else str(charge.amount_captured))
        sent = {int(cents) for cents in noted.split()}
        is_less = order.state == "sending" and kept < order.cents
        # A deposit that was sent and not answered may arrive after all.
        may_be_wrong = order.state == "returned" and (kept or order.cents)
        if order.state == "open" or is_less or may_be_wrong:
            order = self.decide(order, kept, sent)
        if order.state == "sending":
            order = self.send(order, intent_id, sent | {order.cents})
        if order.state == "returning":
            if kept:
                self.give_back(order, intent_id)
                kept = self.note_kept(order, intent_id, charge)
            order = order if kept else self.orders.change(order, state="returned")
        if order.state == "funded" and kept > order.cents:
            # Another request may have funded it on later figures than this one's.
            kept = self.note_kept(order, intent_id, charge)
        if order.state == "funded" and kept > order.cents:
            # A refund that had lowered the deposit has failed.
            rest = kept - order.cents
            once = f"refund-{order.id}-{rest}"
            self.stripe.v1.refunds.create(
                {"payment_intent": intent_id, "amount": rest}, {"idempotency_key": once}
            )
            kept = self.note_kept(order, intent_id, charge)
        if order.state == "funded" and kept < order.cents:
            log.warning("order %s was funded, and its payment %s has been taken back", order.id, intent_id)
        return order

    def note_kept(self, order: Order, intent_id: str, charge: Charge) -> int:
        """What the shop has of a payment. A refund can fail days later, and a dispute can be won."""
        kept = charge.amount_captured - charge.amount_refunded
        if order.state in ("returning", "returned") or 0 < order.cents < charge.amount_captured:
            refunds = self.stripe.v1.refunds.list({"payment_intent": intent_id}).auto_paging_iter()
            kept = charge.amount_captured - sum(
                it.amount for it in refunds if it.status not in REFUND_IS_VOID
            )
        if charge.disputed:
            disputes = self.stripe.v1.disputes.list({"payment_intent": intent_id}).auto_paging_iter()
            kept = kept if all(it.status in DISPUTE_IS_VOID for it in disputes) else 0
        self.orders.note_kept(order, kept)
        return kept

    def decide(self, order: Order, kept: int, sent: set[int]) -> Order:
        checked = self.ledger.check(order.code)
        if funded := self.adopt(order, checked, sent):
            return funded
        obstacle = obstacle_in(checked) if kept else order.reason or "the payment was refunded or disputed"
        if obstacle:
            return self.orders.change(order, state="returning", reason=obstacle)
        return self.orders.change(order, state="sending", cents=kept)

    def adopt(self, order: Order, checked: Any, sent: set[int]) -> Order | None:
        """The order as funded, if its own payment funded the code. A deposit to such a code changes nothing.

        A deposit names no payment if it was made by hand, or if a restore has lost the name. It is then
        `in_doubt`, and belongs to the first order that `sent` as much.
        """
        if checked["status"] != "already_funded":
            return None
        own = order.deposit() | {"nano_dollars": checked["nano_dollars"]}
        if (status := self.ledger.deposit(own)["status"]) == "refused":
            return None
        cents, index = (checked["nano_dollars"] // NANO_DOLLARS_PER_CENT, checked["index"])
        if status == "already_funded":
            return self.orders.fund(order, cents, index)
        return self.orders.claim(order, cents, index) if cents in sent else None

    def send(self, order: Order, intent_id: str, sent: set[int]) -> Order:
        self.stripe.v1.payment_intents.update(intent_id, {"metadata": {SENT: " ".join(map(str, sent))}})
        result = self.ledger.deposit(order.deposit())
        if result["status"] == "funded":
            return self.orders.fund(order, order.cents, result["index"])
        # An earlier try may have arrived first, perhaps for more than is left now.
        checked = self.ledger.check(order.code)
        if funded := self.adopt(order, checked, sent):
            return funded
        self.stripe.v1.payment_intents.update(intent_id, {"metadata": {SENT: ""}})
        reason = result["message"] if result["status"] == "refused" else TAKEN
        return self.orders.change(order, state="returning", reason=reason)

    def give_back(self, order: Order, intent_id: str) -> None:
        """Stripe forgets the key after a day or more, and a refund that has failed is then tried again."""
        try:
            once = f"refund-{order.id}"
            self.stripe.v1.refunds.create({"payment_intent": intent_id}, {"idempotency_key": once})
        except InvalidRequestError as error:
            if error.code != "charge_already_refunded":
                raise
