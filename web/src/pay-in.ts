// Showing a deposit code, and waiting for its payment.

import { byId, onPress, pause, report, tell } from "./dom.js";
import type { Funds } from "./funds.js";
import { type DepositCode, dollars, type Wallet } from "./quietmeter/browser.js";
import type { Site } from "./site.js";
import { explain, Refused } from "./trouble.js";

const LOOK_EVERY_MS = 2000;
const CLAIM_MS = 60_000;

/** Runs until money arrives or the user leaves. Only the wallet knows which code is its own and can still be paid. */
export async function payIn(wallet: Wallet, site: Site, funds: Funds, left: AbortSignal): Promise<void> {
  const deposited = async (): Promise<number> =>
    (await wallet.history()).reduce((sum, entry) => sum + (entry.kind === "deposit" ? entry.amount : 0), 0);
  let before: number | undefined;

  /** What has been paid, or else the code to show. */
  const look = async (): Promise<number | DepositCode> => {
    // The deposits that a recovery finds have not just arrived.
    if (!(await wallet.knownBalance()).counted) await funds.refresh();
    before ??= await deposited();
    await funds.refresh();
    const offer = (await deposited()) > before ? undefined : await wallet.depositCode({ reuse: true });
    const paid = (await deposited()) - before;
    return offer && paid <= 0 ? offer : paid;
  };

  showCard("asking");
  offerGifts(wallet).catch(() => {});
  for (;;) {
    const found = await look().catch(explain);
    if (left.aborted) return;
    if (typeof found === "number") {
      byId("arrived").textContent = `${dollars(found)} has arrived`;
      onPress(byId("another-code"), () => void payIn(wallet, site, funds, left).catch(report));
      return showCard("paid");
    }
    if ("text" in found) byId("no-code-cause").replaceChildren(...tell(found));
    else if (found.code !== byId("code").textContent) draw(found, site);
    showCard("text" in found ? "no-code" : "unpaid");
    await pause(LOOK_EVERY_MS);
  }
}

/** The gift funds the code that is shown, so a repeat claims nothing twice. */
async function offerGifts(wallet: Wallet): Promise<void> {
  const [url, field] = [await wallet.billingURL(), byId<HTMLInputElement>("gift")];
  byId("gifts").hidden = !url;
  onPress(byId("claim"), async () => {
    const body = JSON.stringify({ code: byId("code").textContent, gift: field.value });
    const reply = await fetch(`${url}/claim`, { method: "POST", body, credentials: "omit", signal: AbortSignal.timeout(CLAIM_MS) }).catch(() => undefined);
    if (!reply || reply.status >= 500) throw new Error("the provider's billing cannot be reached just now. It is safe to try again.");
    const answer = (await reply.json()) as { status?: string };
    if (!reply.ok) throw new Refused(answer, reply.status);
    if (answer.status === "funded") field.value = "";
    else throw new Error(answer.status === "pending" ? "the provider has not finished yet. It is safe to try again." : "this code has just been paid. Claim your gift with the next one.");
  });
}

function showCard(shown: string): void {
  for (const id of ["asking", "unpaid", "paid", "no-code"]) byId(id).hidden = id !== shown;
}

function span(ms: number): string {
  const [unit, size] = ([["days", 864e5], ["hours", 36e5], ["minutes", 6e4]] as const).find(([, size]) => ms >= 2 * size) ?? ["seconds", 1e3];
  return `${Math.floor(ms / size)} ${unit}`;
}

function draw({ code, checkout, lifetimeMs }: DepositCode, site: Site): void {
  const [link, copy] = [byId<HTMLAnchorElement>("checkout"), byId("copy")];
  const command = checkout ? undefined : site.command?.replace("{code}", code);
  byId("code").textContent = code;
  byId("expiry").textContent = `Credit that lies unused for ${span(lifetimeMs)} expires. To keep it, open this wallet at least once in ${span(lifetimeMs / 2)}.`;
  byId("command").textContent = command ?? "";
  byId("by-command").hidden = !command;
  link.hidden = !checkout;
  link.href = checkout ?? "";
  copy.textContent = command ? "Copy the command" : "Copy the code";
  onPress(copy, async () => {
    await navigator.clipboard.writeText(command ?? code);
    copy.textContent = "Copied";
  });
  byId("unpaid").hidden = false;
}
