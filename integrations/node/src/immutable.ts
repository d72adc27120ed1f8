import { Changes } from "./changes.js";
import { isSameJSON, toJSON } from "./json.js";
import { allKey, Layout } from "./layout.js";
import { Log, type LogOptions } from "./log.js";
import type { Recorder } from "./recorder.js";
import { rehearse, type ImmutableReducer, type Outcome } from "./rehearsal.js";
import { View, type Event, type TrackedState } from "./state.js";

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
}

/** A log for a state that each event replaces, as under Redux or Immer. */
export class ImmutableLog<Tree> extends Log {
  readonly #view: TreeView<Tree>;
  readonly #changes: Changes;

  /** It throws if `keys` is malformed. */
  constructor(recorder: Recorder, options: ImmutableLogOptions<Tree>) {
    const view = new TreeView(new Layout(options.keys), options.state);
    super(recorder, { ...options, isImmutable: true, state: () => view, ownHash: () => options.ownHash?.(view.tree) });
    this.#view = view;
    this.#changes = new Changes(view.layout);
  }

  /**
   * Gives `reducer(state, event.payload)`, and records the event. It throws only what that does.
   * The reducer is first tried on copies of a few keys, so it must have no side effects.
   */
  reduce<Action>(state: Tree, event: Event<Action>, reducer: ImmutableReducer<Tree, Action>): Tree {
    const view = this.#view;
    const outer = view.during;
    let next = state;
    view.during = { tree: state };
    try {
      this.track(event, (tracked) => {
        const outcome = orGap(tracked, () => this.#rehearse(tracked, reducer as ImmutableReducer<unknown, unknown>, event.payload));
        let isExplained = false;
        try {
          next = reducer(state, event.payload);
          view.during = { tree: next };
          isExplained = orGap(tracked, () => outcome && this.#explains(outcome, tracked, state)) ?? false;
        } finally {
          if (!isExplained) orGap(tracked, () => { this.#readAll(tracked, state); });
        }
      });
    } finally {
      view.during = outer;
    }
    return next;
  }

  /** It comes before the real run, in which a faulty reducer may change those values in place. */
  #rehearse(tracked: TrackedState<unknown>, reducer: ImmutableReducer<unknown, unknown>, payload: unknown): Outcome | undefined {
    const supply = { has: (key: string) => this.#view.get(key) !== undefined, read: (key: string) => tracked.getJSON(key) };
    const outcome = rehearse(this.#view.layout, supply, reducer, toJSON(payload));
    if (!outcome) this.#readAll(tracked, this.#view.tree);
    return outcome;
  }

  /** Reports whether the real run, from an earlier tree to the present one, did just what its rehearsal did. */
  #explains(outcome: Outcome, tracked: TrackedState<unknown>, before: Tree): boolean {
    for (const [key, json] of outcome) if (!isSameJSON(json, tracked.finalJSON(key) ?? "null")) return false;
    return this.#changes.areAllIn(outcome, before, this.#view.tree);
  }

  /** Reads all the keys of an earlier tree, and notes those that the present one adds. */
  #readAll(tracked: TrackedState<unknown>, before: Tree): void {
    const view = this.#view;
    const now = view.during;
    view.during = { tree: before };
    try {
      if (!tracked.hasTouched(allKey)) for (const [key] of view.entries()) tracked.get(key);
    } finally {
      view.during = now;
    }
    tracked.get(allKey);
    for (const [key] of view.entries()) tracked.noteAbsent(key);
  }
}

function orGap<Result>(tracked: TrackedState<unknown>, step: () => Result): Result | undefined {
  try {
    return step();
  } catch (thrown) {
    tracked.fail(thrown);
    return undefined;
  }
}

/** Gives the state that has these values by key, as `splitpoint state` and `rebuild` print them. */
export const stateFromKeys = (keys: readonly string[], values: Record<string, unknown>): unknown => new Layout(keys).treeOf(values);
