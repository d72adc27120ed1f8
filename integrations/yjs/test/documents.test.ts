// Recording leaves a document as plain Yjs would have it, and its lines tell the truth about it.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";
import * as Y from "yjs";
import { recordYjs, yjs, type Snapshot } from "../src/index.js";
import { assertReplays, Lines, type Line } from "./lines.js";
import { editConcurrently, join, seeded, settle, type Member } from "./rooms.js";

const textOf = (doc: Y.Doc): string => doc.getText("text").toJSON();

/** Returns the updates of a client that types some words. */
function typed(...words: string[]): Uint8Array[] {
  const [doc, updates] = [new Y.Doc(), [] as Uint8Array[]];
  doc.on("update", (update) => updates.push(update));
  for (const word of words) doc.getText("text").insert(doc.getText("text").length, word);
  return updates;
}

/** Expects each snapshot to load to the hash that its line gives, and returns how many there are. */
function assertSnapshotsLoad(log: Line[]): number {
  const snapshots = log.filter(({ whole }) => whole.state !== undefined);
  for (const { id, whole } of snapshots) assert.equal(yjs.load(Buffer.from(whole.state ?? "", "base64")).hash(), whole.before, id);
  return snapshots.length;
}

const asClient = { isClient: (origin: unknown) => origin === "client" };

test("an early update in a stored document is stored again, and takes effect as an event", () => {
  const [one, two, three] = typed("one ", "two ", "three") as [Uint8Array, Uint8Array, Uint8Array];
  const lines = new Lines();
  const members = join(lines, "room", [1, 2], { ...asClient, start: { state: Y.mergeUpdates([one, three]) } });
  const [a, b] = members as [Member, Member];
  const other = new Y.Doc();
  other.getMap("map").set("k", 1);
  Y.applyUpdate(a.doc, Y.encodeStateAsUpdate(other), "client");
  assert.deepEqual(a.replica.save().state, Y.encodeStateAsUpdate(a.doc));
  Y.applyUpdate(b.doc, two, "client");
  settle(members);
  for (const [i, { doc }] of members.entries()) {
    assert.equal(textOf(doc), "one two three");
    assertReplays(lines.eventsOf(i ? "b" : "a"));
  }
});

test("clients' updates in any order, on any server, give plain Yjs's content and logs that replay", () => {
  for (let seed = 1; seed <= 30; seed++) {
    const below = seeded(seed);
    const lines = new Lines();
    const updates = [...typed("a", "b", "c", "d", "e"), ...typed("1", "2", "3", "4")];
    const plain = new Y.Doc();
    Y.applyUpdate(plain, Y.mergeUpdates(updates));
    const start = { state: Y.mergeUpdates(updates.splice(below(8), 2)) };
    const members = join(lines, "room", [1, 2, 3], { ...asClient, start });
    while (updates.length > 0) {
      const { doc, replica, inbox } = members[below(3)] as Member;
      Y.applyUpdate(doc, updates.splice(below(updates.length), 1)[0] as Uint8Array, "client");
      for (const event of inbox.splice(0, below(3))) replica.receive(event);
      assert.deepEqual(replica.save().state, Y.encodeStateAsUpdate(doc));
    }
    settle(members);
    for (const [i, { doc }] of members.entries()) {
      assert.equal(textOf(doc), textOf(plain), `seed ${seed}`);
      assertReplays(lines.eventsOf("abc".charAt(i)));
    }
  }
});

test("a save in a handler of the event that a client's update waited for holds what its place names", () => {
  const handlers: Record<string, (doc: Y.Doc, save: () => void) => void> = {
    update: (doc, save) => doc.on("update", save),
    beforeTransaction: (doc, save) => doc.on("beforeTransaction", save),
    afterTransaction: (doc, save) => doc.on("afterTransaction", save),
    observer: (doc, save) => {
      doc.getText("text").observe(save);
    },
    "an observer's transaction": (doc, save) => {
      doc.getText("text").observe(() => {
        doc.transact(save);
      });
    },
  };
  for (const [name, handle] of Object.entries(handlers)) {
    const [one, two] = typed("one ", "two") as [Uint8Array, Uint8Array];
    const lines = new Lines();
    const members = join(lines, "room", [1, 2], { ...asClient, onError: assert.ifError });
    const [a, b] = members as [Member, Member];
    Y.applyUpdate(a.doc, one, "client");
    Y.applyUpdate(b.doc, two, "client");
    const stored: Required<Snapshot>[] = [];
    handle(b.doc, () => stored.push(b.replica.save()));
    settle(members);
    assert.ok(stored.length > 0, name);
    for (const { state, place } of stored) {
      const { cut } = JSON.parse(place ?? "") as { cut: Record<string, number> };
      const loaded = new Y.Doc();
      Y.applyUpdate(loaded, state);
      assert.equal(textOf(loaded), (cut.a ? "one " : "") + (cut.b ? "two" : ""), name);
      Y.applyUpdate(loaded, one);
      assert.equal(textOf(loaded), "one two", name);
    }
    for (const [i, { doc }] of members.entries()) {
      assert.equal(textOf(doc), "one two", name);
      assertReplays(lines.eventsOf(i ? "b" : "a"));
    }
  }
});

test("what an event leaves waiting takes effect where a replay has it", () => {
  const [one, two] = typed("one ", "two").map((update) => Buffer.from(update).toString("base64")) as [string, string];
  const lines = new Lines();
  const [a] = join(lines, "room", [1]) as [Member];
  a.replica.receive({ origin: "x", seq: 1, parents: [], update: two });
  a.replica.receive({ origin: "y", seq: 1, parents: [], update: one });
  assert.equal(textOf(a.doc), "one two");
  assertReplays(lines.eventsOf("a"));
});

test("a document costs what it holds, and not all that was ever typed in it", () => {
  const old = new Y.Doc();
  const text = old.getText("text");
  for (let i = 0; i < 1500; i++) {
    text.delete(0, text.length);
    text.insert(0, "x".repeat(100_000));
  }
  const lines = new Lines();
  const [a] = join(lines, "room", [1], { start: { state: Y.encodeStateAsUpdate(old) } }) as [Member];
  a.doc.getText("text").delete(5, 99_990);
  assertReplays(lines.eventsOf("a"));
  assert.ok(process.memoryUsage().heapUsed < 500 << 20);
});

test("a document from another copy of Yjs is refused untouched", () => {
  const doc = new (createRequire(import.meta.url)("yjs") as typeof Y).Doc();
  const start = { state: typed("stored")[0] as Uint8Array };
  assert.throws(() => recordYjs(doc, { room: "room", name: "a", recorder: new Lines(), send: () => undefined, start }), /import, not require/);
  assert.equal(doc.store.clients.size, 0);
});

test("no line follows a log's end", () => {
  for (const how of ["destroy", "close"]) {
    const lines = new Lines();
    const members = join(lines, "room", [1, 2]);
    const [a, b] = members as [Member, Member];
    a.doc.getText("text").insert(0, "late");
    if (how === "close") b.replica.close();
    else b.doc.destroy();
    const closed = b.replica.save();
    settle(members);
    b.doc.getMap("map").set("k", 1);
    const later = b.replica.save();
    b.doc.destroy();
    assert.equal(lines.of("b").findIndex(({ end }) => end), lines.of("b").length - 1);
    assert.equal(textOf(b.doc), how === "close" ? "late" : "");
    const hasSource = ({ place }: Required<Snapshot>) => "from" in (JSON.parse(place ?? "") as object);
    assert.deepEqual([closed, later].map(hasSource), [true, false]);
  }
});

test("an observer that throws strands no event, and loses no early update", () => {
  const [one, two] = typed("one ", "two") as [Uint8Array, Uint8Array];
  const [a, b] = join(new Lines(), "room", [1, 2], asClient) as [Member, Member];
  Y.applyUpdate(b.doc, two, "client");
  for (const key of ["first", "second"]) a.doc.getMap("map").set(key, 1);
  b.doc.getMap("map").observe(({ keysChanged }) => {
    if (keysChanged.has("first")) throw new Error("the application's");
  });
  assert.throws(() => {
    for (const event of b.inbox.reverse()) b.replica.receive(event);
  }, /the application's/);
  Y.applyUpdate(b.doc, one, "client");
  assert.deepEqual([textOf(b.doc), b.doc.getMap("map").size], ["one two", 2]);
});

test("an event that fails halfway leaves a gap", () => {
  const errors: Error[] = [];
  const [a] = join(new Lines(), "room", [1], { onError: (error) => errors.push(error) }) as [Member];
  const update = Buffer.from(typed("text")[0] as Uint8Array).subarray(0, -1).toString("base64"); // without its deletions
  assert.throws(() => {
    a.replica.receive({ origin: "x", seq: 1, parents: [], update });
  });
  assert.equal(textOf(a.doc), "text");
  assert.match(errors.join(), /has a gap/);
});

test("an object changed in place shows in no neighbour's event", () => {
  const lines = new Lines();
  const members = join(lines, "room", [1, 2]);
  const [a, b] = members as [Member, Member];
  const row = { done: false };
  a.doc.getArray("list").push([row]);
  settle(members);
  row.done = true;
  b.doc.getArray("list").push(["after"]);
  b.doc.getArray("list").insert(0, ["before"]);
  settle(members);
  assertReplays(lines.eventsOf("a"));
});

test("every snapshot loads to the hash that its line gives", () => {
  const changed = { x: 1 };
  const harms: Record<string, (member: Member) => unknown> = {
    date: ({ doc }) => doc.getMap("map").set("k", { due: new Date(0) }),
    surrogate: ({ doc }) => doc.getMap("map").set("k", new Y.Text("\ud83d")),
    "a change that a save finds": ({ doc, replica }) => {
      doc.getMap("map").set("k", changed).x = 1;
      doc.getText("text").insert(0, "a snapshot is due".repeat(2000));
      changed.x = 2;
      replica.save();
    },
  };
  for (const [name, harm] of Object.entries(harms)) {
    const lines = new Lines();
    const [a] = join(lines, "room", [1]) as [Member];
    harm(a);
    for (let i = 0; i < 600; i++) {
      if (i === 300) a.doc.getMap("map").delete("k");
      a.doc.getText("text").insert(0, "x");
    }
    assert.ok(assertSnapshotsLoad(lines.eventsOf("a")) > 1, name);
  }
});

test("a document that is seldom edited has a snapshot within the hour", (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const lines = new Lines();
  const [a] = join(lines, "room", [1]) as [Member];
  for (const minutes of [1, 50, 20, 1, 10_000, 0]) {
    a.doc.getText("text").insert(0, "x");
    t.mock.timers.tick(minutes * 60_000);
  }
  assert.deepEqual(lines.of("a").map(({ whole }) => whole.state !== undefined), [true, false, false, true, false, true]);
  assertReplays(lines.of("a"));
});

test("what an observer writes under a peer's origin is an event", () => {
  const lines = new Lines();
  const members = join(lines, "room", [1, 2]);
  const [a, b] = members as [Member, Member];
  b.doc.getText("text").observe((_, { origin }) => b.doc.transact(() => b.doc.getMap("map").set("seen", true), origin));
  a.doc.getText("text").insert(0, "hello");
  settle(members);
  assert.deepEqual(a.doc.getMap("map").toJSON(), { seen: true });
  assertReplays(lines.eventsOf("b"));
});

test("a save from inside a handler or a transaction holds exactly the events of its place", () => {
  for (const hook of ["update", "beforeObserverCalls", "beforeTransaction", "afterAllTransactions"] as const) {
    const lines = new Lines();
    const saves: Required<Snapshot>[] = [];
    const doc = new Y.Doc();
    doc.on(hook, () => saves.push(a.replica.save())); // before the recorder's own handlers
    const members = join(lines, "room", [1, 2], {}, [doc]);
    const [a] = members as [Member];
    a.doc.getMap("map").observe(() => {
      a.doc.getArray("list").push(["observed"]);
    });
    a.doc.transact(() => {
      a.doc.getText("text").insert(0, "before");
      saves.push(a.replica.save());
      a.doc.getText("text").delete(0, 2);
    });
    editConcurrently(members, 1, 60);
    assert.equal(lines.eventsOf("a").at(-1)?.whole.after, lines.lastHash("b"), hook);
    for (const replica of ["a", "b"]) assertReplays(lines.eventsOf(replica));
    for (const { state, place } of saves) {
      const { from } = JSON.parse(place ?? "") as { from: { pos: number } };
      const last = lines.of("a").slice(0, from.pos).findLast((line) => "payload" in line);
      assert.equal(yjs.load(state).hash(), last?.whole.after ?? yjs.load().hash(), hook);
    }
  }
});

test("an event that an observer receives follows the local edit that was under way", () => {
  const lines = new Lines();
  const [a, b] = join(lines, "room", [1, 2]) as [Member, Member];
  a.doc.getMap("map").set("k", 1);
  b.doc.getText("text").observe(() => {
    for (const event of b.inbox.splice(0)) b.replica.receive(event);
  });
  b.doc.getText("text").insert(0, "local");
  assert.deepEqual(lines.of("b").map(({ id }) => id), ["b:1", "a:1"]);
  assertReplays(lines.of("b"));
});

test("a stored snapshot is at its log's last record, so that the next load takes its place", () => {
  const lines = new Lines();
  const [a] = join(lines, "room", [1]) as [Member];
  a.doc.getText("text").insert(0, "x");
  const { from } = JSON.parse(a.replica.save().place ?? "") as { from: { pos: number } };
  a.doc.destroy();
  assert.equal(lines.of("a").filter(({ end }) => !end).length, from.pos);
});

test("a room whose name no log can have is edited, but not recorded, and says so", () => {
  for (const room of ["", "é".repeat(2049), "\ud83d"]) {
    const [lines, errors] = [new Lines(), [] as Error[]];
    const members = join(lines, room, [1, 2], { onError: (error) => errors.push(error) });
    const [a, b] = members as [Member, Member];
    a.doc.getText("text").insert(0, "shared");
    settle(members);
    a.doc.destroy();
    assert.deepEqual([textOf(b.doc), lines.all.length, errors.length], ["shared", 0, 2]);
  }
});

test("a subdocument that starts from a snapshot leaves its parent no gap", () => {
  const [lines, errors] = [new Lines(), [] as Error[]];
  const [a] = join(lines, "folder", [1], { onError: (error) => errors.push(error) }) as [Member];
  const page = a.doc.getMap<Y.Doc>("map").set("page", new Y.Doc());
  join(lines, "page", [2], { start: { state: typed("stored")[0] as Uint8Array } }, [page]);
  assert.deepEqual([textOf(page), errors], ["stored", []]);
});

test("own hashes are equal on healthy replicas, kept up or from scratch, with or without garbage", () => {
  for (let seed = 1; seed <= 60; seed++) {
    const lines = new Lines();
    const members = join(lines, "room", [1, 2, 3]);
    editConcurrently(members, seed, 120);
    const hashes = members.flatMap(({ replica }, i) => [lines.of("abc".charAt(i)).at(-1)?.own_hash, yjs.load(replica.save().state).ownHash?.()]);
    assert.deepEqual(hashes, hashes.map(() => hashes[0] ?? "none"), `seed ${seed}`);
  }
});

test("replicas with equal hashes stay equal under common events, though writers shared a client id", () => {
  let equal = 0;
  for (let seed = 1; seed <= 1500; seed++) {
    const below = seeded(seed * 7919);
    const lines = new Lines();
    const members = join(lines, "room", [7, 7, 9]);
    const [a, b, c] = members as [Member, Member, Member];
    const someList = ({ doc }: Member) => doc.getArray<string>(`list ${below(2)}`);
    for (const name of ["list 0", "list 1"]) {
      c.doc.getArray(name).insert(0, ["old", "kept"]);
      c.doc.getArray(name).delete(0, 1);
    }
    settle(members);
    for (const list of [a, b].map(someList)) {
      const at = below(2);
      list.insert(at, ["x", "y"]);
      list.delete(at, 1 + below(2));
    }
    settle(members);
    const hashesOf = (name: string) => [lines.lastHash(name), lines.of(name).at(-1)?.own_hash].join();
    if (hashesOf("a") !== hashesOf("b")) continue;
    equal++;
    for (const list of [c, c, c].map(someList)) list.insert(below(list.length + 1), ["later"]);
    settle(members);
    const [here, there] = [a, b].map(({ doc }) => ["list 0", "list 1"].map((name) => doc.getArray<string>(name).toArray()));
    assert.deepEqual(here, there, `seed ${seed}`);
  }
  assert.ok(equal > 100);
});

test("a handler that edits after all transactions hides no deletion from the hash", () => {
  const [lines, doc] = [new Lines(), new Y.Doc()];
  doc.on("afterAllTransactions", () => {
    if (doc.getMap("map").get("length") !== doc.getText("text").length) doc.getMap("map").set("length", doc.getText("text").length);
  });
  join(lines, "room", [1], {}, [doc]);
  doc.getText("text").insert(0, "hello");
  doc.getText("text").delete(1, 2);
  assertReplays(lines.of("a"));
});

test("a save during a peer's event keeps an early update", () => {
  const [one, two] = typed("one ", "two") as [Uint8Array, Uint8Array];
  const members = join(new Lines(), "room", [1, 2], asClient);
  const [a, b] = members as [Member, Member];
  Y.applyUpdate(a.doc, two, "client");
  const loaded = new Y.Doc();
  a.doc.on("update", () => {
    Y.applyUpdate(loaded, a.replica.save().state);
  });
  b.doc.getMap("map").set("k", 1);
  settle(members);
  Y.applyUpdate(loaded, one);
  assert.equal(textOf(loaded), "one two");
});

test("an observer that destroys the document loses no edit", () => {
  const members = join(new Lines(), "room", [1, 2]);
  const [a, b] = members as [Member, Member];
  a.doc.getMap("map").observe(() => {
    a.doc.destroy();
  });
  a.doc.getMap("map").set("archived", true);
  settle(members);
  assert.equal(b.doc.getMap("map").get("archived"), true);
});

test("a log that release 34e9928 wrote replays to its hashes", () => {
  const text = gunzipSync(readFileSync(new URL("../../test/34e9928.jsonl.gz", import.meta.url))).toString();
  const lines = new Lines();
  for (const line of text.trim().split("\n")) lines.write(line);
  assert.ok(lines.of("b").length > 100);
  assertReplays(lines.of("b"));
});

test("a change in place that the hourly snapshot meets is still checked at the next save", (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const lines = new Lines();
  const [a] = join(lines, "room", [1]) as [Member];
  const card = { votes: 1 };
  a.doc.getMap("map").set("card", card);
  a.replica.save();
  card.votes++;
  t.mock.timers.tick(61 * 60_000);
  a.replica.save();
  assert.equal(lines.all.length, 3);
});
