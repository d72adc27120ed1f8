import { eachValue, replace, type Inputs } from "./inputs.js";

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

/** The objects that one event has reached, and that other keys hold too, as it found them. */
export class SharedObjects {
  #found: Map<object, { json: string; others: Iterable<string> }> | undefined;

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

/** Makes one object of those in a replay's values that are equal, which is the likeliest past of an event that changed a shared one. */
export function shareEquals({ before }: Inputs): void {
  const first = new Map<string, unknown>();
  eachValue({ payload: null, before }, (holder, key) => {
    const value = holder[key];
    if (typeof value !== "object" || value === null) return;
    const json = JSON.stringify(value);
    if (first.has(json)) replace(holder, key, first.get(json));
    else first.set(json, value);
  });
}
