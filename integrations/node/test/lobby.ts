// A reducer that goes by the order of an object's fields. Run as a program, it serves itself.
import { fileURLToPath } from "node:url";
import { serveReducer, type Reducer } from "../src/index.js";

/** A name joins, and null makes the first to have joined the host. */
export const lobby: Reducer<string | null> = ({ payload }, state) => {
  const members = state.get("members") ?? {};
  if (payload) state.set("members", { ...members, [payload]: true });
  else state.set("host", Object.keys(members)[0]);
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(lobby);
