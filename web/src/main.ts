// Opens or makes the wallet, and shows the page that the address names.

import { Chat } from "./chat.js";
import { byId, ignoreSecondClicks, onPress, pause, report, showPage, tell } from "./dom.js";
import { Funds } from "./funds.js";
import { showHistory } from "./history.js";
import { payIn } from "./pay-in.js";
import { during, showProgress } from "./progress.js";
import { Wallet, WalletError, type WalletEvent } from "./quietmeter/browser.js";
import { erase, showSettings } from "./settings.js";
import { readSite, type Site } from "./site.js";
import { explain, sentence } from "./trouble.js";
import { welcome } from "./welcome.js";
import { confirmWords } from "./words.js";

async function main(): Promise<void> {
  ignoreSecondClicks();
  onPress(byId("dismiss"), () => (byId("trouble").hidden = true));
  if (!isSecureContext) throw new Error("this page must be served over HTTPS, or from localhost");
  // A site that framed it could lay its own buttons over these.
  if (top !== self) throw new Error("open this wallet in a tab of its own");

  const [site, changes] = [await downloading(readSite), new EventTarget()];
  const onEvent = (event: WalletEvent): void => {
    if (event.type === "progress") showProgress(event);
    if (event.type === "change") changes.dispatchEvent(new Event("change"));
    if (event.type === "note" && event.message.startsWith("prices have risen")) {
      Object.assign(byId("rises"), { textContent: sentence(event.message), hidden: false });
      changes.dispatchEvent(new Event("prices"));
    }
  };
  const options = { storage: site.storage, checkedKeys: site.checkedKeys ?? [], onEvent };
  const exists = await Wallet.exists(options);
  let wallet: Wallet | undefined;
  try {
    wallet = await (exists ? downloading(() => during("Opening your wallet", Wallet.open(options))) : welcome(site, options));
    await showWallet(wallet, site, changes);
  } catch (error) {
    byId("unopened-cause").replaceChildren(...tell(explain(error)));
    onPress(byId("open-again"), () => location.reload());
    onPress(byId("start-anew"), () => erase(wallet, site));
    showPage("unopened");
  }
}

/** Tries again until the page's own files have come. A reload could replace it with the browser's error. */
async function downloading<T>(work: () => Promise<T>): Promise<T> {
  for (let wait = 1000; ; wait = Math.min(2 * wait, 15_000)) {
    try {
      const done = await work();
      document.querySelector<HTMLElement>('[data-page="unloaded"]')?.toggleAttribute("hidden", true);
      return done;
    } catch (error) {
      if (!(error instanceof WalletError && error.code === "load_failed")) throw error;
      showPage("unloaded");
      await pause(wait);
    }
  }
}

async function showWallet(wallet: Wallet, site: Site, changes: EventTarget): Promise<void> {
  await confirmWords(wallet, site);
  void navigator.storage.persist();

  const [funds, chat] = [new Funds(wallet), new Chat(wallet, site)];
  const pages = new Map<string, (left: AbortSignal) => Promise<void>>([
    ["chat", (left): Promise<void> => chat.show(left)],
    ["pay-in", (left): Promise<void> => payIn(wallet, site, funds, left)],
    ["history", (): Promise<void> => showHistory(wallet)],
    ["settings", (): Promise<void> => showSettings(wallet, site, funds)],
  ]);
  const first = (await wallet.history()).length ? "chat" : "pay-in";
  let visit = new AbortController();
  const go = (): void => {
    visit.abort();
    visit = new AbortController();
    const name = pages.has(location.hash.slice(1)) ? location.hash.slice(1) : first;
    showPage(name);
    pages.get(name)?.(visit.signal).catch(report);
  };
  addEventListener("hashchange", go);
  changes.addEventListener("change", () => {
    funds.show().catch(report);
    if (location.hash === "#history") showHistory(wallet).catch(report);
  });
  changes.addEventListener("prices", () => void chat.loadModels().catch(report));
  const { provider } = await wallet.status();
  if (provider.name) byId("provider").textContent = `for ${provider.name}`;
  await funds.show();
  byId("funds").hidden = byId("pages").hidden = byId("fees").hidden = false;
  go();
  funds.count().catch(report);
}

main().catch(report);
