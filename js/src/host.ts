// What the WebAssembly module asks of JavaScript: clocks, its store, the network and another worker.
// It decides nothing. The other side is `src/platform/web`, in the crates `client` and `wallet`.

import type { Step, WalletEvent } from "./types.js";

/** A prover's result, or why its task cannot be done. If the prover itself fails, the promise of this is rejected. */
export type Outcome = Uint8Array | string;

/** A clock that runs on while the machine sleeps. */
export interface Clock {
  /** Milliseconds, which may be coarse. */
  now(): number;
  /** Names this run of the machine, if the clock counts from its start and cannot be set. */
  bootId?: string;
}

/** What the worker that runs a wallet provides. A prover needs none of it. */
export interface Surroundings {
  clock: Clock;
  turn(): void;
  wantStore(): void;
  storeId: string;
  checkedKeys: string[];
  inProver(task: Uint8Array, key?: Uint8Array): Promise<Outcome>;
  emit(event: WalletEvent): void;
  fail(cause: string): void;
}

interface Exchange {
  abort: AbortController;
  reply: Promise<Response>;
  reader?: ReadableStreamDefaultReader<Uint8Array>;
  /** How much of a proving key has come, if it fetches one. */
  bytes?: number;
}

/** The longest wait that a timer takes. */
const LONGEST = 2 ** 31 - 1;

let around: Surroundings | undefined;
let timer: ReturnType<typeof setTimeout> | undefined;
let origin = -Infinity;
/** The latest date that a relay has given, less `performance.now()` at that time. */
let relayOrigin: number | undefined;
let count = 0;
const running = new Map<Step, number>();
const exchanges = new Map<number, Exchange>();

export function surround(surroundings: Surroundings): void {
  around = surroundings;
}

/** Milliseconds that never go back. The surroundings' clock tells how long the machine has slept. */
export function steadyTime(): number {
  origin = Math.max(origin, around!.clock.now() - performance.now());
  return origin + performance.now();
}

export const bootId = (): string | undefined => around!.clock.bootId;

/** The relays' date in milliseconds, if the surroundings' own clock can be set. */
export function relayDate(): number | undefined {
  return bootId() || relayOrigin === undefined ? undefined : relayOrigin + performance.now();
}

/** Replaces the one timer. */
export function turnAfter(milliseconds: number): void {
  clearTimeout(timer);
  timer = setTimeout(() => around?.turn(), Math.min(Math.ceil(milliseconds), LONGEST));
}

/** Asks for a transaction. */
export const wantStore = (): void => around!.wantStore();
export const storeId = (): string => around!.storeId;
export const isKeyChecked = (sha256: string): boolean => around!.checkedKeys.includes(sha256);
export const say = (message: string): void => around!.emit({ type: "note", message });
export const panicked = (cause: string): void => around?.fail(cause);

/** Whether a seventh request to `url` waits for one of the others to end, as in a browser without HTTPS. */
export const queuesRequests = (url: string): boolean => "WorkerGlobalScope" in globalThis && url.startsWith("http:");

/** Begins a request that carries nothing but its URL and its body, and returns its number. */
export function send(method: string, url: string, body: Uint8Array): number {
  const abort = new AbortController();
  const reply = fetch(url, {
    method,
    body: body.length ? body.slice() : undefined,
    signal: abort.signal,
    credentials: "omit",
    referrerPolicy: "no-referrer",
    cache: "no-store",
    redirect: "error",
  });
  exchanges.set(++count, { abort, reply, bytes: /\/(proving|bridge)-key/.test(url) ? 0 : undefined });
  return count;
}

/** The status and the content type. */
export async function replyHead(number: number): Promise<[number, string | null]> {
  const exchange = exchanges.get(number)!;
  const { status, headers, body } = await exchange.reply;
  exchange.reader = body?.getReader();
  const date = Number(headers.get("quietmeter-date")) * 1000;
  if (Number.isSafeInteger(date) && date > 0) relayOrigin = Math.max(relayOrigin ?? -Infinity, date - performance.now());
  return [status, headers.get("content-type")];
}

/** Nothing at the end. */
export async function replyPiece(number: number): Promise<Uint8Array | undefined> {
  const exchange = exchanges.get(number)!;
  const piece = (await exchange.reader?.read())?.value;
  if (piece && exchange.bytes !== undefined) {
    around!.emit({ type: "progress", step: "download", done: false, bytes: (exchange.bytes += piece.length) });
  }
  return piece;
}

export function hangUp(number: number): void {
  const { abort, bytes } = exchanges.get(number)!;
  exchanges.delete(number);
  abort.abort();
  if (bytes) around!.emit({ type: "progress", step: "download", done: true, bytes });
}

/** Has another instance do a task. Nobody waits for a proof that is made ahead, so that is no event. */
export async function inProver(step: Step | "prove-ahead", task: Uint8Array, key?: Uint8Array): Promise<Outcome> {
  const result = around!.inProver(task.slice(), key);
  if (step === "prove-ahead") return result;
  countStep(step, 1);
  return result.finally(() => countStep(step, -1));
}

/** Tasks that overlap are one step. */
function countStep(step: Step, change: number): void {
  const before = running.get(step) ?? 0;
  running.set(step, before + change);
  if (!before || !(before + change)) around!.emit({ type: "progress", step, done: change < 0 });
}
