// The balance in the header, and its parts on the wallet's own page. Both are drawn from the same figures.

import { byId, make, pause, withdrawReport } from "./dom.js";
import { type Balance, dollars, type KnownBalance, type Wallet } from "./quietmeter/browser.js";
import { explain } from "./trouble.js";

/** How long after a failed count the next begins. */
const COUNT_AGAIN_MS = 3000;

export class Funds {
  readonly #wallet: Wallet;
  #collected: Balance | undefined;

  constructor(wallet: Wallet) {
    this.#wallet = wallet;
  }

  /** Shows what the wallet knows. It sends nothing. */
  async show(): Promise<void> {
    const known = await this.#wallet.knownBalance();
    byId("fees").textContent = known.fees ? `Fees for upkeep since this page opened: ${dollars(known.fees)}` : "";
    if (known.counted) draw({ ...this.#collected, ...known });
    else drawUncounted();
  }

  /** Collects deposits and refunds first. */
  async refresh(): Promise<void> {
    this.#collected = await this.#wallet.balance();
    if (this.#collected.collected) withdrawReport();
    await this.show();
  }

  /** The same, but it goes on trying until the provider has answered. */
  async count(): Promise<void> {
    for (;;) {
      try {
        return await this.refresh();
      } catch (error) {
        if ((await this.#wallet.knownBalance()).counted && !explain(error).passes) throw error;
        await pause(COUNT_AGAIN_MS);
      }
    }
  }
}

function drawUncounted(): void {
  byId("funds-label").textContent = "Balance";
  byId("balance").textContent = "Not known yet";
  byId("money").replaceChildren(make("dt", "", "Your money is still being looked for. That needs the provider, and this page keeps trying."));
  byId("gathering").hidden = true;
}

function draw(money: KnownBalance & Partial<Balance>): void {
  const total = dollars(money.balance + money.pending);
  const isABound = money.pending > 0 || (money.elsewhere > 0 && !money.collected);
  const label = isABound ? "Balance, at most" : "Balance";
  byId("funds-label").textContent = label;
  byId("balance").textContent = total;

  const parts: [string, number | undefined][] = [
    ["Of that, on other or lost devices", money.elsewhere],
    ["Reserved from it for running calls", money.pending],
    ["In allowances, at most", money.allowed],
    ["Paid out", money.withdrawn],
    ["Expired", money.expired],
  ];
  const texts = [label, total, ...parts.flatMap(([name, nanos]) => (nanos ? [name, dollars(nanos)] : []))];
  if (money.expiresAt) {
    texts.push("Expires unless you come back by", new Date(money.expiresAt * 1000).toLocaleDateString(undefined, { dateStyle: "medium" }));
  }
  byId("money").replaceChildren(...texts.map((text, at) => make(at % 2 ? "dd" : "dt", "", text)));
  byId("gathering").hidden = money.elsewhere === 0;
}
