// A reducer under which two keys can hold one object. Run as a program, it serves itself.
import { fileURLToPath } from "node:url";
import { serveReducer, type Reducer } from "../src/index.js";

export interface Box { inner: { count: number } }
export type Step = ["new" | "add" | "read", string] | ["link" | "add and read", string, string];

export const linked: Reducer<Step, Box> = ({ payload: [op, key, other] }, state) => {
  const { inner } = state.get(key) ?? { inner: { count: 0 } };
  if (op === "new") state.set(key, { inner: { count: 0 } });
  if (op === "link") state.set(other, { inner });
  if (op === "add" || op === "add and read") inner.count++;
  if (op === "add and read") state.get(other);
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(linked);
