import assert from "node:assert/strict";
import { test } from "node:test";
import { InstanceKinds } from "../src/classes.js";
import { hiddenWord, wordAt } from "../src/form.js";
import { EverHeld, TrackedState } from "../src/state.js";

/** Counts how often an object's names are listed, and its members looked at. */
function counted<Target extends object>(target: Target) {
  const count = { listings: 0, looks: 0 };
  const proxy = new Proxy(target, {
    ownKeys: () => (count.listings++, Reflect.ownKeys(target)),
    getOwnPropertyDescriptor: (_, name) => (count.looks++, Reflect.getOwnPropertyDescriptor(target, name)),
  });
  return { count, proxy };
}

const hiddenIn = (kinds: InstanceKinds) => kinds.form.filter((word) => word.startsWith(hiddenWord));
const wordsFor = (...names: string[]) => names.map((name) => wordAt(hiddenWord, name)).sort();

test("a class's members are read once for an event, and each instance's own every time", () => {
  class Card {
    votes = 0;
    get isNew(): boolean {
      return this.votes === 0;
    }
  }
  const [{ count, proxy }, kinds] = [counted(Card.prototype), new InstanceKinds()];
  const card = () => Object.setPrototypeOf(new Card(), proxy) as Card;
  kinds.add(card());
  const atFirst = { ...count };
  kinds.add([card(), Object.assign(card(), { lock: 1, toJSON: () => ({ votes: 0 }) })]);
  assert.deepEqual([count, hiddenIn(kinds)], [atFirst, wordsFor("isNew", "lock")]);
});

/** Has an event read a value. */
function readIn(held: EverHeld, value: object): void {
  new TrackedState(() => ({ value }), undefined, held).get("value");
}

for (const name of ["locked", "isNew"]) {
  test(`a getter is noted that a class gains later, ${name === "isNew" ? "in a method's place" : "with a new name"}`, () => {
    class Card {
      votes = 0;
      isNew(): boolean {
        return this.votes === 0;
      }
    }
    const held = new EverHeld();
    readIn(held, new Card());
    Object.defineProperty(Card.prototype, name, { get: () => true });
    readIn(held, new Card());
    assert.deepEqual(hiddenIn(held.instances), wordsFor(name));
  });
}

test("a field is noted that inherited data gains later", () => {
  const [defaults, held] = [{ a: 1 }, new EverHeld()];
  readIn(held, Object.create(defaults) as object);
  readIn(held, Object.create(Object.assign(defaults, { b: 1 })) as object);
  assert.deepEqual(hiddenIn(held.instances), wordsFor("a", "b"));
});

test("no names are listed once any may be hidden", () => {
  const [{ count, proxy }, kinds] = [counted({ toJSON: () => 1 }), new InstanceKinds()];
  kinds.add([Buffer.alloc(100), proxy]);
  assert.deepEqual([count.listings, hiddenIn(kinds)], [0, [hiddenWord, ...wordsFor("0", "1", "2", "3", "4", "5", "6", "7")]]);
});
