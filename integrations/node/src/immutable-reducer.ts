import type { Readable, Writable } from "node:stream";
import { within } from "./bounded.js";
import { mayHoldComputed, needsClass } from "./classes.js";
import { Mixture, recordedMixture } from "./dates.js";
import type { AnyReducer, ImmutableReducer } from "./ending.js";
import { frozenWord, holdsWhereverUndefined, mayGoByLogsUndefined, twiceWord, type HasField } from "./form.js";
import { ImmutableReplay, type Outcome, type Reading, type Variation } from "./immutable-replay.js";
import { freezeValues } from "./inputs.js";
import { Layout, restKey, type Branch } from "./layout.js";
import { conversionsMark, datesMark, formIn, instancesMark, nullsMark, sharingMark } from "./marks.js";
import { confirmsNothing, deferral, guess, ownKeysOnly, Rejected, serveLines } from "./reducer.js";
import { Twins, withClonesApart } from "./sharing.js";
import { member } from "./state.js";

interface Request {
  payload: unknown;
  before: Branch;
  build?: string;
}

/** A replay gets only the JSON of what these stand for. */
const disguises = [instancesMark, conversionsMark, sharingMark];

/** Has `compare` and `rebuild` ask again, with the whole state. */
const unwatched = `,"unwatched":true`;

const unknown = `"after":{},"beyond":true${unwatched}`;

/** The debugger also tries values that no replica held together, on which a reducer may never end. */
const patienceMs = 5000;

/** Makes this process the `--reducer-cmd` for an `ImmutableLog` with these keys, until its input ends. The reducer must not print to standard output. */
export function serveImmutableReducer<Tree, Action>(reducer: ImmutableReducer<Tree, Action>, keys: readonly string[], input: Readable = process.stdin, output: Writable = process.stdout): Promise<void> {
  const layout = new Layout(keys);
  return serveLines(input, output, (line) => `{${within(patienceMs, () => answer(layout, reducer as AnyReducer, JSON.parse(line) as Request))?.result ?? unknown}}`);
}

function answer(layout: Layout, reducer: AnyReducer, { payload, before, build = "" }: Request): string {
  const form = formIn(build);
  const inReading = (reading: Reading) => new ImmutableReplay(layout, reducer, payload, before, form, reading);
  const replay = inReading({});
  const twins = new Twins(replay.inputs);
  const outcome = replay.run();
  const mixture = recordedMixture(form);
  const apart = mixture ? inReading({ mixture }).run() : outcome;
  const together = twins.isEmpty ? apart : withClonesApart(() => inReading({ mixture, twins }).run());
  const clonedTogether = !twins.isEmpty && form.includes(twiceWord) ? inReading({ mixture, twins }).run() : apart;
  const { result: likeliest } = twins.asRecorded(form, (some) => inReading({ mixture, twins: some }).run()) ?? { result: apart };
  if (!likeliest) return unknown;
  if (needsClass(form, Object.keys(before).length, (spy) => inReading({ spy }).run()?.thrown)) return confirmsNothing(before);
  const after = `{${Array.from(likeliest.after, ([key, json]) => `${JSON.stringify(key)}:${json}`).join()}}`;
  const goesByIdentity = ![apart, together, clonedTogether].every((other) => other === likeliest || replay.endAlike(likeliest, other));
  const endsAlikeIn = (other: string[], hasField: HasField) => replay.endAlike(outcome ?? likeliest, new ImmutableReplay(layout, reducer, payload, before, other, { hasField }).run());
  const ownKeys = ownKeysOnly(goesByIdentity || mayGoByLogsUndefined(form, endsAlikeIn));
  const asGuess = guess(after) + unwatched + deferral(likeliest.thrown?.error) + ownKeys;
  if (!outcome || goesByIdentity || (likeliest !== outcome && !replay.endAlike(outcome, likeliest))) return asGuess;
  // What passes for all of a collection may be only some of it in a rebuilt state, which may have a rest too.
  const mayLackKeys = layout.parts.some((part) => part.isCollection && replay.hasAll(part)) || !(Object.hasOwn(before, restKey) || layout.partOf(restKey));
  const reach = (mayLackKeys ? unwatched : `,"confined":true`) + ownKeys;
  const isDisguised = disguises.some((mark) => build.includes(mark)) || mayHoldComputed(form, Object.keys(before).length, () => replay.inputs);
  const goesByUndefined = () => !holdsWhereverUndefined(form, (hasField) => replay.endAlike(outcome, inReading({ hasField }).run()));
  const goesByFreezing = () => form.includes(frozenWord) && !replay.endAlike(outcome, inReading({ spy: freezeValues }).run());
  const others = variations(replay, outcome, build);
  const varies = (again: ImmutableReplay, ways: Variation[]) => ways.some((way) => !replay.endAlike(outcome, again.run(way)));
  const texts = new Mixture(() => false);
  const readsDate = () => build.includes(datesMark) && (varies(inReading({ mixture: texts }), [{}, ...others]) || texts.read.size > 0);
  if (isDisguised || goesByUndefined() || goesByFreezing() || varies(replay, others) || readsDate()) return asGuess;
  if (outcome.thrown?.error instanceof Rejected) return `${member("rejected", outcome.thrown.error.message)},"threw":true${deferral(outcome.thrown.error)}${reach}`;
  return `"after":${after},"beyond":false${outcome.thrown ? `,"threw":true` : ""}${reach}`;
}

/**
 * Gives the other ways in which the replica may have held these values. A record's order of members is only right for its own
 * values, so an outcome that goes by that order can confirm the record, and nothing else.
 */
function variations(replay: ImmutableReplay, { after }: Outcome, build: string): Variation[] {
  const found: Variation[] = build.includes(nullsMark) ? [{ hasNulls: true }] : [];
  const members = replay.mostMembers;
  found.push({ hasLists: true, reorder: (names) => names.toReversed() });
  // Five shuffles give all the other orders of three members. Few orders may round a sum otherwise, so that takes more.
  const mayBeRounded = [...after.values()].some((json) => /\d\.\d/.test(json));
  const shuffles = members < 3 ? 0 : members === 3 ? 5 : mayBeRounded ? 23 : 1;
  for (let nth = 1; nth <= shuffles; nth++) found.push({ reorder: (names) => shuffled(names, nth) });
  return found;
}

/** Gives the same order for the same number each time. The first 5 are all others of three names, and the first 23 of four. */
function shuffled(names: string[], nth: number): string[] {
  const order = [...names];
  for (let i = 1, digits = nth; i < order.length; digits = Math.floor(digits / ++i)) {
    if (i >= 4) digits = Math.imul(i + 1, Math.imul(nth, 0x9e3779b1)) >>> 8;
    const j = i - (digits % (i + 1));
    [order[i], order[j]] = [order[j] as string, order[i] as string];
  }
  return order;
}
