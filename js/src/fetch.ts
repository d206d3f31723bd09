// Carries a request to the wallet's worker, and its answer back as a `Response`.

import type { Link } from "./link.js";
import { type Receipt, WalletError } from "./types.js";
import type { Work } from "./worker.js";

/** It names no host, so a client that was not given the paying `fetch` sends its request nowhere. */
export const BASE_URL = "https://quietmeter.invalid";
const WITHOUT_BODY = [204, 205, 304];

let count = 0;
/** The storages whose wallets have ended under this program's calls. It may repeat those with another opening. */
const interrupted = new Set<string>();

export interface Call {
  response: Response;
  /** Null if the call was free or refused. */
  receipt: Promise<Receipt | null>;
  bookmark: string | null;
  /** To give with the request that a redirect leads to. */
  nextStep: string | undefined;
  /** Known once its body has ended, broken off or been cancelled. */
  hasBroken: Promise<boolean>;
  /** For a redirect, before its body is read: the app waits for its answer until `isLost` says whether that came. */
  leadTo(isLost: Promise<boolean>): void;
}

/** Whether a request is one for the network, unlike those for `data:` and `blob:` URLs. */
export function isForTheProvider(input: RequestInfo | URL): boolean {
  return /^https?:$/.test(new URL(input instanceof Request ? input.url : input, BASE_URL).protocol);
}

/** The `signal` ends the wait for a stream, and cancels its source. Firefox's requests have no `body`, and no stream. */
async function bodyOf(request: Request, signal?: AbortSignal): Promise<Uint8Array> {
  const source = request.body && signal ? new Response(request.body.pipeThrough(new TransformStream(), { signal })) : request;
  return new Uint8Array(await source.arrayBuffer().finally(() => signal?.throwIfAborted()));
}

/** Only the path and the query of a URL count. */
export async function pay(link: Link<Work>, storage: string, request: Request, signal?: AbortSignal, step?: string): Promise<Call> {
  const [{ pathname, search }, id] = [new URL(request.url), ++count];
  const sent = await bodyOf(request, signal);
  signal?.throwIfAborted();

  let fail: (cause: unknown) => void;
  let hasEnded = false;
  let isLost: Promise<boolean> | undefined;
  let report: (hasBroken: boolean) => void;
  const hasBroken = new Promise<boolean>((resolve) => (report = resolve));
  const leave = (isLost: boolean) => void link.call("end", id, isLost).catch(() => {});
  const end = () => {
    hasEnded = true;
    signal?.removeEventListener("abort", abort);
    report(false);
    if (isLost) void isLost.then(leave);
    else leave(false);
  };
  const stop = (cause: unknown) => {
    if (hasEnded) return;
    if (cause instanceof WalletError && ["closed", "wallet_failed"].includes(cause.code)) interrupted.add(storage);
    report(!signal?.aborted);
    fail(cause);
    end();
  };
  const abort = () => stop(signal?.reason);
  signal?.addEventListener("abort", abort);
  const failed = new Promise<never>((_, reject) => (fail = reject));
  const receipt = link.call("begin", id, request.method, pathname + search, [...request.headers], sent, interrupted.has(storage), step);
  receipt.catch(stop);
  const head = await Promise.race([failed, link.call("head", id).catch((cause) => (stop(cause), failed))]);

  const body = new ReadableStream<Uint8Array>({
    start(stream) {
      fail = (cause) => stream.error(cause);
    },
    async pull(stream) {
      const piece = await link.call("piece", id).catch(stop);
      if (piece) return stream.enqueue(piece);
      end();
      stream.close();
    },
    cancel: end,
  });
  const response = new Response(WITHOUT_BODY.includes(head.status) ? null : body, head);
  Object.defineProperty(response, "url", { value: request.url });
  return { response, receipt, bookmark: head.bookmark, nextStep: head.nextStep ?? undefined, hasBroken, leadTo: (outcome) => void (isLost = outcome) };
}
