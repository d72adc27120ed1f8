// Finds what an immutable reducer reads for an event, by running it on the replica's own state, with each part watched.
//
// The run gets nothing that the replica doesn't hold, and is never broken off, so it ends if the real run does. It is apart from
// the real run only so that no proxy gets into the host's state.
//
// A reducer copies a collection to change one member, and nothing shows what it then reads from the copy, or counts in it.
// So to list a collection, as a copy does, is to read all its members.
import { isAlike } from "./alike.js";
import { Copier } from "./copies.js";
import { endingOf, type AnyReducer, type Ending } from "./ending.js";
import type { Layout, Part } from "./layout.js";
import { isInherited, watch } from "./watch.js";

export class Trial {
  /** The parts that it has read as a whole, or replaced. */
  readonly parts = new Set<Part>();
  /** The members that it has asked a collection for. */
  readonly members = new Map<Part, Set<string>>();
  readonly #layout: Layout;
  readonly #state: unknown;
  readonly #watched = new Map<Part, object>();
  readonly #ending: Ending;

  /** It throws if a state has another shape, or holds what can't be copied. */
  constructor(layout: Layout, state: unknown, reducer: AnyReducer, action: unknown) {
    this.#layout = layout;
    this.#state = state;
    const copier = new Copier();
    const tree = layout.map(state, (part) => this.#watch(part, copier.copy(layout.at(state, part)) as object), (other) => copier.copy(other));
    this.#ending = endingOf(reducer, tree, copier.copy(action));
    for (const part of layout.parts) if (layout.at(this.#ending.next, part) !== this.#watched.get(part)) this.parts.add(part);
  }

  /** Reports whether the real run went the same way. A part that the trial has put in another place is read by this. */
  foretells({ next, thrown }: Ending): boolean {
    const [layout, tried] = [this.#layout, this.#ending];
    if (classOf(thrown) !== classOf(tried.thrown) || !isAlike(layout.rest(tried.next), layout.rest(next))) return false;
    return layout.parts.every((part) => {
      const [left, real] = [layout.at(tried.next, part), layout.at(next, part)];
      return left === this.#watched.get(part) ? real === layout.at(this.#state, part) : isAlike(left, real);
    });
  }

  #watch(part: Part, value: object): object {
    const watched = watch(value, (name) => {
      if (name === undefined || !part.isCollection) this.parts.add(part);
      else if (!this.parts.has(part) && !isInherited(value, name)) this.members.set(part, (this.members.get(part) ?? new Set<string>()).add(name));
    });
    this.#watched.set(part, watched);
    return watched;
  }
}

const classOf = (thrown: Ending["thrown"]): unknown => thrown && Object.getPrototypeOf(Object(thrown.error));
