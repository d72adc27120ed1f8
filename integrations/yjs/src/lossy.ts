// Yjs keeps the very value that it is given, and sends others an encoding of it: a
// Date arrives as {}. These describe what an encoding loses, or return "" if nothing.
import { inspect, types } from "node:util";

const describe = (value: unknown): string => inspect(value, { depth: null, maxArrayLength: null, maxStringLength: null });

/** Returns the members of an array, or of an object that is no more than its members. */
function membersOf(value: object): [string, unknown][] | undefined {
  if (Array.isArray(value)) return Object.entries(value);
  const plain = Object.prototype.toString.call(value) === "[object Object]" && !("toJSON" in value && typeof value.toJSON === "function");
  return plain ? Object.entries(value) : undefined;
}

/** For the values of maps and arrays, which go in lib0's binary encoding. */
export function lostInBinary(value: unknown): string {
  if (typeof value === "string") return value.isWellFormed() ? "" : describe(value);
  if (typeof value === "bigint") return BigInt.asIntN(64, value) === value ? "" : describe(value);
  if (typeof value === "function" || typeof value === "symbol") return describe(value);
  if (typeof value !== "object" || value === null || types.isUint8Array(value)) return "";
  const lostOfMember = ([key, member]: [string, unknown]) => (key === "__proto__" ? key : lostInBinary(key) + lostInBinary(member));
  return membersOf(value)?.map(lostOfMember).join("") ?? describe(value);
}

/** For a text's embeds and formats, which go as JSON. An undefined member of an object is as good as none. */
export function lostInJSON(value: unknown): string {
  if (typeof value === "number") return Number.isFinite(value) ? "" : describe(value);
  if (typeof value === "function" || typeof value === "symbol") return describe(value);
  if (typeof value !== "object" || value === null) return "";
  if (Array.isArray(value) && value.includes(undefined)) return describe(value);
  return membersOf(value)?.map(([, member]) => lostInJSON(member)).join("") ?? describe(value);
}
