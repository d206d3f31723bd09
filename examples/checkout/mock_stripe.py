"""Stands in for the four calls of Stripe's API that the checkout makes, its payment page and its webhooks."""

import argparse
import hashlib
import hmac
import json
import secrets
import threading
import time
from typing import Any

import requests
from checkout import secret, serve
from flask import Flask, redirect, request
from flask.typing import ResponseReturnValue

Object = dict[str, Any]


def new(kind: str, prefix: str, **fields: Any) -> Object:
    return {"id": f"{prefix}_{secrets.token_hex(12)}", "object": kind, **fields}


class MockStripe:
    def __init__(self, webhook_secret: str, webhook: str | None = None) -> None:
        """Without a `webhook`, events only pile up in `events`, for a test to deliver as it likes."""
        self.webhook_secret, self.webhook = webhook_secret, webhook
        self.objects: dict[str, Object] = {}
        self.forms: dict[str, dict[str, str]] = {}
        self.events: list[Object] = []
        self.refunds: dict[str, Object] = {}
        self.lock = threading.Lock()
        self.app = Flask(__name__)
        self.app.post("/v1/checkout/sessions")(self.create_session)
        self.app.get("/v1/checkout/sessions/<key>")(self.retrieve)
        self.app.get("/v1/payment_intents/<key>")(self.retrieve)
        self.app.post("/v1/refunds")(self.create_refund)
        self.app.route("/pay/<key>", methods=["GET", "POST"])(self.payment_page)

    def keep(self, made: Object) -> Object:
        return self.objects.setdefault(made["id"], made)

    def create_session(self) -> Object:
        session = self.keep(new("checkout.session", "cs", status="open", payment_intent=None))
        session["url"] = f"{request.host_url}pay/{session['id']}"
        self.forms[session["id"]] = request.form.to_dict()
        return session

    def retrieve(self, key: str) -> Object:
        found = self.objects[key]
        return found | {field: self.objects[found[field]] for field in request.args.values()}

    def payment_page(self, key: str) -> ResponseReturnValue:
        if request.method == "GET":
            return '<form method="post"><button>Pay with a mock card</button></form>'
        if self.objects[key]["status"] == "open":
            self.pay(key)
        return redirect(self.forms[key]["success_url"], 303)

    def pay(self, session_id: str) -> str:
        """Returns the id of the payment."""
        form = self.forms[session_id]
        cents = int(form["line_items[0][price_data][unit_amount]"])
        metadata = {"quietmeter_order": form["payment_intent_data[metadata][quietmeter_order]"]}
        intent = self.keep(new("payment_intent", "pi", status="succeeded", metadata=metadata))
        charge = new("charge", "ch", amount_captured=cents, amount_refunded=0, disputed=False)
        intent["latest_charge"] = self.keep(charge | {"payment_intent": intent["id"]})["id"]
        self.objects[session_id] |= {"status": "complete", "payment_intent": intent["id"]}
        self.announce("payment_intent.succeeded", intent)
        return str(intent["id"])

    def charge_of(self, intent_id: str) -> Object:
        return self.objects[self.objects[intent_id]["latest_charge"]]

    def refund(self, intent_id: str, cents: int) -> None:
        self.charge_of(intent_id)["amount_refunded"] += cents
        self.announce("charge.refunded", self.charge_of(intent_id))

    def dispute(self, intent_id: str) -> None:
        self.charge_of(intent_id)["disputed"] = True
        self.announce("charge.dispute.created", new("dispute", "dp", payment_intent=intent_id))

    def create_refund(self) -> ResponseReturnValue:
        once, intent_id = request.headers["Idempotency-Key"], request.form["payment_intent"]
        charge = self.charge_of(intent_id)
        with self.lock:
            if once not in self.refunds:
                if not (rest := charge["amount_captured"] - charge["amount_refunded"]):
                    return {
                        "error": {"type": "invalid_request_error", "code": "charge_already_refunded"}
                    }, 400
                self.refunds[once] = new("refund", "re", amount=rest, payment_intent=intent_id)
                self.refund(intent_id, rest)
        return self.refunds[once]

    def announce(self, kind: str, subject: Object) -> None:
        event = new("event", "evt", type=kind, data={"object": dict(subject)})
        self.events.append(event)
        if self.webhook:
            threading.Thread(target=self.deliver, args=(event, self.webhook)).start()

    def deliver(self, event: Object, webhook: str) -> int:
        """Returns the status of the reply."""
        body, now = json.dumps(event), int(time.time())
        mac = hmac.new(self.webhook_secret.encode(), f"{now}.{body}".encode(), hashlib.sha256)
        headers = {"Stripe-Signature": f"t={now},v1={mac.hexdigest()}", "Content-Type": "application/json"}
        return requests.post(webhook, body, headers=headers, timeout=120).status_code


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--listen", default="127.0.0.1:4243", help="default: %(default)s")
    parser.add_argument("--webhook", default="http://127.0.0.1:4242/webhook", help="default: %(default)s")
    options = parser.parse_args()
    serve(MockStripe(secret("STRIPE_WEBHOOK_SECRET"), options.webhook).app, options.listen)
