// Prints the package's size and waits, in Node.js and in Chromium. Run `tests/outside/package/run measure.js`.
/* global performance, console */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { env } from "node:process";
import { test } from "node:test";
import { brotliCompressSync, gzipSync } from "node:zlib";

import { chromium } from "playwright-core";

import { operate, place, startStack } from "./stack.js";

const dist = `${env.QUIETMETER_APP}/node_modules/quietmeter/dist`;
const files = new Map(readdirSync(dist).filter((name) => /^(?!node).*\.(js|wasm)$/.test(name)).map((name) => [`/${name}`, readFileSync(`${dist}/${name}`)]));
const { setup, relay } = await startStack();
const options = { ...setup, relays: [relay] };
globalThis.deposit = (code) => operate("deposit", code, "2000");

/** It runs in either, so it uses nothing from outside itself. The backend answers at once. */
async function scenes([module, options]) {
  const [{ Wallet }, figures] = [await import(module), {}];
  const timed = async (name, work) => {
    const began = performance.now();
    const result = await work();
    (figures[name] ??= []).push(performance.now() - began);
    return result;
  };
  const post = async (wallet, path, body) => {
    const response = await wallet.fetch(path, { method: "POST", body });
    if (!response.ok) throw new Error(await response.text());
    return response;
  };
  const call = async (wallet, name, content = "Hello") => {
    const body = JSON.stringify({ model: "sim", stream: true, messages: [{ role: "user", content }] });
    const response = await timed(name, () => post(wallet, "/v1/chat/completions", body));
    await Promise.all([response.text(), wallet.receipt(response)]);
  };

  let wallet = await timed("create", () => Wallet.create(options));
  await globalThis.deposit((await wallet.depositCode()).code);
  await timed("from a deposit to its first answer", async () => {
    while (!(await wallet.balance()).balance);
    await call(wallet, "");
  });
  for (let left = 300; left > 0; left--) await call(wallet, "a warm call, to its head");
  for (let left = 3; left > 0; left--) {
    await timed("100 calls at once", () => Promise.all(Array.from({ length: 100 }, () => call(wallet, ""))));
    await timed("a stream of 4,000 events", () => call(wallet, "", "[sim tokens=4000]"));
    await timed("4 MB there and back", async () => (await post(wallet, "/echo", "x".repeat(4e6))).text());
    await wallet.close();
    await timed("from opening to a first answer", async () => call((wallet = await Wallet.open(options)), ""));
  }
  const second = await Wallet.open(options);
  await call(second, "");
  for (let left = 100; left > 0; left--) await call(left % 2 ? wallet : second, "a call, when two tabs take turns");
  await Promise.all([wallet.close(), second.close()]);
  await (await timed("create, checking the key", () => Wallet.create({ ...options, storage: `${options.storage}2`, checkedKeys: [] }))).close();
  return figures;
}

function print(figures) {
  for (const [name, times] of Object.entries(figures).filter(([name]) => name)) {
    const at = (share) => times.sort((a, b) => a - b)[Math.floor(share * times.length)].toFixed(0);
    console.log(`${name}: least ${at(0)}, median ${at(0.5)}, p99 ${at(0.99)} ms of ${times.length}`);
  }
}

test("Node.js", async () => print(await scenes([`${dist}/node.js`, { ...options, storage: place("w") }])));

test("Chromium", async () => {
  const server = createServer(({ url }, reply) => {
    const type = url.endsWith(".wasm") ? "application/wasm" : url.endsWith(".js") ? "text/javascript" : "text/html";
    reply.writeHead(200, { "content-type": type }).end(files.get(url));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const executablePath = env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  // Any other context keeps IndexedDB in memory.
  const browser = await chromium.launchPersistentContext(place("profile"), { executablePath });
  try {
    const page = await browser.newPage();
    await page.exposeFunction("deposit", globalThis.deposit);
    await page.goto(`http://127.0.0.1:${server.address().port}/`);
    print(await page.evaluate(scenes, ["/browser.js", { ...options, storage: "w" }]));
  } finally {
    await browser.close();
  }
});

test("size", () => {
  for (const [name, pack] of Object.entries({ plain: (it) => it, gzip: (it) => gzipSync(it, { level: 9 }), Brotli: brotliCompressSync })) {
    console.log(`${name}: ${[...files.values()].reduce((sum, file) => sum + pack(file).length, 0)} bytes`);
  }
});
