import { isName } from "./limits.js";

/** A set of events, as a restore or a check gives it. */
export interface CutFields {
  /** Each origin's last event. */
  cut: Record<string, number>;
  /** The ranges of earlier ones that are lacking, such as `[["a:3", "a:5"]]`. */
  except?: [string, string][];
}

interface Hole {
  origin: string;
  first: number;
  last: number;
}

/** The most that a history line takes. */
const maxHolesInLine = 1000;

/** Bounds the memory of a replica whose origins skip numbers all the time. */
const maxHoles = 100_000;

/** The events that a replica has applied. */
export class Cut {
  readonly #tops: Map<string, number>;
  readonly #holes: Hole[];

  constructor({ cut, except = [] }: CutFields) {
    this.#tops = new Map(Object.entries(cut));
    this.#holes = except.map(([first, last]) => ({ origin: parseId(first).origin, first: parseId(first).seq, last: parseId(last).seq }));
  }

  get fitsLine(): boolean {
    return this.#holes.length <= maxHolesInLine;
  }

  has({ origin, seq }: { origin: string; seq: number }): boolean {
    return seq <= (this.#tops.get(origin) ?? 0) && !this.#holeAt(origin, seq);
  }

  /** If it throws, the cut is no longer known. */
  add(id: string): void {
    const { origin, seq } = parseId(id);
    const top = this.#tops.get(origin) ?? 0;
    if (seq > top + 1) this.#holes.push({ origin, first: top + 1, last: seq - 1 });
    if (seq > top) this.#tops.set(origin, seq);
    else this.#fill(origin, seq);
    if (this.#holes.length > maxHoles) throw new Error(`its events' numbers have over ${maxHoles} holes`);
  }

  fields(): CutFields {
    const except = this.#holes.map(({ origin, first, last }): [string, string] => [`${origin}:${first}`, `${origin}:${last}`]);
    return { cut: Object.fromEntries(this.#tops), except };
  }

  #holeAt(origin: string, seq: number): Hole | undefined {
    return this.#holes.find((h) => h.origin === origin && h.first <= seq && seq <= h.last);
  }

  #fill(origin: string, seq: number): void {
    const hole = this.#holeAt(origin, seq);
    if (!hole) return;
    const rest = [
      { ...hole, last: seq - 1 },
      { ...hole, first: seq + 1 },
    ];
    this.#holes.splice(this.#holes.indexOf(hole), 1, ...rest.filter((h) => h.first <= h.last));
  }
}

export function parseId(id: string): { origin: string; seq: number } {
  const colon = id.lastIndexOf(":");
  const seq = Number(id.slice(colon + 1));
  if (colon < 1 || !isName(id.slice(0, colon)) || !Number.isSafeInteger(seq) || seq < 1) throw new Error(`the id ${JSON.stringify(id)} isn't "origin:seq", with seq from 1`);
  return { origin: id.slice(0, colon), seq };
}
