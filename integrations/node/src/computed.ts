// A replay gets a value as its JSON, and can note a look for a member which that lacks. Some values differ from their JSON in the
// members that it has: a field is worked out anew, or a list's `push` sorts it. No replay can see whether that mattered.
import { isProxy } from "node:util/types";
import { isAlike } from "./alike.js";

/** Reports whether an object or a list is such a value, given what its `toJSON` has returned, or else itself. */
export function isComputed(value: object, json: unknown = value): boolean {
  if (json === value) return !holdsOnlyData(value);
  // A text or a number has no members to change, and a Buffer none of its JSON's.
  return typeof json === "object" && !ArrayBuffer.isView(value) && !(Array.isArray(json) === Array.isArray(value) && holdsOnlyData(value) && isAlike(value, json));
}

/** A match of a regular expression is a list with named fields. Each realm has an `Array.prototype`, which is itself a list. */
function holdsOnlyData(value: object): boolean {
  if (isProxy(value)) return false;
  if (Array.isArray(value)) return Array.isArray(Object.getPrototypeOf(value)) && Object.values(value).length <= value.length;
  for (const name of Object.getOwnPropertyNames(value)) {
    const field = Object.getOwnPropertyDescriptor(value, name);
    if (!field?.enumerable || field.get) return false;
  }
  return true;
}
