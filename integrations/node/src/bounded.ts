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
