"""Sells Quietmeter credit for card payments through Stripe. docs/sell/billing.md is the manual."""

import argparse
import logging
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import stripe
import waitress.server
from flask import Flask, Response, abort, redirect, render_template, request
from flask.typing import ResponseReturnValue
from ledger import Ledger, Unavailable
from orders import Orders
from shop import Refused, Shop, UnknownOrder, log

# Few amounts, so that a deposit's size tells little about whose it is.
DOLLARS = (5, 20, 100)

# Each event, and the field in which its object names the payment.
EVENTS = {
    "payment_intent.succeeded": "id",
    "charge.refunded": "payment_intent",
    "refund.failed": "payment_intent",
    "charge.dispute.created": "payment_intent",
    "charge.dispute.closed": "payment_intent",
}


def make_app(shop: Shop, webhook_secret: str, site: str | None) -> Flask:
    app = Flask(__name__)
    app.config["MAX_CONTENT_LENGTH"] = 1 << 20

    def form(code: str, problem: str | None = None) -> str:
        return render_template("buy.html", code=code, dollars=DOLLARS, problem=problem)

    @app.get("/")
    def show_form() -> ResponseReturnValue:
        return form(request.args.get("code", ""))

    @app.post("/")
    def buy() -> ResponseReturnValue:
        code, dollars = (request.form["code"].strip(), request.form.get("dollars", type=int))
        if dollars is None or dollars not in DOLLARS:
            return form(code, "choose one of the amounts"), 400
        try:
            return redirect(shop.begin(code, 100 * dollars, (site or request.host_url).rstrip("/")), 303)
        except Refused as refusal:
            return form(code, f"{refusal}. Get a new code from `quietmeter wallet deposit-code`"), 400

    @app.get("/orders/<order_id>")
    def show_order(order_id: str) -> ResponseReturnValue:
        order = shop.orders.find(order_id) or abort(404)
        try:
            order = shop.follow_up(order)
        except (Unavailable, stripe.StripeError) as error:
            log.warning("order %s has to wait: %s", order.id, error)
        return render_template("order.html", order=order)

    @app.post("/webhook")
    def webhook() -> ResponseReturnValue:
        """Stripe sends an event again, for up to three days, until it is answered with 2xx."""
        try:
            signature = request.headers.get("Stripe-Signature")
            event = shop.stripe.construct_event(request.get_data(), signature, webhook_secret)
        except (ValueError, stripe.SignatureVerificationError):
            return "this event is not signed with the webhook's secret\n", 400
        if event.type in EVENTS and (intent := event.data.object[EVENTS[event.type]]):
            shop.settle(intent)
        return "", 204

    @app.errorhandler(Unavailable)
    @app.errorhandler(UnknownOrder)
    @app.errorhandler(stripe.StripeError)
    def try_later(error: Exception) -> ResponseReturnValue:
        log.error("%s", error)
        return ("Credit cannot be sold just now. Please try again in a few minutes.\n", 503)

    @app.after_request
    def keep_the_code_here(response: Response) -> Response:
        # The form's address holds the code, and a browser would pass that on to Stripe.
        response.headers.update({"Referrer-Policy": "no-referrer", "Cache-Control": "no-store"})
        return response

    return app


def reconcile(shop: Shop) -> bool:
    """Holds the orders against Stripe and the ledger. Returns whether nothing is left to see to."""
    failures = []

    @contextmanager
    def attempt(subject: str) -> Iterator[None]:
        try:
            yield
        except (Unavailable, UnknownOrder, stripe.StripeError) as error:
            log.error("%s has to wait: %s", subject, error)
            failures.append(subject)

    for order in shop.orders.unfinished():
        with attempt(f"order {order.id}"):
            if (state := shop.follow_up(order).state) != "open":
                print(f"order {order.id} is {state}")
    with attempt("the list of payments"):
        for intent_id in shop.unsettled():
            with attempt(f"payment {intent_id}"):
                shop.settle(intent_id)
    with attempt("the comparison with the ledger"):
        for order, result in shop.send_again():
            if result["status"] == "funded":
                print(f"order {order.id} was missing from the ledger, and is funded again")
            else:
                # Its credit may have been spent before the restore, so no refund is made unasked.
                print(f"order {order.id} is missing from the ledger, which refuses it: {result['message']}")
                failures.append(order.id)
    for order in shop.orders.losses():
        print(f"order {order.id} got {order.cents} cents of credit, and {order.kept_cents} remain paid")
    for order in (debts := shop.orders.debts()):
        print(f"order {order.id} is owed {order.owed()} cents, and its refund has not gone through")
    return not failures and not debts


def serve(app: Flask, listen: str) -> None:
    server = waitress.server.create_server(app, listen=listen, threads=16)
    if not isinstance(server, waitress.server.TcpWSGIServer):
        sys.exit("--listen takes one address, such as 127.0.0.1:4242")
    host, port = server.getsockname()
    print(f"ready http://{host}:{port}", flush=True)
    server.run()


def secret(name: str) -> str:
    return os.environ.get(name) or sys.exit(f"set {name} to the value from Stripe's dashboard")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["serve", "reconcile"])
    parser.add_argument("--cluster", type=Path, help="a directory with topology.toml and billing/")
    parser.add_argument("--orders", type=Path, default=Path("orders.db"), help="default: %(default)s")
    parser.add_argument("--listen", default="127.0.0.1:4242", help="default: %(default)s")
    parser.add_argument("--site", metavar="URL", help="where customers reach this service")
    parser.add_argument("--stripe", metavar="URL", default=stripe.DEFAULT_API_BASE, help="a mock's address")
    options = parser.parse_args()
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")

    # A mistyped path must not pass for a shop that has sold nothing.
    if options.command != "serve" and not options.orders.exists():
        parser.error(f"there is no {options.orders}: name the database with --orders")
    try:
        ledger = Ledger(options.cluster or parser.error("name the cluster's directory with --cluster"))
    except (OSError, ValueError) as error:
        parser.error(str(error))
    stripe.enable_telemetry = False
    client = stripe.StripeClient(secret("STRIPE_SECRET_KEY"), base_addresses={"api": options.stripe})
    shop = Shop(Orders(options.orders), ledger, client)
    if options.command == "reconcile":
        sys.exit(0 if reconcile(shop) else 1)
    serve(make_app(shop, secret("STRIPE_WEBHOOK_SECRET"), options.site), options.listen)


if __name__ == "__main__":
    main()
