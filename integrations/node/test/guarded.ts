// A reducer that reads its key before it rejects an event. Run as a program, it serves itself.
import { fileURLToPath } from "node:url";
import { Rejected, serveReducer, type Reducer } from "../src/index.js";
import type { Counter } from "./counter.js";

export const guarded: Reducer<number, Counter> = ({ payload }, state) => {
  if (payload === 0) return;
  const count = 2 * (state.get("k")?.count ?? 0) + payload;
  if (count < 0) throw new Rejected("overdrawn");
  state.set("k", { count });
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(guarded);
