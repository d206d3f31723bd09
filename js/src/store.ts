// Where a wallet's files are kept, for all the tabs or processes that share it.

/** A file's new end: all that it holds from `offset` on. Without `bytes`, the file is gone. */
export interface Change {
  name: string;
  offset: number;
  bytes?: Uint8Array;
  /** It must outlast a power cut. */
  isSynced?: boolean;
}

export interface Store {
  /** It differs in a copy, so that the wallet notices a restored backup. */
  readonly id: string;
  /**
   * Does `work` while no other tab does any. It is told what others have written since the last time, in order, and
   * the names that they hold. All else is called inside it.
   */
  exclusively(work: (news: Change[], heldElsewhere: string[]) => Promise<void>): Promise<void>;
  /** A crash leaves some first changes made, and all of them once this has returned. */
  write(changes: Change[]): Promise<void>;
  /** Holds just these names, until the next time or the end of this tab. */
  hold(names: string[]): Promise<void>;
}
