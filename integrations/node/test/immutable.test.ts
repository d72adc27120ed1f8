// Real Redux Toolkit and Immer.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { PassThrough, Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { configureStore, createEntityAdapter, createSlice, type UnknownAction } from "@reduxjs/toolkit";
import { produce } from "immer";
import { ImmutableLog, Recorder, Rejected, serveImmutableReducer, stateFromKeys, type ImmutableReducer } from "../src/index.js";
import { actions, keys, newRoot, spreading, toolkit, type Reduce, type Root } from "./board.js";
import { folder, newRoom, openBug, program, startCluster } from "./rig.js";
import { keys as stepKeys, reducer as stepper, type Step } from "./steps.js";

interface Line {
  id: string;
  payload: unknown;
  before: Record<string, unknown>;
  after: Record<string, unknown>;
  reducer?: string;
  gap?: true;
  restore?: { state: Record<string, unknown> };
}

/** A log whose lines are kept here. */
function spied<Tree>(state: Tree, paths: string[], reducer: ImmutableReducer<Tree, never>, idOf = (n: number) => `x:${n}`) {
  const [lines, errors] = [[] as Line[], [] as string[]];
  const nothing = () => undefined;
  const recorder = { write: (line: string) => lines.push(JSON.parse(line) as Line), enlist: nothing, canSpare: () => true, report: ({ message }: Error) => errors.push(message), lossListeners: new Set(), kept: { bytes: 0, maxBytes: Infinity } };
  const log = new ImmutableLog(recorder as unknown as Recorder, { room: "r", replica: "a", keys: paths, state: () => state });
  let played = 0;
  const play = (payload: unknown): Line => {
    state = log.reduce(state, { id: idOf(++played), payload: payload as never }, reducer);
    return lines.at(-1) as Line;
  };
  return { lines, errors, play, state: () => state };
}

/** Of a collection that is listed as a whole, it gives only the key that says so. */
function keysOf({ before }: Line): string {
  const all = Object.keys(before);
  return all.filter((key) => !all.includes(`(all of ${key.replace(/[^.]*$/, "*")})`)).sort().join(" ");
}

function seeded(seed: number): (below: number) => number {
  return (below) => Math.floor(((seed = (seed * 48_271) % 2_147_483_647) / 2_147_483_647) * below);
}

function anyAction(random: (below: number) => number): UnknownAction {
  const [id, title] = [`c${random(24)}`, `t${random(100)}`];
  const { add, vote, rename, remove, finish, inherit, move, sweep, count, say } = actions;
  const all = [add({ id, title }), vote(id), rename({ id, title }), remove(id), finish(id), finish(id), inherit(id), move(id), sweep(), count(), say(title), { type: "other" }];
  return all[random(all.length)] as UnknownAction;
}

async function replay<Tree>(reducer: ImmutableReducer<Tree, never>, paths: string[], lines: Pick<Line, "payload" | "before" | "reducer">[]) {
  const output = new PassThrough();
  const requests = lines.map(({ payload, before, reducer: build }) => JSON.stringify({ payload, before, build }) + "\n");
  const [answers] = await Promise.all([text(output), serveImmutableReducer(reducer, paths, Readable.from(requests), output)]);
  return answers.trimEnd().split("\n").map((answer) => JSON.parse(answer) as { after: Line["after"]; beyond: boolean; threw?: true });
}

test("an event's record has the members that it asked for, all of a collection that it copied, and no other part", () => {
  for (const reducer of [toolkit, spreading]) {
    const { play, errors } = spied(toolkit(newRoot(10), actions.say("freeze")), keys, reducer);
    play(actions.move("c0"));
    play(actions.say("again"));
    const cards = "(all of board.cards.*) (rest)";
    const wanted: [UnknownAction, string][] = [
      [actions.vote("c3"), cards],
      [actions.vote("none"), "(rest) board.cards.none"],
      [actions.add({ id: "new", title: "t" }), `${cards} board.columns`],
      [actions.remove("c7"), cards],
      [actions.move("c1"), "(rest) board.columns"],
      [actions.say("hello"), "(rest) chat"],
      [actions.count(), cards],
      [{ type: "other" }, "(rest)"],
    ];
    assert.deepEqual([wanted.map(([action]) => keysOf(play(action))), errors], [wanted.map(([, listed]) => listed), []]);
  }
});

test("an entity adapter's events have its ids only if they read them", () => {
  const adapter = createEntityAdapter<{ id: number; n: number }>();
  // eslint-disable-next-line @typescript-eslint/unbound-method -- they are made to be case reducers
  const { addOne, updateOne, removeOne } = adapter;
  const slice = createSlice({ name: "s", initialState: adapter.addMany(adapter.getInitialState(), [1, 2, 3].map((id) => ({ id, n: 0 }))), reducers: { addOne, updateOne, removeOne } });
  const { play } = spied(slice.getInitialState(), ["entities.*", "ids"], slice.reducer);
  const events = [slice.actions.addOne({ id: 4, n: 0 }), slice.actions.updateOne({ id: 2, changes: { n: 7 } }), slice.actions.removeOne(3)];
  assert.deepEqual(events.map(play).map(keysOf), ["(all of entities.*) ids", "(all of entities.*)", "(all of entities.*) ids"]);
});

test("the records add up to the very state, and each replays to its outcome", async () => {
  for (let seed = 1; seed <= 20; seed++) {
    const [random, reducer] = [seeded(seed * 7919), seed % 2 === 0 ? toolkit : spreading];
    const { lines, errors, play, state } = spied(newRoot(20), keys, reducer);
    const values = { ...lines[0]?.restore?.state };
    for (let unrecorded = newRoot(20); lines.length < 60; ) {
      const action = anyAction(random);
      const { before, after } = play(action);
      unrecorded = reducer(unrecorded, action);
      for (const key of Object.keys(before)) assert.deepEqual(before[key], values[key] ?? null, `seed ${seed}`);
      Object.assign(values, after);
      assert.deepEqual([state(), stateFromKeys(keys, values), errors], [unrecorded, unrecorded, []], `seed ${seed}`);
    }
    const answers = (await replay(reducer, keys, lines.slice(1))).map(({ after, beyond, threw }, n) => ({ after: { ...lines[n + 1]?.before, ...after }, beyond, threw })); // a key that is left out is unchanged
    assert.deepEqual(answers, lines.slice(1).map(({ after }) => ({ after, beyond: false, threw: undefined })), `seed ${seed}`);
  }
});

type Counts = Record<string, { n: number }>;

test("a reducer that throws, clears, keeps a copy, or changes a value in place is recorded as it ran", () => {
  const cases: [ImmutableReducer<{ m: Counts; past?: Counts }, unknown>, unknown][] = [
    [() => assert.fail("no"), {}],
    [({ m }) => assert.fail(`no ${Object.keys(m).join()}`), { "m.a": { n: 1 }, "m.b": { n: 2 } }],
    [() => ({ m: {} }), { "m.a": null, "m.b": null }],
    [({ m }) => ({ m, past: m }), { "m.a": { n: 1 }, "m.b": { n: 2 }, "(rest)": { past: { a: { n: 1 }, b: { n: 2 } } } }],
    [(state) => (state.m.a && state.m.a.n++, state), { "m.a": { n: 2 } }],
    [(state) => (Object.values(state.m).forEach((count) => count.n++), state), { "m.a": { n: 2 }, "m.b": { n: 3 } }],
    [({ m }) => ({ m: { ...m, ["__proto__"]: { n: 0 } } }), { "m.a": { n: 1 }, "m.b": { n: 2 }, "m.__proto__": { n: 0 } }],
    [({ m }) => ({ m: { b: { n: 0 }, ...m } }), { "m.a": { n: 1 }, "m.b": { n: 2 } }],
    [(state) => ((state.m.c = { n: 3 }), state), { "m.a": { n: 1 }, "m.b": { n: 2 }, "m.c": { n: 3 } }],
    [(state) => produce(structuredClone(state), ({ m }) => { delete m.a; }), { "m.a": null, "m.b": { n: 2 } }],
  ];
  for (const [reducer, wanted] of cases) {
    const { lines, errors, play } = spied({ m: { a: { n: 1 }, b: { n: 2 } } }, ["m.*"], reducer);
    if (String(reducer).includes("fail")) assert.throws(() => play(null), /no/);
    else play(null);
    const { before, after } = lines.at(-1) as Line;
    const everPresent = Object.entries(after).filter(([key, value]) => (value ?? before[key]) !== null);
    assert.deepEqual([Object.fromEntries(everPresent), errors], [wanted, []], String(reducer));
    for (const key of Object.keys(before)) assert.deepEqual(before[key], lines[0]?.restore?.state[key] ?? null, String(reducer));
  }
});

test("a state of another shape, or a value that isn't JSON, is applied and leaves a gap", () => {
  for (const [m, why] of [[null, /plain object at "m"/], [new Map(), /plain object at "m"/], [{ a: new Set() }, /"m.a" isn't JSON/]] as const) {
    const { errors, play, state } = spied<{ m: unknown }>({ m: {} }, ["m.*"], () => ({ m }));
    assert.deepEqual([play(null), state().m], [{ room: "r", replica: "a", gap: true }, m]);
    assert.match(errors.join(), why);
  }
  for (const paths of [["a.*.b"], ["a..b"], ["a", "a.b"], ["a.b", "a.*"], ["*", "a"], ["a", "a"]]) assert.throws(() => spied({}, paths, (state) => state), /the path/);
});

test("a replay that rests on what no record has says so", async () => {
  const { play } = spied(newRoot(5), keys, toolkit);
  const [newest, vote, missed] = [play(actions.newest()), play(actions.vote("c4")), play(actions.vote("none"))];
  const fewKeys = { ...vote, before: { "(rest)": vote.before["(rest)"], "board.cards.c4": vote.before["board.cards.c4"] } }; // as v0.6 recorded it
  const unknown = [newest, fewKeys, { ...missed, payload: actions.vote("c1") }, { ...missed, payload: actions.sweep() }, { ...vote, payload: actions.say("hello") }];
  const known = [vote, missed, { ...vote, payload: actions.inherit("c4") }];
  assert.deepEqual((await replay(toolkit, keys, [...unknown, ...known])).map(({ beyond }) => beyond), [...unknown.map(() => true), ...known.map(() => false)]);
});

test("a replay that never ends is unknown, and the next is answered", async () => {
  const seek: ImmutableReducer<{ m: Counts }, number> = (state, from) => {
    while (!state.m[from % 3]) from++;
    return state;
  };
  const answers = await replay(seek, ["m.*"], [{}, { "m.2": { n: 0 } }].map((members) => ({ payload: 0, before: { "(all of m.*)": null, ...members } })));
  assert.deepEqual(answers.map(({ beyond }) => beyond), [true, false]);
});

test("the host's reducer is given only what the replica holds", () => {
  const seats: Counts = { 0: { n: 0 }, 2: { n: 2 }, 5: { n: 5 } };
  const seen: string[] = [];
  const leave = produce((state: { seats: Counts }, seat: number) => {
    Reflect.deleteProperty(state.seats, seat);
    seen.push(Object.keys(state.seats).join());
  });
  spied({ seats }, ["seats.*"], leave).play(0);
  assert.deepEqual(new Set(seen), new Set(["2,5"]));
});

type Cards = Record<string, { votes: number; due?: { getTime(): number } } | null>;
const onCards = <Action>(change: (cards: Cards, action: Action) => unknown) => (state: { cards: Cards }, action: Action) => produce(state, ({ cards }) => { change(cards, action); });
const immerFreezes = (): boolean => Object.isFrozen(produce({ n: 0 }, (other) => { other.n++; }));

test("slow events beside a null member leave no gap, and leave Immer as it was", () => {
  const reducer = onCards((cards, ms: number) => {
    for (const end = Date.now() + ms; Date.now() < end; );
    cards.b = { votes: ms };
  });
  const { play, errors } = spied<{ cards: Cards }>({ cards: { a: null } }, ["cards.*"], reducer);
  assert.deepEqual([[601, 602, 603, 0].map((ms) => play(ms).gap ?? false), errors, immerFreezes()], [[false, false, false, false], [], true]);
});

test("a reducer that never ends without its null members is given a rest, in that room alone", (t) => {
  let runsWithout = 0;
  const reducer = (state: { cards: Cards }, seeks: boolean) => {
    if (state.cards.a === undefined) runsWithout++;
    while (seeks && state.cards.a !== null);
    return state;
  };
  const open = () => spied<{ cards: Cards }>({ cards: { a: null } }, ["cards.*"], reducer);
  const stuck = open();
  assert.deepEqual([Array.from({ length: 5 }, () => stuck.play(true).gap), runsWithout], [[true, true, true, true, true], 3]);
  assert.equal(open().play(false).gap, undefined);
  const later = performance.now() + 61_000;
  t.mock.method(performance, "now", () => later);
  assert.equal(stuck.play(false).id, "x:6");
});

const isGapBeside = (due: { getTime(): number }, more: (cards: Cards) => number): boolean => {
  const reducer = onCards((cards) => (cards.b = { votes: (cards.b?.due?.getTime() ?? 0) + more(cards) }));
  return spied<{ cards: Cards }>({ cards: { a: null, b: { votes: 0, due } } }, ["cards.*"], reducer).play(null).gap ?? false;
};

test("a date beside a null member is a gap only if the member matters", () => {
  assert.deepEqual([() => 0, (cards: Cards) => Object.keys(cards).length].map((more) => isGapBeside(new Date(5), more)), [false, true]);
  const inPlace = (state: { cards: Cards }) => (state.cards.a === null && Object.assign(state.cards.b ?? {}, { votes: 1 }), state);
  assert.ok(spied<{ cards: Cards }>({ cards: { a: null, b: { votes: 0, due: new Date(5) } } }, ["cards.*"], inPlace).play(null).gap);
});

test("an instance beside a null member is a gap only if the member matters", () => {
  const due = Object.assign(Object.create({ getTime(this: { ms: number }) { return this.ms; } }) as Date, { ms: 5 });
  assert.deepEqual([() => 0, (cards: Cards) => Object.keys(cards).length].map((more) => isGapBeside(due, more)), [false, true]);
});

test("nor is one with private fields", openBug("redux-null-member-beside-a-date-leaves-a-gap"), () => {
  class Due {
    readonly #ms = 5;
    getTime(): number {
      return this.#ms;
    }
    toJSON(): number {
      return this.#ms;
    }
  }
  assert.equal(isGapBeside(new Due(), () => 0), false);
});

test("a replay beside dates is a guess only if it reads one", async () => {
  const cases: [(cards: Cards) => number | undefined, boolean][] = [
    [() => 1, false],
    [(cards) => Object.values(cards).reduce((sum, card) => sum + (card?.votes ?? 0), 0), false],
    [(cards) => cards.c3?.due?.getTime(), true],
    [(cards) => Number(typeof cards.c3?.due === typeof cards.c4?.due), true],
    [(cards) => Object.values(cards).filter((card) => card?.due instanceof Date).length, true],
    [(cards) => JSON.stringify(cards.c3).length, true],
  ];
  for (const [votes, isGuess] of cases) {
    const reducer = onCards((cards) => Object.assign(cards.plain ?? {}, { votes: votes(cards) }));
    const cards = { plain: { votes: 0 }, ...Object.fromEntries(Array.from({ length: 20 }, (_, n) => [`c${n}`, { votes: -1, due: new Date(n) }])) };
    const [answer] = await replay(reducer, ["cards.*"], [spied<{ cards: Cards }>({ cards }, ["cards.*"], reducer).play(null)]);
    assert.equal(answer?.beyond, isGuess, String(votes));
  }
});

test("a reducer that never ends without its null members leaves Immer as it was", openBug("redux-broken-off-replay-turns-off-immers-freezing"), () => {
  spied<{ cards: Cards }>({ cards: { a: null } }, ["cards.*"], onCards((cards) => { while (cards.a !== null); })).play(null);
  assert.ok(immerFreezes());
});

test("a null member is a gap only if the event comes out otherwise without it", () => {
  type Seats = Record<string, number | null>;
  const cases: [(seats: Seats) => unknown, boolean][] = [
    [(seats) => (seats.a ??= 1), false],
    [(seats) => seats.a === undefined && (seats.a = 1), true],
    [(seats) => (seats.b = Object.keys(seats).length), true],
    [(seats) => { for (let n = 0; seats[n % 2 === 0 ? "b" : "a"] !== null; ) n++; }, true], // it never ends without
  ];
  for (const [change, isGap] of cases) {
    const { play, errors } = spied<{ seats: Seats }>({ seats: { a: null, b: 0 } }, ["seats.*"], produce(({ seats }: { seats: Seats }) => void change(seats)));
    assert.deepEqual([play(null).gap ?? false, errors.length], [isGap, Number(isGap)], String(change));
  }
});

test("a log that rejects event after event on a large state keeps few of them", () => {
  const { lines, play } = spied(newRoot(1000), keys, ({ board }: Root): Root => { throw new Rejected(String(Object.keys(board.cards).length)); }, (n) => `o${n}:1`);
  for (let n = 0; n < 40; n++) assert.throws(() => play(null), Rejected);
  assert.ok(lines.length > 20 && lines.length < 40, String(lines.length));
});

/** Gives the verdict on replicas that apply events in some orders. An event follows those that its id is listed with. */
async function judgeOrders(name: string, events: Record<string, Step[]>, ...orders: string[]): Promise<string> {
  const room = newRoom(name);
  for (const order of orders) {
    let state = stepper(undefined, { type: "start" });
    const log = new ImmutableLog(room.recorder, { room: name, replica: order, keys: stepKeys, state: () => state });
    for (const letter of order) {
      const [label = "", payload] = Object.entries(events).find(([label]) => label.startsWith(letter)) ?? [];
      const parents = Array.from(label.slice(2), (parent) => `${parent}:1`);
      state = log.reduce(state, { id: `${letter}:1`, parents, payload: { type: "table/toolkit", payload } }, stepper);
    }
  }
  await room.recorder.close();
  return room.verdict("steps.js");
}

test("replicas that remove the last two members in either order agree", async () => {
  const removing = (card: number): Step[] => [["remove", card, 0], ["ifFewer", 0, 0], ["retitle", 1, 0]];
  assert.equal(await judgeOrders("last two", { a: [["add", 1, 0], ["add", 2, 0]], "b<a": removing(1), "c<a": removing(2) }, "abc", "acb"), "agree");
});

test("records that v0.6 made of such replicas blame neither", async () => {
  const room = newRoom("v0.6");
  const card = { votes: 0, parent: 0, price: 1 };
  const [all, rest] = [{ "table.ui": { seen: 0, first: "" }, "table.todos.ids": [], chat: [], "(all keys)": null }, (title: number) => ({ "(rest)": { table: { title } } })];
  for (const [replica, order] of Object.entries({ east: [1, 2], west: [2, 1] })) {
    const write = (fields: object) => room.recorder.write(JSON.stringify({ room: "v0.6", replica, ...fields }));
    write({ restore: { cut: {}, state: { ...all, ...rest(0), "table.cards.c1": card, "table.cards.c2": card } } });
    for (const [nth, n] of order.entries()) { // only the last to go was seen to be counted
      const [payload, key, others] = [{ type: "table/toolkit", payload: [["remove", n, 0], ["ifFewer", 0, 0], ["retitle", 1, 0]] }, `table.cards.c${n}`, nth > 0 && all];
      write({ id: `o${n}:1`, payload, before: { ...others, ...rest(0), [key]: card }, after: { ...others, ...rest(nth), [key]: null } });
    }
  }
  await room.recorder.close();
  assert.doesNotMatch(room.verdict("steps.js"), /misapplied/);
});

test("a count beside another replica's keys blames nobody", async () => {
  const events: Record<string, Step[]> = { a: [["add", 0, 0]], "b<a": [["ifFewer", 1, 0], ["add", 1, 2]], "c<a": [["ifLacks", 1, 0], ["remove", 0, 0], ["add", 1, 3]] };
  assert.match(await judgeOrders("count", events, "abc", "acb"), /^split order/);
});

test("a sum over members that came in other orders blames nobody", async () => {
  const events: Record<string, Step[]> = { a: [["add", 0, 0]], b: [["add", 1, 0]], c: [["add", 2, 0]], "d<abc": [["sum", 0, 0]] };
  assert.equal(await judgeOrders("sum", events, "abcd", "acbd"), "split disputed d:1");
});

test("no replica is blamed for an event whose reads were hidden, and its order is named", async () => {
  const { add, addFirst, christen, claimEmpty, either, inherit, vote } = actions;
  const newcomer = add({ id: "n", title: "t" });
  const cases: [number, UnknownAction, UnknownAction][] = [
    [5, christen("hers"), christen("his")],
    [5, inherit("c4"), vote("c3")],
    [0, claimEmpty("ann"), newcomer],
    [0, addFirst("c"), newcomer],
    [5, either("c2"), newcomer],
  ];
  for (const [n, [cards, x, y]] of cases.entries()) {
    const room = newRoom(`hidden ${n}`);
    const events = [{ id: "x:1", payload: x }, { id: "y:1", payload: y }];
    for (const [replica, order] of Object.entries({ a: events, b: events.toReversed() })) {
      let state = newRoot(cards);
      const log = new ImmutableLog(room.recorder, { room: `hidden ${n}`, replica, keys, state: () => state });
      for (const event of order) {
        try {
          state = log.reduce(state, event, toolkit);
        } catch (thrown) {
          assert.match(String(thrown), /it has a name/);
        }
      }
    }
    await room.recorder.close();
    assert.equal(room.verdict("board.js"), "split order x:1", x.type);
  }
});

test("a mended reducer that reads a further key rebuilds the right state", async () => {
  const { finish, inherit, move, vote } = actions;
  for (const [n, action] of [vote("c4"), finish("c4"), move("c4"), inherit("c4")].entries()) {
    const room = newRoom(`mended ${n}`);
    let state = toolkit(newRoot(6), vote("c3"));
    const wanted = toolkit(state, action);
    const log = new ImmutableLog(room.recorder, { room: `mended ${n}`, replica: "a", keys, state: () => state });
    state = log.reduce(state, { id: "x:1", payload: action }, (broken) => toolkit(broken, vote("c4")));
    await room.recorder.close();
    const { stdout } = room.run("rebuild", "a", "--reducer-cmd", "node board.js");
    assert.deepEqual(stateFromKeys(keys, (JSON.parse(stdout) as Line).restore?.state ?? {}), wanted, action.type);
  }
});

test("compare and rebuild see what a new build reads from a copy, under any name", async () => {
  const { census, follow, inherit, vote } = actions;
  // Each was recorded as a plain vote. On the few keys that its record lists, it comes out as one under the new build too.
  const cases: [UnknownAction, string][] = [[follow("c2"), "differs"], [follow("c1"), "reproduced"], [census("c2"), "differs"], [inherit("c4"), "differs"], [inherit("c9"), "reproduced"]];
  for (const [n, [action, outcome]] of cases.entries()) {
    const room = newRoom(`computed ${n}`);
    let state = newRoot(10);
    const log = new ImmutableLog(room.recorder, { room: `computed ${n}`, replica: "a", keys, state: () => state });
    state = log.reduce(state, { id: "x:1", payload: vote("c3") }, toolkit);
    const wanted = toolkit(state, action);
    state = log.reduce(state, { id: "x:2", payload: action }, (old) => toolkit(old, vote(action.payload as string)));
    await room.recorder.close();
    const answer = (...command: [string, ...string[]]): unknown => JSON.parse(room.run(...command, "--reducer-cmd", "node board.js").stdout);
    const { outcome: compared, first } = answer("compare", "--json") as Record<string, string>;
    assert.deepEqual([compared, first], [outcome, outcome === "differs" ? "x:2" : undefined], action.type);
    assert.deepEqual(stateFromKeys(keys, (answer("rebuild", "a") as Line).restore?.state ?? {}), wanted, action.type);
  }
});

test("rebuild creates a key that no record of the event names", async () => {
  const room = newRoom("new key");
  let state = newRoot(3);
  const action = actions.add({ id: "n", title: "t" });
  const wanted = toolkit(state, action);
  const log = new ImmutableLog(room.recorder, { room: "new key", replica: "a", keys, state: () => state });
  state = log.reduce(state, { id: "x:1", payload: action }, (old) => old);
  await room.recorder.close();
  const { stdout } = room.run("rebuild", "a", "--reducer-cmd", "node board.js");
  assert.deepEqual(stateFromKeys(keys, (JSON.parse(stdout) as Line).restore?.state ?? {}), wanted);
});

test("compare reproduces random rooms under the build that wrote them", async () => {
  const room = newRoom("own build");
  for (const replica of ["a", "b"]) {
    let state = newRoot(20);
    const [log, random] = [new ImmutableLog(room.recorder, { room: "own build", replica, keys, state: () => state }), seeded(7)];
    for (let seq = 1; seq <= 200; seq++) {
      state = log.reduce(state, { id: `x:${seq}`, payload: anyAction(random) }, toolkit);
      if (seq === 100 && replica === "b") log.restore({ cut: { x: seq } });
    }
  }
  await room.recorder.close();
  assert.deepEqual(JSON.parse(room.run("compare", "--json", "--reducer-cmd", "node board.js").stdout), { room: "own build", outcome: "reproduced" });
});

test("a load may have a build of its own, which later events don't take", async () => {
  const room = newRoom("mend");
  let state = newRoot(1);
  const log = new ImmutableLog(room.recorder, { room: "mend", replica: "a", build: "v3", keys, state: () => state });
  log.restore({ cut: {} }, { build: "mend" });
  state = log.reduce(state, { id: "x:1", payload: actions.vote("c0") }, toolkit);
  await room.recorder.close();
  assert.deepEqual(room.run("cat", "a").stdout.match(/(?<="reducer":")[^" ]*/g)?.slice(0, 3), ["v3", "mend", "v3"]);
});

test("own hashes are recorded, and show state that the keys lack", async () => {
  const room = newRoom("own hashes");
  for (const [replica, hidden] of Object.entries({ a: "", b: "!" })) {
    let state = newRoot(3);
    const ownHash = ({ chat }: Root) => `${chat.length}${hidden.repeat(chat.length)}`;
    const log = new ImmutableLog(room.recorder, { room: "own hashes", replica, keys, state: () => state, ownHash });
    state = log.reduce(state, { id: "x:1", payload: actions.say("hello") }, toolkit);
  }
  await room.recorder.close();
  assert.deepEqual(room.run("cat", "b").stdout.match(/(?<="own_hash":")[^"]*/g), ["0", "1!", "1!"]);
  assert.equal(room.verdict("board.js", "--hash", "a=1", "--hash", "b=1!"), "split drift");
});

test("on a cluster, healthy Redux stores agree, and each planted fault is named", async (t) => {
  const { source } = await startCluster(t, join(folder, "cluster"));
  const errors: Error[] = [];
  const recorder = new Recorder([...source, "--spool", join(folder, "spool")], { program, onError: (error) => errors.push(error) });
  const open = (room: string, replica: string, reduce = toolkit) => {
    const reducer = (state = newRoot(200), action: UnknownAction): Root => {
      const { meta, ...payload } = action as UnknownAction & { meta?: { id: string } };
      return meta ? log.reduce(state, { ...meta, payload }, reduce) : state;
    };
    const store = configureStore({ reducer, middleware: (standard) => standard({ immutableCheck: false, serializableCheck: false }) });
    const log: ImmutableLog<Root> = new ImmutableLog(recorder, { room, replica, keys, state: () => store.getState() });
    return (id: string, action: UnknownAction) => store.dispatch({ ...action, meta: { id } });
  };
  const doubling: Reduce = (state, action) => produce(toolkit(state, action), ({ board: { cards } }) => {
    if (action.payload === "c150" && cards.c150) cards.c150.votes *= 2;
  });
  const rooms = { healthy: toolkit, misapplied: doubling, order: toolkit, enumerated: toolkit };
  for (const [room, third] of Object.entries(rooms)) {
    const stores = [open(room, "a"), open(room, "b", spreading), open(room, "c", third)];
    const random = seeded(99_991);
    for (let seq = 1; seq <= 100; seq++) {
      // Two users act at once, and each server has them in its own order.
      const pair: [string, UnknownAction][] = [[`ann:${seq}`, anyAction(random)], [`bob:${seq}`, actions.vote(`c${100 + seq - 1}`)]];
      if (seq === 70 && room === "order") pair[0] = ["ann:70", actions.rename({ id: "c169", title: "hers" })];
      if (seq === 70 && room === "order") pair[1] = ["bob:70", actions.rename({ id: "c169", title: "his" })];
      if (seq === 70 && room === "enumerated") pair.splice(0, 2, ["ann:70", actions.count()], ["bob:70", actions.add({ id: "late", title: "t" })]);
      for (const [n, dispatch] of stores.entries()) for (const [id, action] of n === 1 ? pair.toReversed() : pair) dispatch(id, action);
    }
  }
  await recorder.close();
  const verdicts = Object.keys(rooms).map((room) => {
    const { stdout } = spawnSync(program, ["bisect", room, "--json", "--reducer-cmd", "node board.js", ...source], { cwd: new URL(".", import.meta.url), encoding: "utf8" });
    const { outcome, culprit } = JSON.parse(stdout) as { outcome: string; culprit?: Record<string, string> };
    return [outcome, culprit?.kind, culprit?.replica, [culprit?.id, culprit?.with].sort()].flat().filter(Boolean).join(" ");
  });
  assert.deepEqual([verdicts, errors], [["agree", "split misapplied c bob:51", "split order ann:70 bob:70", "split order ann:70 bob:70"], []]);
});

/** Runs the guide's commands on its files, as some edit leaves them. */
function runGuide(name: string, edit = (code: string) => code): void {
  const [app, modules] = [join(folder, name), join(folder, name, "node_modules")];
  const inPackage = (path: string) => fileURLToPath(new URL(`../../${path}`, import.meta.url));
  mkdirSync(modules, { recursive: true });
  symlinkSync(inPackage(""), join(modules, "splitpoint-node"));
  symlinkSync(inPackage("node_modules/@reduxjs"), join(modules, "@reduxjs"));
  const guide = readFileSync(inPackage("../../docs/redux.md"), "utf8");
  for (const [, file = "", code = ""] of guide.matchAll(/```js\n\/\/ (\S+)\n(.*?)```/gs)) writeFileSync(join(app, file), edit(code));
  const env = { PATH: `${folder}:${process.env.PATH ?? ""}`, SPLITPOINT_LOCAL: join(app, "capture") };
  const { stdout, stderr } = spawnSync("sh", ["-ec", /```sh\n(.*?)```/s.exec(guide)?.[1] ?? ""], { cwd: app, env, encoding: "utf8" });
  assert.match(stdout, /^room board-1: agree/, stderr);
}

test("the guide's example runs as it is written", () => {
  runGuide("guide");
});

test("the guide's server leaves an action its own meta, whether or not it is shared", () => {
  const thunk = `import { createAsyncThunk } from "@reduxjs/toolkit";\nconst load = createAsyncThunk("load", () => 1);\nconst done = load.fulfilled(1, "request", "c1");\n`;
  const added = {
    "  reducers: {": "  extraReducers: (on) => on.addCase(load.fulfilled, (state, { meta }) => { if (!state.cards[meta.arg]) throw new Error(); }),\n",
    "log.close();": `store.dispatch(done);\nstore.dispatch({ ...done, meta: { ...done.meta, event: { id: "kim:2" } } });\n`,
  };
  runGuide("thunks", (code) => thunk + Object.entries(added).reduce((edited, [before, lines]) => edited.replace(before, lines + before), code));
});
