"""What the scripts about collecting, repeats and the proxy's limits share."""

import contextlib
import http.client
import json
import os
import socket
import threading
import time
import urllib.parse

from lib.connectors_shop import Scripted
from lib.rig import Distance, Wallet, free_port, until

JOB = '[[routes]]\npath = "/job"\napi = "per-call"\nprice = "$1"\n'
CHATS = """
[[routes]]
path = "/v1/chat/completions"
api = "openai-chat"
[models.sim]
input = "$1"
output = "$4"
context_tokens = 32_000
max_output_tokens = 4_096
"""


def ask(url, path, request, headers=None, timeout=150, method="POST"):
    """The status, the body that came, and whether it ended in good order. The status is None if no head came."""
    link = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=timeout)
    with contextlib.closing(link):
        try:
            body = request if isinstance(request, (bytes, type(None))) else json.dumps(request)
            link.request(method, path, body, {"Content-Type": "application/json", **(headers or {})})
            reply, body = link.getresponse(), bytearray()
        except (OSError, http.client.HTTPException) as cause:
            return None, repr(cause).encode(), False
        try:
            while piece := reply.read1(1 << 16):
                body += piece
        except (http.client.HTTPException, OSError):
            return reply.status, bytes(body), False
        return reply.status, bytes(body), not reply.length


def code_of(reply):
    with contextlib.suppress(Exception):
        return json.loads(reply[1])["error"]["code"]


def serve(shop, wallet, *options, prefix=()):
    """Starts the wallet's proxy, at the port of its last one if it has had one."""
    wallet.address = getattr(wallet, "address", None) or f"127.0.0.1:{free_port()}"
    command = [
        *prefix,
        shop.program,
        "wallet",
        "--dir",
        str(wallet.path),
        "serve",
        "--listen",
        wallet.address,
    ]
    wallet.log = shop.spawn([*command, *map(str, options)])
    wallet.server, wallet.proxy = shop.children[-1], f"http://{wallet.address}"
    until(lambda: "ready " in wallet.log.read_text(), 60, "the wallet's proxy did not start")
    return wallet


def wallets(shop, *names, route=(), dollars=20):
    made = [Wallet(shop, shop.root / name) for name in names]

    def make(wallet):
        wallet("init", *(route or shop.gateways), timeout=120)
        wallet.deposit(dollars)

    threads = [threading.Thread(target=make, args=(it,)) for it in made]
    [it.start() for it in threads], [it.join() for it in threads]
    time.sleep(3)
    return made


def results(threads, seconds):
    deadline = time.time() + seconds
    for thread in threads:
        thread.join(max(0, deadline - time.time()))
    return ["hangs" if it.is_alive() else it.result for it in threads]


class Held(Scripted):
    """A job that answers once `may_answer` is set, with its request's name and the number of its run."""

    may_answer = threading.Event()

    def answer(self, request):
        run = self.server.calls.count(request)
        self.may_answer.wait()
        time.sleep(request.get("takes", 0))
        said = f"result {run} of {request['name']}"
        if "bytes" not in request:
            return self.say({"said": said})
        self.begin("video/mp4", ("Content-Length", request["bytes"]))
        self.wfile.write(said.encode().ljust(request["bytes"], b"."))


def runs(shop, name):
    return sum(it.get("name") == name for it in shop.backend.calls)


def lines_behind(shop, relay):
    """Starts the relay again, with a line that can be cut between it and each gateway."""
    from lib.socket_ends import Line

    settings = shop.dir / "nodes" / relay["name"] / "node.toml"
    text, lines = settings.read_text(), []
    for url in shop.gateways:
        if url in text:
            lines.append(Line(url))
            text = text.replace(url, lines[-1].url)
    settings.write_text(text)
    shop.kill(relay)
    shop.revive(relay)
    time.sleep(3)
    return lines


def event(**fields):
    return b"data: " + json.dumps({"id": "x", "model": "sim", "created": 1, **fields}).encode() + b"\n\n"


class Crowd:
    """A backend and apps for thousands of open calls, on one event loop of their own.

    A call is named by the `name` in its JSON, or a chat by its prompt. `runs` counts them, and all wait for `release`.
    """

    def __init__(self):
        import asyncio
        import collections

        self.asyncio, self.loop = asyncio, asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.runs, self.hung_up = collections.Counter(), set()

        async def listen():
            self.gate = asyncio.Event()
            server = await asyncio.start_server(self.attend, "127.0.0.1", 0, backlog=4096)
            return server.sockets[0].getsockname()[1]

        self.url = f"http://127.0.0.1:{self.submit(listen()).result()}"

    def submit(self, work):
        return self.asyncio.run_coroutine_threadsafe(work, self.loop)

    def release(self):
        self.loop.call_soon_threadsafe(self.gate.set)

    def hold(self):
        self.loop.call_soon_threadsafe(self.gate.clear)

    async def attend(self, reader, writer):
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                length = (
                    int(head.split(b"content-length:")[1].split()[0]) if b"content-length:" in head else 0
                )
                request = json.loads(await reader.readexactly(length) or "{}")
                await self.answer(request, writer)
                await writer.drain()

    async def answer(self, request, writer):
        def chunk(data):
            writer.write(b"%x\r\n%s\r\n" % (len(data), data))

        name = request["messages"][0]["content"] if "messages" in request else request.get("name")
        self.runs[name] += 1
        said = f"result {self.runs[name]} of {name}"
        if request.get("stream"):
            writer.write(
                b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
            )
            chunk(event(choices=[{"index": 0, "delta": {"content": "begun "}, "finish_reason": None}]))
            await self.gate.wait()
            chunk(event(choices=[{"index": 0, "delta": {"content": said}, "finish_reason": "stop"}]))
            chunk(event(choices=[], usage={"prompt_tokens": 10, "completion_tokens": 20, "total_tokens": 30}))
            chunk(b"data: [DONE]\n\n"), chunk(b"")
        else:
            if name:
                await self.gate.wait()
                await self.asyncio.sleep(request.get("takes", 0))
            body = json.dumps({"said": said, "more": "." * request.get("bytes", 0)}).encode()
            writer.write(
                b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n" % len(body)
                + body
            )

    async def call(self, url, path, request, headers):
        place, body, began = urllib.parse.urlsplit(url), json.dumps(request).encode(), time.time()
        status, got, is_whole = None, bytearray(), False
        try:
            reader, writer = await self.asyncio.open_connection(place.hostname, place.port)
            with contextlib.closing(writer):
                fields = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
                head = f"POST {path} HTTP/1.1\r\nHost: {place.netloc}\r\nContent-Type: application/json\r\n{fields}"
                writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                status = int(head.split()[1])
                if b"content-length:" in head:
                    got += await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
                else:
                    while size := int(await reader.readuntil(b"\r\n"), 16):
                        got += (await reader.readexactly(size + 2))[:-2]
                    await reader.readexactly(2)
                is_whole = True
        except (OSError, EOFError) as cause:
            got += b"" if status else repr(cause).encode()
        return status, bytes(got), is_whole, time.time() - began

    def ask(self, url, path, request, headers=None):
        """A future of what the module's `ask` returns, and the seconds that it took."""
        return self.submit(self.call(url, path, request, headers or {}))


def books(wallet, *options):
    """Its balance, and its history with what that adds up to."""
    history = lambda: json.loads(wallet("history", "--json"))  # noqa: E731
    balance, entries = json.loads(wallet("balance", "--json", *options, timeout=200)), history()
    credits = {"deposit", "lapsed", "recovered", "carried_over", "taken_back"}
    return balance, entries, sum(it["amount"] * (1 if it["kind"] in credits else -1) for it in entries)


def with_a_chain(folder):
    """The flags of a `dev` cluster that takes stablecoin on a mock chain, the list of its transfers, and a payer's key."""
    import http.server

    from lib.promises_billing import NETWORK, PAYEE, Chain, ChainNode

    transfers, node = [], http.server.ThreadingHTTPServer(("127.0.0.1", 0), ChainNode)
    node.chain, url = Chain(transfers), f"http://127.0.0.1:{node.server_port}"
    threading.Thread(target=node.serve_forever, daemon=True).start()
    settings, key = folder / "stablecoin.toml", folder / "payer.key"
    settings.write_text(
        f'network = "eip155:{NETWORK}"\npayee = "{PAYEE}"\nfacilitator = "{url}/x402"\nrpc = "{url}"\nconfirmations = 2\n'
    )
    key.write_text("0x" + os.urandom(31).hex().zfill(64))
    return ["--billing", "--stablecoin", str(settings)], transfers, key


def bring_the_moment(wallet, at):
    """Stands for the wait until the random moment of tomorrow's automatic top-up."""
    stored = json.loads((wallet.path / "topups").read_text())
    stored["standing"]["next"] = int(at)
    (wallet.path / "topups").write_text(json.dumps(stored))


class FarLine(Distance):
    """A line with a round trip. While it `is_down`, nothing enters it and neither end is told. What is on it arrives."""

    def __init__(self, url, round_trip):
        self.is_down, self.links = False, []
        super().__init__(url, round_trip)

    def join(self, near, far):
        self.links += [near, far]
        super().join(near, far)

    def read(self, source, line):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.enters(data)
                self.is_down or line.put((time.time() + self.round_trip / 2, data))
        self.is_down or line.put(None)

    def enters(self, data):
        pass

    def mend(self):
        """The connections that have lost bytes end."""
        links, self.links, self.is_down = self.links, [], False
        for link in links:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
