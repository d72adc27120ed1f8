import type { ChildProcess } from "node:child_process";
import { writeSync } from "node:fs";
import type { Writable } from "node:stream";
import { Worker } from "node:worker_threads";

/** The thread's program. It is a text, so that a bundler can't lose it. */
const relay = `
Promise.all([import("node:fs"), import("node:worker_threads")]).then(([{ writeSync }, { parentPort, workerData: { fd, waiting } }]) => {
  const never = new Int32Array(new SharedArrayBuffer(4));
  parentPort.on("message", (bytes) => {
    if (!bytes) return parentPort.close();
    for (let at = 0, pauseMs = 0.25; at < bytes.length; ) {
      try {
        const written = writeSync(fd, bytes, at);
        at += written;
        pauseMs = 0.25;
        Atomics.sub(waiting, 0, BigInt(written));
        Atomics.notify(waiting, 0);
      } catch (error) {
        if (error.code !== "EAGAIN") throw error;
        Atomics.wait(never, 0, 0, (pauseMs = Math.min(1.5 * pauseMs, 20)));
      }
    }
  });
});`;

/** Node has no public way to a pipe's descriptor. `npm run test:versions` tries this one on each supported version. */
type Socket = Writable & { _handle?: { fd?: number } };

/** How long an exit waits for a program that reads nothing. */
const exitPatienceMs = 2000;

/** How soon a full input is tried again without a thread. */
const retryMs = 2;

/**
 * A program's standard input. What that doesn't take at once is written by a thread, since a stream writes only
 * one socket's worth in each turn of the event loop, and nothing at an exit.
 */
export class Outlet {
  readonly #socket: Writable;
  readonly #fd: number;
  readonly #onFailure: (error: Error) => void;
  readonly #waiting = new BigInt64Array(new SharedArrayBuffer(8));
  #thread: Worker | undefined;
  /** What waits where no thread can be started, as under Node's permission model. */
  readonly #queue: Uint8Array[] = [];
  #retry: NodeJS.Timeout | undefined;
  #ended = false;
  #abandoned = false;

  constructor(child: ChildProcess, onFailure: (error: Error) => void) {
    const socket = child.stdin as Socket;
    const fd = socket._handle?.fd ?? -1;
    if (fd < 0) {
      child.kill("SIGKILL");
      throw new Error(`Node ${process.version} on ${process.platform} gives no descriptor of the program's input, so nothing can be recorded`);
    }
    child.stdin = null; // or Node would close it at the program's end, and the thread might write to the next file with its number
    this.#socket = socket;
    this.#fd = fd;
    this.#onFailure = onFailure;
  }

  get waitingBytes(): number {
    return Number(Atomics.load(this.#waiting, 0));
  }

  /** It takes over the bytes' whole buffer. */
  write(bytes: Uint8Array<ArrayBuffer>): void {
    if (this.#ended) return;
    try {
      const rest = this.waitingBytes > 0 ? bytes : bytes.subarray(this.#writeNow(bytes));
      if (rest.length === 0) return;
      Atomics.add(this.#waiting, 0, BigInt(rest.length));
      if (this.#queue.length === 0) this.#thread ??= this.#startThread();
      if (this.#thread) this.#thread.postMessage(rest, [rest.buffer]);
      else if (this.#queue.push(rest) === 1) this.#writeQueue();
    } catch (error) {
      this.#fail(error as NodeJS.ErrnoException);
    }
  }

  /** Blocks until all is written, or the program has stopped reading. */
  drain(): void {
    for (let left, idleMs = 0; !this.#abandoned && (left = this.waitingBytes) > 0; ) {
      Atomics.wait(this.#waiting, 0, BigInt(left), retryMs);
      if (!this.#thread) this.#writeQueue();
      idleMs = this.waitingBytes < left ? 0 : idleMs + retryMs;
      if (idleMs >= exitPatienceMs) this.abandon();
    }
  }

  /** Ends the input once all is written. */
  end(): void {
    this.#ended = true;
    if (this.#thread) this.#thread.postMessage(null);
    else if (this.#queue.length === 0) this.#socket.destroy();
  }

  /** Ends the input, and drops what waits. */
  abandon(): void {
    this.#abandoned = true;
    this.#queue.length = 0;
    this.end();
    void this.#thread?.terminate();
  }

  #writeNow(bytes: Uint8Array): number {
    try {
      return writeSync(this.#fd, bytes);
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code === "EAGAIN") return 0;
      throw error;
    }
  }

  readonly #writeQueue = (): void => {
    clearTimeout(this.#retry);
    try {
      for (let bytes; (bytes = this.#queue.shift()); ) {
        const written = this.#writeNow(bytes);
        Atomics.sub(this.#waiting, 0, BigInt(written));
        if (written === bytes.length) continue;
        this.#queue.unshift(bytes.subarray(written));
        this.#retry = setTimeout(this.#writeQueue, retryMs);
        return;
      }
      if (this.#ended) this.#socket.destroy();
    } catch (error) {
      this.#fail(error as NodeJS.ErrnoException);
    }
  };

  #startThread(): Worker | undefined {
    try {
      return new Worker(relay, { eval: true, execArgv: [], env: {}, workerData: { fd: this.#fd, waiting: this.#waiting } })
        .on("error", this.#fail)
        .on("exit", () => this.#socket.destroy());
    } catch {
      return undefined;
    }
  }

  readonly #fail = (error: NodeJS.ErrnoException): void => {
    this.abandon();
    if (error.code !== "EPIPE" && error.code !== "ECONNRESET") this.#onFailure(error); // the exit status says more than those
  };
}
