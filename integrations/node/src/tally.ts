import { randomUUID } from "node:crypto";
import { closeSync, openSync, unlinkSync, writeSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

const digits = 16;

/** A file that says which of a program's lines last opened a log. If we die before that is read, nothing else tells of the run. */
export class Tally {
  readonly path = join(process.platform === "linux" ? "/dev/shm" : tmpdir(), `splitpoint-tally-${randomUUID()}`);
  #fd: number | undefined;

  constructor(line: number) {
    try {
      this.#fd = openSync(this.path, "wx", 0o600);
      writeSync(this.#fd, String(line).padStart(digits, "0") + "0".repeat(digits));
    } catch {
      this.close(); // the program then assumes the worst
    }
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
