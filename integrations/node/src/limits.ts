/** `splitpoint record` takes lines of 32 MiB. The rest is for the names and hashes. */
export const maxContentBytes = 31 << 20;

export const maxNameBytes = 4096;

/** Reports whether a room or a replica can have this name. */
export const isName = (name: unknown): boolean =>
  typeof name === "string" && name !== "" && name.isWellFormed() && Buffer.byteLength(name) <= maxNameBytes;

/** A character takes at most three bytes, so most lines needn't be measured. */
export const fitsLine = (text: string): boolean => text.length * 3 <= maxContentBytes || Buffer.byteLength(text) <= maxContentBytes;
