// What each client's own error shows of an empty wallet. test_no_funds.py starts the wallet.

import assert from "node:assert/strict";
import { env } from "node:process";
import { test } from "node:test";

import Anthropic from "@anthropic-ai/sdk";
import { JsonRpcProvider } from "ethers";
import OpenAI from "openai";
import { createPublicClient, http } from "viem";

import { user } from "./common.test.js";

const request = { model: "sim", max_tokens: 9, messages: user("Hello") };
const rpc = `${env.QUIETMETER_URL}/rpc`;
const transaction = { to: `0x${"1".repeat(40)}`, data: "0x" };

const saysWhereToPay = (call, shown = "message") =>
  assert.rejects(call, (error) => {
    assert.match(error[shown], /Buy credit from Acme at https:\/\/pay\.example\/buy\b/);
    assert.doesNotMatch(error.message, /qm1|exceeds the balance of the account/);
    return true;
  });

test("OpenAI", () => saysWhereToPay(new OpenAI().chat.completions.create(request)));

test("Anthropic", () => saysWhereToPay(new Anthropic().messages.create(request)));

test("ethers", async (context) => {
  const provider = new JsonRpcProvider(rpc, 1, { staticNetwork: true });
  context.after(() => provider.destroy());
  await saysWhereToPay(provider.getBlockNumber(), "shortMessage");
  await saysWhereToPay(provider.call(transaction), "shortMessage");
});

test("viem", async () => {
  for (const batch of [false, true]) {
    const client = createPublicClient({ transport: http(rpc, { batch }) });
    await saysWhereToPay(client.getBlockNumber());
    await saysWhereToPay(client.call(transaction));
  }
});
