// Terms of a hash that is a sum. They have 52 bits, so that a double adds two exactly.
import { hash } from "node:crypto";

const modulus = 2 ** 52;

export const add = (sum: number, term: number): number => (sum + term >= modulus ? sum + term - modulus : sum + term);

export const subtract = (sum: number, term: number): number => (sum < term ? sum - term + modulus : sum - term);

/** UTF-8 would make all lone surrogates one character, so those are escaped. */
export const termOfText = (text: string): number =>
  parseInt(hash("sha256", text.isWellFormed() ? text : JSON.stringify(text)).slice(0, 13), 16);

/**
 * Hashes whole numbers below 2^53. Each character of a document needs a term
 * whenever the document is loaded, and a call to node:crypto for each is too slow.
 */
export function termOf(...numbers: number[]): number {
  let high = 1;
  let low = 2;
  for (const n of numbers) {
    high = stir(high ^ n) + low;
    low = stir(low ^ (n / 2 ** 32)) + stir(high);
  }
  return (stir(high + low) >>> 12) * 2 ** 32 + (low >>> 0);
}

/** MurmurHash3's finalizer: a bijection on 32 bits in which every bit affects every other. */
function stir(x: number): number {
  x = Math.imul(x ^ (x >>> 16), 0x85ebca6b);
  x = Math.imul(x ^ (x >>> 13), 0xc2b2ae35);
  return x ^ (x >>> 16);
}
