// What an event's build says of it, beside its name. The reducer command is given these, and history/build.go parts them from the name.

/** The event met or left a `Date`, which its record has as a text. */
export const datesMark = "(with dates)";

/** It met or left a class's instance, which its record has as a plain object. */
export const instancesMark = "(with classes)";

/** It converted an instance whose JSON converts otherwise, or met a value whose JSON is computed. No replay can see whether that mattered. */
export const conversionsMark = "(with conversions)";

/** It changed an object that several keys hold. A replay gets a copy for each. */
export const sharingMark = "(with shared objects)";

/** It met a collection's member that is `null` or `undefined`, which its record has as absent. */
export const nullsMark = "(with nulls)";

/** Gives the mark for the form of an event's inputs, or nothing if their JSON says all. It goes before the others. */
export const formMark = (form: string[]): string => (form.length > 0 ? `(in order ${form.join(" ")})` : "");

export const formIn = (build: string): string[] => /\(in order ([^()]*)\)/.exec(build)?.[1]?.split(" ") ?? [];
