"""A job of $1 behind redirects, whose answer breaks off, and a program that repeats its request."""

import time

from lib.connectors_shop import CHUNKED
from lib.known_common import control, usd, verdict
from lib.package_shop import Obliging, PackageShop, Program
from lib.rig import DOLLAR

PRICES = """
[[routes]]
method = "GET"
path = "/latest"
api = "free"
reply_headers = ["location"]
[[routes]]
method = "GET"
path = "/paid"
api = "per-call"
price = "$0.000001"
reply_headers = ["location"]
[[routes]]
method = "GET"
path = "/files/*"
api = "per-unit"
unit_price = "$1"
max_units = 1
units = "/pages"
unreported_stream = "base-fee"
"""
SOURCE = """
const wallet = await Wallet.open({ storage, checkedKeys: setup.checkedKeys });
const spent = async () => {
  while ((await wallet.balance()).pending) await sleep(200);
  return (await wallet.history()).reduce((sum, it) => sum + (it.kind == "call" ? it.amount : 0), 0);
};
const get = async (path) => {
  const reply = await wallet.fetch(path);
  return reply.arrayBuffer().then(() => reply.status, () => "broken");
};
for (const path of ["/files/direct", "/paid", "/latest"]) {
  const before = await spent();
  const ends = [await get(path), (await sleep(1000), await get(path))];
  say([ends, (await spent()) - before]);
}
"""


class Files(Obliging):
    def target(self):
        return "/files" + self.path

    def do_GET(self):
        if self.path in ("/latest", "/paid"):
            return self.begin("text/plain", ("Location", self.target()), ("Content-Length", 0), status=302)
        if not self.path.startswith("/files/"):
            return super().do_GET()
        self.begin("text/event-stream", CHUNKED)
        self.chunk(b'data: {"pages": 1}\n\n')
        time.sleep(2)
        self.close_connection = True


def repeat_a_lost_job(backend):
    with PackageShop(PRICES, backend, "--regions", "1") as c:
        c.funded_package()
        program = Program(c, SOURCE)
        for name in "no redirect", "a paid redirect":
            ends, cost = program.said()
            control(ends == ["broken", 400] and cost // DOLLAR == 1, f"with {name}: {ends} for {usd(cost)}")
        ends, cost = program.said()
    line = f"a lost job behind a free redirect, and its repeat, ended as {ends} and cost {usd(cost)}"
    verdict(ends == ["broken", 400] and cost < 2 * DOLLAR, line, line)
