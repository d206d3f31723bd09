// The package, in Node.js.

import { resolve } from "node:path";
import { Worker } from "node:worker_threads";

import type { Thread } from "./link.js";
import { erase, exists } from "./node-store.js";
import { type Place, WalletError } from "./types.js";
import { runOn } from "./wallet.js";

export type * from "./types.js";
export { WalletError } from "./types.js";
export type { Transport } from "./viem.js";
export { Wallet, dollars } from "./wallet.js";

function startWorker(): Thread {
  // A worker refuses some of the options that its program may have, such as `--input-type`.
  const worker = new Worker(new URL("./node-worker.js", import.meta.url), { execArgv: [] });
  return {
    post: (message) => worker.postMessage(message),
    listen: (hear) => worker.on("message", hear),
    onFailure: (hear) => worker.on("error", (cause) => hear(String(cause))),
    hold: (isHeld) => (isHeld ? worker.ref() : worker.unref()),
    stop: () => worker.terminate(),
  };
}

function storage(place: Place): string {
  if (!place.storage) throw new WalletError("invalid_request", "name the wallet's directory as `storage`");
  return resolve(place.storage);
}

runOn({ storage, exists, erase, startWorker });
