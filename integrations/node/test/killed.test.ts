// A server that is killed bears on a closed room only if it may have loaded that.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { symlinkSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Log, Recorder } from "../src/index.js";
import { folder, program, signalRecord, startCluster, until, withPid } from "./rig.js";

const idles = `load("other"); await new Promise((resolve) => (onSaved = resolve));`;
const holdsARun = `${idles} signalRecord("SIGSTOP"); load("large", { k: "x".repeat(4 << 20) }); load("r");`;
const diesWithRecord = `${idles} signalRecord("SIGSTOP"); load("r"); await new Promise((resolve) => setTimeout(resolve, 100)); signalRecord("SIGKILL");`;
const nextIs = (script: string) => `options.program += ".next"; writeFileSync(options.program, "#!/bin/sh\\n${script}", { mode: 0o700 });`;
const restartsAs = (script: string) => `${diesWithRecord} ${nextIs(script)}`;

const lives = [
  ["idle", idles, "agree"],
  ["holding", holdsARun, "refused"],
  ["unread", diesWithRecord, "refused"],
  ["failing to restart record", `${restartsAs("exit 7")} await new Promise((resolve) => { setInterval(() => {}, 1000); options.onError = ({ message }) => message.endsWith("with 7") && resolve(); });`, "refused"],
  ["restarting record", `${restartsAs("kill $PPID")} await new Promise(() => setInterval(() => {}, 1000));`, "refused"],
  ["loading as it restarts record", `${idles} signalRecord("SIGKILL"); ${nextIs("kill -USR2 $PPID; exec cat")} await new Promise((resolve) => { setInterval(() => {}, 1000); process.on("SIGUSR2", resolve); }); load("r");`, "refused"],
  ["idle with record", `${idles} signalRecord("SIGKILL");`, "agree"],
  ["left without record", `${diesWithRecord.replace('"r"', '"unread"')} await new Promise((resolve) => (onSaved = resolve)); await recorder.close().catch(() => {});`, "agree"],
] as const;

async function killServer(t: TestContext, [name, life, want]: (typeof lives)[number]): Promise<void> {
  const dir = join(folder, name);
  const { source } = await startCluster(t, dir);
  const record = `${withPid} ${name}`;
  symlinkSync(withPid, record);
  // It ends once record, which shares the server's standard error, has ended too.
  const serve = (code: string) => outputOf("sh", "-c", `"$0" --input-type=module -e "$1"; kill -CONT $(cat "$2")`, process.execPath, `
    import { readFileSync, writeFileSync } from "node:fs";
    import { Log, Recorder } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    let onSaved;
    const program = ${JSON.stringify(record)};
    const signalRecord = (signal) => process.kill(Number(readFileSync(program + ".pid")), signal);
    const options = { program, onSaved: () => onSaved?.() };
    const recorder = new Recorder(${JSON.stringify([...source, "--spool", join(dir, "spool")])}, options);
    const load = (room, state = {}, replica = "a") => new Log(recorder, { room, replica, state: () => state });
    ${code}`, `${record}.pid`);
  const outcome = async () => (JSON.parse(await outputOf(program, "bisect", "r", "--json", ...source)) as { outcome: string }).outcome;

  await serve(`for (const name of "ab") load("r", {}, name).apply({ id: "x:1", payload: null }, () => {}); await recorder.close();`);
  const before = await outcome();
  await serve(`${life} process.kill(process.pid, "SIGTERM"); await new Promise(() => {});`);
  const killed = await outcome();
  await serve(`${idles} await new Promise((resolve) => setTimeout(resolve, 12_000)); await recorder.close();`);
  await setTimeout(1000);
  assert.deepEqual([before, killed, await outcome()], ["agree", name === "idle with record" ? "refused" : want, want]);
}

const outputOf = (command: string, ...args: string[]) => new Promise<string>((resolve) => execFile(command, args, (_, stdout) => { resolve(stdout); }));

test("a closed room's answer, after the kill of a server that is", { concurrency: 4 }, async (t) => {
  await Promise.all(lives.map((life) => t.test(life[0], (t) => killServer(t, life))));
});

test("a close outlasts an outage, though the stop signal has reached record too", async (t) => {
  const { up, source } = await startCluster(t, join(folder, "stopped"));
  let saved = false;
  const recorder = new Recorder([...source, "--spool", join(folder, "stopped", "spool")], { program: withPid, onSaved: () => (saved = true) });
  const log = new Log(recorder, { room: "r", replica: "a", state: () => ({}) });
  await until(() => saved);
  const signalNodes = (signal: string) => process.kill(-(up.pid ?? assert.fail()), signal);
  signalNodes("SIGSTOP");
  signalRecord("SIGTERM");
  log.close();
  const [closed] = await Promise.allSettled([recorder.close(), setTimeout(7000).then(() => signalNodes("SIGCONT"))]);
  assert.equal(closed.status, "fulfilled");
});
