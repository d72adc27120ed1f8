import type { Branch } from "./layout.js";

/** Reports whether two values have the same fields, in any order. It looks into neither where they are one object. */
export function isAlike(a: unknown, b: unknown): boolean {
  if (Object.is(a, b)) return true;
  if (typeof a !== "object" || typeof b !== "object" || a === null || b === null) return false;
  if (a instanceof Date) return b instanceof Date && +a === +b;
  if (Array.isArray(a)) return Array.isArray(b) && a.length === b.length && a.every((element, i) => isAlike(element, b[i]));
  const names = Object.keys(a);
  return names.length === Object.keys(b).length && names.every((name) => Object.hasOwn(b, name) && isAlike((a as Branch)[name], (b as Branch)[name]));
}
