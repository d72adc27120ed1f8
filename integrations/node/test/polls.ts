// Values whose JSON is worked out, and a reducer that only counts in them. Run as a program, it serves that.
import { fileURLToPath } from "node:url";
import { serveReducer, type Reducer } from "../src/index.js";

export interface Poll {
  a: number;
  b: number;
  open: boolean;
  votes: string[];
  readonly quorum?: boolean;
}

const blank = (): Poll => ({ a: 0, b: 0, open: true, votes: [] });

function quorum(this: Poll): boolean {
  return this.a + this.b >= 4;
}

class Counted {
  toJSON(this: Poll): Poll {
    return { a: this.a, b: this.b, open: this.open, votes: this.votes, quorum: quorum.call(this) };
  }
}

class Sorted extends Array<string> {
  override push(vote: string): number {
    super.push(vote);
    return this.sort().length;
  }
}

class Tally {
  readonly sorted = new Sorted();
  push = (vote: string): number => this.sorted.push(vote);
  toJSON = (): string[] => [...this.sorted];
}

export const computed: Record<string, () => Poll> = {
  "a field that toJSON adds": () => Object.assign(new Counted(), blank()),
  "a getter": () => Object.defineProperty(blank(), "quorum", { get: quorum, enumerable: true }),
  "a getter that isn't listed": () => Object.defineProperty(blank(), "quorum", { get: quorum }),
  "a proxy": () => new Proxy(blank(), { get: (poll, name) => (name === "quorum" ? quorum.call(poll) : poll[name as "a"]) }),
  "a kind of list": () => ({ ...blank(), votes: new Sorted() }),
  "an instance that is recorded as a list": () => ({ ...blank(), quorum: false, votes: new Tally() as unknown as string[] }),
};

export const vote: Reducer<"a" | "b" | { closes?: boolean }, Poll> = ({ payload }, state) => {
  const poll = state.get("poll") as Poll;
  if (typeof payload === "object") {
    if (payload.closes) poll.open = false;
    return;
  }
  poll[payload]++;
  poll.votes.push(payload);
  if (poll.quorum) poll.open = false;
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveReducer(vote);
