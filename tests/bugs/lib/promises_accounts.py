"""The recorder's customers who buy every kind of goods.

An *account* is the wallets that spend one secret's deposits. One is a lone proxy, and one the npm package. The
third has two devices, which both withdraw and allow, a holder that serves, and holders that come and go.
"""

import contextlib
import itertools
import json
import random
import subprocess

from lib import promises_package as package
from lib.promises_orders import KINDS, SOCKETS, Order
from lib.promises_world import CHAT, DOLLAR, Wallet, chat, now, summary, together, until

CENT = DOLLAR // 100


class Accounts:
    def __init__(self, run):
        self.run, self.w, self.r = run, run.w, run.r
        self.wallets, self.guests, self.cents = {}, {}, itertools.count(15)
        self.r["accounts"], self.r["account_balances"] = {}, {}

    def add(self, account, wallet):
        self.wallets[wallet.name] = wallet
        self.r["accounts"].setdefault(account, []).append(wallet.name)
        return wallet

    def open(self):
        run, w = self.run, self.w
        self.add("eve", Wallet(w, "eve"))
        assert package.is_built(), "the package needs Node.js, and js/build to have run"
        self.add("package", package.Package(w, "package"))
        self.add("owner", Wallet(w, "owner"))
        assert all(together(lambda it: run.deposit(it.init(), 5000 * DOLLAR), self.wallets.values()))
        self.open_family(self.wallets["owner"])
        run.wallets |= self.wallets
        run.served += self.wallets
        self.r["addresses"] += [w.net.address[name] for name in self.wallets]
        w.net.watch(self.wallets.keys() - {"device"}, w.gateways)

    def open_family(self, owner):
        device, holder = (self.add("owner", Wallet(self.w, name)) for name in ("device", "holder"))
        assert until(lambda: json.loads(owner("balance", "--json")[1])["balance"], 60, 0.5)
        urls = map(self.w.url, self.w.gateways)
        done, _, errors = device("recover", "--direct", *urls, typed=owner("words")[1])
        assert done, errors
        done, _, errors = holder("accept", self.allow(owner, "holder", 1500 * DOLLAR)["file"])
        assert done, errors

    def load(self):
        run, threads = self.run, []
        for wallet in self.wallets.values():
            for kinds in KINDS[:3], KINDS[3:], *[SOCKETS] * (wallet.name != "package"):
                turns = itertools.cycle(random.sample(kinds, len(kinds)))
                threads.append(run.loop(self.order, wallet, turns, host=wallet.name))
        if "owner" in self.wallets:
            threads += [run.loop(run.withdraw, device) for device in self.devices()]
            threads.append(run.loop(self.lend))
        return threads

    def devices(self):
        return [self.wallets["owner"], self.wallets["device"]]

    def order(self, wallet, kinds):
        self.place(Order(next(kinds), wallet.name))
        self.run.done.wait(random.uniform(0.1, self.run.options.pause * 2))

    def place(self, order):
        self.run.open_calls[order] = now()
        self.r["orders"].append(note := order.place())
        del self.run.open_calls[order]
        return note

    def interrupted(self, wallet, *words):
        """What a command has printed when it ends, or is killed on its way."""
        argv = [*self.w.net.on(wallet.name), self.w.program, "wallet", "--dir", wallet.dir, *words]
        with subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as it:
            with contextlib.suppress(subprocess.TimeoutExpired):
                it.wait(random.uniform(0.05, 2))
            it.kill()
            return it.stdout.read()

    def insist(self, entry, wallet, *words):
        def once():
            done, out, errors = wallet(*words)
            entry["said"].append((now(), words[0], out if done else errors[-300:]))
            return done

        return until(once, 400, 1)

    def listing(self, wallet):
        return json.loads(until(lambda: wallet("allowances", "--json")[1], 400, 1) or "[]")

    def grant(self, entry, wallet, amount, *options):
        """No two have one amount, so only a repeat looks like one."""
        words = "allow", f"{amount / DOLLAR:.2f}", *options
        entry["grants"].append(amount)
        entry["is_granted"] &= bool(self.interrupted(wallet, *words) or self.insist(entry, wallet, *words))

    def allow(self, wallet, holder, amount):
        file = self.w.root / f"{holder}.allowance"
        entry = dict(holder=holder, file=str(file), grants=[], said=[], is_granted=True, at=now(), ended=None)
        known = {it["number"] for it in self.listing(wallet)}
        self.grant(entry, wallet, amount, "--out", file)
        entry["listed"] = [it for it in self.listing(wallet) if it["number"] not in known]
        self.r["allowances"].append(entry)
        return entry

    def take_back(self, entry, wallet):
        numbers = [it["number"] for it in entry["listed"]]
        entry["listed"] = [it for it in self.listing(wallet) if it["number"] in numbers]
        if all(self.insist(entry, wallet, "take-back", number) for number in numbers):
            entry["ended"] = now()

    def lend(self):
        """One device tops the standing allowance up, and makes a small one. A guest spends what it can of that,
        and tries again after either device has taken it back."""
        if self.run.done.wait(random.uniform(1, 5)):
            return
        giver, taker = random.choices(self.devices(), k=2)
        standing, name = self.r["allowances"][0], f"guest-{len(self.r['allowances'])}"
        self.grant(standing, giver, next(self.cents) * CENT, "--to", standing["listed"][0]["number"])
        entry = self.allow(giver, name, next(self.cents) * CENT)

        def guest(*words, **options):
            """On the giver's host, since it reaches the provider as that does."""
            return giver(*words, copy=self.w.root / "wallets" / name, **options)

        if not self.insist(entry, guest, "accept", entry["file"]):
            return
        self.guests[name] = guest
        self.r["accounts"]["owner"].append(name)
        for _ in range(random.choice([1, 4])):
            self.guest_call(name, chat(70, cap=70))
        self.take_back(entry, taker)
        self.guest_call(name, chat(1, cap=1))

    def guest_call(self, name, body):
        sent = now()
        done, out, errors = self.guests[name]("call", CHAT, "--data", body, timeout=700)
        self.r["calls"].append(printed(name, body, sent, done, out, errors))

    def settle(self):
        """Every wallet first collects its own refunds, so that each charge is in some history."""
        everyone = self.wallets | self.guests

        def balance(wallet):
            done, out, errors = wallet("balance", "--json", "--catch-up")
            return json.loads(out or "{}") | dict(passed=done, errors=errors[-400:])

        def gather(name):
            everyone[name]("renew"), everyone[name]("gather")
            self.r["account_balances"][name] = figures = balance(everyone[name])
            return figures.get("collected", figures.get("current")) and not figures["pending"]

        def collect(wallet):
            until(lambda: wallet("cancel") and balance(wallet).get("pending") == 0, 40, 1)

        together(collect, everyone.values())
        for entry in self.r["allowances"]:
            entry["ended"] or self.take_back(entry, self.wallets["owner"])
        "device" in everyone and until(lambda: gather("device"), 40, 1)
        together(lambda name: until(lambda: gather(name), 40, 1), self.r["accounts"])
        if "device" in everyone:
            self.r["account_balances"]["device"] = balance(everyone["device"])
        for name, wallet in everyone.items():
            self.r["histories"][name] = json.loads(wallet("history", "--json")[1] or "[]")


def printed(wallet, body, sent, done, out, errors):
    """The record of a `wallet call`."""
    got = dict(sent=sent, ended=now(), status=200 if done else 0, headers={}, clean=done, hung_up=False)
    got |= dict(problem=errors[-330:], raw=out.encode())
    return summary(got, body) | dict(wallet=wallet, request=json.loads(body))
