import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, readFileSync, readdirSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { env, kill } from "node:process";
import { after, afterEach, test } from "node:test";
import { promisify } from "node:util";

import { getDefaultAsset } from "@x402/evm";
import { ExactEvmScheme } from "@x402/evm/exact/client";
import { decodePaymentResponseHeader, wrapFetchWithPaymentFromConfig } from "@x402/fetch";
import { parseSignature, toHex } from "viem";

import { cluster, freeze, patience, run, serve, until, wallet } from "../cluster.js";
import { NETWORK, chain, pauper, payee, payer, stage, token, url } from "./chain.js";

const { fetch } = globalThis;
const home = dirname(cluster[1]);
const file = (name, text) => (writeFileSync(`${home}/${name}`, text), `${home}/${name}`);
const keyOf = (account) => file(account.address, `${toHex(account.getHdKey().privateKey)}\n`);
const settings = `network = "${NETWORK}"
payee = "${payee.address}"
facilitator = "${url}/x402/"
rpc = "${url}"
confirmations = 2
token = { address = "${token.address}", name = "USDC", version = "2" }
`;
const gateways = await serve("dev", "--dir", cluster[1], "--gateways", "1", "--root-interval", "500ms", "--stablecoin", file("coin.toml", settings), "--checkout", "https://pay.example/?c={code}");
const billing = JSON.parse(readFileSync(`${cluster[1]}/cluster.json`)).nodes.find((node) => node.role === "billing");
run(...wallet, "init", ...gateways);

/** Does not hold up this process, which is the facilitator's too. */
const command = (...words) => promisify(execFile)(env.QUIETMETER, words);
const topUp = (...words) => command(...wallet, "topup", ...words);
const byCoin = (dollars) => topUp(dollars, "--key-file", keyOf(payer));
const newCode = () => run(...wallet, "deposit-code");
const stock = wrapFetchWithPaymentFromConfig(fetch, { schemes: [{ network: NETWORK, client: new ExactEvmScheme(payer) }], spendControls: false });
const post = (send, path, body, headers) => send(billing.url + path, { method: "POST", body: JSON.stringify(body), headers });

/** Sends a request again until its answer is final. */
async function final(...request) {
  let reply;
  await until(async () => (reply = await post(...request).catch(() => {})) && ![202, 503].includes(reply.status));
  return [reply.status, await reply.json(), reply.headers];
}

/** The header with which the stock client would pay, and its payload. */
async function authorization(code, dollars) {
  let header;
  const keep = (request) => {
    header = request.headers.get("payment-signature");
    return header ? new globalThis.Response() : fetch(request);
  };
  const schemes = [{ network: NETWORK, client: new ExactEvmScheme(payer) }];
  await post(wrapFetchWithPaymentFromConfig(keep, { schemes, spendControls: false }), "/topup", { code, dollars });
  return [{ "payment-signature": header }, JSON.parse(globalThis.atob(header)).payload];
}

function records() {
  const folder = `${billing.data_dir}/records`;
  try {
    return readdirSync(folder).filter((name) => name[0] !== ".").map((name) => JSON.parse(readFileSync(`${folder}/${name}`)));
  } catch {
    return records();
  }
}
const isUnderWay = (record) => ["open", "paid"].includes(record.state);

let own;
after(() => own?.kill());
async function crash(meanwhile) {
  kill(billing.pid, "SIGKILL");
  // The new process stops at once if the old one still holds its locks.
  const isUp = () => fetch(`${billing.admin_url}/readyz`).then((reply) => reply.ok, () => false);
  await until(async () => !(await isUp()));
  own = undefined;
  meanwhile?.();
  await until(async () => {
    if (own?.exitCode !== null) own = spawn(billing.argv[0], billing.argv.slice(1), { stdio: "ignore" });
    return isUp();
  });
  billing.pid = own.pid;
}

/** Does `act` when billing first reaches `step`, and gives it no answer. Resolves once that is done. */
const at = (step, act) =>
  new Promise((resolve) => {
    stage.watch = async (reached) => {
      if (reached !== step) return;
      stage.watch = () => {};
      resolve(await act());
      throw new Error("no answer");
    };
  });

let before = [0, 0];
/** Checks the dollars that the payee has received, and that the ledger has funded, since the last check. */
async function books(received, funded = received) {
  await until(() => !records().some(isUnderWay));
  const units = await chain.readContract({ ...token, functionName: "balanceOf", args: [payee.address] });
  const [earlier, now] = [before, [Number(units) * 1e3, JSON.parse((await command("audit", ...cluster, "--json")).stdout).deposited]];
  before = now;
  assert.deepEqual(now.map((sum, at) => (sum - earlier[at]) / 1e9), [received, funded]);
}
afterEach(() => Object.assign(stage, { mines: true, watch() {} }));

test("the wallet's USDC is the official package's", () => {
  const listed = [...readFileSync("../../../crates/x402/src/tokens.rs", "utf8").matchAll(/\((\d+), "(0x\w+)", "(.*)"\)/g)];
  assert.ok(listed.length > 0);
  for (const [, id, asset, name] of listed)
    assert.deepEqual(getDefaultAsset(`eip155:${id}`), { asset, name, version: "2", decimals: 6, symbol: "USDC" });
});

test("a stranger follows a 402 to a paid call", patience, async () => {
  const body = JSON.stringify({ model: "sim", max_tokens: 5, messages: [{ role: "user", content: "Hello" }] });
  const refusal = await fetch(`${gateways[0]}/v1/chat/completions`, { method: "POST", body });
  assert.equal(refusal.status, 402);
  const { steps, billing: listed, checkout } = await (await fetch(gateways[0])).json();
  const { message } = (await refusal.json()).error;
  assert.ok(steps.every((step) => message.includes(step)), message);
  assert.deepEqual([listed.url, listed.x402.payee, checkout], [billing.url, payee.address, "https://pay.example/"]);

  const follow = (step, ...more) => command("wallet", "--dir", `${home}/stranger`, ...step.split(" ").slice(2), ...more);
  await follow(steps[0]);
  await assert.rejects(follow(steps[1], "--key-file", keyOf(payer)), /not known to be USDC/);
  assert.match((await follow(steps[1], "--key-file", keyOf(payer), "--token", token.address)).stdout, /^deposited \$5.00\nbalance \$5.00/);
  await follow("quietmeter wallet call /v1/chat/completions", "--data", body);
  await books(5);
});

test("bad input costs nothing", patience, async () => {
  const terms = ["--token", token.address, "--key-file"];
  await assert.rejects(topUp("5", ...terms, file("junk", "junk")), /holds no key/);
  await assert.rejects(topUp("0.0000015", ...terms, keyOf(payer)), /6 decimal places/);
  await assert.rejects(topUp("200000", ...terms, keyOf(payer)), /a deposit is from/);
  await assert.rejects(topUp("5", ...terms, keyOf(pauper)), /does not hold that much/);
  const code = newCode();
  const [forThree] = await authorization(code, 3);
  for (const [body, headers, status] of [
    [{ code: code.slice(0, -1), dollars: 5 }, forThree, 400],
    [{ code, dollars: -3 }, forThree, 400],
    [{ code, dollars: 3 }, { "payment-signature": "!" }, 400],
    [{ code, dollars: 5 }, forThree, 402],
  ])
    assert.equal((await final(fetch, "/topup", body, headers))[0], status);
  await books(0);
  assert.match((await topUp("2", "--key-file", keyOf(payer))).stdout, /^deposited \$2.00/);
  await books(2);
});

test("the stock client pays once for a code, however often it tries", patience, async () => {
  const body = { code: newCode(), dollars: "1.25" };
  const replies = await Promise.all(Array.from({ length: 8 }, () => final(stock, "/topup", body)));
  assert.ok(replies.every(([status, answer]) => status === 200 && answer.nano_dollars === 1.25e9));
  assert.equal((await final(stock, "/topup", body))[1].status, "already_funded");
  await books(1.25);
});

test("an authorization funds one code, and then nothing ties it to that", patience, async () => {
  const code = newCode();
  const [header, { authorization: { nonce } }] = await authorization(code, 3);
  const [, answer, headers] = await final(fetch, "/topup", { code, dollars: 3 }, header);
  const { success, payer: from } = decodePaymentResponseHeader(headers.get("payment-response"));
  assert.deepEqual([answer.status, success, from], ["funded", true, payer.address]);
  assert.equal((await final(fetch, "/topup", { code: newCode(), dollars: 3 }, header))[1].error.code, "used");
  await books(3);
  const kept = (JSON.stringify(records()) + readFileSync(billing.log)).toLowerCase();
  for (const secret of [code, nonce, payer.address]) assert.ok(!kept.includes(secret.slice(2).toLowerCase()));
});

for (const step of ["after verify", "settle", "after settle", "after eth_getTransactionReceipt"])
  test(`billing is killed at ${step}`, patience, async () => {
    await Promise.all([at(step, crash), byCoin("1").catch(() => byCoin("1"))]);
    await Promise.all([at(step, crash), final(stock, "/topup", { code: newCode(), dollars: 1 })]);
    await books(2);
  });

test("billing is killed while the ledger makes its deposit", patience, async () => {
  const ledger = JSON.parse(readFileSync(`${cluster[1]}/cluster.json`)).nodes.filter((node) => node.role === "ledger");
  const paid = final(stock, "/topup", { code: newCode(), dollars: 1 });
  try {
    await at("after settle", () => freeze(ledger.map((node) => node.pid)));
    await until(() => records().some((record) => record.state === "paid"));
    await crash();
  } finally {
    for (const node of ledger) kill(node.pid, "SIGCONT");
  }
  assert.equal((await paid)[0], 200);
  await books(1);
});

test("a killed wallet's repeat pays nothing more, even for another amount", patience, async () => {
  for (const again of ["4", "3"]) {
    const first = byCoin("4");
    await Promise.all([at("after settle", () => first.child.kill("SIGKILL")), assert.rejects(first)]);
    assert.match((await byCoin(again)).stdout, /^deposited \$4.00/);
    await books(4);
  }
});

test("a nonce that goes elsewhere, is cancelled or is undone funds nothing", patience, async () => {
  const send = async (functionName, ...args) => chain.waitForTransactionReceipt({ hash: await chain.writeContract({ ...token, functionName, args }) });
  const toItself = async ({ from, nonce, validBefore }) => {
    const message = { from, to: from, value: 5_000_000n, validAfter: 0n, validBefore: BigInt(validBefore), nonce };
    const types = { TransferWithAuthorization: token.abi.find((it) => it.name === "transferWithAuthorization").inputs.slice(0, 6) };
    const domain = { name: "USDC", version: "2", chainId: 31337, verifyingContract: token.address };
    const { v, r, s } = parseSignature(await payer.signTypedData({ domain, types, primaryType: "TransferWithAuthorization", message }));
    await send("transferWithAuthorization", ...Object.values(message), Number(v), r, s);
  };
  const cancel = ({ from, nonce }) => send("cancel", from, nonce);
  for (const misuse of [toItself, cancel]) {
    const code = newCode();
    const [header, signed] = await authorization(code, 5);
    const [, [, answer]] = await Promise.all([at("settle", () => misuse(signed.authorization)), final(fetch, "/topup", { code, dollars: 5 }, header)]);
    assert.equal(answer.error.code, "used");
  }

  const code = newCode();
  const [header, signed] = await authorization(code, 5);
  stage.mines = false;
  const earlier = await chain.request({ method: "evm_snapshot" });
  const reply = final(fetch, "/topup", { code, dollars: 5 }, header);
  await at("after settle", () => {});
  for (let looks = 0; looks < 2; looks++) await at("after eth_call", () => {});
  stage.watch = (step) => assert.notEqual(step, "settle");
  await chain.request({ method: "evm_revert", params: [earlier] });
  await cancel(signed.authorization);
  stage.mines = true;
  assert.equal((await reply)[0], 409);
  await books(0);
});

test("a payment that the ledger refuses is listed as owed", patience, async () => {
  const code = newCode();
  const [header] = await authorization(code, 5);
  const [, [status, { error }]] = await Promise.all([at("after settle", () => command("deposit", ...cluster, code, "5")), final(fetch, "/topup", { code, dollars: 5 }, header)]);
  assert.deepEqual([status, error.code], [409, "owed"]);
  await books(5, 5);
  const [, id, transaction] = run("owed", ...cluster).match(new RegExp(`^(\\w+) \\$5.00 to ${payer.address}, paid in (\\w+)`));
  assert.ok(error.message.includes(transaction));
  assert.equal((await final(stock, "/topup", { code, dollars: 5 }))[1].error.code, "owed");

  const [folder, backup] = [`${billing.data_dir}/records`, `${home}/with-debt`];
  cpSync(folder, backup, { recursive: true });
  assert.equal((await command("owed", "--data", billing.data_dir, "--returned", id)).stdout, "");
  await crash(() => cpSync(backup, folder, { recursive: true }));
  await until(() => run("owed", ...cluster) === "");
  assert.equal((await final(fetch, "/topup", { code: newCode(), dollars: 5 }, header))[1].error.code, "used");
  await books(0, 1e-9);
});

test("a payment whose order is lost is listed as owed, though nobody asks", patience, async () => {
  const code = newCode();
  const [header] = await authorization(code, 2);
  const lose = () => readdirSync(`${billing.data_dir}/records`).forEach((name) => rmSync(`${billing.data_dir}/records/${name}`));
  await Promise.all([at("after settle", () => crash(lose)), post(fetch, "/topup", { code, dollars: 2 }, header).catch(() => {})]);
  await until(() => records().some((record) => record.state === "owed"));
  // Anyone can read the authorization on the chain.
  assert.equal((await final(fetch, "/topup", { code: newCode(), dollars: 2 }, header))[1].error.code, "owed");
  const [, id] = run("owed", ...cluster).match(new RegExp(`^(\\w+) \\$2.00 to ${payer.address}`));
  await command("owed", ...cluster, "--returned", id);
  await books(2, 1e-9);
});

test("a gift is claimed once", patience, async () => {
  const [first, second] = run("gift", "0.5", "--count", "2", ...cluster).split("\n");
  await assert.rejects(command("gift", "1", "--until", "2020-01-01", ...cluster), /that day is over/);
  await assert.rejects(command(...wallet, "claim", first.slice(0, -1)), /copy all of it/);
  await assert.rejects(command(...wallet, "claim", `gift-${"0".repeat(32)}`), /no such gift/);
  assert.match((await command(...wallet, "claim", ` ${first.toUpperCase()}\n`)).stdout, /^deposited \$0.50/);
  await assert.rejects(command(...wallet, "claim", first), /has been claimed/);
  const raced = await Promise.all([0, 1, 2, 3].map(() => final(fetch, "/claim", { code: newCode(), gift: second })));
  assert.deepEqual(raced.map(([status]) => status).sort(), [200, 409, 409, 409]);
  await books(0, 1);
});

test("a disk that is put back funds no second code", patience, async () => {
  const [folder, backup] = [`${billing.data_dir}/records`, `${home}/backup`];
  const [gift, code] = [run("gift", "0.5", ...cluster), newCode()];
  const [header] = await authorization(code, 3);
  await Promise.all([at("settle", () => crash(() => cpSync(folder, backup, { recursive: true }))), final(fetch, "/topup", { code, dollars: 3 }, header)]);
  assert.equal((await final(fetch, "/claim", { code: newCode(), gift }))[1].status, "funded");
  await books(3, 3.5);
  // The order is changed as if this copy had taken the same authorization for another code.
  for (const name of readdirSync(backup)) writeFileSync(`${backup}/${name}`, readFileSync(`${backup}/${name}`, "utf8").replace(code, newCode()));
  await crash(() => cpSync(backup, folder, { recursive: true }));
  assert.equal((await final(fetch, "/claim", { code: newCode(), gift }))[1].error?.code, "used");
  await books(0);
  assert.ok(records().every((record) => record.state === "gift"));
});

test("with no key named, it prints the link and waits, though it has paid with one", patience, async () => {
  const waiting = topUp("20");
  const [link] = await once(waiting.child.stdout, "data");
  await command("deposit", ...cluster, link.match(/^https:\/\/pay.example\/\?c=(\w+)/)[1], "20");
  assert.match((await waiting).stdout, /\ndeposited \$20.00\n/);
  await books(0, 20);
});

test("an automatic top-up pays at its moment, lies unused for a while, and keeps to its cap", patience, async () => {
  const agent = ["wallet", "--dir", `${home}/agent`];
  run(...agent, "init", ...gateways);
  run(...agent, "topup", "1", "--below", "50", "--monthly", "2.50", "--key-file", keyOf(pauper), "--token", token.address);
  const stored = () => JSON.parse(readFileSync(`${agent[2]}/topups`));
  const edit = (change) => {
    const now = stored();
    change(now);
    renameSync(file("draft", JSON.stringify(now)), `${agent[2]}/topups`);
  };
  const soon = () => edit((it) => (it.standing.next = Math.floor(Date.now() / 1000)));
  const proxy = spawn(env.QUIETMETER, [...agent, "serve", "--listen", "127.0.0.1:0"]);
  try {
    let news = "";
    proxy.stderr.on("data", (text) => (news += text));
    const base = String((await once(proxy.stdout, "data"))[0]).match(/ready (\S+)/)[1];
    const body = JSON.stringify({ model: "sim", max_tokens: 5, messages: [{ role: "user", content: "Hello" }] });
    const call = async () => (await fetch(`${base}/v1/chat/completions`, { method: "POST", body, headers: { "content-type": "application/json" } })).status;
    assert.equal(await call(), 402);
    await books(0);

    // A false billing could settle what it calls refused.
    soon();
    await until(() => news.includes("does not hold that much"));
    assert.equal(stored().spent.nano_dollars, 1e9);

    edit((it) => (it.key_file = keyOf(payer)));
    soon();
    await until(() => news.includes("has deposited $1.00"));
    await books(1);
    // A hold may be so short that it has ended by now.
    const status = await call();
    assert.ok(status === 402 || stored().held[1] <= Date.now() / 1000 + 1, `${status}`);
    const refusal = await (await fetch(`${base}/v1/chat/completions`, { method: "POST", body, headers: { "content-type": "application/json" } })).text();
    assert.ok((refusal.includes("held back") && run(...agent, "topup").includes("back until")) || stored().held[1] <= Date.now() / 1000 + 1, refusal);
    edit((it) => (it.held[1] = 0));
    await until(async () => (await call()) === 200);

    const month = stored().spent.month;
    soon();
    await until(() => news.includes("this month's cap of $2.50") || stored().spent.month !== month);
    assert.match(run(...agent, "topup", "--off"), /no automatic/);
  } finally {
    proxy.kill();
  }
});
