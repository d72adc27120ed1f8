// The application's own rule: a json0 subtype for a stock, which never falls below zero.
import ShareDB from "sharedb";

export type Shop = Record<string, unknown>;

/** A json0 operation. Each part changes what lies at the path `p`. */
export type Op = { p: (string | number)[] }[];

interface Json0 {
  apply(data: Shop, op: Op): Shop;
  registerSubtype(subtype: object): void;
}

export const json0 = ShareDB.types.map.json0 as unknown as Json0;

json0.registerSubtype({
  name: "stock",
  apply: (stock: number, change: number) => Math.max(0, stock + change),
  transform: (change: number) => change,
});
