import { createRequire } from "node:module";
import * as Y from "yjs";
import type { Document, Library } from "./document.js";
import { Replica, type ReplicaOptions } from "./replica.js";
import { YjsHash } from "./yjs-hash.js";

const { version } = createRequire(import.meta.url)("yjs/package.json") as { version: string };

export interface YjsOptions extends ReplicaOptions {
  /**
   * Says whether an update that came with no envelope, under this transaction origin, is from
   * a client that is not recorded. It becomes this replica's event. Any other leaves a gap.
   */
  isClient?: (origin: unknown) => boolean;
}

/** The documents that have a `Replica`. */
const recorded = new WeakSet<Y.Doc>();

/** The origin of what is left of clients' updates, once it is tried again. */
const retried = Symbol("retried");

/** A `Y.Doc` as the recorder and the reducer see it. */
class YjsDocument implements Document {
  readonly build = `yjs-${version}`;
  readonly #doc: Y.Doc;
  readonly #replaying: boolean;
  readonly #isClient: YjsOptions["isClient"];
  #hash: YjsHash;
  /** Yjs holds parts of updates with no envelope, which wait for what they build on. */
  #holdsEarlyParts = false;

  constructor(doc: Y.Doc, { replaying, isClient }: { replaying: boolean } & Pick<YjsOptions, "isClient">) {
    this.#doc = doc;
    this.#replaying = replaying;
    this.#isClient = isClient;
    this.#hash = new YjsHash(doc);
  }

  hash(): string {
    return this.#hash.toString();
  }

  save(): Uint8Array {
    // An application can change a stored object in place, which no transaction reports.
    if (!this.#replaying) this.#hash = new YjsHash(this.#doc);
    const early = this.#takeEarlyParts();
    const saved = Y.encodeStateAsUpdate(this.#doc);
    Object.assign(this.#doc.store, early);
    return saved;
  }

  apply(update: Uint8Array, applied: () => void): void {
    const early = this.#takeEarlyParts();
    this.#holdsEarlyParts = false;
    this.#doc.transact((transaction) => {
      Y.applyUpdate(this.#doc, update);
      // After a remote transaction Yjs deletes redundant format marks. On a
      // replica that is an event of its own, so a replay must not do it again.
      transaction.local = this.#replaying;
      this.#hash.update([transaction]);
      applied();
    }, this);
    for (const part of [early?.pendingStructs?.update, early?.pendingDs]) if (part) Y.applyUpdateV2(this.#doc, part, retried);
  }

  /** No event has held these yet, so they must not take effect in another's, or get into a snapshot. */
  #takeEarlyParts(): Pick<Y.Doc["store"], "pendingStructs" | "pendingDs"> | undefined {
    if (!this.#holdsEarlyParts) return undefined;
    const { pendingStructs, pendingDs } = this.#doc.store;
    Object.assign(this.#doc.store, { pendingStructs: null, pendingDs: null });
    return { pendingStructs, pendingDs };
  }

  // Observers' transactions run before the first one's update is encoded, so
  // only the end of them all is a state that the updates account for.
  onLocalUpdate(listener: (update: Uint8Array) => void): void {
    const { store } = this.#doc;
    const updates: Uint8Array[] = [];
    this.#doc.on("update", (update, origin) => {
      if (origin !== this) updates.push(update);
    });
    this.#doc.on("afterAllTransactions", (_, transactions) => {
      if (transactions.some(({ local, origin }) => !local && origin !== this)) {
        this.#holdsEarlyParts = Boolean(store.pendingStructs ?? store.pendingDs);
      }
      if (updates.length === 0) return;
      this.#hash.update(transactions);
      listener(Y.mergeUpdates(updates.splice(0)));
    });
  }

  onUnrecorded(listener: (cause: string) => void): void {
    // Even one that changes nothing: Yjs ignores a peer's edit whose id is taken.
    const isStray = ({ local, origin }: Y.Transaction) => !local && origin !== this && origin !== retried && !this.#isClient?.(origin);
    const watched = new WeakSet<Y.Doc>();
    const watch = (subdoc: Y.Doc) => {
      const check = () => {
        if (!recorded.has(subdoc) && subdoc.store.clients.size > 0) listener("a subdocument has content, and no recordYjs of its own");
      };
      if (watched.has(subdoc)) return;
      watched.add(subdoc);
      subdoc.on("afterAllTransactions", check);
      check();
    };
    this.#doc.on("afterAllTransactions", (_, transactions) => {
      if (transactions.some(isStray)) listener("an update came with no envelope; if no recorded replica sent it, set isClient");
      for (const { subdocsAdded } of transactions) subdocsAdded.forEach(watch);
    });
    this.#doc.subdocs.forEach(watch);
  }
}

/** Starts recording a document. A room's replicas start from the same content, or from `Replica.save`'s snapshots. */
export function recordYjs(doc: Y.Doc, options: YjsOptions): Replica {
  const replica = new Replica(new YjsDocument(doc, { replaying: false, isClient: options.isClient }), options);
  recorded.add(doc);
  doc.once("destroy", () => {
    replica.close();
  });
  return replica;
}

/** Yjs, for a `Reducer`. */
export const yjs: Library = {
  load(saved) {
    const document = new YjsDocument(new Y.Doc(), { replaying: true });
    if (saved) document.apply(saved, () => undefined);
    return document;
  },
};
