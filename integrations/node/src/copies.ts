import { replace } from "./inputs.js";
import { isOnlyFields } from "./json.js";
import { isBranch, put, type Branch } from "./layout.js";

const settled = new WeakSet<object>();

/** Reports whether nothing in a value can change any more, as in what Immer gives. */
export function isSettled(value: unknown): boolean {
  if (typeof value !== "object" || value === null) return true;
  if (Object.isExtensible(value)) return false;
  if (settled.has(value)) return true;
  if (!Object.isFrozen(value) || !(Array.isArray(value) || isBranch(value)) || !Object.values(value).every(isSettled)) return false;
  settled.add(value);
  return true;
}

/** Copies what a reducer could change in place. What is one object stays one. */
export class Copier {
  readonly #copies = new Map<unknown, object>();

  /** An instance may keep more than its fields, so its copy is only for a run that is bounded, and whose outcome is checked. */
  constructor(readonly copiesInstances = false) {}

  /** It throws for an instance that it doesn't copy. */
  copy(value: unknown): unknown {
    if (isSettled(value)) return value;
    let copy = this.#copies.get(value);
    if (copy) return copy;
    this.#copies.set(value, (copy = blankFor(value, this.copiesInstances)));
    if (Array.isArray(value)) for (const element of value) (copy as unknown[]).push(this.copy(element));
    else if (isBranch(value)) for (const [name, field] of Object.entries(value)) put(copy as Branch, name, this.copy(field));
    else for (const [name, field] of Object.entries(value as object)) replace(copy as Branch, name, this.copy(field)); // which calls no setter
    return Object.isFrozen(value) ? Object.freeze(copy) : copy;
  }
}

function blankFor(value: unknown, copiesInstances: boolean): object {
  const prototype = Object.getPrototypeOf(value) as object | null;
  if (isBranch(value)) return prototype === null ? (Object.create(null) as object) : {};
  if (Array.isArray(value) && Array.isArray(prototype)) return [];
  if (prototype === Date.prototype) return new Date(value as Date);
  if (copiesInstances && isOnlyFields(value as object)) return Object.create(prototype) as object;
  throw new Error("an instance of a class can't be copied");
}
