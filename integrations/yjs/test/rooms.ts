// Rooms of real Y.Doc replicas, for the tests.
import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { gunzipSync } from "node:zlib";
import * as Y from "yjs";
import { recordYjs, type Event, type Replica, type Sink, type YjsOptions } from "../src/index.js";

export interface Member {
  doc: Y.Doc;
  replica: Replica;
  /** Events on their way to this member. */
  inbox: Event[];
  written: Event[];
}

/** Members a, b, c... with the given Yjs client ids. The second keeps its garbage. */
export function join(recorder: Sink, room: string, clientIDs: number[], options: Partial<YjsOptions> = {}, docs: Y.Doc[] = []): Member[] {
  const members = clientIDs.map((clientID, i): Member => {
    const doc = docs[i] ?? new Y.Doc({ gc: i !== 1 });
    doc.clientID = clientID;
    doc.getText("text");
    const written: Event[] = [];
    const send = (event: Event) => {
      written.push(event);
      for (const other of members) if (other.doc !== doc) other.inbox.push(event);
    };
    return { doc, written, inbox: [], replica: recordYjs(doc, { room, name: String.fromCharCode(97 + i), recorder, send, ...options }) };
  });
  return members;
}

/** Delivers everything, including what the deliveries make Yjs write. */
export function settle(members: Member[]): void {
  while (members.some(({ inbox }) => inbox.length > 0)) {
    for (const { inbox, replica } of members) for (const event of inbox.splice(0)) replica.receive(event);
  }
}

/** Returns seeded integers below a bound. */
export function seeded(seed: number): (bound: number) => number {
  let state = seed;
  return (bound) => (state = (state * 48271) % 0x7fffffff) % bound;
}

/** Edits maps, lists and rich text concurrently, with deliveries late, repeated and out of order. */
export function editConcurrently(members: Member[], seed: number, edits: number): void {
  const below = seeded(seed);
  const editText = (text: Y.Text) => {
    const at = below(text.length + 1);
    const length = below(Math.min(8, text.length - at) + 1);
    const choice = below(4);
    if (choice === 0) text.delete(at, length);
    else if (choice === 1) text.format(at, length, { bold: below(2) ? true : null });
    else text.insert(at, below(9) ? "word " : "aéb", below(2) ? { italic: true } : {});
  };
  for (let step = 0; step < edits; step++) {
    const { doc, inbox, replica } = members[below(members.length)] as Member;
    const map = doc.getMap("map");
    const key = `k${below(6)}`;
    const nested = map.get(key);
    const choice = below(10);
    if (choice < 4) editText(doc.getText("text"));
    else if (choice < 7 && nested instanceof Y.Text) editText(nested);
    else if (choice < 7) map.set(key, below(2) ? new Y.Text("nested") : { step, tags: ["x", null] });
    else if (choice < 8) map.delete(key);
    else doc.getArray("list").insert(0, [step, "two", new Uint8Array([3])]);
    for (let n = below(6); n > 0 && inbox.length > 0; n--) {
      const pick = below(inbox.length);
      replica.receive(inbox[pick] as Event);
      if (below(10) > 0) inbox.splice(pick, 1);
    }
  }
  settle(members);
}

/** Two writers with one client id each make an edit before they hear of the other's. Returns the two events' ids. */
export function shareClientID(recorder: Sink, room: string): string[] {
  const members = join(recorder, room, [7, 7, 9]);
  const [a, b, c] = members as [Member, Member, Member];
  for (let i = 0; i < 200; i++) c.doc.getText("text").insert(i, "x");
  settle(members);
  a.doc.getMap("map").set("title", "from a");
  b.doc.getMap("map").set("title", "from b");
  settle(members);
  for (let i = 0; i < 200; i++) c.doc.getText("text").insert(i, "y");
  settle(members);
  assert.notEqual(a.doc.getMap("map").get("title"), b.doc.getMap("map").get("title"));
  return ["a:1", "b:1"];
}

const tracePath = new URL("../../../../../shared/traces/friendsforever.json.gz", import.meta.url);

export const skipTrace = !existsSync(tracePath) && "../shared/traces is absent";

interface Trace {
  endContent: string;
  txns: { agent: number; parents: number[]; patches: [number, number, string][] }[];
}

/** Has two replicas type the friendsforever trace, each edit on exactly the text that its author saw. */
export function typeFriendsForever(recorder: Sink, room: string): void {
  const trace = JSON.parse(gunzipSync(readFileSync(tracePath)).toString()) as Trace;
  const members = join(recorder, room, [1, 2]);
  const seen: number[][] = []; // for each edit, how many of each agent's edits it includes
  const delivered = [0, 0];
  for (const { agent, parents, patches } of trace.txns) {
    const { doc, inbox, replica } = members[agent] as Member;
    const counts = [0, 1].map((of) => Math.max(0, ...parents.map((p) => seen[p]?.[of] ?? 0)) + Number(of === agent));
    seen.push(counts);
    const theirs = counts[1 - agent] ?? 0;
    for (const event of inbox.splice(0, theirs - (delivered[agent] ?? 0))) replica.receive(event);
    delivered[agent] = theirs;
    doc.transact(() => {
      for (const [at, deleted, inserted] of patches) {
        doc.getText("text").delete(at, deleted);
        doc.getText("text").insert(at, inserted);
      }
    });
  }
  settle(members);
  for (const { doc } of members) assert.equal(doc.getText("text").toJSON(), trace.endContent);
}

export const faults = ["healthy", "misapplied", "order"] as const;

/**
 * Has three replicas edit one text at once, each lacking up to `lag` of the others' events.
 * A fault comes a tenth of the way in. Returns the ids of the events at fault.
 */
export function typeLargeDocument(recorder: Sink, room: string, shape: { bytes: number; edits: number; lag: number; fault: (typeof faults)[number] }): string[] {
  const below = seeded(1);
  const members = join(recorder, room, [1, 2, 3]);
  const [a, b] = members as [Member, Member];
  for (let at = 0; at < shape.bytes; at += 1000) a.doc.getText("text").insert(below(at + 1), "some words".repeat(100));
  settle(members);
  const planted: string[] = [];
  const plant = ({ doc, written }: Member, value: unknown, clientID = doc.clientID) => {
    const own = doc.clientID;
    doc.clientID = clientID;
    doc.getMap("map").set("title", value);
    doc.clientID = own;
    planted.push(`${written[0]?.origin ?? ""}:${written.length}`);
  };
  for (let edit = 0; edit < shape.edits; edit++) {
    if (edit === shape.edits / 10 && shape.fault === "misapplied") plant(a, new Date(0));
    if (edit === shape.edits / 10 && shape.fault === "order") for (const member of [a, b]) plant(member, `from ${planted.length}`, 7);
    const text = (members[below(3)] as Member).doc.getText("text");
    if (below(5) === 0) text.delete(below(text.length - 3), 3);
    else text.insert(below(text.length), "word ");
    for (const { inbox, replica } of members) for (const event of inbox.splice(0, inbox.length - below(shape.lag + 1))) replica.receive(event);
  }
  settle(members);
  return planted;
}
