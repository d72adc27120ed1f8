// The splitpoint program, for the tests.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { fileURLToPath } from "node:url";
import { Recorder } from "../src/index.js";

export interface Report {
  outcome: string;
  reason?: string;
  replayed: number;
  culprit?: { id: string | null; kind: string; replica?: string | null; with?: string; evidence?: { differences?: { path: string }[] } };
}

export const folder = mkdtempSync(join(tmpdir(), "splitpoint-yjs-"));
export const program = join(folder, "splitpoint");
execFileSync("go", ["build", "-o", program, "./cmd/splitpoint"], { cwd: new URL("../../../..", import.meta.url) });

/** What has to stop before the folder goes. */
export const stopping: (() => Promise<unknown>)[] = [];
after(async () => {
  for (const stop of stopping) await stop();
  rmSync(folder, { recursive: true });
});

/** The options of a test that is expected to fail. It runs only with SPLITPOINT_OPEN_BUGS=1. */
export const openBug = (name: string) => ({ todo: `journal/bugs/${name}.md`, skip: process.env.SPLITPOINT_OPEN_BUGS !== "1" });

export const local = (name: string): string[] => ["--local", join(folder, name)];

export const runWithReducer = (...args: string[]) =>
  spawnSync(program, [...args, "--reducer-cmd", "node yjs-reducer.js"], { cwd: fileURLToPath(new URL("../src", import.meta.url)), encoding: "utf8", maxBuffer: Infinity });

export function bisect(room: string, source: string[], ...flags: string[]): Report {
  const run = runWithReducer("bisect", room, ...source, "--json", ...flags);
  assert.notEqual(run.status, 2, run.stderr);
  return JSON.parse(run.stdout) as Report;
}

/** Records a room, and returns the verdict on it. */
export async function verdictOn(room: string, edit: (recorder: Recorder) => void, ...flags: string[]): Promise<Report> {
  const recorder = new Recorder(local(room), { program });
  try {
    edit(recorder);
  } finally {
    await recorder.close();
  }
  return bisect(room, local(room), ...flags);
}

/** Gives a report in a few words: the outcome, and then the reason or the culprit's kind and replica. */
export const brief = ({ outcome, reason, culprit }: Report): string => [outcome, reason, culprit?.kind, culprit?.replica].filter(Boolean).join(" ");
