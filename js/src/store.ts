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
   * the names that they hold. It fails before `work` or with it. Writes and holds are made inside it.
   */
  exclusively(work: (news: Change[], heldElsewhere: string[]) => Promise<void>): Promise<void>;
  /** A crash or a failure leaves some first changes made. Once this has returned, all that are synced are. */
  write(changes: Change[]): Promise<void>;
  /** Has these files among the next news, each whole or gone, since their changes may not have been made. */
  forget(names: string[]): void;
  /** Holds just these names, until the next time or the end of this tab. */
  hold(names: string[]): Promise<void>;
}
