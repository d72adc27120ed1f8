import * as Y from "yjs";
import { add, subtract, termOf } from "./terms.js";

/**
 * A hash of where a document's elements lie, tombstones included, and of the origins by which Yjs places later ones.
 *
 * An element that merely continues the one before it has no term, so nothing depends on how items are split or merged.
 * Nor has one in a deleted type, whose elements garbage collection takes out of their places.
 */
export class YjsLayout {
  /** The terms in each type, by element. */
  readonly #types = new Map<number, Map<number, number>>();
  sum = 0;

  /** Takes in an item that is new, or has a new left neighbour. `type` stands for its parent, and `place` for that and its key. */
  refresh(item: Y.Item, type: number, place: number): void {
    const { id, left, origin, rightOrigin } = item;
    if ((item.parent as Y.AbstractType<unknown>)._item?.deleted) return;
    const previous = Y.createID(id.client, id.clock - 1);
    if (left && Y.compareIDs(left.lastId, previous) && Y.compareIDs(origin, previous) && Y.compareIDs(left.rightOrigin, rightOrigin)) return;
    let terms = this.#types.get(type);
    if (!terms) this.#types.set(type, (terms = new Map<number, number>()));
    const element = termOf(id.client, id.clock);
    const term = termOf(element, place, ...numbersOf(left?.lastId), ...numbersOf(origin), ...numbersOf(rightOrigin));
    this.sum = subtract(add(this.sum, term), terms.get(element) ?? 0);
    terms.set(element, term);
  }

  /** Takes out all that lay in a type. */
  delete(type: number): void {
    for (const term of this.#types.get(type)?.values() ?? []) this.sum = subtract(this.sum, term);
    this.#types.delete(type);
  }
}

const numbersOf = (id: Y.ID | null | undefined): [number, number] => (id ? [id.client, id.clock + 1] : [0, 0]);
