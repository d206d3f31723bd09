// The 24 words. A browser may clear its storage at any time, so no money goes in until they are on paper.

import { byId, make, onPress, showPage } from "./dom.js";
import { Wallet } from "./quietmeter/browser.js";
import type { Site } from "./site.js";

const flag = (site: Site): string => `${site.storage}/words-confirmed`;

/** The flag names its wallet, since it can outlast that, and another tab may be making another. */
async function fingerprint(wallet: Wallet): Promise<string> {
  const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(await wallet.words()));
  return new DataView(hash).getBigUint64(0).toString(16);
}

export async function setConfirmed(site: Site, wallet: Wallet): Promise<void> {
  localStorage.setItem(flag(site), await fingerprint(wallet));
}

/** Call before a wallet is made. Release 0.4.0 wrote "true", which stands for whichever wallet is there. */
export function forgetConfirmed(site: Site): void {
  localStorage.removeItem(flag(site));
}

/** Fills `list` with the words, and `paper` with what else a recovery needs. */
export async function listWords(wallet: Wallet, list: HTMLElement, paper: HTMLElement): Promise<string[]> {
  const [words, { relays }] = [(await wallet.words()).split(" "), await wallet.status()];
  list.replaceChildren(...words.map((word) => make("li", "", word)));
  paper.textContent = `Keep with them the relay ${relays[0]?.url ?? ""} and the deployment id ${wallet.deployment}.`;
  return words;
}

/** Returns once the user has shown that they have the words. */
export async function confirmWords(wallet: Wallet, site: Site): Promise<void> {
  if (["true", await fingerprint(wallet)].includes(localStorage.getItem(flag(site)) ?? "")) return;
  const words = await listWords(wallet, byId("new-words"), byId("paper"));
  const questions = [0, 8, 16].map((first) => {
    const input = Object.assign(make("input", ""), { autocomplete: "off", autocapitalize: "none", spellcheck: false });
    return { place: first + Math.floor(Math.random() * 8), input };
  });
  byId("questions").replaceChildren(...questions.map(({ place, input }) => make("label", "", `Word ${place + 1}`, input)));
  onPress(byId("written"), () => showPage("check"));
  onPress(byId("words-again"), () => showPage("words"));
  // A wallet that has had money is removed only from its own page, which asks first.
  byId("not-new").hidden = (await wallet.history()).length > 0;
  onPress(byId("not-new"), async () => {
    await wallet.close();
    await Wallet.erase(site).catch((error) => alert(`Close this wallet's other tabs first: ${(error as Error).message}`));
    location.reload();
  });
  showPage("words");
  await new Promise<void>((resolve) => {
    onPress(byId("check-words").querySelector("button") as HTMLElement, () => {
      const wrong = questions.find(({ place, input }) => input.value.trim().toLowerCase() !== words[place]);
      if (!wrong) return resolve();
      wrong.input.select();
      throw new Error(`that is not word ${wrong.place + 1}. Look at the words again, and correct your paper`);
    });
  });
  await setConfirmed(site, wallet);
  for (const id of ["new-words", "questions"]) byId(id).replaceChildren();
}
