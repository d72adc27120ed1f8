// A replay of a value whose JSON is worked out is only a guess.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Log } from "../src/index.js";
import { computed, vote, type Poll } from "./polls.js";
import { newRoom, openBug } from "./rig.js";

/** Has a replica apply each vote with a build. */
async function play(name: string, make: () => Poll, builds: (typeof vote)[], order?: { closes?: boolean }) {
  const [room, state] = [newRoom(name), { poll: make() }];
  const log = new Log(room.recorder, { room: name, replica: "x", state: () => state });
  for (const [i, build] of builds.entries()) log.apply({ id: `u:${i + 1}`, payload: order ?? (i === 0 ? "b" : "a") }, build);
  await room.recorder.close();
  assert.deepEqual(room.errors, []);
  return (command: string, ...args: string[]) => room.run(command, ...args, "--reducer-cmd", "node polls.js").status;
}

for (const [name, make] of Object.entries(computed)) {
  test(`a healthy room doesn't differ for ${name}, nor is it rebuilt otherwise`, async () => {
    const run = await play(name, make, [vote, vote, vote, vote]);
    assert.deepEqual([run("compare"), run("rebuild", "x")], [3, 3]);
  });
}

test("an event that was dropped isn't mended on the JSON of a value with a getter", async () => {
  const run = await play("dropped", () => ({ a: 2, b: 1, open: true, votes: [], get quorum() { return this.a + this.b >= 4; } }), [() => undefined]);
  assert.equal(run("rebuild", "x"), 3);
});

test("a fix that reads a getter of the payload confirms no record of a build that ignored it", async () => {
  class Order {
    kind = "close";
    get closes(): boolean {
      return this.kind === "close";
    }
  }
  const run = await play("order", () => ({ a: 0, b: 0, open: true, votes: [] }), [(_, state) => void state.get("poll")], new Order());
  assert.deepEqual([run("compare"), run("rebuild", "x")], [3, 3]);
});

test("an optional field of a payload is confirmed beside a Buffer that isn't read", async () => {
  class Order {
    declare closes?: boolean;
    receipt = Buffer.alloc(20);
  }
  assert.equal((await play("receipt", () => ({ a: 0, b: 0, open: true, votes: [] }), [vote], new Order()))("compare"), 0);
});

test("a fault is found beside a toJSON that only leaves out a cache", openBug("ordinary-tojson-costs-a-conviction"), async () => {
  const make = () => Object.assign(Object.create({ toJSON: () => ({ a: 0, b: 0, open: true, votes: [], quorum: false }) }) as object, { a: 0, b: 0, open: true, votes: [], quorum: false, cache: 1 });
  assert.equal((await play("cache", make, [(_, state) => void state.get("poll")]))("compare"), 1);
});

test("a record with no marks, as v0.6's, isn't blamed beside a peer's with them", openBug("unmarked-record-is-blamed-beside-a-marked-one"), async () => {
  const room = newRoom("upgrade");
  const asV06: typeof vote = (event, state) => {
    const poll = state.get("poll") as Poll;
    state.set("poll", { ...poll, a: poll.a + 1, votes: [...poll.votes, event.payload as string], quorum: poll.a + 1 >= 4, open: poll.a + 1 < 4 });
  };
  const first = { a: 2, b: 0, open: true, votes: [], quorum: false };
  for (const [replica, poll, build, ids] of [["old", first, asV06, ["x:1", "y:1"]], ["new", Object.assign(computed["a getter"]?.() as Poll, { a: 2 }), vote, ["y:1", "x:1"]]] as const) {
    const state = { poll };
    const log = new Log(room.recorder, { room: "upgrade", replica, state: () => state });
    for (const id of ids) log.apply({ id, payload: "a" }, build);
  }
  await room.recorder.close();
  assert.doesNotMatch(room.verdict("polls.js"), /misapplied/);
});

test("an instance whose toJSON gives just its fields is still replayed", async () => {
  class Bare {
    a = 0;
    b = 0;
    votes: string[] = [];
    open = true;
    quorum = false;
    toJSON(): Poll {
      return { a: this.a, b: this.b, votes: [...this.votes], open: this.open, quorum: this.quorum };
    }
  }
  assert.equal((await play("bare", () => new Bare(), [vote, () => undefined]))("compare"), 1);
});
