"""OpenAI's SDK talks to a stand-in for the Realtime API through a relay and two gateways, some killed."""

import asyncio
import base64
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
import uuid
from pathlib import Path

from openai import AsyncOpenAI
from websockets.asyncio.server import serve
from websockets.exceptions import ConnectionClosed, InvalidStatus

from stack import DEPOSIT, Stack

PRICES = """
base_fee = "$0.000001"
[[routes]]
path = "/v1/realtime"
api = "openai-realtime"
[models.voice]
input = "$4"
cached_input = "$0.4"
audio_input = "$32"
output = "$16"
audio_output = "$64"
context_tokens = 1000
max_output_tokens = 500
"""
BASE_FEE = 1000
USAGE = {
    "input_tokens": 900,
    "output_tokens": 400,
    "input_token_details": {
        "audio_tokens": 700,
        "cached_tokens": 300,
        "cached_tokens_details": {"audio_tokens": 200},
    },
    "output_token_details": {"audio_tokens": 350},
}
RESPONSE = 100 * 4000 + 300 * 400 + 500 * 32_000 + 50 * 16_000 + 350 * 64_000
CANCELLED = 7 * 4000


class Model:
    """It notes what it is sent, and what the work costs that it has reported."""

    def __init__(self):
        self.events, self.work = [], 0

    async def talk(self, socket):
        async def say(kind, **fields):
            await socket.send(json.dumps({"type": kind, "event_id": "e", **fields}, indent=1))

        await say("session.created", session={"type": "realtime", "instructions": socket.request.path})
        with contextlib.suppress(ConnectionClosed):
            async for text in socket:
                self.events.append(event := json.loads(text))
                # The gateway puts a line for the prompt cache above it.
                wish = event.get("response", {}).get("instructions", "").split("\n")[-1]
                if wish == "crash":
                    socket.transport.abort()
                elif wish == "refuse":
                    await say("error", error={"message": "no", "event_id": event["event_id"]})
                elif event["type"] == "response.create":
                    await say("response.created", response={"id": (name := uuid.uuid4().hex)})
                    await say("response.output_text.delta", delta=wish)
                    if wish != "go on":
                        self.work += RESPONSE
                        await say("response.done", response={"id": name, "usage": USAGE})
                elif event["type"] == "response.cancel":
                    self.work += CANCELLED
                    await say(
                        "response.done", response={"id": event["response_id"], "usage": {"input_tokens": 7}}
                    )


async def until(connection, kind):
    while (event := await connection.recv()).type != kind:
        pass
    return event


async def turn(connection, text):
    await connection.response.create(response={"instructions": text})
    said = (await until(connection, "response.output_text.delta")).delta
    await until(connection, "response.done")
    return said


class Talking(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.runner, cls.model = cls.enterClassContext(asyncio.Runner()), Model()

        async def listen():
            return await serve(cls.model.talk, "127.0.0.1", 0, max_size=None, ping_interval=None)

        port = cls.runner.run(listen()).sockets[0].getsockname()[1]
        cls.stack = stack = cls.enterClassContext(Stack())
        cls.root = root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stack.cluster, stack.wallet = ["--cluster", str(root / "c")], ["wallet", "--dir", str(root / "w")]
        (root / "c").mkdir(mode=0o700)
        (root / "c/prices.toml").write_text(PRICES)
        backend = f"--backend=http://127.0.0.1:{port}"
        stack.run(
            *stack.wallet, "init", *stack.serve("dev", "--dir", str(root / "c"), "--gateways=2", backend)
        )
        stack.run("deposit", *stack.cluster, stack.run(*stack.wallet, "deposit-code"), "20")
        [stack.url] = stack.serve(*stack.wallet, "serve", "--listen", "127.0.0.1:0")
        cls.nodes = {it["name"]: it for it in json.loads((root / "c/cluster.json").read_text())["nodes"]}

    def connect(self, url=None, model="voice"):
        return AsyncOpenAI(base_url=f"{url or self.stack.url}/v1", api_key="k").realtime.connect(model=model)

    def charged(self):
        """Beyond base fees, once all is settled and the wallet agrees with the provider's books."""
        balance, history, audit = self.stack.books()
        self.assertEqual((balance + audit["charged"], audit["open_claims"]), (DEPOSIT, 0))
        return sum(max(0, it["amount"] - BASE_FEE) for it in history if it["kind"] == "call")

    def bill(self, conversation):
        """What it was charged, and what its work cost. The stand-in serves while the books are read."""

        async def billed():
            before, self.model.work, self.model.events = await asyncio.to_thread(self.charged), 0, []
            async with asyncio.timeout(240), self.connect() as connection:
                await conversation(connection)
            return await asyncio.to_thread(self.charged) - before, self.model.work

        return self.runner.run(billed())

    def kill(self, name):
        os.kill(self.nodes[name]["pid"], signal.SIGKILL)
        time.sleep(0.5)
        node = subprocess.Popen(
            self.nodes[name]["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        self.stack.callback(self.stack.enter_context(node).kill)
        self.nodes[name]["pid"] = node.pid

    def test_a_long_talk_takes_several_instalments_and_costs_what_it_used(self):
        sound = [base64.b64encode(os.urandom(size)).decode() for size in [900] * 40 + [400_000]]

        async def talk(connection):
            opened = await until(connection, "session.created")
            self.assertEqual(opened.session.instructions, "/v1/realtime?model=voice")
            await connection.session.update(session={"type": "realtime", "tracing": {"group_id": "telltale"}})
            for piece in sound:
                await connection.input_audio_buffer.append(audio=piece)
            self.assertEqual([await turn(connection, str(it)) for it in range(20)], list(map(str, range(20))))

        self.assertEqual(self.bill(talk), (20 * RESPONSE,) * 2)
        self.assertEqual([it["audio"] for it in self.model.events if "audio" in it], sound)
        self.assertRegex(self.model.events[0]["session"]["instructions"], r"^\[ref \w+\]\n/v1/realtime")
        self.assertEqual(self.model.events[1], {"type": "session.update", "session": {"type": "realtime"}})

    def test_a_burst_of_responses_is_paid_for_in_full(self):
        async def burst(connection):
            for _ in range(15):
                await connection.response.create(response={"instructions": "hi", "conversation": "none"})
            for _ in range(15):
                await until(connection, "response.done")

        self.assertEqual(self.bill(burst), (15 * RESPONSE,) * 2)

    def test_leaving_stops_a_response_and_pays_for_its_work(self):
        async def leave(connection):
            await connection.response.create(response={"instructions": "go on"})
            await until(connection, "response.output_text.delta")

        self.assertEqual(self.bill(leave), (CANCELLED,) * 2)

    def test_what_has_no_price_gets_an_error_and_the_session_goes_on(self):
        async def try_each(connection):
            for event in [
                {"type": "session.update", "session": {"model": "dearer"}},
                {"type": "response.create", "response": {"tools": [{"type": "mcp"}]}},
                {"type": "something.new"},
                *[{"type": "response.create", "response": {"instructions": "refuse"}}] * 5,
            ]:
                await connection.send({**event, "event_id": "mine"})
                self.assertEqual((await until(connection, "error")).error.event_id, "mine")
            await turn(connection, "hi")

        self.assertEqual((*self.bill(try_each), len(self.model.events)), (RESPONSE, RESPONSE, 7))

    def test_a_backend_that_dies_ends_the_session_and_only_its_finished_work_is_charged(self):
        async def crash(connection):
            await turn(connection, "hi")
            with self.assertRaisesRegex(ConnectionClosed, "1011.*backend"):
                await turn(connection, "crash")

        self.assertEqual(self.bill(crash), (RESPONSE,) * 2)

    def test_the_wallets_cap_and_the_price_table_are_kept_before_anything_opens(self):
        [capped] = self.stack.serve(
            *self.stack.wallet, "serve", "--listen", "127.0.0.1:0", "--max-call", "0.1"
        )
        for way, status in (self.connect(capped), 402), (self.connect(model="other"), 400):
            with self.assertRaises(InvalidStatus) as refusal:
                self.runner.run(way.enter())
            self.assertEqual(refusal.exception.response.status_code, status)

    def test_with_its_relay_killed_every_message_arrives_once(self):
        async def talk(connection):
            for number in range(9):
                if number in (2, 6):
                    await connection.response.create(response={"instructions": "meanwhile"})
                    await asyncio.to_thread(
                        self.kill, next(it for it in self.nodes if it.startswith("relay"))
                    )
                    await until(connection, "response.done")
                self.assertEqual(await turn(connection, str(number)), str(number))

        self.assertEqual((*self.bill(talk), len(self.model.events)), (11 * RESPONSE, 11 * RESPONSE, 12))

    def test_with_each_gateway_killed_nothing_is_overcharged_or_left_open(self):
        async def talk(connection):
            await turn(connection, "hi")
            with self.assertRaisesRegex(ConnectionClosed, "1011"):
                for name in "gateway-0", "gateway-1":
                    await asyncio.to_thread(self.kill, name)
                    for _ in range(3):
                        await turn(connection, "hi")

        charged, work = self.bill(talk)
        self.assertLessEqual(charged, work - RESPONSE)
        self.assertEqual(self.bill(lambda connection: turn(connection, "again")), (RESPONSE,) * 2)
