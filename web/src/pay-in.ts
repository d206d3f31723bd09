// Showing a deposit code, and waiting for its payment.

import { byId, onPress, report } from "./dom.js";
import type { Funds } from "./funds.js";
import { dollars, type Wallet } from "./quietmeter/browser.js";
import type { Site } from "./site.js";

const LOOK_EVERY_MS = 2000;

interface Offer {
  code: string;
  checkout: string | null;
  /** All that had been paid in when the code was made. */
  before: number;
}

/** Runs until the code is paid or the user leaves. */
export async function payIn(wallet: Wallet, site: Site, funds: Funds, left: AbortSignal): Promise<void> {
  const deposited = async (): Promise<number> =>
    (await wallet.history()).reduce((sum, entry) => sum + (entry.kind === "deposit" ? entry.amount : 0), 0);
  showPaid(false);
  // A wallet searches for every code that it has made, so an unpaid one is shown again.
  const key = `${site.storage}/offer`;
  let offer = JSON.parse(localStorage.getItem(key) ?? "null") as Offer | null;
  if (offer) await funds.refresh();
  const before = await deposited();
  if (offer?.before !== before) offer = { ...(await wallet.depositCode()), before };
  localStorage.setItem(key, JSON.stringify(offer));
  draw(offer, site);

  while (!left.aborted) {
    await funds.refresh().catch(report);
    const paid = (await deposited()) - before;
    if (paid > 0) {
      byId("arrived").textContent = `${dollars(paid)} has arrived`;
      showPaid(true);
      onPress(byId("another-code"), () => void payIn(wallet, site, funds, left).catch(report));
      return;
    }
    await new Promise((resolve) => setTimeout(resolve, LOOK_EVERY_MS));
  }
}

function showPaid(isPaid: boolean): void {
  byId("paid").hidden = !isPaid;
  byId("unpaid").hidden = true;
}

function draw({ code, checkout }: Offer, site: Site): void {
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
