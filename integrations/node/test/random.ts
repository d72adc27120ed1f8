// Seeded numbers, and orders of events.

/** Gives numbers below a bound. */
export type Random = (bound: number) => number;

export function randomFrom(seed: number): Random {
  seed = Math.imul(seed, 0x9e3779b1);
  return (bound) => Math.floor(((seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) / 2 ** 32) * bound);
}

interface Caused {
  id: string;
  parents: string[];
}

/** Gives an order in which each event follows its parents. */
export function causalOrder<Each extends Caused>(events: Each[], random: Random): Each[] {
  const order: Each[] = [];
  while (order.length < events.length) {
    const ready = events.filter((event) => !order.includes(event) && event.parents.every((parent) => order.some(({ id }) => id === parent)));
    order.push(ready[random(ready.length)] as Each);
  }
  return order;
}

/** Gives each set of events that has all their parents. Those must come first. */
export function cutsOf(events: Caused[]): Set<string>[] {
  const cuts = [new Set<string>()];
  for (const { id, parents } of events) cuts.push(...cuts.filter((cut) => parents.every((parent) => cut.has(parent))).map((cut) => new Set([...cut, id])));
  return cuts;
}
