"""The example checkout's own logic on a real ledger, with a stand-in for Stripe's library."""

import pathlib
import sys
import types
from types import SimpleNamespace as Thing

from lib.mishaps import billing

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path("examples/checkout").resolve()))


class Charge(Thing):
    pass


sys.modules["stripe"] = types.ModuleType("stripe")
vars(sys.modules["stripe"]).update(
    Charge=Charge, InvalidRequestError=LookupError, StripeError=LookupError, StripeClient=object
)
sys.modules["requests"] = types.ModuleType("requests")
import ledger  # noqa: E402
import orders  # noqa: E402
import shop  # noqa: E402


class Ledger(ledger.Ledger):
    def __init__(self, cluster):
        self.cluster, self.refuses_deposits = cluster, False

    def post(self, path, body):
        if self.refuses_deposits and path == "/v1/deposits":
            raise ledger.Unavailable("503")
        return billing(self.cluster, path, body)[1]


class Stripe:
    """One session with one payment."""

    def __init__(self):
        self.charge = Charge(amount_captured=0, amount_refunded=0, disputed=False)
        self.session = Thing(id="cs_1", url="", status="open", payment_intent=None)
        sessions = Thing(create=self.create, retrieve=lambda *_: self.session)
        self.v1 = Thing(
            checkout=Thing(sessions=sessions),
            payment_intents=Thing(retrieve=self.intent),
            refunds=Thing(create=self.refund),
        )

    def create(self, form, *_):
        self.form = form
        return self.session

    def pay(self):
        self.charge.amount_captured = self.form["line_items"][0]["price_data"]["unit_amount"]
        self.session.status, self.session.payment_intent = "complete", "pi_1"

    def intent(self, *_):
        return Thing(
            status="succeeded",
            latest_charge=self.charge,
            metadata=Thing(to_dict=lambda: self.form["payment_intent_data"]["metadata"]),
        )

    def refund(self, *_):
        self.charge.amount_refunded = self.charge.amount_captured


def open_shop(c):
    return shop.Shop(orders.Orders(c.root / "orders.db"), Ledger(c), Stripe())


def credit(s, deposit_code):
    return s.ledger.check(deposit_code).get("nano_dollars", 0)
