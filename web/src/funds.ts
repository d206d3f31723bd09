// The balance in the header, and its parts on the wallet's own page. Both are drawn from the same figures.

import { byId, make } from "./dom.js";
import { type Balance, dollars, type KnownBalance, type Wallet } from "./quietmeter/browser.js";

export class Funds {
  readonly #wallet: Wallet;
  #collected: Balance | undefined;

  constructor(wallet: Wallet) {
    this.#wallet = wallet;
  }

  /** Shows what the wallet knows. It sends nothing. */
  async show(): Promise<void> {
    const known = await this.#wallet.knownBalance();
    draw({ ...this.#collected, ...known });
  }

  /** Collects deposits and refunds first. */
  async refresh(): Promise<void> {
    this.#collected = await this.#wallet.balance();
    await this.show();
  }
}

function draw(money: KnownBalance & Partial<Balance>): void {
  const total = dollars(money.balance + money.pending);
  const label = money.elsewhere > 0 && !money.current ? "Balance, at most" : "Balance";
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
