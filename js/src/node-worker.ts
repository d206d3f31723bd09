// The script of Node.js's workers.

import { readFile } from "node:fs/promises";
import { uptime } from "node:os";
import { parentPort } from "node:worker_threads";

import { openStore } from "./node-store.js";
import { serve } from "./worker.js";

// Only Linux has one.
const bootId = await readFile("/proc/sys/kernel/random/boot_id", "utf8").then((it) => it.trim(), () => undefined);

serve({
  port: { post: (message) => parentPort!.postMessage(message), listen: (hear) => parentPort!.on("message", hear) },
  clock: bootId ? { bootId, now: () => uptime() * 1000 } : Date,
  compile: async () => WebAssembly.compile(await readFile(new URL("./quietmeter_bg.wasm", import.meta.url))),
  openStore,
});
