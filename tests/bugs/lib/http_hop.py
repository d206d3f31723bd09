"""What scripts about money share: a spend's public fields, and hops that record or delay."""

import base64
import collections
import contextlib
import http.client
import http.server
import json
import shutil
import threading
import urllib.parse

from lib import wallet_steps
from lib.promises_notes import nullifier, number
from lib.rig import Wallet, need

HOP_BY_HOP = {"host", "connection", "content-length", "transfer-encoding", "te", "trailer", "expect"}
Request = collections.namedtuple("Request", "method path headers body")
Reply = collections.namedtuple("Reply", "status code ticket headers body")


def from_text(text):
    return base64.urlsafe_b64decode(text.split()[-1] + "==")


class Spend:
    """The public fields of a spend of notes, as docs/notes.md lays them out."""

    def __init__(self, text):
        self.raw = raw = from_text(text)
        self.salt, self.epoch, self.floor = raw[1:9], number(raw[9:13]), number(raw[13:17])
        self.name, self.shape, self.sending = raw[17:49], raw[49], raw[50]
        self.home, self.reserve = number(raw[51:58]), number(raw[58:66])
        self.nullifier = nullifier(self.name, self.shape & 3 != 0)


def send(url, request, source=None, timeout=60):
    link = http.client.HTTPConnection(
        urllib.parse.urlsplit(url).netloc, timeout=timeout, source_address=source and (source, 0)
    )
    with contextlib.closing(link):
        link.request(request.method, request.path, request.body, request.headers)
        reply = link.getresponse()
        body = reply.read()
    code, ticket = None, reply.headers.get("Quietmeter-Refund")
    with contextlib.suppress(ValueError, AttributeError):
        said = json.loads(body)
        error = said.get("error", {})
        code, ticket = error.get("code"), ticket or said.get("refund_ticket") or error.get("refund_ticket")
    return Reply(reply.status, code, ticket, reply.headers, body)


class Recorder(http.server.ThreadingHTTPServer):
    """An HTTP hop to a gateway or relay, from the address `source`. `seen` has each request with its reply."""

    request_queue_size, daemon_threads = 256, True

    def __init__(self, far, source=None):
        super().__init__(("127.0.0.1", 0), Hop)
        self.far, self.source, self.seen = far, source, []
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def forward(self, request):
        return send(self.far, request, self.source)

    def handle_error(self, *_):
        pass  # A wallet may hang up.


class Slow(Recorder):
    """A hop that holds a wallet's next look-ups back until `meanwhile`, which it runs once, has ended."""

    def __init__(self, far):
        self.meanwhile, self.lock, self.early = None, threading.Lock(), {}
        super().__init__(far)

    def answer_early(self, *paths):
        """The next request for each gets the reply of this moment. It is for delays that no wallet would sit out."""
        self.early = {path: send(self.far, Request("GET", path, {}, None)) for path in paths}

    def forward(self, request):
        if reply := self.early.pop(request.path, None):
            return reply
        if "/refunds/" in request.path or "/pages/" in request.path:
            with self.lock:
                if self.meanwhile:
                    self.meanwhile()
                    self.meanwhile = None
        return super().forward(request)


def slow_wallet(cluster, name):
    """A wallet with $20 that has made one call, its hop, and a second device, which is a copy of its folder."""
    wallet, hop = Wallet(cluster, cluster.root / name), Slow(cluster.gateways[0])
    wallet("init", "--direct", hop.url)
    wallet.fund(20)
    need(wallet_steps.call(wallet).returncode == 0, "a call failed")
    other = Wallet(cluster, cluster.root / f"{name}-other")
    shutil.copytree(wallet.path, other.path)
    other("gateways", "--direct", *cluster.gateways)
    return wallet, hop, other


class Hop(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def body(self):
        if "chunked" not in self.headers.get("Transfer-Encoding", ""):
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b""
        while size := int(self.rfile.readline(), 16):
            body += self.rfile.read(size + 2)[:-2]
        self.rfile.readline()
        return body

    def do_GET(self):
        headers = {k.lower(): v for k, v in self.headers.items() if k.lower() not in HOP_BY_HOP}
        request = Request(self.command, self.path, headers, self.body() or None)
        reply = self.server.forward(request)
        self.server.seen.append((request, reply))
        self.send_response_only(reply.status)
        for name, value in reply.headers.items():
            if name.lower() not in HOP_BY_HOP:
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(reply.body)))
        self.end_headers()
        self.wfile.write(reply.body)

    do_POST = do_GET
