// A reducer whose bad build takes a refund for a payment. Run as a program, it serves the fixed one.
import { fileURLToPath } from "node:url";
import { serveReducer, type Reducer } from "../src/index.js";

export const paying = (isFixed: boolean): Reducer<{ n: number; flags: ArrayLike<number> }> => ({ payload: { n, flags } }, state) => {
  state.set("total", isFixed && flags[0] === 1 ? -n : n);
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(paying(true));
