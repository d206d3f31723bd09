// anvil with a dollar token, and the official facilitator. Billing reaches both through one server, where tests watch it.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { after } from "node:test";

import { x402Facilitator } from "@x402/core/facilitator";
import { toFacilitatorEvmSigner } from "@x402/evm";
import { registerExactEvmScheme } from "@x402/evm/exact/facilitator";
import solc from "solc";
import { createWalletClient, getAddress, http, publicActions } from "viem";
import { mnemonicToAccount } from "viem/accounts";
import { foundry } from "viem/chains";

import { startNode } from "../viem/anvil.js";

export const NETWORK = "eip155:31337";
/** Those that anvil funds with gas. */
export const [operator, payer, payee, pauper] = [0, 1, 2, 3].map((addressIndex) =>
  mnemonicToAccount(`${"test ".repeat(11)}junk`, { addressIndex }),
);

const transport = http((await startNode()).transport.url, { timeout: 120_000 });
export const chain = createWalletClient({ account: operator, chain: foundry, transport, pollingInterval: 50, cacheTime: 0 }).extend(publicActions);
await chain.request({ method: "evm_setAutomine", params: [true] });

const sources = { token: { content: readFileSync("Token.sol", "utf8") } };
const settings = { viaIR: true, optimizer: { enabled: true }, outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } } };
const { abi, evm } = JSON.parse(solc.compile(JSON.stringify({ language: "Solidity", sources, settings }))).contracts.token.Token;
const hash = await chain.deployContract({ abi, bytecode: `0x${evm.bytecode.object}`, args: [payer.address] });
export const token = { abi, address: getAddress((await chain.waitForTransactionReceipt({ hash })).contractAddress) };

const facilitator = new x402Facilitator();
registerExactEvmScheme(facilitator, { signer: toFacilitatorEvmSigner({ ...chain, address: operator.address }), networks: NETWORK });

export const stage = {
  /** Whether a block is mined each time that billing asks for the newest. */
  mines: true,
  /**
   * Told of each step, such as `settle` and then `after settle`. If it throws, billing gets no answer.
   * @type {(step: string) => void | Promise<void>}
   */
  watch() {},
};

// Two transactions at once would have one nonce.
let settling = Promise.resolve();

/** @type {(step: string, body: object) => Promise<object>} */
async function answer(step, body) {
  if (step === "verify") return facilitator.verify(body.paymentPayload, body.paymentRequirements);
  if (step === "settle") return (settling = settling.catch(() => {}).then(() => facilitator.settle(body.paymentPayload, body.paymentRequirements)));
  if (step === "eth_blockNumber" && stage.mines) await chain.request({ method: "evm_mine" });
  return { jsonrpc: "2.0", id: body.id, result: await chain.request(body) };
}

const server = createServer(async (request, reply) => {
  try {
    const body = await json(request);
    const step = body.method ?? request.url.split("/").pop();
    await stage.watch(step);
    const result = await answer(step, body);
    await stage.watch(`after ${step}`);
    reply.end(JSON.stringify(result));
  } catch {
    reply.destroy();
  }
}).listen(0, "127.0.0.1");
await once(server, "listening");
after(() => server.close().closeAllConnections());
export const url = `http://127.0.0.1:${server.address().port}`;
