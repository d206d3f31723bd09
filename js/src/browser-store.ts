// A wallet's files in IndexedDB, shared among tabs by Web Locks.
//
// The database is a log of changes under rising keys, so a tab reads only what is new to it. A change that replaces
// a file deletes that file's earlier ones.

import type { Change, Store } from "./store.js";
import { WalletError } from "./types.js";

const FORMAT = 1;
const [LOG, BY_NAME] = ["changes", "name"];

const lockName = (database: string, name: string): string => `quietmeter ${JSON.stringify(database)} ${name}`;

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("the database cannot be read"));
  });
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
  const [database, others] = [await connect(name), new BroadcastChannel(lockName(name, "news"))];
  others.onmessage = database.onclose = changed;
  database.onversionchange = () => {
    database.close();
    changed();
  };
  const [held, prefix] = [new Map<string, () => void>(), lockName(name, "file ")];
  let seen: IDBValidKey = 0;

  async function news(): Promise<Change[]> {
    const [log, unseen] = [database.transaction(LOG).objectStore(LOG), IDBKeyRange.lowerBound(seen, true)];
    const [keys, changes] = await Promise.all([result(log.getAllKeys(unseen)), result(log.getAll(unseen))]);
    seen = keys.at(-1) ?? seen;
    return changes as Change[];
  }

  async function heldElsewhere(): Promise<string[]> {
    const names = ((await navigator.locks.query()).held ?? []).map((lock) => lock.name ?? "");
    return names.filter((it) => it.startsWith(prefix)).map((it) => it.slice(prefix.length)).filter((it) => !held.has(it));
  }

  return {
    id: name,

    async exclusively(work) {
      await navigator.locks.request(lockName(name, "store"), async () => work(...(await Promise.all([news(), heldElsewhere()]))));
    },

    async write(changes) {
      const durability = changes.some((it) => it.isSynced) ? "strict" : "relaxed";
      const transaction = database.transaction(LOG, "readwrite", { durability });
      const log = transaction.objectStore(LOG);
      for (const change of changes) {
        if (change.offset === 0) {
          const earlier = log.index(BY_NAME).getAllKeys(change.name);
          earlier.onsuccess = () => earlier.result.forEach((key) => log.delete(key));
        }
        const added = log.add(change);
        added.onsuccess = () => (seen = added.result);
      }
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => reject(transaction.error ?? new Error("the database cannot be written"));
      });
      if (durability === "strict") others.postMessage(null);
    },

    async hold(names) {
      for (const [file, free] of held) if (!names.includes(file) && held.delete(file)) free();
      for (const file of names) if (!held.has(file)) held.set(file, await take(prefix + file, "exclusive"));
    },
  };
}
