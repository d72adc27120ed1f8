import { createContext, Script, type Context } from "node:vm";

const call = new Script("run()");
let context: Context | undefined;

/** Gives what a function does, or nothing if it had to be stopped. Code that is given a state which it can't have had may never end. */
export function within<Result>(timeoutMs: number, run: () => Result): { result: Result } | undefined {
  context ??= createContext();
  context.run = run;
  try {
    return { result: call.runInContext(context, { timeout: timeoutMs }) as Result };
  } catch (thrown) {
    if ((thrown as { code?: unknown } | undefined)?.code === "ERR_SCRIPT_EXECUTION_TIMEOUT") return undefined;
    throw thrown;
  } finally {
    context.run = undefined;
  }
}

const [maxStops, restMs] = [3, 60_000];

/**
 * Bounds one log's runs of its host's reducer. To stop one runs none of its `finally` blocks, so a run that is only slow must be
 * left to end. One stop may be for a pause of the process. After a few in a row, each is followed by a rest.
 */
export class Patience {
  #stops = 0;
  #restsUntil = 0;

  /** Gives nothing if the run was stopped, or wasn't tried. It is told how long like runs have just taken. */
  run<Result>(likeMs: number, run: () => Result): { result: Result } | undefined {
    if (performance.now() < this.#restsUntil) return undefined;
    const ended = within(Math.ceil(1000 + 10 * likeMs), run);
    this.#stops = ended ? 0 : this.#stops + 1;
    if (this.#stops >= maxStops) this.#restsUntil = performance.now() + restMs;
    return ended;
  }
}
