import type { Readable, Writable } from "node:stream";
import { isSameJSON, toJSON } from "./json.js";
import { allKey, Layout, own, type Branch } from "./layout.js";
import { conversionsMark, datesMark, guess, instancesMark, Rejected, serveLines, sharingMark } from "./reducer.js";
import { namesIn, rehearse, type ImmutableReducer, type Outcome } from "./rehearsal.js";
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
  /** It has copied or counted a collection, and so may have missed a member unseen. */
  copied?: boolean;
  thrown?: { error: unknown };
}

/** A replay gets only the JSON of what these stand for. */
const disguises = [datesMark, instancesMark, conversionsMark, sharingMark];

/** Has `compare` and `rebuild` ask again, with the whole state. */
const unwatched = `,"unwatched":true`;

/** Makes this process the `--reducer-cmd` for an `ImmutableLog` with these keys, until its input ends. The reducer must not print to standard output. */
export function serveImmutableReducer<Tree, Action>(reducer: ImmutableReducer<Tree, Action>, keys: readonly string[], input: Readable = process.stdin, output: Writable = process.stdout): Promise<void> {
  const replayer = new Replayer(new Layout(keys), reducer as ImmutableReducer<unknown, unknown>);
  return serveLines(input, output, (line) => `{${replayer.answer(JSON.parse(line) as Request)}}`);
}

/** A whole state's values by key. Runs share them, so that they are parsed, and frozen by Immer, only once. */
class Whole {
  readonly #json: string;

  constructor(public values: Branch) {
    this.#json = JSON.stringify(values);
  }

  /** A faulty reducer may change a value in place. It reports whether one has. */
  renewIfChanged(): boolean {
    const isChanged = JSON.stringify(this.values) !== this.#json;
    if (isChanged) this.values = JSON.parse(this.#json) as Branch;
    return isChanged;
  }
}

class Replayer {
  constructor(
    readonly layout: Layout,
    readonly reducer: ImmutableReducer<unknown, unknown>,
  ) {}

  answer({ payload, before, build = "" }: Request): string {
    const action = JSON.stringify(payload);
    const hasAllKeys = Object.hasOwn(before, allKey);
    const whole = hasAllKeys ? new Whole(before) : undefined;
    const replay = whole ? this.#onWhole(action, whole) : this.#onFew(action, before, []);
    if (!replay) return `"after":{},"beyond":true${hasAllKeys ? "" : unwatched}`;
    // What passed for all keys may be only some of them in a rebuilt state.
    return this.#fieldsOf(replay, action, whole ?? before, build) + (hasAllKeys || replay.copied ? unwatched : "");
  }

  #fieldsOf(replay: Replay, action: string, before: Whole | Branch, build: string): string {
    const after = `{${Array.from(replay.after, ([key, json]) => `${JSON.stringify(key)}:${json}`).join()}}`;
    if (disguises.some((mark) => build.includes(mark)) || (before instanceof Whole && this.#goesByOrder(action, before, replay))) return guess(after);
    if (replay.thrown?.error instanceof Rejected) return `${member("rejected", replay.thrown.error.message)},"threw":true`;
    const reached = !(before instanceof Whole) && this.#reachesFurther(action, before, replay);
    return `"after":${after},"beyond":${String(replay.beyond ?? false)}${replay.thrown ? `,"threw":true` : ""}${reached ? `,"reached":true` : ""}`;
  }

  /** No record keeps the order of a collection's members. */
  #goesByOrder(action: string, whole: Whole, replay: Replay): boolean {
    return !endAlike(replay, this.#onWhole(action, whole, true), whole.values);
  }

  /**
   * Reports whether it reads, from a copy of a collection, a member that one of its values names and that it wasn't given.
   * That made no difference to the build that wrote the record, but may to this one.
   */
  #reachesFurther(action: string, before: Branch, replay: Replay): boolean {
    const asAbsent = Object.fromEntries(Array.from(replay.after.keys(), (key) => [key, null])); // what it was seen to read
    return !endAlike(replay, this.#onFew(action, { ...asAbsent, ...before }, namesIn(Object.values(before), [])), before);
  }

  /** Gives nothing if the event needs all keys. */
  #onFew(action: string, before: Branch, decoys: string[]): Replay | undefined {
    let [beyond, copied] = [false, false];
    const noteCopy = () => void (copied = true);
    const read = (key: string): string => {
      beyond ||= !Object.hasOwn(before, key);
      return toJSON(own(before, key));
    };
    const after = rehearse(this.layout, { has: (key) => own(before, key) !== undefined, read, noteCopy }, this.reducer, action, { keys: Object.keys(before), decoys });
    return after && { after, beyond, copied };
  }

  /** Gives nothing if the keys, or what the reducer makes of them, are no state of this layout. */
  #onWhole(action: string, whole: Whole, isReversed = false): Replay | undefined {
    try {
      const before = whole.values;
      const state = this.layout.treeOf(before, isReversed);
      for (const part of this.layout.parts) this.layout.at(state, part);
      let [next, thrown] = [state, undefined as Replay["thrown"]];
      try {
        next = this.reducer(state, JSON.parse(action));
      } catch (error) {
        thrown = { error };
      }
      const wasChanged = whole.renewIfChanged();
      const [left, after] = [new Map(this.layout.entries(next)), new Map<string, string>()];
      for (const key of Object.keys(before)) if (!left.has(key)) after.set(key, "null");
      for (const [key, value] of left) if (wasChanged || value !== own(before, key)) after.set(key, toJSON(value));
      return { after, thrown };
    } catch {
      return undefined;
    }
  }
}

function endAlike(a: Replay, b: Replay | undefined, before: Branch): boolean {
  if (!b) return false;
  const end = ({ after }: Replay, key: string): string => after.get(key) ?? toJSON(own(before, key));
  return !a.thrown === !b.thrown && [...a.after.keys(), ...b.after.keys()].every((key) => isSameJSON(end(a, key), end(b, key)));
}
