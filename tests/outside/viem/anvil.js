// A real Ethereum node, which mines only when it is asked to.

import { createRequire } from "node:module";
import { arch, platform } from "node:process";

import { createPublicClient, http } from "viem";

import { start } from "../cluster.js";

/** @type {() => Promise<import("viem").PublicClient>} */
export async function startNode() {
  const build = `@foundry-rs/anvil-${platform}-${arch.replace("x64", "amd64")}/package.json`;
  const anvil = createRequire(import.meta.url).resolve(build).replace("package.json", "bin/anvil");
  const [, address] = await start(anvil, ["--host", "127.0.0.1", "--port", "0", "--no-mining"], /^Listening on (.*)/);
  return createPublicClient({ transport: http(`http://${address}`), cacheTime: 0 });
}
