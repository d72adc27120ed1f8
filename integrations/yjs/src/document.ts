/** What the recorder and the reducer need of a CRDT library's document. */
export interface Document {
  /** The library and version, recorded as the reducer build. */
  readonly build: string;

  /** Is equal on documents that hold the same updates. It is called after every event. */
  hash(): string;

  /** Is equal on such documents too, and covers hidden state that `hash` leaves out. It is recorded as `own_hash`. */
  ownHash?(): string;

  /** Gives the content as JSON, so that reports can name the paths that differ. */
  view?(): unknown;

  /** Saves the whole document, and brings `hash` up to date with any change made behind the library's back. */
  save(): Uint8Array;

  /** Is like `save`, for replays: it leaves out what no event has held yet. The default is `save`. */
  snapshot?(): Uint8Array;

  /** Reports whether a snapshot loads to the present hash. One that doesn't is left out of the log. */
  matches?(snapshot: Uint8Array): boolean;

  /**
   * Applies one update, and calls `applied` before anything else changes the document.
   * What the library or its observers write in response is a local update.
   * `stored` marks the one that loads a stored document, which is no event.
   */
  apply(update: Uint8Array, applied: () => void, stored?: boolean): void;

  /** Reports each local update, before anything else changes the document. */
  onLocalUpdate(listener: (update: Uint8Array) => void): void;

  /** Reports at once a local update that is under way, as when one of the library's handlers saves the document. */
  flush?(): void;

  /** Reports a change of `hash` for which the library has given no update. */
  onDrift?(listener: () => void): void;

  /** Reports a change that the replicas' events don't account for, with its cause. It follows any update that holds it. */
  onUnrecorded(listener: (cause: string) => void): void;
}

/** What the reducer needs of a CRDT library. */
export interface Library {
  /** Opens what `Document.save` returned, or an empty document. The result never writes updates of its own. It may be told the `build` that is replayed. */
  load(saved?: Uint8Array, build?: string): Document;
}

/** Updates and saved documents travel as base64, because history lines are JSON. */
export const toText = (bytes: Uint8Array): string => Buffer.from(bytes).toString("base64");

/** The inverse of `toText`. */
export const fromText = (text: string): Uint8Array => Buffer.from(text, "base64");
