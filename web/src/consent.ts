// Asking the user about prices that have risen.

import { button, make, tell } from "./dom.js";
import { dollars, type Price, type Wallet } from "./quietmeter/browser.js";
import { explain, sentence } from "./trouble.js";

/** Lists what has risen, with a button that accepts those very prices and no later ones. */
export async function askAboutPrices(wallet: Wallet, accepted: () => Promise<void>): Promise<HTMLElement> {
  const box = make("div", "fields");
  const list = async (): Promise<void> => {
    const prices = await wallet.prices();
    const accept = async (): Promise<void> => {
      try {
        await wallet.prices({ accept: prices });
      } catch (error) {
        await list();
        throw error;
      }
      await accepted();
    };
    const risen = prices.filter((it) => it.amount > (it.accepted ?? 0));
    box.replaceChildren(...risen.map(line), make("div", "row", button("Accept the new prices", accept)));
  };
  await list().catch((error) => box.append(make("small", "", ...tell(explain(error)))));
  return box;
}

function line({ name, amount, accepted }: Price): HTMLElement {
  return make("small", "", sentence(`${name}: ${dollars(amount)}, ${accepted === null ? "which is new" : `up from ${dollars(accepted)}`}`));
}
