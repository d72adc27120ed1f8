import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { PassThrough, Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Cut } from "../src/cut.js";
import { Log, Recorder, serveReducer, type OpenLog } from "../src/index.js";
import { add } from "./counter.js";
import { folder, newRoom, program, signalRecord, sourceOf, until } from "./rig.js";

test("replicas agree in any order of events, on a key of any name", async () => {
  const room = newRoom("healthy");
  for (const [name, order] of Object.entries({ a: [1, 2, 3, 4], b: [4, 2, 1, 3] })) {
    const { log, play } = room.open(name);
    for (const seq of order) {
      play(seq, add, "__proto__");
      log.check();
    }
  }
  await room.recorder.close();
  assert.deepEqual([room.verdict(), room.errors], ["agree", []]);
});

test("a snapshot's provenance names the replica that loaded it wrongly", async (t) => {
  const room = newRoom("snapshot");
  const a = room.open("a");
  a.play(1);
  t.mock.timers.enable({ apis: ["setTimeout"] }); // a busy machine may take over a second
  const provenance = await a.log.snapshot();
  t.mock.timers.reset();
  room.open("b", { k: { count: 7 } }, { start: { provenance } });
  await room.recorder.close();
  assert.match(room.run("cat", "b").stdout, /"from":{"replica":"a","pos":3}/);
  assert.equal(room.verdict(), "split drift b");
});

test("a periodic check finds a change that no event made", async () => {
  const room = newRoom("drift");
  const [a, b] = [room.open("a"), room.open("b", {}, { checkEveryMs: 20 })];
  a.play(1);
  b.play(1);
  b.state.k = { count: 9 };
  await until(() => room.recorder.lines > 4);
  await room.recorder.close();
  assert.equal(room.verdict(), "split drift b");
});

test("a value that isn't JSON, or an event inside another, is applied and leaves a gap", async () => {
  for (const flaw of ["bigint", "nested"]) {
    const room = newRoom(flaw);
    const [a, b] = [room.open("a"), room.open("b")];
    a.play(1);
    b.play(1, (_, state) => {
      state.set("k", { count: 1, text: flaw === "bigint" ? (1n as unknown as string) : undefined });
      if (flaw === "nested") b.play(2, add, "other");
    });
    await room.recorder.close();
    assert.deepEqual([b.state.k?.count, room.verdict()], [1, "refused gap"]);
    assert.match(room.errors.join(), /has a gap/);
  }
});

test("a frozen record costs bounded memory and a gap", async () => {
  const room = newRoom("frozen", { maxWaitingBytes: 1 << 20 });
  const a = room.open("a");
  await room.allSaved();
  signalRecord("SIGSTOP");
  for (let seq = 1; seq <= 100_000; seq++) a.play(seq);
  const waiting = room.recorder.waitingBytes;
  a.log.close();
  signalRecord("SIGCONT");
  await assert.rejects(room.recorder.close(), /were dropped/);
  assert.ok(waiting < 1.1 * 2 ** 20, `${waiting} bytes waited`);
  assert.deepEqual([a.state.k?.count, room.errors.length, room.run("cat", "a").status], [100_000, 1, 3]);
});

test("a line that was dropped long ago keeps no log from ending, and no other from agreeing", async () => {
  const room = newRoom("old drop", { maxWaitingBytes: 1 << 20 });
  const busy = room.open("busy", {}, { room: "another" });
  await room.allSaved();
  signalRecord("SIGSTOP");
  for (let seq = 1; seq <= 20_000; seq++) busy.play(seq);
  signalRecord("SIGCONT");
  await until(() => room.recorder.waitingBytes === 0);
  for (const name of ["a", "b"]) room.open(name).play(1);
  await assert.rejects(room.recorder.close(), /were dropped/);
  const lost = spawnSync(program, ["cat", "another", "busy", ...sourceOf("old drop")], { stdio: "ignore" });
  assert.deepEqual([room.verdict(), room.run("replicas").stdout.match(/closed/g)?.length, lost.status], ["agree", 2, 3]);
});

test("the last replica to leave may list no members", async () => {
  const room = newRoom("nobody");
  for (const name of ["a", "b"]) {
    const { log, play } = room.open(name);
    play(1);
    log.setMembers(name === "a" ? ["b"] : []);
    log.close();
  }
  await room.recorder.close();
  assert.deepEqual([room.verdict(), room.errors], ["agree", []]);
});

test("a killed record is replaced, and the log goes on after a gap", async () => {
  const room = newRoom("killed");
  const a = room.open("a");
  a.play(1);
  await room.allSaved();
  signalRecord("SIGKILL");
  a.play(2);
  await until(() => room.errors.length > 0);
  a.play(3);
  await assert.rejects(room.recorder.close(), /SIGKILL/);
  const { stdout, status } = room.run("cat", "a");
  assert.deepEqual([stdout.match(/(?<="id":")x:\d/g), status], [["x:1", "x:3"], 3]);
});

test("the reducer says when it reached a key that it wasn't given", async () => {
  const output = new PassThrough();
  const requests = ["k", "other"].map((key) => JSON.stringify({ id: "x:1", payload: { key, n: 1 }, before: { k: { count: 1 } } }) + "\n");
  const [answers] = await Promise.all([text(output), serveReducer(add, Readable.from(requests), output)]);
  assert.equal(answers, '{"after":{"k":{"count":2}},"beyond":false}\n{"after":{"other":{"count":1}},"beyond":true}\n');
});

test("the reducer answers with what an event that throws has left", async () => {
  const output = new PassThrough();
  const throwing: typeof add = (event, state) => {
    add(event, state);
    throw new TypeError("no such list");
  };
  const request = JSON.stringify({ id: "x:1", payload: { key: "k", n: 1 }, before: { k: { count: 1 } } }) + "\n";
  const [answer] = await Promise.all([text(output), serveReducer(throwing, Readable.from([request]), output)]);
  assert.equal(answer, '{"after":{"k":{"count":2}},"beyond":false,"threw":true}\n');
});

test("a cut lists the events that it lacks", () => {
  const cut = new Cut({ cut: { "a:b": 2 }, except: [["a:b:1", "a:b:1"]] });
  for (const seq of [8, 5, 1, 5, 3]) cut.add(`a:b:${seq}`);
  assert.equal(JSON.stringify(cut.fields()), '{"cut":{"a:b":8},"except":[["a:b:4","a:b:4"],["a:b:6","a:b:7"]]}');
});

test("closing the recorder checks each open log a last time", async () => {
  const room = newRoom("last check");
  const [a, b] = [room.open("a"), room.open("b")];
  for (const { play } of [a, b]) play(1);
  b.state.k = { count: 2 };
  await room.recorder.close();
  assert.equal(room.verdict(), "split drift b");
});

test("checks that record turns down come ever more seldom", (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [logs, lines, nothing] = [[] as OpenLog[], [] as string[], () => undefined];
  const recorder = { write: (line: string) => lines.push(line), enlist: (log: OpenLog) => logs.push(log), canSpare: () => true, report: nothing, lossListeners: new Set() };
  new Log(recorder as unknown as Recorder, { room: "r", replica: "a", state: () => ({}) });
  for (let second = 0; second < 300; second++) {
    if (lines.at(-1)?.includes('"state"')) logs[0]?.lose(new Error("turned down"));
    t.mock.timers.tick(1000);
  }
  const checks = lines.filter((line) => line.includes('"check"')).length;
  assert.ok(checks > 3 && checks < 10, `${checks} checks`);
});

test("an event that never ends leaves a gap, at the recorder's close or soon after a check", async (t) => {
  for (const checks of [false, true]) {
    const room = newRoom(`unended ${String(checks)}`);
    const [a, b] = [room.open("a"), room.open("b")];
    a.play(1);
    b.log.begin({ id: "x:1", payload: null }, ["k"]);
    t.mock.timers.enable({ apis: ["setTimeout"] });
    if (checks) b.log.check();
    t.mock.timers.tick(5000);
    t.mock.timers.reset();
    const told = room.errors.length;
    await room.recorder.close();
    assert.deepEqual([room.verdict(), told, room.errors.length], ["refused gap", Number(checks), 1]);
  }
});

test("a check that is asked for during an event follows it, and the answer waits for no later one", async () => {
  const program = join(folder, "asker");
  writeFileSync(program, `#!/bin/sh\necho '{"room":"r","replica":"a","check":true}\n{"question":1}\n{"room":"r","replica":"a","saved":1}'\nexec cat > "$0.in"`, { mode: 0o700 });
  let asked = false;
  const recorder = new Recorder([], { program, onSaved: () => { recorder.holdAnswers(); end(); asked = true; } });
  const end = new Log(recorder, { room: "r", replica: "a", state: () => ({}) }).begin({ id: "x:1", payload: null }, []);
  await until(() => asked);
  await recorder.close();
  assert.deepEqual(readFileSync(`${program}.in`, "utf8").match(/payload|check|answer/g), ["payload", "check", "answer", "check"]);
});

test("a replica's hash names its place, also in a later run, and leads bisect to the event", async (t) => {
  const earlier = newRoom("hashes");
  earlier.open("b");
  await earlier.recorder.close();
  const room = newRoom("hashes");
  const [a, b] = [room.open("a"), room.open("b")];
  t.mock.timers.enable({ apis: ["setTimeout"] }); // a busy machine may take longer than the package waits
  const hashesAfter = (seq: number, faulty: typeof add) => {
    a.play(seq);
    b.play(seq, faulty);
    return Promise.all([a.log.hash(), b.log.hash()]);
  };
  const [equal, unequal] = await Promise.all([hashesAfter(1, add), hashesAfter(2, (_, state) => { state.set("k", { count: 9 }); })]);
  t.mock.timers.reset();
  await room.recorder.close();
  const saved = room.run("cat", "b").stdout.trim().split("\n").map((line) => JSON.parse(line) as { pos: number; hash: string });
  assert.deepEqual([equal[0]?.hash, equal[1]?.place, unequal[1]?.place], [saved[4]?.hash, `b:5=${String(saved[4]?.hash)}`, `b:7=${String(saved[6]?.hash)}`]);
  assert.equal(room.verdict("counter.js", ...unequal.flatMap((hash) => ["--hash", hash?.place ?? ""])), "split misapplied b x:2");
  assert.equal(await a.log.hash(), undefined);
});

test("a hash that isn't saved in time has no position", async (t) => {
  const program = join(folder, "teller");
  writeFileSync(program, `#!/bin/sh\necho '{"line":2,"hash":"9f"}\n{"room":"r","replica":"a","saved":1}'\nexec cat > /dev/null`, { mode: 0o700 });
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const recorder = new Recorder([], { program, onSaved: () => { t.mock.timers.tick(3000); } });
  assert.deepEqual(await new Log(recorder, { room: "r", replica: "a", state: () => ({}) }).hash(), { hash: "9f", place: "a=9f" });
  await recorder.close();
});
