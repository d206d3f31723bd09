// What the page's host says about the provider, in provider.json.

import { WalletError } from "./quietmeter/browser.js";

export interface Site {
  /** With none, the user is asked for them, and for the deployment. */
  relays: string[];
  deployment?: string;
  /** Hashes of the proving keys that the host has checked. It supplies the code, so that needs no more trust. */
  checkedKeys?: string[];
  /** A command that pays in, for a trial cluster. `{code}` stands for the deposit code. */
  command?: string;
  /** The wallet's name in the browser's storage. */
  storage: string;
}

export async function readSite(): Promise<Site> {
  const reply = await fetch("provider.json", { cache: "no-cache" }).catch(() => undefined);
  if (!reply || reply.status >= 500) throw new WalletError("load_failed", "provider.json could not be fetched");
  const site = (await reply.json().catch((cause: unknown) => {
    throw new Error(`this site's provider.json cannot be read: ${String(cause)}`);
  })) as Partial<Site>;
  return { ...site, relays: site.relays ?? [], storage: site.deployment ? `quietmeter-${site.deployment}` : "quietmeter" };
}
