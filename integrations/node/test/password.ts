// A reducer that goes by the order of all an object's fields. Run as a program, it serves itself.
import { fileURLToPath } from "node:url";
import { serveReducer, type Reducer } from "../src/index.js";

export const password: Reducer<string> = ({ payload }, state) => {
  state.set("opens", Object.keys(state.get("letters") as object).join("") === payload);
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(password);
