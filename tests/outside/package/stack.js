// A cluster of notes, the installed package, and a line between them that records requests and can break.
/* global fetch */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request } from "node:http";
import { dirname } from "node:path";
import { env } from "node:process";
import { promisify } from "node:util";

import { cluster, run, serve, until, wallet as native } from "../cluster.js";

export const { Wallet, dollars } = await import(`${env.QUIETMETER_APP}/index.js`);
export const place = (name) => `${dirname(cluster[1])}/${name}`;
export const hashOf = (path) => createHash("sha256").update(readFileSync(path)).digest("hex");

/** Unlike `run`, it lets the line go on meanwhile. */
export const operate = async (...words) => (await promisify(execFile)(env.QUIETMETER, [...words, ...cluster])).stdout;

/** The next `line.cuts` sealed replies that reach 30 kB break off there. While `line.isDown`, nothing gets through. */
export async function startStack(...options) {
  const gateways = await serve("dev", "--dir", cluster[1], ...options);
  run(...native, "init", ...gateways);
  const { deployment, relays } = JSON.parse(run(...native, "status", "--json"));
  const line = { requests: [], cuts: 0, isDown: false };
  const server = createServer((asked, reply) => {
    if (line.isDown) return reply.destroy();
    const { method, url, headers } = asked;
    line.requests.push({ method, url, headers });
    let left = method === "POST" ? 30_000 : Infinity;
    const onward = request(relays[0].url + url, { method, headers, agent: false }, (answer) => {
      reply.writeHead(answer.statusCode, answer.headers);
      answer.on("error", () => reply.destroy()).on("end", () => reply.end());
      answer.on("data", (piece) => {
        if (line.isDown) return reply.destroy();
        if ((left -= piece.length) >= 0 || !line.cuts) return reply.write(piece);
        line.cuts--;
        answer.removeAllListeners("data").removeAllListeners("end");
        reply.write(piece.subarray(0, left), () => reply.destroy());
      });
    });
    asked.pipe(onward.on("error", () => reply.destroy()));
    reply.on("close", () => onward.destroy());
  });
  server.keepAliveTimeout = 0;
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  server.on("connection", (socket) => socket.unref());
  const checkedKeys = [hashOf(`${cluster[1]}/proving.key`)];
  const setup = { relays: [`http://127.0.0.1:${server.address().port}`], onlyTheseRelays: true, deployment, checkedKeys };
  return { setup, line, relay: relays[0].url };
}

export async function fund(wallet, amount = "20") {
  await operate("deposit", (await wallet.depositCode()).code, amount);
  await until(async () => (await wallet.balance()).balance > 0);
}

/** How often the backend has been called with this mark. */
export async function runs(mark) {
  const [, backend] = readFileSync(`${cluster[1]}/nodes/gateway-0/node.toml`, "utf8").match(/"(http:[^"]+)"/);
  return (await (await fetch(`${backend}/sim/calls?mark=${mark}`)).json()).calls;
}

export const chat = (content, fields = {}) => ({ model: "sim", messages: [{ role: "user", content }], ...fields });

/** The provider's books, the balance and the history agree to the nano-dollar. No other wallet may have paid in. */
export async function booksAreExact(wallet) {
  let found;
  await until(async () => {
    const before = await wallet.balance();
    const [audit, history] = [JSON.parse(await operate("audit", "--json")), await wallet.history()];
    found = { audit, history, balance: before.balance + before.expired };
    // An open wallet may pay a fee at any time, and the three must be of one moment.
    return [before, await wallet.balance()].every((it) => it.collected && !it.pending && it.balance === before.balance);
  });
  assert.equal(found.balance + found.audit.charged, found.audit.deposited);
  const charges = found.history.filter(({ kind }) => kind !== "deposit" && kind !== "expired");
  assert.equal(charges.reduce((sum, { amount }) => sum + amount, 0), found.audit.charged);
}
