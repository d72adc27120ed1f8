import * as Y from "yjs";
import { Clocks } from "./clocks.js";
import { toText } from "./document.js";
import { lostInBinary, lostInJSON } from "./lossy.js";
import { add, subtract, termOf, termOfText } from "./terms.js";
import { YjsLayout } from "./yjs-layout.js";

interface Client {
  /** Elements from here on have not been taken in. */
  clock: number;
  /** Of its live elements. */
  terms: Clocks;
  /** Of those that aren't text, as they were when they came: what is changed in place must not show in a neighbour's event. */
  contents: Clocks;
}

/**
 * A document's hashes, at a cost that follows each transaction's size.
 *
 * The content's sums one term for each live element (a character, a value, a format mark)
 * and one for each client's clock. The tombstones are exactly the ids below
 * the clocks that aren't live, so they need no terms. Stored logs hold it, so it can never change.
 * Nothing depends on how Yjs has split or merged its items, or on garbage collection.
 */
export class YjsHash {
  readonly #doc: Y.Doc;
  readonly #clients = new Map<number, Client>();
  readonly #types = new WeakMap<object, number>();
  readonly #layout = new YjsLayout();
  #sum = 0;

  constructor(doc: Y.Doc) {
    this.#doc = doc;
    this.update([]);
  }

  get content(): string {
    return toHex(this.#sum);
  }

  get layout(): string {
    return toHex(this.#layout.sum);
  }

  /** The state vector of what it has taken in. */
  get clocks(): Map<number, number> {
    return new Map([...this.#clients].map(([client, { clock }]) => [client, clock]));
  }

  /** Takes in what the transactions deleted, and all new elements. */
  update(transactions: Y.Transaction[]): void {
    for (const { deleteSet } of transactions) {
      for (const [client, ranges] of deleteSet.clients) {
        const known = this.#client(client);
        for (const { clock, len } of ranges) {
          if (clock >= known.clock) continue;
          const end = Math.min(clock + len, known.clock);
          this.#forget(client, clock, end);
          this.#refreshAround(client, clock, end);
        }
      }
    }
    for (const client of this.#doc.store.clients.keys()) {
      const known = this.#client(client);
      const clock = Y.getState(this.#doc.store, client);
      if (clock === known.clock) continue;
      this.#sum = subtract(add(this.#sum, termOf(client, clock)), known.clock > 0 ? termOf(client, known.clock) : 0);
      this.#refreshAround(client, known.clock, clock);
      known.clock = clock;
    }
  }

  /** Takes in the texts that local transactions have split. Yjs spoils a surrogate pair there, though it may write nothing. */
  updateSplits(transactions: Y.Transaction[]): void {
    for (const struct of transactions.flatMap(({ _mergeStructs }) => _mergeStructs)) {
      const { client, clock } = struct.id;
      if (clock > 0 && struct instanceof Y.Item && struct.content instanceof Y.ContentString) this.#refreshAround(client, clock - 1, clock + 1);
    }
  }

  #forget(client: number, from: number, to: number): void {
    const { terms, contents } = this.#client(client);
    terms.clear(from, to, (_, term) => (this.#sum = subtract(this.#sum, term)));
    contents.clear(from, to, (clock) => {
      this.#layout.delete(termOf(client, clock));
    });
  }

  // Neighbours change too: the right one gets a new left, and a split surrogate pair is rewritten.
  #refreshAround(client: number, from: number, to: number): void {
    for (const struct of this.#structs(client, from, to)) {
      if (!(struct instanceof Y.Item)) continue;
      this.#refresh(struct, Math.max(from - 1, struct.id.clock), Math.min(to + 1, struct.id.clock + struct.length));
      const { left, right } = struct;
      if (left) this.#refresh(left, left.lastId.clock, left.lastId.clock + 1);
      if (right) this.#refresh(right, right.id.clock, right.id.clock + 1);
    }
  }

  *#structs(client: number, from: number, to: number): Generator<Y.Item | Y.GC> {
    const structs = this.#doc.store.clients.get(client) ?? [];
    for (let i = Y.findIndexSS(structs, from), struct; (struct = structs[i]) && struct.id.clock < to; i++) yield struct;
  }

  #refresh(item: Y.Item, from: number, to: number): void {
    const type = this.#typeOf(item);
    const place = item.parentSub === null ? type : termOf(type, termOfText(item.parentSub));
    this.#layout.refresh(item, type, place);
    if (item.deleted) return;
    const { terms, contents } = this.#client(item.id.client);
    for (let clock = from; clock < to; clock++) {
      const offset = clock - item.id.clock;
      let content = item.content instanceof Y.ContentString ? item.content.str.charCodeAt(offset) : contents.get(clock);
      if (content === undefined) contents.set(clock, (content = contentAt(item, offset)));
      const term = elementTerm(item, place, offset, content);
      this.#sum = subtract(add(this.#sum, term), terms.get(clock) ?? 0);
      terms.set(clock, term);
    }
  }

  /** Stands for the type that holds an item. */
  #typeOf(item: Y.Item): number {
    const parent = item.parent as Y.AbstractType<unknown>;
    let type = this.#types.get(parent);
    if (type === undefined) {
      type = parent._item ? termOf(parent._item.id.client, parent._item.id.clock) : termOfText(Y.findRootTypeKey(parent));
      this.#types.set(parent, type);
    }
    return type;
  }

  #client(client: number): Client {
    let known = this.#clients.get(client);
    if (!known) this.#clients.set(client, (known = { clock: 0, terms: new Clocks(), contents: new Clocks() }));
    return known;
  }
}

const toHex = (sum: number): string => sum.toString(16).padStart(13, "0");

/** Covers an element's id, place and content. Its left neighbour may be a tombstone. */
function elementTerm(item: Y.Item, place: number, offset: number, content: number): number {
  const { client, clock } = item.id;
  const left = offset > 0 ? Y.createID(client, clock + offset - 1) : item.left?.lastId;
  return termOf(client, clock + offset, place, left?.client ?? 0, left ? left.clock + 1 : 0, item.content.getRef(), content);
}

function contentAt({ content }: Y.Item, offset: number): number {
  const encoder = new Y.UpdateEncoderV1();
  if (content instanceof Y.ContentAny || content instanceof Y.ContentJSON) encoder.writeAny(content.arr[offset]);
  else content.write(encoder, 0); // the other kinds hold one element
  return termOfText(toText(encoder.toUint8Array()) + lostOf(content, offset));
}

/** What this replica holds of an element, and an update can't carry to others. */
function lostOf(content: Y.Item["content"], offset: number): string {
  if (content instanceof Y.ContentAny) return lostInBinary(content.arr[offset]);
  if (content instanceof Y.ContentEmbed) return lostInJSON(content.embed);
  if (content instanceof Y.ContentFormat) return lostInBinary(content.key) + lostInJSON(content.value);
  if (isSubdocument(content)) return lostInBinary([content.doc.guid, content.opts]);
  return "";
}

/** Yjs 13.6.8 doesn't export the class. */
const isSubdocument = (content: Y.Item["content"]): content is Y.ContentDoc => "doc" in content;
