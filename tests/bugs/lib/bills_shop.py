"""A cluster with a given price file, a funded wallet's proxy, and a backend that answers as it is told."""

import http.server
import json
import sys

from lib.rig import Cluster, post, until

BASE_FEE = 1000


class Handler(http.server.BaseHTTPRequestHandler):
    """Answers with `server.reply`, a function of this handler. The request's body is in `self.body`."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def say(self, body, kind="application/json", status=200, headers=()):
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(status)
        for name, value in [("Content-Type", kind), ("Content-Length", len(body)), *headers]:
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def begin(self, kind, status=200, headers=()):
        self.send_response(status)
        for name, value in [("Content-Type", kind), ("Transfer-Encoding", "chunked"), *headers]:
            self.send_header(name, str(value))
        self.end_headers()

    def piece(self, data):
        """An empty piece ends the reply."""
        self.wfile.write(b"%x\r\n%s\r\n" % (len(data), data))
        self.wfile.flush()

    def do_POST(self):
        self.body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        if self.server.reply is None:
            return self.say({"object": "list", "data": []})
        self.server.seen.append(self.body)
        self.server.reply(self)

    do_GET = do_PUT = do_DELETE = do_PATCH = do_POST


class Shop(Cluster):
    """Without `prices`, it has the file that `dev --backend` writes. `options` go to `wallet serve`."""

    def __init__(self, prices=None, options=(), handler=Handler, program=None):
        super().__init__("--threads", "2", program=program)
        self.prices, self.options, self.handler = prices, options, handler

    def start(self):
        self.backend.RequestHandlerClass, self.backend.reply, self.backend.seen = self.handler, None, []
        if self.prices:
            self.dir.mkdir(mode=0o700)
            (self.dir / "prices.toml").write_text('base_fee = "$0.000001"\n' + self.prices)
        super().start()
        try:
            self.w = self.wallet(dollars=200)
            log = self.spawn(
                [
                    self.program,
                    "wallet",
                    "--dir",
                    str(self.w.path),
                    "serve",
                    "--listen",
                    "127.0.0.1:0",
                    *self.options,
                ]
            )

            def ready():
                return [line.split()[1] for line in log.read_text().splitlines() if line.startswith("ready ")]

            self.proxy = until(ready, 40, "the wallet's proxy did not start")[0]
        except BaseException:
            self.__exit__()
            raise
        return self

    def charges(self):
        self.w.settled(30)
        calls = [it for it in json.loads(self.w("history", "--json")) if "path" in it]
        return [it["amount"] for it in calls if not it["path"].startswith("/quietmeter/")]

    def call(self, path, request, reply, headers=None):
        """Returns the status, the body and the charge in nano-dollars."""
        self.backend.reply, self.backend.seen, before = reply, [], len(self.charges())
        body = request if isinstance(request, bytes) else json.dumps(request)
        status, self.headers, got = post(self.proxy, body, headers, path, timeout=90)
        return status, got, sum(self.charges()[before:])


def verdict(problems, fine):
    print("; ".join(problems) or fine)
    sys.exit(bool(problems))
