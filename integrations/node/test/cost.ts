// Measures the CPU time that recording adds to an event in a server that has warmed up, on Linux. The arguments are those of `splitpoint record`.
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { Log, Recorder } from "../src/index.js";
import { add, type Counter } from "./counter.js";

const rate = Number(process.env.RATE ?? 10_000);
const rooms = Array.from({ length: 100 }, () => new Map<string, Counter>(Array.from({ length: 20 }, (_, k) => [`k${k}`, { count: 0, text: "x".repeat(200) }])));

type Apply = (room: number, event: Parameters<typeof add>[0]) => void;

/** Room n is about 1/n as busy as the first. */
async function play(apply: Apply, counts: Map<number, number>, events: number, perSecond: number): Promise<void> {
  const began = performance.now();
  for (let done = 0; done < events; ) {
    await setTimeout(1);
    for (const due = Math.min(events, ((performance.now() - began) * perSecond) / 1000); done < due; done++) {
      const room = Math.floor((rooms.length + 1) ** Math.random()) - 1;
      const seq = (counts.get(room) ?? 0) + 1;
      counts.set(room, seq);
      apply(room, { id: `a:${seq}`, payload: { key: `k${done % 20}`, n: 1 } });
    }
  }
}

const firstNumber = (path: string): number => parseInt(readFileSync(path, "utf8"));

/** Of all its threads. */
const cpuMicros = (pid: number): number => readdirSync(`/proc/${pid}/task`).reduce((sum, thread) => sum + firstNumber(`/proc/${pid}/task/${thread}/schedstat`) / 1000, 0);

/** Gives each process's microseconds an event. */
async function measure(apply: Apply, pids: number[]): Promise<number[]> {
  const [counts, events] = [new Map<number, number>(), 5 * rate];
  await play(apply, counts, 30_000, 20_000);
  await play(apply, counts, rate, rate);
  const before = pids.map(cpuMicros);
  await play(apply, counts, events, rate);
  return pids.map((pid, i) => (cpuMicros(pid) - (before[i] ?? 0)) / events);
}

const [bare = 0] = await measure((room, event) => {
  add(event, rooms[room] ?? new Map<string, Counter>());
}, [process.pid]);
const recorder = new Recorder(process.argv.slice(2));
const logs = rooms.map((state) => new Log(recorder, { room: `cost-${crypto.randomUUID()}`, replica: "a", state: () => state }));
const child = Number(execFileSync("pgrep", ["--parent", String(process.pid)]));
const [recorded = 0, record = 0] = await measure((room, event) => logs[room]?.apply(event, add), [process.pid, child]);
await recorder.close();
const server = recorded - bare;
console.log(`${rate} events/s: ${server.toFixed(1)} µs in the server + ${record.toFixed(1)} µs in record = ${(server + record).toFixed(1)} µs an event`);
