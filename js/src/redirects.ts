// Follows redirects, as the real `fetch` does. The wallet passes on only those that lead to a `GET` through itself.

import type { Call } from "./fetch.js";
import type { Receipt } from "./types.js";

const REDIRECTS = [301, 302, 303, 307, 308];
const NOT_MODIFIED = 304;
/** Without it, a repeat is refused with 400, which tells that from a new loss. */
const TRY_HEADER = "x-stainless-retry-count";
/** Every paid reply has it. */
const RECEIPT_HEADER = "quietmeter-receipt";
/** As in the Fetch standard. */
const MOST_REDIRECTS = 20;

type Send = (request: Request, step?: string) => Promise<Call>;

/** Has `send` make each request on the way to the last reply. If that is lost, so are the answers of all steps. */
export async function following(first: Request, send: Send, signal?: AbortSignal): Promise<Call> {
  let report!: (isLost: boolean | Promise<boolean>) => void;
  const isLost = new Promise<boolean>((resolve) => (report = resolve));
  try {
    const call = await lastReply(first, send, isLost);
    report((!call.response.ok && call.response.status !== NOT_MODIFIED) || call.hasBroken);
    return call;
  } catch (cause) {
    report(!signal?.aborted);
    throw cause;
  }
}

async function lastReply(first: Request, send: Send, isLost: Promise<boolean>): Promise<Call> {
  const receipts: Call["receipt"][] = [];
  let hasPaid = false;
  for (let request = first, before: Call | undefined; ; ) {
    let call = await send(request, before?.nextStep);
    if (before && (await isRefusedAsARepeat(call.response))) {
      // Free steps have no guard of their own, so this refusal is the app's.
      if (!hasPaid) return call;
      // An earlier step has been paid for anew, so this one repeats nothing.
      call = await send(request, before?.nextStep);
    }
    const { response } = call;
    hasPaid ||= response.headers.has(RECEIPT_HEADER);
    receipts.push(call.receipt);
    const target = REDIRECTS.includes(response.status) && first.redirect !== "manual" && response.headers.get("location");
    if (!target) {
      if (!before) return call;
      const receipt = Promise.all(receipts).then(sum, () => null);
      if (!response.ok && response.headers.has("x-should-retry")) {
        // Each of the wallet's refusals has that header, and reads as if nothing had been bought.
        // The app would repeat the first request, which has run. The redirect tells it where to go on.
        await response.body?.cancel();
        const redirect = Object.defineProperty(new Response(null, before.response), "url", { value: before.response.url });
        return { ...before, response: redirect, receipt };
      }
      return { ...call, response: Object.defineProperty(response, "redirected", { value: true }), receipt };
    }
    call.leadTo(isLost);
    // Cancelling it would stop a paid call, and a break in it must not lose the way to the result.
    await response.arrayBuffer().catch(() => {});
    if (first.redirect === "error") throw new TypeError(`unexpected redirect to ${target}`);
    if (receipts.length > MOST_REDIRECTS) throw new TypeError("too many redirects");
    const headers = [...first.headers].filter(([name]) => !name.startsWith("content-") && name !== TRY_HEADER);
    before = call;
    request = new Request(new URL(target, request.url), { method: first.method === "HEAD" ? "HEAD" : "GET", headers });
  }
}

async function isRefusedAsARepeat(response: Response): Promise<boolean> {
  if (response.status !== 400 || !response.headers.has("x-should-retry")) return false;
  const refusal = (await response.clone().json().catch(() => null)) as { error?: { code?: unknown } } | null;
  return refusal?.error?.code === "answer_lost";
}

function sum(receipts: (Receipt | null)[]): Receipt | null {
  return receipts.reduce((all, next) => {
    if (!all || !next) return all ?? next;
    const [reserve, charge] = [all.reserve + next.reserve, all.charge + next.charge];
    return { ...all, reserve, charge, balance: next.balance, estimated: all.estimated || next.estimated };
  });
}
