// The lines that replicas write, checked without the splitpoint program.
import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect, isDeepStrictEqual } from "node:util";
import type * as Y from "yjs";
import { Recorder, Reducer, Replica, yjs } from "../src/index.js";
import { add, termOf } from "../src/terms.js";
import { assertReplays, Lines } from "./lines.js";
import { editConcurrently, join, settle, shareClientID, skipTrace, typeFriendsForever, type Member } from "./rooms.js";

test("healthy replicas end on one hash, and replay to every recorded one", () => {
  for (let seed = 1; seed <= 8; seed++) {
    const lines = new Lines();
    editConcurrently(join(lines, "room", [1, 2, 3]), seed, 150);
    for (const replica of ["a", "b", "c"]) {
      assert.equal(lines.lastHash(replica), lines.lastHash("a"), `seed ${seed}`);
      assertReplays(lines.of(replica));
    }
  }
});

test("friendsforever ends on one hash", { skip: skipTrace }, () => {
  const lines = new Lines();
  typeFriendsForever(lines, "room");
  assert.equal(lines.lastHash("a"), lines.lastHash("b"));
});

test("the cleanup that Yjs writes after concurrent formatting is an event", () => {
  const lines = new Lines();
  const members = join(lines, "room", [1, 2]);
  const [a, b] = members as [Member, Member];
  a.doc.getText("text").insert(0, "hello");
  settle(members);
  for (const { doc } of members) doc.getText("text").format(0, 5, { bold: true });
  settle(members);
  assert.ok(b.written.length > 1);
  assertReplays(lines.of("b"));
});

test("what observers write in response is replayed too", () => {
  const lines = new Lines();
  const members = join(lines, "room", [1, 2]);
  const [a, b] = members as [Member, Member];
  b.doc.getText("text").observe(() => {
    b.doc.getMap("map").set("length", b.doc.getText("text").length);
    b.doc.getArray("list").push(["edited"]);
  });
  a.doc.getText("text").insert(0, "remote");
  b.doc.getText("text").insert(0, "local");
  settle(members);
  assert.equal(lines.lastHash("a"), lines.lastHash("b"));
  assertReplays(lines.of("b"));
});

test("the hash sees a tombstone that the content hides", () => {
  const lines = new Lines();
  const [a] = join(lines, "room", [1]) as [Member];
  a.doc.getMap("map").set("k", 1);
  a.doc.getMap("map").delete("k");
  assert.notEqual(lines.lastHash("a"), lines.of("a")[0]?.whole.before);
});

test("a shared client id splits the hashes, though each log replays", () => {
  const lines = new Lines();
  shareClientID(lines, "room");
  assert.notEqual(lines.lastHash("a"), lines.lastHash("b"));
  assertReplays(lines.of("a").slice(0, 210));
});

test("an object changed in place shows between two events, at the next snapshot", () => {
  const lines = new Lines();
  const [a] = join(lines, "room", [1]) as [Member];
  const shape = { x: 1 };
  a.doc.getMap("map").set("shape", shape);
  shape.x = 2;
  for (let i = 0; i < 200; i++) a.doc.getText("text").insert(0, "x");
  const events = lines.all.filter((line) => "payload" in line);
  const jumps = events.filter((line, i) => i > 0 && line.whole.before !== events[i - 1]?.whole.after);
  assert.deepEqual([jumps.length, lines.all.length - events.length], [1, 1]);
  assert.ok(jumps[0]?.whole.state);
});

test("a check that the recorder asks for reads the document", () => {
  const logs: { check(): void }[] = [];
  const lines = Object.assign(new Lines(), { enlist: (log: { check(): void }) => logs.push(log) });
  const [a] = join(lines, "room", [1]) as [Member];
  const shape = { x: 1 };
  a.doc.getMap("map").set("shape", shape);
  const before = lines.lastHash("a");
  shape.x = 2;
  logs[0]?.check();
  const last = JSON.stringify(lines.all.at(-1));
  assert.deepEqual([last.includes('"check"'), last.includes(JSON.stringify(before))], [true, false]);
});

test("hashes differ exactly where a value arrives in another form", () => {
  const inMap = (doc: Y.Doc, value: unknown) => doc.getMap("map").set("k", { nested: [value] });
  const embedded = (doc: Y.Doc, value: unknown) => {
    doc.getText("text").insertEmbed(0, { nested: [value] });
  };
  const asFormat = (doc: Y.Doc, value: unknown) => {
    doc.getText("text").insert(0, "x", { mark: { nested: [value] } });
  };
  const asKey = (doc: Y.Doc, value: unknown) => doc.getMap("map").set(String(value), 1);
  const plain = [null, true, 1.5, 2 ** 53, "é😀", [], {}, { a: [{ b: "c" }] }];
  const odd = [new Date(0), new Map([[1, 2]]), new Set([1]), /x/, new URL("about:blank"), new Float32Array(1), () => 1, Symbol("s")];
  const others = ["\ud83d", { "\ud83d": 1 }, JSON.parse('{"__proto__":1}') as unknown, NaN, Infinity, undefined, new Uint8Array(1)];
  for (const [put, values] of [
    [inMap, [...plain, ...odd, ...others, 1n, 2n ** 64n, -0]],
    [embedded, [...plain, ...odd, ...others]],
    [asFormat, [...plain, ...odd, ...others]],
    [asKey, ["é😀", "\ud83d"]],
  ] as const) {
    for (const value of values) {
      const lines = new Lines();
      const members = join(lines, "room", [1, 2]);
      const [a, b] = members as [Member, Member];
      put(a.doc, value);
      settle(members);
      const [here, there] = [a, b].map(({ doc }): unknown => [doc.getMap("map").toJSON(), doc.getText("text").toDelta()]);
      assert.equal(lines.lastHash("a") === lines.lastHash("b"), isDeepStrictEqual(here, there), `${put.name} ${inspect(value)}`);
    }
  }
});

test("the reducer rejects what isn't an update", () => {
  assert.ok("rejected" in new Reducer(yjs).answer({ payload: "/////w==", before: {} }));
});

test("a recorder that can't start says so, and doesn't close cleanly", async () => {
  const errors: Error[] = [];
  const recorder = new Recorder([], { program: "./no-such-program", onError: (error) => errors.push(error) });
  await assert.rejects(recorder.close(), /ENOENT/);
  assert.equal(errors.length, 1);
});

test("terms of similar elements differ, and so do their sums when two characters swap", () => {
  const seen = new Set<number>();
  for (let clock = 0; clock < 1000; clock++) {
    for (let code = 1; code <= 100; code++) {
      seen.add(add(termOf(7, clock, 0), termOf(7, clock + 1, code))).add(add(termOf(7, clock, code), termOf(7, clock + 1, 0)));
    }
  }
  assert.equal(seen.size, 200_000);
});

test("a snapshot that finds a change logs it", (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let [real, known] = ["sound", "sound"];
  const save = () => Buffer.from((known = real));
  const apply = (_: Uint8Array, applied: () => void) => { applied(); };
  const document = { build: "", hash: () => known, save, apply, onLocalUpdate: () => undefined, onUnrecorded: () => undefined };
  const recorder = new Lines();
  new Replica(document, { room: "r", name: "a", recorder, send: () => undefined }).receive({ origin: "b", seq: 1, parents: [], update: "" });
  real = "drifted";
  t.mock.timers.tick(2 * 60 * 60 * 1000);
  assert.match(JSON.stringify(recorder.all.at(-1)), /"check":.*"drifted"/);
});

test("a snapshot that is put off by a backlog is taken once that has gone", () => {
  let hasRoom = false;
  const lines = Object.assign(new Lines(), { canSpare: () => hasRoom });
  const text = (join(lines, "room", [1])[0] as Member).doc.getText("text");
  const snapshotsIn = (edits: number) => {
    for (let n = 0; n < edits; n++) text.insert(0, "x");
    return lines.all.splice(0).filter(({ whole }) => whole.state !== undefined).length;
  };
  assert.equal(snapshotsIn(150), 1);
  hasRoom = true;
  assert.equal(snapshotsIn(2), 1);
});
