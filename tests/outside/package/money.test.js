// The money outlasts killed processes, lost storage and a change of key.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, readdirSync, rmSync } from "node:fs";
import { execPath } from "node:process";
import { before, test } from "node:test";
import { promisify } from "node:util";

import { cluster, patience, until, wallet as native } from "../cluster.js";
import { booksAreExact, chat, fund, hashOf, operate, place, runs, startStack, Wallet } from "./stack.js";

const storage = place("w");
let setup, line, words;

async function call(wallet, prompt) {
  const response = await wallet.fetch("/v1/chat/completions", { method: "POST", body: JSON.stringify(chat(prompt)) });
  assert.equal(response.status, 200, await response.text());
}

before(async () => {
  ({ setup, line } = await startStack());
  const wallet = await Wallet.create({ ...setup, storage });
  await fund(wallet);
  words = await wallet.words();
  await wallet.close();
}, patience);

test("processes share a wallet, and a killed one's answer is resumed and its refund collected", patience, async () => {
  const heir = await Wallet.open({ storage });
  const doomed = spawn(execPath, ["caller.js", storage, "[sim tokens=200 pace=50ms mark=killed]", "1"], { stdio: ["ignore", "pipe", "inherit"] });
  const hasGone = once(doomed, "exit");
  const others = [1, 2].map(() => promisify(execFile)(execPath, ["caller.js", storage, "[sim mark=shared]", "20"]));
  const [, bookmark] = String(await once(doomed.stdout, "data")).match(/^begun (.*)/);
  doomed.kill("SIGKILL");
  await hasGone;
  const answer = await (await heir.resume(bookmark)).text();
  assert.equal(answer.match(/"delta":\{"content":"[^"]/g).length, 200);
  assert.match(answer, /^data: .*"role":"assistant"[^]*data: \[DONE\]\s*$/);
  assert.doesNotMatch(answer, /quietmeter-refund/);
  await assert.rejects(heir.resume(bookmark.replace(/^\w+/, "0".repeat(32))), { code: "answer_lost" });
  await assert.rejects(heir.resume("nonsense"), { code: "invalid_request" });
  await heir.close();
  for (const { stdout } of await Promise.all(others)) assert.match(stdout, /^(begun .*\n){20}$/);

  const wallet = await Wallet.open({ storage });
  await booksAreExact(wallet);
  assert.equal((await wallet.history()).filter(({ kind }) => kind === "call").length, 41);
  assert.deepEqual([await runs("killed"), await runs("shared")], [1, 40]);
  await wallet.close();
});

test("a process that cannot write sends no spend", patience, async () => {
  const caller = [execPath, "caller.js", storage, "[sim mark=unsaved]", "1"];
  const { stdout } = await promisify(execFile)("sh", ["-c", 'ulimit -f 1 && exec "$@"', "sh", ...caller]);
  assert.equal(JSON.parse(stdout).error.code, "wallet_failed");
  assert.match(stdout, /cannot write the wallet's storage.*EFBIG/);
  assert.equal(await runs("unsaved"), 0);
  const wallet = await Wallet.open({ storage });
  await call(wallet, "Hello");
  await booksAreExact(wallet);
  await wallet.close();
});

for (const refund of ["prompt", "late"]) {
  test(`a call whose wallet has ended is refused once when its program reopens that, with its refund ${refund}`, patience, async () => {
    const ask = (wallet) => wallet.fetch("/v1/chat/completions", { method: "POST", body: JSON.stringify(chat(`[sim tokens=60 pace=50ms mark=${refund}]`)) });
    const first = await Wallet.open({ storage });
    const isLost = assert.rejects(ask(first), { code: "closed" });
    await until(() => runs(refund));
    line.isDown = refund === "late";
    await Promise.all([first.close(), isLost]);
    line.isDown = false;
    const wallet = await Wallet.open({ storage });
    assert.equal((await (await ask(wallet)).json()).error?.code, "answer_lost");
    assert.equal(await runs(refund), 1);
    assert.ok((await (await ask(wallet)).json()).choices);
    await booksAreExact(wallet);
    await wallet.close();
  });
}

test("a key is stored where no earlier release reads it, and one that such a release stored still serves", patience, async () => {
  const keys = () => readdirSync(`${storage}/files`).filter((name) => name.includes("-key"));
  assert.deepEqual(keys(), ["proving-key-web-0"]);
  rmSync(`${storage}/files/proving-key-web-0`);
  copyFileSync(`${native[2]}/proving-key`, `${storage}/files/proving-key`);
  line.requests.length = 0;
  const wallet = await Wallet.open({ storage });
  await call(wallet, "Hello");
  await wallet.close();
  assert.deepEqual([keys(), line.requests.filter(({ url }) => url.endsWith("/proving-key"))], [["proving-key"], []]);
});

test("the words recover a wallet whose storage is gone", patience, async () => {
  await Wallet.erase({ storage });
  const wallet = await Wallet.recover({ ...setup, storage, words: ` ${words.toUpperCase()}\n` });
  await call(wallet, "Hello");
  await wallet.gather();
  await booksAreExact(wallet);
  await wallet.close();
});

test("the money crosses to a new key, and a key that nobody has vouched for is checked", { timeout: 2 * patience.timeout }, async () => {
  await operate("rotate", "--now");
  const [steps, checkedKeys] = [[], [hashOf(`${cluster[1]}/nodes/gateway-0/proving-1.key`)]];
  const wallet = await Wallet.open({ storage, checkedKeys, onEvent: ({ step, done }) => done && steps.push(step) });
  await until(() => call(wallet, "Hello").then(() => steps.includes("check-key")));
  await call(wallet, "Hello");
  assert.equal(steps.filter((step) => step === "check-key").length, 1, "only the gates' key is left to check");
  await booksAreExact(wallet);
  await wallet.close();
});
