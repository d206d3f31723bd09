"""Both ends of MCP's older transport, whose results all come on one stream."""

import http.client
import json
import queue
import urllib.parse

from lib.connectors_shop import CHUNKED, Scripted, fetch
from lib.known_common import control

PRICES = """
[[routes]]
path = "/sse"
api = "mcp"
[[routes]]
path = "/messages/"
api = "mcp"
query = ["session_id"]
tools = { search = "$0.90" }
"""
sessions = []


class Server(Scripted):
    def do_GET(self):
        if self.path != "/sse":
            return super().do_GET()
        sessions.append(results := queue.Queue())
        self.begin("text/event-stream", CHUNKED)
        self.chunk(b"event: endpoint\ndata: /messages/?session_id=%d\n\n" % len(sessions))
        while True:
            self.chunk(f"event: message\ndata: {json.dumps(results.get())}\n\n".encode())

    def answer(self, _):
        self.begin("text/plain", ("Content-Length", 0), status=202)


def session(wallet, patience=60):
    link = http.client.HTTPConnection(urllib.parse.urlsplit(wallet.proxy).netloc, timeout=patience)
    link.request("GET", "/sse", headers={"Accept": "text/event-stream"})
    events = (line[5:].strip().decode() for line in link.getresponse() if line.startswith(b"data:"))
    return next(events), events


def begin(wallet, endpoint, n, patience=40):
    params = {"name": "search", "arguments": {"q": n}}
    sent = fetch(
        wallet.proxy,
        endpoint,
        {"jsonrpc": "2.0", "id": n, "method": "tools/call", "params": params},
        patience,
    )
    control(sent[0] == 202, f"a call was not accepted: {sent}")


def answer_all(shop):
    while shop.backend.calls:
        sessions[-1].put(
            {"jsonrpc": "2.0", "id": shop.backend.calls.pop()["id"], "result": {"text": "found"}}
        )
