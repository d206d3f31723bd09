// It must compile: the package's types fit those of the clients.

import Anthropic from "@anthropic-ai/sdk";
import OpenAI from "openai";
import { Wallet } from "quietmeter";
import { createPublicClient } from "viem";

const wallet = await Wallet.open({ storage: "wallet" });
new OpenAI({ apiKey: "none", baseURL: `${wallet.baseURL}/v1`, fetch: wallet.fetch });
new Anthropic({ apiKey: "none", baseURL: wallet.baseURL, fetch: wallet.fetch });
export const block: bigint = await createPublicClient({ transport: wallet.transport("/rpc") }).getBlockNumber();
// @ts-expect-error A relay alone could make a deployment up.
await Wallet.create({ relays: [] });
