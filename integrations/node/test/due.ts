// Reducers that hold a bid against a Date in another key. Run as a program, it serves the one that its argument names.
import { fileURLToPath } from "node:url";
import { serveImmutableReducer, serveReducer, type Reducer } from "../src/index.js";

export interface Bid {
  /** A text, though the state has a Date in a field of that name. */
  at: string;
  sum: number;
  /** It only notes its time as a text, or counts the day of that note. */
  only?: "note" | "count";
}

export type Lot = Record<string, { at?: Date; sum?: number; day?: string }>;

const isLate = (bid: Bid, end: Date | undefined): boolean => Date.parse(bid.at) > Number(end);

export const keyed = (checks: boolean): Reducer<Bid, Lot[string]> => ({ payload }, state) => {
  if (payload.only === "note") {
    state.set("note", { at: payload.at as unknown as Date });
    return;
  } else if (payload.only === "count") {
    state.set("days", { day: (state.get("note")?.at as unknown as string).slice(0, 10), sum: (state.get("days")?.sum ?? 0) + payload.sum });
    return;
  }
  if (checks && isLate(payload, state.get("end")?.at)) return;
  const best = state.get("best");
  if (!best?.at || best.at.getTime() < Date.parse(payload.at.trim())) state.set("best", { at: new Date(payload.at), sum: payload.sum });
};

export const keys = ["lot.*"];

export const immutable = (checks: boolean) => (state: { lot: Lot }, bid: Bid): { lot: Lot } => {
  const changes: Lot = {};
  keyed(checks)({ id: "", payload: bid }, { get: (key) => state.lot[key], set: (key, value) => (changes[key] = value), delete: () => undefined });
  return Object.keys(changes).length > 0 ? { lot: { ...state.lot, ...changes } } : state;
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await (process.argv[2] === "keyed" ? serveReducer(keyed(true)) : serveImmutableReducer(immutable(true), keys));
