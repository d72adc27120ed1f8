// Replicas through `splitpoint record` to `splitpoint bisect`.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join as joinPath } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { Recorder } from "../src/index.js";
import { editConcurrently, join, shareClientID, skipTrace, typeFriendsForever } from "./rooms.js";

interface Report {
  outcome: string;
  culprit?: { id: string | null; kind: string; with?: string };
}

const folder = mkdtempSync(joinPath(tmpdir(), "splitpoint-yjs-"));
const program = joinPath(folder, "splitpoint");
execFileSync("go", ["build", "-o", program, "./cmd/splitpoint"], { cwd: new URL("../../../..", import.meta.url) });
after(() => {
  rmSync(folder, { recursive: true });
});

/** Records a room, and returns the verdict on it. */
async function verdictOn(room: string, edit: (recorder: Recorder) => void, ...flags: string[]): Promise<Report> {
  const source = ["--local", joinPath(folder, room)];
  const recorder = new Recorder(source, { program });
  try {
    edit(recorder);
  } finally {
    await recorder.close();
  }
  const bisect = spawnSync(program, ["bisect", room, ...source, "--json", "--reducer-cmd", "node yjs-reducer.js", ...flags], {
    cwd: fileURLToPath(new URL("../src", import.meta.url)),
    encoding: "utf8",
  });
  assert.notEqual(bisect.status, 2, bisect.stderr);
  return JSON.parse(bisect.stdout) as Report;
}

test("concurrent maps and rich text agree", async () => {
  for (const [seed, flags] of [[], ["--exhaustive"]].entries()) {
    const room = `healthy-${seed}`;
    const edit = (recorder: Recorder) => {
      editConcurrently(join(recorder, room, [1, 2, 3]), seed + 1, 150);
    };
    const report = await verdictOn(room, edit, ...flags);
    assert.equal(report.outcome, "agree", JSON.stringify(report));
  }
});

// Nearly half of the trace is concurrent, and so is replayed: all of it takes minutes on a few cores.
test("friendsforever agrees", { skip: skipTrace }, async () => {
  const report = await verdictOn("friends", (recorder) => {
    typeFriendsForever(recorder, "friends", process.env.WHOLE_TRACE ? Infinity : 2000);
  });
  assert.equal(report.outcome, "agree", JSON.stringify(report));
});

test("two writers that share a client id give their two events", async () => {
  let clash: string[] = [];
  const report = await verdictOn("shared", (recorder) => (clash = shareClientID(recorder, "shared")));
  assert.equal(report.culprit?.kind, "order", JSON.stringify(report));
  assert.deepEqual([report.culprit.id, report.culprit.with].sort(), clash);
});
