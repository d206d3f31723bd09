// Calling functions in another thread.

import { WalletError } from "./types.js";

/** One end of a worker's channel. */
export interface Port {
  post(message: unknown): void;
  listen(hear: (message: unknown) => void): void;
}

/** The end that has started the worker. */
export interface Thread extends Port {
  onFailure(hear: (cause: string, code?: string) => void): void;
  /** Whether it keeps a Node.js process from ending. */
  hold(isHeld: boolean): void;
  stop(): unknown;
}

type Functions<T> = { [Name in keyof T]: (...words: never[]) => unknown };
interface Failure {
  code?: unknown;
  message?: string;
}
type Message =
  | { id: number; name: string; words: never[] }
  | { id: number; value: unknown }
  | { id: number; failure: Failure };

/** Offers `own` functions to the other end, and calls those of `Theirs`. */
export class Link<Theirs extends Functions<Theirs>> {
  readonly #waiting = new Map<number, [(value: never) => void, (cause: WalletError) => void]>();
  #count = 0;
  #end?: WalletError;

  constructor(private readonly port: Port | Thread, private readonly own: object = {}) {
    port.listen((message) => void this.#hear(message as Message));
    if ("onFailure" in port) port.onFailure((cause, code = "wallet_failed") => void this.close(new WalletError(code, cause)));
  }

  call<Name extends keyof Theirs>(name: Name, ...words: Parameters<Theirs[Name]>): Promise<Awaited<ReturnType<Theirs[Name]>>> {
    return new Promise((resolve, reject) => {
      if (this.#end) throw this.#end;
      this.port.post({ id: ++this.#count, name, words });
      this.#waiting.set(this.#count, [resolve, reject]);
      this.#hold();
    });
  }

  /** Fails every call from now on, and stops the worker if this end has started it. */
  async close(cause: WalletError): Promise<void> {
    this.#end ??= cause;
    for (const [, reject] of this.#waiting.values()) reject(cause);
    this.#waiting.clear();
    if ("stop" in this.port) await this.port.stop();
  }

  #hold(): void {
    if ("hold" in this.port) this.port.hold(this.#waiting.size > 0);
  }

  async #hear(message: Message): Promise<void> {
    const { id } = message;
    if (this.#end) return;
    if ("name" in message) {
      const own = this.own as Record<string, (...words: never[]) => unknown>;
      try {
        this.port.post({ id, value: await own[message.name](...message.words) });
      } catch (cause) {
        const { code, message = String(cause) } = cause as Failure;
        this.port.post({ id, failure: { code, message } });
      }
      return;
    }
    const [resolve, reject] = this.#waiting.get(id) ?? [];
    this.#waiting.delete(id);
    this.#hold();
    if ("value" in message) return resolve?.(message.value as never);
    const { code, message: said = "" } = message.failure;
    reject?.(new WalletError(typeof code === "string" ? code : "wallet_failed", said));
  }
}
