"""Each test notes the usage that its SDK showed, and is then held against the books."""

import asyncio
import base64
import io
import json
import os
import subprocess
import tempfile
import unittest
import wave

import anthropic
import openai

from stack import DEADLINE_SECONDS, Stack, Usage

CHAT, RESPONSES, MESSAGES = "/v1/chat/completions", "/v1/responses", "/v1/messages"
SCHEMA = {
    "type": "object",
    "properties": {"text": {"type": "string"}},
    "required": ["text"],
    "additionalProperties": False,
}
stack = Stack()


def setUpModule():
    unittest.enterModuleContext(stack).start()
    # This is all that an app has to be told.
    os.environ.update(
        OPENAI_BASE_URL=f"{stack.url}/v1",
        ANTHROPIC_BASE_URL=stack.url,
        OPENAI_API_KEY="any",
        ANTHROPIC_API_KEY="any",
        no_proxy="127.0.0.1",
    )


def user(text):
    return [{"role": "user", "content": text}]


class Billed(unittest.TestCase):
    def setUp(self):
        self.seen = []

    def tearDown(self):
        stack.check_books(self.seen)

    def fan_out(self, client, call):
        async def all_at_once():
            async with client:
                return await asyncio.gather(*(call(f"[sim delay=500ms tokens={n}]") for n in range(1, 17)))

        return asyncio.run(all_at_once())


class OpenAI(Billed):
    def setUp(self):
        super().setUp()
        self.client = self.enterContext(openai.OpenAI())

    def chat(self, reply):
        usage, cached = reply.usage, reply.usage.prompt_tokens_details.cached_tokens
        self.seen.append(Usage(CHAT, usage.prompt_tokens - cached, cached, usage.completion_tokens))
        return reply.choices[0].message

    def response(self, reply):
        usage, cached = reply.usage, reply.usage.input_tokens_details.cached_tokens
        self.seen.append(Usage(RESPONSES, usage.input_tokens - cached, cached, usage.output_tokens))
        return reply

    def streamed_chat(self, **request):
        with self.client.chat.completions.stream(**request, stream_options={"include_usage": True}) as stream:
            return self.chat(stream.get_final_completion())

    def test_chat_whole_and_streamed(self):
        request = {"model": "sim", "messages": user("Grüße [sim tokens=40 cached=3]"), "user": "ann"}
        whole = self.chat(self.client.chat.completions.create(**request)).content
        self.assertEqual((len(whole), self.seen[0].cached), (160, 3))
        self.assertEqual(self.streamed_chat(**request).content, whole)

        # An app that asked for no usage indexes `choices` in every chunk, and pays the same.
        chunks = self.client.chat.completions.create(**request, stream=True)
        self.assertEqual("".join(chunk.choices[0].delta.content or "" for chunk in chunks), whole)
        self.seen.append(self.seen[0])

    def test_chat_calls_a_tool(self):
        tools = [{"type": "function", "function": {"name": "look", "parameters": SCHEMA, "strict": True}}]
        request = {"model": "sim", "messages": user("Look it up"), "tools": tools}
        message = self.chat(self.client.chat.completions.create(**request))
        [call], [streamed] = message.tool_calls, self.streamed_chat(**request).tool_calls
        self.assertEqual(call.function.name, "look")
        self.assertEqual(streamed.function.parsed_arguments, json.loads(call.function.arguments))
        request["messages"] += [message, {"role": "tool", "tool_call_id": call.id, "content": "found"}]
        self.assertEqual(len(self.chat(self.client.chat.completions.create(**request)).content), 64)

    def test_responses_whole_streamed_and_with_a_tool(self):
        request = {"model": "sim", "input": user("Hello [sim cached=2]")}
        whole = self.response(self.client.responses.create(**request)).output_text
        with self.client.responses.stream(**request) as stream:
            pieces = [event.delta for event in stream if event.type == "response.output_text.delta"]
            self.response(stream.get_final_response())
        self.assertEqual((len(pieces), "".join(pieces)), (16, whole))

        request["tools"] = [{"type": "function", "name": "look", "parameters": SCHEMA, "strict": True}]
        [call] = self.response(self.client.responses.create(**request)).output
        with self.client.responses.stream(**request) as stream:
            [streamed] = self.response(stream.get_final_response()).output
        self.assertEqual((call.name, streamed.parsed_arguments), ("look", json.loads(call.arguments)))
        request["input"] += [call, {"type": "function_call_output", "call_id": call.call_id, "output": "ok"}]
        self.assertEqual(len(self.response(self.client.responses.create(**request)).output_text), 64)

    def test_embeddings(self):
        reply = self.client.embeddings.create(model="sim", input=["one text", "and another"])
        self.seen.append(Usage("/v1/embeddings", reply.usage.prompt_tokens))
        one, other = (item.embedding for item in reply.data)
        self.assertTrue(len(one) == len(other) > 0 and one != other)

    def test_the_model_list_is_free(self):
        self.assertEqual([model.id for model in self.client.models.list()], ["sim"])
        self.assertEqual(self.client.models.retrieve("sim").id, "sim")

    def test_errors(self):
        create = self.client.chat.completions.create
        with self.assertRaisesRegex(openai.BadRequestError, "asked for this failure"):
            create(model="sim", messages=user("[sim fail=400]"))
        # The SDK tries a server's error three times, for a base fee each.
        with self.assertRaises(openai.InternalServerError):
            create(model="sim", messages=user("[sim fail=500]"))
        self.seen += 4 * [Usage(CHAT)]
        with self.assertRaises(openai.APIStatusError) as refused:
            create(model="sim", messages=user("Too dear"), max_tokens=1_000_000, n=100)
        self.assertEqual((refused.exception.status_code, refused.exception.code), (402, "insufficient_funds"))

    def test_parallel_calls(self):
        client = openai.AsyncOpenAI()
        replies = self.fan_out(
            client, lambda text: client.chat.completions.create(model="sim", messages=user(text))
        )
        self.assertEqual([len(self.chat(reply).content) for reply in replies], list(range(4, 68, 4)))


class Anthropic(Billed):
    def setUp(self):
        super().setUp()
        self.client = self.enterContext(anthropic.Anthropic())

    def content(self, reply):
        usage = reply.usage
        self.seen.append(
            Usage(MESSAGES, usage.input_tokens, usage.cache_read_input_tokens, usage.output_tokens)
        )
        return reply.content

    def test_whole_streamed_and_beta(self):
        messages = user("Grüße [sim tokens=40 cached=3]")
        request = {"model": "sim", "max_tokens": 100, "messages": messages, "metadata": {"user_id": "ann"}}
        [whole] = self.content(self.client.messages.create(**request))
        self.assertEqual((len(whole.text), self.seen[0].cached), (160, 3))
        with self.client.messages.stream(**request) as stream:
            self.assertEqual("".join(stream.text_stream), whole.text)
            self.content(stream.get_final_message())
        [beta] = self.content(self.client.beta.messages.create(**request, betas=["some-feature"]))
        self.assertEqual(beta.text, whole.text)

    def test_calls_a_tool(self):
        tools = [{"name": "look", "input_schema": SCHEMA}]
        request = {"model": "sim", "max_tokens": 100, "messages": user("Look it up"), "tools": tools}
        [call] = self.content(self.client.messages.create(**request))
        with self.client.messages.stream(**request) as stream:
            [streamed] = self.content(stream.get_final_message())
        self.assertEqual((call.name, len(call.input["text"]), streamed.input), ("look", 64, call.input))
        result = {"type": "tool_result", "tool_use_id": call.id, "content": "found"}
        request["messages"] += [{"role": "assistant", "content": [call]}, *user([result])]
        self.assertEqual(len(self.content(self.client.messages.create(**request))[0].text), 64)

    def test_the_model_list_is_free(self):
        self.assertEqual([model.id for model in self.client.models.list()], ["sim"])

    def test_errors(self):
        with self.assertRaisesRegex(anthropic.BadRequestError, "asked for this failure"):
            self.client.messages.create(model="sim", max_tokens=9, messages=user("[sim fail=400]"))
        self.seen.append(Usage(MESSAGES))
        with self.assertRaisesRegex(anthropic.BadRequestError, "does not list this model"):
            self.client.messages.create(model="unlisted", max_tokens=9, messages=user("Hello"))

    def test_parallel_calls(self):
        client = anthropic.AsyncAnthropic()
        replies = self.fan_out(
            client, lambda text: client.messages.create(model="sim", max_tokens=99, messages=user(text))
        )
        self.assertEqual([len(self.content(reply)[0].text) for reply in replies], list(range(4, 68, 4)))


class Media(Billed):
    def setUp(self):
        super().setUp()
        self.client = self.enterContext(openai.OpenAI(max_retries=0))

    def saw(self, path, units):
        self.seen.append(Usage(f"/v1/{path}", units=units))

    def test_images_cost_what_is_made(self):
        images = self.client.images
        for count in [1, 10]:
            made = images.generate(model="sim", prompt="A cat", n=count, size="256x256", user="ann").data
            self.assertEqual(len(made), count)
            self.saw("images/generations", count)
        events = images.generate(prompt="A cat", n=2, stream=True, partial_images=1)
        self.assertEqual([event.type for event in events], ["image_generation.completed"] * 2)
        self.saw("images/generations", 2)
        png = ("ann.png", base64.b64decode(made[0].b64_json))
        self.assertEqual(len(images.edit(image=[png, png], prompt="Two cats", n=3, user="ann").data), 3)
        self.saw("images/edits", 3)
        with self.assertRaisesRegex(openai.BadRequestError, "at most 10 images"):
            images.generate(prompt="Cats", n=11)

    def test_speech_costs_its_characters(self):
        for text in ["Héllo 😀", "word " * 800]:
            speech = self.client.audio.speech.create(model="sim", voice="alloy", input=text)
            with wave.open(io.BytesIO(speech.content)) as sound:
                self.assertEqual(sound.getnframes(), 800 * len(text))
            self.saw("audio/speech", len(text))

    def transcribe(self, seconds, **more):
        with wave.open(file := io.BytesIO(), "wb") as sound:
            sound.setparams((1, 1, 8000, 0, "NONE", ""))
            sound.writeframes(bytes(int(8000 * seconds)))
        return self.client.audio.transcriptions.create(model="sim", file=("a.wav", file.getvalue()), **more)

    def test_a_transcription_costs_its_seconds(self):
        for seconds in [1, 2.5, 750]:
            self.assertEqual(self.transcribe(seconds).usage.seconds, seconds)
            self.saw("audio/transcriptions", seconds)
        verbose = self.transcribe(3, response_format="verbose_json", timestamp_granularities=["word"])
        self.saw("audio/transcriptions", verbose.duration)
        self.assertEqual(self.transcribe(4, response_format="text"), "silence\n")
        self.saw("audio/transcriptions", 4)
        self.assertEqual([event.text for event in self.transcribe(5, stream=True)], ["silence"])
        self.saw("audio/transcriptions", 5)

    def test_a_bad_report_costs_at_most_what_was_asked_for(self):
        for directive, charged in [("units=9000", 3600), ("units=many", 1)]:
            self.transcribe(1, prompt=f"[sim {directive}]")
            self.saw("audio/transcriptions", charged)
        with self.assertRaisesRegex(openai.InternalServerError, "withheld"):
            self.transcribe(1, prompt="[sim usage=off]")
        self.saw("audio/transcriptions", 0)
        self.client.images.generate(prompt="[sim units=9]", n=2)
        self.saw("images/generations", 2)


class Node(Billed):
    def check(self, script):
        with tempfile.NamedTemporaryFile("r") as seen:
            environment = {**os.environ, "USAGE_FILE": seen.name}
            subprocess.run(["node", script], env=environment, check=True, timeout=DEADLINE_SECONDS)
            self.seen = [Usage(*json.loads(line)) for line in seen]
        self.assertGreater(len(self.seen), 16)

    def test_openai(self):
        self.check("openai.test.js")

    def test_anthropic(self):
        self.check("anthropic.test.js")
