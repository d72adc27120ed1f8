// Collects the lines that replicas write, for the tests.
import assert from "node:assert/strict";
import { Reducer, yjs, type Sink } from "../src/index.js";

export interface Line {
  replica: string;
  id: string;
  parents: string[];
  payload: string;
  whole: { before: string; after: string; state?: string };
  own_hash?: string;
  end?: true;
}

export class Lines implements Sink {
  readonly all: Line[] = [];

  write(line: string): boolean {
    this.all.push(JSON.parse(line) as Line);
    return true;
  }

  /** As a recorder with no registry. */
  open(): Promise<void> {
    return Promise.resolve();
  }

  readonly promiseToOpen = (): void => undefined;

  of(replica: string): Line[] {
    return this.all.filter((line) => line.replica === replica);
  }

  eventsOf(replica: string): Line[] {
    return this.of(replica).filter((line) => "payload" in line);
  }

  lastHash(replica: string): string | undefined {
    return this.of(replica).at(-1)?.whole.after;
  }
}

/** Replays a log from its snapshots, loading the document afresh for each event, and expects every recorded hash. */
export function assertReplays(log: Line[]): void {
  const applied = new Set<string>();
  let state: string | undefined;
  let hash = log[0]?.whole.before;
  for (const { id, parents, payload, whole } of log) {
    assert.ok(!applied.has(id) && parents.every((parent) => applied.has(parent)), `${id} is out of causal order`);
    applied.add(id);
    assert.equal(whole.before, hash, `before ${id}`);
    const answer = new Reducer(yjs).answer({ payload, before: { "*": whole.state ?? state } });
    assert.ok("after" in answer);
    ({ "*": state = "", hash = "" } = answer.after);
    assert.equal(hash, whole.after, `after ${id}`);
  }
}
