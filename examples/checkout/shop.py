"""Turns a card payment into one deposit, or gives the money back.

Stripe's events come late, twice and in any order. So an event only says which payment to look at,
and every decision rests on what Stripe and the ledger say now. Any step can be cut short and run again.
"""

import logging
from dataclasses import dataclass

from ledger import Ledger
from orders import Order, Orders
from stripe import Charge, InvalidRequestError, StripeClient

log = logging.getLogger("checkout")

TAKEN = "this code has been funded already"


class Refused(Exception):
    """Why a code cannot be funded, for the customer to read."""


class UnknownOrder(Exception):
    """A payment is for an order that the database lacks."""


@dataclass
class Shop:
    orders: Orders
    ledger: Ledger
    stripe: StripeClient

    def obstacle(self, code: str) -> str | None:
        result = self.ledger.check(code)
        return None if result["status"] == "usable" else str(result.get("message", TAKEN))

    def begin(self, code: str, cents: int, site: str) -> str:
        """Returns the address of Stripe's payment page. No money is taken for a code that is of no use."""
        if obstacle := self.obstacle(code):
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
                "payment_intent_data": {"metadata": {"quietmeter_order": order.id}},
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

    def settle(self, intent_id: str) -> Order | None:
        """Takes a payment's order as far as it can go. `None` if the payment is for something else."""
        intent = self.stripe.v1.payment_intents.retrieve(intent_id, {"expand": ["latest_charge"]})
        order_id = intent.metadata.to_dict().get("quietmeter_order")
        if order_id is None:
            return None
        order, charge = self.orders.find(order_id), intent.latest_charge
        if order is None:
            raise UnknownOrder(f"{intent_id} pays for the order {order_id}, which the database lacks")
        if intent.status != "succeeded" or not isinstance(charge, Charge):
            return order
        kept = 0 if charge.disputed else charge.amount_captured - charge.amount_refunded
        self.orders.note_kept(order, kept)

        if order.state == "open":
            order = self.decide(order, kept)
        if order.state == "sending":
            order = self.send(order)
        if order.state == "returning":
            order = self.give_back(order, intent_id, kept)
        if order.state == "funded" and kept < order.cents:
            log.warning("order %s was funded, and its payment %s has been taken back", order.id, intent_id)
        return order

    def decide(self, order: Order, kept: int) -> Order:
        """The check catches a code that the operator funded by hand, which would pass for a repeat."""
        obstacle = self.obstacle(order.code) if kept else "the payment was refunded or disputed"
        if obstacle:
            return self.orders.change(order, state="returning", reason=obstacle)
        return self.orders.change(order, state="sending", cents=kept)

    def send(self, order: Order) -> Order:
        result = self.ledger.deposit(order.deposit())
        if result["status"] == "refused":
            return self.orders.change(order, state="returning", reason=result["message"])
        return self.orders.change(order, state="funded", position=result["index"])

    def give_back(self, order: Order, intent_id: str, kept: int) -> Order:
        try:
            if kept:
                once = f"refund-{order.id}"
                self.stripe.v1.refunds.create({"payment_intent": intent_id}, {"idempotency_key": once})
        except InvalidRequestError as error:
            if error.code != "charge_already_refunded":
                raise
        return self.orders.change(order, state="returned")
