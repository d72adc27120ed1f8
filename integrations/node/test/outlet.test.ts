import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { PassThrough } from "node:stream";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Outlet } from "../src/outlet.js";

test("a write to a program that reads nothing doesn't block, and none of it is lost", async () => {
  const [bytes, child] = [8 << 20, spawn("wc", ["-c"])];
  child.kill("SIGSTOP");
  const outlet = new Outlet(child, assert.ifError);
  outlet.write(new Uint8Array(bytes));
  const waited = outlet.waitingBytes;
  child.kill("SIGCONT");
  outlet.end();
  assert.deepEqual([waited > 0, Number(await text(child.stdout))], [true, bytes]);
});

test("a runtime that gives no descriptor is named, and leaves no program behind", async () => {
  const child = spawn("sleep", ["600"]);
  child.stdin.destroy();
  child.stdin = new PassThrough();
  assert.throws(() => new Outlet(child, assert.ifError), /gives no descriptor/);
  assert.deepEqual(await once(child, "exit"), [null, "SIGKILL"]);
});
