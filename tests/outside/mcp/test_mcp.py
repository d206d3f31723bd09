"""The SDK's client, a wallet, a `dev` cluster and the SDK's server, which sees none of the client's ids."""

import asyncio
import os
import socket
import subprocess
import tempfile
import threading
import unittest
from pathlib import Path

import uvicorn
from mcp import Client, types
from mcp.server.mcpserver import Context, MCPServer
from pydantic import BaseModel

HEADERS = ["mcp-session-id", "mcp-protocol-version", "mcp-method", "mcp-name"]
PRICES = f"""
base_fee = "$0.000001"
[[routes]]
path = "/mcp"
api = "json-rpc"
methods = {{ "tools/call" = "$0.001", "*" = "$0" }}
stateful_methods = ["*"]
request_headers = {["accept", *HEADERS]}
reply_headers = ["mcp-session-id"]
"""
server, arrived, cancelled = MCPServer("tools", log_level="ERROR"), {}, threading.Event()


class Name(BaseModel):
    name: str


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
async def greet(context: Context) -> str:
    return (await context.elicit("Who?", Name)).data.name


async def until(holds):
    while not holds():
        await asyncio.sleep(0.02)


class Paying(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        root = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        listener = socket.create_server(("127.0.0.1", 0))
        web = uvicorn.Server(uvicorn.Config(server.streamable_http_app(), log_level="warning"))
        threading.Thread(target=web.run, args=([listener],), daemon=True).start()
        cluster, wallet = root / "cluster", ["wallet", "--dir", root / "wallet"]
        cluster.mkdir(mode=0o700)
        (cluster / "prices.toml").write_text(PRICES)

        def run(*words):
            return subprocess.check_output([os.environ["QUIETMETER"], *words], text=True).strip()

        def serve(*words):
            process = subprocess.Popen([os.environ["QUIETMETER"], *words], stdout=subprocess.PIPE, text=True)
            cls.addClassCleanup(cls.enterClassContext(process).terminate)
            return process.stdout.readline().split()[1:]

        backend = f"http://127.0.0.1:{listener.getsockname()[1]}"
        run(*wallet, "init", *serve("dev", "--dir", cluster, "--backend", backend))
        run("deposit", "--cluster", cluster, run(*wallet, "deposit-code"), "20")
        allowed = [f"--allow-header={name}" for name in HEADERS]
        cls.url = serve(*wallet, "serve", "--listen", "127.0.0.1:0", *allowed)[0] + "/mcp"

    def talk(self, mode, conversation, **options):
        async def connected():
            async with asyncio.timeout(120), Client(self.url, mode=mode, **options) as client:
                return await conversation(client)

        arrived.clear()
        return asyncio.run(connected())

    def test_calls_that_overlap_get_their_own_progress_and_results(self):
        async def call(client, tag):
            heard = asyncio.Queue()
            arguments = {"tag": tag, "callers": 4}
            result = await client.call_tool(
                "meet", arguments, progress_callback=lambda *news: heard.put(news[2])
            )
            return await heard.get(), result.content[0].text

        for mode in "legacy", "auto":
            got = self.talk(mode, lambda client: asyncio.gather(*(call(client, tag) for tag in "abcd")))
            self.assertEqual(got, [(tag, tag) for tag in "abcd"])
            self.assertEqual(len({it for it in arrived.values() if int(it) >= 10**9}), 4)

    def test_a_cancellation_finds_its_call(self):
        async def give_up(client):
            call = asyncio.create_task(client.call_tool("meet", {"tag": "alone", "callers": 2}))
            await until(lambda: arrived)
            call.cancel()
            await until(cancelled.is_set)
            return call.cancelled()

        cancelled.clear()
        self.assertTrue(self.talk("legacy", give_up))

    def test_the_server_gets_the_answer_to_its_own_request(self):
        async def answer(*_):
            return types.ElicitResult(action="accept", content={"name": "someone"})

        result = self.talk("legacy", lambda client: client.call_tool("greet"), elicitation_callback=answer)
        self.assertEqual(result.content[0].text, "someone")
