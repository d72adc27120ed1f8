// What a reducer can tell of its inputs, and their JSON can't.
import assert from "node:assert/strict";
import { PassThrough, Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { UndefinedFields } from "../src/form.js";
import { ImmutableLog, Log, serveReducer } from "../src/index.js";
import { first, immutable, keyedBy, keys, type Board, type Move } from "./lanes.js";
import { Moment, odd } from "./oddities.js";
import { paying } from "./refunds.js";
import { newRoom, openBug } from "./rig.js";

/** Has a replica make the moves with each build. It may drop one, by its index, before it reads any key. */
async function play(style: string, name: string, moves: Move[], builds: (typeof immutable)[], drops?: number) {
  const room = newRoom(`${style} ${name}`);
  for (const [n, build] of builds.entries()) {
    let board = first();
    const where = { room: `${style} ${name}`, replica: `r${n}` };
    const log = style === "keyed" ? new Log(room.recorder, { ...where, state: () => board as unknown as Record<string, unknown> }) : new ImmutableLog(room.recorder, { ...where, keys, state: () => board });
    for (const [i, payload] of structuredClone(moves).entries()) {
      const event = { id: `u:${i + 1}`, payload };
      if (log instanceof ImmutableLog) board = (log as ImmutableLog<Board>).reduce(board, event, i === drops ? (same) => same : build);
      else log.apply(event, i === drops ? () => undefined : keyedBy(build));
    }
  }
  await room.recorder.close();
  assert.deepEqual(room.errors, []);
  return { run: (command: string, ...args: string[]) => room.run(command, ...args, "--reducer-cmd", `node lanes.js ${style}`), verdict: () => room.verdict(`lanes.js ${style}`) };
}

const add: Move = { does: "add", card: { title: "a" } };

const cases: Record<string, { moves: Move[]; healthy: number }> = {
  "which object is held twice": { moves: [add, { does: "select" }, { does: "drop selected" }], healthy: 0 },
  "which of two like objects has an undefined field": { moves: [add, { does: "save", card: { title: "a", due: undefined } }], healthy: 3 },
  "the order of the fields that lead to parts": { moves: [add, { does: "advance" }], healthy: 0 },
};

for (const style of ["keyed", "immutable"]) {
  for (const [name, { moves, healthy }] of Object.entries(cases)) {
    test(`${style}: a reducer that goes by ${name} gets no sound replica blamed`, async () => {
      const room = await play(style, name, moves, [immutable, immutable]);
      assert.deepEqual([room.run("compare").status, room.run("rebuild", "r0").status], [healthy, healthy]);
      const ignoresTheLast = (board: Board, move: Move) => (move.does === moves.at(-1)?.does ? { ...board, lanes: { ...board.lanes, todo: [...(board.lanes.todo ?? [])] } } : immutable(board, move));
      assert.doesNotMatch((await play(style, `${name}, faulty`, moves, [immutable, ignoresTheLast])).verdict(), /r0|agree/);
    });
  }

  test(`${style}: only the equal objects that were one are guessed to be`, async () => {
    const room = await play(style, "one of two", [add, structuredClone(add), { does: "select" }, { does: "drop selected" }], [immutable]);
    assert.equal(room.run("compare").status, 0);
  });

  test(`${style}: a guess that fetched objects were apart confirms no dropped event`, async () => {
    const room = await play(style, "dropped", [add, { does: "select" }, { does: "drop selected" }], [immutable], 2);
    assert.deepEqual([room.run("compare").status, room.run("rebuild", "r0").status], [3, 3]);
  });

  test(`${style}: a dropped event is mended from a fetched value only if no undefined field of the log's may matter`, async () => {
    for (const [does, status] of [["save", 3], ["add", 0]] as const) {
      const room = await play(style, `undefined, ${does}`, [{ does: "add", card: { title: "a", due: undefined } }, { does, card: { title: "a" } }], [immutable], 1);
      assert.equal(room.run("rebuild", "r0").status, status, does);
    }
  });

  test(`${style}: no state is rebuilt past an event that the reducer defers`, async () => {
    const addsTwice = (board: Board, move: Move) => (move.does === "add" ? immutable(immutable(board, move), structuredClone(move)) : immutable(board, move));
    const { status, stderr } = (await play(style, "deferred", [add, { does: "spend" }], [addsTwice])).run("rebuild", "r0");
    assert.equal(status, 3);
    assert.match(stderr, /defers it/);
  });
}

class Day {
  get weekday(): number {
    return 6;
  }
  toISOString(): string {
    return new Date(0).toJSON();
  }
  toJSON(): string {
    return this.toISOString();
  }
}

class Amount {
  constructor(readonly n: number) {}
  sub(n: number): Amount {
    return new Amount(this.n - n);
  }
  toJSON(): string {
    return String(this.n);
  }
}

const oddities: [string, string | undefined, unknown, number][] = [
  ["no payload", undefined, 0, 0],
  ["a Date beside a text", "pin the newest", [{ at: new Date(1).toJSON() }, { at: new Date(2) }], 3],
  ["an undefined field that comes first", "fill a field", { a: undefined, b: 1 }, 3],
  ["equal rows in a clone", "vote in a clone", [{ votes: 0 }, { votes: 0 }, ...Array<object>(2).fill({ votes: 5 })], 0],
  ["an optional field of an instance", "ask for a lock", new (class Card { votes = 0; })(), 0],
  ["a row that is held twice in a clone", "vote in a clone", Array<object>(2).fill({ votes: 0 }), 0],
  ["a library's date", "ask for the weekday", { due: new Day() }, 3],
  ["a library's date that is used as a Date", "spell the date", { due: new Day() }, 0],
  ["a kind of Date", "ask for the weekday", { due: Object.assign(new (class extends Date {})(0), { weekday: 6 }) }, 3],
  ["a method that a text has too", "subtract", new Amount(100), 3],
  ["a frozen value", "add to a number", Object.freeze({ n: 1 }), 0],
  ["a list with a named field", "ask for a lock", Object.assign([1], { locked: true }), 3],
];

for (const [name, payload, v, status] of oddities) {
  test(`a healthy room doesn't differ for ${name}`, async () => {
    const [room, state] = [newRoom(name), { v }];
    try {
      new Log(room.recorder, { room: name, replica: "a", state: () => state }).apply({ id: "u:1", payload }, odd);
    } catch (thrown) {
      assert.ok(Object.isFrozen(v) && thrown instanceof TypeError);
    }
    await room.recorder.close();
    assert.deepEqual([room.run("compare", "--reducer-cmd", "node oddities.js").status, room.errors], [status, []]);
  });
}

test("a healthy room is reproduced whose reducer wraps a library's date", openBug("wrapping-a-library-date-refuses-a-healthy-room"), async () => {
  const [room, state] = [newRoom("wrapped"), { v: { due: Object.assign(new Day(), { $isDayjsObject: true }) } }];
  new Log(room.recorder, { room: "wrapped", replica: "a", state: () => state }).apply({ id: "u:1", payload: "wrap the date" }, odd);
  await room.recorder.close();
  assert.equal(room.run("compare", "--reducer-cmd", "node oddities.js").status, 0);
});

test("a healthy room doesn't differ whose reducer asks for the class of a library's date", openBug("instanceof-a-library-date-blames-a-sound-replica"), async () => {
  const [room, state] = [newRoom("asked"), { v: { due: new Moment() } }];
  new Log(room.recorder, { room: "asked", replica: "a", state: () => state }).apply({ id: "u:1", payload: "ask for the date's class" }, odd);
  await room.recorder.close();
  assert.match(String(room.run("compare", "--reducer-cmd", "node oddities.js").status), /^[03]$/);
});

test("a fix that reads a byte of a payload's Buffer isn't reproduced", openBug("fix-that-reads-a-buffers-byte-is-reproduced"), async () => {
  const compares = async (name: string, flags: ArrayLike<number>) => {
    const [room, state] = [newRoom(name), {}];
    new Log(room.recorder, { room: name, replica: "a", state: (): Record<string, unknown> => state }).apply({ id: "u:1", payload: { n: 5, flags } }, paying(false));
    await room.recorder.close();
    return room.run("compare", "--reducer-cmd", "node refunds.js").status;
  };
  assert.equal(await compares("flags in a list", [1]), 1);
  assert.match(String(await compares("flags in a Buffer", Buffer.from([1]))), /^[13]$/);
});

test("a dropped event is mended from a fetched number beside nine undefined fields", openBug("unread-undefined-field-refuses-a-fix"), async () => {
  const rebuilds = async (fields: number) => {
    const name = `${fields} undefined`;
    const [room, state] = [newRoom(name), { v: 2, unread: Object.fromEntries(Array.from({ length: fields }, (_, i) => [`f${i}`, undefined])) }];
    new Log(room.recorder, { room: name, replica: "a", state: (): Record<string, unknown> => state }).apply({ id: "u:1", payload: "add one" }, () => undefined);
    await room.recorder.close();
    return room.run("rebuild", "a", "--reducer-cmd", "node oddities.js").status;
  };
  assert.deepEqual([await rebuilds(8), await rebuilds(9)], [0, 0]);
});

test("an undefined field of another key costs a replay no more runs", openBug("undefined-field-elsewhere-slows-every-replay"), async () => {
  const runsBeside = async (unread: object[]) => {
    const [fields, output, count] = [new UndefinedFields(), new PassThrough(), { runs: 0 }];
    fields.add(unread);
    const request = JSON.stringify({ id: "u:1", payload: null, before: { cards: Array(1000).fill(0).map((_, id) => ({ id })) }, build: `v1 (in order ${fields.form.join(" ")})` });
    await Promise.all([text(output), serveReducer(() => { count.runs++; }, Readable.from([request]), output)]);
    return count.runs;
  };
  const users = [{ name: "x", note: undefined }, { age: 1, note: undefined }, { tel: 1, note: undefined }];
  assert.equal(await runsBeside(users), await runsBeside(users.slice(1)));
});

test("a fix that calls a method of an instance doesn't confirm a record in which nothing changed", async () => {
  class Price {
    cents = 5;
    toFixed(): string {
      return (this.cents / 100).toFixed(2);
    }
  }
  const [room, state] = [newRoom("method"), { v: new Price(), out: 0 }];
  new Log(room.recorder, { room: "method", replica: "a", state: (): Record<string, unknown> => state }).apply({ id: "u:1", payload: "call a method" }, (_, held) => void held.get("v"));
  await room.recorder.close();
  assert.equal(room.run("compare", "--reducer-cmd", "node oddities.js").status, 3);
});

test("a change to an object that another key holds through its toJSON leaves a gap", async () => {
  class Task {
    constructor(readonly project: object) {}
    toJSON(): object {
      return { project: this.project, made: [{}] };
    }
  }
  const project = { edits: 0 };
  for (const [name, other] of Object.entries({ shared: project, copied: { ...project } })) {
    const [room, state] = [newRoom(`${name} project`), { v: new Task(project), w: new Task(other) }];
    new Log(room.recorder, { room: `${name} project`, replica: "a", state: () => state }).apply({ id: "u:1", payload: "edit the project" }, odd);
    await room.recorder.close();
    assert.equal(room.errors.some((error) => error.includes(`changed the key "w"`)), name === "shared");
  }
});

test("so does a change to one that toJSON copies", openBug("object-that-tojson-copies-is-shared-unseen"), async () => {
  const project = { edits: 0 };
  const task = () => ({ project, toJSON: () => ({ project: { ...project } }) });
  const [room, state] = [newRoom("copy"), { v: task(), w: task() }];
  new Log(room.recorder, { room: "copy", replica: "a", state: () => state }).apply({ id: "u:1", payload: "edit the project" }, odd);
  await room.recorder.close();
  assert.match(room.errors.join(), /changed the key "w"/);
});

/** Has two replicas vote for the first of two equal rows. The second may then slip. */
async function verdictOnVote(name: string, payload: string, more: object, slips: boolean): Promise<string> {
  const room = newRoom(name);
  for (const replica of ["a", "b"]) {
    const state = { v: { rows: [{ votes: 0 }, { votes: 0 }], ...more } };
    new Log(room.recorder, { room: name, replica, state: (): Record<string, unknown> => state }).apply({ id: "u:1", payload }, (event, held) => {
      odd(event, held);
      if (slips && replica === "b") held.set("out", []);
    });
  }
  await room.recorder.close();
  return slips ? room.verdict("oddities.js") : `compare exits ${String(room.run("compare", "--reducer-cmd", "node oddities.js").status)}`;
}

test("equal rows that are told apart by === are reproduced beside a constant that is held twice", async () => {
  const none: string[] = [];
  assert.equal(await verdictOnVote("two lists", "vote by identity", { admins: [], banned: [] }, false), "compare exits 0");
  assert.equal(await verdictOnVote("one list", "vote by identity", { admins: none, banned: none }, false), "compare exits 0");
  assert.equal(await verdictOnVote("one list, cloned", "vote in a library's clone", { admins: none, banned: none }, false), "compare exits 0");
});

test("a slip is named though the reducer changes a library's clone of equal rows", openBug("lodash-clone-of-equal-rows-still-costs-the-verdict"), async () => {
  assert.equal(await verdictOnVote("unequal rows", "vote in a library's clone", { rows: [{ votes: 0 }, { votes: 1 }] }, true), "split misapplied b u:1");
  assert.equal(await verdictOnVote("library's clone", "vote in a library's clone", {}, true), "split misapplied b u:1");
});

test("a replica that is behind, and so has deferred an event, is no split", async () => {
  const room = newRoom("behind");
  const orders = { east: ["kim create", "lee vote", "max create"], west: ["max create", "lee vote"] };
  for (const [replica, events] of Object.entries(orders)) {
    const state = {};
    const log = new Log(room.recorder, { room: "behind", replica, state: () => state });
    for (const [origin, payload] of events.map((event) => event.split(" "))) log.apply({ id: `${origin}:1`, payload }, odd);
  }
  await room.recorder.close();
  assert.equal(room.verdict("oddities.js"), "agree");
});
