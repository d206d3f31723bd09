// The table of where the money went.

import { byId, make, onPress } from "./dom.js";
import { dollars, type Entry, type Wallet } from "./quietmeter/browser.js";

const ROWS = 100;
const NAMES: Record<Entry["kind"], string> = {
  deposit: "Paid in",
  call: "Call",
  fee: "Fees for upkeep",
  expired: "Expired",
  unresolved: "Reserve that expired",
  recovered: "Found again",
  other_copy: "Spent on another device",
  payout: "Paid out",
  lapsed: "Payout returned",
  carried_over: "Carried over",
  allowed: "Put into an allowance",
  recalled: "Taken by the allowance's owner",
  taken_back: "Back from an allowance",
};

type Line = Entry & { isGain: boolean; balance: number };

/** Each entry with the balance that it left, oldest first. */
export async function readHistory(wallet: Wallet): Promise<Line[]> {
  let balance = 0;
  return (await wallet.history()).map((entry) => {
    const isGain = ["deposit", "recovered", "lapsed", "carried_over", "taken_back"].includes(entry.kind);
    balance += isGain ? entry.amount : -entry.amount;
    return { ...entry, isGain, balance };
  });
}

/** One step of upkeep pays many small fees. */
function withFeesJoined(lines: Line[]): Line[] {
  const joined: Line[] = [];
  for (const line of lines) {
    const earlier = line.kind === "fee" && joined.at(-1)?.kind === "fee" ? joined.pop() : undefined;
    joined.push({ ...line, amount: line.amount + (earlier?.amount ?? 0) });
  }
  return joined;
}

export async function showHistory(wallet: Wallet, rows = ROWS): Promise<void> {
  // Until a recovery has ended, the deposits are there without what was spent of them.
  const { counted } = await wallet.knownBalance();
  const entries = counted ? withFeesJoined(await readHistory(wallet)) : [];
  byId("entries").replaceChildren(...entries.slice(-rows).reverse().map(row));
  byId("no-entries").textContent = counted ? "Nothing yet." : "Your money is still being looked for.";
  byId("no-entries").hidden = entries.length > 0;
  byId("more-entries").hidden = entries.length <= rows;
  onPress(byId("older"), () => showHistory(wallet, rows * 4));
}

function row({ isGain, ...entry }: Line): HTMLElement {
  const when = new Date(entry.at).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
  const what = entry.model ? `Answer from ${entry.model}` : NAMES[entry.kind];
  return make(
    "tr",
    "",
    make("td", "", what, make("small", "", when)),
    make("td", isGain ? "amount gain" : "amount", (isGain ? "+" : "−") + dollars(entry.amount)),
    make("td", "amount", dollars(entry.balance)),
  );
}
