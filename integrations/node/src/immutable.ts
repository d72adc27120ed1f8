import { isAlike } from "./alike.js";
import { Patience } from "./bounded.js";
import { Copier } from "./copies.js";
import { endingOf, type AnyReducer, type Ending, type ImmutableReducer } from "./ending.js";
import { trunkWord } from "./form.js";
import { ImmutableReplay } from "./immutable-replay.js";
import { isOrdinary, toJSON } from "./json.js";
import { hasNull, isNullMember, Layout, restKey, wholeKey, type Branch, type Part } from "./layout.js";
import { Log, type LogOptions } from "./log.js";
import type { Recorder } from "./recorder.js";
import { View, type Event, type TrackedState } from "./state.js";
import { Trial } from "./trial.js";

export interface ImmutableLogOptions<Tree> extends Omit<LogOptions, "state" | "ownHash"> {
  /** Gives the state that the replica holds. It isn't called during `reduce`. */
  state: () => Tree;
  /** As for a `Log`, but is given the state. */
  ownHash?: (state: Tree) => string | undefined;
  /**
   * The paths at which the state is cut into keys, such as `["cards.*", "columns"]`. A last `*` makes each member of an
   * object a key. Each path must always lead to an object or a list. All else is one key, which every event has.
   */
  keys: readonly string[];
}

/** The replica's tree, or during an event the one that is being recorded. */
class TreeView<Tree> extends View {
  during: { tree: Tree } | undefined;

  constructor(
    readonly layout: Layout,
    readonly held: () => Tree,
  ) {
    super();
  }

  get tree(): Tree {
    return this.during ? this.during.tree : this.held();
  }

  get(key: string): unknown {
    return this.layout.get(this.tree, key);
  }

  entries(): [string, unknown][] {
    return this.layout.entries(this.tree);
  }

  group(values: Branch): unknown[] {
    return this.layout.group(values);
  }
}

/** A log for a state that each event replaces, as under Redux or Immer. */
export class ImmutableLog<Tree> extends Log {
  readonly #view: TreeView<Tree>;
  readonly #patience = new Patience();

  /** It throws if `keys` is malformed. */
  constructor(recorder: Recorder, options: ImmutableLogOptions<Tree>) {
    const view = new TreeView(new Layout(options.keys), options.state);
    super(recorder, { ...options, isImmutable: true, state: () => view, ownHash: () => options.ownHash?.(view.tree) });
    this.#view = view;
  }

  /**
   * Gives `reducer(state, event.payload)`, and records the event. It throws only what that does.
   * The reducer runs once before that, to show what it reads, so it must have no side effects.
   */
  reduce<Action>(state: Tree, event: Event<Action>, reducer: ImmutableReducer<Tree, Action>): Tree {
    const view = this.#view;
    const outer = view.during;
    let next = state;
    view.during = { tree: state };
    try {
      this.track(event, (tracked) => {
        const listing = new Listing(view, tracked, state, reducer as AnyReducer, event.payload, this.#patience);
        orGap(tracked, () => { listing.begin(); });
        const ending = endingOf(reducer as AnyReducer, state, event.payload);
        orGap(tracked, () => { listing.end(ending); });
        view.during = { tree: (next = ending.next as Tree) };
        if (ending.thrown) throw ending.thrown.error;
      });
    } finally {
      view.during = outer;
    }
    return next;
  }
}

function orGap(tracked: TrackedState<unknown>, step: () => void): void {
  try {
    step();
  } catch (thrown) {
    tracked.fail(thrown);
  }
}

/** Lists an event's keys. The view has the earlier tree meanwhile. */
class Listing {
  /** The parts that are listed as a whole. */
  readonly #whole = new Set<Part>();
  #trial: Trial | undefined;
  /** A collection in which the event may have met a null member. */
  #withNull: Part | undefined;
  readonly #began = performance.now();

  constructor(
    readonly view: TreeView<unknown>,
    readonly tracked: TrackedState<unknown>,
    readonly state: unknown,
    readonly reducer: AnyReducer,
    readonly action: unknown,
    readonly patience: Patience,
  ) {}

  /** It comes before the real run, in which a faulty reducer may change those values in place. */
  begin(): void {
    const { view: { layout }, tracked, state } = this;
    if (layout.rest(state) !== undefined) tracked.get(restKey);
    const places = layout.placesIn(state);
    if (places) tracked.disguised.note(trunkWord + places.join("."));
    try {
      this.#trial = new Trial(layout, state, this.reducer, this.action);
    } catch {
      // With no trial, all is listed.
    }
    for (const part of this.#trial?.parts ?? layout.parts) this.#list(part);
    for (const [part, names] of this.#trial?.members ?? []) {
      tracked.disguised.instances ||= !isOrdinary(layout.at(state, part));
      for (const name of names) tracked.get(part.name + name);
      if ([...names].some((name) => isNullMember(layout.at(state, part), name))) this.#withNull = part;
    }
  }

  end(ending: Ending): void {
    const { view: { layout }, tracked } = this;
    for (const part of this.#trial?.foretells(ending) ? this.#trial.parts : layout.parts) {
      this.#list(part);
      if (part.isCollection) for (const name of Object.keys(layout.at(ending.next, part))) tracked.noteAbsent(part.name + name);
    }
    if (layout.rest(ending.next) !== undefined) tracked.noteAbsent(restKey);
    if (this.#withNull) this.#demandNullsBeAbsent(this.#withNull, ending);
  }

  #list(part: Part): void {
    if (this.#whole.has(part)) return;
    this.#whole.add(part);
    this.tracked.get(wholeKey(part));
    if (!part.isCollection) return;
    const members = this.view.layout.at(this.state, part);
    for (const [name, value] of Object.entries(members)) this.tracked.listLast(part.name + name, value);
    this.tracked.disguised.instances ||= !isOrdinary(members);
    if (hasNull(members)) this.#withNull = part;
  }

  /** A record can't tell a null member from none, so the event must come out the same without it. */
  #demandNullsBeAbsent(part: Part, { next, thrown }: Ending): void {
    const { view: { layout }, tracked, reducer } = this;
    tracked.metNulls = true;
    const payload = toJSON(this.action);
    const replay = new ImmutableReplay(layout, reducer, JSON.parse(payload), JSON.parse(tracked.before()) as Branch, tracked.disguised.form);
    const after = new Map(tracked.keys().map((key) => [key, toJSON(layout.get(next, key))]));
    // The record has a date or an instance as its JSON, on which a replay may fail for that reason alone.
    const endsAlike = () => replay.endAlike({ after, thrown }, replay.run()) || ((tracked.disguised.dates || tracked.disguised.instances) && this.#endsAlikeOnOwnValues({ next, thrown }));
    const ended = this.patience.run(performance.now() - this.#began, endsAlike);
    if (ended?.result) return;
    const why = ended ? "the event can't be replayed" : "the room's events take too long to replay";
    throw new Error(`${why} without the null members of ${JSON.stringify(`${part.name}*`)}, which a record has as absent: delete them, or use false`);
  }

  /** Runs the reducer on a copy of the replica's own state, less its null members. */
  #endsAlikeOnOwnValues({ next, thrown }: Ending): boolean {
    if (!this.tracked.isUnchanged()) return false; // it was changed in place
    const [{ layout }, copier] = [this.view, new Copier(true)];
    let copies: unknown[];
    try {
      copies = [copier.copy(layout.withoutNulls(this.state)), copier.copy(this.action)];
    } catch {
      return false;
    }
    const ending = endingOf(this.reducer, copies[0], copies[1]);
    return !thrown === !ending.thrown && isAlike(layout.withoutNulls(next), layout.withoutNulls(ending.next));
  }
}

/** Gives the state that has these values by key, as `splitpoint state` and `rebuild` print them. */
export const stateFromKeys = (keys: readonly string[], values: Record<string, unknown>): unknown => new Layout(keys).treeOf(values);
