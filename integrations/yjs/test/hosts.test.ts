// Other ways in which a host may have set Yjs and Hocuspocus up.
import assert from "node:assert/strict";
import { cpSync, mkdirSync, mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { mock, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Hocuspocus } from "@hocuspocus/server";
import { Splitpoint, type SplitpointOptions } from "../src/hocuspocus.js";
import type { Recorder } from "../src/index.js";
import { assertReplays, Lines } from "./lines.js";
import type * as rooms from "./rooms.js";

test("the oldest Yjs that the package admits writes logs that the newest replays", async (t) => {
  const app = mkdtempSync(join(tmpdir(), "splitpoint-yjs-"));
  t.after(() => {
    rmSync(app, { recursive: true });
  });
  cpSync(fileURLToPath(new URL("..", import.meta.url)), app, { recursive: true });
  writeFileSync(join(app, "package.json"), '{"type":"module"}');
  mkdirSync(join(app, "node_modules"));
  symlinkSync(fileURLToPath(new URL("../../node_modules/yjs-oldest", import.meta.url)), join(app, "node_modules", "yjs"));
  symlinkSync(fileURLToPath(new URL("../../node_modules/splitpoint-node", import.meta.url)), join(app, "node_modules", "splitpoint-node"));
  const oldest = (await import(join(app, "test", "rooms.js"))) as typeof rooms;
  const lines = new Lines();
  oldest.editConcurrently(oldest.join(lines, "room", [1, 2, 3]), 1, 150);
  assert.equal(lines.lastHash("a"), lines.lastHash("b"));
  assertReplays(lines.of("a"));
});

test("a Hocuspocus hook that returns its document leaves no gap", async () => {
  const [lines, errors] = [new Lines(), [] as Error[]];
  const recorder = lines as unknown as Recorder;
  const splitpoint = new Splitpoint({ recorder, server: "web", fetch: () => Promise.resolve(null), store: () => Promise.resolve(), onError: (error) => errors.push(error) });
  const hocuspocus = new Hocuspocus({
    extensions: [splitpoint],
    onLoadDocument({ document }) {
      document.getText("title").insert(0, "Untitled");
      return Promise.resolve(document);
    },
  });
  await (await hocuspocus.openDirectConnection("notes")).disconnect();
  assert.deepEqual([errors, lines.all.filter(({ payload }) => payload).length], [[], 1]);
});

test("a load whose run can't be registered fails, and records nothing", async () => {
  const lines = new Lines();
  lines.open = () => Promise.reject(new Error("unregistered"));
  const splitpoint = new Splitpoint({ recorder: lines as unknown as Recorder, server: "web", fetch: () => Promise.resolve(null), store: () => Promise.resolve() });
  await assert.rejects(new Hocuspocus({ extensions: [splitpoint] }).openDirectConnection("notes"), /unregistered/);
  assert.deepEqual(lines.all, []);
});

test("a load that a later hook fails closes its channel and its log", async () => {
  const [lines, close] = [new Lines(), mock.fn()];
  const recorder = lines as unknown as Recorder;
  const connect = () => ({ send: () => undefined, close });
  const splitpoint = new Splitpoint({ recorder, server: "web", fetch: () => Promise.resolve(null), store: () => Promise.resolve(), connect });
  const hocuspocus = new Hocuspocus({ extensions: [splitpoint], onLoadDocument: () => Promise.reject(new Error("forbidden")) });
  await assert.rejects(hocuspocus.openDirectConnection("notes"), /forbidden/);
  await setImmediate();
  assert.deepEqual([close.mock.callCount(), lines.all.at(-1)?.end], [1, true]);
});

test("a document loads though its cursors can't be shared, and a bad message is only reported", async () => {
  const errors: string[] = [];
  const channels: SplitpointOptions["presence"][] = [
    () => Promise.reject(new Error("no Redis")),
    () => ({ send: () => Promise.reject(new Error("not sent")), close: () => undefined }),
    (_, receive) => (receive("{"), { send: () => undefined, close: () => undefined }),
  ];
  for (const presence of channels) {
    const onError = ({ message }: Error) => errors.push(message);
    const splitpoint = new Splitpoint({ recorder: new Lines() as unknown as Recorder, server: "web", fetch: () => Promise.resolve(null), store: () => Promise.resolve(), presence, onError });
    await (await new Hocuspocus({ extensions: [splitpoint] }).openDirectConnection("notes")).disconnect();
  }
  assert.match(errors.join("\n"), /^no Redis\nnot sent\n.*JSON.*$/);
});

test("events that couldn't be sent are sent again, also after their document is unloaded, and the channel closes last", async () => {
  const [errors, calls] = [[] as string[], [] as (number | string)[]];
  let failures = 3;
  const send = ({ seq }: { seq: number }) => {
    if (failures-- === 3) throw new Error("refused");
    return failures >= 0 ? Promise.reject(new Error("full")) : calls.push(seq);
  };
  const connect = () => ({ send, close: () => Promise.reject(new Error(`closed after ${String(calls.push("close"))}`)) });
  const recorder = Object.assign(new Lines(), { close: () => Promise.resolve() }) as unknown as Recorder;
  const splitpoint = new Splitpoint({ recorder, server: "web", fetch: () => Promise.resolve(null), store: () => Promise.resolve(), connect, onError: ({ message }) => errors.push(message) });
  const connection = await new Hocuspocus({ extensions: [splitpoint] }).openDirectConnection("notes");
  for (const letter of "abc") await connection.transact((document) => { document.getText("text").insert(0, letter); });
  await connection.disconnect();
  await splitpoint.onDestroy();
  assert.deepEqual([calls, errors.length], [[1, 2, 3, "close"], 2]);
});
