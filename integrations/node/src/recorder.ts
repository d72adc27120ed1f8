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
  /** Each is called when it may have lost lines that it had taken, before it takes any more. */
  readonly lossListeners?: Set<() => void>;
}

/** Says that a log is saved up to a position. */
export interface Saved {
  room: string;
  replica: string;
  saved: number;
  /** With automatic positions: what `Recorder.lines` was once that record had been written. */
  line?: number;
}

export interface RecorderOptions {
  /** The program to run. The default is `splitpoint`. */
  program?: string;
  /** Lines are dropped while this much waits for the program. The default is 256 MiB. */
  maxWaitingBytes?: number;
  onSaved?: (saved: Saved) => void;
  /** Called at once if the program fails, or a log gets a gap. The default emits a process warning. */
  onError?: (error: Error) => void;
}

/** A service's stop signals the program too, which must go on reading while the server winds down. */
const outlastStop = ["--stop-grace", "10m"];

/** Lines go out together at the end of the event loop's turn, or once they are this long. */
const batchLength = 64 << 10;

/** Vital lines may take this much past the limit. A program that lets them is stuck, and is replaced. */
const reserveBytes = 64 << 20;

const firstPauseMs = 250;
const longestPauseMs = 30_000;
const placeTimeoutMs = 1000;

/** Runs `splitpoint record`, and again if it dies. One serves any number of replicas, and never blocks them. */
export class Recorder implements Sink {
  readonly lossListeners = new Set<() => void>();

  readonly #source: string[];
  readonly #options: RecorderOptions;
  readonly #maxWaitingBytes: number;
  readonly #awaitedPlaces = new Map<number, (from?: object) => void>();
  #child: ChildProcessByStdio<Writable, Readable, null> | undefined;
  #running: Promise<void>;
  #restart: NodeJS.Timeout | undefined;
  #pauseMs = firstPauseMs;
  #batch = "";
  /** The batches that wait while no program runs. */
  #held: Buffer[] = [];
  #heldBytes = 0;
  #lines = 0;
  #dropped = 0;
  #firstFailure: Error | undefined;
  #closing = false;
  #closed = false;

  /** `source` is `["--cluster", FILE]` or `["--local", FOLDER]`, with any other flags of `record`. */
  constructor(source: string[] = [], options: RecorderOptions = {}) {
    this.#source = source;
    this.#options = options;
    this.#maxWaitingBytes = options.maxWaitingBytes ?? 256 << 20;
    this.#running = this.#run();
    process.on("exit", this.#flush);
  }

  get closed(): boolean {
    return this.#closed;
  }

  /** Counts the lines taken since the program last died. */
  get lines(): number {
    return this.#lines;
  }

  get waitingBytes(): number {
    return this.#child?.stdin.writableLength ?? this.#heldBytes;
  }

  /** Whether a line that isn't vital would be dropped. */
  get full(): boolean {
    return this.#closing || this.waitingBytes > this.#maxWaitingBytes;
  }

  write(line: string, vital = false): boolean {
    if (this.full && !vital) {
      this.#dropped++;
      return false;
    }
    if (this.#closing) return false;
    this.#add(line);
    return true;
  }

  canSpare(bytes: number): boolean {
    return this.waitingBytes + bytes <= this.#maxWaitingBytes / 2;
  }

  /** Gives the `from` of the snapshot that was just written, or nothing if the program doesn't tell it in a second. */
  placeOfLastLine(): Promise<object | undefined> {
    const line = this.#lines;
    return new Promise((resolve) => {
      const settle = (from?: object) => {
        clearTimeout(timer);
        this.#awaitedPlaces.delete(line);
        resolve(from);
      };
      const timer = setTimeout(settle, placeTimeoutMs);
      this.#awaitedPlaces.set(line, settle);
    });
  }

  /** Tells `onError`, and never throws. */
  report(error: Error): void {
    try {
      (this.#options.onError ?? process.emitWarning.bind(process))(error);
    } catch (thrown) {
      process.emitWarning(toError(thrown));
    }
  }

  /** Closes the logs. It resolves only if every line was saved. */
  async close(): Promise<void> {
    if (!this.#closing) {
      this.#closing = true;
      if (this.#restart) this.#running = this.#run();
      // Any open log may have lost its last lines, and must not pass for complete.
      this.#closed = this.#dropped === 0;
      if (this.#closed) this.#add(JSON.stringify({ end: true }));
      this.#flush();
      this.#child?.stdin.end();
      process.off("exit", this.#flush);
    }
    await this.#running;
    if (this.#dropped > 0) throw new Error(`${this.#dropped} history lines were dropped`, { cause: this.#firstFailure });
    if (this.#firstFailure) throw this.#firstFailure;
  }

  #add(line: string): void {
    if (this.#batch === "") setImmediate(this.#flush);
    this.#batch += line + "\n";
    this.#lines++;
    if (this.#batch.length >= batchLength) this.#flush();
  }

  readonly #flush = (): void => {
    if (this.#batch === "") return;
    const bytes = Buffer.from(this.#batch);
    this.#batch = "";
    if (!this.#child) {
      this.#held.push(bytes);
      this.#heldBytes += bytes.length;
    } else if (this.waitingBytes > this.#maxWaitingBytes + reserveBytes) {
      this.#child.kill("SIGKILL");
      this.#child.stdin.destroy();
    } else {
      this.#child.stdin.write(bytes);
    }
  };

  async #run(): Promise<void> {
    clearTimeout(this.#restart);
    this.#restart = undefined;
    try {
      await this.#runProgram();
    } catch (thrown) {
      this.#fail(toError(thrown));
    }
  }

  async #runProgram(): Promise<void> {
    const child = spawn(this.#options.program ?? "splitpoint", ["record", ...outlastStop, ...this.#source], { stdio: ["pipe", "pipe", "inherit"] });
    const ended = once(child, "close") as Promise<[number | null, string | null]>;
    if (child.pid !== undefined) {
      this.#child = child;
      child.stdin.on("error", () => undefined); // the exit status says more than a broken pipe does
      createInterface({ input: child.stdout }).on("line", this.#hear).on("error", this.report.bind(this));
      for (const bytes of this.#held.splice(0)) child.stdin.write(bytes);
    }
    const [status, signal] = await ended;
    if (status !== 0 || !this.#closing) throw new Error(`splitpoint record ended with ${String(status ?? signal)}`);
  }

  readonly #hear = (text: string): void => {
    try {
      const answer = JSON.parse(text) as Saved | { line: number; from: object };
      if ("from" in answer) {
        this.#awaitedPlaces.get(answer.line)?.(answer.from);
      } else {
        this.#pauseMs = firstPauseMs;
        this.#options.onSaved?.(answer);
      }
    } catch (thrown) {
      this.report(toError(thrown));
    }
  };

  #fail(error: Error): void {
    this.#firstFailure ??= error;
    // What still waits would follow the lost lines with no gap before it.
    this.#child = undefined;
    this.#batch = "";
    this.#held = [];
    this.#heldBytes = this.#lines = 0;
    for (const settle of this.#awaitedPlaces.values()) settle();
    if (!this.#closing) {
      this.#restart = setTimeout(() => {
        this.#running = this.#run();
      }, this.#pauseMs).unref();
      this.#pauseMs = Math.min(2 * this.#pauseMs, longestPauseMs);
      for (const listener of this.lossListeners) listener();
    }
    this.report(error);
  }
}

export const toError = (thrown: unknown): Error => (thrown instanceof Error ? thrown : new Error("something that is no Error was thrown", { cause: thrown }));
