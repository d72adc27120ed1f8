import { setTimeout } from "node:timers/promises";
import type { Event } from "./replica.js";

const [firstPauseMs, longestPauseMs] = [100, 5000];

/** Waits longer after each failure in a row. It keeps no process from ending. */
export const pauseAfter = (failures: number): Promise<void> => setTimeout(Math.min(firstPauseMs * 2 ** (failures - 1), longestPauseMs), undefined, { ref: false });

/** Sends each event until that succeeds, since a peer can apply none of a writer's later ones without it. */
export class Outbox {
  readonly #send: (event: Event) => unknown;
  readonly #report: (error: unknown) => void;
  readonly #underWay = new Set<Promise<void>>();
  /** They are tried again one at a time. Until all are sent, new ones wait behind them. */
  readonly #failed = new Set<Event>();

  /** `send` fails by throwing, or by a promise that rejects. `report` is told of the first failure of each outage. */
  constructor(send: (event: Event) => unknown, report: (error: unknown) => void) {
    this.#send = send;
    this.#report = report;
  }

  add(event: Event): void {
    if (this.#failed.size > 0) {
      this.#failed.add(event);
      return;
    }
    const sending = this.#sendOrRetry(event).finally(() => this.#underWay.delete(sending));
    this.#underWay.add(sending);
  }

  /** Resolves once all that it has is sent. */
  async drained(): Promise<void> {
    while (this.#underWay.size > 0) await Promise.all(this.#underWay);
  }

  async #sendOrRetry(event: Event): Promise<void> {
    try {
      await this.#send(event);
    } catch (error) {
      if (this.#failed.add(event).size > 1) return; // the first to fail sends them all
      this.#report(error);
      await this.#sendFailed();
    }
  }

  async #sendFailed(): Promise<void> {
    let failures = 1;
    for (const event of this.#failed) {
      while (this.#failed.has(event)) {
        if (failures > 0) await pauseAfter(failures);
        try {
          await this.#send(event);
          this.#failed.delete(event);
          failures = 0;
        } catch {
          failures++;
        }
      }
    }
  }
}
