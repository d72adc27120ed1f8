import { createRequire } from "node:module";
import * as Y from "yjs";
import type { Document, Library } from "./document.js";
import { Replica, type ReplicaOptions } from "./replica.js";
import { YjsHash } from "./yjs-hash.js";
import { viewOf } from "./yjs-view.js";

const { version } = createRequire(import.meta.url)("yjs/package.json") as { version: string };

/** Marks the build of a document with `gc: false`. Only a reducer command reads such a mark, and it is no part of the build's name. */
const keepsDeleted = "(in order nogc)";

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

/** Parts of updates that Yjs holds back until what they build on has come. */
type Waiting = Pick<Y.Doc["store"], "pendingStructs" | "pendingDs">;

const noneWaiting: Waiting = { pendingStructs: null, pendingDs: null };

/** Yjs changes `pendingStructs` in place. */
const copyOf = ({ pendingStructs: structs, pendingDs }: Waiting): Waiting => ({
  pendingStructs: structs && { missing: new Map(structs.missing), update: structs.update },
  pendingDs,
});

interface DocumentOptions extends Pick<YjsOptions, "isClient"> {
  replaying: boolean;
  /** The transaction origin of peers' events. The default is an object of ours. */
  origin?: unknown;
}

/** A `Y.Doc` as the recorder and the reducer see it. */
class YjsDocument implements Document {
  readonly build: string;
  readonly #doc: Y.Doc;
  readonly #options: DocumentOptions;
  /** The transactions of `apply`. */
  readonly #applied = new WeakSet<Y.Transaction>();
  /** Those that `flush` has reported. */
  readonly #flushed = new WeakSet<Y.Transaction>();
  #hash: YjsHash;
  readonly #updates = new Map<Y.Transaction, Uint8Array>();
  #listener: ((update: Uint8Array) => void) | undefined;
  #driftListener: (() => void) | undefined;
  /**
   * What a replay has waiting: only what events left. The document also holds parts of clients' updates and of
   * the stored document. No event has held those, so they must not take effect in a peer's, or get into a snapshot.
   */
  #leftByEvents = noneWaiting;
  /** What the document had waiting, while a peer's event and its handlers run. */
  #setAside: Uint8Array[] = [];
  /** That event is in the document, so those parts may apply now. */
  #mayRetry = false;
  #destroyed = false;

  constructor(doc: Y.Doc, options: DocumentOptions) {
    this.build = doc.gc ? `yjs-${version}` : `yjs-${version} ${keepsDeleted}`;
    this.#doc = doc;
    this.#options = options;
    this.#hash = new YjsHash(doc);
    doc.once("destroy", () => (this.#destroyed = true));
  }

  hash(): string {
    return this.#hash.content;
  }

  ownHash(): string {
    return this.#hash.layout;
  }

  view(): unknown {
    return viewOf(this.#doc);
  }

  save(): Uint8Array {
    const saved = this.#encode();
    return this.#setAside.length > 0 ? Y.mergeUpdates([saved, ...this.#setAside.map(Y.convertUpdateFormatV2ToV1)]) : saved;
  }

  #encode(): Uint8Array {
    // An application can change a stored object in place, which no transaction reports.
    if (!this.#options.replaying) this.#hash = new YjsHash(this.#doc);
    return Y.encodeStateAsUpdate(this.#doc);
  }

  snapshot(): Uint8Array {
    return this.#withWaiting(this.#leftByEvents, () => this.#encode());
  }

  matches(snapshot: Uint8Array): boolean {
    return yjs.load(snapshot).hash() === this.hash();
  }

  apply(update: Uint8Array, applied: () => void, stored = false): void {
    // A destroyed document has no listeners, so what Yjs wrote in response would be in no event.
    if (this.#destroyed) return;
    // Yjs would make the two one transaction.
    if (this.#doc._transaction) throw new Error("an event can't be received inside a transaction of its document");
    this.flush();
    const { replaying, origin = this } = this.#options;
    const all = this.#swapWaiting(this.#leftByEvents);
    if (!replaying) this.#setAside = [all.pendingStructs?.update, all.pendingDs].filter((part) => part instanceof Uint8Array);
    try {
      this.#doc.transact((transaction) => {
        this.#applied.add(transaction);
        try {
          Y.applyUpdate(this.#doc, update);
        } finally {
          // After a remote transaction Yjs deletes redundant format marks. On a
          // replica that is an event of its own, so a replay must not do it again.
          transaction.local = replaying;
          this.#hash.update([transaction]);
          if (!stored) this.#leftByEvents = copyOf(this.#doc.store);
        }
        applied();
        this.#mayRetry = true;
      }, origin);
    } finally {
      try {
        this.#retry();
      } finally {
        this.#mayRetry = false;
      }
    }
  }

  #retry(): void {
    if (this.#setAside.length === 0) return;
    const applyParts = (transaction: Y.Transaction) => {
      const { local } = transaction; // it may be a handler's own, which Yjs would now call remote
      const parts = this.#setAside.splice(0); // no sooner, since a handler of the transaction's start may save
      if (parts.length > 0) Y.applyUpdateV2(this.#doc, Y.mergeUpdatesV2(parts));
      transaction.local = local;
    };
    Y.transact(this.#doc, applyParts, retried, false);
  }

  #swapWaiting(waiting: Waiting): Waiting {
    const was = copyOf(this.#doc.store);
    Object.assign(this.#doc.store, copyOf(waiting));
    return was;
  }

  #withWaiting(waiting: Waiting, encode: () => Uint8Array): Uint8Array {
    const all = this.#swapWaiting(waiting);
    try {
      return encode();
    } finally {
      this.#swapWaiting(all);
    }
  }

  // Observers' transactions run before the first one's update is encoded, so
  // only the end of them all is a state that the updates account for.
  onLocalUpdate(listener: (update: Uint8Array) => void): void {
    this.#listener = listener;
    this.#doc.on("update", (update, _origin, _doc, transaction) => {
      if (this.#isUnreported(transaction)) this.#updates.set(transaction, update);
    });
    this.#doc.on("afterAllTransactions", (_, transactions) => {
      const local = transactions.filter((transaction) => !this.#applied.has(transaction));
      if (this.#updates.size > 0) {
        this.#report([...this.#updates.keys()], Y.mergeUpdates([...this.#updates.values()]), local);
        return;
      }
      const earlier = this.hash();
      this.#hash.updateSplits(local);
      if (this.hash() !== earlier) this.#driftListener?.();
    });
  }

  onDrift(listener: () => void): void {
    this.#driftListener = listener;
  }

  // Yjs has no update yet for a transaction under way. This one repeats all the document's deletions, which is harmless.
  flush(): void {
    if (this.#mayRetry) this.#retry(); // or a handler would store what takes effect at the next load, in no event
    const doc = this.#doc;
    const transactions = [...this.#updates.keys(), ...doc._transactionCleanups].filter((transaction) => this.#isUnreported(transaction));
    if (transactions.length === 0) return;
    const known = this.#hash.clocks;
    const grown = [...doc.store.clients.keys()].some((client) => Y.getState(doc.store, client) !== known.get(client));
    if (!grown && transactions.every(({ deleteSet }) => deleteSet.clients.size === 0)) return;
    for (const transaction of transactions) if (transaction !== doc._transaction) this.#flushed.add(transaction);
    this.#report(transactions, this.#withWaiting(noneWaiting, () => Y.encodeStateAsUpdate(doc, Y.encodeStateVector(known))));
  }

  #isUnreported(transaction: Y.Transaction): boolean {
    return !this.#applied.has(transaction) && !this.#flushed.has(transaction);
  }

  #report(transactions: Y.Transaction[], update: Uint8Array, splitting = transactions): void {
    const { pendingStructs, pendingDs } = this.#doc.store;
    if (!pendingStructs && !pendingDs) this.#leftByEvents = noneWaiting;
    this.#updates.clear();
    this.#hash.update(transactions);
    this.#hash.updateSplits(splitting);
    this.#listener?.(update);
  }

  onUnrecorded(listener: (cause: string) => void): void {
    // Even one that changes nothing: Yjs ignores a peer's edit whose id is taken.
    const isStray = (t: Y.Transaction) => !t.local && !this.#applied.has(t) && t.origin !== retried && !this.#options.isClient?.(t.origin);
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
export const recordYjs = (doc: Y.Doc, options: YjsOptions): Replica => recordUnder(undefined, doc, options);

/** Is `recordYjs`, with the transaction origin under which peers' events are applied. */
export function recordUnder(origin: unknown, doc: Y.Doc, options: YjsOptions): Replica {
  // Items of one copy of Yjs are invisible to another's types.
  if (!(doc instanceof Y.Doc)) {
    throw new TypeError(`room ${options.room}: the document is not from the copy of Yjs that splitpoint-yjs has; install one copy, and load it with import, not require`);
  }
  recorded.add(doc); // before its start is loaded, which its parent sees
  const replica = new Replica(new YjsDocument(doc, { replaying: false, isClient: options.isClient, origin }), options);
  doc.once("destroy", () => {
    replica.close();
  });
  return replica;
}

/** Yjs, for a `Reducer`. */
export const yjs: Library = {
  load(saved, build = "") {
    const document = new YjsDocument(new Y.Doc({ gc: !build.includes(keepsDeleted) }), { replaying: true });
    if (saved) document.apply(saved, () => undefined);
    return document;
  },
};
