// A reducer that keeps the latest write, with its time as a date. Run as a program, it serves itself.
import { fileURLToPath } from "node:url";
import { serveReducer, type Reducer } from "../src/index.js";

export const latest: Reducer<{ ms: number; due: string }, { at: Date; day: string }> = ({ payload }, state) => {
  const old = state.get("k");
  if (!old || Number(old.at) < payload.ms) state.set("k", { at: new Date(payload.ms), day: payload.due.slice(0, 10) });
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(latest);
