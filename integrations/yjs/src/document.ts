/** What the recorder and the reducer need of a CRDT library's document. */
export interface Document {
  /** The library and version, recorded as the reducer build. */
  readonly build: string;

  /** Is equal on documents that hold the same updates. It is called after every event. */
  hash(): string;

  /** Saves the whole document, and brings `hash` up to date with any change made behind the library's back. */
  save(): Uint8Array;

  /**
   * Applies one update, and calls `applied` before anything else changes the document.
   * What the library or its observers write in response is a local update.
   */
  apply(update: Uint8Array, applied: () => void): void;

  /** Reports each local update, before anything else changes the document. */
  onLocalUpdate(listener: (update: Uint8Array) => void): void;

  /** Reports a change that the replicas' events don't account for, with its cause. It follows any update that holds it. */
  onUnrecorded(listener: (cause: string) => void): void;
}

/** What the reducer needs of a CRDT library. */
export interface Library {
  /** Opens what `Document.save` returned, or an empty document. The result never writes updates of its own. */
  load(saved?: Uint8Array): Document;
}

/** Updates and saved documents travel as base64, because history lines are JSON. */
export const toText = (bytes: Uint8Array): string => Buffer.from(bytes).toString("base64");

/** The inverse of `toText`. */
export const fromText = (text: string): Uint8Array => Buffer.from(text, "base64");
