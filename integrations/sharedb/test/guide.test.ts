// Follows docs/sharedb.md on a running cluster. In its console fences "$ " starts a command, and ... stands for any text.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const checkout = fileURLToPath(new URL("../../../..", import.meta.url));
const hangMs = 300_000;

test("the guide leads from a healthy shop through a bug, its alert, page and case to a fix and a resync", async (t) => {
  const folder = mkdtempSync(join(checkout, "integrations/sharedb/run-"));
  t.after(() => {
    rmSync(folder, { recursive: true });
  });
  execFileSync("go", ["build", "-o", folder, "./cmd/splitpoint"], { cwd: checkout });

  const fences = readFileSync(join(checkout, "docs/sharedb.md"), "utf8").match(/(?<=```console).*?(?=```)/gs) ?? [];
  const steps = fences.flatMap((fence) => fence.split("\n$ ").slice(1)).map((step) => step.split("\n"));
  assert.ok(steps.length > 0);
  const script = steps.map(([command = ""]) => `${command}\nprintf '\\036'\n`).join("");
  const env = { ...process.env, PATH: `${folder}:${process.env.PATH ?? ""}`, XDG_STATE_HOME: folder, SPLITPOINT_LOCAL: "" };
  const shell = spawn("bash", ["-c", script], { cwd: folder, env, detached: true, stdio: ["ignore", "pipe", "inherit"] });
  const hang = setTimeout(() => shell.pid && process.kill(-shell.pid, "SIGTERM"), Number(process.env.HANG_MS ?? hangMs));
  const outputs = (await text(shell.stdout)).split("\x1e");
  clearTimeout(hang);

  for (const [i, [command = "", ...expected]] of steps.entries()) {
    assert.ok(i + 1 < outputs.length, `this never ended: ${command}`);
    const parts = expected.join("\n").trim().split("...");
    const pattern = parts.map((part) => part.replace(/[^\w\s]/g, "\\$&")).join(".*");
    assert.match(outputs[i]?.trim() ?? "", new RegExp(`^${pattern}$`, "s"));
  }
});
