// A record has an event's inputs as JSON with sorted fields. Their form is some words that say what else a replay needs.
//
//   1x9k2f:1.0.2   Objects whose names have this hash held them in this order, each by its place among the sorted ones.
//                  If such objects differ in order, the word has each one's places in turn, joined by commas.
//   1x9k2f+ZHVl    One with such names also had a field of this name, in base64url, that was undefined.
//   @              The instances of classes were recorded as objects, but for those that the next words give.
//   @3k1p0z        A field whose name has this hash held one that was recorded as a text, a number or a list.
//
// Names such as "7" are left out of a hash and an order, since JavaScript always has those first.

interface Shape {
  hash: string;
  /** All the names, as an object that is parsed from a record has them. */
  asRecorded: string[];
  /** Empty if they are sorted. */
  places: string;
}

const isIndex = (name: string): boolean => /^(0|[1-9]\d{0,9})$/.test(name) && Number(name) < 2 ** 32 - 1;

const beyondPlane = /[\ud800-\udfff]/;

/** As records do, by their UTF-8. */
const sorted = (names: string[]): string[] => (beyondPlane.test(names.join()) ? names.toSorted((a, b) => Buffer.compare(Buffer.from(a), Buffer.from(b))) : names.toSorted());

/** FNV-1a. Two sets of names with one hash only share a word. */
function hashOf(names: string[]): string {
  const text = JSON.stringify(names);
  let hash = 0x811c9dc5;
  for (let i = 0; i < text.length; i++) hash = Math.imul(hash ^ text.charCodeAt(i), 0x01000193);
  return (hash >>> 0).toString(36);
}

function newShape(all: string[]): Shape {
  const names = all.filter((name) => !isIndex(name));
  const inOrder = sorted(names);
  const placeOf = new Map(inOrder.map((name, place) => [name, place.toString(36)]));
  const isSorted = names.every((name, place) => name === inOrder[place]);
  return { hash: hashOf(inOrder), asRecorded: [...all.slice(0, all.length - names.length), ...inOrder], places: isSorted ? "" : names.map((name) => placeOf.get(name)).join(".") };
}

/** The shapes that were met last, by their first names. Most objects have one of a few. */
const known = new Map<string, { names: string[]; shape: Shape }[]>();
const [maxFirstNames, maxAlike, maxNames, maxNameLength] = [256, 4, 32, 64];

function shapeOf(names: string[]): Shape {
  const first = names[0] ?? "";
  const alike = known.get(first) ?? [];
  for (const other of alike) if (other.names.length === names.length && other.names.every((name, i) => name === names[i])) return other.shape;
  const shape = newShape(names);
  if (names.length > maxNames || names.some((name) => name.length > maxNameLength)) return shape;
  if (known.size >= maxFirstNames) known.clear();
  known.set(first, [{ names, shape }, ...alike.slice(0, maxAlike - 1)]);
  return shape;
}

type Fields = Record<string, unknown>;

/** Visits the objects in the same turn, whatever the order of their fields. A visit may change that order. */
function eachObject(value: unknown, visit: (shape: Shape, object: Fields, names: string[]) => void): void {
  if (typeof value !== "object" || value === null) return;
  if (Array.isArray(value)) {
    for (let i = 0; i < value.length; i++) eachObject(value[i], visit);
    return;
  }
  const names = Object.keys(value);
  const shape = shapeOf(names);
  visit(shape, value as Fields, names);
  for (const name of shape.asRecorded) eachObject((value as Fields)[name], visit);
}

/** Gives the words for the order of fields in a value that was parsed from JSON. */
export function orderOf(value: unknown): string[] {
  const turns = new Map<string, string[]>();
  eachObject(value, ({ hash, places }) => {
    const earlier = turns.get(hash);
    if (earlier) earlier.push(places);
    else turns.set(hash, [places]);
  });
  const words: string[] = [];
  for (const [hash, all] of turns) {
    const places = all.every((each) => each === all[0]) ? all[0] : all.join();
    if (places) words.push(`${hash}:${places}`);
  }
  return words;
}

/**
 * Puts a recorded value's fields back in their order. It moves them from where they are, and not from where they would be
 * if sorted. So a debugger that shuffles them, to see whether their order matters, still gets another order each time.
 */
export function restoreOrder(value: unknown, form: string[]): void {
  const turns = new Map(wordsWith(":", form).map(([hash, places = ""]) => [hash, { all: places.split(","), taken: 0 }]));
  if (turns.size === 0) return;
  eachObject(value, ({ hash }, object, all) => {
    const turn = turns.get(hash);
    const places = turn?.all[turn.taken++ % turn.all.length]?.split(".");
    const names = all.filter((name) => !isIndex(name));
    if (places?.length !== names.length) return;
    for (const name of places.flatMap((place) => names[parseInt(place, 36)] ?? [])) putLast(object, name, object[name]);
  });
}

const wordsWith = (sign: string, form: string[]): string[][] => form.filter((word) => word.includes(sign)).map((word) => word.split(sign));

function putLast(object: Fields, name: string, value: unknown): void {
  Reflect.deleteProperty(object, name);
  Object.defineProperty(object, name, { value, writable: true, enumerable: true, configurable: true }); // the name may be __proto__
}

/** Gives the words for an object's undefined fields. */
export function undefinedIn(object: Fields): string[] {
  const names = Object.keys(object);
  const lost = names.filter((name) => object[name] === undefined);
  if (lost.length === 0) return [];
  const { hash } = shapeOf(names.filter((name) => object[name] !== undefined));
  return lost.map((name) => `${hash}+${Buffer.from(name).toString("base64url")}`);
}

export const hasUndefined = (form: string[]): boolean => form.some((word) => word.includes("+"));

/** Puts those back, in each object that has the same other fields. */
export function restoreUndefined(value: unknown, form: string[]): void {
  const lost = new Map<string, string[]>();
  for (const [hash = "", name = ""] of wordsWith("+", form)) {
    if (!lost.has(hash)) lost.set(hash, []);
    lost.get(hash)?.push(Buffer.from(name, "base64url").toString());
  }
  if (lost.size === 0) return;
  eachObject(value, ({ hash }, object) => {
    for (const name of lost.get(hash) ?? []) if (!Object.hasOwn(object, name)) putLast(object, name, undefined);
  });
}

export const instancesWord = "@";

/** The field of a key's value or a payload has no name, and a list's elements have that of the list. */
export const instanceAt = (field: string): string => instancesWord + hashOf([field]);
