// The balance in the header.

import { byId } from "./dom.js";
import { readHistory } from "./history.js";
import { type Balance, dollars, type Wallet } from "./quietmeter/browser.js";

export class Funds {
  readonly #wallet: Wallet;

  constructor(wallet: Wallet) {
    this.#wallet = wallet;
  }

  /** Shows what the wallet knows. It sends nothing. */
  async show(): Promise<void> {
    draw((await readHistory(this.#wallet)).at(-1)?.balance ?? 0);
  }

  /** Collects deposits and refunds first. */
  async refresh(): Promise<Balance> {
    const balance = await this.#wallet.balance();
    draw(balance.balance);
    byId("funds-label").textContent = balance.elsewhere > 0 && !balance.current ? "Balance, at most" : "Balance";
    return balance;
  }
}

function draw(nanos: number): void {
  byId("balance").textContent = dollars(nanos);
}
