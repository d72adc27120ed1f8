// What the tests share: the program, and a recorder for a room in a folder.
import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Log, Recorder, type LogOptions, type RecorderOptions } from "../src/index.js";
import { add, type Counter } from "./counter.js";

export const folder = mkdtempSync(join(tmpdir(), "splitpoint-node-"));
export const program = join(folder, "splitpoint");
execFileSync("go", ["build", "-o", program, "./cmd/splitpoint"], { cwd: new URL("../../../..", import.meta.url) });
export const withPid = join(folder, "with-pid");
writeFileSync(withPid, '#!/bin/sh\necho $$ > "$0.pid"\nexec "$(dirname "$0")/splitpoint" "$@"\n', { mode: 0o700 });
export const pidOfRecord = () => Number(readFileSync(`${withPid}.pid`, "utf8"));
export const signalRecord = (signal: string) => process.kill(pidOfRecord(), signal);
after(() => {
  rmSync(folder, { recursive: true });
});

export async function until(holds: () => boolean): Promise<void> {
  const began = performance.now();
  while (!holds()) {
    assert.ok(performance.now() - began < 60_000, `never: ${String(holds)}`);
    await setTimeout(10);
  }
}

/** The options of a test that is expected to fail. It runs only with SPLITPOINT_OPEN_BUGS=1. */
export const openBug = (name: string) => ({ todo: `journal/bugs/${name}.md`, skip: process.env.SPLITPOINT_OPEN_BUGS !== "1" });

/** Its nodes are a process group of their own. */
export async function startCluster(t: TestContext, dir: string) {
  const up = spawn(program, ["up", "--dir", dir, "--no-sweeper"], { stdio: ["ignore", "pipe", "ignore"], detached: true });
  t.after(async () => up.kill() && (await once(up, "close")));
  let printed = "";
  up.stdout.on("data", (chunk) => (printed += String(chunk)));
  await until(() => /^ready/m.test(printed));
  return { up, source: ["--cluster", join(dir, "cluster.json")] };
}

export const sourceOf = (room: string) => ["--local", join(folder, room)];

export function readers(room: string) {
  const run = (command: string, ...args: string[]) => spawnSync(program, [command, room, ...args, ...sourceOf(room)], { cwd: new URL(".", import.meta.url), encoding: "utf8", maxBuffer: Infinity });
  const verdict = (reducer = "counter.js", ...flags: string[]): string => {
    const { stdout, stderr, status } = run("bisect", "--json", "--reducer-cmd", `node ${reducer}`, ...flags);
    assert.notEqual(status, 2, stderr);
    const { outcome, reason, culprit } = JSON.parse(stdout) as { outcome: string; reason?: string; culprit?: Record<string, string> };
    return [outcome, reason, culprit?.kind, culprit?.replica, culprit?.id].filter(Boolean).join(" ");
  };
  return { run, verdict };
}

export function newRoom(room: string, options: RecorderOptions = {}) {
  const errors: string[] = [];
  // By log: the last line that takes a position, and the last that was acknowledged.
  const [written, saved] = [new Map<string, number>(), new Map<string, number | undefined>()];
  const recorder = new Recorder(sourceOf(room), { program: withPid, onError: (error) => errors.push(error.message), onSaved: ({ replica, line }) => saved.set(replica, line), ...options });
  const write = recorder.write.bind(recorder);
  recorder.write = (line, vital) => {
    const taken = write(line, vital);
    if (taken && !vital) written.set(/"replica":"(.*?)"/.exec(line)?.[1] ?? "", recorder.lines);
    return taken;
  };
  return {
    recorder,
    errors,
    ...readers(room),
    allSaved: () => until(() => [...written].every(([replica, line]) => saved.get(replica) === line)),
    open(replica: string, state: Record<string, Counter> = {}, more: Partial<LogOptions<Counter>> = {}) {
      const log = new Log(recorder, { room, replica, state: () => state, ...more });
      const play = (seq: number, reducer = add, key = "k") => {
        log.apply({ id: `x:${seq}`, payload: { key, n: 1 } }, reducer);
      };
      return { log, state, play };
    },
  };
}
