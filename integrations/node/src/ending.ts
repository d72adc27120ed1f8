/** As Redux has it: gives the next state, and changes neither argument. */
export type ImmutableReducer<Tree, Action> = (state: Tree, action: Action) => Tree;

export type AnyReducer = ImmutableReducer<unknown, unknown>;

/** How a run of one ended. If it threw, the next state is the one that it was given. */
export interface Ending {
  next: unknown;
  thrown?: { error: unknown };
}

export function endingOf(reducer: AnyReducer, state: unknown, action: unknown): Ending {
  try {
    return { next: reducer(state, action) };
  } catch (error) {
    return { next: state, thrown: { error } };
  }
}
