// The official SDKs and viem, paying with the package's `fetch`.
/* global AbortController */

import assert from "node:assert/strict";
import { before, test } from "node:test";

import Anthropic from "@anthropic-ai/sdk";
import OpenAI from "openai";
import { createPublicClient } from "viem";

import { patience, until } from "../cluster.js";
import { booksAreExact, chat, dollars, fund, place, runs, startStack, Wallet } from "./stack.js";

const events = [];
let wallet, setup, line, relay, openai;
const client = ({ baseURL, fetch }) => new OpenAI({ apiKey: "none", baseURL: `${baseURL}/v1`, fetch });

async function text(stream) {
  let all = "";
  for await (const chunk of stream) all += chunk.choices[0]?.delta.content ?? "";
  return all;
}

before(async () => {
  ({ setup, line, relay } = await startStack());
  wallet = await Wallet.create({ ...setup, storage: place("w"), onEvent: (event) => events.push(event) });
  openai = client(wallet);
}, patience);

test("a wallet without funds says so, and pays once it has some", patience, async () => {
  await assert.rejects(openai.chat.completions.create(chat("Hello")), { status: 402, code: "insufficient_funds", message: /Pay in with a new deposit code/ });
  await fund(wallet);
  const { data, response } = await openai.chat.completions.create(chat("Hello", { stream: true })).withResponse();
  assert.equal(await text(data), (await openai.chat.completions.create(chat("Hello"))).choices[0].message.content);

  const [{ charge, inputTokens, outputTokens }, [sim], [fee]] = [await wallet.receipt(response), await wallet.models(), await wallet.prices()];
  assert.equal(charge, fee.amount + (inputTokens * sim.input + outputTokens * sim.output) / 1e6);
  assert.ok(charge < (await wallet.quote("/v1/chat/completions", chat("Hello"))).price);
  assert.ok(events.some((event) => event.receipt?.charge === charge));
  assert.deepEqual([...new Set(events.filter((event) => event.done).map((event) => event.step))], ["download", "prove"]);
  assert.deepEqual([66_000, 20e9].map(dollars), ["$0.000066", "$20.00"]);
});

test("Anthropic's SDK streams, and viem calls", patience, async () => {
  const anthropic = new Anthropic({ apiKey: "none", baseURL: wallet.baseURL, fetch: wallet.fetch });
  const message = await anthropic.messages.stream(chat("[sim tokens=40]", { max_tokens: 100 })).finalMessage();
  assert.equal(message.usage.output_tokens, 40);
  const viem = createPublicClient({ transport: wallet.transport("/rpc") });
  assert.deepEqual(await viem.request({ method: "sim_ping", params: ["0x1"] }), ["0x1"]);
  await assert.rejects(createPublicClient({ transport: wallet.transport("/nowhere") }).getBlockNumber(), { code: "unknown_route" });
  for (const path of ["/rpc", "/v1/messages"]) await until(async () => (await wallet.history()).some((it) => it.path === path));
});

test("an abort stops the call, whose cost is still told", patience, async () => {
  const stop = new AbortController();
  const body = JSON.stringify(chat("[sim tokens=4000 pace=1s]", { stream: true }));
  const response = await wallet.fetch("/v1/chat/completions", { method: "POST", body, signal: stop.signal });
  const reader = response.body.getReader();
  await reader.read();
  stop.abort();
  await assert.rejects(reader.read(), { name: "AbortError" });
  const { charge, reserve } = await wallet.receipt(response);
  assert.ok(charge > 0 && charge < reserve / 10);
});

test("an answer whose line breaks is resumed, and runs once", patience, async () => {
  const ask = () => openai.chat.completions.create(chat("[sim tokens=4000 mark=cut]", { stream: true })).then(text);
  const whole = await ask();
  line.cuts = 2;
  assert.equal(await ask(), whole);
  assert.equal(line.cuts, 0);
  assert.equal(await runs("cut"), 2);
});

test("requests are cleaned, and caps hold", patience, async () => {
  await assert.rejects(openai.chat.completions.create(chat("[sim mark=refused]", { device: "mine" })), { status: 400, message: /device/ });
  for (const cap of [{ maxCall: 1000 }, { maxDay: 1000 }]) {
    const capped = await Wallet.open({ storage: place("w"), ...cap });
    await assert.rejects(client(capped).chat.completions.create(chat("[sim mark=refused]")), { status: 402, code: "cap_reached" });
    await capped.close();
    await assert.rejects(capped.balance(), { code: "closed" });
  }
  assert.equal(await runs("refused"), 0);
});

test("bad input gets a clear error, and makes no wallet", patience, async () => {
  const storage = place("none");
  await assert.rejects(Wallet.open({ storage }), { code: "no_wallet" });
  await assert.rejects(Wallet.create({ ...setup, storage: place("w") }), { code: "wallet_exists" });
  await assert.rejects(Wallet.create({ ...setup, storage, deployment: undefined }), { code: "invalid_request", message: /deployment/ });
  await assert.rejects(Wallet.create({ ...setup, storage, deployment: "0".repeat(64) }), { message: new RegExp(setup.deployment) });
  await assert.rejects(Wallet.create({ ...setup, storage, maxDay: NaN }), { code: "invalid_request" });
  await assert.rejects(Wallet.create({ ...setup, storage, max_day: 5 }), { code: "invalid_request", message: /max_day/ });
  const words = (await wallet.words()).replace(/^\w+/, "zebrra");
  await assert.rejects(Wallet.recover({ ...setup, storage, words }), { code: "bad_words", message: /zebrra/ });
  await assert.rejects(Wallet.erase({ storage: place("w") }), { code: "in_use" });
  assert.equal(await Wallet.exists({ storage }), false);

  const listed = await Wallet.create({ ...setup, storage, onlyTheseRelays: false });
  assert.deepEqual((await listed.status()).relays.map(({ url }) => url), [relay]);
  await listed.close();
  await Wallet.erase({ storage });
  assert.equal(await Wallet.exists({ storage }), false);
});

test("the relay has seen only sealed calls and public documents, with no header of ours", () => {
  const own = /^(host|connection|accept(-language|-encoding)?|sec-fetch-mode|user-agent|content-length|pragma|cache-control)$/;
  for (const { method, url, headers } of line.requests) {
    assert.match(`${method} ${url}`, /^(POST \/quietmeter\/v1\/sealed\/\d\d(\?detour=1)?$|GET \/quietmeter\/v1\/(?!refunds|pages))/);
    assert.deepEqual(Object.keys(headers).filter((name) => !own.test(name)), []);
  }
});

test("the books are exact", patience, () => booksAreExact(wallet).finally(() => wallet.close()));
