import { StringDecoder } from "node:string_decoder";

/** Splits a stream at its newlines. `readline` also splits at U+2028, which JSON allows inside a text. */
export class LineSplitter {
  readonly #decoder = new StringDecoder();
  /** What has come since the last newline. */
  rest = "";

  /** Returns the lines that a chunk ends. */
  add(chunk: Buffer | string): string[] {
    const [first = "", ...others] = this.#decoder.write(chunk).split("\n");
    const lines = [this.rest + first, ...others];
    this.rest = lines.pop() ?? "";
    return lines;
  }
}
