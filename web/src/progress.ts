// The line that says what a long step is doing.

import { byId } from "./dom.js";
import type { WalletEvent } from "./quietmeter/browser.js";

type Progress = Extract<WalletEvent, { type: "progress" }>;

/** A shorter step is not shown, so that the page does not flicker. */
const SHOW_AFTER_MS = 250;
const STEPS: Record<Progress["step"], string> = {
  download: "Fetching the provider's keys",
  "check-key": "Checking that the provider's keys cannot reveal you. This is done once",
  prove: "Proving that you have a deposit",
  search: "Looking for your deposits",
  gather: "Fetching your money from other devices",
};

/** Steps that are under way. The newest is shown. */
const running = new Map<string, string>();

function draw(): void {
  const newest = [...running.values()].at(-1);
  byId("progress").hidden = newest === undefined;
  byId("step").textContent = newest ? `${newest}…` : "";
}

function set(step: string, text: string | undefined): void {
  if (text === undefined) running.delete(step);
  else running.set(step, text);
  if (byId("progress").hidden) setTimeout(draw, SHOW_AFTER_MS);
  else draw();
}

export function showProgress({ step, done, bytes }: Progress): void {
  const size = bytes ? ` (${(bytes / 1e6).toFixed(1)} MB)` : "";
  set(step, done ? undefined : STEPS[step] + size);
}

export async function during<T>(text: string, work: Promise<T>): Promise<T> {
  set(text, text);
  try {
    return await work;
  } catch (error) {
    running.clear();
    throw error;
  } finally {
    set(text, undefined);
  }
}
