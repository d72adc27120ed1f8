// Measures what recording adds to an event of an immutable reducer, on the server's thread. The arguments are those of `splitpoint record`.
import { setImmediate } from "node:timers/promises";
import type { UnknownAction } from "@reduxjs/toolkit";
import { ImmutableLog, Recorder } from "../src/index.js";
import { actions, keys, newRoot, spreading, toolkit, type Reduce } from "./board.js";

const cards = Number(process.env.CARDS ?? 1000);
const recorder = new Recorder(process.argv.slice(2));
const anyCard = () => `c${Math.floor(Math.random() * cards)}`;
const kinds: [string, Reduce, () => UnknownAction, number][] = [
  ["a vote, Immer", toolkit, () => actions.vote(anyCard()), 2000],
  ["a vote, spread", spreading, () => actions.vote(anyCard()), 2000],
  ["a move in a list of all ids", toolkit, () => actions.move(anyCard()), 500],
  ["a count of all cards", toolkit, () => actions.count(), 100],
];

for (const [kind, reducer, nextAction, events] of kinds) {
  let [bare, recorded] = [newRoot(cards), newRoot(cards)];
  const log = new ImmutableLog(recorder, { room: `cost-${crypto.randomUUID()}`, replica: "a", keys, state: () => recorded });
  let [bareMs, recordedMs] = [0, 0];
  for (let seq = 1; seq <= 2 * events; seq++) {
    if (seq === events + 1) bareMs = recordedMs = 0; // the first half warms up
    const [payload, began] = [nextAction(), performance.now()];
    bare = reducer(bare, payload);
    const between = performance.now();
    recorded = log.reduce(recorded, { id: `a:${seq}`, payload }, reducer);
    if (seq % 10 === 0) await setImmediate();
    bareMs += between - began;
    recordedMs += performance.now() - between;
  }
  log.close();
  const perEvent = (ms: number) => (ms / events).toFixed(3);
  console.log(`${kind}: ${perEvent(bareMs)} ms unrecorded, and ${perEvent(recordedMs - bareMs)} ms more`);
}
await recorder.close();
