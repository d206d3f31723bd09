// The wallet as programs see it. All of its work is done in a worker.

import { BASE_URL, type Call, isForTheProvider, pay } from "./fetch.js";
import type { Link, Thread } from "./link.js";
import { following } from "./redirects.js";
import type { Balance, DepositCode, Entry, KnownBalance, Model, Options, Place, Price, Quote, Receipt, Setup, Status, Step, WalletEvent } from "./types.js";
import { WalletError } from "./types.js";
import { type Transport, transport } from "./viem.js";
import type { Work } from "./worker.js";
import { startWorkers } from "./workers.js";

/** With a hash of the whole price table that it is from. */
type ListedPrice = Price & { table: string };

/** What differs between a page and a Node.js program. */
export interface Platform {
  storage(place: Place): string;
  exists(storage: string): Promise<boolean>;
  erase(storage: string): Promise<void>;
  startWorker(): Thread;
}

let platform: Platform;

export function runOn(own: Platform): void {
  platform = own;
}

/** Writes nano-dollars as "$0.000123", with all the digits that they have and at least two. */
export function dollars(nanos: number): string {
  const digits = Math.abs(Math.round(nanos)).toString().padStart(10, "0");
  return `${nanos < 0 ? "-" : ""}$${digits.slice(0, -9)}.${digits.slice(-9).replace(/0{1,7}$/, "")}`;
}

function emitter({ onEvent }: Options): (event: WalletEvent) => void {
  return (event) => onEvent && queueMicrotask(() => onEvent(event));
}

function during<T>(step: Step, emit: (event: WalletEvent) => void, work: Promise<T>): Promise<T> {
  emit({ type: "progress", step, done: false });
  return work.finally(() => emit({ type: "progress", step, done: true }));
}

/** An open wallet. Any number of tabs or processes may share one, and any may be killed without losing money. */
export class Wallet {
  /** For the clients that are given {@link fetch}. OpenAI's wants "/v1" after it. */
  readonly baseURL = BASE_URL;
  readonly #calls = new WeakMap<Response, Call>();
  readonly #storage: string;
  readonly #link: Link<Work>;
  readonly #emit: (event: WalletEvent) => void;

  /** @param deployment The id to compare with other users'. */
  private constructor(readonly deployment: string, storage: string, link: Link<Work>, emit: (event: WalletEvent) => void) {
    [this.#storage, this.#link, this.#emit] = [storage, link, emit];
  }

  static async exists(place: Place = {}): Promise<boolean> {
    return platform.exists(platform.storage(place));
  }

  /** Deletes a wallet that nobody has open. Only its words can reach its money then. */
  static async erase(place: Place = {}): Promise<void> {
    return platform.erase(platform.storage(place));
  }

  /** Makes a wallet. Have its owner write down its {@link words} before paying in, since a browser may clear its storage. */
  static create(options: Setup & Options): Promise<Wallet> {
    return Wallet.#start(options, true);
  }

  /** Makes one more device of the wallet that has these words, and finds its money. */
  static async recover({ words, ...options }: Setup & Options & { words: string }): Promise<Wallet> {
    return during("search", emitter(options), Wallet.#start(options, true, words ?? ""));
  }

  static open(options: Options = {}): Promise<Wallet> {
    return Wallet.#start(options, false);
  }

  static async #start(all: Options & Partial<Setup>, isNew: boolean, words?: string): Promise<Wallet> {
    const { storage: place, onEvent, checkedKeys = [], relays, deployment, onlyTheseRelays, near, ...options } = all;
    const storage = platform.storage({ storage: place });
    // JSON would turn a cap that is no number into none.
    if (![options.maxCall, options.maxDay].every((cap) => cap === undefined || Number.isInteger(cap))) {
      throw new WalletError("invalid_request", "a cap must be a whole number of nano-dollars");
    }
    const setup = isNew ? { relays, deployment, onlyTheseRelays, near } : undefined;
    const emit = emitter({ onEvent });
    const link = startWorkers(() => platform.startWorker(), emit);
    try {
      const opening = { storage, checkedKeys, options, setup, words };
      return new Wallet(await link.call("open", opening), storage, link, emit);
    } catch (cause) {
      await link.close(cause as WalletError);
      throw cause;
    }
  }

  /**
   * Sends a request to the provider, and pays for it. It takes a bare path too, and ignores a URL's host.
   * The wallet's own refusals come as replies with a JSON error, such as 402 for lack of funds.
   * A URL of another scheme than HTTP's, such as `data:`, is left to the real `fetch`.
   */
  readonly fetch: typeof fetch = async (input, init) => {
    if (!isForTheProvider(input)) return fetch(input, init);
    const request = new Request(input instanceof Request ? input : new URL(input, BASE_URL), init);
    // Node.js stops telling a request's own signal once that request has been collected.
    const signal = init?.signal ?? (input instanceof Request ? input.signal : undefined);
    const send = async (step: Request, name?: string) => {
      const [paid, path] = [await pay(this.#link, this.#storage, step, signal, name), new URL(step.url).pathname];
      paid.receipt.then((receipt) => receipt && this.#emit({ type: "receipt", path, receipt }), () => {});
      return paid;
    };
    const call = await following(request, send, signal);
    this.#calls.set(call.response, call);
    return call.response;
  };

  /** What a reply of {@link fetch} has cost with the redirects before it, once its body has been read or cancelled. */
  async receipt(response: Response): Promise<Receipt> {
    const receipt = await this.#calls.get(response)?.receipt;
    if (receipt) return receipt;
    throw new WalletError("no_receipt", "that call was free or refused, or its refund is late. The history gets every charge");
  }

  /** What {@link resume} needs, if the reply is a model's stream. Whoever has it can read that answer. */
  bookmark(response: Response): string | undefined {
    return this.#calls.get(response)?.bookmark ?? undefined;
  }

  /**
   * Gets a stream again from its first byte, at no further cost, for as long as its gateway keeps it.
   * The reply has a new bookmark and no receipt. Its charge reaches the history with the next {@link balance}.
   */
  async resume(bookmark: string, { signal }: { signal?: AbortSignal } = {}): Promise<Response> {
    const response = await this.fetch("/quietmeter/bookmark", { method: "POST", body: bookmark, signal });
    if (response.ok) return response;
    const { error } = (await response.json()) as { error: { code: string; message: string } };
    throw new WalletError(error.code, error.message);
  }

  /** For viem's clients, on the provider's route for JSON-RPC. */
  transport(path: string): Transport {
    return transport(this.fetch, path);
  }

  /** The 24 words that recover the wallet. Whoever has them can spend it all. */
  words(): Promise<string> {
    return this.#command("words");
  }

  /**
   * A code that has never been funded, for the provider's billing. With `reuse` it is the last one again, if no payment
   * of that has been seen and half of its life is left. A wallet has only so many unpaid codes, and searches for each.
   */
  depositCode({ reuse = false }: { reuse?: boolean } = {}): Promise<DepositCode> {
    return this.#command("depositCode", { reuse });
  }

  /** Where a gift is claimed, or a deposit code is paid by x402, if the provider has such a place. It sees your address. */
  billingURL(): Promise<string | null> {
    return this.#command("billingUrl");
  }

  /** Collects waiting deposits and refunds, and adds up. */
  balance(): Promise<Balance> {
    return this.#command("balance");
  }

  /** The figures that calls change, as any tab or process last saved them. It sends nothing. */
  knownBalance(): Promise<KnownBalance> {
    return this.#command("knownBalance");
  }

  /** What the provider charges for each of the wallet's own calls, and adds to each other. */
  baseFee(): Promise<number> {
    return this.#command("baseFee");
  }

  /** Takes over the money that other devices hold, for some dozens of base fees each. The provider can link their last calls. */
  async gather(): Promise<void> {
    await during("gather", this.#emit, this.#command("gather"));
  }

  /** Every deposit, charge and fee, oldest first. It sends nothing. */
  history(): Promise<Entry[]> {
    return this.#command("history");
  }

  /** Those that the signed prices name. */
  models(): Promise<Model[]> {
    return this.#command("models");
  }

  /**
   * Calls are refused after a steep rise, until the prices are accepted. To do that, show the owner this list, and give
   * it as `accept`. That fails with "price_rise" if they have changed since. `true` accepts whatever they are now.
   */
  async prices({ accept = false }: { accept?: boolean | ListedPrice[] } = {}): Promise<ListedPrice[]> {
    const shown = Array.isArray(accept) ? (accept[0]?.table ?? "") : null;
    const [lines, table] = await this.#command<[Price[], string]>("prices", { accept: accept === true, shown });
    if ((shown ?? table) === table) return lines.map((line) => ({ ...line, table }));
    throw new WalletError("price_rise", "the prices have changed again, so none was accepted");
  }

  /** What a POST of this JSON could cost. It needs no funds. */
  quote(path: string, body: unknown): Promise<Quote> {
    return this.#command("quote", { path, body: JSON.stringify(body) });
  }

  /** How calls travel now. It sends nothing. */
  status(): Promise<Status> {
    return this.#command("status");
  }

  /** Consents to some of {@link Status.offeredRelays}. */
  async acceptRelays(urls: string[]): Promise<void> {
    await this.#command("acceptRelays", { urls });
  }

  /** Stops its calls, waits a moment for their refunds, and ends its workers. */
  async close(): Promise<void> {
    await this.#command("close").catch(() => {});
    await this.#link.close(new WalletError("closed", "the wallet has been closed"));
  }

  #command<T>(name: string, fields: object = {}): Promise<T> {
    return this.#link.call("command", { name, ...fields }) as Promise<T>;
  }
}
