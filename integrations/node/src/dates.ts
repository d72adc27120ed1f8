// A record doesn't say which of its texts were Dates. Only those that a run reads can matter.
import { eachValue, replace, type Inputs } from "./inputs.js";
import { isDateText } from "./json.js";

/** One run's choice of the texts that are Dates. */
export class Mixture {
  /** The numbers of the texts like a Date that the reducer has read. */
  readonly read = new Set<number>();
  /** It is false while values are only being recorded. */
  isListening = false;

  constructor(readonly isDate: (nth: number) => boolean) {}

  readonly disguise = (inputs: Inputs): void => {
    let texts = 0;
    eachValue(inputs, (holder, key) => {
      const text = holder[key];
      if (!isDateText(text)) return;
      const nth = texts++;
      const value = this.isDate(nth) ? new Date(text) : text;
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
