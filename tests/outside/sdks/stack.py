"""A `quietmeter dev` cluster with one funded wallet behind `wallet serve`, and its books."""

import json
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple
from urllib.request import ProxyHandler, build_opener

DEPOSIT = 20 * 10**9
DEADLINE_SECONDS = 300

# The sample table has one input rate, which would hide a cached token billed as a fresh one.
CACHED_RATE = ('input = "$1"\n', 'input = "$1"\ncached_input = "$0.25"\n')
BASE_FEE, INPUT, CACHED_INPUT, OUTPUT = 1000, 1000, 250, 4000
UNIT_PRICES = {
    "/v1/images/generations": 40_000_000,
    "/v1/images/edits": 40_000_000,
    "/v1/audio/speech": 15_000,
    "/v1/audio/transcriptions": 100_000,
}


class Usage(NamedTuple):
    """The token counts that an SDK showed for one call, or its units. A failed call has none."""

    path: str
    input: int = 0
    cached: int = 0
    output: int = 0
    units: float = 0

    def cost(self) -> int:
        tokens = self.input * INPUT + self.cached * CACHED_INPUT + self.output * OUTPUT
        return BASE_FEE + tokens + round(self.units * UNIT_PRICES.get(self.path, 0))


class Stack(ExitStack):
    """Stops its processes and deletes its files on leaving a `with` block."""

    def start(self) -> None:
        directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.cluster = ["--cluster", str(directory / "cluster")]
        self.wallet = ["wallet", "--dir", str(directory / "wallet")]
        self.entries_seen = 0

        gateways = self.serve("dev", "--dir", self.cluster[1])
        self.set_cached_rate(directory / "cluster", gateways)
        self.run(*self.wallet, "init", *gateways)
        self.run("deposit", *self.cluster, self.run(*self.wallet, "deposit-code"), "20")
        [self.url] = self.serve(*self.wallet, "serve", "--listen", "127.0.0.1:0")

    def run(self, *arguments: str) -> str:
        command = [os.environ["QUIETMETER"], *arguments]
        return subprocess.check_output(command, text=True, timeout=DEADLINE_SECONDS).strip()

    def ask(self, *arguments: str) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def serve(self, *arguments: str) -> list[str]:
        """Starts a server, and returns the URLs that it prints when it is ready."""
        command = [os.environ["QUIETMETER"], *arguments]
        process = self.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.callback(process.terminate)
        assert process.stdout
        words = process.stdout.readline().split()
        assert words[:1] == ["ready"], f"{command} did not start"
        return words[1:]

    def set_cached_rate(self, cluster: Path, gateways: list[str]) -> None:
        for table in cluster.rglob("prices.toml"):
            table.with_suffix(".new").write_text(table.read_text().replace(*CACHED_RATE))
            table.with_suffix(".new").replace(table)
        direct, deadline = build_opener(ProxyHandler({})), time.monotonic() + DEADLINE_SECONDS
        for gateway in gateways:
            while b"250000000" not in direct.open(f"{gateway}/quietmeter/v2/prices").read():
                assert time.monotonic() < deadline, "the new price is not published"
                time.sleep(0.1)

    def settled_balance(self) -> int:
        deadline = time.monotonic() + DEADLINE_SECONDS
        while (found := self.ask(*self.wallet, "balance"))["pending"] or not found["collected"]:
            assert time.monotonic() < deadline, f"the calls are not settled: {found}"
            time.sleep(0.1)
        return int(found["balance"])

    def books(self) -> tuple[int, Any, Any]:
        """The balance, the history and the audit at one moment. `serve` may pay a fee at any time."""
        deadline = time.monotonic() + DEADLINE_SECONDS
        while True:
            balance = self.settled_balance()
            history, audit = self.ask(*self.wallet, "history"), self.ask("audit", *self.cluster)
            if self.settled_balance() == balance:
                return balance, history, audit
            assert time.monotonic() < deadline, "the wallet keeps paying"

    def check_books(self, seen: list[Usage]) -> None:
        """The calls since the last check cost what was `seen`, and the wallet and the audit agree."""
        balance, history, audit = self.books()
        new, self.entries_seen = history[self.entries_seen :], len(history)
        charged = sorted((entry["path"], entry["amount"]) for entry in new if entry["kind"] == "call")
        expected = sorted((usage.path, usage.cost()) for usage in seen)
        assert charged == expected, f"charged {charged}, expected {expected}"

        fees = [entry["amount"] for entry in history if entry["kind"] == "fee"]
        calls = [entry["amount"] for entry in history if entry["kind"] == "call"]
        assert all(BASE_FEE <= fee <= 1100 * BASE_FEE and fee % (BASE_FEE // 4) == 0 for fee in fees), fees
        total = sum(calls) + sum(fees)
        assert balance == DEPOSIT - total, f"a balance of {balance} after charges of {total}"
        books = [audit[name] for name in ("deposited", "charged", "spends", "open_claims")]
        assert books == [DEPOSIT, total, len(calls) + len(fees), 0], f"{audit} after charges of {total}"
