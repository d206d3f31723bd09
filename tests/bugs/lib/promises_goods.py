"""All that the recorder's backend sells besides chats.

Each request's path has its order's tag, and so has each charge in a history. The backend says numbered
*pieces* and *results*, at prices by which a charge tells how many of each it is for.
"""

import copy
import itertools
import json
import queue
import random
import select
import threading
import time

from lib.connectors_shop import CHUNKED, Scripted
from lib.promises_world import Backend, events_in, now, spawn, tag_in, until
from lib.socket_ends import Talking

RESULT, PIECE = 10**7, 10**5
# A model that runs so many calls at once, and queues the rest.
SCARCE, SLOTS = "scarce", 2
# What an event may have besides its word: each is a case for the form of an event (docs/spec/calls.md, Differences).
ODDITIES = [
    *[{}] * 12,
    {"obfuscation": "x" * 97},
    {"obfuscation": "long " * 300},
    {"obfuscation": 'é 語 \U0001f989 \\ " \n \x00 \xfd'},
    {"system_fingerprint": None, "service_tier": "default"},
    {"timings": {f"t{number}": number / 7 for number in range(14)}},
    {"list": [1, 2.5e-9, [], {}]},
]
PRICES = """
[[routes]]
path = "/job/*"
api = "per-call"
price = "$0.01"
[[routes]]
path = "/feed/*"
api = "per-call"
price = "$0.01"
[[routes]]
path = "/render/*"
api = "per-unit"
unit_price = "$0.0001"
max_units = 90
units = "/units"
unreported_stream = "base-fee"
[[routes]]
path = "/rpc/*"
api = "json-rpc"
methods = { work = "$0.01", "*" = "$0" }
max_batch = 4
notification_price = "$0.0001"
[[routes]]
path = "/realtime/*"
api = "openai-realtime"
[[routes]]
path = "/mcp/*"
api = "mcp"
tools = { work = "$0.01" }
[[routes]]
path = "/older/*"
api = "mcp"
query = ["session_id"]
tools = { work = "$0.01" }
[models.scarce]
input = "$0.001"
output = "$1000"
context_tokens = 1000000
[models.voice]
input = "$0.001"
output = "$1000"
context_tokens = 1000
max_output_tokens = 10
"""


def word(kind, tag, number):
    """`kind` is piece or result."""
    return f"{kind}.{tag}.{number}."


def filling(tag, size):
    return tag * (size // len(tag))


class Seller(Backend):
    """A path's first part names the method that serves it. A *wish* in the request says how."""

    begin, chunk = Scripted.begin, Scripted.chunk

    def do_POST(self):
        if not tag_in(self.path):
            return super().do_POST()
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        return getattr(self, self.path.split("/")[1])(request)

    def do_GET(self):
        if self.headers["Sec-WebSocket-Key"]:
            return Talking.do_GET(self)
        return self.older_session() if self.path.startswith("/older/") else self.send_error(405)

    def spell(self, run, event):
        """As servers differ in their fields, spaces and escapes."""
        head = {"id": f"chat-{run['number']}", "object": "chat.completion.chunk", "created": int(time.time())}
        separators = (",", ":") if run["number"] % 2 else None
        text = json.dumps(
            head | random.choice(ODDITIES) | event, separators=separators, ensure_ascii=run["sent"] % 2
        )
        data = f"data: {text}\n\n".encode()
        run.setdefault("events", []).extend(events_in(data))
        return data

    def wait_for_release(self, tag):
        until(lambda: tag not in self.server.held, 590)

    def answer(self, request, run, pace):
        self.wait_for_release(run["tag"])
        if run["model"] != SCARCE:
            return super().answer(request, run, pace)
        run["found"] = len(self.server.queued)
        self.server.queued.add(run["number"])
        try:
            with self.server.slots:
                return super().answer(request, run, pace)
        finally:
            self.server.queued.discard(run["number"])

    def work(self, wish, say=lambda text, number: None):
        """Says the pieces of one job at its pace, and returns its result."""
        tag, address = tag_in(self.path), self.client_address[0]
        work = dict(tag=tag, number=wish["number"], at=now(), ended=None, sent=0, is_done=False)
        work["gateway"] = self.server.names.get(address, address)
        self.server.works.append(work)
        try:
            self.wait_for_release(tag)
            time.sleep(wish.get("wait", 0))
            for _ in range(wish.get("pieces", 0)):
                number = wish["number"] * wish["pieces"] + work["sent"]
                work["sent"] += 1
                say(word("piece", tag, number), work["sent"])
                time.sleep(wish["pace"])
            work["is_done"] = True
        finally:
            work["ended"] = now()
        return word("result", tag, wish["number"])

    def whole(self, content, *headers):
        body = json.dumps(content).encode()
        self.begin("application/json", ("Content-Length", len(body)), *headers)
        self.wfile.write(body)

    def accept(self):
        self.begin("text/plain", ("Content-Length", 0), status=202)

    def event(self, content):
        self.chunk(f"data: {json.dumps(content)}\n\n".encode())

    def job(self, wish):
        self.whole({"filling": filling(tag_in(self.path), wish["size"]), "text": self.work(wish)})

    def feed(self, wish):
        self.begin("text/event-stream", CHUNKED)
        self.event({"text": self.work(wish, lambda text, count: self.event({"text": text, "units": count}))})
        self.chunk(b"")

    render = feed

    def rpc(self, request):
        self.whole(list(map(self.call, request)) if isinstance(request, list) else self.call(request))

    def call(self, call):
        return answer(call, self.work(call["params"][0]))

    def talk(self, socket):
        self.note_session()
        serve = self.respond if self.path.startswith("/realtime/") else self.notify
        while message := socket.receive():
            serve(socket, message)

    def note_session(self):
        self.server.sessions.append((tag_in(self.path), self.server.names.get(self.client_address[0])))

    def notify(self, socket, call):
        def say(text, _):
            params = {"subscription": "0x1", "result": text}
            socket.send({"jsonrpc": "2.0", "method": "eth_subscription", "params": params})

        if call["method"] == "eth_subscribe":
            socket.send(answer(call, "0x1"))
            self.work(call["params"][1], say)

    def respond(self, socket, event):
        if event["type"] == "conversation.item.create":
            # The gateway may begin it with a line of salt.
            self.wish = json.loads(event["item"]["content"][0]["text"].splitlines()[-1])
        elif event["type"] == "session.update":
            socket.send({"type": "session.updated", "session": event["session"]})
        elif event["type"] == "response.create":
            name = f"response-{self.wish['number']}"
            delta = {"type": "response.output_text.delta", "response_id": name}
            socket.send({"type": "response.created", "response": {"id": name}})
            text = self.work(self.wish, lambda text, _: socket.send(delta | {"delta": text}))
            done = {"id": name, "status": "completed", "text": text, "usage": {"output_tokens": 10}}
            socket.send({"type": "response.done", "response": done})

    def tool(self, call, send):
        def say(text, count):
            token = call["params"]["_meta"]["progressToken"]
            params = {"progressToken": token, "progress": count, "message": text}
            send({"jsonrpc": "2.0", "method": "notifications/progress", "params": params})

        text = self.work(call["params"]["arguments"], say)
        send(answer(call, {"content": [{"type": "text", "text": text}]}))

    def mcp(self, call):
        if "id" not in call:
            return self.accept()
        if call["method"] != "tools/call":
            return self.whole(
                answer(call, {}), ("Mcp-Session-Id", f"session-{next(self.server.session_ids)}")
            )
        self.begin("text/event-stream", CHUNKED)
        self.tool(call, self.event)
        return self.chunk(b"")

    def older(self, call):
        link, messages = self.server.older[self.path.split("session_id=")[1]]
        # As with the official servers, a session ends with its stream. Nothing but its end can be read there.
        if link.fileno() < 0 or has_input(link):
            return self.begin("text/plain", ("Content-Length", 0), status=404)
        self.accept()
        if call["method"] == "tools/call":
            spawn(copy.copy(self).tool, call, messages.put)  # This handler goes on to other paths.
        return None

    def older_session(self):
        name, self.close_connection = str(next(self.server.session_ids)), True
        _, messages = self.server.older[name] = self.connection, queue.Queue()
        self.note_session()
        self.begin("text/event-stream", CHUNKED)
        self.chunk(f"event: endpoint\ndata: {self.path}?session_id={name}\n\n".encode())
        while True:
            self.event(messages.get(timeout=700))


def has_input(link):
    poll = select.poll()
    poll.register(link, select.POLLIN)
    return poll.poll(0)


def answer(call, result):
    return {"jsonrpc": "2.0", "id": call["id"], "result": result}


def stock(world, record):
    world.backend.RequestHandlerClass = Seller
    world.backend.__dict__.update(
        works=record["works"], sessions=record["sessions"], older={}, session_ids=itertools.count(1)
    )
    world.backend.__dict__.update(held=set(), queued=set(), slots=threading.Semaphore(SLOTS))
