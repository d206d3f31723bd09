// Two real nodes keep one chain and their own filters. The test plays the network between them.
/* global fetch */

import assert from "node:assert/strict";
import { appendFileSync, readFileSync } from "node:fs";
import { before, test } from "node:test";

import { createPublicClient, createWalletClient, http, parseAbi, toEventSelector } from "viem";
import { mnemonicToAccount } from "viem/accounts";
import { foundry } from "viem/chains";

import { cluster, DEPOSIT, fund, patience, run, serve, until, wallet } from "../cluster.js";
import { startNode } from "./anvil.js";

const [BASE_FEE, CALL] = [1000, 10_000];
const ROUTE = `
[[routes]]
path = "/"
api = "json-rpc"
methods = { "*" = "$0.00001" }
refused_methods = ["anvil_*", "evm_*", "eth_sendTransaction"]
`;
const abi = parseAbi(["function ping(uint256)", "event Pinged(uint256 value)"]);
// Whatever it is asked, it copies its first argument to memory and logs that as Pinged.
const code = `60206004600037${"7f" + toEventSelector("Pinged(uint256)").slice(2)}60206000a100`;
const bytecode = `0x602e80600b6000396000f3${code}`;
const account = mnemonicToAccount("test test test test test test test test test test test junk");

let nodes, gateways, url, client, signer;

before(async () => {
  nodes = await Promise.all([startNode(), startNode()]);
  const backends = nodes.flatMap((node) => ["--backend", node.transport.url]);
  gateways = await serve("dev", "--dir", cluster[1], "--gateways", "2", ...backends);
  for (const index of gateways.keys()) appendFileSync(`${cluster[1]}/nodes/gateway-${index}/prices.toml`, ROUTE);
  for (const gateway of gateways) {
    await until(async () => (await (await fetch(`${gateway}/quietmeter/v2/prices`)).text()).includes("anvil_*"));
  }
  await fund(gateways);
  await until(() => run(...wallet, "prices").includes("POST /,"));
  [url] = await serve(...wallet, "serve", "--listen", "127.0.0.1:0");
  // Without retries, one poll that reached the wrong node would fail the test.
  const settings = { chain: foundry, transport: http(url, { retryCount: 0, timeout: 60_000 }), pollingInterval: 50 };
  client = createPublicClient(settings);
  signer = createWalletClient({ ...settings, account });
}, patience);

/** Passes a transaction from the node that has it to the other, and has both mine it. */
async function mined(hash) {
  const copies = await Promise.all(nodes.map((node) => node.request({ method: "eth_getRawTransactionByHash", params: [hash] })));
  await nodes[copies.indexOf(null)].sendRawTransaction({ serializedTransaction: copies.find(Boolean) });
  await Promise.all(nodes.map((node) => node.request({ method: "evm_mine" })));
  return client.waitForTransactionReceipt({ hash });
}

async function callsAt(index) {
  const { nodes } = JSON.parse(readFileSync(`${cluster[1]}/cluster.json`));
  const { admin_url } = nodes.find((node) => node.name === `gateway-${index}`);
  const metrics = await (await fetch(`${admin_url}/metrics`)).text();
  return Number(metrics.match(/_calls_total\{basis="fixed"\} (\d+)/)[1]);
}

test("a contract is deployed, and every poll of its filter finds it", patience, async () => {
  const { contractAddress: address } = await mined(await signer.deployContract({ abi, bytecode }));
  const filter = await client.createContractEventFilter({ abi, address });
  const [atFirst, seen] = [await Promise.all([0, 1].map(callsAt)), []];
  for (const value of [1n, 2n, 3n]) {
    await mined(await signer.writeContract({ abi, address, functionName: "ping", args: [value] }));
    const polls = await Promise.all(Array.from({ length: 15 }, () => client.getFilterChanges({ filter })));
    seen.push(...polls.flat().map((log) => log.args.value));
  }
  assert.deepEqual(seen, [1n, 2n, 3n]);
  assert.equal(await client.uninstallFilter({ filter }), true);
  for (const index of [0, 1]) assert.ok((await callsAt(index)) > atFirst[index], `gateway-${index} served none`);
});

test("other methods reach both nodes", patience, async () => {
  const address = `0x${"7".repeat(40)}`;
  await nodes[1].request({ method: "anvil_setBalance", params: [address, "0x1"] });
  const balances = new Set();
  await until(async () => balances.add(await client.getBalance({ address })).size === 2);
});

test("a refused method gets its own error", patience, async () => {
  await assert.rejects(client.request({ method: "anvil_setBalance", params: [account.address, "0x0"] }), { code: -32601 });
});

test("one batch polls filters on both nodes", patience, async () => {
  const batching = createPublicClient({ transport: http(url, { batch: true, retryCount: 0, timeout: 60_000 }) });
  const filters = [];
  while (filters.length < 8) filters.push(await batching.createBlockFilter());
  await Promise.all(nodes.map((node) => node.request({ method: "evm_mine" })));
  const changes = await Promise.all(filters.map((filter) => batching.getFilterChanges({ filter })));
  const newest = await Promise.all(nodes.map(async (node) => (await node.getBlock()).hash));
  assert.ok(changes.every((hashes) => newest.includes(hashes.at(-1))), `${changes}`);
});

test("the longest batch that viem sends by default is one paid call", patience, async () => {
  const batching = createPublicClient({ transport: http(url, { batch: true, timeout: 60_000 }) });
  const calls = () => JSON.parse(run(...wallet, "history", "--json")).filter((entry) => entry.kind === "call");
  const count = calls().length;
  const addresses = Array.from({ length: 1000 }, (_, index) => `0x${String(1000 + index).padStart(40, "0")}`);
  assert.deepEqual(await Promise.all(addresses.map((address) => batching.getBalance({ address }))), Array(1000).fill(0n));
  assert.deepEqual(calls().slice(count).map((entry) => entry.amount), [BASE_FEE + 1000 * CALL]);
  await until(() => {
    const { balance, pending } = JSON.parse(run(...wallet, "balance", "--json"));
    return !pending && balance + JSON.parse(run("audit", ...cluster, "--json")).charged === DEPOSIT;
  });
});
