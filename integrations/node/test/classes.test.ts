import assert from "node:assert/strict";
import { test } from "node:test";
import { InstanceKinds } from "../src/classes.js";
import { hiddenWord, wordAt } from "../src/form.js";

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

test("a class's members are read once, and each instance's own every time", () => {
  class Card {
    votes = 0;
    get isNew(): boolean {
      return this.votes === 0;
    }
  }
  const [{ count, proxy }, kinds] = [counted(Card.prototype), new InstanceKinds()];
  const card = () => Object.setPrototypeOf(new Card(), proxy) as Card;
  kinds.add(card());
  const atFirst = count.looks;
  kinds.add([card(), Object.assign(card(), { lock: 1, toJSON: () => ({ votes: 0 }) })]);
  assert.deepEqual([count.looks, hiddenIn(kinds)], [atFirst, wordsFor("isNew", "lock")]);
});

test("a getter is noted that a class gains later", () => {
  class Card {
    votes = 0;
  }
  const kinds = new InstanceKinds();
  kinds.add(new Card());
  Object.defineProperty(Card.prototype, "locked", { get: () => true });
  kinds.add(new Card());
  assert.deepEqual(hiddenIn(kinds), wordsFor("locked"));
});

test("a field is noted that inherited data gains later", () => {
  const [defaults, kinds] = [{ a: 1 }, new InstanceKinds()];
  kinds.add(Object.create(defaults));
  kinds.add(Object.create(Object.assign(defaults, { b: 1 })));
  assert.deepEqual(hiddenIn(kinds), wordsFor("a", "b"));
});

test("no names are listed once any may be hidden", () => {
  const [{ count, proxy }, kinds] = [counted({ toJSON: () => 1 }), new InstanceKinds()];
  kinds.add([Buffer.alloc(100), proxy]);
  assert.deepEqual([count.listings, hiddenIn(kinds)], [0, [hiddenWord, ...wordsFor("0", "1", "2", "3", "4", "5", "6", "7")]]);
});
