"""A billing node, a chain for it, and customers who pay in by stablecoin and by gifts while all of them fail."""

import http.server
import itertools
import json
import os
import random
import subprocess
import threading
import time

from lib.promises_accounts import printed
from lib.promises_world import CHAT, DOLLAR, OWN, Server, Wallet, ask, chat, now, spawn, together, until

NETWORK, PAYEE, PORT = 8453, "0x" + "1" * 40, 8001
SETTINGS = f"""[stablecoin]
network = "eip155:{NETWORK}"
payee = "{PAYEE}"
facilitator = "http://127.0.0.1:{PORT}/x402"
rpc = "http://127.0.0.1:{PORT}"
confirmations = 2
"""
# The topics of ERC-20's Transfer and of EIP-3009's AuthorizationUsed.
TRANSFER = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"
USED = "0x98de503528ee59b575ef0c0a2576a82497bfc029a5685b209e9ec333479b10a5"
UNIT = 1000  # of USDC, in nano-dollars


def word(value):
    return "0x" + (f"{value:x}" if isinstance(value, int) else value.removeprefix("0x").lower()).zfill(64)


class Chain:
    """As much of a facilitator and a node as billing asks. It has five blocks a second, and checks no signature."""

    def __init__(self, transfers):
        self.transfers, self.logs, self.lock = transfers, [], threading.Lock()

    def height(self, name="latest"):
        return int(name, 16) if name.startswith("0x") else 1000 + int(5 * now())

    def is_used(self, payer, nonce, height):
        topics = [USED, word(payer), word(nonce)]
        return any(log["topics"] == topics and int(log["blockNumber"], 16) <= height for log in self.logs)

    def verify(self, request):
        signed = request["paymentPayload"]["payload"]["authorization"]
        is_valid = not self.is_used(signed["from"], signed["nonce"], self.height() + 1)
        reason = {} if is_valid else {"invalidReason": "invalid_exact_evm_nonce_already_used"}
        return dict(isValid=is_valid, payer=signed["from"], **reason)

    def settle(self, request):
        signed = request["paymentPayload"]["payload"]["authorization"]
        said = dict(network=f"eip155:{NETWORK}", payer=signed["from"], transaction="")
        if not self.verify(request)["isValid"]:
            return said | dict(success=False, errorReason="invalid_transaction_state")
        name, payer, units = word(os.urandom(32).hex()), word(signed["from"]), int(signed["value"])
        place = dict(transactionHash=name, blockNumber=hex(self.height() + 1), removed=False)
        place |= dict(address=request["paymentRequirements"]["asset"].lower(), transactionIndex="0x0")
        place["blockHash"] = word(self.height() + 1)
        self.logs += [
            place | dict(logIndex="0x0", topics=[USED, payer, word(signed["nonce"])], data="0x"),
            place | dict(logIndex="0x1", topics=[TRANSFER, payer, word(signed["to"])], data=word(units)),
        ]
        self.transfers.append(units * UNIT)
        return said | dict(success=True, transaction=name)

    def eth_chainId(self):
        return hex(NETWORK)

    def eth_blockNumber(self):
        return hex(self.height())

    def eth_getBlockByNumber(self, name, _):
        age = (self.height() - self.height(name)) / 5
        return dict(
            number=hex(self.height(name)), hash=word(self.height(name)), timestamp=hex(int(time.time() - age))
        )

    def eth_call(self, call, block):
        """`authorizationState`, or else `decimals`."""
        if not call["data"].startswith("0xe94a0102"):
            return word(6)
        return word(int(self.is_used(call["data"][10:74], call["data"][74:], self.height(block))))

    def eth_getLogs(self, query):
        heights = range(self.height(query["fromBlock"]), self.height(query["toBlock"]) + 1)
        return [
            log
            for log in self.logs
            if int(log["blockNumber"], 16) in heights
            and all(
                not it or has in str(it).lower()
                for it, has in zip(query["topics"], log["topics"], strict=False)
            )
        ]

    def eth_getTransactionReceipt(self, name):
        logs = [log for log in self.logs if log["transactionHash"] == name]
        return logs and logs[0] | dict(status="0x1", logs=logs) or None


class ChainNode(http.server.BaseHTTPRequestHandler):
    """One answer in twenty is lost after its request has had its effect."""

    def log_message(self, *_):
        pass

    def do_POST(self):
        request, chain = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.server.chain
        with chain.lock:
            if "method" in request:
                result = getattr(chain, request["method"])(*request["params"])
                answer = dict(jsonrpc="2.0", id=request["id"], result=result)
            else:
                answer = getattr(chain, self.path.split("/")[-1])(request)
        if random.random() >= 0.05:
            body = json.dumps(answer).encode()
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


class Billing:
    def __init__(self, run):
        self.run, self.w, self.r = run, run.w, run.r
        self.nodes, self.buyers = ["billing-0"], []
        # No two purchases have one amount, and none has that of another deposit.
        self.amounts = itertools.count(DOLLAR // 2 + UNIT, 10 * UNIT)

    def open(self):
        w, chain = self.w, Chain(self.r["transfers"])
        w.head += SETTINGS
        for name in self.nodes:
            w.region[name] = "r0"
            w.list(name)
            w.tables[name] += 'tls = { chain = "billing.pem", key = "billing.key" }\n'
            spawn(self.serve_chain, name, chain)
        self.certify()
        w.write_topology()
        w.must("provision")
        [w.start(name) for name in self.nodes]
        assert until(lambda: w.is_healthy() and all(map(self.is_listed_at, w.relays)), 60, 0.5), w.status()
        for name in "buyer", "rival":
            (w.root / f"{name}.key").write_text(word(os.urandom(31).hex()))
            self.buyers.append(Wallet(w, name, "--ca", w.dir / "billing.pem").init())
            self.run.wallets[name] = self.buyers[-1]
            self.r["addresses"].append(w.net.address[name])

    def is_listed_at(self, relay):
        return b"x402" in ask(self.w.at(relay), OWN + "relays")["raw"]

    def serve_chain(self, host, chain):
        self.w.net.enter(host)
        server = Server(("127.0.0.1", PORT), ChainNode)
        server.chain = chain
        server.serve_forever()

    def certify(self):
        names = ",".join(f"IP:{self.w.net.address[name]}" for name in self.nodes)
        words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=billing"
        words += f" -addext subjectAltName={names} -keyout billing.key -out billing.pem"
        subprocess.run(words.split(), cwd=self.w.dir, check=True, capture_output=True)

    def load(self):
        return [self.run.loop(self.buy)]

    def buy(self):
        """Each pays in, and makes a call. Then both claim one gift at once."""
        if self.run.done.wait(random.uniform(1, 4)):
            return
        together(self.top_up, self.buyers)
        entry = self.purchase("gift")
        data = self.w.data(random.choice(self.nodes))
        done, gift, errors = self.w.command("gift", entry["dollars"], "--data", data)
        assert done, errors
        together(lambda wallet: self.finish(entry, wallet, "claim", gift), self.buyers)

    def purchase(self, kind):
        amount = next(self.amounts)
        entry = dict(kind=kind, amount=amount, dollars=f"{amount / DOLLAR:.6f}", told=[], said=[], at=now())
        self.r["purchases"].append(entry)
        return entry

    def top_up(self, wallet):
        entry, key = self.purchase("payment"), self.w.root / f"{wallet.name}.key"
        self.finish(entry, wallet, "topup", entry["dollars"], "--key-file", key)
        body, sent = chat(), now()
        done, out, errors = wallet("call", CHAT, "--data", body, timeout=700)
        self.r["calls"].append(printed(wallet.name, body, sent, done, out, errors) | dict(is_fresh=True))

    def finish(self, entry, wallet, *words):
        """The first try may be killed. As the manual says, it is then run again."""

        def is_over(out, errors=""):
            entry["said"].append((round(now(), 1), wallet.name, out[:40], errors[-200:]))
            entry["told"] += [wallet.name] * ("deposited" in out)
            return "deposited" in out or "has been claimed" in errors

        is_over(self.run.accounts.interrupted(wallet, *words).decode()) or until(
            lambda: is_over(*wallet(*words)[1:]), 400, 1
        )
