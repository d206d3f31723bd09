"""The npm package as one of the recorder's wallets. A Node.js program gives it a wallet's commands, and hands
each request of an app to its `fetch`."""

import hashlib
import json
import pathlib
import shutil

from lib.package_shop import PRELUDE
from lib.promises_world import Wallet

DIST = pathlib.Path("js/dist").resolve()
PROGRAM = """
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
const options = { storage, checkedKeys: setup.checkedKeys };
const wallet = await (given.command === "init" ? Wallet.create({ ...setup, ...options }) : Wallet.open(options));

async function pass(request, reply) {
  const left = new AbortController();
  reply.on("close", () => reply.writableEnded || left.abort());
  try {
    const { method, headers } = request;
    const body = method === "POST" ? await buffer(request) : undefined;
    const answer = await wallet.fetch(request.url, { method, headers, body, signal: left.signal });
    reply.writeHead(answer.status, Object.fromEntries(answer.headers)).flushHeaders();
    for await (const piece of answer.body ?? []) await new Promise((sent) => reply.write(piece, sent));
    reply.end();
  } catch (error) {
    if (!left.signal.aborted) console.error(request.url, error);
    reply.destroy();
  }
}

const commands = {
  "deposit-code": async () => console.log((await wallet.depositCode()).code),
  balance: async () => say({ unresolved: 0, ...(await wallet.balance()) }),
  history: async () => say(await wallet.history()),
  gather: () => wallet.gather(),
  serve: () => new Promise((stopped) => {
    const server = createServer(pass).listen(8402, "127.0.0.1");
    process.on("SIGTERM", () => Promise.race([new Promise((idle) => server.close(idle)), sleep(60_000)]).then(stopped));
  }),
};
await commands[given.command]?.();
await wallet.close();
await new Promise((flushed) => process.stdout.write("", flushed));
process.exit();
"""


def is_built():
    return (DIST / "node.js").exists() and shutil.which("node")


class Package(Wallet):
    def arguments(self, command):
        """It is told that the provider's keys are checked, which would take it minutes."""
        w = self.world
        keys = [*w.dir.glob("nodes/gateway-0/proving*.key"), *w.dir.glob("nodes/gateway-0/bridge*.key")]
        setup = dict(relays=list(map(w.url, w.relays)), deployment=self.deployment)
        setup["checkedKeys"] = [hashlib.sha256(path.read_bytes()).hexdigest() for path in keys]
        given = dict(dist=str(DIST), setup=setup, storage=str(self.dir), command=command)
        return w.root / "package.mjs", json.dumps(given)

    def init(self):
        self.deployment = self.world.status()["deployment"]
        (self.world.root / "package.mjs").write_text(PRELUDE + PROGRAM)
        return super().init()

    def __call__(self, command, *_, **options):
        return self.world.command(*self.arguments(command), host=self.name, program="node", **options)

    def serve(self):
        self.world.launch(self.name, *self.arguments("serve"), program="node")
        return self
