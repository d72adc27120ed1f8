/** An object of a state's tree. */
export type Branch = Record<string, unknown>;

/** The key of all that no path covers. */
export const restKey = "(rest)";

/** A key that is always absent, and says that the others are the entire state. The debugger gives it, and so do v0.6's records. */
export const allKey = "(all keys)";

/**
 * Gives the key that a record lists if it has all of a part. For a collection that key is always absent. It is no mark on the build,
 * since the debugger tries one replica's event on the keys that any has listed.
 */
export const wholeKey = ({ name, isCollection }: Part): string => (isCollection ? `(all of ${name}*)` : name);

/** A place in the tree that `keys` names. */
export interface Part {
  /** The fields that lead to it. */
  path: string[];
  /** Each of its members is a key. Otherwise it is one key itself. */
  isCollection: boolean;
  /** Its key, or how its members' keys begin. */
  name: string;
}

/** The fields that lead to parts. */
type Trunk = Map<string, Trunk | Part>;

const isObject = (value: unknown): value is Branch => typeof value === "object" && value !== null;

/** Each realm has an `Object.prototype` of its own. */
export function isBranch(value: unknown): value is Branch {
  const prototype = isObject(value) && (Object.getPrototypeOf(value) as object | null);
  return prototype !== false && (prototype === null || Object.getPrototypeOf(prototype) === null);
}

export const own = (branch: Branch, name: string): unknown => (Object.hasOwn(branch, name) ? (branch[name] ?? undefined) : undefined);

/** Reports whether a member is there, and is one that a record has as absent. */
export const isNullMember = (collection: Branch, name: string): boolean => Object.hasOwn(collection, name) && own(collection, name) === undefined;

export const hasNull = (collection: Branch): boolean => Object.values(collection).some((value) => value === null || value === undefined);

/** The name may be `__proto__`. */
export function put(branch: Branch, name: string, value: unknown): void {
  if (name === "__proto__") Object.defineProperty(branch, name, { value, writable: true, enumerable: true, configurable: true });
  else branch[name] = value; // which is far quicker
}

/** Says how a tree is cut into keys. */
export class Layout {
  readonly parts: Part[];
  readonly #trunk: Trunk | Part;

  /** It throws for paths that are malformed, or that overlap. */
  constructor(keys: readonly string[]) {
    this.parts = keys.map(parsePath);
    const above = new Map<string, Trunk | Part>(); // holds the root, which may be a part too
    for (const part of this.parts) plant(above, ["", ...part.path], part);
    this.#trunk = above.get("") ?? new Map();
  }

  /** Gives what a tree holds at a part. It throws if the tree has another shape, of which a record would say nothing. */
  at(tree: unknown, part: Part): Branch {
    let found = tree;
    for (const field of part.path) found = isBranch(found) ? own(found, field) : undefined;
    if (part.isCollection ? isBranch(found) : isObject(found)) return found as Branch;
    throw new Error(`the state must always have ${part.isCollection ? "a plain object" : "an object or a list"} at ${JSON.stringify(part.path.join("."))}, as keys names that`);
  }

  /** Gives the part that a key lies in, or nothing for the rest. */
  partOf(key: string): Part | undefined {
    return this.parts.find(({ name, isCollection }) => (isCollection ? key.startsWith(name) : key === name));
  }

  get(tree: unknown, key: string): unknown {
    const part = this.partOf(key);
    if (!part) return key === restKey ? this.rest(tree) : undefined;
    const found = this.at(tree, part);
    return part.isCollection ? own(found, key.slice(part.name.length)) : found;
  }

  entries(tree: unknown): [string, unknown][] {
    const entries = this.parts.flatMap((part): [string, unknown][] => {
      const found = this.at(tree, part);
      return part.isCollection ? Object.entries(found).map(([name, value]) => [part.name + name, value]) : [[part.name, found]];
    });
    const rest = this.rest(tree);
    return rest === undefined ? entries : [...entries, [restKey, rest]];
  }

  /** Gives the tree without its parts, or nothing if that is empty. */
  rest(tree: unknown): unknown {
    return prune(tree, this.#trunk);
  }

  /** Puts a tree together. Each field that leads to a part has the place that `placesIn` gave, or else comes last. Then `reorder` has its say. */
  join(rest: unknown, partAt: (part: Part) => unknown, places: number[] = [], reorder = (names: string[]) => names): unknown {
    const left = places.toReversed();
    const graft = (value: unknown, trunk: Trunk | Part): unknown => {
      if (!(trunk instanceof Map)) return partAt(trunk);
      if (trunk.size === 0) return value;
      const others = isBranch(value) ? value : {};
      const names = Object.keys(others).filter((field) => !trunk.has(field));
      const placed = [...trunk.keys()].map((field, i) => ({ field, place: left.pop() ?? names.length + i }));
      for (const { field, place } of placed.sort((a, b) => a.place - b.place)) names.splice(place, 0, field);
      const grafted = new Map(Array.from(trunk, ([field, below]) => [field, graft(own(others, field), below)]));
      const branch: Branch = {};
      for (const field of reorder(names)) put(branch, field, trunk.has(field) ? grafted.get(field) : others[field]);
      return branch;
    };
    return graft(rest, this.#trunk);
  }

  /** Gives the place of each field that leads to a part, or nothing if they all come last, in the order of the keys. */
  placesIn(tree: unknown): number[] | undefined {
    const found = { places: [] as number[], isUsual: true };
    const note = (value: unknown, trunk: Trunk | Part): void => {
      if (!(trunk instanceof Map) || !isBranch(value)) return;
      const names = Object.keys(value).filter((field) => value[field] !== undefined);
      for (const [i, field] of [...trunk.keys()].entries()) {
        const place = Math.max(names.indexOf(field), 0);
        found.places.push(place);
        found.isUsual &&= place === names.length - trunk.size + i;
      }
      for (const [field, below] of trunk) note(value[field], below);
    };
    note(tree, this.#trunk);
    return found.isUsual ? undefined : found.places;
  }

  /** Gives a tree like another, with its fields in their order, and with something else for each part and each other value. */
  map(tree: unknown, partAt: (part: Part) => unknown, other: (value: unknown) => unknown): unknown {
    const mapBelow = (value: unknown, trunk: Trunk | Part | undefined): unknown => {
      if (trunk && !(trunk instanceof Map)) return partAt(trunk);
      if (!trunk?.size || !isBranch(value)) return other(value);
      const branch = Object.fromEntries(Object.entries(value).map(([field, below]) => [field, mapBelow(below, trunk.get(field))]));
      return Object.isFrozen(value) ? Object.freeze(branch) : branch;
    };
    return mapBelow(tree, this.#trunk);
  }

  /** Gives a tree like another, less the members that a record has as absent. */
  withoutNulls(tree: unknown): unknown {
    const present = (members: Branch) => Object.fromEntries(Object.entries(members).filter(([name]) => !isNullMember(members, name)));
    return this.map(tree, (part) => (part.isCollection ? present(this.at(tree, part)) : this.at(tree, part)), (other) => other);
  }

  /** Gives the rest, and then each part, as far as some values by key have them. */
  group(values: Branch): unknown[] {
    const collections = new Map(this.parts.filter((part) => part.isCollection).map((part): [Part | undefined, Branch] => [part, {}]));
    for (const key of Object.keys(values)) {
      const part = this.partOf(key);
      const collection = collections.get(part);
      if (part && collection && values[key] !== null) put(collection, key.slice(part.name.length), values[key]);
    }
    return [this.partOf(restKey) ? undefined : own(values, restKey), ...this.parts.map((part) => collections.get(part) ?? own(values, part.name))];
  }

  /** Gives the names of the members that some values by key have as absent. */
  absentMembers(values: Branch, part: Part): string[] {
    const isMember = (key: string) => this.partOf(key) === part && key !== allKey && key !== wholeKey(part);
    return Object.keys(values).filter((key) => values[key] === null && isMember(key)).map((key) => key.slice(part.name.length));
  }

  /** Gives the tree that has these keys. */
  treeOf(values: Branch): unknown {
    const [rest, ...parts] = this.group(values);
    return this.join(structuredClone(rest), (part) => parts[this.parts.indexOf(part)]);
  }
}

function parsePath(text: string): Part {
  const fields = text.split(".");
  const isCollection = fields.at(-1) === "*";
  const path = isCollection ? fields.slice(0, -1) : fields;
  if (text === restKey || text === allKey || path.some((field) => field === "" || field === "*")) throw new Error(`the path ${JSON.stringify(text)} must be fields joined by dots, of which only the last may be *`);
  return { path, isCollection, name: isCollection ? text.slice(0, -1) : text };
}

function plant(trunk: Trunk, [field = "", ...below]: string[], part: Part): void {
  const next = trunk.get(field) ?? (below.length > 0 ? new Map<string, Trunk | Part>() : part);
  trunk.set(field, next);
  if (next instanceof Map && below.length > 0) plant(next, below, part);
  else if (next !== part) throw new Error(`the path ${JSON.stringify(part.name + (part.isCollection ? "*" : ""))} overlaps another`);
}

function prune(value: unknown, trunk: Trunk | Part | undefined): unknown {
  if (!trunk) return value;
  if (!(trunk instanceof Map)) return undefined;
  if (trunk.size === 0 || !isBranch(value)) return value;
  let rest: Branch | undefined;
  for (const field of Object.keys(value)) {
    const left = prune(value[field], trunk.get(field));
    if (left !== undefined) put((rest ??= {}), field, left);
  }
  return rest;
}
