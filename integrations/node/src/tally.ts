import { randomUUID } from "node:crypto";
import { closeSync, openSync, readSync, unlinkSync, writeSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

const digits = 16;

/** A file that says which of a program's lines last opened a log. If we die before that is read, nothing else tells of the run. */
export class Tally {
  readonly path = join(process.platform === "linux" ? "/dev/shm" : tmpdir(), `splitpoint-tally-${randomUUID()}`);
  #fd: number | undefined;

  /** The program ends the former tally once this one counts in its place. */
  constructor(line: number, former?: Tally) {
    try {
      this.#fd = openSync(this.path, "wx+", 0o600);
      writeSync(this.#fd, String(line).padStart(digits, "0") + "0".repeat(digits) + (former ? former.#spool() : ""));
    } catch {
      this.close(); // the program then assumes the worst
    }
  }

  /** Gives what the program that took the file has added, to name its spool. */
  #spool(): string {
    const name = Buffer.alloc(64);
    return this.#fd === undefined ? "" : name.toString("utf8", 0, readSync(this.#fd, name, 0, name.length, 2 * digits));
  }

  set(line: number): void {
    try {
      if (this.#fd !== undefined) writeSync(this.#fd, String(line).padStart(digits, "0"), 0);
    } catch {
      this.close();
    }
  }

  /** Reports whether no program has taken the file. One that has, has given it another name, which stays. */
  unname(): boolean {
    try {
      unlinkSync(this.path);
      return true;
    } catch {
      return false; // it was taken, or never made
    }
  }

  close(): void {
    this.unname();
    if (this.#fd !== undefined) closeSync(this.#fd);
    this.#fd = undefined;
  }
}
