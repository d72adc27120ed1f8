import { passForPlain } from "./json.js";

export type Reviver = (key: string, value: unknown) => unknown;

let looks = 0;

function note<Found>(name: PropertyKey, found: Found): Found {
  if (name !== "toJSON" && name !== Symbol.toStringTag) looks++; // recording asks for those
  return found;
}

const objectSpy = new Proxy({}, {
  get: (plain, name, self) => note<unknown>(name, Reflect.get(plain, name, self)),
  has: (plain, name) => note(name, name in plain),
  set: (plain, name, value, self) => note(name, Reflect.set(plain, name, value, self)),
  getPrototypeOf: () => note("__proto__", Object.prototype),
});
passForPlain(objectSpy);

/** An instance's JSON may be a list, a text or a number. This notes a look for a member that none of those has. */
const spyOn = (prototype: object): object => new Proxy(Object.create(prototype) as object, {
  get(plain, name, self): unknown {
    const found: unknown = Reflect.get(plain, name, self);
    return typeof name === "string" && !(name in plain) && Number.isNaN(Number(name)) ? note(name, found) : found;
  },
});

const listSpy = spyOn(Array.prototype);
const primitiveSpy = spyOn(Object.prototype);

/**
 * Reports whether a run asks a value for what only its class could have told: a member that it lacks, or its ancestry.
 * Texts and numbers have no prototypes of their own, so all the process's are watched from then on.
 */
export function looksForClass(run: (revive: Reviver) => unknown): boolean {
  for (const { prototype } of [String, Number]) Reflect.setPrototypeOf(prototype, primitiveSpy);
  const earlier = looks;
  run((_, value) => (typeof value === "object" && value !== null ? (Object.setPrototypeOf(value, Array.isArray(value) ? listSpy : objectSpy) as unknown) : value));
  return looks > earlier;
}
