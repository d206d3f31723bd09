// A wallet's workers. One runs it, and others make the proofs that take seconds, so that answers go on.

import type { Outcome } from "./host.js";
import { Link, type Thread } from "./link.js";
import { WalletError, type WalletEvent } from "./types.js";
import type { Owner, Work } from "./worker.js";

/** The first call after a deposit or a change of key waits for two proofs. */
const PROVERS = 2;
/** A change of key brings four parts to check. The further workers end with their part, which frees their memory. */
const CHECKERS = 4;

/** Closing the link stops them all. */
export function startWorkers(start: () => Thread, emit: (event: WalletEvent) => void): Link<Work> {
  const [own, provers] = [start(), [] as { thread: Thread; link: Link<Work>; tasks: number }[]];

  async function inProver(task: Uint8Array, key?: Uint8Array): Promise<Outcome> {
    if (provers.length < (key ? CHECKERS : PROVERS) && provers.every(({ tasks }) => tasks > 0)) {
      const thread = start();
      provers.push({ thread, link: new Link({ ...thread, hold() {} }), tasks: 0 });
      // A proof that no call waits for must not keep a program from ending.
      thread.hold(false);
    }
    const prover = provers.slice(0, key ? CHECKERS : PROVERS).reduce((best, other) => (other.tasks < best.tasks ? other : best));
    prover.tasks++;
    try {
      return await prover.link.call("prove", task, key);
    } catch (cause) {
      // It has died or could not be loaded, so the next task starts another.
      if (provers.includes(prover)) provers.splice(provers.indexOf(prover), 1);
      await prover.link.close(cause as WalletError);
      throw cause;
    } finally {
      const place = provers.indexOf(prover);
      if (--prover.tasks === 0 && place >= PROVERS) void provers.splice(place, 1)[0].thread.stop();
    }
  }

  const owner: Owner = { emit, inProver, fail: (cause) => void link.close(new WalletError("wallet_failed", cause)) };
  const stop = () => Promise.all([own.stop(), ...provers.map(({ thread }) => thread.stop())]);
  const link = new Link<Work>({ ...own, stop }, owner);
  return link;
}
