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

function syncDirectory(path: string): void {
  if (process.platform !== "win32") using(path, "r", fs.fsyncSync);
}

function versionOf(path: string): string {
  const { ino, size, ctimeNs } = fs.statSync(path, { bigint: true });
  return `${ino} ${size} ${ctimeNs}`;
}

export async function openStore(directory: string): Promise<Store> {
  const [locks, files, seen] = [await Locks.open(usersIn(directory)), filesIn(directory), new Map<string, string>()];
  if (fs.mkdirSync(files, { recursive: true, mode: 0o700 })) [directory, dirname(directory)].forEach(syncDirectory);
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
    const isReplaced = !offset && change.isSynced;
    using(isReplaced ? draft : path, fs.constants.O_WRONLY | fs.constants.O_CREAT, (file) => {
      for (let at = 0; at < bytes.length; ) at += fs.writeSync(file, bytes, at, bytes.length - at, offset + at);
      fs.ftruncateSync(file, offset + bytes.length);
      if (change.isSynced) fs.fdatasyncSync(file);
    });
    if (isReplaced) {
      fs.renameSync(draft, path);
      syncDirectory(files);
    }
    seen.set(name, versionOf(path));
  }

  function* news(): Generator<Change> {
    const names = fs.readdirSync(files).map(decodeURIComponent);
    for (const name of seen.keys()) if (!names.includes(name) && seen.delete(name)) yield { name, offset: 0 };
    for (const name of names) {
      const version = versionOf(pathOf(name));
      if (version !== seen.get(name)) yield { name, offset: 0, bytes: fs.readFileSync(pathOf(name)) };
      seen.set(name, version);
    }
  }

  return {
    id: String(fs.statSync(files, { bigint: true }).ino),
    exclusively: (work) => locks.exclusively((heldElsewhere) => work([...news()], heldElsewhere)),
    write: (changes) => Promise.resolve(changes.forEach(write)),
    hold: (names) => Promise.resolve(locks.hold(names)),
  };
}
