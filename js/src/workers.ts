// A wallet's two workers. One runs it, and the other makes the proofs that take seconds, so that answers go on.

import { Link, type Thread } from "./link.js";
import { WalletError, type WalletEvent } from "./types.js";
import type { Owner, Work } from "./worker.js";

/** Closing the link stops both. */
export function startWorkers(start: () => Thread, emit: (event: WalletEvent) => void): Link<Work> {
  const [first, second] = [start(), start()];
  // A proof that no call waits for must not keep a program from ending.
  const prover = new Link<Work>({ ...second, hold() {} });
  second.hold(false);
  const owner: Owner = {
    emit,
    fail: (cause) => void link.close(new WalletError("wallet_failed", cause)),
    inProver: (task, key) => prover.call("prove", task, key),
  };
  const link = new Link<Work>({ ...first, stop: () => Promise.all([first.stop(), second.stop()]) }, owner);
  return link;
}
