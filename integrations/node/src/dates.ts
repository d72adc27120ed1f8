// A record says in which fields there were Dates, but not which of those fields' texts they are. Only those that a run reads can matter.
import { bareWord, payloadDatesWord, stateDatesWord, textsAt, wordAt } from "./form.js";
import { eachValue, replace, type Inputs } from "./inputs.js";
import { isDateText } from "./json.js";
import { isBranch } from "./layout.js";

/** A log that has had Dates in more fields than this is taken to have them in any. */
const maxDateFields = 8;

/** The fields in which a log's state, or a payload, has had Dates. Another build may ask for any key, so all values count. */
export class DateFields {
  readonly #word: string;
  readonly #fields = new Set<string>();
  #form: string[] = [];

  constructor(word: string) {
    this.#word = word;
  }

  get form(): string[] {
    return this.#form;
  }

  /** It takes a value that `toJSON` has taken. */
  add(value: unknown, field = ""): this {
    if (typeof value !== "object" || value === null || this.#fields.size > maxDateFields) return this;
    if ("toJSON" in value && typeof value.toJSON === "function") {
      const json = (value as { toJSON(): unknown }).toJSON();
      if (isDateText(json)) this.#note(field);
      else this.add(json, field);
    } else if (Array.isArray(value)) {
      for (const element of value) this.add(element, field);
    } else {
      for (const [name, inner] of Object.entries(value)) this.add(inner, name);
    }
    return this;
  }

  #note(field: string): void {
    if (this.#fields.has(field)) return;
    this.#fields.add(field);
    this.#form = this.#fields.size > maxDateFields ? [this.#word] : [...this.#form, wordAt(this.#word, field)].sort();
  }
}

export const holdsDate = (value: unknown): boolean => new DateFields(stateDatesWord).add(value).form.length > 0;

export const mayHaveDateText = (json: string): boolean => /T\d\d:\d\d:\d\d\.\d{3}Z"/.test(json);

/** Gives the mixture that a form stands for, or nothing if it names no Date and no object that inherits nothing. */
export function recordedMixture(form: string[]): Mixture | undefined {
  if (!form.some((word) => [stateDatesWord, payloadDatesWord, bareWord].includes(word.charAt(0)))) return undefined;
  const words = new Set(form);
  const isDate = (_: number, field: string, stateKey: string | undefined): boolean => {
    const word = stateKey === undefined ? payloadDatesWord : stateDatesWord;
    return (words.has(word) || words.has(wordAt(word, field))) && (stateKey === undefined || !words.has(textsAt(stateKey)));
  };
  const hasBare = form.some((word) => word.startsWith(bareWord));
  return new Mixture(isDate, (field) => hasBare && form.includes(wordAt(bareWord, field)));
}

/** One run's choice of the texts that are Dates, and of the objects that inherit nothing. */
export class Mixture {
  /** The numbers of the texts like a Date that the reducer has read. */
  readonly read = new Set<number>();
  /** It is false while values are only being recorded. */
  isListening = false;

  constructor(readonly isDate: (nth: number, field: string, stateKey: string | undefined) => boolean, readonly isBare: (field: string) => boolean = () => false) {}

  readonly disguise = (inputs: Inputs): void => {
    let texts = 0;
    eachValue(inputs, (holder, key, field, stateKey) => {
      const text = holder[key];
      if (isBranch(text) && this.isBare(field)) Object.setPrototypeOf(text, null);
      if (!isDateText(text)) return;
      const nth = texts++;
      const value = this.isDate(nth, field, stateKey) ? new Date(text) : text;
      if (holder === (inputs as object) || holder === inputs.before) this.read.add(nth); // it is handed over as it is
      const get = () => (this.isListening && this.read.add(nth), value);
      Object.defineProperty(holder, key, { get, set: (other: unknown) => { replace(holder, key, other); } });
    });
  };
}

/** Each one doubles the runs of an event that breaks off. */
const maxMixedDates = 6;

/** Reports whether a run ends as wanted with every mixture of Dates and texts, among those that any run reads. */
export function holdsForAllMixtures(endsAsWanted: (mixture: Mixture) => boolean): boolean {
  const read: number[] = [];
  for (let bits = 0; bits < 2 ** read.length; bits++) {
    const dates = new Set(read.filter((_, place) => (bits >> place) % 2 === 1));
    const mixture = new Mixture((nth) => dates.has(nth));
    if (!endsAsWanted(mixture)) return false;
    for (const nth of mixture.read) if (!read.includes(nth) && read.push(nth) > maxMixedDates) return false;
  }
  return true;
}
