import { spawn, type ChildProcessByStdio } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";

/** Takes history lines. */
export interface Sink {
  /** Returns false if the line was dropped, which leaves a gap in its log. A vital one is short, and waits whatever the backlog. */
  write(line: string, vital?: boolean): boolean;
  /** Reports whether so many bytes can be spared, at no cost to other logs. */
  canSpare?(bytes: number): boolean;
  /** Is true once it has ended all its logs at their last lines. */
  readonly closed?: boolean;
}

/** Says that a log is saved up to a position. */
export interface Saved {
  room: string;
  replica: string;
  saved: number;
}

export interface RecorderOptions {
  /** The program to run. The default is `splitpoint`. */
  program?: string;
  /** Lines are dropped while this much waits for the program. The default is 256 MiB. */
  maxWaitingBytes?: number;
  onSaved?: (saved: Saved) => void;
  /** Called at once if the program fails. The default emits a process warning. */
  onError?: (error: Error) => void;
}

/** A service's stop signals the program too, which must go on reading while the server winds down. */
const outlastStop = ["--stop-grace", "10m"];

/** Runs `splitpoint record`. One serves any number of replicas, and never blocks them. */
export class Recorder implements Sink {
  readonly #child: ChildProcessByStdio<Writable, Readable, null>;
  readonly #maxWaitingBytes: number;
  readonly #ended: Promise<void>;
  #dropped = 0;
  #closed = false;

  /** `source` is `["--cluster", FILE]` or `["--local", FOLDER]`, with any other flags of `record`. */
  constructor(source: string[], options: RecorderOptions = {}) {
    this.#maxWaitingBytes = options.maxWaitingBytes ?? 256 << 20;
    this.#child = spawn(options.program ?? "splitpoint", ["record", ...outlastStop, ...source], { stdio: ["pipe", "pipe", "inherit"] });
    this.#child.stdin.on("error", () => undefined); // the exit status says more than a broken pipe does
    createInterface({ input: this.#child.stdout }).on("line", (line) => options.onSaved?.(JSON.parse(line) as Saved));
    this.#ended = once(this.#child, "close").then(([status, signal]) => {
      if (status !== 0) throw new Error(`splitpoint record ended with ${String(status ?? signal)}`);
    });
    this.#ended.catch(options.onError ?? process.emitWarning.bind(process));
  }

  write(line: string, vital = false): boolean {
    const input = this.#child.stdin;
    if (!input.writable || (!vital && input.writableLength > this.#maxWaitingBytes)) {
      if (!vital) this.#dropped++;
      return false;
    }
    input.write(line + "\n");
    return true;
  }

  canSpare(bytes: number): boolean {
    return this.#child.stdin.writableLength + bytes <= this.#maxWaitingBytes / 2;
  }

  get closed(): boolean {
    return this.#closed;
  }

  /** Closes the logs. It resolves only if every line was saved. */
  async close(): Promise<void> {
    // Any open log may have lost its last lines, and must not pass for complete.
    if (this.#dropped === 0) this.#closed ||= this.write(JSON.stringify({ end: true }), true);
    this.#child.stdin.end();
    await this.#ended.finally(() => {
      if (this.#dropped > 0) throw new Error(`${this.#dropped} history lines were dropped`);
    });
  }
}
