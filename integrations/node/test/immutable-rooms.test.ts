// Seeded rooms of random reducers, under real Redux Toolkit and Immer. ROOMS and FIRST_ROOM choose others.
import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import type { UnknownAction } from "@reduxjs/toolkit";
import { produce } from "immer";
import { ImmutableLog, type Event } from "../src/index.js";
import { causalOrder, cutsOf, randomFrom, type Random } from "./random.js";
import { newRoom } from "./rig.js";
import { keys, places, reducer, stepNames, styles, type Root, type Step } from "./steps.js";

type Action = Event<UnknownAction> & { parents: string[] };

function randomEvents(random: Random): Action[] {
  const pick = <Item>(items: Item[]) => items[random(items.length)] as Item;
  const chosen = ["add" as const, ...Array.from({ length: 1 + random(4) }, () => pick(stepNames))];
  const types = [pick(styles), pick(styles), "table/toolkit"];
  const events: Action[] = [];
  for (let count = 5 + random(6), lag = 2 + random(3); events.length < count; ) {
    const payload = Array.from({ length: 1 + random(2) }, (): Step => [pick(chosen), random(places), 1 + random(3)]);
    const parents = events.slice(0, Math.max(0, events.length - random(lag + 1))).map(({ id }) => id);
    events.push({ id: `o${events.length}:1`, parents, payload: { type: pick(types), payload } });
  }
  return events;
}

const start = (): Root => reducer(undefined, { type: "start" });

function orKeep(state: Root, step: () => Root): Root {
  try {
    return step();
  } catch {
    return state;
  }
}

const play = (events: Action[]): Root => events.reduce((state, { payload }) => orKeep(state, () => reducer(state, payload)), start());

const faulty = (state: Root, action: UnknownAction): Root => produce(reducer(state, action), ({ table }) => void (table.cards.c0 = { votes: 1000, parent: 0, price: 0 }));

/** To a record, a null member is none. */
const asRecorded = (state: Root): unknown => JSON.parse(JSON.stringify(state, (_, value: unknown) => value ?? undefined));

/** Holds a room's verdict against what happened, and names the kind of room and of answer. */
async function judge(seed: number): Promise<string> {
  const random = randomFrom(seed);
  const [name, events] = [`random ${seed}`, randomEvents(random)];
  const room = newRoom(name);
  const orders = Array.from({ length: 2 + random(2) }, () => causalOrder(events, random));
  const suspect = random(3) === 0 ? events[random(events.length)] : undefined;
  let planted: string | undefined;
  const ends = orders.map((order, n) => {
    let state = start();
    const log = new ImmutableLog(room.recorder, { room: name, replica: `r${n}`, keys, state: () => state });
    for (const event of order) {
      const [earlier, errs] = [state, n === 0 && event === suspect];
      state = orKeep(state, () => log.reduce(state, event, errs ? faulty : reducer));
      if (errs && state !== earlier) planted = event.id;
    }
    if (n > 0 || !planted) assert.equal(JSON.stringify(state), JSON.stringify(play(order)), `seed ${seed}: recording has changed the state`);
    return asRecorded(state);
  });
  const atCut = (cut: Set<string>) => orders.map((order) => asRecorded(play(order.filter(({ id }) => cut.has(id)))));
  const commutes = cutsOf(events).every((cut) => atCut(cut).every((state, _, [first]) => isDeepStrictEqual(state, first)));
  const [endsApart, hasNulls] = [ends.some((end) => !isDeepStrictEqual(end, ends[0])), JSON.stringify(events).includes("bury")];
  await room.recorder.close();
  const verdict = room.verdict("steps.js");
  const says = `seed ${seed}: ${verdict}, with ${planted ?? "no fault"} planted`;
  const [outcome, , ...named] = verdict.split(" ");
  if (outcome === "split" && named.some((word) => word.startsWith("r"))) assert.equal(named.join(" "), `r0 ${planted ?? ""}`, says);
  if (planted !== undefined || endsApart) assert.notEqual(outcome, "agree", says);
  if (commutes && outcome === "split") assert.equal(named.at(-1), planted, says);
  assert.ok(hasNulls || room.errors.length === 0, says);
  return `${commutes ? "commutes" : "clashes"}, ${planted ? "faulty" : "sound"}${hasNulls ? ", with nulls" : ""}: ${verdict.replace(/ (r\d )?o\d:1$/, "")}`;
}

test("random reducers give the host the same states, healthy rooms agree, and only planted faults are blamed", async (t) => {
  const [first, rooms] = [Number(process.env.FIRST_ROOM ?? 1), Number(process.env.ROOMS ?? 60)];
  const [counts, wrong] = [{} as Record<string, number>, [] as string[]];
  for (let seed = first; seed < first + rooms; seed++) {
    const kind = await judge(seed).catch((thrown: unknown) => (wrong.push(String(thrown)), "wrong"));
    counts[kind] = (counts[kind] ?? 0) + 1;
  }
  for (const [kind, count] of Object.entries(counts).sort()) t.diagnostic(`${count} ${kind}`);
  assert.deepEqual(wrong, []);
  const share = (of: string, verdict: string) => (counts[`${of}: ${verdict}`] ?? 0) / Object.entries(counts).reduce((sum, [kind, count]) => sum + (kind.startsWith(`${of}:`) ? count : 0), 0);
  assert.ok(share("commutes, sound", "agree") > 0.95 && share("commutes, faulty", "split misapplied") > 0.8, JSON.stringify(counts));
});
