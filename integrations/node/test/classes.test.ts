import assert from "node:assert/strict";
import { test } from "node:test";
import { InstanceKinds } from "../src/classes.js";
import { hiddenWord, wordAt } from "../src/form.js";

/** Counts how often an object's names are listed. */
function counted<Target extends object>(target: Target) {
  const count = { listings: 0 };
  return { count, proxy: new Proxy(target, { ownKeys: () => (count.listings++, Reflect.ownKeys(target)) }) };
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
  const atFirst = count.listings;
  kinds.add([card(), Object.assign(card(), { lock: 1, toJSON: () => ({ votes: 0 }) })]);
  assert.deepEqual([count.listings, hiddenIn(kinds)], [atFirst, wordsFor("isNew", "lock")]);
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
