// The script of a browser's workers.

import { openStore } from "./browser-store.js";
import { serve } from "./worker.js";

serve({
  port: { post: (message) => self.postMessage(message), listen: (hear) => (self.onmessage = ({ data }) => hear(data)) },
  clock: Date,
  compile: () => WebAssembly.compileStreaming(fetch(new URL("./quietmeter_bg.wasm", import.meta.url))),
  openStore,
});
