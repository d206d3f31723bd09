"""A cluster with a given price file, in front of a backend that a test scripts, and proxies of funded
wallets.
"""

import contextlib
import http.client
import http.server
import json
import socket
import urllib.parse

from lib.known_common import control
from lib.rig import Cluster, Wallet, free_port, until


class Scripted(http.server.BaseHTTPRequestHandler):
    """Subclasses write `answer(request)`, where `request` is the body's JSON."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def begin(self, kind, *headers, status=200):
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send_response(status)
        for name, value in [("Content-Type", kind), *headers]:
            self.send_header(name, str(value))
        self.end_headers()

    def say(self, value, status=200):
        body = json.dumps(value).encode()
        self.begin("application/json", ("Content-Length", len(body)), status=status)
        self.wfile.write(body)

    def chunk(self, data):
        """An empty one ends the reply."""
        self.wfile.write(b"%x\r\n%s\r\n" % (len(data), data))

    def do_GET(self):
        self.say({"object": "list", "data": []})

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.calls.append(request)
        self.answer(request)


CHUNKED = ("Transfer-Encoding", "chunked")


class Shop(Cluster):
    """`backend` is a handler class, or the URL of a server that is running."""

    def __init__(self, prices, backend, *flags):
        super().__init__("--threads", "2", *flags)
        self.prices, self.wanted = prices, backend

    def start(self):
        if isinstance(self.wanted, str):
            self.backend.url = self.wanted
        else:
            self.backend.RequestHandlerClass = self.wanted
        self.dir.mkdir(mode=0o700)
        (self.dir / "prices.toml").write_text('base_fee = "$0.000001"\n' + self.prices)
        return super().start()

    def customer(self, name, *route, dollars=200, options=()):
        """A funded wallet, with the URL of its running proxy in `proxy`. `route` goes to `init`."""
        wallet = Wallet(self, self.root / name)
        wallet("init", *(route or self.gateways))
        wallet.fund(dollars)
        # Scripts start it again at the same port, and the kernel could give one of its own to another job meanwhile.
        address = f"127.0.0.1:{free_port()}"
        wallet.log = self.spawn(
            [self.program, "wallet", "--dir", str(wallet.path), "serve", "--listen", address, *options]
        )

        def ready():
            return [
                line.split()[1] for line in wallet.log.read_text().splitlines() if line.startswith("ready ")
            ]

        wallet.proxy, wallet.server = (
            until(ready, 40, "the wallet's proxy did not start")[0],
            self.children[-1],
        )
        return wallet


def charges(wallet):
    """What each of its calls has cost, oldest first, without the built-in ones."""
    wallet.settled(40)
    calls = [it for it in json.loads(wallet("history", "--json")) if "path" in it]
    return [it["amount"] for it in calls if not it["path"].startswith("/quietmeter/")]


def fetch(url, path, request, timeout=90):
    """The status, the headers, as much of the body as came, and whether it ended in good order."""
    link = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=timeout)
    with contextlib.closing(link):
        link.request("POST", path, json.dumps(request), {"Content-Type": "application/json"})
        try:
            reply, body = link.getresponse(), bytearray()
        except ConnectionError:
            return None, {}, b"", False
        try:
            while piece := reply.read1(1 << 16):
                body += piece
        except (http.client.HTTPException, ConnectionError):
            return reply.status, reply.headers, bytes(body), False
        return reply.status, reply.headers, bytes(body), not reply.length


def guarded(main):
    """Runs `main`, and gives status 2 where a helper gave up on the set-up."""
    try:
        main()
    except SystemExit as ending:
        control(not isinstance(ending.code, str), ending.code)
        raise
    except Exception as cause:
        control(False, repr(cause))
