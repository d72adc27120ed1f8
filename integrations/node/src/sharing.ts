/**
 * The objects of a state that several keys hold. To change one in place changes all those keys.
 * It learns of them from keys that are recorded together, so an event of one key costs nothing until there is one.
 */
export class Holders {
  #keys: WeakMap<object, Set<string>> | undefined;

  /** It takes values that `toJSON` has taken, as does `release`. */
  note(entries: [string, unknown][]): void {
    if (entries.length < 2 && !this.#keys) return;
    const firstHolder = new Map<object, string>();
    for (const [key, value] of entries) {
      eachObject(value, (object) => {
        const [keys, first] = [this.#keys?.get(object), firstHolder.get(object)];
        if (keys) keys.add(key);
        else if (first === undefined) firstHolder.set(object, key);
        else if (first !== key) (this.#keys ??= new WeakMap()).set(object, new Set([first, key]));
      });
    }
  }

  /** Takes a key off the objects that it shares, until it is noted again, and adds each of those to an event's, with its other keys. */
  release(key: string, value: unknown, shared: SharedObjects): void {
    if (!this.#keys) return;
    eachObject(value, (object) => {
      const keys = this.#keys?.get(object);
      keys?.delete(key);
      if (keys?.size) shared.add(object, keys);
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
