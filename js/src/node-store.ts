// A wallet's files in a directory, shared among processes.
//
// They lie in `files/`, where the command-line wallet does not look, since it cannot see these locks.

import * as fs from "node:fs";
import { dirname, join } from "node:path";

import { Locks } from "./node-locks.js";
import type { Change, Store } from "./store.js";
import { WalletError } from "./types.js";

const [filesIn, usersIn] = ["files", "users"].map((name) => (directory: string) => join(directory, name));

export function exists(directory: string): Promise<boolean> {
  return Promise.resolve(fs.existsSync(join(filesIn(directory), "wallet")));
}

export async function erase(directory: string): Promise<void> {
  if (!(await exists(directory))) return;
  if (await Locks.areInUse(usersIn(directory))) throw new WalletError("in_use", "the wallet is open, in this process or another");
  for (const part of [filesIn, usersIn]) fs.rmSync(part(directory), { recursive: true });
}

function using<T>(path: string, flags: fs.OpenMode, use: (file: number) => T): T {
  const file = fs.openSync(path, flags, 0o600);
  try {
    return use(file);
  } finally {
    fs.closeSync(file);
  }
}

/** The directory is opened first, so that a lack of descriptors cannot come between a change and its sync. */
function syncDirectory(path: string, change = () => {}): void {
  if (process.platform === "win32") return change();
  using(path, "r", (directory) => {
    change();
    fs.fsyncSync(directory);
  });
}

/** After a failure, nothing of the change is left in the file. */
function writeEnd(path: string, { offset, isSynced }: Change, bytes: Uint8Array): void {
  using(path, fs.constants.O_WRONLY | fs.constants.O_CREAT, (file) => {
    try {
      for (let at = 0; at < bytes.length; ) at += fs.writeSync(file, bytes, at, bytes.length - at, offset + at);
      fs.ftruncateSync(file, offset + bytes.length);
      if (isSynced) fs.fdatasyncSync(file);
    } catch (cause) {
      fs.ftruncateSync(file, offset);
      throw cause;
    }
  });
}

function versionOf(path: string): string {
  const { ino, size, ctimeNs } = fs.statSync(path, { bigint: true });
  return `${ino} ${size} ${ctimeNs}`;
}

export async function openStore(directory: string): Promise<Store> {
  const [locks, files] = [await Locks.open(usersIn(directory)), filesIn(directory)];
  let seen = new Map<string, string>();
  if (fs.mkdirSync(files, { recursive: true, mode: 0o700 })) [directory, dirname(directory)].forEach((it) => syncDirectory(it));
  // Copying it may have given others access.
  fs.chmodSync(files, 0o700);
  const pathOf = (name: string) => join(files, encodeURIComponent(name));

  function write(change: Change): void {
    const [{ name, offset, bytes }, path, draft] = [change, pathOf(change.name), join(usersIn(directory), "draft")];
    if (!bytes) {
      seen.delete(name);
      return fs.rmSync(path, { force: true });
    }
    // Replacing a file makes some file systems sync it, so one that needs no sync is written in place.
    if (!offset && change.isSynced) {
      writeEnd(draft, change, bytes);
      syncDirectory(files, () => fs.renameSync(draft, path));
    } else {
      writeEnd(path, change, bytes);
    }
    seen.set(name, versionOf(path));
  }

  const forget = (names: string[]) => names.forEach((name) => seen.set(name, ""));

  function writeAll(changes: Change[]): void {
    for (const change of changes) {
      try {
        write(change);
      } catch (cause) {
        // Nothing rests on a change that a power cut may lose, and those before it have been made.
        if (change.isSynced) throw cause;
        forget([change.name]);
      }
    }
  }

  function news(): Change[] {
    const now = new Map(fs.readdirSync(files).map(decodeURIComponent).map((name) => [name, versionOf(pathOf(name))]));
    const changed = [...new Set([...seen.keys(), ...now.keys()])].filter((name) => seen.get(name) !== now.get(name));
    const all = changed.map((name) => ({ name, offset: 0, bytes: now.has(name) ? fs.readFileSync(pathOf(name)) : undefined }));
    seen = now;
    return all;
  }

  return {
    id: String(fs.statSync(files, { bigint: true }).ino),
    exclusively: (work) => locks.exclusively((heldElsewhere) => work(news(), heldElsewhere)),
    write: (changes) => Promise.resolve(writeAll(changes)),
    forget,
    hold: (names) => Promise.resolve(locks.hold(names)),
  };
}
