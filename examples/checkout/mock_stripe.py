"""Stands in for the calls of Stripe's API that the checkout makes, its payment page and its webhooks."""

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

# Shorter than is asked for, so that a reader of the first page alone is noticed.
PAGE = 5
METADATA = "payment_intent_data[metadata]["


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
        self.app.post("/v1/payment_intents/<key>")(self.update_metadata)
        self.app.get("/v1/payment_intents")(self.list_payments)
        self.app.get("/v1/<any(dispute, refund):kind>s")(self.list_of_payment)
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

    def update_metadata(self, key: str) -> Object:
        """An empty value takes its name out."""
        changes = {name[len("metadata[") : -1]: value for name, value in request.form.items()}
        merged = self.objects[key]["metadata"] | changes
        self.objects[key]["metadata"] = {name: value for name, value in merged.items() if value}
        return self.objects[key]

    def all_of(self, kind: str) -> list[Object]:
        """Newest first."""
        return [it for it in reversed(list(self.objects.values())) if it["object"] == kind]

    def page(self, found: list[Object]) -> Object:
        ids, after = [it["id"] for it in found], request.args.get("starting_after")
        rest = found[ids.index(after) + 1 :] if after else found
        return {"object": "list", "url": request.path, "data": rest[:PAGE], "has_more": len(rest) > PAGE}

    def list_payments(self) -> Object:
        payments = self.all_of("payment_intent")
        return self.page([it | {"latest_charge": self.charge_of(it["id"])} for it in payments])

    def list_of_payment(self, kind: str) -> Object:
        return self.page(self.of_payment(kind, request.args["payment_intent"]))

    def of_payment(self, kind: str, intent_id: str) -> list[Object]:
        return [it for it in self.all_of(kind) if it["payment_intent"] == intent_id]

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
        metadata = {key[len(METADATA) : -1]: value for key, value in form.items() if key.startswith(METADATA)}
        intent = self.keep(new("payment_intent", "pi", status="succeeded", metadata=metadata))
        charge = new("charge", "ch", amount_captured=cents, amount_refunded=0, disputed=False)
        intent["latest_charge"] = self.keep(charge | {"payment_intent": intent["id"]})["id"]
        self.objects[session_id] |= {"status": "complete", "payment_intent": intent["id"]}
        self.announce("payment_intent.succeeded", intent)
        return str(intent["id"])

    def charge_of(self, intent_id: str) -> Object:
        return self.objects[self.objects[intent_id]["latest_charge"]]

    def refund(self, intent_id: str, cents: int) -> Object:
        made = self.keep(new("refund", "re", amount=cents, payment_intent=intent_id, status="succeeded"))
        self.charge_of(intent_id)["amount_refunded"] += cents
        self.announce("charge.refunded", self.charge_of(intent_id))
        return made

    def dispute(self, intent_id: str) -> None:
        self.charge_of(intent_id)["disputed"] = True
        dispute = new("dispute", "dp", payment_intent=intent_id, status="needs_response")
        self.announce("charge.dispute.created", self.keep(dispute))

    def close_dispute(self, intent_id: str, status: str) -> None:
        dispute = self.of_payment("dispute", intent_id)[0]
        dispute["status"] = status
        self.announce("charge.dispute.closed", dispute)

    def fail_refund(self, intent_id: str) -> None:
        """The card's bank has sent the money back to the shop."""
        refund = self.of_payment("refund", intent_id)[0]
        refund["status"] = "failed"
        self.charge_of(intent_id)["amount_refunded"] -= refund["amount"]
        self.announce("refund.failed", refund)

    def create_refund(self) -> ResponseReturnValue:
        once, intent_id = (request.headers["Idempotency-Key"], request.form["payment_intent"])
        charge = self.charge_of(intent_id)
        with self.lock:
            if once not in self.refunds:
                if not (rest := charge["amount_captured"] - charge["amount_refunded"]):
                    return {
                        "error": {"type": "invalid_request_error", "code": "charge_already_refunded"}
                    }, 400
                self.refunds[once] = self.refund(intent_id, request.form.get("amount", rest, int))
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
