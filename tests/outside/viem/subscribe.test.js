// viem's WebSocket transport, through a wallet and two gateways to a real node.

import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { test } from "node:test";

import { createPublicClient, webSocket } from "viem";

import { cluster, DEPOSIT, fund, patience, run, serve, until, wallet } from "../cluster.js";
import { startNode } from "./anvil.js";

const [BASE_FEE, CALL, NOTIFICATION] = [1000, 10_000, 3_000_000];
const PRICES = `base_fee = "$0.000001"
[[routes]]
path = "/"
api = "json-rpc"
methods = { "*" = "$0.00001" }
notification_price = "$0.003"
`;

test("subscriptions and calls share a socket, and each notification is paid for once", patience, async () => {
  const node = await startNode();
  mkdirSync(cluster[1], { mode: 0o700 });
  writeFileSync(`${cluster[1]}/prices.toml`, PRICES);
  await fund(await serve("dev", "--dir", cluster[1], "--gateways", "2", "--backend", node.transport.url));
  const [url] = await serve(...wallet, "serve", "--listen", "127.0.0.1:0");
  const client = createPublicClient({ transport: webSocket(url.replace("http", "ws"), { retryCount: 0, timeout: 120_000 }) });
  const [heard, errors] = [[[], []], []];
  const subscribe = (numbers, params = ["newHeads"]) =>
    client.transport.subscribe({ params, onData: ({ result }) => numbers.push(Number(result.number)), onError: (it) => errors.push(it) });
  const [short, long] = await Promise.all(heard.map((numbers) => subscribe(numbers)));
  const mine = async (blocks) => {
    while (blocks--) await node.request({ method: "evm_mine" });
  };
  await mine(5);
  await until(() => heard[0].length === 5);
  assert.equal((await short.unsubscribe()).result, true);
  const calls = () => JSON.parse(run(...wallet, "history", "--json")).filter((it) => it.kind === "call" && it.amount > BASE_FEE);
  await until(() => calls().length === 1);
  // More than one instalment pays for.
  await mine(1200);
  await until(() => heard[1].length === 1205);
  assert.deepEqual(heard, [5, 1205].map((length) => Array.from({ length }, (_, index) => index + 1)));
  assert.deepEqual([await client.getBlockNumber(), errors], [1205n, []]);
  await assert.rejects(subscribe([], ["noSuchThing"]));
  await long.unsubscribe();
  (await client.transport.getRpcClient()).close();
  await until(() => {
    const { balance, pending } = JSON.parse(run(...wallet, "balance", "--json"));
    return !pending && balance + JSON.parse(run("audit", ...cluster, "--json")).charged === DEPOSIT;
  });
  const amounts = calls().map((it) => it.amount - BASE_FEE).sort((one, other) => one - other);
  assert.deepEqual(amounts, [CALL, ...[5, 205, 1000].map((count) => count * NOTIFICATION)]);
});
