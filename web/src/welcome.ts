// Creating a wallet, or recovering one.

import { byId, onPress, showPage } from "./dom.js";
import { during } from "./progress.js";
import { type Options, type Setup, Wallet } from "./quietmeter/browser.js";
import type { Site } from "./site.js";
import { forgetConfirmed, setConfirmed } from "./words.js";

export function welcome(site: Site, options: Options): Promise<Wallet> {
  const [field, typed] = [byId("old-words-field"), byId<HTMLTextAreaElement>("old-words")];
  byId("where").hidden = site.relays.length > 0;
  showPage("welcome");
  onPress(byId("other-way"), () => {
    field.hidden = !field.hidden;
    byId("begin").textContent = field.hidden ? "Create a wallet" : "Recover my wallet";
    byId("other-way").textContent = field.hidden ? "I have 24 words" : "Back";
    typed.focus();
  });
  return new Promise((resolve) => {
    onPress(byId("begin"), async () => {
      // Another tab has made it meanwhile.
      if (await Wallet.exists(options)) return location.reload();
      const setup = { ...options, ...provider(site) };
      forgetConfirmed(site);
      if (field.hidden) return resolve(await during("Making your wallet", Wallet.create(setup)));
      const wallet = await during("Recovering your wallet", Wallet.recover({ ...setup, words: typed.value }));
      await setConfirmed(site, wallet);
      resolve(wallet);
      typed.value = "";
    });
  });
}

function provider(site: Site): Setup {
  const typed = (id: string): string => byId<HTMLInputElement>(id).value.trim();
  const relays = site.relays.length ? site.relays : typed("relays").split(/[\s,]+/).filter(Boolean);
  if (!relays.length) throw new Error("give the URL of at least one of the provider's relays");
  return { relays, deployment: site.deployment ?? typed("deployment") };
}
