// A transport in the shape that viem takes, which only its users need to have.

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

/** Throws a node's error as viem's own transports do. viem tells a forgotten filter, for one, by the error's class. */
async function refuse(body: Parameters<Request>[0], error: { code: number; message: string }, url: string): Promise<never> {
  let viem: typeof import("viem");
  // Bundlers take an import for optional only in a `try`.
  try {
    viem = await import("viem");
  } catch {
    // A page with no bundler may have no module of this name. viem still reads the code and the data, as of a revert.
    throw Object.assign(new Error(), error, { details: error.message });
  }
  const request = () => Promise.reject(new viem.RpcRequestError({ body, error, url }));
  return viem.custom({ request }, { retryCount: 0 })({}).request(body);
}

/** It repeats nothing: the wallet has done so already wherever that costs nothing. */
export function transport(pay: typeof fetch, path: string): Transport {
  const request: Request = async ({ method, params }) => {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
    const response = await pay(path, { method: "POST", headers: { "content-type": "application/json" }, body });
    const { result, error } = (await response.json()) as Reply;
    if (!error && response.ok) return result;
    if (typeof error?.code === "number") return refuse({ method, params }, { ...error, code: error.code }, path);
    throw new WalletError(error?.code ?? "backend_failed", error?.message ?? `the node answered ${response.status}`);
  };
  return () => ({ config: { key: "quietmeter", name: "Quietmeter", type: "quietmeter", request, retryCount: 0 }, request });
}
