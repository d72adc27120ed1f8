// Stored records of v0.7 have these marks. Never change what they mean.
import assert from "node:assert/strict";
import { PassThrough, Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { hiddenWord, instanceAt, logInstanceAt, plainKeysWord, textsAt, wordAt } from "../src/form.js";
import { serveImmutableReducer, serveReducer, type Reducer } from "../src/index.js";

function describe(value: unknown): string {
  if (value instanceof Date) return "date";
  if (typeof value !== "object" || value === null) return typeof value;
  return `${Object.getPrototypeOf(value) ? "" : "bare "}{${Object.entries(value).map(([name, inner]) => `${name}:${describe(inner)}`).join(" ")}}`;
}

const look: Reducer = ({ payload }, state) => {
  const k = state.get("k") as Record<string, unknown>;
  state.set("saw", `${describe(payload)} ${describe(k)}${k.x !== undefined && k.x === k.y ? " twice" : ""}`);
};

async function afterOf(request: object, serve: (input: Readable, output: PassThrough) => Promise<void>): Promise<Record<string, unknown>> {
  const output = new PassThrough();
  const [answer] = await Promise.all([text(output), serve(Readable.from([JSON.stringify({ id: "u:1", ...request })]), output)]);
  return (JSON.parse(answer) as { after: Record<string, unknown> }).after;
}

const at = "1970-01-01T00:00:00.000Z";

for (const [build, payload, k, saw] of [
  ["(in order 1q9hvig:1.0)", 1, { a: 2, b: 1 }, "number {b:number a:number}"],
  ["(in order 1k2bw4i+Z29uZQ)", 1, { a: 1 }, "number {a:number gone:undefined}"],
  ["(in order =)", 1, { x: { n: 1 }, y: { n: 1 } }, "number {x:{n:number} y:{n:number}} twice"],
  ["(in order #1a2iio0) (with dates)", 1, { at }, "number {at:date}"],
  ["(in order %1a2iio0) (with dates)", { at }, {}, "{at:date} {}"],
  ["(in order @ ~nteff2) (with classes)", 1, { m: {} }, "number {m:bare {}}"],
] as const) {
  test(`a stored event with ${build} is replayed as it was applied`, async () => {
    assert.equal((await afterOf({ build, payload, before: { k, saw: null } }, (input, output) => serveReducer(look, input, output))).saw, saw);
  });
}

test("a stored event has an immutable state's upper fields in their order", async () => {
  const names = (state: object) => ({ ...state, a: { saw: Object.keys(state).join() } });
  const after = await afterOf({ build: "(in order /1.0)", payload: 1, before: { a: {}, z: {} } }, (input, output) => serveImmutableReducer(names, ["a", "z"], input, output));
  assert.deepEqual(after.a, { saw: "z,a" });
});

test("the words that only cast or lift a doubt are spelt as stored", () => {
  assert.deepEqual([instanceAt("at"), logInstanceAt("", "at"), logInstanceAt({ a: 1 }, ""), textsAt("at"), plainKeysWord(3), wordAt(hiddenWord, "at")], ["@1a2iio0", "&@1a2iio0", "&1k2bw4i", "$1a2iio0", "!3", "^1a2iio0"]);
});
