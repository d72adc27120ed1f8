// Runs an immutable reducer on the keys that a record gives. It is given nothing else: a look at any other ends the run.
import type { Mixture } from "./dates.js";
import { endingOf, type AnyReducer, type Ending } from "./ending.js";
import { isSameJSON, toJSON } from "./json.js";
import { allKey, own, put, restKey, wholeKey, type Branch, type Layout, type Part } from "./layout.js";
import { inForm, trunkWord, type HasField } from "./form.js";
import type { Inputs } from "./inputs.js";
import type { Twins } from "./sharing.js";
import { isInherited, watch } from "./watch.js";

export interface Outcome {
  /** The JSON of each key that may have changed. */
  after: Map<string, string>;
  thrown: Ending["thrown"];
}

/** Another reading of what no record says. */
export interface Variation {
  /** Gives a collection's members, and the fields of the objects that lead to parts, in another order. */
  reorder?: (names: string[]) => string[];
  /** A part that wasn't given is a list, and not an object. */
  hasLists?: boolean;
  /** A member that is given as absent is `null`. */
  hasNulls?: boolean;
}

/** How a replay's values differ from those that the form gives. */
export interface Reading {
  /** It is told which dates the runs read. */
  mixture?: Mixture;
  /** These are one object. */
  twins?: Twins;
  /** Has some values watched, or frozen. */
  spy?: (inputs: Inputs) => void;
  /** As for `inForm`. */
  hasField?: HasField;
}

/** It is made once, since a stack trace is slow. */
const breakOff = new Error("splitpoint has broken off a replay that needs more than its record has");

export class ImmutableReplay {
  readonly #layout: Layout;
  readonly #reducer: AnyReducer;
  readonly #before: Branch;
  readonly #form: string[];
  readonly #reading: Reading;
  /** The action, the rest and each part. */
  readonly #recorded: unknown[];
  /** Runs share a copy of them, so that it is made, and frozen by Immer, only once. */
  #inputs: unknown[];
  /** The JSON of that copy. */
  readonly #asGiven: string;

  constructor(layout: Layout, reducer: AnyReducer, payload: unknown, before: Branch, form: string[], reading: Reading = {}) {
    this.#layout = layout;
    this.#reducer = reducer;
    this.#before = before;
    this.#form = form;
    this.#reading = reading;
    this.#recorded = [payload, ...layout.group(before)];
    this.#inputs = this.#newInputs();
    this.#asGiven = JSON.stringify(this.#inputs);
  }

  #newInputs(): unknown[] {
    const { mixture, twins, spy, hasField } = this.#reading;
    const inputs = this.#named(inForm(this.#recorded, this.#form, hasField));
    twins?.share(inputs);
    mixture?.disguise(inputs);
    spy?.(inputs);
    if (mixture) freeze(inputs); // or Immer would, and so read every date
    return [inputs.payload, ...(inputs.before as unknown as unknown[])];
  }

  #named([payload, ...values]: unknown[]): Inputs {
    const { parts } = this.#layout;
    return { payload, before: values as unknown as Branch, names: [restKey, ...parts.map((part) => part.name)], collections: values.filter((_, i) => parts[i - 1]?.isCollection) };
  }

  get inputs(): Inputs {
    return this.#named(this.#inputs);
  }

  /** Reports whether all of a part is given. */
  hasAll(part: Part): boolean {
    return Object.hasOwn(this.#before, allKey) || Object.hasOwn(this.#before, wholeKey(part));
  }

  /** How many members the largest collection has that a run may list. */
  get mostMembers(): number {
    return Math.max(0, ...this.#layout.parts.map((part) => (part.isCollection && this.hasAll(part) ? Object.keys(this.#valueOf(part)).length : 0)));
  }

  /** Gives nothing if the run needs more, or if the keys or what it makes of them are no state of this layout. */
  run(variation: Variation = {}): Outcome | undefined {
    const [layout, [action, rest]] = [this.#layout, this.#inputs];
    const { mixture, twins, spy } = this.#reading;
    const places = this.#form.find((word) => word.startsWith(trunkWord))?.slice(1).split(".").map(Number);
    const needs = { more: false };
    const needMore = (): never => {
      needs.more = true;
      throw breakOff;
    };
    try {
      const recorded = new Map(layout.parts.map((part) => [part, this.#valueOf(part)]));
      if (mixture) mixture.isListening = true; // a date that is copied here counts as read
      const given = new Map(layout.parts.map((part) => [part, this.#give(part, variation, needMore)]));
      const tree = layout.join((twins ?? spy) && !mixture ? rest : structuredClone(rest), (part) => given.get(part), places, variation.reorder);
      const { next, thrown } = endingOf(this.#reducer, tree, action);
      if (mixture) mixture.isListening = false;
      const wasChanged = this.#renewIfChanged();
      const after = new Map<string, string>();
      const restJSON = toJSON(layout.rest(next));
      if (restJSON !== toJSON(wasChanged ? this.#inputs[1] : rest)) after.set(restKey, restJSON);
      for (const [part, was] of recorded) {
        const left = layout.at(next, part);
        if (left !== given.get(part) && !this.hasAll(part)) needMore();
        const is = this.hasAll(part) ? left : was;
        if (part.isCollection) noteMembers(after, part, was, is, wasChanged);
        else if (this.hasAll(part)) after.set(part.name, toJSON(is));
      }
      return needs.more ? undefined : { after, thrown };
    } catch {
      return undefined;
    }
  }

  /** A faulty reducer may change a value in place. It reports whether one has. */
  #renewIfChanged(): boolean {
    const isChanged = JSON.stringify(this.#inputs) !== this.#asGiven;
    if (isChanged) this.#inputs = this.#newInputs();
    return isChanged;
  }

  /** Reports whether two runs leave the same state. */
  endAlike(a: Outcome, b: Outcome | undefined): boolean {
    if (!b) return false;
    const end = ({ after }: Outcome, key: string): string => after.get(key) ?? toJSON(own(this.#before, key));
    return !a.thrown === !b.thrown && [...a.after.keys(), ...b.after.keys()].every((key) => isSameJSON(end(a, key), end(b, key)));
  }

  #valueOf(part: Part): Branch {
    return this.#inputs[2 + this.#layout.parts.indexOf(part)] as Branch;
  }

  #give(part: Part, { reorder, hasLists, hasNulls }: Variation, needMore: () => never): unknown {
    if (!part.isCollection) return this.hasAll(part) ? this.#valueOf(part) : watch(Object.freeze(hasLists ? [] : {}), needMore);
    const [recorded, members] = [this.#valueOf(part), {} as Branch];
    for (const name of reorder?.(Object.keys(recorded)) ?? Object.keys(recorded)) put(members, name, recorded[name]);
    if (hasNulls) for (const name of this.#layout.absentMembers(this.#before, part)) put(members, name, null);
    if (this.hasAll(part)) return members;
    return watch(Object.freeze(members), (name) => {
      if (name === undefined || !(Object.hasOwn(this.#before, part.name + name) || isInherited(members, name))) needMore();
    });
  }
}

function freeze(value: unknown): void {
  if (typeof value === "object" && value !== null) Object.values(Object.freeze(value)).forEach(freeze);
}

function noteMembers(after: Map<string, string>, part: Part, was: Branch, is: Branch, mayBeChangedInPlace: boolean): void {
  for (const name of Object.keys(was)) if (!Object.hasOwn(is, name)) after.set(part.name + name, "null");
  for (const name of Object.keys(is)) if (mayBeChangedInPlace || is[name] !== own(was, name)) after.set(part.name + name, toJSON(is[name]));
}
