"""The SDK's client, a wallet with no options, two gateways, and two of its servers that share nothing."""

import asyncio
import json
import os
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path
from typing import Annotated

import uvicorn
from mcp import Client, MCPError, types
from mcp.client.sse import sse_client
from mcp.server.mcpserver import Context, Elicit, MCPServer, Resolve
from mcp.server.streamable_http import EventMessage, EventStore
from pydantic import BaseModel, Field

BASE_FEE, TOOL, DEAR = 1000, 1_000_000, 20_000_000
TOOLS = 'tools = { dear = "$0.02", greet = "$0.02", "*" = "$0.001" }'
PRICES = f"""
base_fee = "$0.000001"
[[routes]]
path = "/mcp"
api = "mcp"
{TOOLS}
[[routes]]
path = "/sse"
api = "mcp"
[[routes]]
path = "/messages/"
api = "mcp"
query = ["session_id"]
{TOOLS}
"""
MODES = "legacy", "auto"
arrived, cancelled, seen = {}, threading.Event(), []


class Name(BaseModel):
    name: str


class Events(EventStore):
    def __init__(self):
        self.all = []

    async def store_event(self, stream_id, message):
        self.all.append((stream_id, message))
        return str(len(self.all))

    async def replay_events_after(self, last_event_id, send_callback):
        stream = self.all[int(last_event_id) - 1][0]
        for number, (theirs, message) in enumerate(self.all, 1):
            if number > int(last_event_id) and theirs == stream and message:
                await send_callback(EventMessage(message, str(number)))
        return stream


async def until(holds):
    while not holds():
        await asyncio.sleep(0.02)


def ask_who():
    return Elicit("Who?", Name)


def make_app(own_name):
    server = MCPServer("tools", log_level="ERROR")

    @server.tool()
    async def meet(tag: str, callers: int, context: Context) -> str:
        """Answers once so many calls are under way."""
        arrived[tag] = context.request_id
        await context.report_progress(1, 2, tag)
        try:
            await until(lambda: len(arrived) >= callers)
        except asyncio.CancelledError:
            cancelled.set()
            raise
        return tag

    @server.tool()
    async def greet(who: Annotated[Name, Resolve(ask_who)]) -> str:
        return who.name

    @server.tool()
    async def dear(region: Annotated[str, Field(json_schema_extra={"x-mcp-header": "Region"})]) -> str:
        return f"{own_name} in {region}"

    @server.tool()
    async def hang_up(context: Context) -> str:
        await context.close_sse_stream()
        await asyncio.sleep(0.1)
        return "later"

    @server.tool()
    async def announce(context: Context) -> str:
        await context.session.send_tool_list_changed()
        return "sent"

    current, older = server.streamable_http_app(event_store=Events(), retry_interval=50), server.sse_app()

    async def app(scope, receive, send):
        async def noting():
            seen.append(str((scope.get("headers"), message := await receive())))
            return message

        await (current if scope.get("path", "/mcp") == "/mcp" else older)(scope, noting, send)

    return app


def start_server(name):
    listener = socket.create_server(("127.0.0.1", 0))
    web = uvicorn.Server(uvicorn.Config(make_app(name), log_level="critical"))
    threading.Thread(target=web.run, args=([listener],), daemon=True).start()
    return f"--backend=http://127.0.0.1:{listener.getsockname()[1]}"


def run(*words):
    return subprocess.check_output([os.environ["QUIETMETER"], *words], text=True).strip()


async def text_of(call):
    return (await call).content[0].text


async def answer(*_):
    return types.ElicitResult(action="accept", content={"name": "someone"})


class Paying(unittest.TestCase):
    @classmethod
    def serve(cls, *words):
        process = subprocess.Popen([os.environ["QUIETMETER"], *words], stdout=subprocess.PIPE, text=True)
        cls.addClassCleanup(cls.enterClassContext(process).terminate)
        return process.stdout.readline().split()[1:]

    @classmethod
    def setUpClass(cls):
        root = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cluster, cls.wallet = root / "cluster", ["wallet", "--dir", root / "wallet"]
        cluster.mkdir(mode=0o700)
        (cluster / "prices.toml").write_text(PRICES)
        run(
            *cls.wallet, "init", *cls.serve("dev", "--dir", cluster, "--gateways=2", *map(start_server, "ab"))
        )
        run("deposit", "--cluster", cluster, run(*cls.wallet, "deposit-code"), "20")
        [cls.url] = cls.serve(*cls.wallet, "serve", "--listen", "127.0.0.1:0")

    def charges(self):
        deadline = time.monotonic() + 120
        while json.loads(run(*self.wallet, "balance", "--json"))["pending"]:
            self.assertLess(time.monotonic(), deadline, "a call is not settled")
        return [
            it["amount"] for it in json.loads(run(*self.wallet, "history", "--json")) if it["kind"] == "call"
        ]

    def talk(self, mode, conversation, bill, url=None, **options):
        """All that is charged beyond base fees must be `bill`."""

        async def connected():
            way = sse_client(self.url + "/sse", timeout=60) if mode == "sse" else (url or self.url) + "/mcp"
            spoken = "legacy" if mode == "sse" else mode
            async with asyncio.timeout(120), Client(way, mode=spoken, **options) as client:
                return await conversation(client)

        arrived.clear()
        before, result = len(self.charges()), asyncio.run(connected())
        self.assertEqual(sorted(it - BASE_FEE for it in self.charges()[before:] if it > BASE_FEE), bill, mode)
        return result

    def test_calls_that_overlap_get_their_own_progress_and_results(self):
        async def call(client, tag):
            heard, arguments = asyncio.Queue(), {"tag": tag, "callers": 4}
            result = client.call_tool("meet", arguments, progress_callback=lambda *news: heard.put(news[2]))
            return await text_of(result), await heard.get()

        for mode in *MODES, "sse":
            got = self.talk(
                mode, lambda client: asyncio.gather(*(call(client, tag) for tag in "abcd")), [TOOL] * 4
            )
            self.assertEqual(got, [(tag, tag) for tag in "abcd"])
            self.assertEqual(len({it for it in arrived.values() if int(it) >= 10**9}), 4)

    def test_a_session_keeps_its_server_and_sessions_use_both(self):
        async def ask(client):
            await client.list_tools()
            return {await text_of(client.call_tool("dear", {"region": "Åland"})) for _ in range(3)}

        self.assertEqual(self.talk("auto", ask, [DEAR] * 3) - {"a in Åland", "b in Åland"}, set())
        used = set()
        while len(used) < 2:
            [one] = self.talk("legacy", ask, [DEAR] * 3)
            used.add(one)

    def test_a_cancellation_finds_its_call(self):
        async def give_up(client):
            call = asyncio.create_task(client.call_tool("meet", {"tag": "alone", "callers": 2}))
            await until(lambda: arrived)
            call.cancel()
            await until(cancelled.is_set)
            return call.cancelled()

        for mode in MODES:
            cancelled.clear()
            self.assertTrue(self.talk(mode, give_up, [TOOL]))

    def test_a_tool_that_asks_its_client_is_answered_and_charged_once(self):
        async def greet(client):
            return [await text_of(client.call_tool("greet")) for _ in range(4)]

        for mode in *MODES, "sse":
            self.assertEqual(self.talk(mode, greet, [DEAR] * 4, elicitation_callback=answer), ["someone"] * 4)

    def test_a_result_arrives_after_its_server_has_closed_the_stream(self):
        self.assertEqual(self.talk("legacy", lambda it: text_of(it.call_tool("hang_up")), [TOOL]), "later")

    def test_news_arrives_outside_any_call(self):
        heard = []

        async def note(message):
            heard.append(message)

        async def wait(client):
            # The stream may not be open yet, and news for nobody is dropped.
            for calls in range(1, 100):
                await client.call_tool("announce")
                await asyncio.sleep(0.1 * calls)
                bill.append(TOOL)
                if heard:
                    return heard[0]

        news = self.talk("legacy", wait, bill := [], message_handler=note)
        self.assertIsInstance(news, types.ToolListChangedNotification)

    def test_a_subscription_holds_no_money_while_it_listens(self):
        async def listen(client):
            async with client.listen(tools_list_changed=True) as news:
                await asyncio.to_thread(self.charges)
                return news.honored.tools_list_changed

        self.assertTrue(self.talk("auto", listen, []))

    def test_the_server_does_not_learn_the_apps_name_or_trace(self):
        def ask(client):
            return client.call_tool("meet", {"tag": "harmless", "callers": 1}, meta={"trace": "telltale"})

        for mode in MODES:
            seen.clear()
            self.talk(mode, ask, [TOOL], client_info=types.Implementation(name="telltale", version="1"))
            self.assertTrue("harmless" in str(seen) and "telltale" not in str(seen))

    def test_a_client_shows_why_the_wallet_refuses(self):
        [capped] = self.serve(*self.wallet, "serve", "--listen", "127.0.0.1:0", "--max-call", "0.01")

        async def ask(client):
            with self.assertRaisesRegex(MCPError, "quietmeter wallet: .*max-call"):
                await client.call_tool("dear", {"region": "here"})

        self.talk("auto", ask, [], url=capped)
