// A transport in the shape that viem takes, without depending on it.

import { WalletError } from "./types.js";

/** viem gives each method's result its own type, which only `any` satisfies. */
// eslint-disable-next-line @typescript-eslint/no-explicit-any
type Request = (call: { method: string; params?: unknown }) => Promise<any>;

export type Transport = () => {
  config: { key: string; name: string; type: "quietmeter"; request: Request; retryCount: number };
  request: Request;
};

interface Reply {
  result?: unknown;
  error?: { code: number | string; message: string; data?: unknown };
}

/** It repeats nothing: the wallet has done so already wherever that costs nothing. */
export function transport(pay: typeof fetch, path: string): Transport {
  const request: Request = async ({ method, params }) => {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
    const response = await pay(path, { method: "POST", headers: { "content-type": "application/json" }, body });
    const { result, error } = (await response.json()) as Reply;
    if (!error && response.ok) return result;
    // viem reads a node's code and data, as of a revert, from the error itself.
    if (typeof error?.code === "number") throw Object.assign(new Error(error.message), { code: error.code, data: error.data });
    throw new WalletError(error?.code ?? "backend_failed", error?.message ?? `the node answered ${response.status}`);
  };
  return () => ({ config: { key: "quietmeter", name: "Quietmeter", type: "quietmeter", request, retryCount: 0 }, request });
}
