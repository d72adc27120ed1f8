const pageSize = 32;

/** A number for some of a client's clocks. Its memory follows those that have one, however high the clocks go. */
export class Clocks {
  /** A `Map` with an entry for each clock would be full at 16 million characters. */
  readonly #pages = new Map<number, number[]>();

  get(clock: number): number | undefined {
    const value = this.#pages.get(Math.floor(clock / pageSize))?.[clock % pageSize];
    return Number.isNaN(value) ? undefined : value;
  }

  set(clock: number, value: number): void {
    const index = Math.floor(clock / pageSize);
    let page = this.#pages.get(index);
    if (!page) this.#pages.set(index, (page = new Array<number>(pageSize).fill(NaN)));
    page[clock % pageSize] = value;
  }

  /** Forgets the numbers from one clock up to another, and reports each. */
  clear(from: number, to: number, cleared: (clock: number, value: number) => void): void {
    const [first, end] = [Math.floor(from / pageSize), Math.ceil(to / pageSize)];
    const indexes = end - first > this.#pages.size ? [...this.#pages.keys()] : Array.from({ length: end - first }, (_, i) => first + i);
    for (const index of indexes) {
      const page = this.#pages.get(index);
      if (!page || index < first || index >= end) continue;
      for (const [offset, value] of page.entries()) {
        const clock = index * pageSize + offset;
        if (clock < from || clock >= to || Number.isNaN(value)) continue;
        page[offset] = NaN;
        cleared(clock, value);
      }
      if (page.every(Number.isNaN)) this.#pages.delete(index);
    }
  }
}
