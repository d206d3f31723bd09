// Locks that end with their process, which Node.js does not offer.
//
// Each user of a directory listens on a socket there, so another can tell whether it lives. A claim is an empty file
// that names the lock and the user. No name is used twice, so anyone may delete the claims of the dead.

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { WalletError } from "./types.js";

const STORE = "store";
/** The longest path of a socket that all systems take. */
const PATH_BYTES = 103;

export class Locks {
  readonly #id = randomBytes(6).toString("hex");
  readonly #held = new Set<string>();

  private constructor(private readonly directory: string) {}

  static async open(directory: string): Promise<Locks> {
    const locks = new Locks(directory);
    const address = locks.#address(locks.#id);
    const excess = Buffer.byteLength(address) - PATH_BYTES;
    if (excess > 0) throw new WalletError("invalid_request", `the path of the wallet's directory is ${excess} bytes too long`);
    mkdirSync(directory, { recursive: true, mode: 0o700 });
    const server = createServer((socket) => socket.destroy());
    await once(server.listen(address).unref(), "listening");
    // A caller that cannot be accepted, for want of a descriptor, has seen a life all the same.
    server.on("error", () => {});
    writeFileSync(locks.#claim("open"), "");
    return locks;
  }

  /** Whether any living user has the directory open. */
  static async areInUse(directory: string): Promise<boolean> {
    mkdirSync(directory, { recursive: true, mode: 0o700 });
    return (await new Locks(directory).#heldElsewhere()).length > 0;
  }

  /** Of two that claim it at once at least one sees the other, and steps back. */
  async exclusively(work: (heldElsewhere: string[]) => Promise<void>): Promise<void> {
    for (let pause = 2; ; pause = Math.min(2 * pause, 32)) {
      writeFileSync(this.#claim(STORE), "");
      try {
        const elsewhere = await this.#heldElsewhere();
        // A listing that was read while another still had the store could lack its last claims.
        if (!elsewhere.includes(STORE)) return await work(elsewhere.length ? await this.#heldElsewhere() : []);
      } finally {
        this.#free(STORE);
      }
      await sleep(Math.random() * pause);
    }
  }

  hold(names: string[]): void {
    for (const name of this.#held) if (!names.includes(name) && this.#free(name)) this.#held.delete(name);
    for (const name of names) {
      if (!this.#held.has(name)) writeFileSync(this.#claim(name), "");
      this.#held.add(name);
    }
  }

  /** A claim that stays only makes others wait until the next try, so it must not fail work that has been saved. */
  #free(name: string): boolean {
    try {
      rmSync(this.#claim(name), { force: true });
      return true;
    } catch {
      return false;
    }
  }

  #claim(name: string): string {
    return join(this.directory, `${encodeURIComponent(name)}@${this.#id}`);
  }

  #address(id: string): string {
    return process.platform === "win32" ? `\\\\.\\pipe\\quietmeter-${id}` : join(this.directory, id);
  }

  async #heldElsewhere(): Promise<string[]> {
    const [held, lives] = [[] as string[], new Map<string, boolean>()];
    for (const claim of readdirSync(this.directory)) {
      const [name, id] = claim.split("@");
      if (!id || id === this.#id) continue;
      if (!lives.has(id)) lives.set(id, await this.#lives(id));
      if (lives.get(id)) held.push(decodeURIComponent(name));
      else for (const file of [id, claim]) rmSync(join(this.directory, file), { force: true });
    }
    return held;
  }

  /** Only a refusal shows a death. A paused process's full queue does not. */
  async #lives(id: string): Promise<boolean> {
    const socket = connect(this.#address(id));
    const isDoubtful = ({ code }: NodeJS.ErrnoException) => code !== "ECONNREFUSED" && code !== "ENOENT";
    return once(socket, "connect").then(() => true, isDoubtful).finally(() => socket.destroy());
  }
}
