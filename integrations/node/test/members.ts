// A reducer that counts an object's fields, and looks words up in it. Run as a program, it serves itself.
import { fileURLToPath } from "node:url";
import { serveReducer, type Reducer } from "../src/index.js";

export const members: Reducer<{ made?: string; name?: string; color?: string; tag?: string }> = ({ payload: { made, name, color, tag } }, state) => {
  if (made !== undefined) state.set("room", { all: made === "bare" ? (Object.create(null) as object) : {}, count: 0 });
  const room = state.get("room") as { all: Record<string, unknown>; count: number };
  if (name !== undefined) room.all[name] = color;
  if (tag !== undefined) room.all[tag] = Number(room.all[tag] ?? 0) + 1 || "no number";
  room.count = Object.keys(room.all).length;
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(members);
