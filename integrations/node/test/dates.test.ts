import assert from "node:assert/strict";
import { test } from "node:test";
import { ImmutableLog, Log } from "../src/index.js";
import { immutable, keyed, keys, type Bid, type Lot } from "./due.js";
import { newRoom, openBug } from "./rig.js";

const kinds: Record<number, Bid["only"]> = { 1: "note", 2: "count", 3: "count" };

const bidAt = (ms: number, sum = ms): Bid => ({ at: new Date(ms).toJSON(), sum, ...(kinds[ms] && { only: kinds[ms] }) });

/** Has each replica take some bids, which end at 1000. The first replica gets a wrong sum for the bid that is named. */
async function auction(style: string, name: string, checks: boolean, orders: number[][], botched?: number, end = { at: new Date(1000) }) {
  const room = newRoom(`${style} ${name}`);
  for (const [n, order] of orders.entries()) {
    let state = { lot: { end } as Lot };
    const where = { room: `${style} ${name}`, replica: `r${n}` };
    const log = style === "keyed" ? new Log(room.recorder, { ...where, state: () => state.lot }) : undefined;
    const immutableLog = log ? undefined : new ImmutableLog(room.recorder, { ...where, keys, state: () => state });
    (log ?? immutableLog)?.restore({ cut: {} });
    for (const ms of order) {
      const [event, done] = [{ id: `o${ms}:1`, payload: bidAt(ms) }, bidAt(ms, n === 0 && ms === botched ? -1 : ms)];
      if (immutableLog) state = immutableLog.reduce(state, event, (given) => immutable(checks)(given, done));
      log?.apply(event, (_, values) => { keyed(checks)({ ...event, payload: done }, values); });
    }
  }
  await room.recorder.close();
  assert.deepEqual(room.errors, []);
  return { status: (command: string, ...args: string[]) => room.run(command, ...args, "--reducer-cmd", `node due.js ${style}`).status, verdict: () => room.verdict(`due.js ${style}`) };
}

for (const style of ["keyed", "immutable"]) {
  test(`${style}: a build that has lost a check against a Date in another key isn't reproduced, nor is its damage rebuilt`, async () => {
    const damaged = await auction(style, "damaged", false, [[2000], [2000]]);
    assert.deepEqual([damaged.status("compare"), damaged.status("rebuild", "r0")], [3, 3]);
    const undamaged = await auction(style, "undamaged", false, [[500], [500]]);
    assert.deepEqual([undamaged.status("compare"), undamaged.status("rebuild", "r0")], [0, 0]);
  });

  test(`${style}: concurrent events that use Dates agree, unless a later write hides a fault`, async () => {
    const orders = [[100, 200, 300], [100, 300, 200]];
    assert.equal((await auction(style, "healthy", true, orders)).verdict(), "agree");
    assert.equal((await auction(style, "faulty", true, orders, 200)).verdict(), "refused undecided");
  });

  test(`${style}: a text stays one, though another key has a Date in a field of that name`, async () => {
    const orders = [[1, 2, 3], [1, 3, 2]];
    const healthy = await auction(style, "texts", true, orders);
    assert.deepEqual([healthy.verdict(), healthy.status("compare"), healthy.status("rebuild", "r0")], ["agree", 0, 0]);
    // The immutable reducer copies all of the lot, and so does meet the Date.
    assert.equal((await auction(style, "faulty texts", true, orders, 2)).verdict(), style === "keyed" ? "split misapplied r0 o2:1" : "refused undecided");
  });
}

test("a build that has lost a check against an instance of a class isn't reproduced", async () => {
  class End {
    constructor(readonly ms: number) {}
    get at(): Date {
      return new Date(this.ms);
    }
  }
  for (const style of ["keyed", "immutable"]) assert.equal((await auction(style, "instance", false, [[2000], [2000]], undefined, new End(1000))).status("compare"), 3);
});

test("a Date that v0.6 recorded casts doubt", openBug("fetched-date-is-replayed-as-text"), async () => {
  const asItIsRecorded = { at: new Date(1000).toJSON() as unknown as Date };
  const bid = { id: "o:1", payload: bidAt(2000) };
  const [room, lot] = [newRoom("v0.6"), { end: asItIsRecorded } as Lot];
  new Log(room.recorder, { room: "v0.6", replica: "r0", state: () => lot }).apply(bid, keyed(false));
  await room.recorder.close();
  assert.equal(room.run("compare", "--reducer-cmd", "node due.js keyed").status, 3);
});
