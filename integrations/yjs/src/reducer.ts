import type { Readable, Writable } from "node:stream";
import { serveLines } from "splitpoint-node";
import { fromText, toText, type Document, type Library } from "./document.js";

/** What the debugger asks: one event with the whole state before it, or something of a document that it has had loaded. */
export type Request = { build?: string } & (
  | { payload: string; before: { "*"?: string | null; view?: null } }
  | ({ handle: number } & ({ load: string | null } | { events: { payload: string }[] } | { save: true } | { drop: true }))
);

export type Answer = { after: { "*"?: string; hash?: string; hashes?: string[]; own_hashes?: string[]; view?: unknown }; holds?: true } | { rejected: string };

/** Replays events for the debugger. */
export class Reducer {
  readonly #library: Library;
  readonly #held = new Map<number, Document>();

  constructor(library: Library) {
    this.#library = library;
  }

  answer(request: Request): Answer {
    if ("before" in request) {
      const document = this.#load(request.before["*"], request.build);
      if ("view" in request.before) return { after: { view: document.view?.() }, holds: true };
      const answer = apply(document, [request]);
      return "after" in answer ? { after: { "*": toText(document.save()), hash: document.hash() }, holds: true } : answer;
    }
    if ("load" in request) this.#held.set(request.handle, this.#load(request.load, request.build));
    const document = this.#held.get(request.handle);
    if (!document) throw new Error(`no document has the handle ${request.handle}`);
    if ("events" in request) return apply(document, request.events);
    if ("save" in request) return { after: { "*": toText(document.save()) } };
    if ("drop" in request) this.#held.delete(request.handle);
    return { after: {} };
  }

  #load(saved: string | null | undefined, build?: string): Document {
    return this.#library.load(saved ? fromText(saved) : undefined, build);
  }

  /** Speaks the `--reducer-cmd` protocol until the input ends. */
  async serve(input: Readable, output: Writable): Promise<void> {
    await serveLines(input, output, (line) => JSON.stringify(this.answer(JSON.parse(line) as Request)));
  }
}

function apply(document: Document, events: { payload: string }[]): Answer {
  const hashes: string[] = [];
  const own: string[] = [];
  for (const { payload } of events) {
    try {
      document.apply(fromText(payload), () => undefined);
    } catch (error) {
      return { rejected: String(error) };
    }
    hashes.push(document.hash());
    if (document.ownHash) own.push(document.ownHash());
  }
  return { after: { hashes, own_hashes: document.ownHash && own } };
}
