import * as Y from "yjs";
import { toText } from "./document.js";
import { lostInBinary, lostInJSON } from "./lossy.js";
import { add, subtract, termOf, termOfText } from "./terms.js";

/**
 * A document's hash, at a cost that follows each transaction's size.
 *
 * It sums one term for each live element (a character, a value, a format mark)
 * and one for each client's clock. The tombstones are exactly the ids below
 * the clocks that aren't live, so they need no terms.
 * Nothing depends on how Yjs has split or merged its items, or on garbage collection.
 */
export class YjsHash {
  readonly #doc: Y.Doc;
  readonly #clients = new Map<number, { clock: number; terms: number[] }>();
  readonly #places = new WeakMap<object, number>();
  #sum = 0;

  constructor(doc: Y.Doc) {
    this.#doc = doc;
    this.update([]);
  }

  toString(): string {
    return this.#sum.toString(16).padStart(13, "0");
  }

  /** Takes in all new elements, and what the transactions deleted. */
  update(transactions: Y.Transaction[]): void {
    for (const client of this.#doc.store.clients.keys()) {
      const known = this.#client(client);
      const clock = Y.getState(this.#doc.store, client);
      if (clock === known.clock) continue;
      this.#sum = subtract(add(this.#sum, termOf(client, clock)), known.clock > 0 ? termOf(client, known.clock) : 0);
      this.#refreshAround(client, known.clock, clock);
      known.clock = clock;
    }
    for (const { deleteSet } of transactions) {
      for (const [client, ranges] of deleteSet.clients) {
        for (const { clock, len } of ranges) this.#refreshAround(client, clock, clock + len);
      }
    }
  }

  // Neighbours change too: the right one gets a new left, and a split surrogate pair is rewritten.
  #refreshAround(client: number, from: number, to: number): void {
    for (const struct of this.#structs(client, from, to)) {
      this.#refresh(struct, Math.max(from - 1, struct.id.clock), Math.min(to + 1, struct.id.clock + struct.length));
      if (!(struct instanceof Y.Item)) continue;
      const { left, right } = struct;
      if (left) this.#refresh(left, left.lastId.clock, left.lastId.clock + 1);
      if (right) this.#refresh(right, right.id.clock, right.id.clock + 1);
    }
  }

  *#structs(client: number, from: number, to: number): Generator<Y.Item | Y.GC> {
    const structs = this.#doc.store.clients.get(client) ?? [];
    for (let i = Y.findIndexSS(structs, from), struct; (struct = structs[i]) && struct.id.clock < to; i++) yield struct;
  }

  #refresh(struct: Y.Item | Y.GC, from: number, to: number): void {
    const { terms } = this.#client(struct.id.client);
    const place = struct instanceof Y.Item && !struct.deleted ? this.#place(struct) : undefined;
    for (let clock = from; clock < to; clock++) {
      const old = terms[clock] ?? 0;
      const term = place === undefined ? 0 : elementTerm(struct as Y.Item, place, clock - struct.id.clock);
      terms[clock] = term;
      this.#sum = subtract(add(this.#sum, term), old);
    }
  }

  /** Stands for the type that holds an item, and for its key there. */
  #place(item: Y.Item): number {
    const parent = item.parent as Y.AbstractType<unknown>;
    let place = this.#places.get(parent);
    if (place === undefined) {
      place = parent._item ? termOf(parent._item.id.client, parent._item.id.clock) : termOfText(Y.findRootTypeKey(parent));
      this.#places.set(parent, place);
    }
    return item.parentSub === null ? place : termOf(place, termOfText(item.parentSub));
  }

  #client(client: number): { clock: number; terms: number[] } {
    let known = this.#clients.get(client);
    if (!known) this.#clients.set(client, (known = { clock: 0, terms: [] }));
    return known;
  }
}

/** Covers an element's id, place and content. Its left neighbour may be a tombstone. */
function elementTerm(item: Y.Item, place: number, offset: number): number {
  const { client, clock } = item.id;
  const left = offset > 0 ? Y.createID(client, clock + offset - 1) : item.left?.lastId;
  const content = contentAt(item, offset);
  return termOf(client, clock + offset, place, left?.client ?? 0, left ? left.clock + 1 : 0, item.content.getRef(), content);
}

function contentAt({ content }: Y.Item, offset: number): number {
  if (content instanceof Y.ContentString) return content.str.charCodeAt(offset);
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
  if (content instanceof Y.ContentDoc) return lostInBinary([content.doc.guid, content.opts]);
  return "";
}
