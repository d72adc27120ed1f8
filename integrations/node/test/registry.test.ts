// The whole way, with a real cluster and a real PostgreSQL, each of which is paused in its turn.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Log, Recorder } from "../src/index.js";
import { add, type Counter } from "./counter.js";
import { noPostgres, startPostgres } from "./postgres.js";
import { folder, newRoom, pidOfRecord, program, startCluster, until, withPid } from "./rig.js";

function play(recorder: Recorder, room: string, replica: string): Log<Counter> {
  const state: Record<string, Counter> = {};
  const log = new Log(recorder, { room, replica, state: () => state });
  log.apply({ id: "x:1", payload: { key: "k", n: 1 } }, add);
  return log;
}

test("with no registry, open waits for nothing and writes nothing", async () => {
  const { recorder } = newRoom("plain");
  recorder.promiseToOpen();
  await recorder.open("plain", "a");
  assert.equal(recorder.lines, 0);
  await recorder.close();
});

test("a load waits for the registry or the nodes, and a silent server bears only on its own rooms", { skip: noPostgres }, async (t) => {
  const [database, { up, source }] = [await startPostgres(t), await startCluster(t, join(folder, "registered"))];
  const nodes = (signal: string) => process.kill(-(up.pid ?? NaN), signal);
  const errors: string[] = [];
  const start = (name: string, timeout: string, run = program) =>
    new Recorder([...source, "--name", name, "--spool", join(folder, name), "--registry", database.url, "--registry-timeout", timeout], { program: run, onError: (error) => errors.push(error.message) });
  const verdict = async (room: string) => {
    const asked = spawn(program, ["bisect", room, "--json", "--reducer-cmd", "node counter.js", ...source], { cwd: new URL(".", import.meta.url) });
    return (JSON.parse(await text(asked.stdout)) as { outcome: string }).outcome;
  };
  const [home, away, hasty] = [start("home", "25s"), start("away", "25s", withPid), start("hasty", "200ms")];
  await until(() => database.query("SELECT count(*) FROM splitpoint_runs") === "0");

  database.signal("SIGSTOP");
  try {
    await away.open("free", "a");
    away.giveUp("free", "a"); // or its run would stay open before the next
    for (const replica of ["a", "b"]) {
      await home.open("free", replica); // by the nodes alone
      play(home, "free", replica).close();
    }
    nodes("SIGSTOP");
    await assert.rejects(hasty.open("never", "a"), /neither in the registry nor saved on the nodes/);
    database.signal("SIGCONT");
    await away.open("held", "b"); // by the registry alone
    assert.equal(database.query("SELECT convert_from(server, 'UTF8') FROM splitpoint_runs WHERE room = 'held'"), "away");
  } finally {
    database.signal("SIGCONT");
    nodes("SIGCONT");
  }
  play(away, "held", "b");
  await home.open("held", "a");
  play(home, "held", "a");
  await until(() => database.query("SELECT count(*) FROM splitpoint_runs") === "0");
  await hasty.close();
  const awayPid = pidOfRecord();
  const spare = start("spare", "25s", withPid);
  spare.promiseToOpen();
  await until(() => ![0, awayPid].includes(pidOfRecord()));
  assert.equal(await verdict("free"), "agree"); // for which each recorder has vouched, and so named its registry

  for (const pid of [awayPid, pidOfRecord()]) process.kill(pid, "SIGSTOP");
  try {
    assert.deepEqual(await Promise.all([verdict("free"), verdict("held")]), ["agree", "refused"]);
  } finally {
    for (const pid of [awayPid, pidOfRecord()]) process.kill(pid, "SIGCONT");
  }
  await spare.close();
  await away.close();
  assert.equal(await verdict("held"), "agree");
  await home.close(); // and nobody is left to read the registry
  assert.deepEqual([await verdict("held"), errors], ["refused", []]);

  const careless = start("careless", "25s");
  play(careless, "unopened", "a");
  await assert.rejects(careless.close());
  assert.match(errors[0] ?? "", /has begun without recorder.open/);
});
