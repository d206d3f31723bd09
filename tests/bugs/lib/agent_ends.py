"""A Realtime server that says what it is told to, and both ends of MCP, with no outside package."""

import contextlib
import http.client
import itertools
import json
import threading
import time
import urllib.parse

from lib import socket_ends
from lib.connectors_shop import CHUNKED, Scripted, charges

BASE_FEE = 1000
TRANSCRIBED = "conversation.item.input_audio_transcription.completed"
TOOLS = """
[[routes]]
path = "/mcp"
api = "mcp"
tools = { "*" = "$1" }
"""


class Prompted(socket_ends.Talking):
    """It sends the events that are the text of an app's item, below the line for the prompt cache."""

    def talk(self, socket):
        while event := socket.receive():
            self.server.calls.append(event)
            if event["type"] == "conversation.item.create":
                for wanted in json.loads(event["item"]["content"][0]["text"].split("\n")[-1]):
                    socket.send(wanted)
                socket.send({"type": "conversation.item.done"})


def response(name, usage):
    done = {"id": name, "status": "completed", "usage": usage}
    return [
        {"type": "response.created", "response": {"id": name}},
        {"type": "response.done", "event_id": f"end-{name}", "response": done},
    ]


def session(wallet, events, model="m", first=()):
    """What a session with these events of the server's cost beyond its base fees, and what the app heard."""
    before, heard = len(charges(wallet)), []
    app = socket_ends.dial(wallet.proxy, f"/v1/realtime?model={model}")
    item = {
        "type": "message",
        "role": "user",
        "content": [{"type": "input_text", "text": json.dumps(events)}],
    }
    for event in *first, {"type": "conversation.item.create", "item": item}:
        app.send(event)
    while (event := app.receive()) and event["type"] != "conversation.item.done":
        heard.append(event)
    app.close()
    time.sleep(1.5)
    paid = charges(wallet)[before:]
    return sum(paid) - BASE_FEE * len(paid), heard


class Tools(Scripted):
    """It closes a tool's stream after one empty event, and has the result for a `GET` that names that event.

    A client that asks for the capability `sessionless` is given no session.
    """

    results, numbers = {}, itertools.count(1)

    def event(self, name, message=None):
        self.chunk(f"id: {name}\ndata: {json.dumps(message) if message else ''}\n\n".encode())

    def answer(self, request):
        if "id" not in request:
            return self.begin("text/plain", ("Content-Length", 0), status=202)
        reply = {"jsonrpc": "2.0", "id": request["id"], "result": {}}
        if request["method"] == "tools/call":
            name = f"event-{next(self.numbers)}"
            self.results[name] = {**reply, "result": {"content": [{"type": "text", "text": "done"}]}}
            self.begin("text/event-stream", CHUNKED)
            self.event(name)
            return self.chunk(b"")
        if request["method"] != "initialize" or "sessionless" in request["params"]["capabilities"]:
            return self.say(reply)
        self.begin("application/json", CHUNKED, ("Mcp-Session-Id", f"session-{next(self.numbers)}"))
        self.chunk(json.dumps(reply).encode())
        return self.chunk(b"")

    def do_GET(self):
        if self.path != "/mcp":
            return super().do_GET()
        name = self.headers["Last-Event-ID"]
        self.begin("text/event-stream", CHUNKED)
        self.event(f"after-{name}", self.results.get(name))
        return self.chunk(b"")


class Client:
    """An MCP client on the streamable transport."""

    def __init__(self, url, **capabilities):
        self.url, self.headers, self.ids = url, {}, itertools.count(1)
        self.own = threading.local()
        hello = {"protocolVersion": "2025-11-25", "clientInfo": {"name": "test", "version": "1"}}
        self.ask("initialize", **hello, capabilities=capabilities)

    def exchange(self, method, body=None, **more):
        """The messages of a reply, as far as it came."""
        link = http.client.HTTPConnection(urllib.parse.urlsplit(self.url).netloc, timeout=60)
        headers = {"Content-Type": "application/json", "Accept": "application/json, text/event-stream"}
        messages = []
        with contextlib.closing(link), contextlib.suppress(http.client.HTTPException, ConnectionError):
            link.request(method, "/mcp", body, {**headers, **self.headers, **more})
            reply = link.getresponse()
            if name := reply.headers["Mcp-Session-Id"]:
                self.headers["Mcp-Session-Id"] = name
            if "json" in reply.headers.get("Content-Type", ""):
                return [json.load(reply)]
            for line in reply:
                field, _, value = line.decode().strip().partition(": ")
                if field == "id":
                    self.own.last_event = value
                if field == "data":
                    messages.append(json.loads(value))
        return messages

    def ask(self, method, **params):
        self.own.id = next(self.ids)
        call = {"jsonrpc": "2.0", "id": self.own.id, "method": method, "params": params}
        return self.exchange("POST", json.dumps(call))

    def gets_a_result(self, meanwhile=lambda: None):
        """Calls a tool, and resumes its stream."""
        self.ask("tools/call", name="work", arguments={"at": time.time()})
        own, event = self.own.id, self.own.last_event
        meanwhile()
        for _ in range(3):
            messages = self.exchange("GET", **{"Last-Event-ID": event})
            if any(it.get("id") == own and "result" in it for it in messages):
                return True
        return False
