// A server for tests to kill. For each line "ROOM EVENTS CLOSES" it loads that room if need be, applies so many events, and answers.
import { readFileSync, writeFileSync, writeSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { Log, Recorder } from "../src/index.js";
import { add, type Counter } from "./counter.js";

const [dir = "", program, ...flags] = process.argv.slice(2);
const recorder = new Recorder(flags, { program, maxWaitingBytes: 64 << 10, onError: () => undefined, onSaved: () => writeSync(1, "saved\n") });
const logs = new Map<string, Log<Counter>>();

for await (const line of createInterface({ input: process.stdin })) {
  const [room = "", events, closes] = line.split(" ");
  const had = Number(readFileSync(join(dir, room), { encoding: "utf8", flag: "a+" }));
  for (const replica of ["a", "b"]) {
    const state: Record<string, Counter> = had > 0 ? { k: { count: had } } : {};
    const log = logs.get(room + replica) ?? new Log(recorder, { room, replica, state: () => state, start: { cut: had > 0 ? { x: had } : {} } });
    for (let n = 1; n <= Number(events); n++) log.apply({ id: `x:${had + n}`, payload: { op: "add", key: "k", n: 1 } }, add);
    logs.set(room + replica, log);
    if (closes === "true" && logs.delete(room + replica)) log.close();
  }
  writeFileSync(join(dir, room), String(had + Number(events)));
  writeSync(1, "applied\n");
}
