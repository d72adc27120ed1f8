import { fromText, toText, type Document } from "./document.js";
import type { Sink } from "./recorder.js";

/** An update in the envelope that replicas exchange. It is plain JSON. */
export interface Event {
  /** The replica that wrote the update, and its number there, from 1. */
  origin: string;
  seq: number;
  /** The ids (`origin:seq`) of the newest events that the writer had applied. */
  parents: string[];
  /** The library's update, in base64. */
  update: string;
}

export interface ReplicaOptions {
  room: string;
  /** Names the log and the events written here. It must be new to the room. */
  name: string;
  recorder: Sink;
  /** Takes each event written here. Deliver it to every other replica's `receive`, in any order, at least once. */
  send: (event: Event) => void;
}

/** A snapshot is taken once the lines since the last one outweigh it, and no sooner than this. */
const minBytesBetweenSnapshots = 16 << 10;

const idOf = (event: Event): string => `${event.origin}:${event.seq}`;

/** Records one document: numbers its updates, applies others' in causal order, and writes a line for each. */
export class Replica {
  readonly #document: Document;
  readonly #options: ReplicaOptions;
  readonly #appliedThrough = new Map<string, number>();
  readonly #heads = new Set<string>();
  readonly #waitingFor = new Map<string, Event[]>();
  readonly #arrived: Event[] = [];
  #applying = false;
  #pos = 0;
  #hash = "";
  /** The document after the last event, while a snapshot is due. A local edit gives no notice to take it later. */
  #snapshot: string | undefined;
  #bytesUntilSnapshot = 0;

  constructor(document: Document, options: ReplicaOptions) {
    this.#document = document;
    this.#options = options;
    this.#takeSnapshot();
    document.onLocalUpdate((update) => {
      const seq = (this.#appliedThrough.get(options.name) ?? 0) + 1;
      const event = { origin: options.name, seq, parents: [...this.#heads], update: toText(update) };
      this.#record(event);
      options.send(event);
    });
  }

  /**
   * Applies an event once its parents have been applied, and ignores a repeat.
   * Call it outside the document's transactions and observers.
   */
  receive(event: Event): void {
    this.#arrived.push(event);
    if (this.#applying) return;
    this.#applying = true;
    try {
      for (let next; (next = this.#arrived.pop()); ) this.#applyOrHold(next);
    } finally {
      this.#applying = false;
    }
  }

  // An early update is held whole, because a library would apply a part of it.
  #applyOrHold(event: Event): void {
    if (this.#has(idOf(event))) return;
    const lacking = event.parents.find((parent) => !this.#has(parent));
    if (lacking !== undefined) {
      this.#waitingFor.set(lacking, [...(this.#waitingFor.get(lacking) ?? []), event]);
      return;
    }
    this.#document.apply(fromText(event.update), () => {
      this.#record(event);
      this.#arrived.push(...(this.#waitingFor.get(idOf(event)) ?? []));
      this.#waitingFor.delete(idOf(event));
    });
  }

  #has(id: string): boolean {
    const colon = id.lastIndexOf(":");
    return Number(id.slice(colon + 1)) <= (this.#appliedThrough.get(id.slice(0, colon)) ?? 0);
  }

  #record(event: Event): void {
    this.#appliedThrough.set(event.origin, event.seq);
    for (const parent of event.parents) this.#heads.delete(parent);
    this.#heads.add(idOf(event));

    const whole = { before: this.#hash, after: this.#document.hash(), state: this.#snapshot };
    const line = JSON.stringify({
      room: this.#options.room,
      replica: this.#options.name,
      pos: ++this.#pos,
      id: idOf(event),
      parents: event.parents,
      payload: event.update,
      reducer: this.#document.build,
      whole,
    });
    const written = this.#options.recorder.write(line);
    this.#bytesUntilSnapshot -= line.length - (this.#snapshot?.length ?? 0);
    this.#hash = whole.after;
    this.#snapshot = undefined;
    if (written && this.#bytesUntilSnapshot <= 0) this.#takeSnapshot();
  }

  #takeSnapshot(): void {
    this.#snapshot = toText(this.#document.save());
    this.#hash = this.#document.hash();
    this.#bytesUntilSnapshot = Math.max(this.#snapshot.length, minBytesBetweenSnapshots);
  }
}
