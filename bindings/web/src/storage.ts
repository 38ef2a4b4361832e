// The phone's files in IndexedDB, as blocks.
//
// A worker claims them when it starts, and each of its writes checks that claim. So one that was
// frozen, and whose lock another tab has taken, can change nothing when it wakes.

import type { Bytes } from "./messages";

const [BLOCKS, CLAIM] = ["blocks", "claim"];

/** Without bytes, it is to be removed. */
export type Block = { file: string; index: number; bytes?: Bytes };

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

function durable(database: IDBDatabase): [IDBTransaction, Promise<unknown>] {
  const transaction = database.transaction([BLOCKS, CLAIM], "readwrite", { durability: "strict" });
  return [transaction, new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error ?? new Error("another tab has taken the phone"));
  })];
}

export class Storage {
  private changed: Block[] = [];
  private waiting: (() => void)[] = [];
  private isWriting = false;

  private constructor(private readonly database: IDBDatabase, private readonly claim: string) {}

  static async open(claim: string): Promise<[Storage, Required<Block>[]]> {
    const opening = indexedDB.open("lanternwire", 1);
    opening.onupgradeneeded = () => {
      opening.result.createObjectStore(BLOCKS, { keyPath: ["file", "index"] });
      opening.result.createObjectStore(CLAIM);
    };
    const database = await result(opening);
    const [transaction, done] = durable(database);
    transaction.objectStore(CLAIM).put(claim, CLAIM);
    const [blocks] = await Promise.all([result(transaction.objectStore(BLOCKS).getAll()), done]);
    return [new Storage(database, claim), blocks];
  }

  change(block: Block): void {
    this.changed.push(block);
  }

  /** Puts off what the world could see until all changes so far are durable. */
  onceStored(effect: () => void): void {
    this.waiting.push(effect);
  }

  /** After a failure nothing more is stored, and no effect follows. */
  async flush(): Promise<void> {
    if (this.isWriting) return;
    this.isWriting = true;
    while (this.changed.length || this.waiting.length) {
      const [blocks, effects] = [this.changed.splice(0), this.waiting.splice(0)];
      if (blocks.length) await this.write(blocks);
      effects.forEach((effect) => effect());
    }
    this.isWriting = false;
  }

  private write(blocks: Block[]): Promise<unknown> {
    const [transaction, done] = durable(this.database);
    const [claim, store] = [transaction.objectStore(CLAIM).get(CLAIM), transaction.objectStore(BLOCKS)];
    claim.onsuccess = () => claim.result === this.claim || transaction.abort();
    for (const block of blocks) block.bytes ? store.put(block) : store.delete([block.file, block.index]);
    return done;
  }
}
