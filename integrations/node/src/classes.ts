import { isComputed } from "./computed.js";
import { computedWord, hiddenWord, instanceAt, instancesWord, libraryDateWord, logInstanceAt, logInstancesWord, plainKeysWord, wordAt } from "./form.js";
import { eachValue, replace, type Inputs } from "./inputs.js";
import { isDateText, isOnlyDate, passForPlain } from "./json.js";
import { isBranch } from "./layout.js";

/** Is told of each look during a run. */
let onLook: ((name: PropertyKey) => void) | undefined;

function note<Found>(name: PropertyKey, found: Found): Found {
  if (name === "toJSON" || name === Symbol.toStringTag) return found; // recording asks for those
  onLook?.(name);
  return found;
}

const objectSpy = new Proxy({}, {
  get: (plain, name, self) => note<unknown>(name, Reflect.get(plain, name, self)),
  has: (plain, name) => note(name, name in plain),
  set: (plain, name, value, self) => note(name, Reflect.set(plain, name, value, self)),
  getPrototypeOf: () => note("__proto__", Object.prototype),
});
passForPlain(objectSpy);

/**
 * An instance's JSON may be a list, a text or a number. This notes a look for a member that none of those has, or that a class may
 * have with another meaning, as a decimal's `sub`. A record's marks cover conversions, and a list whose methods are its own.
 */
const spyOn = (prototype: object): object => new Proxy(Object.create(prototype) as object, {
  get(plain, name, self): unknown {
    const found: unknown = Reflect.get(plain, name, self);
    const isPlain = Array.isArray(prototype) ? name in plain : name === "toString" || name === "valueOf";
    return typeof name === "string" && !isPlain && Number.isNaN(Number(name)) ? note(name, found) : found;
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
export function looksForClass(form: string[], run: Run): boolean {
  const words = new Set(form);
  return looksAt(() => true, (value, field) => isObject(value) || (words.size > 1 && words.has(instanceAt(field))), run);
}

/**
 * The same for those values only that are like an instance which the log has held. What such a run makes of the JSON may be
 * just what a build does that never looks, so it can't even confirm a record. If the record's own run met an instance, this may be
 * that very build, so then only a member counts that some instance has hidden from its JSON, or one whose lack breaks the run off, as a method's does.
 */
export function needsClass(form: string[], keysGiven: number, run: Run<{ error: unknown } | undefined>): boolean {
  if (needsLibraryDate(form, run)) return true;
  const words = new Set(form.filter((word) => word.startsWith(logInstancesWord)));
  if (words.size === 0 || form.includes(plainKeysWord(keysGiven))) return false;
  const isWatched = (value: unknown, field: string) => (isObject(value) && words.has(logInstancesWord)) || words.has(logInstanceAt(value, field));
  if (!form.includes(instancesWord)) return looksAt(() => true, isWatched, run);
  const seen = { lack: false, typeError: false };
  const isHidden = (name: PropertyKey): boolean => {
    if (typeof name !== "string" || name in Object.prototype) return false;
    seen.lack = true;
    return form.includes(hiddenWord) || form.includes(wordAt(hiddenWord, name));
  };
  return looksAt(isHidden, isWatched, (disguise) => (seen.typeError = run(disguise)?.error instanceof TypeError)) || (seen.lack && seen.typeError);
}

/** A library's date is replayed as a text and as a `Date`. This is for a member that neither has. */
function needsLibraryDate(form: string[], run: Run): boolean {
  const isSuch = (value: unknown, field: string) => isDateText(value) && (form.includes(libraryDateWord) || form.includes(wordAt(libraryDateWord, field)));
  return form.some((word) => word.startsWith(libraryDateWord)) && looksAt((name) => !(name in Date.prototype || name in String.prototype), isSuch, run);
}

/** Reports whether a replay was given a value like one that the log has held computed, in a key that its record may not have marked. */
export function mayHoldComputed(form: string[], keysGiven: number, inputs: () => Inputs): boolean {
  const words = new Set(form.filter((word) => word.startsWith(computedWord)));
  if (words.size === 0 || form.includes(plainKeysWord(keysGiven))) return false;
  let found = words.has(computedWord);
  eachValue(inputs(), (holder, key, field) => {
    const value = holder[key];
    found ||= typeof value === "object" && value !== null && words.has(computedWord + logInstanceAt(value, field));
  });
  return found;
}

type Run<Thrown = unknown> = (disguise: (inputs: Inputs) => void) => Thrown;

const isObject = (value: unknown): value is object => typeof value === "object" && !Array.isArray(value);

function looksAt(counts: (name: PropertyKey) => boolean, isWatched: (value: unknown, field: string) => boolean, run: Run): boolean {
  const seen = { any: false };
  onLook = (name) => (seen.any ||= counts(name));
  run((inputs) => {
    eachValue(inputs, (holder, key, field) => {
      const value = holder[key];
      if (value === null || value === undefined || !isWatched(value, field)) return;
      if (isObject(value)) Object.setPrototypeOf(value, objectSpy);
      else replace(holder, key, spied(value));
    });
  });
  onLook = undefined;
  return seen.any;
}

/** Gives the names of an object's own fields and getters. */
function fieldsOf(holder: object, isWanted: (name: string) => boolean = () => true): string[] {
  return Object.getOwnPropertyNames(holder).filter((name) => isWanted(name) && typeof Object.getOwnPropertyDescriptor(holder, name)?.value !== "function");
}

/** A log that has had more kinds of instances than this is taken to have had any object as one. */
const maxKinds = 8;

const maxHiddenInPayload = 64;

/** The instances that a log's state has had. Another build may ask for any key, so all values count. */
export class InstanceKinds {
  readonly #words = new Set<string>();
  #objects = 0;
  readonly #hidden = new Set<string>();
  readonly #computed = new Set<string>();
  readonly #dates = new Set<string>();
  /** By prototype. */
  readonly #inherited = new Map<object, string[]>();

  /** One payload's words don't pile up as a log's do, so it can name all that its instances hide. */
  constructor(readonly isOfPayload = false) {}

  get form(): string[] {
    const orAny = (words: Set<string>, any: string) => (words.size > maxKinds ? [any] : words);
    return [...this.#words, ...orAny(this.#computed, computedWord), ...orAny(this.#dates, libraryDateWord)].sort();
  }

  /** A class may change, so it is read anew for each record. */
  forgetClasses(): void {
    if (this.#inherited.size > 0) this.#inherited.clear();
  }

  /** It takes a value that `toJSON` has taken. */
  add(value: unknown, field = ""): void {
    if (typeof value !== "object" || value === null) return;
    const hasOwnForm = "toJSON" in value && typeof value.toJSON === "function";
    const json = hasOwnForm ? (value as { toJSON(): unknown }).toJSON() : value;
    const computed = isComputed(value, json);
    if (computed && this.#computed.size <= maxKinds) this.#computed.add(computedWord + logInstanceAt(json, field));
    if (isDateText(json) && !isOnlyDate(value, json) && this.#dates.size <= maxKinds) this.#dates.add(wordAt(libraryDateWord, field));
    if (hasOwnForm ? !isDateText(json) : !Array.isArray(value) && (computed || !isBranch(value))) {
      this.#note(logInstanceAt(json, field), isObject(json));
      this.#noteHidden(value, json);
    }
    if (Array.isArray(json)) for (const element of json) this.add(element, field);
    else if (isObject(json)) for (const [name, inner] of Object.entries(json)) this.add(inner, name);
  }

  #noteHidden(instance: object, json: unknown): void {
    if (this.#words.has(hiddenWord)) return; // a Buffer has a name for each byte
    if (this.isOfPayload && ArrayBuffer.isView(instance)) return void this.#words.add(wordAt(hiddenWord, "length")).add(wordAt(hiddenWord, "byteLength"));
    const isNew = (name: string) => !this.#hidden.has(name) && !Object.hasOwn(Object(json) as object, name);
    for (let holder: object | null = instance; holder && holder !== Object.prototype; holder = Object.getPrototypeOf(holder) as object | null) {
      for (const name of holder === instance ? fieldsOf(holder, isNew) : this.#inheritedFields(holder).filter(isNew)) {
        if (this.#hidden.size === (this.isOfPayload ? maxHiddenInPayload : maxKinds)) return void this.#words.add(hiddenWord);
        this.#hidden.add(name);
        this.#words.add(wordAt(hiddenWord, name));
      }
    }
  }

  #inheritedFields(prototype: object): string[] {
    const fields = this.#inherited.get(prototype) ?? fieldsOf(prototype);
    this.#inherited.set(prototype, fields);
    return fields;
  }

  #note(word: string, isOfObject: boolean): void {
    if (this.#words.has(word)) return;
    if (isOfObject) this.#words.add(++this.#objects > maxKinds ? logInstancesWord : word);
    else if (this.#words.size < 3 * maxKinds) this.#words.add(word);
  }
}
