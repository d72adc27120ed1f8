import { own, restKey, type Branch, type Layout, type Part } from "./layout.js";
import type { Outcome } from "./rehearsal.js";

/** A collection's members, in its order. V8 lists a thousand of them in the time that it takes to look up twenty. */
interface Listing {
  of: Branch;
  names: string[];
  values: unknown[];
}

const list = (of: Branch): Listing => ({ of, names: Object.keys(of), values: Object.values(of) });

/** Compares a replica's trees. An immutable reducer leaves each value that it doesn't change the very same. */
export class Changes {
  readonly #layout: Layout;
  /** Of each collection as it was last seen, which is how the next event finds it. */
  readonly #listings = new Map<Part, Listing>();

  constructor(layout: Layout) {
    this.#layout = layout;
  }

  /** Reports whether an outcome has every key in which two trees differ. */
  areAllIn(outcome: Outcome, before: unknown, after: unknown): boolean {
    const layout = this.#layout;
    if (!outcome.has(restKey) && layout.rest(after) !== undefined) return false;
    return layout.parts.every((part) => {
      const [was, is] = [layout.at(before, part), layout.at(after, part)];
      if (was === is) return true;
      return part.isCollection ? this.#changedMembers(part, was, is).every((name) => outcome.has(part.name + name)) : outcome.has(part.name);
    });
  }

  #changedMembers(part: Part, was: Branch, is: Branch): string[] {
    const last = this.#listings.get(part);
    const listing = list(is);
    this.#listings.set(part, listing);
    return changedMembers(last?.of === was ? last : list(was), listing);
  }
}

/** Goes through both in step, and looks a member up only where their orders part. */
function changedMembers(was: Listing, is: Listing): string[] {
  const changed: string[] = [];
  for (let old = 0, now = 0; old < was.names.length || now < is.names.length; ) {
    const oldName = was.names[old];
    const name = is.names[now];
    if (name !== undefined && name === oldName) {
      if (was.values[old++] !== is.values[now++]) changed.push(name);
    } else if (oldName !== undefined && !Object.hasOwn(is.of, oldName)) {
      changed.push(oldName);
      old++;
    } else if (name !== undefined) {
      if (own(was.of, name) !== own(is.of, name)) changed.push(name);
      now++;
    } else {
      old++; // it has moved forward, and was compared there
    }
  }
  return changed;
}
