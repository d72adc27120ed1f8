import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { fromText, toText, type Document, type Library } from "./document.js";

/** What the debugger asks: a payload, and the whole state before it. */
export interface Request {
  payload: string;
  before: { "*"?: string | null };
}

export type Answer = { after: { "*": string; hash: string } } | { rejected: string };

/** Replays events for the debugger. */
export class Reducer {
  readonly #library: Library;
  /** A replay that goes on from the last answer needn't load it again. */
  #last: { state: string; document: Document } | undefined;

  constructor(library: Library) {
    this.#library = library;
  }

  answer({ payload, before }: Request): Answer {
    const last = this.#last;
    this.#last = undefined; // a failure leaves the document half changed
    const saved = before["*"];
    const document = last && last.state === saved ? last.document : this.#library.load(saved ? fromText(saved) : undefined);
    try {
      document.apply(fromText(payload), () => undefined);
    } catch (error) {
      return { rejected: String(error) };
    }
    const state = toText(document.save());
    this.#last = { state, document };
    return { after: { "*": state, hash: document.hash() } };
  }

  /** Speaks the `--reducer-cmd` protocol until the input ends. */
  async serve(input: Readable, output: Writable): Promise<void> {
    await pipeline(this.#answers(input), output);
  }

  async *#answers(input: Readable): AsyncGenerator<string> {
    for await (const line of createInterface({ input, crlfDelay: Infinity })) {
      yield JSON.stringify(this.answer(JSON.parse(line) as Request)) + "\n";
    }
  }
}
