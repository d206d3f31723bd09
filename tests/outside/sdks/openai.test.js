import assert from "node:assert/strict";
import test from "node:test";

import OpenAI, { toFile } from "openai";

import { oneToSixteen, saw, schema, user } from "./common.test.js";

const CHAT = "/v1/chat/completions";
const client = new OpenAI();

function chat({ usage, choices }) {
  const cached = usage.prompt_tokens_details.cached_tokens;
  saw(CHAT, usage.prompt_tokens - cached, cached, usage.completion_tokens);
  return choices[0].message;
}

function response(reply) {
  const cached = reply.usage.input_tokens_details.cached_tokens;
  saw("/v1/responses", reply.usage.input_tokens - cached, cached, reply.usage.output_tokens);
  return reply;
}

const wholeChat = async (request) => chat(await client.chat.completions.create(request));

async function streamedChat(request) {
  const stream = client.chat.completions.stream({ ...request, stream_options: { include_usage: true } });
  return chat(await stream.finalChatCompletion());
}

test("chat, whole and streamed", async () => {
  const request = { model: "sim", messages: user("Grüße [sim tokens=40 cached=3]"), user: "ann" };
  const whole = await client.chat.completions.create(request);
  const { content } = chat(whole);
  assert.equal(content.length, 160);
  assert.equal((await streamedChat(request)).content, content);

  // An app that asked for no usage indexes `choices` in every chunk, and pays the same.
  let text = "";
  for await (const chunk of await client.chat.completions.create({ ...request, stream: true })) {
    text += chunk.choices[0].delta.content ?? "";
  }
  assert.equal(text, chat(whole).content);
});

test("chat calls a tool", async () => {
  const tools = [{ type: "function", function: { name: "look", parameters: schema, strict: true } }];
  const request = { model: "sim", messages: user("Look it up"), tools };
  const message = await wholeChat(request);
  const [call] = message.tool_calls;
  const [streamed] = (await streamedChat(request)).tool_calls;
  assert.equal(call.function.name, "look");
  assert.deepEqual(streamed.function.parsed_arguments, JSON.parse(call.function.arguments));
  request.messages.push(message, { role: "tool", tool_call_id: call.id, content: "found" });
  assert.equal((await wholeChat(request)).content.length, 64);
});

test("responses, whole, streamed and with a tool", async () => {
  const request = { model: "sim", input: user("Hello [sim cached=2]") };
  const whole = response(await client.responses.create(request)).output_text;
  const pieces = [];
  const stream = client.responses.stream(request);
  stream.on("response.output_text.delta", ({ delta }) => pieces.push(delta));
  response(await stream.finalResponse());
  assert.deepEqual([pieces.length, pieces.join("")], [16, whole]);

  request.tools = [{ type: "function", name: "look", parameters: schema, strict: true }];
  const [call] = response(await client.responses.create(request)).output;
  const [streamed] = response(await client.responses.stream(request).finalResponse()).output;
  assert.deepEqual([call.name, streamed.parsed_arguments], ["look", JSON.parse(call.arguments)]);
  request.input.push(call, { type: "function_call_output", call_id: call.call_id, output: "found" });
  assert.equal(response(await client.responses.create(request)).output_text.length, 64);
});

test("embeddings", async () => {
  const { data, usage } = await client.embeddings.create({ model: "sim", input: ["one text", "and another"] });
  saw("/v1/embeddings", usage.prompt_tokens);
  assert.equal(data[0].embedding.length, data[1].embedding.length);
  assert.notDeepEqual(data[0].embedding, data[1].embedding);
});

test("the model list is free", async () => {
  assert.deepEqual((await client.models.list()).data.map(({ id }) => id), ["sim"]);
});

test("errors", async () => {
  const failing = wholeChat({ model: "sim", messages: user("[sim fail=400]") });
  await assert.rejects(failing, { status: 400, message: /asked for this failure/ });
  saw(CHAT);
  const dear = wholeChat({ model: "sim", messages: user("Too dear"), max_tokens: 1_000_000, n: 100 });
  await assert.rejects(dear, { status: 402, code: "insufficient_funds" });
});

test("parallel calls", async () => {
  const call = (n) => streamedChat({ model: "sim", messages: user(`[sim delay=500ms tokens=${n}]`) });
  const messages = await Promise.all(oneToSixteen.map(call));
  assert.deepEqual(messages.map(({ content }) => content.length / 4), oneToSixteen);
});

test("images, speech and a transcription of it", async () => {
  const { data } = await client.images.generate({ model: "sim", prompt: "A cat", n: 4, user: "ann" });
  saw("/v1/images/generations", 0, 0, 0, data.length);
  const speech = await client.audio.speech.create({ model: "sim", voice: "alloy", input: "Ten words." });
  saw("/v1/audio/speech", 0, 0, 0, 10);
  const file = await toFile(speech, "ann.wav");
  const { usage } = await client.audio.transcriptions.create({ model: "sim", file });
  saw("/v1/audio/transcriptions", 0, 0, 0, usage.seconds);
  assert.deepEqual([data.length, usage.seconds], [4, 0.5]);
});
