import { instanceAt } from "./form.js";
import { eachValue, replace, type Inputs } from "./inputs.js";
import { passForPlain } from "./json.js";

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

const [listSpy, textSpy, numberSpy, truthSpy] = [Array, String, Number, Boolean].map(({ prototype }: { prototype: object }) => spyOn(prototype));

/** A text or a number is watched as an object, which the instance was too. */
function spied(value: unknown): unknown {
  if (Array.isArray(value)) return Object.setPrototypeOf(value, listSpy ?? null);
  const box = Object.defineProperty(Object(value) as object, "toJSON", { value: () => value });
  return Object.setPrototypeOf(box, (typeof value === "string" ? textSpy : typeof value === "number" ? numberSpy : truthSpy) ?? null);
}

/**
 * Reports whether a run asks a value for what only its class could have told: a member that it lacks, or its ancestry.
 * Other values than objects are watched only where their form says, since V8 is slow to shift a list that is.
 */
export function looksForClass(form: string[], run: (disguise: (inputs: Inputs) => void) => void): boolean {
  const [earlier, words] = [looks, new Set(form)];
  run((inputs) => {
    eachValue(inputs, (holder, key, field) => {
      const value = holder[key];
      if (value === null || value === undefined) return;
      if (typeof value === "object" && !Array.isArray(value)) Object.setPrototypeOf(value, objectSpy);
      else if (words.size > 1 && words.has(instanceAt(field))) replace(holder, key, spied(value));
    });
  });
  return looks > earlier;
}
