// What a worker does: it runs one wallet, or makes another worker's proofs.

import { type Clock, type Outcome, surround } from "./host.js";
import { Link, type Port } from "./link.js";
import * as core from "./quietmeter.js";
import type { Change, Store } from "./store.js";
import { type Options, type Receipt, type Setup, WalletError, type WalletEvent } from "./types.js";

/** What differs between a browser's worker and Node.js's. */
export interface Ground {
  port: Port;
  clock: Clock;
  compile(): Promise<WebAssembly.Module>;
  openStore(storage: string, changed: () => void): Promise<Store>;
}

/** With a `setup` the wallet is made, and with `words` too it is recovered. */
export interface Opening {
  storage: string;
  checkedKeys: string[];
  options: Omit<Options, "storage" | "checkedKeys" | "onEvent">;
  setup?: Partial<Setup>;
  words?: string;
}

export interface Head {
  status: number;
  statusText: string;
  headers: [string, string][];
  bookmark: string | null;
  /** What a redirect's next request is known by, whatever its URL. */
  nextStep: string | null;
}

/** What a wallet's worker asks of the thread that has started it. */
export interface Owner {
  emit(event: WalletEvent): void;
  /** The wallet cannot go on. It has lost nothing, and can be opened again. */
  fail(cause: string): void;
  /** Has another worker do a task. */
  inProver(task: Uint8Array, key?: Uint8Array): Promise<Outcome>;
}

export type Work = ReturnType<typeof work>;

/** After so many milliseconds, the owner hears why nothing moves. */
const LOCK_NEWS = 5000;

/**
 * Has the wallet's work on its files done, one transaction at a time. One that fails is an error for that work alone,
 * as a failed write is on a disk, so answers go on and the next transaction tries the store again.
 */
function transactions(store: Store, owner: Owner): () => void {
  let [last, isWanted] = [Promise.resolve(), false];
  const complain = () => owner.emit({ type: "note", message: "waiting for another tab or process, which has locked the wallet" });

  async function transact(): Promise<void> {
    const timer = setTimeout(complain, LOCK_NEWS);
    const begin = () => {
      clearTimeout(timer);
      isWanted = false;
    };
    let [unwritten, hasTheLocks] = [undefined as Change[] | undefined, false];
    try {
      await store.exclusively(async (news, heldElsewhere) => {
        begin();
        const [changes, held] = core.transact(news, heldElsewhere) as [Change[], string[]];
        unwritten = changes;
        await store.hold(held);
        hasTheLocks = true;
        if (changes.length) await store.write(changes);
        if ([...news, ...changes].some(({ name }) => name === "state")) owner.emit({ type: "change" });
      });
    } catch (cause) {
      if (cause instanceof WebAssembly.RuntimeError) throw cause;
      if (unwritten) {
        store.forget(unwritten.map(({ name }) => name));
      } else {
        begin();
        core.doWithoutTheStore(String(cause));
      }
      return core.ended(hasTheLocks, String(cause));
    }
    core.ended(true);
  }

  return () => {
    if (isWanted) return;
    isWanted = true;
    last = last.then(transact);
    last.catch((cause) => owner.fail(String(cause)));
  };
}

function work(ground: Ground, owner: Owner) {
  let wallet: core.Wallet;
  const calls = new Map<number, core.Call>();
  const isLoaded = core.default({ module_or_path: ground.compile() }).catch((cause: unknown) => {
    throw new WalletError("load_failed", `the wallet's module could not be loaded: ${String(cause)}`);
  });

  return {
    async prove(task: Uint8Array, key?: Uint8Array): Promise<Outcome> {
      await isLoaded;
      return core.prove(task, key) as Outcome;
    },

    /** Returns the deployment's id. */
    async open(opening: Opening): Promise<string> {
      let wantStore = () => {};
      const [store] = await Promise.all([ground.openStore(opening.storage, () => wantStore()), isLoaded]);
      wantStore = transactions(store, owner);
      surround({ ...owner, clock: ground.clock, turn: core.turn, wantStore, storeId: store.id, checkedKeys: opening.checkedKeys });
      wallet = await core.Wallet.open(JSON.stringify(opening));
      return wallet.deployment();
    },

    command: async (command: object): Promise<unknown> => JSON.parse(await wallet.command(JSON.stringify(command))),

    /** Begins a call, and ends with its receipt, if it has one. */
    async begin(id: number, method: string, target: string, headers: [string, string][], body: Uint8Array, inherits: boolean, step?: string): Promise<Receipt | null> {
      const call = wallet.call(method, target, headers.flat(), body, inherits, step);
      calls.set(id, call);
      return JSON.parse(await call.receipt()) as Receipt | null;
    },

    head: async (id: number): Promise<Head> => JSON.parse(await calls.get(id)!.head()) as Head,

    piece: (id: number): Promise<Uint8Array | undefined> | undefined => calls.get(id)?.piece(),

    /** Stops the call, unless it has ended. */
    end(id: number, isLost: boolean): void {
      calls.get(id)?.stop(isLost);
      calls.delete(id);
    },
  };
}

export function serve(ground: Ground): void {
  const owner: Owner = {
    emit: (event) => void link.call("emit", event),
    fail: (cause) => void link.call("fail", cause),
    inProver: (task, key) => link.call("inProver", task, key),
  };
  const link = new Link<Owner>(ground.port, work(ground, owner));
}
