// Measures the CPU time that recording adds to an event, on Linux. The arguments are those of `splitpoint record`.
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { Log, Recorder } from "../src/index.js";
import { add, type Counter } from "./counter.js";

const rate = Number(process.env.RATE ?? 10_000);
const events = 5 * rate;
const rooms = Array.from({ length: 100 }, () => new Map<string, Counter>(Array.from({ length: 20 }, (_, k) => [`k${k}`, { count: 0, text: "x".repeat(200) }])));

/** Returns this process's microseconds an event. Room n is about 1/n as busy as the first. */
async function play(apply: (room: number, event: Parameters<typeof add>[0]) => void): Promise<number> {
  const [began, cpu, counts] = [performance.now(), process.cpuUsage(), new Map<number, number>()];
  for (let done = 0; done < events; ) {
    await setTimeout(1);
    for (const due = Math.min(events, ((performance.now() - began) * rate) / 1000); done < due; done++) {
      const room = Math.floor((rooms.length + 1) ** Math.random()) - 1;
      const seq = (counts.get(room) ?? 0) + 1;
      counts.set(room, seq);
      apply(room, { id: `a:${seq}`, payload: { key: `k${done % 20}`, n: 1 } });
    }
  }
  const { user, system } = process.cpuUsage(cpu);
  return (user + system) / events;
}

const bare = await play((room, event) => {
  add(event, rooms[room] ?? new Map<string, Counter>());
});
const recorder = new Recorder(process.argv.slice(2));
const logs = rooms.map((state) => new Log(recorder, { room: `cost-${crypto.randomUUID()}`, replica: "a", state: () => state }));
const server = (await play((room, event) => logs[room]?.apply(event, add))) - bare;
await recorder.close();
// Fields 16 and 17 are the times of the children that have ended, in hundredths of a second.
const ticks = readFileSync("/proc/self/stat", "utf8").split(" ").slice(15, 17);
const record = ticks.reduce((sum, field) => sum + Number(field) * 10_000, 0) / events;
console.log(`${rate} events/s: ${server.toFixed(1)} µs in the server + ${record.toFixed(1)} µs in record = ${(server + record).toFixed(1)} µs an event`);
