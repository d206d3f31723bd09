// What the package takes and gives. All amounts are nano-dollars.

/** Where a wallet is kept. */
export interface Place {
  /** In a browser the name of a database, "quietmeter" by default. In Node.js a directory, which must be given. */
  storage?: string;
}

/** The owner's choices, which last until the wallet is closed. */
export interface Options extends Place {
  /** The most that one call may be charged. */
  maxCall?: number;
  /** No call is made that could take the charges of a day in UTC above this, over all tabs. */
  maxDay?: number;
  /** Fields of a model request to send besides those that the wallet knows to be harmless. */
  allowFields?: string[];
  /** Headers to let through on routes that list them, though they can tag a caller. */
  allowHeaders?: string[];
  /** Removes the fields that the wallet does not know, in place of refusing their request. */
  dropUnknownFields?: boolean;
  /** Gives all calls one prompt cache, in place of one for each conversation. The provider can link them. */
  shareCache?: boolean;
  /** The SHA-256, in hex, of each proving key that `quietmeter wallet` has checked. The wallet checks any other. */
  checkedKeys?: string[];
  onEvent?: (event: WalletEvent) => void;
}

/** How a new wallet finds its provider. */
export interface Setup {
  /** URLs of relays. They introduce the deployment, whose listed relays are used from then on. */
  relays: string[];
  /** The deployment's id, from the provider. A relay could otherwise make a deployment up. */
  deployment: string;
  /** Uses these very relays, in place of the listed ones. */
  onlyTheseRelays?: boolean;
  /** Prefers the nearest relays, which is quicker and shows the provider your region. */
  near?: boolean;
}

/** The steps that can take seconds. */
export type Step = "download" | "check-key" | "prove" | "search" | "gather";

export type WalletEvent =
  /** A step has begun or ended. A download also says how many bytes have come. */
  | { type: "progress"; step: Step; done: boolean; bytes?: number }
  /** A sentence about slow work or anything odd. */
  | { type: "note"; message: string }
  | { type: "receipt"; path: string; receipt: Receipt }
  /** This tab or another has saved something, so the history may have changed. */
  | { type: "change" };

/** What a call cost. */
export interface Receipt {
  reserve: number;
  charge: number;
  /** What is left, with the reserves of other calls under way. */
  balance: number;
  /** The backend had not counted all that was charged for. */
  estimated: boolean;
  inputTokens: number | null;
  outputTokens: number | null;
}

export interface Balance {
  balance: number;
  /** The part of that which other devices hold. Unless the balance is `collected`, they may have spent some. */
  elsewhere: number;
  /** The reserves of open calls. */
  pending: number;
  /** What is left in allowances, at most. */
  allowed: number;
  withdrawn: number;
  expired: number;
  /** When some credit expires unless a device runs before then, in seconds of Unix time. */
  expiresAt: number | null;
  /** False if the provider could not be asked, or another device's money was not counted. */
  collected: boolean;
  /** Also false while another tab or process has money, or if this one has lately paid. A copy of the storage may have spent that. */
  current: boolean;
}

export interface KnownBalance extends Pick<Balance, "balance" | "elsewhere" | "pending"> {
  /** False until a recovery has found the money, which `balance()` goes on with. Show no figure until then. */
  counted: boolean;
  /** What the wallet has paid for its own upkeep, since this tab or process opened it. */
  fees: number;
}

/** One line of the history. */
export interface Entry {
  /** Milliseconds of Unix time. */
  at: number;
  /** A deposit and money that is "recovered", "lapsed", "carried_over" or "taken_back" add to the balance. All else takes from it. */
  kind: "deposit" | "call" | "fee" | "expired" | "unresolved" | "recovered" | "other_copy" | "payout" | "lapsed" | "carried_over" | "allowed" | "recalled" | "taken_back";
  amount: number;
  /** What a fee paid for. */
  purpose?: string;
  path?: string;
  model?: string;
  estimated?: boolean;
  inputTokens?: number;
  outputTokens?: number;
}

/** A model that is sold by the token. */
export interface Model {
  name: string;
  /** For a million tokens of a short prompt. */
  input: number;
  /** For a million tokens of its answer. */
  output: number;
}

export interface Price {
  name: string;
  amount: number;
  /** What the owner had accepted, unless the line is new. */
  accepted: number | null;
}

export interface Quote {
  /** The most that the request can be charged. */
  price: number;
  /** What is set aside while it runs. */
  reserve: number;
}

export interface Relay {
  url: string;
  /** Null if it is not on the provider's list. */
  operator: string | null;
  runByProvider: boolean;
}

/** How calls travel. */
export interface Status {
  deployment: string;
  provider: { name?: string | null; checkout?: string | null };
  relays: Relay[];
  /** Those that the provider has listed since. None is used until it is accepted. */
  offeredRelays: Relay[];
  providerSeesAddress: boolean;
}

export interface DepositCode {
  code: string;
  /** The provider's link for paying in, with the code in it. */
  checkout: string | null;
  /** How long credit lasts unused. An open wallet renews what is past half of that. */
  lifetimeMs: number;
}

/** Its code is one of the proxy's, or "no_wallet", "wallet_exists", "bad_words", "in_use", "closed", or "load_failed" if the package's own files did not come. */
export class WalletError extends Error {
  override name = "WalletError";

  constructor(readonly code: string, message: string) {
    super(message);
  }
}
