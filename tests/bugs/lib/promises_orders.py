"""Apps that buy each of the backend's goods through a wallet on their own host, and note what reached them."""

import contextlib
import http.client
import json
import os
import random
import re
import time

from lib import socket_ends
from lib.promises_goods import filling
from lib.promises_world import ask, now

PROXY, PATIENCE = "127.0.0.1:8402", 700


class Order:
    """One request, or one session. Each kind is a method."""

    def __init__(self, kind, wallet):
        self.tag = f"tag{os.urandom(8).hex()}"
        self.note = dict(kind=kind, wallet=wallet, tag=self.tag, sent=now(), pieces=[], results=[])
        self.note |= dict(wanted=None, replies=[], strays=[], looks_whole=False, problem=None, closed=None)

    def place(self):
        try:
            getattr(self, self.note["kind"])()
        except (OSError, http.client.HTTPException) as cause:
            self.note["problem"] = repr(cause)[:400]
        return self.note | dict(ended=now())

    def want(self, pieces, results):
        self.note["wanted"] = pieces, results

    def lacks(self):
        return (len(self.note["pieces"]), len(self.note["results"])) != self.note["wanted"]

    def hear(self, text):
        for kind, tag, number in re.findall(r"(piece|result)\.(tag[0-9a-f]{16})\.(\d+)\.", text):
            self.note[kind + "s" if tag == self.tag else "strays"].append(int(number))

    def hear_message(self, message):
        """A call's id is the number of its job."""
        self.hear(text := json.dumps(message))
        if "error" in message:
            self.note["problem"] = text[:400]
        if "id" in message and "result.tag" in text and f"{self.tag}.{message['id']}." not in text:
            self.note["strays"].append(text)

    def post(self, route, content, query="", **headers):
        got = ask(PROXY, f"/{route}/{self.tag}{query}", json.dumps(content), headers, PATIENCE)
        text = got.pop("raw").decode("latin1")
        code = re.search(r'"code": ?"(\w+)"', text)
        got |= dict(code=code and code[1], note=text[-330:] * ('"error"' in text))
        self.note["replies"].append(got)
        return got | dict(text=text, is_good=got["status"] == 200 and got["clean"] and not got["note"])

    def finish(self, got):
        self.hear(got["text"])
        self.note["looks_whole"] = got["is_good"]

    def job(self):
        """As many clients do, it repeats a request that failed, until it is served or told not to."""
        wish = dict(number=0, wait=random.choice([0, 0.5, 4]), size=random.choice([0, 0, 1_500_000]))
        self.want(0, 1)
        for attempt in range(12):
            got = self.post("job", wish)
            if got["is_good"] or attempt and got["headers"].get("x-should-retry") == "false":
                break
            time.sleep(1)
        self.finish(got)
        if got["is_good"] and json.loads(got["text"])["filling"] != filling(self.tag, wish["size"]):
            self.note["strays"].append("its filling")

    def feed(self, route="feed"):
        wish = paced(0, 30)
        self.want(wish["pieces"], 1)
        self.finish(self.post(route, wish))

    def render(self):
        self.feed("render")

    def batch(self):
        """The gateway sends it in three parts."""
        wait = random.choice([0, 0.1, 0.4])
        self.want(0, 12)
        got = self.post(
            "rpc", [rpc(number, "work", [dict(number=number, wait=wait)]) for number in range(12)]
        )
        self.note["looks_whole"] = got["is_good"]
        if got["status"] == 200 and got["clean"]:
            [self.hear_message(message) for message in json.loads(got["text"])]

    @contextlib.contextmanager
    def socket(self, target):
        socket = socket_ends.dial(f"http://{PROXY}", target, PATIENCE)
        with contextlib.closing(socket.link), contextlib.closing(socket.reader):
            # What has arrived is read even if nothing more can be sent.
            with contextlib.suppress(OSError):
                yield socket
                socket.closed or socket.close()
            while message := socket.receive():
                self.hear_message(message)
            self.note["closed"] = socket.closed
            self.note["looks_whole"] = socket.closed[0] == 1000 and not self.note["problem"]

    def subscription(self):
        """Calls run on its socket meanwhile. It leaves only when nothing is on its way."""
        wish, calls = paced(0, 30), {1, 2, 3}
        self.want(wish["pieces"], len(calls))
        with self.socket(f"/rpc/{self.tag}") as socket:
            socket.send(rpc(0, "eth_subscribe", ["logs", wish]))
            [socket.send(rpc(number, "work", [dict(number=number, wait=number)])) for number in calls]
            awaited = wish["pieces"]
            while (calls or len(self.note["pieces"]) < awaited) and (message := socket.receive()):
                self.hear_message(message)
                calls.discard(message.get("id"))
                if message.get("id") == 0 and "error" in message:
                    awaited = 0

    def realtime(self):
        self.want(30, 3)
        with self.socket(f"/realtime/{self.tag}?model=voice") as socket:
            for number in range(3):
                content = [{"type": "input_text", "text": json.dumps(paced(number, 10))}]
                item = {"type": "message", "role": "user", "content": content}
                socket.send({"type": "conversation.item.create", "item": item})
                socket.send({"type": "response.create"})
                while number not in self.note["results"]:
                    if self.note["problem"] or not (event := socket.receive()):
                        return
                    self.hear_message(event)

    def tool(self):
        hello = dict(protocolVersion="2025-11-25", capabilities={}, clientInfo=dict(name="app", version="1"))
        headers = {"Accept": "application/json, text/event-stream"}
        self.want(20, 1)
        got = self.post("mcp", rpc(9, "initialize", hello), **headers)
        if got["is_good"]:
            headers["Mcp-Session-Id"] = got["headers"]["mcp-session-id"]
            got = self.post("mcp", tool_call(0, 20), **headers)
            self.note["looks_whole"] = got["is_good"]
            [self.hear_message(json.loads(data)) for data in re.findall(r"data: ?(\{.*)\n", got["text"])]

    def older_tool(self):
        """On HTTP+SSE, where one request is charged and another carries the result."""
        self.want(20, 2)
        with contextlib.closing(http.client.HTTPConnection(PROXY, timeout=PATIENCE)) as link:
            link.request("GET", f"/older/{self.tag}", headers={"Accept": "text/event-stream"})
            reply = link.getresponse()
            if reply.status != 200:
                raise ConnectionError(f"{reply.status} {reply.read(330)}")
            events = (line[5:].decode() for line in reply if line[:5] == b"data:" and line[-1:] == b"\n")
            query = "".join(next(events, "").strip().partition("?")[1:])
            for number in range(2 * bool(query)):
                if self.post("older", tool_call(number, 10), query)["status"] != 202:
                    link.sock.settimeout(5)  # If it ran all the same, its result may still come.
                while number not in self.note["results"]:
                    if not (data := next(events, None)):
                        return
                    self.hear_message(json.loads(data))


KINDS = ["job", "feed", "render", "batch", "tool", "older_tool"]
SOCKETS = ["subscription", "realtime"]


def paced(number, pieces):
    return dict(number=number, pieces=pieces, pace=random.choice([0.02, 0.1, 0.25]))


def rpc(number, method, params):
    return {"jsonrpc": "2.0", "id": number, "method": method, "params": params}


def tool_call(number, pieces):
    params = {"name": "work", "arguments": paced(number, pieces), "_meta": {"progressToken": number}}
    return rpc(number, "tools/call", params)
