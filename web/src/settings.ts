// The wallet's own page: its money in parts, its relays and its words.

import { button, byId, make, onPress } from "./dom.js";
import type { Funds } from "./funds.js";
import { during } from "./progress.js";
import { dollars, Wallet } from "./quietmeter/browser.js";
import type { Site } from "./site.js";
import { listWords } from "./words.js";

/** Closing a purse costs a little over three base fees for each of its lanes, up to 256. Only the closing shows how many it has. */
const GATHER_FEES = { least: 25, most: 1000 };

export async function showSettings(wallet: Wallet, site: Site, funds: Funds): Promise<void> {
  const [words, paper, toggle] = [byId("kept-words"), byId("kept-paper"), byId("show-words")];
  const hideWords = (): void => {
    words.replaceChildren();
    words.hidden = true;
    paper.textContent = "Your 24 words open this wallet on any device.";
    toggle.textContent = "Show my words";
  };
  hideWords();
  onPress(toggle, async () => {
    if (!words.hidden) return hideWords();
    await listWords(wallet, words, paper);
    words.hidden = false;
    toggle.textContent = "Hide my words";
  });
  onPress(byId("gather"), async () => {
    await during("Fetching your money", wallet.gather());
    await funds.refresh();
  });
  onPress(byId("erase"), () => erase(wallet, site));
  await drawRelays(wallet);
  await Promise.all([funds.refresh(), drawFee(wallet)]);
}

async function drawFee(wallet: Wallet): Promise<void> {
  const fee = await wallet.baseFee();
  byId("gather-fee").textContent = `between ${dollars(GATHER_FEES.least * fee)} and ${dollars(GATHER_FEES.most * fee)} in fees`;
}

async function drawRelays(wallet: Wallet): Promise<void> {
  const { relays, offeredRelays, providerSeesAddress } = await wallet.status();
  byId("privacy").textContent = providerSeesAddress
    ? "The provider runs a relay that you use, so it can see your address, and link your calls by it."
    : "A relay sees your address and not your requests. The provider sees your requests and not your address.";
  const describe = ({ url, operator, runByProvider }: (typeof relays)[number]): HTMLElement =>
    make("div", "", url, make("small", "", `Run by ${runByProvider ? "the provider" : (operator ?? "someone unnamed")}`));
  const accept = async (url: string): Promise<void> => {
    if (!confirm(`${url} will see your address. Use it only if you know that the provider does not control it.`)) return;
    await wallet.acceptRelays([url]);
    await drawRelays(wallet);
  };
  byId("relay-list").replaceChildren(
    ...relays.map((relay) => make("li", "", describe(relay))),
    ...offeredRelays.map((relay) => make("li", "", describe(relay), button("Use this new relay", () => accept(relay.url)))),
  );
}

export async function erase(wallet: Wallet | undefined, site: Site): Promise<void> {
  if (!confirm("Remove this wallet and its history from this browser? Only your 24 words can bring its money back.")) return;
  await wallet?.close();
  try {
    await Wallet.erase(site);
    for (const store of [localStorage, sessionStorage]) {
      for (const key of Object.keys(store)) if (key.startsWith(`${site.storage}/`)) store.removeItem(key);
    }
  } catch (error) {
    alert(`The wallet was not removed: ${(error as Error).message}`);
  }
  location.reload();
}
