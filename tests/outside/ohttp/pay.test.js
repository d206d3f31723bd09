// `wallet sign` makes each spend. The seal, binary HTTP and both hops' HTTP are ohttp-ts's and Node's.
/* global fetch, Request, TextDecoder */

import assert from "node:assert/strict";
import { before, test } from "node:test";

import { KEM_MLKEM768_X25519 } from "@panva/hpke-noble";
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256 } from "hpke";
import { ChunkedOHTTPClient, KeyConfig } from "ohttp-ts";

import { balanceIs, cluster, DEPOSIT, fund, patience, run, serve, wallet } from "../cluster.js";

const CHAT = "/v1/chat/completions";
const [BASE_FEE, INPUT, OUTPUT] = [1000, 1000, 4000];

let relay, client;

before(async () => {
  const gateways = await serve("dev", "--dir", cluster[1]);
  [relay] = await serve("relay", "--listen", "127.0.0.1:0", ...gateways);
  await fund(gateways);
  client = await newClient();
}, patience);

/** `change` may alter the key that the relay gives. */
async function newClient(change = (config) => config) {
  const suite = new CipherSuite(KEM_MLKEM768_X25519, KDF_HKDF_SHA256, AEAD_AES_128_GCM);
  const keys = await fetch(`${relay}/.well-known/ohttp-gateway`);
  assert.equal(keys.headers.get("content-type"), "application/ohttp-keys");
  const configs = KeyConfig.parseMultiple(new Uint8Array(await keys.arrayBuffer()));
  return new ChunkedOHTTPClient(suite, change(KeyConfig.select(suite, configs)));
}

function chat(content, more = {}) {
  const body = JSON.stringify({ model: "sim", max_tokens: 900, messages: [{ role: "user", content }], ...more });
  const authorization = run(...wallet, "sign", CHAT, "--data", body);
  return { method: "POST", headers: { authorization, "content-type": "application/json" }, body };
}

async function send(call) {
  const { init, context } = await client.encapsulateRequest(new Request(`https://gateway${CHAT}`, call));
  const outer = await fetch(`${relay}/quietmeter/v1/sealed`, init);
  assert.equal(outer.status, 200);
  return context.decapsulateResponse(outer);
}

const audit = () => JSON.parse(run("audit", ...cluster, "--json"));

/** The call cost what its usage says, and the wallet gets the rest of the reserve back. */
async function assertCharged(before, usage) {
  const cost = BASE_FEE + usage.prompt_tokens * INPUT + usage.completion_tokens * OUTPUT;
  await balanceIs(DEPOSIT - before.charged - cost);
  assert.equal(audit().charged, before.charged + cost);
}

test("a whole call is paid once, and a second copy gets the same refund ticket", patience, async () => {
  const call = chat(`A prompt of several chunks. ${"word ".repeat(8000)}`);
  const before = audit();
  const reply = await send(call);
  assert.equal(reply.status, 200);
  const [ticket, answer] = [reply.headers.get("quietmeter-refund"), await reply.json()];
  assert.ok(ticket && answer.choices[0].message.content);

  const again = await send(call);
  assert.equal((await again.json()).error.code, "already_spent");
  assert.equal(again.headers.get("quietmeter-refund"), ticket);
  await assertCharged(before, answer.usage);
});

test("a stream arrives in pieces and ends with its refund ticket", patience, async () => {
  const call = chat("[sim tokens=60 pace=40ms] Count.", { stream: true, stream_options: { include_usage: true } });
  const before = audit();
  const reply = await send(call);
  assert.match(reply.headers.get("content-type"), /^text\/event-stream/);
  const pieces = [];
  for await (const piece of reply.body) pieces.push(new TextDecoder().decode(piece));
  assert.ok(!pieces[0].includes("[DONE]"), "the stream was held back until its end");

  const lines = pieces.join("").split("\n");
  assert.ok(lines.some((line) => line.startsWith(": quietmeter-refund ")));
  const events = lines.filter((line) => line.startsWith("data: {")).map((line) => JSON.parse(line.slice(6)));
  assert.equal(events.filter((event) => event.choices[0]?.delta.content).length, 60);
  await assertCharged(before, events.at(-1).usage);
});

test("a key that no gateway has gets the standard problem, and a fresh one pays", patience, async () => {
  const [call, before] = [chat("Hello."), audit()];
  const stale = await newClient((config) => ({ ...config, keyId: config.keyId ^ 0x40 }));
  const { init } = await stale.encapsulateRequest(new Request(`https://gateway${CHAT}`, call));
  const refusal = await fetch(`${relay}/quietmeter/v1/sealed`, init);
  assert.equal(refusal.status, 400);
  assert.equal(refusal.headers.get("content-type"), "application/problem+json");
  assert.equal((await refusal.json()).type, "https://iana.org/assignments/http-problem-types#ohttp-key");

  client = await newClient();
  await assertCharged(before, (await (await send(call)).json()).usage);
});
