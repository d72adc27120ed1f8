// A record has an event's inputs as JSON with sorted fields. Their form is some words that say what else a replay needs.
//
//   1x9k2f:1.0.2   Objects whose names have this hash held them in this order, each by its place among the sorted ones.
//                  If such objects differ in order, the word has each one's places in turn, joined by commas.
//   1x9k2f+ZHVl    One with such names also had a field of this name, in base64url, that was undefined.
//   ;1x9k2f.ZHVl   The same in some value of this log, which the event needn't list. With no hash it is any object, and a lone ; is any field.
//   @              The instances of classes were recorded as objects, but for those that the next words give.
//   @3k1p0z        A field whose name has this hash held one that was recorded as a text, a number or a list.
//   ~3k1p0z        Such a field held an object that inherits nothing.
//   #3k1p0z        A field with such a name has held a Date in some value of this log, which the event needn't list. A lone # is any field.
//   %3k1p0z        The same for the event's payload.
//   &1x9k2f        An object with such names has been an instance in some value of this log, or in the payload. A lone & is any value.
//   &@3k1p0z       Such a field has held one that was recorded as a text, a number or a list.
//   <3k1p0z        Such a field has held a library's date, which was recorded as a Date is.
//   ^3k1p0z        Such an instance has had a getter, or a field that its JSON lacks, with such a name. A lone ^ is any name.
//   *&1x9k2f       Such a value has been computed, as by a getter of its own. A lone * is any value.
//   !3             With those: the event listed so many keys, and read no instance.
//   -              The event had no payload.
//   ?              One value held both a Date and a text like one.
//   _              The event threw a TypeError beside a value that is frozen.
//   =              The inputs held some object twice.
//   =3.3k1p0z      With that: such objects lay in so many places, whose fields and indexes have these hashes.
//   /2.0           The fields that lead to an immutable state's parts had these places among their objects' fields.
//
// Names such as "7" are left out of a hash and an order, since JavaScript always has those first.
import { put } from "./layout.js";

interface Shape {
  hash: string;
  /** All the names, as an object that is parsed from a record has them. */
  asRecorded: string[];
  /** How many of them are such as "7". */
  indices: number;
  /** Empty if the others are sorted. */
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
  const indices = all.length - names.length;
  return { hash: hashOf(inOrder), asRecorded: [...all.slice(0, indices), ...inOrder], indices, places: isSorted ? "" : names.map((name) => placeOf.get(name)).join(".") };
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

/** Visits the objects in the same turn, whatever the order of their fields. */
function eachObject(value: unknown, visit: (shape: Shape) => void): void {
  if (typeof value !== "object" || value === null) return;
  if (Array.isArray(value)) {
    for (let i = 0; i < value.length; i++) eachObject(value[i], visit);
    return;
  }
  const shape = shapeOf(Object.keys(value));
  visit(shape);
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

/** Gives the words for an object's undefined fields. */
export function undefinedIn(object: Fields): string[] {
  const names = Object.keys(object);
  const lost = names.filter((name) => object[name] === undefined);
  if (lost.length === 0) return [];
  const { hash } = shapeOf(names.filter((name) => object[name] !== undefined));
  return lost.map((name) => `${hash}+${Buffer.from(name).toString("base64url")}`);
}

const logUndefinedWord = ";";

/** With more names than this any may be meant, and with more shapes for one name any object. */
const [maxUndefinedNames, maxShapesOfAName] = [8, 2];

/** The undefined fields that a log's state has had. Another build may ask for any key, so all values count. */
export class UndefinedFields {
  /** By each field's name, as a word has it. */
  readonly #shapes = new Map<string, Set<string>>();
  #form: string[] = [];

  get form(): string[] {
    return this.#form;
  }

  /** It takes a value that `toJSON` has taken. */
  add(value: unknown): void {
    if (typeof value !== "object" || value === null || ArrayBuffer.isView(value) || this.#shapes.size > maxUndefinedNames) return;
    if ("toJSON" in value && typeof value.toJSON === "function") {
      this.add((value as { toJSON(): unknown }).toJSON());
      return;
    }
    if (!Array.isArray(value)) for (const word of undefinedIn(value as Fields)) this.#note(word);
    for (const inner of Object.values(value)) this.add(inner);
  }

  #note(word: string): void {
    const [hash = "", name = ""] = word.split("+");
    const shapes = this.#shapes.get(name) ?? new Set<string>();
    if (shapes.has(hash) || shapes.size > maxShapesOfAName) return;
    this.#shapes.set(name, shapes.add(hash));
    const wordsFor = ([field, all]: [string, Set<string>]) => (all.size > maxShapesOfAName ? [""] : [...all]).map((shape) => `${logUndefinedWord}${shape}.${field}`);
    this.#form = this.#shapes.size > maxUndefinedNames ? [logUndefinedWord] : [...this.#shapes].flatMap(wordsFor).sort();
  }
}

/** Reports whether a run may end otherwise if its values had such fields. Those of its record's own keys are known, so that matters only for others. */
export function mayGoByLogsUndefined(form: string[], endsAlike: (other: string[], hasField: HasField) => boolean): boolean {
  const words = form.filter((word) => word.startsWith(logUndefinedWord));
  if (words.length === 0 || words.includes(logUndefinedWord)) return words.length > 0;
  const other = [...new Set([...form, ...words.map((word) => word.slice(1).replace(".", "+"))])];
  const met = { any: false };
  return !endsAlike(other, () => (met.any = true)) || (met.any && !holdsWhereverUndefined(other, (hasField) => endsAlike(other, hasField)));
}

/** Says whether the nth object that may have had an undefined field gets it, and whether ahead of its others. */
export type HasField = (nth: number) => boolean | "first";

/** Reports whether a run ends as wanted with enough choices among some things that each of any two is once chosen without the other. */
export function holdsForEachPair(things: number, endsAsWanted: (isChosen: (nth: number) => boolean) => boolean): boolean {
  for (let bit = 0; 2 ** bit < things; bit++) {
    if (![0, 1].every((side) => endsAsWanted((nth) => (nth >> bit) % 2 === side))) return false;
  }
  return true;
}

/** A form doesn't say which of several like objects had an undefined field, nor where. A run passes its choice to `inForm`. */
export function holdsWhereverUndefined(form: string[], endsAsWanted: (hasField: HasField) => boolean): boolean {
  if (!form.some((word) => word.includes("+"))) return true;
  let places = 0;
  return endsAsWanted((nth) => ((places = Math.max(places, nth + 1)), false)) && endsAsWanted(() => "first") && holdsForEachPair(places, endsAsWanted);
}

/**
 * Gives a copy of a recorded payload and values in a form. It moves fields from where they are, and not from where they would be if sorted.
 * So a debugger that shuffles them, to see whether their order matters, still gets another order each time.
 */
export function inForm(recorded: unknown[], form: string[], hasField: HasField = () => true): unknown[] {
  let places = 0;
  const wordsWith = (sign: string): string[][] => form.filter((word) => word.includes(sign)).map((word) => word.split(sign));
  const parsePlaces = (places: string): number[] => places.split(".").map((place) => parseInt(place, 36));
  const turns = new Map(wordsWith(":").map(([hash, places = ""]) => [hash, { all: places.split(",").map(parsePlaces), taken: 0 }]));
  const lost = new Map(wordsWith("+").map(([hash]) => [hash, [] as string[]]));
  for (const [hash, name = ""] of wordsWith("+")) lost.get(hash)?.push(Buffer.from(name, "base64url").toString());
  const copy = (value: unknown): unknown => {
    if (typeof value !== "object" || value === null) return value;
    if (Array.isArray(value)) return value.map(copy);
    const [names, object] = [Object.keys(value), {} as Fields];
    const { hash, asRecorded, indices } = shapeOf(names);
    const turn = turns.get(hash);
    const moved = turn?.all[turn.taken++ % turn.all.length]?.map((place) => names[indices + place]) ?? [];
    const added = [...(lost.get(hash) ?? []), ...(lost.get("") ?? [])].filter((name) => !Object.hasOwn(value, name)).map((name) => ({ name, where: hasField(places++) }));
    for (const { name, where } of added) if (where === "first") put(object, name, undefined);
    for (const name of [...moved, ...names]) if (name !== undefined) put(object, name, null);
    for (const name of asRecorded) put(object, name, copy((value as Fields)[name]));
    for (const { name, where } of added) if (where) put(object, name, undefined);
    return object;
  };
  return recorded.map((value, i) => (i === 0 && value === null && form.includes(noPayloadWord) ? undefined : copy(value)));
}

export const instancesWord = "@";

/** The field of a key's value or a payload has no name, and a list's elements have that of the list. */
export const instanceAt = (field: string): string => wordAt(instancesWord, field);

export const [noPayloadWord, mixedDatesWord, frozenWord] = ["-", "?", "_"];

export const [logInstancesWord, twiceWord, trunkWord] = ["&", "=", "/"];

export const heldTwiceAt = (times: number, places: Iterable<string>): string => twiceWord + [times, ...Array.from(places, (place) => hashOf([place])).sort()].join(".");

/** Reads that word, if a form has it. */
export function heldTwiceIn(form: string[]): { times: number; isAt: (place: string) => boolean } | undefined {
  const [times, ...hashes] = form.find((word) => word.startsWith(twiceWord) && word !== twiceWord)?.slice(1).split(".") ?? [];
  return times === undefined ? undefined : { times: Number(times), isAt: (place) => hashes.includes(hashOf([place])) };
}

export const [hiddenWord, computedWord, libraryDateWord] = ["^", "*", "<"];

export const plainKeysWord = (keys: number): string => `!${keys}`;

/** For an instance that is recorded as this JSON, in some field. */
export function logInstanceAt(json: unknown, field: string): string {
  if (typeof json !== "object" || json === null || Array.isArray(json)) return logInstancesWord + instanceAt(field);
  return logInstancesWord + shapeOf(Object.keys(json).filter((name) => (json as Fields)[name] !== undefined)).hash;
}

export const [bareWord, stateDatesWord, payloadDatesWord] = ["~", "#", "%"];

/** For a key whose texts are all texts, whatever their fields hold under other keys. */
export const textsAt = (key: string): string => wordAt("$", key);

export const wordAt = (word: string, field: string): string => word + hashOf([field]);
