// Replicas through `splitpoint record` to `splitpoint bisect`.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { mock, test } from "node:test";
import { gunzipSync } from "node:zlib";
import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";
import { readSyncMessage, writeSyncStep1 } from "y-protocols/sync";
import * as Y from "yjs";
import { Recorder, recordYjs, type Sink, type Snapshot } from "../src/index.js";
import { bisect, brief, local, openBug, program, runWithReducer, verdictOn } from "./program.js";
import { editConcurrently, faults, join, settle, shareClientID, skipTrace, typeFriendsForever, typeLargeDocument, type Member } from "./rooms.js";

test("concurrent maps and rich text agree", async () => {
  for (const [seed, flags] of [[], ["--exhaustive"]].entries()) {
    const room = `healthy-${seed}`;
    const edit = (recorder: Recorder) => {
      editConcurrently(join(recorder, room, [1, 2, 3]), seed + 1, 150);
    };
    const report = await verdictOn(room, edit, ...flags);
    assert.equal(report.outcome, "agree", JSON.stringify(report));
  }
});

test("friendsforever agrees", { skip: skipTrace }, async () => {
  const report = await verdictOn("friends", (recorder) => {
    typeFriendsForever(recorder, "friends");
  });
  assert.equal(report.outcome, "agree", JSON.stringify(report));
});

test("a large document that is edited concurrently costs a few replays an event", async () => {
  for (const fault of faults) {
    let planted: string[] = [];
    const { culprit, outcome, replayed } = await verdictOn(fault, (recorder) => (planted = typeLargeDocument(recorder, fault, { bytes: 100_000, edits: 1500, lag: 5, fault })));
    assert.equal(culprit?.kind ?? outcome, fault === "healthy" ? "agree" : fault);
    assert.deepEqual([culprit?.id, culprit?.with].filter(Boolean).sort(), planted);
    assert.ok(replayed < 15 * 1500, `${replayed} replays`);
  }
});

test("two writers that share a client id give their two events", async () => {
  let clash: string[] = [];
  const report = await verdictOn("shared", (recorder) => (clash = shareClientID(recorder, "shared")));
  assert.equal(report.culprit?.kind, "order", JSON.stringify(report));
  assert.deepEqual([report.culprit.id, report.culprit.with].sort(), clash);
  assert.deepEqual(report.culprit.evidence?.differences?.map(({ path }) => path), ["map.title"]);
  assert.match(runWithReducer("diff", "shared", "a", "b", ...local("shared")).stdout, /map\.title.*"from b".*"from a"/);
});

test("a rebuilt document keeps deleted text only if the replica did", async () => {
  for (const gc of [true, false]) {
    const room = `gc-${String(gc)}`;
    await verdictOn(room, (recorder) => {
      const members = join(recorder, room, [1, 2], {}, [new Y.Doc({ gc }), new Y.Doc({ gc })]);
      members[0]?.doc.getText("text").insert(0, "a first draft");
      settle(members);
      members[1]?.doc.getText("text").delete(1, 12);
      settle(members);
    });
    const { stdout, stderr } = runWithReducer("rebuild", room, "a", ...local(room));
    assert.ok(stdout, stderr);
    const { restore } = JSON.parse(stdout) as { restore: { whole: { state: string } } };
    assert.equal(Buffer.from(restore.whole.state, "base64").includes("first draft"), !gc);
  }
});

test("the hashes of a page lead to its split, and those from before it to none", async () => {
  const pages: string[][] = [];
  await verdictOn("paged", (recorder) => {
    const members = join(recorder, "paged", [7, 7]);
    const page = () => pages.push(members.flatMap(({ replica }) => ["--hash", replica.forPage()]));
    page();
    for (const [i, { doc }] of members.entries()) doc.getMap("map").set("title", `from ${i}`);
    settle(members);
    page();
  });
  const [before, after] = pages.map((hashes) => bisect("paged", local("paged"), ...hashes));
  assert.equal(before?.outcome, "agree", JSON.stringify(before));
  assert.equal(after?.culprit?.kind, "order", JSON.stringify(after));
});

/** Brings a document up to date with another, as a provider does. */
function sync(from: Y.Doc, to: Y.Doc, origin: string): void {
  const [question, answer] = [encoding.createEncoder(), encoding.createEncoder()];
  writeSyncStep1(question, to);
  readSyncMessage(decoding.createDecoder(encoding.toUint8Array(question)), answer, from, origin);
  readSyncMessage(decoding.createDecoder(encoding.toUint8Array(answer)), encoding.createEncoder(), to, origin);
}

/** Has two replicas that share an event go on somehow. Returns the verdict, and the errors that they reported. */
async function verdictOnPair(room: string, edit: (a: Member, b: Member, recorder: Recorder) => void): Promise<[string, string]> {
  const errors: Error[] = [];
  const report = await verdictOn(room, (recorder) => {
    const members = join(recorder, room, [1, 2], { onError: (error) => errors.push(error), isClient: (origin) => origin === "client" });
    const [a, b] = members as [Member, Member];
    a.doc.getText("text").insert(0, "shared");
    settle(members);
    edit(a, b, recorder);
  });
  return [brief(report), errors.join()];
}

test("a drift in a nested type is given with its path", async () => {
  const report = await verdictOn("nested", (recorder) => {
    const members = join(recorder, "nested", [1, 2]);
    const [a, b] = members as [Member, Member];
    const [paragraph, card] = [new Y.XmlElement("p"), new Y.Map([["size", { w: 1n, bytes: new Uint8Array(2) }]])];
    a.doc.getXmlFragment("page").push([paragraph]);
    paragraph.push([new Y.XmlText("hello")]);
    a.doc.getArray("cards").push([7, card]);
    settle(members);
    ((b.doc.getArray("cards").get(1) as Y.Map<unknown>).get("size") as { w: unknown }).w = 2;
    b.replica.save();
  });
  assert.deepEqual([brief(report), report.culprit?.evidence?.differences?.map(({ path }) => path)], ["split drift b", ["cards[1].size.w"]]);
});

test("replicas that sync through y-protocols get no verdict, and say why", async () => {
  const [verdict, errors] = await verdictOnPair("bare", (a, b) => {
    b.doc.clientID = a.doc.clientID;
    a.doc.getMap("map").set("title", "from a");
    b.doc.getMap("map").set("title", "from b");
    sync(a.doc, b.doc, "peer");
    sync(b.doc, a.doc, "peer");
    assert.notDeepEqual(a.doc.getMap("map").toJSON(), b.doc.getMap("map").toJSON());
  });
  assert.equal(verdict, "refused gap");
  assert.match(errors, /no envelope/);
});

test("a client's updates are events of its server, also when it moves to one that is behind", async () => {
  const result = await verdictOnPair("moving", (a, b) => {
    const client = new Y.Doc();
    sync(a.doc, client, "server");
    client.getText("text").insert(0, "first ");
    sync(client, a.doc, "client");
    client.on("update", (update) => {
      Y.applyUpdate(b.doc, update, "client"); // too early, so that Yjs holds it
    });
    client.getText("text").insert(6, "second ");
    client.getText("text").delete(0, 2);
    b.replica.save();
    settle([a, b]);
    for (const { doc } of [a, b]) assert.equal(doc.getText("text").toJSON(), "rst second shared");
  });
  assert.deepEqual(result, ["agree", ""]);
});

test("a subdocument is recorded as a room of its own, or its parent gets no verdict", async () => {
  const subdocOf = ({ doc }: Member) => doc.getMap<Y.Doc>("map").get("page") as Y.Doc;
  const share = (a: Member, b: Member) => {
    a.doc.getMap("map").set("page", new Y.Doc());
    settle([a, b]);
  };
  const [verdict, errors] = await verdictOnPair("parent", (a, b) => {
    share(a, b);
    subdocOf(b).getText("text").insert(0, "only on b");
  });
  assert.equal(verdict, "refused gap");
  assert.match(errors, /subdocument/);

  const result = await verdictOnPair("book", (a, b, recorder) => {
    share(a, b);
    const pages = join(recorder, "page", [7, 7], {}, [subdocOf(a), subdocOf(b)]);
    for (const [i, { doc }] of pages.entries()) doc.getMap("map").set("title", i);
    settle(pages);
  });
  assert.deepEqual(result, ["agree", ""]);
  assert.equal(brief(bisect("page", local("book"))), "split order");
});

test("a value that others get in another form names its writer's event", async () => {
  const report = await verdictOn("date", (recorder) => {
    const members = join(recorder, "date", [1, 2]);
    const [a] = members as [Member];
    a.doc.getMap("map").set("title", "plain");
    a.doc.getMap("map").set("task", { due: new Date(0) });
    for (let i = 0; i < 150; i++) a.doc.getText("text").insert(0, "x");
    settle(members);
  });
  assert.deepEqual([brief(report), report.culprit?.id], ["split misapplied a", "a:2"]);
});

test("a report gives the path of a value that others get in another form", openBug("yjs-reports-give-no-paths"), async () => {
  const report = await verdictOn("date-path", (recorder) => {
    const members = join(recorder, "date-path", [1, 2]);
    const [a] = members as [Member];
    a.doc.getMap("map").set("task", { due: new Date(0) });
    settle(members);
  });
  assert.deepEqual(report.culprit?.evidence?.differences?.map(({ path }) => path), ["map.task.due"]);
});

test("an object changed in place after the last event shows when the document is destroyed", async () => {
  const [verdict] = await verdictOnPair("in-place", (a, b) => {
    const shape = { points: [1] };
    a.doc.getMap("map").set("shape", shape);
    settle([a, b]);
    shape.points.push(2);
    a.doc.destroy();
  });
  assert.equal(verdict, "split drift a");
});

test("a huge document costs no other room, and a huge update only its own", async () => {
  const errors: Error[] = [];
  const recorder = new Recorder(local("huge"), { program });
  const small = join(recorder, "small", [1, 2]);
  const large = join(recorder, "large", [1, 2]);
  const pasted = join(recorder, "pasted", [1, 2], { onError: (error) => errors.push(error) });
  for (let i = 0; i < 3; i++) large[0]?.doc.getMap("map").set(`image ${i}`, new Uint8Array(13 << 20));
  pasted[0]?.doc.getMap("map").set("film", new Uint8Array(25 << 20));
  for (const members of [large, pasted, small]) {
    members[0]?.doc.getText("text").insert(0, "caption");
    settle(members);
  }
  await recorder.close();
  assert.deepEqual(
    ["small", "large", "pasted"].map((room) => brief(bisect(room, local("huge")))),
    ["agree", "agree", "refused gap"],
  );
  assert.match(errors.join(), /a:1 is too large/);
});

test("lines that are dropped are a gap at once, and no log passes for complete", async () => {
  // Nothing reads until the edits are made, or the thread might have written the backlog by the next line.
  const gated = `${program}-gated`;
  writeFileSync(gated, '#!/bin/sh\nwhile [ -e "$0" ] && [ ! -e "$0.open" ]; do sleep 0.05; done\nexec "${0%-gated}" "$@"\n', { mode: 0o700 });
  const recorder = new Recorder(local("dropped"), { program: gated, maxWaitingBytes: 0 });
  const members = join(recorder, "dropped", [1, 2]);
  members[0]?.doc.getMap("map").set("more than the pipe holds", new Uint8Array(8 << 20));
  members[0]?.doc.getText("text").insert(0, "dropped");
  settle(members);
  writeFileSync(`${gated}.open`, "");
  await assert.rejects(recorder.close(), /were dropped/);
  assert.equal(brief(bisect("dropped", local("dropped"))), "refused gap");
});

test("a replica goes on from a stored snapshot, and one that isn't what it claims is a drift", async () => {
  const restart = (room: string, harm: (stale: Uint8Array, stored: Snapshot) => Snapshot) => (recorder: Sink) => {
    const members = join(recorder, room, [1, 2]);
    const [a, b] = members as [Member, Member];
    const stale = a.replica.save().state;
    editConcurrently(members, 1, 50);
    const start = harm(stale, a.replica.save());
    b.doc.getText("text").insert(0, "while a is down");
    a.doc.destroy();
    assert.throws(() => recordYjs(new Y.Doc(), { room, name: "a", recorder, start, send: () => undefined }), /not new/);

    const doc = new Y.Doc();
    const replica = recordYjs(doc, { room, name: "a2", recorder, start, send: (event) => b.inbox.push(event) });
    editConcurrently([{ doc, replica, inbox: a.inbox, written: [] }, b], 2, 50);
  };
  assert.equal(brief(await verdictOn("restart", restart("restart", (_, stored) => stored))), "agree");
  assert.equal(brief(await verdictOn("stale", restart("stale", (state, { place }) => ({ state, place })))), "split drift a2");
});

test("writers that share a client id split, though each deletes what it wrote", async () => {
  const report = await verdictOn("tombstones", (recorder) => {
    const members = join(recorder, "tombstones", [7, 7, 9]);
    const [a, b, c] = members.map(({ doc }) => doc.getArray("rows")) as [Y.Array<string>, Y.Array<string>, Y.Array<string>];
    c.insert(0, ["old", "keep"]);
    c.delete(0, 1);
    settle(members);
    for (const [at, rows] of [a, b].entries()) {
      rows.insert(at, ["draft", "new"]);
      rows.delete(at, 1);
    }
    settle(members);
    assert.notDeepEqual(a.toJSON(), b.toJSON());
  });
  assert.equal(report.outcome, "split");
  assert.doesNotMatch(report.culprit?.id ?? "", /^c:/);
});

test("such a value is its writer's fault also if the next server only loads it", async () => {
  const report = await verdictOn("alone", (recorder) => {
    const [a] = join(recorder, "alone", [1]) as [Member];
    a.doc.getMap("map").set("title", "plain");
    a.doc.getMap("map").set("task", { due: new Date(0) });
    for (let i = 0; i < 300; i++) a.doc.getText("text").insert(0, "x");
    const [b] = join(recorder, "alone", [2], { name: "b", start: a.replica.save() }) as [Member];
    b.doc.getText("text").insert(0, "y");
  });
  assert.deepEqual([brief(report), report.culprit?.id], ["split misapplied a", "a:2"]);
});

test("a document that is stored after the recorder has closed names its log's last record", async () => {
  const [room, send] = ["stored-late", () => undefined];
  const first = new Recorder(local(room), { program });
  const doc = new Y.Doc();
  const replica = recordYjs(doc, { room, name: "a", recorder: first, send });
  doc.getText("text").insert(0, "words");
  await first.close();
  const start = replica.save();
  assert.match(start.place ?? "", /"from":{"replica":"a","pos":2}/);
  const report = await verdictOn(room, (recorder) => {
    for (const name of ["b", "c"]) recordYjs(new Y.Doc(), { room, name, recorder, send, start });
  });
  assert.equal(brief(report), "agree");
});

/** Gives the verdict on a room whose servers, two of which share a client id, go on editing, storing and loading. */
async function clashIn(room: string) {
  const lines = gunzipSync(readFileSync(new URL("../../test/clashes.jsonl.gz", import.meta.url))).toString().split("\n");
  return await verdictOn(room, (recorder) => {
    for (const line of lines) if (line.includes(`"room":"${room}"`)) recorder.write(line);
  });
}

test("a document stands in for no other whose tombstones lie elsewhere", async () => {
  const { culprit } = await clashIn("clash-15");
  assert.deepEqual([culprit?.id, culprit?.with], ["s1:6", "s3:1"]);
});

test("a clash on which Yjs throws in a replay is undecided, and the reducer isn't blamed", async () => {
  const { outcome, reason } = await clashIn("clash-7");
  assert.deepEqual([outcome, reason], ["refused", "undecided"]);
});

test("a check is logged whenever it is asked for, and a load of the save before it still takes the replica's place", async () => {
  const [room, send, positions] = ["asked", () => undefined, [] as unknown[]];
  const report = await verdictOn(room, (recorder) => {
    const [doc, next] = [new Y.Doc(), new Y.Doc()];
    const replica = recordYjs(doc, { room, name: "a", recorder, send });
    doc.getText("text").insert(0, "words");
    const start = replica.save();
    recorder.find({ room, replica: "a" })?.check();
    for (const { place } of [start, replica.save()]) positions.push(/"pos":(\d+)/.exec(place ?? "")?.[1]);
    replica.close();
    const peer = recordYjs(new Y.Doc(), { room, name: "c", recorder, send, start });
    recordYjs(next, { room, name: "b", recorder, send: peer.receive.bind(peer), start });
    next.getText("text").insert(0, "more ");
  });
  assert.deepEqual([positions, brief(report), (report as { behind?: unknown[] }).behind ?? []], [["2", "3"], "agree", []]);
});

test("a drift has healed once its replica is off the list of members", async () => {
  const room = "resynced";
  const { culprit } = await verdictOn(room, (recorder) => {
    const [a, b] = join(recorder, room, [1, 2]) as [Member, Member];
    const shape = { x: 1 };
    b.doc.getMap("map").set("shape", shape);
    settle([a, b]);
    shape.x = 2;
    b.replica.close();
    const again = recordYjs(new Y.Doc(), { room, name: "b2", recorder, send: () => undefined, start: a.replica.save() });
    for (const replica of [a.replica, again]) replica.setMembers(["a", "b2"]);
  });
  assert.deepEqual([culprit?.kind, (culprit as { healed?: boolean }).healed], ["drift", true]);
});

test("a document that was stored with no place may drift before its first event", async () => {
  const [room, old] = ["placeless", new Y.Doc()];
  old.getMap("map").set("shape", { x: 1 });
  const { culprit } = await verdictOn(room, (recorder) => {
    const [a, b] = [new Y.Doc(), new Y.Doc()];
    for (const [name, doc] of Object.entries({ a, b })) recordYjs(doc, { room, name, recorder, send: () => undefined, start: { state: Y.encodeStateAsUpdate(old) } });
    (b.getMap("map").get("shape") as { x: number }).x = 2;
    a.getMap("map").set("k", 1);
  });
  assert.deepEqual([culprit?.kind, culprit?.replica], ["drift", "b"]);
});

test("a document whose last check throws gets a gap, and the recorder closes the others", async () => {
  const report = await verdictOn("beside", (recorder) => {
    const shape: Record<string, unknown> = {};
    for (const [room, value] of [["cyclic", shape], ["beside", 1]] as const) {
      const members = join(recorder, room, [1, 2], { onError: () => undefined });
      members[0]?.doc.getMap("map").set("k", value);
      settle(members);
    }
    shape.view = { shape };
  });
  assert.deepEqual([brief(report), brief(bisect("cyclic", local("beside")))], ["agree", "refused gap"]);
});

test("the recorder closes a log that has only listed its members", async () => {
  const report = await verdictOn("unedited", (recorder) => {
    for (const { replica } of join(recorder, "unedited", [1, 2])) replica.setMembers(["a", "b"]);
  });
  assert.equal(brief(report), "agree");
});

test("the members are listed again when lines may have been lost", () => {
  const lines: string[] = [];
  const lossListeners = new Set<() => void>();
  join({ write: (line) => lines.push(line) > 0, lossListeners }, "room", [1])[0]?.replica.setMembers(["a", "c"]);
  lines.length = 0;
  for (const listener of lossListeners) listener();
  assert.match(lines.join(), /"members":\["a","c"\]/);
});

test("a log that opens during a backlog gets its snapshot, and a fault that a later write hides is named", async () => {
  const report = await verdictOn("backlog", (recorder) => {
    const backlog = mock.method(recorder, "canSpare", () => false);
    const members = join(recorder, "backlog", [1, 2]);
    const [a, b] = members as [Member, Member];
    a.doc.getText("text").insert(0, "hello");
    settle(members);
    backlog.mock.restore();
    b.doc.getMap("map").set("due", new Date(0));
    a.doc.getText("text").insert(0, "y");
    b.doc.getMap("map").set("due", 0);
    settle(members);
  });
  assert.deepEqual([brief(report), report.culprit?.id], ["split misapplied b", "b:1"]);
});

test("an edit that only spoils an emoji is a drift, and no fault of the next event", async () => {
  const report = await verdictOn("spoilt", (recorder) => {
    const members = join(recorder, "spoilt", [1, 2]);
    const [a, b] = members.map(({ doc }) => doc.getText("text")) as [Y.Text, Y.Text];
    a.insert(0, "hi \u{1F600}");
    settle(members);
    b.format(0, 4, { bold: null });
    a.insert(5, "!");
    settle(members);
  });
  assert.equal(brief(report), "split drift b");
});

test("an edit that spoils an emoji away from what it writes is the one that is named", async () => {
  const report = await verdictOn("spoilt beside", (recorder) => {
    const members = join(recorder, "spoilt beside", [1, 2]);
    const [a, b] = members as [Member, Member];
    a.doc.getText("text").insert(0, "hi \u{1F600}");
    settle(members);
    b.doc.transact(() => {
      b.doc.getText("text").format(0, 4, { bold: null });
      b.doc.getMap("map").set("k", 1);
    });
    settle(members);
    a.doc.getText("text").insert(5, "!");
    settle(members);
  });
  assert.deepEqual([brief(report), report.culprit?.id], ["split misapplied b", "b:1"]);
});

test("the last replica to leave may list no members", async () => {
  const report = await verdictOn("nobody", (recorder) => {
    const members = join(recorder, "nobody", [1, 2]);
    members[0]?.doc.getText("text").insert(0, "hello");
    settle(members);
    for (const [n, { replica }] of members.entries()) {
      replica.setMembers(n === 0 ? ["b"] : []);
      replica.close();
    }
  });
  assert.equal(brief(report), "agree");
});

const deletedClash = (room: string) =>
  verdictOn(room, (recorder) => {
    const members = join(recorder, room, [7, 7, 9]);
    const [a, b, c] = members.map(({ doc }) => doc.getText("text")) as [Y.Text, Y.Text, Y.Text];
    c.insert(0, "base");
    settle(members);
    for (const [at, letter] of [[4, "F"], [3, "A"], [0, "C"], [6, "C"]] as const) a.insert(at, letter);
    b.insert(2, "G");
    for (const at of [1, 2, 1]) b.delete(at, 1);
    settle(members);
  });

test("a shared client id gets no replica blamed, though the clashing text is deleted", async () => {
  assert.match(brief(await deletedClash("deleted clash")), /^split (drift|order)$/);
});

test("it is a split of order", openBug("deleted-clash-of-a-client-id-is-called-a-drift"), async () => {
  assert.equal(brief(await deletedClash("deleted clash's kind")), "split order");
});
