// Keys that hold one object.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Log } from "../src/index.js";
import { linked, type Box, type Step } from "./linked.js";
import { newRoom } from "./rig.js";

/** Both replicas link two keys, and then get some concurrent events in opposite orders. */
async function play(name: string, steps: Step[], meddle: (state: Record<string, Box>) => void = () => undefined) {
  const room = newRoom(name);
  for (const replica of ["p", "q"]) {
    const state: Record<string, Box> = {};
    const log = new Log(room.recorder, { room: name, replica, state: () => state });
    log.apply<Step>({ id: "x:1", payload: ["new", "a"] }, linked);
    log.apply<Step>({ id: "x:2", payload: ["link", "a", "b"] }, linked);
    const events = steps.map((payload, i) => ({ id: `o${i}:1`, parents: ["x:2"], payload }));
    for (const event of replica === "p" ? events : events.reverse()) log.apply(event, linked);
    if (replica === "q") meddle(state);
    log.close();
  }
  await room.recorder.close();
  const lines = room.run("cat", "p").stdout.trim().split("\n").map((line) => JSON.parse(line) as { id?: string; before?: object; after?: object; reducer?: string });
  return { errors: room.errors, verdict: room.verdict("linked.js"), record: (id: string) => lines.find((line) => line.id === id) };
}

test("an event that changes a key only through a shared object leaves a gap, and names no drift", async () => {
  for (const other of ["read", "new"] as const) {
    const { verdict, errors } = await play(`shared ${other}`, [["add", "a"], [other, "b"]]);
    assert.equal(verdict, "refused gap");
    assert.match(errors.join(), /changed the key "b" through an object that it shares/);
  }
});

test("one that gets both keys is recorded as it found them, also if it gets one after the change", async () => {
  const [zero, one] = [{ inner: { count: 0 } }, { inner: { count: 1 } }];
  const { verdict, errors, record } = await play("both", [["add and read", "a", "b"], ["add and read", "b", "a"], ["read", "a"]]);
  const { before, after, reducer } = record("o0:1") ?? {};
  assert.deepEqual([verdict, errors, before, after, reducer], ["agree", [], { a: zero, b: zero }, { a: one, b: one }, "(with shared objects)"]);
});

test("an object that the other key has let go of is as any other", async () => {
  const { verdict, errors, record } = await play("unshared", [["new", "b"], ["add", "a"], ["new", "b"]]);
  assert.deepEqual([verdict, errors, record("o1:1")?.reducer], ["agree", [], undefined]);
});

test("a change that no event made to such an object is still a drift", async () => {
  const { verdict } = await play("meddled", [["add and read", "a", "b"]], (state) => {
    if (state.a) state.a.inner.count = 9;
  });
  assert.equal(verdict, "split drift q");
});

test("replays that can't see the sharing don't count against the reducer", async () => {
  const room = newRoom("trial");
  const steps: Step[] = [["new", "a"], ["link", "a", "b"], ...Array<Step>(4).fill(["add and read", "a", "b"]), ["new", "c"]];
  for (const replica of ["p", "q"]) {
    const state: Record<string, Box> = {};
    const log = new Log(room.recorder, { room: "trial", replica, state: () => state });
    for (const [i, payload] of steps.entries()) log.apply({ id: `x:${i + 1}`, payload }, linked);
    log.apply<Step>({ id: "x:8", payload: ["add", "c"] }, (event, state) => {
      for (let times = replica === "q" ? 2 : 1; times > 0; times--) linked(event, state);
    });
  }
  await room.recorder.close();
  assert.equal(room.verdict("linked.js"), "split misapplied q x:8");
});

test("an object that separate events have stored is known to be shared", async () => {
  const [room, inner] = [newRoom("defaults"), { count: 0 }];
  const state: Record<string, Box> = {};
  const log = new Log(room.recorder, { room: "defaults", replica: "p", state: () => state });
  for (const [i, payload] of ["a", "b"].entries()) log.apply({ id: `x:${i + 1}`, payload }, (_, state) => { state.set(payload, { inner }); });
  log.apply<Step>({ id: "x:3", payload: ["add", "a"] }, linked);
  await room.recorder.close();
  assert.match(room.errors.join(), /changed the key "b" through an object that it shares/);
});

test("an event that changes an object which one value holds twice is marked", async () => {
  const [room, inner] = [newRoom("twice"), { count: 0 }];
  const state = { a: { inner, again: inner } };
  new Log<Box>(room.recorder, { room: "twice", replica: "p", state: () => state }).apply<Step>({ id: "x:1", payload: ["add", "a"] }, linked);
  await room.recorder.close();
  assert.deepEqual([room.run("cat", "p").stdout.includes("(with shared objects)"), room.errors], [true, []]);
});
