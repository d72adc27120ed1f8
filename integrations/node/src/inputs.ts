export type Holder = Record<string, unknown>;

/** What a reducer is given for an event. */
export interface Inputs {
  payload: unknown;
  before: Holder;
  /** Those of `before` whose members are keys' values, and so lie in no field. */
  collections?: unknown[];
  /** If `before` is a list: the key of each value, or what the keys of a collection's members begin with. */
  names?: string[];
}

/** Visits each value in them, after all that it holds, with the field and the state's key that it is or lies in. A visit may replace it. */
export function eachValue(inputs: Inputs, visit: (holder: Holder, key: string, field: string, stateKey: string | undefined) => void): void {
  const below = (holder: Holder, key: string, field: string, stateKey?: string): void => {
    const value = holder[key];
    if (typeof value === "object" && value !== null) {
      const isCollection = inputs.collections?.includes(value) ?? false;
      for (const name of Object.keys(value)) below(value as Holder, name, Array.isArray(value) || isCollection ? field : name, isCollection ? (stateKey ?? "") + name : stateKey);
    }
    visit(holder, key, field, stateKey);
  };
  below(inputs as unknown as Holder, "payload", "");
  for (const key of Object.keys(inputs.before)) below(inputs.before, key, "", inputs.names?.[Number(key)] ?? key);
}

/** The key may be `__proto__`, or have a getter. */
export function replace(holder: Holder, key: string, value: unknown): void {
  Object.defineProperty(holder, key, { value, writable: true, enumerable: true, configurable: true });
}

export function freezeValues(inputs: Inputs): void {
  eachValue(inputs, (holder, key) => Object.freeze(holder[key]));
}
