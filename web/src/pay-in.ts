// Showing a deposit code, and waiting for its payment.

import { byId, messageOf, onPress, report } from "./dom.js";
import type { Funds } from "./funds.js";
import { type DepositCode, dollars, type Wallet } from "./quietmeter/browser.js";
import type { Site } from "./site.js";

const LOOK_EVERY_MS = 2000;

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

  showCard();
  for (;;) {
    const found = await look().catch(messageOf);
    if (left.aborted) return;
    if (typeof found === "number") {
      byId("arrived").textContent = `${dollars(found)} has arrived`;
      onPress(byId("another-code"), () => void payIn(wallet, site, funds, left).catch(report));
      return showCard("paid");
    }
    if (typeof found === "string") byId("no-code-cause").textContent = found;
    else if (found.code !== byId("code").textContent) draw(found, site);
    showCard(typeof found === "string" ? "no-code" : "unpaid");
    await new Promise((resolve) => setTimeout(resolve, LOOK_EVERY_MS));
  }
}

function showCard(shown?: string): void {
  for (const id of ["unpaid", "paid", "no-code"]) byId(id).hidden = id !== shown;
}

function draw({ code, checkout }: DepositCode, site: Site): void {
  const [link, copy] = [byId<HTMLAnchorElement>("checkout"), byId("copy")];
  const command = checkout ? undefined : site.command?.replace("{code}", code);
  byId("code").textContent = code;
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
