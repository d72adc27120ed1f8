import { heldTwiceAt, heldTwiceIn, twiceWord } from "./form.js";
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

/** Is told of an object, the field that it lies in, and its index if that holds a list. It gives `false` to pass over what the object holds. */
type Visit = (object: object, field: string, index?: number) => unknown;

const isObject = (value: unknown): value is Record<string, unknown> => typeof value === "object" && value !== null;

const hasOwnForm = (object: object): object is { toJSON(): unknown } => "toJSON" in object && typeof object.toJSON === "function";

function eachObject(value: unknown, visit: Visit, field = "", index?: number): void {
  if (!isObject(value) || visit(value, field, index) === false) return;
  if (hasOwnForm(value)) eachLasting(value, value, visit, field);
  else if (Array.isArray(value)) for (let i = 0; i < value.length; i++) eachObject(value[i], visit, field, i);
  else for (const name of Object.keys(value)) eachObject(value[name], visit, name);
}

/**
 * Visits the objects in what `toJSON` gives that it doesn't make anew each time, by holding two of its results side by side.
 * An instance's own fields aren't what is recorded, and may hold itself.
 */
function eachLasting(one: object, other: object, visit: Visit, field: string): void {
  const below = (a: unknown, b: unknown, name: string, index?: number): void => {
    if (a === b) eachObject(a, visit, name, index);
    else if (isObject(a) && isObject(b)) eachLasting(a, b, visit, name);
  };
  if (one instanceof Date || ArrayBuffer.isView(one)) return;
  if (hasOwnForm(one)) {
    const json = one.toJSON();
    if (isObject(json) && hasOwnForm(other)) below(json, other.toJSON(), field);
  } else if (Array.isArray(one)) {
    for (const [i, element] of one.entries()) below(element, (other as unknown[])[i], field, i);
  } else {
    for (const [name, inner] of Object.entries(one)) below(inner, (other as Record<string, unknown>)[name], name);
  }
}

export function holdsFrozen(value: unknown): boolean {
  let found = false;
  eachObject(value, (object) => !(found ||= !Object.isExtensible(object)));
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

/** Names where an object lies. All of a collection's members may hold one constant in the same field, which is then one name. */
const placeOf = (field: string, index?: number | string): string => (index === undefined ? field : `${field}/${index}`);

/** With more names than this, a record says only that some object was held twice. */
const maxPlaces = 8;

/** Notes where an event's inputs hold any object twice. */
export class Meetings {
  /** How often such objects are held in all, less what lies in one that was met before. */
  #times = 0;
  readonly #places = new Set<string>();
  /** Where each object was first met, until it is met again. */
  readonly #met = new Map<object, string | undefined>();

  get anyTwice(): boolean {
    return this.#times > 0;
  }

  /** Gives the words for an event that has met such an object, or one that another key holds. */
  get form(): string[] {
    return this.#places.size > maxPlaces ? [twiceWord] : [twiceWord, heldTwiceAt(this.#times, this.#places)];
  }

  add(value: unknown): void {
    if (this.#places.size > maxPlaces) return;
    eachObject(value, (object, field, index) => {
      if (!this.#met.has(object)) return this.#met.set(object, placeOf(field, index));
      for (const place of [this.#met.get(object), placeOf(field, index)]) {
        if (place === undefined) continue;
        this.#times++;
        if (this.#places.size <= maxPlaces) this.#places.add(place);
      }
      this.#met.set(object, undefined);
      return false;
    });
  }

  /** A rejected event is kept for long. */
  release(): void {
    this.#met.clear();
  }
}

interface Twin {
  object: object;
  json: string;
  place: string;
}

/** The objects in a replay's inputs that are equal to another. The replica may have held them as one, which `===` would tell. */
export class Twins {
  /** By their turns in `eachValue`. */
  readonly #found = new Map<number, Twin>();

  /** It takes the inputs before they are run on. */
  constructor(inputs?: Inputs) {
    const first = new Map<string, [number, Twin]>();
    if (!inputs) return;
    eachTurn(inputs, (turn, object, place) => {
      const twin = { object, json: JSON.stringify(object), place };
      const earlier = first.get(twin.json);
      if (earlier) this.#found.set(...earlier).set(turn, twin);
      else first.set(twin.json, [turn, twin]);
    });
  }

  /** Makes a run with those twins made one that a form says were, or gives nothing if it says that none were. */
  asRecorded<Result>(form: string[], run: (twins: Twins) => Result): { result: Result } | undefined {
    if (!form.includes(twiceWord)) return undefined;
    const [held, some] = [heldTwiceIn(form), new Twins()];
    for (const [turn, twin] of this.#found) if (held?.isAt(twin.place) ?? true) some.#found.set(turn, twin);
    if (some.isEmpty) return undefined;
    return { result: some.#found.size === held?.times ? run(some) : withClonesApart(() => run(some)) };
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
    eachTurn(inputs, (turn, object, _, put) => {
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

function eachTurn(inputs: Inputs, visit: (turn: number, object: object, place: string, put: (other: unknown) => void) => void): void {
  let turn = 0;
  eachValue(inputs, (holder, key, field) => {
    const [value, index] = [holder[key], Array.isArray(holder) && holder !== inputs.before ? key : undefined];
    if (isObject(value)) visit(turn++, value, placeOf(field, index), (other) => { replace(holder, key, other); });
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
