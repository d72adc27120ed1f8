// All that ties ShareDB to splitpoint. An event is an operation as committed, and a key is a top-level field.
import type { EventEmitter } from "node:events";
import type { Doc } from "sharedb/lib/client/index.js";
import { Log, type Recorder, type Reducer } from "splitpoint-node";
import { json0, type Op, type Shop } from "./stock.js";

const keysOf = (op: Op) => op.map(({ p }) => String(p[0]));

// Any other root is one field, since an insertion into a list moves all that follows it.
const hasFields = (root: unknown) => root === undefined || (typeof root === "object" && !Array.isArray(root));
const fieldsOf = (root: unknown) => (hasFields(root) ? ((root ?? {}) as Shop) : { root });

/** Records a loaded document that only follows. Submit through another connection, since ShareDB applies those early. */
export function recordDoc(recorder: Recorder, doc: Doc<Shop>, replica: string, build?: string): Log {
  const here = () => ({ cut: { v: doc.version ?? 0 } });
  const data = () => fieldsOf(doc.data);
  let earlier: Shop | undefined;
  const log = new Log(recorder, { room: `${doc.collection}/${doc.id}`, replica, build, state: () => earlier ?? data(), start: here() });
  const begin = (op: Op) => log.begin({ id: `v:${here().cut.v}`, payload: op }, keysOf(op));

  // A creation, a deletion and a new root each take a version. They are recorded as an operation on every field.
  const replaced = (old: Shop) => {
    const removals = Object.keys(old).sort().map((key) => ({ p: [key], od: null }));
    const insertions = Object.keys(data()).sort().map((key) => ({ p: [key], oi: data()[key] }));
    earlier = old;
    log.check();
    const applied = begin([...removals, ...insertions]);
    earlier = undefined;
    applied();
  };

  let batch: { parts: number; applied: () => void } | undefined; // one that throws never ends
  doc.on("before op batch", (op: Op) => {
    const replacesRoot = op.some(({ p }) => p.length === 0);
    const onFields = hasFields(doc.data) ? op : op.map((part) => ({ ...part, p: ["root", ...part.p] }));
    batch = { parts: op.length, applied: replacesRoot ? replaced.bind(null, structuredClone(data())) : begin(onFields) };
  });
  // These go first, since what the application's listeners do is no part of the event.
  const emitter = doc as unknown as EventEmitter;
  emitter.prependListener("op", (parts: Op) => {
    if (batch && (batch.parts -= parts.length) === 0) batch.applied();
  });
  emitter.prependListener("create", () => { replaced({}); });
  emitter.prependListener("del", (old: unknown) => { replaced(fieldsOf(old)); });
  emitter.prependListener("load", () => { log.restore(here()); });
  return log;
}

// A record doesn't tell a null field from an absent one, and only the first can be operated on.
export const replay: Reducer<Op> = ({ payload }, state) => {
  const after = json0.apply(Object.fromEntries(keysOf(payload).map((key) => [key, state.get(key) ?? null])), payload);
  for (const key of keysOf(payload)) state.set(key, after[key]);
};
