// What JSON with sorted fields loses of an event's inputs.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Log } from "../src/index.js";
import { toJSON } from "../src/json.js";
import { inForm, orderOf } from "../src/form.js";
import { randomFrom, type Random } from "./random.js";
import { members } from "./members.js";
import { password } from "./password.js";
import { newRoom } from "./rig.js";

const names = ["a", "b", "c", "", "7", "10", "01", "__proto__", "\uffff", "\u{1f600}", "(x)"];

function randomValue(random: Random, depth = 0): unknown {
  const some = () => Array.from({ length: random(5) }, () => randomValue(random, depth + 1));
  const kind = random(depth < 3 ? 4 : 1);
  if (kind < 2) return kind === 0 ? random(3) : some();
  return Object.fromEntries(some().map((value) => [names[random(depth > 0 ? 3 : names.length)] ?? "", value]));
}

function sorted(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(sorted);
  return Object.fromEntries(Object.entries(value).sort(([a], [b]) => Buffer.compare(Buffer.from(a), Buffer.from(b))).map(([name, inner]) => [name, sorted(inner)]));
}

test("any value gets its order back", () => {
  for (let seed = 1; seed <= 3000; seed++) {
    const value = randomValue(randomFrom(seed));
    const recorded = sorted(value);
    assert.deepEqual(orderOf(recorded), [], `seed ${seed}`);
    assert.equal(JSON.stringify(inForm([recorded], orderOf(value))), JSON.stringify([value]), `seed ${seed}`);
  }
});

test("a damaged order loses no field", () => {
  const [hash = ""] = orderOf({ b: 1, a: 2 }).join().split(":");
  for (const order of [hash, ":", `${hash}:`, `${hash}:0.0`, `${hash}:9.-1`, `${hash}:1.0.2`, `${hash}:,,`]) {
    assert.deepEqual(inForm([{ a: 2, b: 1 }], [order]), [{ a: 2, b: 1 }]);
  }
});

test("an outcome that one order in millions gives is reproduced, and its replica isn't blamed", async () => {
  const room = newRoom("password");
  for (const replica of ["sound", "faulty"]) {
    const state: Record<string, unknown> = { letters: Object.fromEntries(Array.from("blacksmith", (letter) => [letter, 1])) };
    new Log(room.recorder, { room: "password", replica, state: () => state }).apply({ id: "o:1", payload: "blacksmith" }, (event, state) => {
      password(event, state);
      if (replica === "faulty") state.set("opens", false);
    });
  }
  await room.recorder.close();
  assert.match(room.verdict("password.js"), /^split (disputed|misapplied faulty) o:1/);
});

test("sound replicas that hold fields in two orders are disputed, whichever has the rare one", async () => {
  for (const words of [["blacksmith", "smithblack"], ["smithblack", "blacksmith"]]) {
    const room = newRoom(words.join());
    for (const [n, word] of words.entries()) {
      const state = { letters: Object.fromEntries(Array.from(word, (letter) => [letter, 1])) };
      new Log<unknown>(room.recorder, { room: words.join(), replica: `r${n}`, state: () => state }).apply({ id: "o:1", payload: "blacksmith" }, password);
    }
    await room.recorder.close();
    assert.equal(room.verdict("password.js"), "split disputed o:1");
  }
});

/** Gives the verdict on two replicas that make a key, and then apply two events in opposite orders. */
async function judgeMembers(name: string, made: string, joining: object[], fault = ""): Promise<string> {
  const room = newRoom(name);
  for (const replica of ["p", "q"]) {
    const state = {};
    const log = new Log(room.recorder, { room: name, replica, state: () => state });
    log.apply({ id: "x:1", payload: { made } }, members);
    const events = joining.map((payload, n) => ({ id: `o${n}:1`, parents: ["x:1"], payload }));
    for (const event of replica === "p" ? events : events.reverse()) {
      log.apply(event, (_, state) => { members(`${replica} ${event.id}` === fault ? { ...event, payload: { tag: "z" } } : event, state); });
    }
  }
  await room.recorder.close();
  assert.deepEqual(room.errors, []);
  return room.verdict("members.js");
}

test("a field that is undefined, and an object that inherits nothing, blame nobody", async () => {
  assert.equal(await judgeMembers("undefined", "object", [{ name: "ann" }, { name: "bob", color: "red" }]), "agree");
  assert.equal(await judgeMembers("bare", "bare", [{ tag: "constructor" }, { tag: "constructor" }]), "agree");
});

test("an undefined field that makes no difference casts no doubt", async () => {
  assert.equal(await judgeMembers("unused", "object", [{ tag: "a", name: undefined }, { tag: "b" }], "q o0:1"), "split misapplied q o0:1");
});

test("a negative zero keeps its sign", () => {
  assert.equal(toJSON({ a: [-0, 0], b: "-0", c: { toJSON: () => -0 } }), '{"a":[-0,0],"b":"-0","c":-0}');
});
