// All that ties ShareDB to splitpoint. An event is an operation as committed, and a key is a top-level field.
import type { Doc } from "sharedb/lib/client/index.js";
import { Log, type Recorder, type Reducer } from "splitpoint-node";
import { json0, type Op, type Shop } from "./stock.js";

const keysOf = (op: Op) => op.map(({ p }) => String(p[0]));

/** Records a loaded document that only follows. Submit through another connection, since ShareDB applies those early. */
export function recordDoc(recorder: Recorder, doc: Doc<Shop>, replica: string, build?: string): Log {
  const here = () => ({ cut: { v: doc.version ?? 0 } });
  const log = new Log(recorder, { room: `${doc.collection}/${doc.id}`, replica, build, state: () => (doc.type ? doc.data : {}), start: here() });
  const replaced = () => { log.restore(here()); };
  doc.on("before op batch", (op: Op) => {
    const replacesRoot = op.some(({ p }) => p.length === 0);
    doc.once("op batch", replacesRoot ? replaced : log.begin({ id: `v:${here().cut.v}`, payload: op }, keysOf(op)));
  });
  doc.on("create", replaced).on("del", replaced).on("load", replaced);
  return log;
}

export const replay: Reducer<Op> = ({ payload }, state) => {
  const after = json0.apply(Object.fromEntries(keysOf(payload).map((key) => [key, state.get(key)])), payload);
  for (const key of keysOf(payload)) state.set(key, after[key]);
};
