// Only the server knows what it still holds, and when it applied that.
import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { folder, newRoom, program, readers, signalRecord, sourceOf, until } from "./rig.js";

const large = (bytes: number) => ({ large: { count: 0, text: "x".repeat(bytes) } });

test("a room doesn't agree while its server's turn holds lines back", async () => {
  const room = newRoom("busy");
  const [a, b] = [room.open("a"), room.open("b")];
  a.play(1);
  await room.allSaved();
  b.play(1, () => undefined);
  const meanwhile = room.verdict();
  await room.recorder.close();
  assert.equal(meanwhile, "refused unflushed");
});

test("a verdict has each open log check its state", async () => {
  const room = newRoom("asked");
  const [a, b] = [room.open("a"), room.open("b")];
  a.play(1);
  b.play(1);
  await room.allSaved();
  b.state.k = { count: 9 };
  const report = await text(spawn(program, ["bisect", "asked", "--reducer-cmd", "node counter.js", ...sourceOf("asked")], { cwd: new URL(".", import.meta.url) }).stdout);
  await room.recorder.close();
  assert.match(report, /split: .*drift/);
});

test("a backlog goes out while the server's thread is busy", async () => {
  const room = newRoom("backlog");
  room.open("a", large(4 << 20));
  const never = new Int32Array(new SharedArrayBuffer(4));
  for (let naps = 0; naps < 3000 && room.recorder.waitingBytes > 0; naps++) Atomics.wait(never, 0, 0, 10);
  const { waitingBytes } = room.recorder;
  await room.recorder.close();
  assert.equal(waitingBytes, 0);
});

test("a server that crashes hands over all that it holds", () => {
  const server = `
    import { Log, Recorder } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    const recorder = new Recorder(${JSON.stringify(sourceOf("crash"))}, ${JSON.stringify({ program })});
    new Log(recorder, { room: "other", replica: "a", state: () => ({ k: "x".repeat(4 << 20) }) });
    new Log(recorder, { room: "crash", replica: "a", state: () => ({}) }).apply({ id: "x:1", payload: null }, () => {});
    throw new Error("a bug");`;
  // It returns once record, which shares the server's standard error, has ended too.
  assert.match(spawnSync(process.execPath, ["--input-type=module", "-e", server], { cwd: folder, encoding: "utf8" }).stderr, /a bug/);
  assert.match(readers("crash").run("cat", "a").stdout, /"id":"x:1"/);
});

test("a server that may start no thread still hands over a backlog", () => {
  const permission = process.allowedNodeEnvironmentFlags.has("--permission") ? "--permission" : "--experimental-permission";
  for (const [room, ending] of Object.entries({ closes: "await recorder.close()", exits: "process.exit()" })) {
    const server = `
      import { Log, Recorder } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
      const recorder = new Recorder(${JSON.stringify(sourceOf(room))}, ${JSON.stringify({ program })});
      new Log(recorder, { room: "${room}", replica: "a", state: () => ({ k: "x".repeat(4 << 20) }) }).apply({ id: "x:1", payload: null }, () => {});
      ${ending};`;
    const { status, stderr } = spawnSync(process.execPath, [permission, "--allow-fs-read=*", "--allow-child-process", "--input-type=module", "-e", server], { cwd: folder, encoding: "utf8" });
    assert.equal(status, 0, stderr);
    assert.ok(readers(room).run("cat", "a").stdout.includes('"id":"x:1"'));
  }
});

test("a closed log whose lines died with record has a gap", async () => {
  for (const when of ["running", "closing"]) {
    const room = newRoom(`died ${when}`);
    for (const { log } of [room.open("a"), room.open("b")]) log.close();
    room.open("c");
    await room.allSaved();
    signalRecord("SIGSTOP");
    const b = room.open("b");
    b.play(1, () => undefined);
    b.log.close();
    signalRecord("SIGKILL");
    if (when === "running") await until(() => room.errors.length > 0);
    await assert.rejects(room.recorder.close(), /SIGKILL/);
    assert.deepEqual([room.run("cat", "a").status, room.run("cat", "b").status], [0, 3]);
  }
});

test("a last check that finds no room is a gap", async () => {
  const room = newRoom("last check", { maxWaitingBytes: 1 << 20 });
  const a = room.open("a");
  await room.allSaved();
  signalRecord("SIGSTOP");
  room.open("b", large(4 << 20));
  a.log.close();
  signalRecord("SIGCONT");
  await assert.rejects(room.recorder.close(), /were dropped/);
  assert.deepEqual([room.errors.length, room.run("cat", "a").status], [1, 3]);
});

test("checks leave room for events", async () => {
  const room = newRoom("checks", { maxWaitingBytes: 1 << 20 });
  const a = room.open("a", large(100_000));
  await room.allSaved();
  signalRecord("SIGSTOP");
  for (let i = 0; i < 50; i++) a.log.check();
  a.play(1);
  signalRecord("SIGCONT");
  await room.recorder.close();
  assert.deepEqual(room.errors, []);
});

test("the server hears of a line that record turns down, and a check follows", async () => {
  const room = newRoom("turned down");
  room.open("a").log.apply({ id: "x:1", parents: ["x:0"], payload: null }, () => undefined);
  try {
    await until(() => room.errors.length > 0);
    const { lines } = room.recorder;
    await until(() => room.recorder.lines > lines);
  } finally {
    await assert.rejects(room.recorder.close(), /ended with 2/);
  }
  assert.match(room.errors.join(), /replica "a" .* has a gap: .*parents/);
  assert.match(room.run("cat", "a").stdout, /"check":{"cut":{"x":1}/);
});
