// A `quietmeter dev` cluster and a wallet for one file of tests. All of it is gone once they end.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { env, kill } from "node:process";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

export const DEPOSIT = 20e9;
export const patience = { timeout: 300_000 };

const directory = mkdtempSync(`${tmpdir()}/quietmeter-`);
export const [cluster, wallet] = [["--cluster", `${directory}/cluster`], ["wallet", "--dir", `${directory}/wallet`]];
const servers = [];

after(async () => {
  for (const server of servers) if (server.kill()) await once(server, "exit");
  rmSync(directory, { recursive: true });
});

/** @type {(...words: string[]) => string} */
export const run = (...words) => execFileSync(env.QUIETMETER, words, { encoding: "utf8" }).trim();

/**
 * Starts a server, and returns the first line of its output that matches `ready`.
 * @type {(program: string, words: string[], ready: RegExp) => Promise<RegExpMatchArray>}
 */
export async function start(program, words, ready) {
  const server = spawn(program, words, { stdio: ["ignore", "pipe", "inherit"] });
  servers.unshift(server);
  return new Promise((resolve, reject) => {
    const lines = createInterface(server.stdout);
    lines.on("line", (line) => ready.test(line) && resolve(line.match(ready)));
    lines.on("close", () => reject(new Error(`${program} ${words[0]} did not start`)));
  });
}

/**
 * Starts one of Quietmeter's servers, and returns its URLs.
 * @type {(...words: string[]) => Promise<string[]>}
 */
export const serve = async (...words) => (await start(env.QUIETMETER, words, /^ready (.*)/))[1].split(" ");

/** @type {(holds: () => boolean | Promise<boolean>) => Promise<void>} */
export async function until(holds) {
  const deadline = Date.now() + patience.timeout / 2;
  while (!(await holds())) {
    assert.ok(Date.now() < deadline, `gave up waiting for ${holds}`);
    await sleep(100);
  }
}

/**
 * Resolves once they have stopped. On a crowded machine, threads work on for a while after the signal.
 * @type {(pids: number[]) => Promise<void>}
 */
export async function freeze(pids) {
  const hasStopped = (pid) => (thread) => {
    try {
      return /\) [TZX] [^)]*$/.test(readFileSync(`/proc/${pid}/task/${thread}/stat`, "utf8"));
    } catch {
      // The thread has ended.
      return true;
    }
  };
  for (const pid of pids) kill(pid, "SIGSTOP");
  await until(() => pids.every((pid) => readdirSync(`/proc/${pid}/task`).every(hasStopped(pid))));
}

/** @type {(expected: number) => Promise<void>} */
export const balanceIs = (expected) =>
  until(() => {
    const { balance, pending } = JSON.parse(run(...wallet, "balance", "--json"));
    return balance === expected && !pending;
  });

/**
 * Makes the wallet, and waits until it sees its deposit.
 * @type {(gateways: string[]) => Promise<void>}
 */
export async function fund(gateways) {
  run(...wallet, "init", ...gateways);
  run("deposit", ...cluster, run(...wallet, "deposit-code"), "20");
  await balanceIs(DEPOSIT);
}
