// A reducer that compares a date with a number. Run as a program, it serves itself.
import { fileURLToPath } from "node:url";
import { serveReducer, type Reducer } from "../src/index.js";

/** The payload is the time of a hand-in, in milliseconds. */
export const deadline: Reducer<number> = ({ payload }, state) => {
  state.set("late", Number(state.get("due")) < payload);
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(deadline);
