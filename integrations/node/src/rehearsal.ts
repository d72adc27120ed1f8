// Finds the keys that an immutable reducer needs for an event, by running it on a small copy of the state.
//
// Such a reducer copies a whole collection to change one member, and nothing shows what it then reads of the copy.
// So the copy holds only the members that the reducer asks for, or that the payload names, and a decoy for all the
// others. If the reducer leaves the decoy alone, and the real run has the same outcome, those keys are enough.
// The reducer command does the same on the recorded keys, and so gets the outcome that was recorded.
import { toJSON } from "./json.js";
import { put, restKey, type Branch, type Layout, type Part } from "./layout.js";

/** As Redux has it: gives the next state, and changes neither argument. */
export type ImmutableReducer<Tree, Action> = (state: Tree, action: Action) => Tree;

/** Where a rehearsal gets its values. */
export interface Supply {
  /** Reports whether a key is present, which doesn't count as reading it. */
  has(key: string): boolean;
  /** Reads a key, and gives its JSON. */
  read(key: string): string;
  /** Is told that a collection has been listed, as for a copy. */
  noteCopy?(): void;
}

/** The JSON of each key that was read, after the event. */
export type Outcome = Map<string, string>;

/** Each new run finds at least one more key. Past this many, it is quicker to list them all. */
const maxRuns = 8;

/** Values that name more members than this are likely to be an index of them all. */
const maxNamed = 64;

const decoyName = "(other keys)";

/** Ends a run that can't count. It is made once, since a stack trace is slow. */
const breakOff = new Error("splitpoint has broken off a trial run of this reducer");

/** What a replay adds to a rehearsal. */
interface Variation {
  /** Keys that the copy has from the start. */
  keys?: string[];
  /** Names under which each collection has its decoy too, unless they have been read. */
  decoys?: string[];
}

/** Gives nothing if the event needs all keys. The payload is JSON. */
export function rehearse(layout: Layout, supply: Supply, reducer: ImmutableReducer<unknown, unknown>, payload: string, { keys = [], decoys = [] }: Variation = {}): Outcome | undefined {
  const read = new Map(keys.map((key) => [key, supply.read(key)]));
  /** Gives the members that some JSON names, and that are yet to be read. */
  const namedIn = (json: string): string[] => {
    const names = namesIn(JSON.parse(json), []);
    return layout.parts.flatMap((part) => (part.isCollection ? names.map((name) => part.name + name).filter((key) => !read.has(key) && supply.has(key)) : []));
  };
  for (const key of namedIn(payload)) read.set(key, supply.read(key));
  if (!layout.partOf(restKey) && supply.has(restKey)) read.set(restKey, supply.read(restKey));
  for (let runs = 0; runs < maxRuns; runs++) {
    const run = new Run(layout, supply, read, decoys);
    let outcome: Outcome | undefined;
    try {
      outcome = run.outcomeOf(reducer(run.tree, JSON.parse(payload)));
    } catch {
      // It may have thrown for want of a key.
    }
    if (run.needsAll) return undefined;
    if (run.lacked) continue;
    if (outcome) return outcome;
    // That is likely one that a value names, as an order does its items. Otherwise only the whole state can tell.
    const named = new Set(namedIn(`[${[...read.values()].join()}]`));
    if (named.size === 0 || named.size > maxNamed) return undefined;
    for (const key of named) read.set(key, supply.read(key));
  }
  return undefined;
}

/** Gathers a value's texts, numbers and names of fields. */
export function namesIn(value: unknown, names: string[]): string[] {
  if (typeof value === "string" || typeof value === "number") names.push(String(value));
  if (typeof value !== "object" || value === null) return names;
  for (const [field, inner] of Object.entries(value)) {
    if (!Array.isArray(value)) names.push(field);
    namesIn(inner, names);
  }
  return names;
}

/** One run of the reducer, on the keys that have been read so far. */
class Run {
  readonly tree: unknown;
  /** It wanted a key that it couldn't be given any more. That has been read, for the next run. */
  lacked = false;
  /** It looked at the members that it wasn't given, or dropped them. */
  needsAll = false;
  readonly #layout: Layout;
  readonly #supply: Supply;
  readonly #read: Map<string, string>;
  /** For each collection its decoy, and for each other part that hasn't been read what takes its place. */
  readonly #standIns = new Map<Part, object>();
  readonly #moreDecoys: string[];

  constructor(layout: Layout, supply: Supply, read: Map<string, string>, moreDecoys: string[]) {
    this.#moreDecoys = moreDecoys;
    this.#layout = layout;
    this.#supply = supply;
    this.#read = read;
    const rest = layout.partOf(restKey) ? undefined : this.#copy(restKey);
    this.tree = layout.join(rest, (part) => (part.isCollection ? this.#collection(part) : (this.#copy(part.name) ?? this.#unread(part))));
  }

  /** Reads the keys that the run has written too. */
  outcomeOf(next: unknown): Outcome {
    for (const [part, standIn] of this.#standIns) {
      const found = this.#layout.at(next, part);
      if (!part.isCollection) {
        if (found !== standIn) this.#lack(part.name);
      } else if (this.#decoyNames(part).every((name) => found[name] === standIn)) {
        for (const name of Object.keys(found)) if (found[name] !== standIn) this.#noteWritten(part.name + name);
      } else {
        this.#needAll();
      }
    }
    if (this.#layout.rest(next) !== undefined) this.#noteWritten(restKey);
    return new Map(Array.from(this.#read.keys(), (key) => [key, toJSON(this.#layout.get(next, key))]));
  }

  #decoyNames(part: Part): string[] {
    return [decoyName, ...this.#moreDecoys.filter((name) => !this.#read.has(part.name + name))];
  }

  #noteWritten(key: string): void {
    if (this.#fetch(key)) this.lacked = true;
  }

  /** Reports whether a key is present, and was yet to be read. */
  #fetch(key: string): boolean {
    if (this.#read.has(key)) return false;
    const json = this.#supply.read(key);
    this.#read.set(key, json);
    return json !== "null";
  }

  #copy(key: string): unknown {
    return (JSON.parse(this.#read.get(key) ?? "null") as unknown) ?? undefined;
  }

  #collection(part: Part): Branch {
    const members: Branch = {};
    for (const [key, json] of this.#read) {
      if (json !== "null" && key.startsWith(part.name)) put(members, key.slice(part.name.length), JSON.parse(json));
    }
    const decoy = newStandIn(() => this.#needAll());
    for (const name of this.#decoyNames(part)) put(members, name, decoy);
    this.#standIns.set(part, decoy);
    let wasCopied = false;
    const ask = (name: string | symbol): string | symbol => {
      if (typeof name === "symbol" || members[name] === decoy) return name;
      // Immer asks any object for its `__proto__`, which would give all events a key in common.
      if (name in Object.prototype && !this.#supply.has(part.name + name)) return name;
      if (!this.#fetch(part.name + name)) return name;
      if (wasCopied || !put(members, name, this.#copy(part.name + name))) this.#lack(part.name + name);
      return name;
    };
    return new Proxy(members, {
      get: (_, name): unknown => Reflect.get(members, ask(name)),
      has: (_, name) => Reflect.has(members, ask(name)),
      getOwnPropertyDescriptor: (_, name) => Reflect.getOwnPropertyDescriptor(members, ask(name)),
      deleteProperty: (_, name) => Reflect.deleteProperty(members, ask(name)),
      ownKeys: () => {
        wasCopied = true;
        this.#supply.noteCopy?.();
        return Reflect.ownKeys(members);
      },
    });
  }

  /** `combineReducers` hands each slice to its reducer for every event, which alone is no reading. */
  #unread(part: Part): object {
    const standIn = newStandIn(() => this.#lack(part.name));
    this.#standIns.set(part, standIn);
    return standIn;
  }

  #lack(key: string): never {
    this.#fetch(key);
    this.lacked = true;
    throw breakOff;
  }

  #needAll(): never {
    this.needsAll = true;
    throw breakOff;
  }
}

const nothing = Object.freeze({});

/** Gives an object that tells of any look into it. Immer's questions, whether it is frozen or a draft, are none. */
function newStandIn(onLook: () => never): object {
  let isAskedIfFrozen = false;
  const isContent = (name: string | symbol) => typeof name === "string" || name === Symbol.iterator || name === Symbol.toPrimitive;
  return new Proxy(nothing, {
    get: (_, name) => (isContent(name) ? onLook() : undefined),
    has: (_, name) => isContent(name) && onLook(),
    getOwnPropertyDescriptor: (_, name) => (isContent(name) ? onLook() : undefined),
    set: onLook,
    deleteProperty: onLook,
    isExtensible() {
      isAskedIfFrozen = true; // which goes on to ask for the fields
      return false;
    },
    ownKeys() {
      if (!isAskedIfFrozen) onLook();
      isAskedIfFrozen = false;
      return [];
    },
  });
}
