/** What the program answers to an `open` line. */
export interface Opened {
  line: number;
  opened: boolean;
  why?: string;
}

/** Bounds the wait for a program that doesn't read. One that does answers within its `--registry-timeout`. */
const patienceMs = 30_000;

/** The loads that wait for their runs to be registered, and those that are and have yet to begin. */
export class Openings {
  readonly #awaited = new Map<number, (why?: string) => void>();
  readonly #opened = new Set<string>();

  /** Waits for the answer to a line. */
  await(name: string, line: number): Promise<void> {
    return new Promise((resolve, reject) => {
      const settle = (why?: string) => {
        clearTimeout(timer);
        this.#awaited.delete(line);
        if (why === undefined) {
          this.#opened.add(name);
          resolve();
        } else {
          reject(new Error(`the log ${name} isn't open, so its room must not be loaded: ${why}`));
        }
      };
      const timer = setTimeout(settle, patienceMs, "splitpoint record doesn't answer");
      this.#awaited.set(line, settle);
    });
  }

  hear({ line, opened, why = "" }: Opened): void {
    this.#awaited.get(line)?.(opened ? undefined : why);
  }

  /** Reports whether a load that now begins or is given up was opened. */
  take(name: string): boolean {
    return this.#opened.delete(name);
  }

  failAll(why: string): void {
    for (const settle of this.#awaited.values()) settle(why);
  }
}
