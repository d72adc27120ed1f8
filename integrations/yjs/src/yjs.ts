import { createRequire } from "node:module";
import * as Y from "yjs";
import type { Document, Library } from "./document.js";
import { Replica, type ReplicaOptions } from "./replica.js";
import { YjsHash } from "./yjs-hash.js";

const { version } = createRequire(import.meta.url)("yjs/package.json") as { version: string };

/** A `Y.Doc` as the recorder and the reducer see it. */
class YjsDocument implements Document {
  readonly build = `yjs-${version}`;
  readonly #doc: Y.Doc;
  readonly #replaying: boolean;
  #hash: YjsHash;

  constructor(doc: Y.Doc, { replaying }: { replaying: boolean }) {
    this.#doc = doc;
    this.#replaying = replaying;
    this.#hash = new YjsHash(doc);
  }

  hash(): string {
    return this.#hash.toString();
  }

  save(): Uint8Array {
    // An application can change a stored object in place, which no transaction reports.
    if (!this.#replaying) this.#hash = new YjsHash(this.#doc);
    return Y.encodeStateAsUpdate(this.#doc);
  }

  apply(update: Uint8Array, applied: () => void): void {
    this.#doc.transact((transaction) => {
      Y.applyUpdate(this.#doc, update);
      // After a remote transaction Yjs deletes redundant format marks. On a
      // replica that is an event of its own, so a replay must not do it again.
      transaction.local = this.#replaying;
      this.#hash.update([transaction]);
      applied();
    }, this);
  }

  // Observers' transactions run before the first one's update is encoded, so
  // only the end of them all is a state that the updates account for.
  onLocalUpdate(listener: (update: Uint8Array) => void): void {
    const updates: Uint8Array[] = [];
    this.#doc.on("update", (update, origin) => {
      if (origin !== this) updates.push(update);
    });
    this.#doc.on("afterAllTransactions", (_, transactions) => {
      if (updates.length === 0) return;
      this.#hash.update(transactions);
      listener(Y.mergeUpdates(updates.splice(0)));
    });
  }
}

/** Starts recording a document. Every replica of a room must start from the same content. */
export function recordYjs(doc: Y.Doc, options: ReplicaOptions): Replica {
  return new Replica(new YjsDocument(doc, { replaying: false }), options);
}

/** Yjs, for a `Reducer`. */
export const yjs: Library = {
  load(saved) {
    const document = new YjsDocument(new Y.Doc(), { replaying: true });
    if (saved) document.apply(saved, () => undefined);
    return document;
  },
};
