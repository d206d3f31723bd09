// The package, in a browser.

import { erase, exists } from "./browser-store.js";
import type { Thread } from "./link.js";
import { runOn } from "./wallet.js";

export type * from "./types.js";
export { WalletError } from "./types.js";
export type { Transport } from "./viem.js";
export { Wallet, dollars } from "./wallet.js";

function startWorker(): Thread {
  // Bundlers look for just this form.
  const worker = new Worker(new URL("./browser-worker.js", import.meta.url), { type: "module" });
  return {
    post: (message) => worker.postMessage(message),
    listen: (hear) => (worker.onmessage = ({ data }) => hear(data)),
    onFailure: (hear) => (worker.onerror = ({ message }) => (message ? hear(message) : hear("the wallet's worker could not be loaded", "load_failed"))),
    hold() {},
    stop: () => worker.terminate(),
  };
}

runOn({ storage: ({ storage = "quietmeter" }) => storage, exists, erase, startWorker });
