"""The example checkout, with Stripe's SDK against a mock, on a real cluster."""

import json
import logging
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import checkout
import requests
import shop
import stripe
from ledger import Ledger, Unavailable
from mock_stripe import MockStripe
from orders import Orders
from stack import DEADLINE_SECONDS, Stack
from werkzeug.serving import make_server

DOLLAR = 10**9
SECRETS = {"STRIPE_SECRET_KEY": "sk_test_mock", "STRIPE_WEBHOOK_SECRET": "whsec_mock"}
LINK = "https://pay.example/?code={code}"
CHAT = '{"model": "sim", "max_tokens": 9, "messages": [{"role": "user", "content": "Hello"}]}'


def until(condition):
    deadline = time.monotonic() + DEADLINE_SECONDS
    while not (found := condition()):
        assert time.monotonic() < deadline, "it never came about"
        time.sleep(0.1)
    return found


class Shop(unittest.TestCase):
    """A cluster, a wallet, the mock and the service, shared by the tests of one class."""

    @classmethod
    def setUpClass(cls):
        cls.stack = cls.enterClassContext(Stack())
        cls.directory = Path(cls.stack.enter_context(tempfile.TemporaryDirectory()))
        cls.cluster = cls.directory / "cluster"
        flags = ["--provider", "Acme", "--checkout", LINK, "--root-interval", "100ms"]
        gateways = cls.stack.serve("dev", "--dir", str(cls.cluster), *flags)
        cls.wallet = ["wallet", "--dir", str(cls.directory / "wallet")]
        cls.stack.run(*cls.wallet, "init", *gateways)
        cls.ledger = Ledger(cls.cluster)

        logging.getLogger("werkzeug").setLevel(logging.WARNING)
        cls.stripe = MockStripe(SECRETS["STRIPE_WEBHOOK_SECRET"])
        mock = make_server("127.0.0.1", 0, cls.stripe.app, threaded=True)
        threading.Thread(target=mock.serve_forever).start()
        cls.stack.callback(mock.shutdown)
        cls.database = cls.directory / "orders.db"
        cls.command = [sys.executable, checkout.__file__, "--cluster", cls.cluster, "--orders", cls.database]
        cls.stripe_url = f"http://127.0.0.1:{mock.port}"
        cls.command += ["--stripe", cls.stripe_url, "--listen", "127.0.0.1:0"]
        cls.start_service()

    @classmethod
    def start_service(cls):
        service = subprocess.Popen([*cls.command, "serve"], env=os.environ | SECRETS, stdout=subprocess.PIPE)
        cls.service = cls.stack.enter_context(service)
        cls.stack.callback(service.terminate)
        cls.site = service.stdout.readline().decode().split()[1]

    def tool(self, command):
        return subprocess.check_output([*self.command, command], env=os.environ | SECRETS, text=True)

    def failed_reconcile(self):
        done = subprocess.run([*self.command, "reconcile"], env=os.environ | SECRETS, capture_output=True)
        self.assertEqual(done.returncode, 1)
        return (done.stdout + done.stderr).decode()

    def code(self):
        return self.stack.run(*self.wallet, "deposit-code")

    def offer(self, code, dollars=5):
        return requests.post(self.site, {"code": code, "dollars": dollars}, allow_redirects=False)

    def session(self, code, dollars=5):
        return self.offer(code, dollars).headers["Location"].rsplit("/", 1)[1]

    def pay(self, session):
        """Returns the payment and its event, which has not been delivered."""
        return self.stripe.pay(session), self.stripe.events[-1]

    def deliver(self, event):
        return self.stripe.deliver(event, f"{self.site}/webhook")

    def funded(self, code):
        return self.ledger.check(code).get("nano_dollars", 0)

    def refunded(self, intent):
        return self.stripe.charge_of(intent)["amount_refunded"]


class Payments(Shop):
    def test_a_customer_follows_the_wallets_link_and_gets_an_answer(self):
        before = self.stack.ask(*self.wallet, "balance")["balance"]
        command = [os.environ["QUIETMETER"], *self.wallet, "deposit-code"]
        shown = subprocess.run(command, capture_output=True, text=True, check=True)
        code = shown.stdout.strip()
        [link] = [word for word in shown.stderr.split() if word.startswith("https://")]
        self.assertEqual(link, LINK.format(code=code))

        page = requests.get(link.replace("https://pay.example", self.site))
        self.assertIn(f'value="{code}"', page.text)
        self.assertEqual(page.headers["Referrer-Policy"], "no-referrer")
        # The customer is back before any event has come.
        done = requests.post(self.offer(code, 20).headers["Location"])
        self.assertIn("$20.00 of credit is ready", done.text)
        self.assertEqual(self.stack.ask(*self.wallet, "balance")["balance"] - before, 20 * DOLLAR)
        self.assertIn("choices", self.stack.run(*self.wallet, "call", "/v1/chat/completions", "-d", CHAT))
        self.assertNotIn(code, json.dumps(self.stripe.forms))

    def test_repeats_at_once_and_later_fund_once_and_refund_nothing(self):
        code = self.code()
        intent, event = self.pay(self.session(code))
        with ThreadPoolExecutor(8) as pool:
            self.assertEqual(list(pool.map(self.deliver, [event] * 8)), [204] * 8)
        self.assertEqual(self.deliver(event), 204)
        self.assertEqual((self.funded(code), self.refunded(intent)), (5 * DOLLAR, 0))

    def test_money_that_went_back_first_buys_nothing_in_either_order_of_events(self):
        for order in (list, reversed):
            for take_back, left in [
                (lambda intent: self.stripe.refund(intent, 500), 0),
                (lambda intent: self.stripe.refund(intent, 200), 3 * DOLLAR),
                (self.stripe.dispute, 0),
            ]:
                code = self.code()
                take_back(self.pay(self.session(code))[0])
                refunds = len(self.stripe.refunds)
                self.assertEqual([self.deliver(event) for event in order(self.stripe.events[-2:])], [204] * 2)
                self.assertEqual((self.funded(code), len(self.stripe.refunds)), (left, refunds))

    def test_a_refund_after_the_deposit_is_reported_as_a_loss(self):
        intent, event = self.pay(self.session(self.code(), 100))
        self.deliver(event)
        self.stripe.refund(intent, 4000)
        self.assertEqual([self.deliver(self.stripe.events[-1]), self.deliver(event)], [204, 204])
        self.assertIn("got 10000 cents of credit, and 6000 remain paid", self.tool("reconcile"))

    def test_of_two_payments_for_one_code_one_goes_back(self):
        for at_once in (1, 4):
            code = self.code()
            (one, first), (other, second) = map(self.pay, [self.session(code), self.session(code)])
            with ThreadPoolExecutor(at_once) as pool:
                self.assertEqual(list(pool.map(self.deliver, [first, second] * 2)), [204] * 4)
            self.assertEqual(self.funded(code), 5 * DOLLAR)
            self.assertEqual(sorted(map(self.refunded, [one, other])), [0, 500])
            self.assertIn("funded already", self.offer(code).text)

    def test_a_payment_for_a_code_that_the_operator_funded_meanwhile_goes_back(self):
        code = self.code()
        intent, event = self.pay(self.session(code))
        self.stack.run("deposit", "--cluster", str(self.cluster), code, "5")
        self.assertEqual((self.deliver(event), self.refunded(intent)), (204, 500))

    def test_a_payment_whose_event_never_comes_is_found(self):
        code = self.code()
        self.pay(self.session(code))
        self.assertIn("is funded", self.tool("reconcile"))
        self.assertEqual(self.funded(code), 5 * DOLLAR)

    def order_of(self, code):
        return Orders(self.database).run("SELECT * FROM orders WHERE code = ?", code)[0]

    def rewind(self, code, state, cents):
        """Sets an order's row to what a backup or a crash would have left."""
        orders = Orders(self.database)
        return orders.change(self.order_of(code), state=state, cents=cents, position=None, kept_cents=None)

    def test_an_order_that_is_open_in_a_backup_keeps_the_payment_that_funded_it(self):
        for refunded_since in (0, 200, 500):
            code = self.code()
            intent, event = self.pay(self.session(code))
            self.deliver(event)
            funded = self.order_of(code)
            if refunded_since:
                self.stripe.refund(intent, refunded_since)
            self.rewind(code, "open", 0)
            report = self.tool("reconcile")
            self.assertEqual(self.order_of(code), funded._replace(kept_cents=500 - refunded_since))
            self.assertEqual(self.refunded(intent), refunded_since)
            self.assertEqual(f"order {funded.id} got 500 cents" in report, refunded_since > 0)

    def test_of_the_orders_that_sent_a_deposit_whose_payment_is_forgotten_one_keeps_its_money(self):
        for payments in (1, 2):
            code = self.code()
            paid = [self.pay(self.session(code)) for _ in range(payments)]
            for intent, _ in paid:
                self.stripe.objects[intent]["metadata"]["quietmeter_sent"] = "500"
            # As a restored ledger has it.
            self.ledger.deposit({"code": code, "nano_dollars": 5 * DOLLAR})
            Orders(self.database).run("DELETE FROM orders WHERE code = ?", code)
            self.tool("reconcile")
            self.assertEqual(sorted(self.refunded(intent) for intent, _ in paid), [0, 500][:payments])

    def test_a_payment_from_before_amounts_were_noted_keeps_the_deposit_that_it_made(self):
        code = self.code()
        intent, _ = self.pay(self.session(code))
        del self.stripe.objects[intent]["metadata"]["quietmeter_sealed"]
        self.ledger.deposit({"code": code, "nano_dollars": 5 * DOLLAR})
        self.tool("reconcile")
        self.assertEqual((self.order_of(code).state, self.refunded(intent)), ("funded", 0))

    def test_a_funded_order_that_the_ledger_has_lost_is_funded_again_or_named(self):
        lost, taken, unpaid = (self.code() for _ in range(3))
        intents = [self.pay(self.session(code))[0] for code in (lost, taken, unpaid)]
        # As a restore that forgot these deposits leaves them.
        for code in (lost, taken, unpaid):
            Orders(self.database).fund(self.order_of(code), 500, 10**6)
        self.ledger.deposit({"code": taken, "nano_dollars": 20 * DOLLAR})
        self.stripe.refund(intents[2], 500)
        report = self.failed_reconcile()
        self.assertEqual([self.funded(lost), self.funded(unpaid)], [5 * DOLLAR, 0])
        self.assertEqual(self.order_of(lost).position, self.ledger.check(lost)["index"])
        self.assertIn(f"order {self.order_of(lost).id} was missing from the ledger", report)
        self.assertIn(f"order {self.order_of(taken).id} is missing from the ledger", report)
        self.stripe.refund(intents[1], 500)
        self.assertNotIn("missing", self.tool("reconcile"))

    def test_a_refunded_order_keeps_its_own_deposits_index_and_takes_no_others(self):
        kept, paid_again = self.code(), self.code()
        intents = [self.pay(self.session(code))[0] for code in (kept, paid_again)]
        self.tool("reconcile")
        # As a restore that forgot this order's deposit leaves it, once another payment has funded the code.
        Orders(self.database).change(self.order_of(paid_again), payment="lost", position=10**6)
        for intent in intents:
            self.stripe.refund(intent, 500)
        self.tool("reconcile")
        self.assertEqual(
            [self.order_of(code).position for code in (kept, paid_again)],
            [self.ledger.check(kept)["index"], None],
        )

    def test_a_refunded_order_takes_no_deposit_that_names_no_payment(self):
        code, by_hand = self.code(), self.code()
        intent, _ = self.pay(self.session(code))
        self.tool("reconcile")
        self.ledger.deposit({"code": by_hand, "nano_dollars": 5 * DOLLAR})
        # As a restore that forgot this order's deposit leaves it, once its code has been funded by hand.
        Orders(self.database).run("UPDATE orders SET code = ? WHERE code = ?", by_hand, code)
        self.stripe.refund(intent, 500)
        self.tool("reconcile")
        self.assertIsNone(self.order_of(by_hand).position)

    def test_stripe_keeps_what_was_sent_unless_the_ledger_refused_it(self):
        code = self.code()
        (one, first), (other, second) = map(self.pay, [self.session(code), self.session(code)])
        self.stripe.objects[other]["metadata"]["quietmeter_sent"] = "500"
        Orders(self.database).run("UPDATE orders SET state = 'sending', cents = 500 WHERE code = ?", code)
        self.assertEqual([self.deliver(first), self.deliver(second)], [204, 204])
        sent = [self.stripe.objects[it]["metadata"].get("quietmeter_sent") for it in (one, other)]
        self.assertEqual(sent, ["500", None])

    def test_a_refund_that_lowered_a_deposit_and_then_fails_is_made_again(self):
        code = self.code()
        intent, event = self.pay(self.session(code))
        self.stripe.refund(intent, 400)
        self.deliver(event)
        self.stripe.fail_refund(intent)
        self.tool("reconcile")
        self.assertEqual((self.funded(code), self.refunded(intent)), (DOLLAR, 400))
        self.stripe.fail_refund(intent)
        self.assertIn("is owed 400 cents", self.failed_reconcile())
        self.stripe.refunds.clear()
        self.tool("reconcile")
        self.assertEqual(self.refunded(intent), 400)

    def test_a_request_with_old_figures_refunds_nothing_of_an_order_that_another_has_funded(self):
        code = self.code()
        intent, _ = self.pay(self.session(code))
        stripe.enable_telemetry = False
        client = stripe.StripeClient("sk_test_mock", base_addresses={"api": self.stripe_url})
        slow = shop.Shop(Orders(self.database), self.ledger, client)
        decide = slow.decide

        def overtaken(*arguments):
            self.stripe.refund(intent, 100)
            self.deliver(self.stripe.events[-1])
            return decide(*arguments)

        slow.decide = overtaken
        slow.settle(intent)
        self.assertEqual((self.funded(code), self.refunded(intent)), (4 * DOLLAR, 100))

    def test_a_refund_while_a_deposit_waits_lowers_it_or_is_reported(self):
        for has_arrived in (False, True):
            for refund in (200, 500):
                code = self.code()
                intent, event = self.pay(self.session(code))
                order = self.rewind(code, "sending", 500)
                if has_arrived:
                    self.ledger.deposit(order.deposit())
                self.stripe.refund(intent, refund)
                self.assertEqual((self.deliver(event), self.refunded(intent)), (204, refund))
                self.assertEqual(self.funded(code), (500 if has_arrived else 500 - refund) * DOLLAR // 100)
                self.assertEqual(f"order {order.id} got" in self.tool("reconcile"), has_arrived)

    def test_a_deposit_that_arrives_after_its_order_was_given_up_is_reported(self):
        code = self.code()
        intent, event = self.pay(self.session(code))
        order = self.rewind(code, "sending", 500)
        self.stripe.refund(intent, 500)
        self.deliver(event)
        self.assertEqual(self.funded(code), 0)
        self.ledger.deposit(order.deposit())
        self.assertIn(f"order {order.id} got 500 cents of credit, and 0 remain", self.tool("reconcile"))

    def test_an_order_that_stripe_does_not_know_holds_up_no_other(self):
        orders, code = Orders(self.database), self.code()
        stray = orders.change(orders.add(self.code()), session="cs_of_another_key")
        self.addCleanup(orders.change, stray, session=None)
        self.pay(self.session(code))
        self.assertIn(f"order {stray.id} has to wait", self.failed_reconcile())
        self.assertEqual((self.funded(code), orders.find(stray.id)), (5 * DOLLAR, stray))

    def forget(self, code):
        """As putting back an older backup does."""
        Orders(self.database).run("DELETE FROM orders WHERE code = ?", code)

    def test_an_order_that_the_database_has_lost_is_funded_once(self):
        for was_funded, has_event in [(False, True), (False, False), (True, True), (True, False)]:
            code = self.code()
            intent, event = self.pay(self.session(code))
            if was_funded:
                self.deliver(event)
            self.forget(code)
            self.assertEqual(self.deliver(event), 204) if has_event else self.tool("reconcile")
            self.assertEqual((self.funded(code), self.refunded(intent)), (5 * DOLLAR, 0))
            self.assertIn(
                "credit is ready", requests.get(f"{self.site}/orders/{self.order_of(code).id}").text
            )
            self.assertNotIn(code, json.dumps(self.stripe.forms))

    def test_a_lost_order_that_cannot_be_rebuilt_is_named_and_not_refunded(self):
        code = self.code()
        intent, event = self.pay(self.session(code))
        self.forget(code)
        metadata = self.stripe.objects[intent]["metadata"]
        self.addCleanup(metadata.clear)
        for sealed in ("00" * 100, ""):
            metadata["quietmeter_sealed"] = sealed
            self.assertEqual((self.deliver(event), self.refunded(intent)), (503, 0))
            self.assertIn(intent, self.failed_reconcile())

    def test_a_refund_that_fails_is_named_until_one_succeeds(self):
        code = self.code()
        (_, first), (intent, second) = map(self.pay, [self.session(code), self.session(code)])
        self.assertEqual([self.deliver(first), self.deliver(second), self.refunded(intent)], [204, 204, 500])
        self.stripe.fail_refund(intent)
        order = self.stripe.objects[intent]["metadata"]["quietmeter_order"]
        self.assertIn(f"order {order} is owed 500 cents", self.failed_reconcile())
        self.assertNotIn("goes back", requests.get(f"{self.site}/orders/{order}").text)
        # Stripe forgets a request's key after a day.
        self.stripe.refunds.clear()
        self.tool("reconcile")
        self.assertEqual(self.refunded(intent), 500)

    def test_losses_follow_stripe_when_no_event_comes(self):
        code = self.code()
        intent, event = self.pay(self.session(code))
        self.deliver(event)
        self.stripe.dispute(intent)
        loss = f"order {self.order_of(code).id} got 500 cents of credit, and 0 remain"
        self.assertIn(loss, self.tool("reconcile"))
        self.stripe.close_dispute(intent, "won")
        self.assertNotIn(loss, self.tool("reconcile"))

    def test_a_payment_that_stays_after_an_early_dispute_buys_its_credit(self):
        for outcome, credit in [("lost", 0), ("won", 5 * DOLLAR), ("warning_closed", 5 * DOLLAR)]:
            code = self.code()
            intent, event = self.pay(self.session(code))
            self.stripe.dispute(intent)
            self.assertEqual((self.deliver(event), self.funded(code)), (204, 0))
            self.stripe.close_dispute(intent, outcome)
            self.assertEqual((self.deliver(self.stripe.events[-1]), self.funded(code)), (204, credit))

    def test_bad_input_takes_no_money_and_funds_nothing(self):
        code, sessions = self.code(), len(self.stripe.forms)
        for typed, dollars in [(code[:-1], 5), ('"><script>', 5), (code, 7), (code, "five")]:
            reply = self.offer(typed, dollars)
            self.assertEqual(reply.status_code, 400)
            self.assertNotIn("<script>", reply.text)
        self.assertEqual(len(self.stripe.forms), sessions)
        _, event = self.pay(self.session(f" {code}\n"))
        self.assertEqual(MockStripe("another secret").deliver(event, f"{self.site}/webhook"), 400)
        self.assertEqual(requests.post(f"{self.site}/webhook", json=event).status_code, 400)
        self.assertEqual(self.funded(code), 0)
        self.assertEqual((self.deliver(event), self.funded(code)), (204, 5 * DOLLAR))


class Faults(Shop):
    def setUp(self):
        nodes = json.loads((self.cluster / "cluster.json").read_text())["nodes"]
        self.ledgers = [node for node in nodes if node["role"] == "ledger"]
        self.stores = [node for node in nodes if node["role"] == "store"]

    def kill(self, node):
        os.kill(node["pid"], signal.SIGKILL)
        until(lambda: not self.listens(node))

    def listens(self, node):
        try:
            return requests.get(f"{node['admin_url']}/healthz").ok
        except requests.ConnectionError:
            return False

    def start(self, node):
        process = self.stack.enter_context(subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL))
        self.stack.callback(process.terminate)
        node["pid"] = process.pid

    def answer(self, deposit):
        try:
            return self.ledger.deposit(deposit)
        except Unavailable:
            return None

    def test_failover_an_outage_a_crash_and_a_restore_lose_no_payment(self):
        backup = self.directory / "ledger.backup"
        self.stack.run("backup", "--cluster", str(self.cluster), str(backup))
        codes = [self.code() for _ in range(2)]
        (_, first), (_, second) = (self.pay(self.session(code)) for code in codes)

        # The node that the service asks first. Stripe repeats the event while a leader is chosen.
        self.kill(self.ledgers[0])
        until(lambda: self.deliver(first) == 204)
        self.assertEqual(self.funded(codes[0]), 5 * DOLLAR)

        for node in self.ledgers[1:]:
            self.kill(node)
        self.assertEqual([self.deliver(second), self.offer(codes[1]).status_code], [503, 503])
        # As if the service had died just after it sent the deposit.
        orders = Orders(self.database)
        orders.change(orders.unfinished()[0], state="sending", cents=500)
        self.service.kill()
        self.start_service()

        for node in self.ledgers:
            shutil.rmtree(node["data_dir"])
        node = self.ledgers[0]
        where = ["--bundle", str(self.cluster / "nodes" / node["name"]), "--data", node["data_dir"]]
        topology = ["--topology", str(self.cluster / "topology.toml")]
        self.stack.run("restore", *where, str(backup), *topology)
        for node in self.stores:
            self.kill(node)
        for node in self.ledgers + self.stores:
            self.start(node)

        # The keepers have told the restored ledger which payment funded the code.
        repeat = {"code": codes[0], "nano_dollars": 5 * DOLLAR, "payment": "another"}
        stranger = until(lambda: self.answer(repeat))
        self.assertEqual(stranger.get("reason"), "other_payment")
        until(lambda: self.deliver(second) == 204)
        self.assertEqual([self.funded(code) for code in codes], [5 * DOLLAR] * 2)
        self.assertEqual(self.stripe.refunds, {})
