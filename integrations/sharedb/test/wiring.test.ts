// The lines that a follower writes, checked without the splitpoint program.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import ShareDB from "sharedb";
import type { Doc } from "sharedb/lib/client/index.js";
import type { Recorder } from "splitpoint-node";
import type { Op, Shop } from "../src/stock.js";
import { recordDoc, replay } from "../src/wiring.js";

interface Line { id?: string; payload: Op; before: Shop; after: Shop; gap?: true }

async function follow(data: Shop, prepare?: (follower: Doc<Shop>) => void) {
  const backend = new ShareDB();
  const [writer, follower] = [0, 1].map(() => backend.connect().get("shops", "main")) as [Doc<Shop>, Doc<Shop>];
  const settle = async () => {
    await promisify(writer.whenNothingPending.bind(writer))();
    while (follower.version !== writer.version) await setTimeout(1);
  };
  follower.on("error", () => undefined).subscribe();
  writer.create(data);
  await settle();
  prepare?.(follower);
  const lines: Line[] = [];
  const nothing = () => undefined;
  const recorder = { write: (line: string) => lines.push(JSON.parse(line) as Line) > 0, canSpare: () => true, enlist: nothing, report: nothing, lossListeners: new Set() };
  recordDoc(recorder as unknown as Recorder, follower, "a");
  const commit = (op: object) => {
    writer.submitOp([op]);
    return settle();
  };
  return { writer, follower, lines, settle, commit };
}

/** Returns the events' ids. */
function assertReplays(lines: Line[]): string[] {
  return lines.flatMap(({ id, payload, before, after }) => {
    if (!id) return [];
    const state = { ...before };
    replay({ id, payload }, { get: (key) => state[key] ?? undefined, set: (key, value) => (state[key] = value ?? null), delete: (key) => (state[key] = null) });
    assert.deepEqual(state, after);
    return id;
  });
}

test("a deletion, a creation and a new root are events", async () => {
  const { writer, lines, settle, commit } = await follow({ tea: 5 });
  writer.del({});
  await settle();
  writer.create({ mugs: 1, cups: 2 });
  await settle();
  await commit({ p: [], od: { mugs: 1, cups: 2 }, oi: { cups: 3 } });
  assert.deepEqual(assertReplays(lines), ["v:2", "v:3", "v:4"]);
});

test("an operation on a null field replays as it ran", async () => {
  const { lines, commit } = await follow({ tea: null });
  await commit({ p: ["tea"], t: "stock", o: 3 });
  assert.deepEqual(assertReplays(lines), ["v:2"]);
});

test("what a listener does is no part of the event", async () => {
  for (const name of ["op", "op batch"] as const) {
    const { lines, commit } = await follow({ tea: 5 }, (follower) => follower.on(name, () => (follower.data.tea = 0)));
    await commit({ p: ["tea"], na: 1 });
    assert.deepEqual(assertReplays(lines), ["v:2"]);
  }
});

test("an operation that throws leaves one gap", async () => {
  const { follower, lines, commit } = await follow({ name: "tea", n: 0 });
  follower.data.name = "drifted";
  await commit({ p: ["name", 0], sd: "t" });
  await commit({ p: ["n"], na: 1 });
  assert.deepEqual([lines.filter((line) => line.gap).length, assertReplays(lines)], [1, ["v:3"]]);
});

test("a root that is a list or a text is one key", async () => {
  for (const [root, op, after] of [[["tea"], { p: [0], li: "mugs" }, ["mugs", "tea"]], ["tea", { p: [0], si: "a " }, "a tea"]] as const) {
    const { lines, commit } = await follow(root as unknown as Shop);
    await commit(op);
    assert.deepEqual([assertReplays(lines), lines.at(-1)?.after], [["v:2"], { root: after }]);
  }
});
