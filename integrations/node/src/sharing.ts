import { eachValue, replace, type Inputs } from "./inputs.js";
import { isBranch } from "./layout.js";

/** Which keys hold each object of a state. To change one in place changes all those keys. */
export class Holders {
  /** Most objects have one. */
  #keys = new WeakMap<object, string | Set<string>>();

  clear(): void {
    this.#keys = new WeakMap();
  }

  /** It takes values that `toJSON` has taken, as does `release`. */
  note(entries: [string, unknown][]): void {
    for (const [key, value] of entries) {
      eachObject(value, (object) => {
        const keys = this.#keys.get(object);
        if (typeof keys === "object") keys.add(key);
        else if (keys !== key) this.#keys.set(object, keys === undefined ? key : new Set([keys, key]));
      });
    }
  }

  /**
   * Takes a key off its objects, until it is noted again. Each that is held elsewhere too is added to an event's, with its other keys.
   * So is one that this key has already been taken off, since the value then holds it twice.
   */
  release(key: string, value: unknown, shared: SharedObjects): void {
    eachObject(value, (object) => {
      const keys = this.#keys.get(object);
      if (keys === key) this.#keys.delete(object);
      else if (typeof keys !== "object") shared.add(object, keys === undefined ? [] : [keys]);
      else if (!keys.delete(key) || keys.size > 0) shared.add(object, keys);
    });
  }
}

function eachObject(value: unknown, visit: (object: object) => void): void {
  if (typeof value !== "object" || value === null) return;
  visit(value);
  if ("toJSON" in value && typeof value.toJSON === "function") return; // its fields aren't what is recorded, and may hold itself
  for (const inner of Array.isArray(value) ? (value as unknown[]) : Object.values(value)) eachObject(inner, visit);
}

export function holdsFrozen(value: unknown): boolean {
  let found = false;
  eachObject(value, (object) => (found ||= !Object.isExtensible(object)));
  return found;
}

/** The objects that one event has reached, and that other keys hold too, as it found them. */
export class SharedObjects {
  #found: Map<object, { json: string; others: Iterable<string> }> | undefined;

  get isEmpty(): boolean {
    return !this.#found;
  }

  add(object: object, others: Iterable<string>): void {
    this.#found ??= new Map();
    if (!this.#found.has(object)) this.#found.set(object, { json: JSON.stringify(object), others });
  }

  /** Gives a value's JSON with those objects as they were found, or nothing if that is its JSON now. */
  asFound(value: unknown): string | undefined {
    const found = this.#found;
    if (!found || value === undefined) return undefined;
    const json = JSON.stringify(value, function (this: Record<string, object>, name, form: unknown) {
      const was = found.get(this[name] as object);
      return was ? (JSON.parse(was.json) as unknown) : form;
    });
    return json === JSON.stringify(value) ? undefined : json;
  }

  /** Gives the other keys of those that have changed, or nothing if none has. */
  keysOfChanged(): string[] | undefined {
    if (!this.#found) return undefined;
    const changed = [...this.#found].filter(([object, { json }]) => JSON.stringify(object) !== json);
    return changed.length > 0 ? changed.flatMap(([, { others }]) => [...others]) : undefined;
  }
}

/** Notes whether an event's inputs hold any object twice. */
export class Meetings {
  anyTwice = false;
  readonly #met = new Set<object>();

  add(value: unknown): void {
    if (!this.anyTwice) eachObject(value, (object) => (this.anyTwice ||= this.#met.size === this.#met.add(object).size));
  }

  /** A rejected event is kept for long. */
  release(): void {
    this.#met.clear();
  }
}

/** The objects in a replay's inputs that are equal to another. The replica may have held them as one, which `===` would tell. */
export class Twins {
  /** By their turns in `eachValue`. */
  readonly #found = new Map<number, { object: object; json: string }>();

  /** It takes the inputs before they are run on. */
  constructor(inputs: Inputs) {
    const first = new Map<string, [number, object]>();
    eachTurn(inputs, (turn, object) => {
      const json = JSON.stringify(object);
      const earlier = first.get(json);
      if (earlier) this.#found.set(earlier[0], { object: earlier[1], json }).set(turn, { object, json });
      else first.set(json, [turn, object]);
    });
  }

  get isEmpty(): boolean {
    return this.#found.size === 0;
  }

  /** Leaves out those that the run has changed in place. Had such a one been shared, the record would be marked. */
  forgetChanged(): void {
    for (const [turn, { object, json }] of this.#found) if (!isStill(object, json)) this.#found.delete(turn);
  }

  /** Makes one object of each set of them, in another copy of the inputs. */
  readonly share = (inputs: Inputs): void => {
    const first = new Map<string, object>();
    eachTurn(inputs, (turn, object, put) => {
      const json = this.#found.get(turn)?.json;
      if (json === undefined) return;
      if (first.has(json)) put(first.get(json));
      else first.set(json, object);
    });
  };
}

function isStill(object: object, json: string): boolean {
  try {
    return JSON.stringify(object) === json;
  } catch {
    return false;
  }
}

function eachTurn(inputs: Inputs, visit: (turn: number, object: object, put: (other: unknown) => void) => void): void {
  let turn = 0;
  eachValue(inputs, (holder, key) => {
    const value = holder[key];
    if (typeof value === "object" && value !== null) visit(turn++, value, (other) => { replace(holder, key, other); });
  });
}

/**
 * Has `structuredClone` part what is held twice, during a run on twins. A change to one row of a clone would otherwise reach each
 * equal row, in a reducer that never asks which objects are one. Only a reducer command may call it.
 */
export function withClonesApart<Result>(run: () => Result): Result {
  const clone = globalThis.structuredClone;
  const apart = (value: unknown): unknown => {
    if (Array.isArray(value)) return value.map(apart);
    return isBranch(value) ? Object.fromEntries(Object.entries(value).map(([name, field]) => [name, apart(field)])) : value;
  };
  globalThis.structuredClone = <Value>(value: Value) => clone(apart(value) as Value);
  try {
    return run();
  } finally {
    globalThis.structuredClone = clone;
  }
}
