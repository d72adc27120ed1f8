// The tests' reducer. Run as a program, it serves itself.
import { fileURLToPath } from "node:url";
import { serveReducer, type Key, type Reducer } from "../src/index.js";

export interface Counter {
  count: number;
  text?: string;
}

export const add: Reducer<{ key: Key; n: number }, Counter> = ({ payload }, state) => {
  const counter = state.get(payload.key);
  if (counter) counter.count += payload.n;
  else state.set(payload.key, { count: payload.n });
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(add);
