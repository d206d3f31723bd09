// A wallet's files in IndexedDB, shared among tabs by Web Locks.
//
// The database is a log of changes under rising keys, so a tab reads only what is new to it. A change that replaces
// a file deletes that file's earlier ones.

import type { Change, Store } from "./store.js";
import { WalletError } from "./types.js";

const FORMAT = 1;
const [LOG, BY_NAME] = ["changes", "name"];
/** The files that the wallet fetches or works out again if they are missing. */
const CACHES = /^(proving-key|bridge-key|code-cache|tree-proof)/;

const lockName = (database: string, name: string): string => `quietmeter ${JSON.stringify(database)} ${name}`;

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("the database cannot be read"));
  });
}

/** The name that the index has for a change, which is there even if the change cannot be read. */
async function nameAt(log: IDBObjectStore, key: number): Promise<string> {
  const request = log.index(BY_NAME).openKeyCursor();
  for (let cursor; (cursor = await result(request)); cursor.continue()) if (cursor.primaryKey === key) return cursor.key as string;
  return "";
}

/** A browser keeps a large value in a file of its own, which can be damaged alone. A cache then counts as gone. */
async function read(log: IDBObjectStore, key: number): Promise<Change> {
  const request = log.get(key) as IDBRequest<Change | null>;
  // It would abort the other reads.
  request.addEventListener("error", (event) => event.preventDefault());
  const change = await result(request).catch(() => null);
  if (change) return change;
  const name = await nameAt(log, key);
  if (CACHES.test(name)) return { name, offset: 0 };
  throw new Error(`the file "${name}" cannot be read: ${request.error?.message ?? "it is damaged"}`);
}

function connect(name: string): Promise<IDBDatabase> {
  const request = indexedDB.open(name, FORMAT);
  request.onupgradeneeded = () => request.result.createObjectStore(LOG, { autoIncrement: true }).createIndex(BY_NAME, "name");
  return result(request);
}

/** Waits for a lock, and returns what frees it. */
function take(name: string, mode: LockMode): Promise<() => void> {
  return new Promise((taken, reject) => {
    navigator.locks.request(name, { mode }, () => new Promise<void>((free) => taken(free))).catch(reject);
  });
}

export async function exists(name: string): Promise<boolean> {
  const database = await connect(name);
  const count = result(database.transaction(LOG).objectStore(LOG).index(BY_NAME).count("wallet"));
  return (await count.finally(() => database.close())) > 0;
}

export async function erase(name: string): Promise<void> {
  // A worker that has just been stopped takes a moment to lose its locks.
  const signal = AbortSignal.timeout(3000);
  try {
    await navigator.locks.request(lockName(name, "open"), { signal }, () => result(indexedDB.deleteDatabase(name)));
  } catch (cause) {
    throw cause === signal.reason ? new WalletError("in_use", "the wallet is open, in this tab or another") : cause;
  }
}

/** `changed` hears when another tab has written, or the site's data has been cleared. */
export async function openStore(name: string, changed: () => void): Promise<Store> {
  await take(lockName(name, "open"), "shared");
  const others = new BroadcastChannel(lockName(name, "news"));
  others.onmessage = changed;
  const [held, prefix] = [new Map<string, () => void>(), lockName(name, "file ")];
  const forgotten = new Set<string>();
  const known = new Set<string>();
  let [seen, identity] = [0, ""];
  let database: IDBDatabase;
  let line: "open" | "closed" | "gone";

  function use(connection: IDBDatabase): void {
    [database, line] = [connection, "open"];
    connection.onclose = connection.onversionchange = () => {
      connection.close();
      line = "closed";
      changed();
    };
  }
  use(await connect(name));

  function note(changes: Change[]): void {
    for (const change of changes) {
      known.add(change.name);
      if (change.name === "wallet") identity = String(change.bytes);
    }
  }

  /** A browser closes the database when its disk fails, and also when it is cleared. Only the same wallet goes on. */
  async function reconnect(): Promise<void> {
    const connection = await connect(name);
    try {
      const found = await result(connection.transaction(LOG).objectStore(LOG).index(BY_NAME).get("wallet") as IDBRequest<Change | undefined>);
      if (String(found?.bytes) === identity) use(connection);
      else line = "gone";
    } finally {
      if (line !== "open") connection.close();
    }
    // Changes that were not synced may be lost, and their keys given out again.
    seen = 0;
    known.forEach((it) => forgotten.add(it));
  }

  async function news(): Promise<Change[]> {
    if (line === "closed") await reconnect();
    if (line === "gone") throw new Error("the wallet's storage has been cleared or replaced, so it must be opened again");
    const log = database.transaction(LOG).objectStore(LOG);
    const lists = [log.getAllKeys(IDBKeyRange.lowerBound(seen, true)), ...[...forgotten].map((it) => log.index(BY_NAME).getAllKeys(it))];
    const keys = [...new Set((await Promise.all(lists.map(result))).flat() as number[])].sort((one, other) => one - other);
    const changes = await Promise.all(keys.map((key) => read(log, key)));
    const undone = [...forgotten].map((it) => ({ name: it, offset: 0 }));
    seen = Math.max(seen, keys.at(-1) ?? 0);
    forgotten.clear();
    note(changes);
    return [...undone, ...changes];
  }

  async function heldElsewhere(): Promise<string[]> {
    const names = ((await navigator.locks.query()).held ?? []).map((lock) => lock.name ?? "");
    return names.filter((it) => it.startsWith(prefix)).map((it) => it.slice(prefix.length)).filter((it) => !held.has(it));
  }

  return {
    id: name,

    async exclusively(work) {
      await navigator.locks.request(lockName(name, "store"), async () => {
        // News is told only once, so nothing that can fail may follow it.
        const elsewhere = await heldElsewhere();
        await work(await news(), elsewhere);
      });
    },

    async write(changes) {
      const durability = changes.some((it) => it.isSynced) ? "strict" : "relaxed";
      const transaction = database.transaction(LOG, "readwrite", { durability });
      const log = transaction.objectStore(LOG);
      let newest = seen;
      for (const change of changes) {
        if (change.offset === 0) {
          const earlier = log.index(BY_NAME).getAllKeys(change.name);
          earlier.onsuccess = () => earlier.result.forEach((key) => log.delete(key));
        }
        const added = log.add(change);
        added.onsuccess = () => (newest = added.result as number);
      }
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => reject(transaction.error ?? new Error("the database cannot be written"));
      });
      // The keys of a transaction that fails are given out again.
      seen = newest;
      note(changes);
      if (durability === "strict") others.postMessage(null);
    },

    forget: (names) => names.forEach((it) => forgotten.add(it)),

    async hold(names) {
      for (const [file, free] of held) if (!names.includes(file) && held.delete(file)) free();
      for (const file of names) if (!held.has(file)) held.set(file, await take(prefix + file, "exclusive"));
    },
  };
}
