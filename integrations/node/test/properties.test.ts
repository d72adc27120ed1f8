// Seeded histories. A failure names its seed.
import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { PassThrough, Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Log, serveReducer, type Recorder, type Reducer } from "../src/index.js";
import { folder, newRoom, pidOfRecord, program, signalRecord, startCluster, until, withPid } from "./rig.js";

/** Gives numbers below a bound. */
const randomFrom = (seed: number) => (bound: number) => Math.floor(((seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) / 2 ** 32) * bound);

const kept = [0, 1.5, -7, 1e21, "", "a\u2028", "58", true];
const lost = [NaN, Infinity, 1n, new Set([1]), new Map([[1, 2]]), [undefined], Uint8Array.of(1), /a/];

function randomValue(random: (bound: number) => number, depth = 0): unknown {
  const some = () => Array.from({ length: random(3) }, () => randomValue(random, depth + 1));
  const kind = random(depth < 3 ? 4 : 2);
  if (kind === 2) return some();
  if (kind === 3) return Object.fromEntries(some().map((value) => [["a", "7", "__proto__"][random(3)] ?? "", value]));
  return random(12) === 0 ? lost[random(lost.length)] : kept[random(kept.length)];
}

interface Step { op: number; key: string; from: string; value: unknown }

const interpret: Reducer<Step[]> = ({ payload }, state) => {
  for (const { op, key, from, value } of payload) {
    const old = state.get(key);
    if (op === 0) state.delete(key);
    else if (op === 1) state.set(key, structuredClone(state.get(from)) ?? 0);
    else if (op === 2 && Array.isArray(old)) old.push(structuredClone(value));
    else state.set(key, structuredClone(value));
  }
};

test("any event is recorded and replays as it ran, or leaves a gap", async () => {
  const seen = { events: 0, gaps: 0 };
  for (let seed = 1; seed <= 200; seed++) {
    const [random, state, nothing] = [randomFrom(seed), {} as Record<string, unknown>, () => undefined];
    let last = "";
    const recorder = { write: (line: string) => Boolean((last = line)), enlist: nothing, retire: nothing, report: nothing, lossListeners: new Set() };
    const log = new Log(recorder as unknown as Recorder, { room: "r", replica: "a", state: () => state });
    for (let seq = 1; seq <= 20; seq++) {
      const key = () => ["k", "58", 58][random(3)] as string;
      const payload = Array.from({ length: 1 + random(3) }, () => ({ op: random(4), key: key(), from: key(), value: randomValue(random) }));
      log.apply({ id: `x:${seq}`, payload }, interpret);
      const { id, gap, after } = JSON.parse(last) as { id: string; gap?: true; after: Record<string, unknown> };
      seen[gap ? "gaps" : "events"]++;
      if (gap) continue;
      const output = new PassThrough();
      const [answer] = await Promise.all([text(output), serveReducer(interpret, Readable.from([last]), output)]);
      assert.deepEqual([id, JSON.parse(answer)], [`x:${seq}`, { after, beyond: false }], `seed ${seed}`);
      for (const step of payload) assert.deepEqual(after[step.key], state[step.key] ?? null, `seed ${seed}`);
    }
    log.close();
  }
  assert.ok(seen.events > 1000 && seen.gaps > 100, JSON.stringify(seen));
});

test("while record is killed, paused and overloaded, each event is saved or lies in a refused range", async () => {
  for (let seed = 1; seed <= 4; seed++) {
    const [random, room] = [randomFrom(seed), newRoom(`faults ${seed}`, { maxWaitingBytes: 64 << 10 })];
    const replicas = ["a", "b", "c"].map((name) => ({ name, applied: 0, ...room.open(name) }));
    await room.allSaved();
    let killed = 0;
    const signal = (name: string) => {
      const pid = pidOfRecord();
      if (pid === 0 || pid === killed) return; // the next has yet to start
      process.kill(pid, name);
      if (name === "SIGKILL") killed = pid;
    };
    for (let step = 0; step < 60; step++) {
      const [action, r] = [random(20), replicas[random(3)] ?? assert.fail()];
      if (action < 6) signal(["SIGKILL", "SIGSTOP", "SIGSTOP"][action] ?? "SIGCONT");
      else if (action < 10) await setTimeout(random(400));
      else if (action < 12) {
        r.log.close();
        Object.assign(r, room.open(r.name, r.state, { start: { cut: r.applied > 0 ? { x: r.applied } : {} } }));
      } else for (let n = action < 14 ? 3000 : 3; n > 0; n--) r.play(++r.applied);
    }
    signal("SIGCONT");
    await room.recorder.close().catch(() => undefined);
    for (const { name, applied } of replicas) {
      const { stdout, status } = room.run("cat", name);
      let [lastPos, lastSeq, afterGap] = [0, 0, false];
      for (const line of stdout.split("\n").filter(Boolean)) {
        const { pos, id } = JSON.parse(line) as { pos: number; id?: string };
        [afterGap, lastPos] = [afterGap || pos > lastPos + 1, pos];
        if (!id) continue;
        const seq = Number(id.slice(2));
        assert.ok(seq === lastSeq + 1 || (seq > lastSeq && afterGap && status === 3), `seed ${seed}: ${name} has ${id} after x:${lastSeq}`);
        [lastSeq, afterGap] = [seq, false];
      }
      const unclosed = () => !new RegExp(`^${name}\\b.*closed`, "m").test(room.run("replicas").stdout);
      assert.ok(lastSeq === applied || status === 3 || unclosed(), `seed ${seed}: ${name} ends at x:${lastSeq} of ${applied}`);
    }
  }
});

test("while hosts are killed too, a room that lacks an event gets no verdict", async (t) => {
  const seen = { lacking: 0, agreeing: 0 };
  for (let seed = 1; seed <= 9; seed++) {
    await t.test(`seed ${seed}`, async (t) => {
      const [random, dir, applied] = [randomFrom(7919 * seed), join(folder, `hosts-${seed}`), new Map<string, number>()];
      const { source } = await startCluster(t, dir);
      for (let life = 0; life < 2; life++) {
        const host = spawn(process.execPath, [new URL("host.js", import.meta.url).pathname, dir, withPid, ...source, "--spool", join(dir, "spool")]);
        const ended = once(host, "close"); // of record too, which shares its standard error
        let printed = "";
        host.stdout.on("data", (chunk) => (printed += String(chunk)));
        host.stderr.resume();
        const play = async (room: string, events: number, closes: boolean, awaited = "applied") => {
          printed = "";
          applied.set(room, (applied.get(room) ?? 0) + events);
          host.stdin.write(`${room} ${events} ${String(closes)}\n`);
          await until(() => printed.includes(awaited));
        };
        await play(`first${life}`, 1, true, "saved");
        for (let steps = 3 + random(4), pauseAt = (seed % 3) * random(3); steps > 0; steps--) {
          if (steps === pauseAt) signalRecord("SIGSTOP");
          await play(`r${random(3)}`, random(6) === 0 ? 3000 : 3, random(3) > 0);
        }
        host.kill("SIGSTOP");
        await setTimeout(random(200));
        signalRecord(random(2) === 0 ? "SIGKILL" : "SIGCONT");
        host.kill("SIGKILL");
        await ended;
      }
      const run = (...args: string[]) => spawnSync(program, [...args, ...source], { encoding: "utf8", maxBuffer: Infinity });
      assert.equal(run("record", "--spool", join(dir, "spool")).status, 0);
      const codes = await Promise.all([...applied.keys()].map((room) => once(spawn(program, ["bisect", room, ...source], { stdio: "ignore" }), "close")));
      for (const [i, [room, count]] of [...applied].entries()) {
        const lacks = ["a", "b"].some((replica) => new Set(run("cat", room, replica).stdout.match(/"id":"x:\d+"/g)).size < count);
        if (lacks) assert.equal(codes[i]?.[0], 3, `bisect's exit code for ${room}`);
        assert.notEqual(codes[i]?.[0], 1, `${room} is called split`);
        seen.lacking += Number(lacks);
        seen.agreeing += Number(codes[i]?.[0] === 0);
      }
    });
  }
  assert.ok(seen.lacking > 0 && seen.agreeing > 0, JSON.stringify(seen));
});
