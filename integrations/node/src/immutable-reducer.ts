import type { Readable, Writable } from "node:stream";
import { isSameJSON, toJSON } from "./json.js";
import { allKey, Layout, own, type Branch } from "./layout.js";
import { conversionsMark, datesMark, guess, instancesMark, Rejected, serveLines, sharingMark } from "./reducer.js";
import { rehearse, type ImmutableReducer, type Outcome } from "./rehearsal.js";
import { member } from "./state.js";

interface Request {
  payload: unknown;
  before: Branch;
  build?: string;
}

interface Replay {
  /** A key that it leaves out is unchanged. */
  after: Outcome;
  /** It has read a key that it wasn't given. */
  beyond?: boolean;
  thrown?: { error: unknown };
}

/** A replay gets only the JSON of what these stand for. */
const disguises = [datesMark, instancesMark, conversionsMark, sharingMark];

/** Makes this process the `--reducer-cmd` for an `ImmutableLog` with these keys, until its input ends. The reducer must not print to standard output. */
export function serveImmutableReducer<Tree, Action>(reducer: ImmutableReducer<Tree, Action>, keys: readonly string[], input: Readable = process.stdin, output: Writable = process.stdout): Promise<void> {
  const replayer = new Replayer(new Layout(keys), reducer as ImmutableReducer<unknown, unknown>);
  return serveLines(input, output, (line) => `{${replayer.answer(JSON.parse(line) as Request)}}`);
}

class Replayer {
  constructor(
    readonly layout: Layout,
    readonly reducer: ImmutableReducer<unknown, unknown>,
  ) {}

  /**
   * Each event is replayed as it was recorded, and once more in a way that must make no difference.
   * If it does, the outcome rests on something that no record has.
   */
  answer({ payload, before, build = "" }: Request): string {
    const action = JSON.stringify(payload);
    const [replay, control] = Object.hasOwn(before, allKey)
      ? [this.#onWhole(action, before), this.#onWhole(action, Object.fromEntries(Object.entries(before).reverse()))]
      : [this.#onFew(action, before, []), this.#onFew(action, before, Object.keys(before))];
    if (!replay) return `"after":{},"beyond":true`;
    const after = `{${Array.from(replay.after, ([key, json]) => `${JSON.stringify(key)}:${json}`).join()}}`;
    if (!control || !endAlike(replay, control, before) || disguises.some((mark) => build.includes(mark))) return guess(after);
    if (replay.thrown?.error instanceof Rejected) return `${member("rejected", replay.thrown.error.message)},"threw":true`;
    return `"after":${after},"beyond":${String(replay.beyond ?? false)}${replay.thrown ? `,"threw":true` : ""}`;
  }

  /** Gives nothing if the event needs all keys. */
  #onFew(action: string, before: Branch, first: string[]): Replay | undefined {
    let beyond = false;
    const read = (key: string): string => {
      beyond ||= !Object.hasOwn(before, key);
      return toJSON(own(before, key));
    };
    const after = rehearse(this.layout, { has: (key) => own(before, key) !== undefined, read }, this.reducer, action, first);
    return after && { after, beyond };
  }

  /** Gives nothing if the keys, or what the reducer makes of them, are no state of this layout. */
  #onWhole(action: string, before: Branch): Replay | undefined {
    try {
      const state = this.layout.treeOf(structuredClone(before));
      for (const part of this.layout.parts) this.layout.at(state, part);
      let [next, thrown] = [state, undefined as Replay["thrown"]];
      try {
        next = this.reducer(state, JSON.parse(action));
      } catch (error) {
        thrown = { error };
      }
      const after: Outcome = new Map(Object.keys(before).map((key) => [key, "null"]));
      for (const [key, value] of this.layout.entries(next)) after.set(key, toJSON(value));
      return { after, thrown };
    } catch {
      return undefined;
    }
  }
}

function endAlike(a: Replay, b: Replay, before: Branch): boolean {
  const end = ({ after }: Replay, key: string): string => after.get(key) ?? toJSON(own(before, key));
  return !a.thrown === !b.thrown && [...a.after.keys(), ...b.after.keys()].every((key) => isSameJSON(end(a, key), end(b, key)));
}
