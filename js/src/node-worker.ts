// The script of Node.js's workers.

import { readFile } from "node:fs/promises";
import { parentPort } from "node:worker_threads";

import { openStore } from "./node-store.js";
import { serve } from "./worker.js";

serve({
  port: { post: (message) => parentPort!.postMessage(message), listen: (hear) => parentPort!.on("message", hear) },
  compile: async () => WebAssembly.compile(await readFile(new URL("./quietmeter_bg.wasm", import.meta.url))),
  openStore,
});
