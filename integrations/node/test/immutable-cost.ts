// Measures what recording adds to an event of an immutable reducer, on the server's thread. The arguments are those of `splitpoint record`.
import { setImmediate } from "node:timers/promises";
import type { UnknownAction } from "@reduxjs/toolkit";
import { ImmutableLog, Recorder } from "../src/index.js";
import { actions, keys, newRoot, spreading, toolkit, type Reduce } from "./board.js";

const cards = Number(process.env.CARDS ?? 1000);
const recorder = new Recorder(process.argv.slice(2));
const anyCard = () => `c${Math.floor(Math.random() * cards)}`;
const kinds: [string, Reduce, () => UnknownAction, number][] = [
  ["a vote, Immer", toolkit, () => actions.vote(anyCard()), 400],
  ["a vote, spread", spreading, () => actions.vote(anyCard()), 400],
  ["a move in a list of all ids", toolkit, () => actions.move(anyCard()), 400],
  ["a count of all cards", toolkit, () => actions.count(), 100],
];

const rounds = 4;

async function time(payloads: UnknownAction[], apply: (payload: UnknownAction) => unknown): Promise<number> {
  const began = performance.now();
  for (const [n, payload] of payloads.entries()) {
    apply(payload);
    if (n % 10 === 0) await setImmediate();
  }
  return performance.now() - began;
}

for (const [kind, reducer, nextAction, events] of kinds) {
  let [bare, recorded] = [newRoot(cards), newRoot(cards)];
  const log = new ImmutableLog(recorder, { room: `cost-${crypto.randomUUID()}`, replica: "a", keys, state: () => recorded });
  let [bareMs, recordedMs, seq] = [0, 0, 0];
  // The two take turns in long stretches, so that each pays for its own garbage. The first half warms up.
  for (let round = 0; round < 2 * rounds; round++) {
    if (round === rounds) bareMs = recordedMs = 0;
    const payloads = Array.from({ length: events / rounds }, nextAction);
    bareMs += await time(payloads, (payload) => (bare = reducer(bare, payload)));
    recordedMs += await time(payloads, (payload) => (recorded = log.reduce(recorded, { id: `a:${++seq}`, payload }, reducer)));
  }
  log.close();
  const perEvent = (ms: number) => (ms / events).toFixed(3);
  console.log(`${kind}: ${perEvent(bareMs)} ms unrecorded, and ${perEvent(recordedMs - bareMs)} ms more`);
}
await recorder.close();
