// A reducer with one event for each oddity of a value. Run as a program, it serves that.
import { fileURLToPath } from "node:url";
import { deserialize, serialize } from "node:v8";
import { Deferred, serveReducer, type Reducer } from "../src/index.js";

interface Poll {
  rows: { votes: number }[];
}

/** Like lodash's, it keeps what is held twice as one. */
const cloneDeep = <Value>(value: Value): Value => deserialize(serialize(value)) as Value;

/** A library's date. */
export class Moment {
  toJSON(): string {
    return new Date(0).toJSON();
  }
}

export const odd: Reducer<string | undefined> = ({ payload = "count" }, state) => {
  const value = state.get("v");
  const does: Record<string, () => unknown> = {
    count: () => 1,
    "pin the newest": () => (value as { at: Date }[]).reduce((a, b, i) => (b.at > a.at ? { ...b, i } : a)),
    "fill a field": () => Object.keys(Object.assign(value as object, { a: 2 }))[0],
    "add to a number": () => (value as { n: number }).n++,
    "ask for a lock": () => (value as { locked?: true }).locked ?? false,
    "ask for the weekday": () => (value as { due: { weekday?: number } }).due.weekday === 6,
    "call a method": () => (value as { toFixed(): string }).toFixed(),
    subtract: () => (value as { sub(n: number): unknown }).sub(5),
    "spell the date": () => (value as { due: Date }).due.toISOString(),
    "wrap the date": () => ((due) => (due.$isDayjsObject ? due : new Date(due)).toISOString())((value as { due: Date & { $isDayjsObject?: true } }).due), // as dayjs does
    "ask for the date's class": () => (value as { due: unknown }).due instanceof Moment,
    "add one": () => (value as number) + 1,
    "edit the project": () => (value as { project: { edits: number } }).project.edits++,
    "vote in a clone": () => structuredClone(value as { votes: number }[]).map((row, i) => (i === 0 && row.votes++, row)),
    "vote by identity": () => (value as Poll).rows.map((row, _, rows) => (row === rows[0] ? { votes: row.votes + 1 } : row)),
    "vote in a library's clone": () => cloneDeep(value as Poll).rows.map((row, i) => (i === 0 && row.votes++, row)),
    create: () => state.get("out") ?? { votes: 0 },
    vote: () => {
      const card = state.get("out") as { votes: number } | undefined;
      if (!card) throw new Deferred("there is no such card yet");
      return { votes: card.votes + 1 };
    },
  };
  state.set("out", does[payload]?.());
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(odd);
