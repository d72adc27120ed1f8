import { spawn } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import type { Kept } from "./attempts.js";
import { toError } from "./errors.js";
import { isName } from "./limits.js";
import { LineSplitter } from "./lines.js";
import { Openings, type Opened } from "./openings.js";
import { Outlet } from "./outlet.js";
import { tagsText, type Tags } from "./tags.js";
import { Tally } from "./tally.js";

/** What a sink may ask of a log that is open. */
export interface OpenLog {
  readonly room: string;
  readonly replica: string;
  /** Gives a line which shows that the earlier ones are missing, if they are. */
  gapLine(): string;
  /** Records the whole state now, or else a gap. As the sink closes, it needn't repeat its last record. */
  check(closing?: boolean): void;
  /** Is told that a record of its name was lost. */
  lose(cause: Error): void;
  /** Is told that another log of its name is being opened. */
  replace?(): void;
  /** Writes what it has held back, since the sink is about to close. */
  settle?(): void;
}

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
  /** A log calls it before its first line. */
  enlist?(log: OpenLog): void;
  /** A log calls it just after its `end` line. It gets a gap if its lines are lost even so. */
  retire?(log: OpenLog): void;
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
  /** Are added to this process's own: host, arch, runtime, time_zone and locale. An empty value takes one out. All may take 512 bytes. */
  tags?: Tags;
  onSaved?: (saved: Saved) => void;
  /** Called at once if the program fails, or a log gets a gap. The default emits a process warning. */
  onError?: (error: Error) => void;
}

/** A check's state hash, and its position once that is saved. */
export interface ToldHash {
  hash: string;
  pos?: number;
}

/** What the program prints. */
type Notice =
  | Saved
  | Opened
  | { line: number; from: object }
  | ({ line: number } & ToldHash)
  | { question: number }
  | { taken: number }
  | { room: string; replica: string; lost: string }
  | { room: string; replica: string; check: true };

/** What an ended log is owed, should the program die before it has taken a line. */
interface Debt {
  line: number;
  lines: string[];
}

/** A service's stop signals the program too, which must go on reading while the server winds down. */
const outlastStop = ["--stop-grace", "10m"];

/**
 * Lines go out together, after this time or once they are this long. Waking the program costs it and us far more than a line does.
 * A line that somebody waits for, or that ends a log, takes the others along at the end of the event loop's turn.
 */
const lingerMs = 20;
const batchLength = 64 << 10;

/** Vital lines may take this much past the limit. A program that lets them is stuck, and is replaced. */
const reserveBytes = 64 << 20;

/** One reads lines and one sends them, which keeps up with an event loop. Each further one is only woken in vain. */
const programThreads = "2";

const firstPauseMs = 250;
const longestPauseMs = 30_000;
const placeTimeoutMs = 1000;
const hashTimeoutMs = 3000;
const drainingMs = 10;

const encoder = new TextEncoder();
const { setTimeout: setRealTimeout } = globalThis; // a host's tests may replace it later
const steadyNanos = process.hrtime.bigint.bind(process.hrtime);
const clockKind = process.platform === "linux" ? "monotonic" : "";
const clock = (): string => String(steadyNanos() / 1000n);

/** The program may read a line long after it was written, and orders runs by this. */
const stamp = (line: string): string => (line.startsWith('{"room":') && line.endsWith("}") ? `${line.slice(0, -1)},"host_clock":${clock()}}` : line);

const endOf = ({ room, replica }: OpenLog): string => JSON.stringify({ room, replica, end: true });

const nameOf = ({ room, replica }: { room: string; replica: string }): string => JSON.stringify([room, replica]);

/** Runs `splitpoint record`, and again if it dies. One serves any number of replicas, and never blocks them. */
export class Recorder implements Sink {
  readonly lossListeners = new Set<() => void>();
  /** It has an eighth of `maxWaitingBytes`. */
  readonly kept: Kept;

  readonly #source: string[];
  readonly #tags: string;
  readonly #options: RecorderOptions;
  readonly #maxWaitingBytes: number;
  /** By line, who waits for what the program says of it. Each is told `undefined` if nothing more will come. */
  readonly #awaited = new Map<number, (notice?: Notice) => void>();
  readonly #open = new Map<string, OpenLog>();
  /** Is undefined with no registry. */
  readonly #openings: Openings | undefined;
  /** In the order of their lines. */
  readonly #debts = new Set<Debt>();
  #program: { input: Outlet; kill: () => void; talks: boolean; questions: { number: number; lastHold: number }[] } | undefined;
  /** That of the last program, also while none runs. */
  #tally: Tally | undefined;
  /** That of the last spool, which counts until its successor has one. */
  #formerTally: Tally | undefined;
  #running: Promise<void>;
  #finished: Promise<void> | undefined;
  #restart: NodeJS.Timeout | undefined;
  #pauseMs = firstPauseMs;
  #batch = "";
  #linger: NodeJS.Timeout | undefined;
  #hurry: NodeJS.Immediate | undefined;
  /** The batches that wait while no program runs. */
  #held: Uint8Array<ArrayBuffer>[] = [];
  #heldBytes = 0;
  #lines = 0;
  #lastHistoryLine = 0;
  #dropped = 0;
  /** In order, a number for each line that a log owes before a later question is answered. */
  readonly #holds = new Set<number>();
  #lastHold = 0;
  #firstFailure: Error | undefined;
  /** The next line is a log's first. */
  #opening = false;
  #hasPromised = false;
  #closing = false;
  #closed = false;
  #exiting = false;

  /** `source` is `["--cluster", FILE]` or `["--local", FOLDER]`, with any other flags of `record`. */
  constructor(source: string[] = [], options: RecorderOptions = {}) {
    this.#source = source;
    this.#tags = tagsText(options.tags);
    this.#options = options;
    if (source.some((flag) => /^--registry(=|$)/.test(flag))) this.#openings = new Openings();
    this.#maxWaitingBytes = options.maxWaitingBytes ?? 256 << 20;
    this.kept = { bytes: 0, maxBytes: this.#maxWaitingBytes / 8 };
    this.#running = this.#run();
    process.on("exit", this.#handOver);
  }

  get closed(): boolean {
    return this.#closed;
  }

  /** The number of the last line that was taken, counted since the program last died. */
  get lines(): number {
    return this.#lastHistoryLine;
  }

  get waitingBytes(): number {
    return this.#program?.input.waitingBytes ?? this.#heldBytes;
  }

  /** Whether a line that isn't vital would be dropped. */
  get full(): boolean {
    return this.#closing || this.waitingBytes + this.kept.bytes > this.#maxWaitingBytes;
  }

  write(line: string, vital = false): boolean {
    if (this.full && !vital) {
      this.#dropped++;
      return false;
    }
    if (this.#closing) return false;
    this.#add(stamp(line));
    this.#lastHistoryLine = this.#lines;
    if (vital) this.#flushSoon();
    if (this.#opening) this.#sendOpening();
    if (this.#exiting) this.#handOver();
    return true;
  }

  /**
   * With `--registry`, await it just before a replica holds any state, and don't load the room if it rejects.
   * It ends any log of that name. Without that flag it does nothing.
   */
  async open(room: string, replica: string): Promise<void> {
    if (!this.#openings || !isName(room) || !isName(replica)) return; // such a log isn't recorded, and says so
    this.find({ room, replica })?.replace?.();
    if (!this.write(JSON.stringify({ room, replica, open: true }), true)) throw new Error("the recorder is closed");
    const line = this.#lines;
    this.#flush();
    try {
      await this.#openings.await(nameOf({ room, replica }), line);
    } catch (thrown) {
      this.write(JSON.stringify({ room, replica, open: false }), true); // the program may yet come to the first line
      throw thrown;
    }
  }

  /** Undoes `open`, for a load that fails or is called off before its log is made. After that it does nothing, so it suits a `finally`. */
  giveUp(room: string, replica: string): void {
    if (this.#openings?.take(nameOf({ room, replica }))) this.write(JSON.stringify({ room, replica, open: false }), true);
  }

  /** Says that `open` will be awaited for every log. Otherwise only the first such call shows it, and until then this server's silence bears on all rooms. */
  promiseToOpen(): void {
    this.#hasPromised = this.#openings !== undefined;
    this.#sendPromise();
  }

  /** To give up a load that never began does nothing else, in any release. */
  #sendPromise(): void {
    if (!this.#hasPromised || this.#closing) return;
    this.#add(JSON.stringify({ room: "splitpoint", replica: "(none)", open: false }));
    this.#flushSoon();
  }

  enlist(log: OpenLog): void {
    if (this.#openings?.take(nameOf(log)) === false) {
      this.#hasPromised = false;
      this.report(new Error(`the log ${nameOf(log)} has begun without recorder.open, so answers may be wrong while this server is silent`));
    }
    this.find(log)?.replace?.();
    this.#open.set(nameOf(log), log);
    this.#opening = true;
  }

  retire(log: OpenLog): void {
    if (this.find(log) !== log) return;
    this.#open.delete(nameOf(log));
    this.#owe(log.gapLine(), endOf(log));
  }

  /** Gives the open log of a name. */
  find(name: { room: string; replica: string }): OpenLog | undefined {
    return this.#open.get(nameOf(name));
  }

  canSpare(bytes: number): boolean {
    return this.waitingBytes + bytes <= this.#maxWaitingBytes / 2;
  }

  /** Gives the `from` of the snapshot that was just written, or nothing if the program doesn't tell it in a second. */
  async placeOfLastLine(): Promise<object | undefined> {
    const notice = await this.#hearOfLastLine(placeTimeoutMs, () => true);
    return notice && "from" in notice ? notice.from : undefined;
  }

  /** Gives the hash of the check that was just written, as far as the program tells it in time. */
  async hashOfLastLine(): Promise<ToldHash | undefined> {
    const notice = await this.#hearOfLastLine(hashTimeoutMs, (notice) => "pos" in notice);
    return notice && "hash" in notice ? notice : undefined;
  }

  /** Gives the newest notice of that line, once one is final or the time is up. */
  #hearOfLastLine(timeoutMs: number, isFinal: (notice: Notice) => boolean): Promise<Notice | undefined> {
    const line = this.lines;
    let newest: Notice | undefined;
    this.#flushSoon();
    return new Promise((resolve) => {
      const hear = (notice?: Notice) => {
        newest = notice ?? newest;
        if (notice && !isFinal(notice)) return;
        clearTimeout(timer);
        this.#awaited.delete(line);
        resolve(newest);
      };
      const timer = setTimeout(hear, timeoutMs);
      this.#awaited.set(line, hear);
    });
  }

  /** Holds back the answers to later questions, until its result is called. */
  holdAnswers(): () => void {
    const hold = ++this.#lastHold;
    this.#holds.add(hold);
    return () => {
      this.#holds.delete(hold);
      this.#answer();
    };
  }

  /** Tells `onError`, and never throws. */
  report(error: Error): void {
    try {
      (this.#options.onError ?? process.emitWarning.bind(process))(error);
    } catch (thrown) {
      process.emitWarning(toError(thrown));
    }
  }

  /** Checks the open logs a last time, and closes them. It resolves only if every line was saved. */
  async close(): Promise<void> {
    await (this.#finished ??= this.#finish());
    if (this.#dropped > 0) throw new Error(`${this.#dropped} history lines were dropped`, { cause: this.#firstFailure });
    if (this.#firstFailure) throw this.#firstFailure;
  }

  async #finish(): Promise<void> {
    for (const log of this.#open.values()) {
      while (!this.canSpare(0) && (this.#program || this.#dropped === 0)) await sleep(drainingMs);
      log.settle?.();
      log.check(true);
    }
    this.#closing = this.#closed = true;
    this.#openings?.failAll("the recorder is closed");
    if (this.#restart) this.#running = this.#run();
    // An enlisted log has a gap for what it has lost. Any other may have lost its last lines, and must not pass for complete.
    if (this.#dropped === 0) this.#add(JSON.stringify({ end: true }));
    for (const log of this.#open.values()) {
      if (this.#dropped > 0) this.#add(stamp(endOf(log)));
      this.retire(log);
    }
    this.#open.clear();
    await this.#endInput();
    if (this.#firstFailure && this.#debts.size > 0) {
      this.#running = this.#run();
      await this.#endInput();
    }
    this.#tally?.close();
    this.#formerTally?.close();
    process.off("exit", this.#handOver);
  }

  #endInput(): Promise<void> {
    this.#sayThatIsAll();
    this.#program?.input.end();
    return this.#running;
  }

  /** If its input ends with any but an empty line, the program takes it that we died with more. */
  #sayThatIsAll(): void {
    this.#add("");
    this.#flush();
  }

  readonly #handOver = (): void => {
    this.#exiting = true;
    if (this.#restart) this.#running = this.#run();
    this.#sayThatIsAll();
    this.#program?.input.drain();
  };

  /** Once the program knows of a log, our death leaves that one unclosed, and bears on no other. */
  #sendOpening(): void {
    this.#opening = false;
    this.#formerTally?.set(Number.MAX_SAFE_INTEGER);
    this.#tally?.set(this.#program ? this.#lines : Number.MAX_SAFE_INTEGER);
    this.#flush();
  }

  #owe(...lines: string[]): void {
    this.#debts.add({ line: this.#lines, lines: lines.map(stamp) });
  }

  #add(line: string): void {
    if (this.#batch === "") (this.#linger ??= setRealTimeout(this.#flush, lingerMs).unref()).refresh();
    this.#batch += line + "\n";
    this.#lines++;
    if (this.#batch.length >= batchLength) this.#flush();
  }

  #flushSoon(): void {
    this.#hurry ??= setImmediate(() => {
      this.#hurry = undefined;
      this.#flush();
    });
  }

  readonly #flush = (): void => {
    if (this.#batch === "") return;
    const bytes = encoder.encode(this.#batch);
    this.#batch = "";
    if (!this.#program) {
      this.#held.push(bytes);
      this.#heldBytes += bytes.length;
    } else if (this.waitingBytes > this.#maxWaitingBytes + reserveBytes) {
      this.#program.kill();
      this.#program.input.abandon();
    } else {
      this.#program.input.write(bytes);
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
    const tally = new Tally(this.#lines, this.#tally); // those lines tell of all that the last program missed
    this.#formerTally?.close();
    this.#formerTally = this.#tally;
    this.#tally = tally;
    const env = { GOMAXPROCS: programThreads, ...process.env, SPLITPOINT_HOST_CLOCK: clock(), SPLITPOINT_HOST_CLOCK_KIND: clockKind, SPLITPOINT_HOST_TIME: String(Date.now()), SPLITPOINT_HOST_TALLY: tally.path, SPLITPOINT_TAGS: this.#tags };
    const child = spawn(this.#options.program ?? "splitpoint", ["record", ...outlastStop, ...this.#source], { env, stdio: ["pipe", "pipe", "inherit"] });
    const ended = once(child, "close") as Promise<[number | null, string | null]>;
    if (child.pid !== undefined) {
      const kill = () => child.kill("SIGKILL");
      const input = new Outlet(child, (error) => {
        kill();
        this.report(error);
      });
      this.#program = { input, kill, talks: false, questions: [] };
      const output = new LineSplitter();
      child.stdout.on("error", this.report.bind(this)).on("data", (chunk: Buffer) => {
        output.add(chunk).forEach(this.#hear);
      });
      for (const bytes of this.#held.splice(0)) input.write(bytes);
    }
    const [status, signal] = await ended;
    if (status !== 0 || !this.#closing) throw new Error(`splitpoint record ended with ${String(status ?? signal)}`);
  }

  readonly #hear = (text: string): void => {
    try {
      const notice = JSON.parse(text) as Notice;
      if ("from" in notice || "hash" in notice) this.#awaited.get(notice.line)?.(notice);
      else if ("opened" in notice) this.#openings?.hear(notice);
      else if ("lost" in notice) this.#hearLoss(notice, new Error(notice.lost));
      else if ("check" in notice) this.find(notice)?.check();
      else if ("question" in notice) {
        this.#program?.questions.push({ number: notice.question, lastHold: this.#lastHold });
        this.#answer();
      } else if ("taken" in notice) {
        if (this.#program) this.#program.talks = true;
        this.#forgetDebts(notice.taken);
      } else {
        if (!this.#program?.talks) this.#forgetDebts(this.#lines); // an older program never says what it has taken
        this.#pauseMs = firstPauseMs;
        this.#options.onSaved?.(notice);
      }
    } catch (thrown) {
      this.report(toError(thrown));
    }
  };

  #answer(): void {
    const [oldestHold = Infinity] = this.#holds;
    for (const questions = this.#program?.questions ?? []; questions[0] && questions[0].lastHold < oldestHold; questions.shift()) {
      if (!this.#closing) this.#add(JSON.stringify({ answer: questions[0].number }));
      this.#flushSoon();
    }
  }

  #hearLoss(name: { room: string; replica: string }, cause: Error): void {
    const log = this.find(name);
    if (log) log.lose(cause);
    else this.report(new Error(`replica ${JSON.stringify(name.replica)} of room ${JSON.stringify(name.room)} has a gap: ${cause.message}`, { cause }));
  }

  #forgetDebts(throughLine: number): void {
    for (const debt of this.#debts) {
      if (debt.line > throughLine) break;
      this.#debts.delete(debt);
    }
  }

  #fail(error: Error): void {
    this.#firstFailure ??= error;
    // What still waits would follow the lost lines with no gap before it.
    this.#program?.input.abandon();
    this.#program = undefined;
    this.#batch = "";
    this.#held = [];
    this.#heldBytes = this.#lines = this.#lastHistoryLine = 0;
    for (const hear of this.#awaited.values()) hear();
    this.#openings?.failAll(error.message);
    for (const debt of this.#debts) {
      for (const line of debt.lines) this.#add(line);
      debt.line = this.#lines;
    }
    if (!this.#closing) {
      this.#restart = setTimeout(() => {
        this.#running = this.#run();
      }, this.#pauseMs).unref();
      this.#pauseMs = Math.min(2 * this.#pauseMs, longestPauseMs);
      for (const listener of this.lossListeners) listener();
      this.#sendPromise();
    }
    if (this.#tally?.unname()) this.#returnToFormerTally();
    this.report(error);
  }

  #returnToFormerTally(): void {
    this.#tally?.close();
    this.#tally = this.#formerTally;
    this.#formerTally = undefined;
    if (this.#lines > 0) this.#tally?.set(Number.MAX_SAFE_INTEGER);
  }
}
