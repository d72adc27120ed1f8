/** A history line takes 1,000 levels, of which its own fields use up to three. */
const maxDepth = 997;

/** Gives a value as JSON, and throws for one that would come back as another. `undefined` is absent, except in a list. */
export function toJSON(value: unknown): string {
  if (value === undefined) return "null";
  demandJSON(value, 0);
  return JSON.stringify(value);
}

function demandJSON(value: unknown, depth: number): void {
  if (value === null || typeof value === "string" || typeof value === "boolean" || Number.isFinite(value)) return;
  if (typeof value !== "object") throw new Error(`it holds ${typeof value === "number" ? value : `a value of type ${typeof value}`}`);
  if (depth === maxDepth) throw new Error(`it holds itself, or has over ${maxDepth} levels`);
  if (!Array.isArray(value) && !isPlain(value)) throw new Error(`it holds an instance of ${value.constructor.name}`);
  if (Array.isArray(value)) for (const element of value) demandJSON(element, depth + 1);
  else for (const field of Object.values(value)) if (field !== undefined) demandJSON(field, depth + 1);
}

/** It may come from another context, with an `Object` of its own. */
function isPlain(value: object): boolean {
  const prototype = Object.getPrototypeOf(value) as object | null;
  return prototype === null || Object.getPrototypeOf(prototype) === null;
}
