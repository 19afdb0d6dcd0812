// The API's timestamps are RFC 3339 in UTC with nine fractional digits, so they sort as strings.

const COUNT_FORMAT = new Intl.NumberFormat("en");

export const formatCount = (count) => COUNT_FORMAT.format(count);
export const formatTime = (timestamp, size = 23) => timestamp.slice(0, size).replace("T", " ");

export function formatNumber(number) {
  if (Number.isSafeInteger(number)) return String(number);
  const magnitude = Math.abs(number);
  return magnitude < 1e-3 || magnitude >= 1e6
    ? number.toExponential(3).replace(/\.?0+e/, "e")
    : String(Number(number.toPrecision(6)));
}

/** Returns a function that formats one of `numbers`, with all digits if it would read like a different one. */
export function createNumberFormatter(numbers) {
  const counts = new Map();
  for (const text of [...new Set(numbers)].map(formatNumber)) counts.set(text, (counts.get(text) ?? 0) + 1);
  return (number) => (counts.get(formatNumber(number)) > 1 ? String(number) : formatNumber(number));
}

/** Replaces the characters that override the direction of the following text with their JSON escapes. */
export const escapeDirectionOverrides = (text) =>
  text.replace(/[\u202d\u202e]/g, (character) => `\\u${character.charCodeAt(0).toString(16)}`);

/** The order of the texts' UTF-8 bytes, in which the servers sort. */
export function compareCodePoints(left, right) {
  let index = 0;
  while (index < left.length && left[index] === right[index]) ++index;
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}

export function convertToNanoseconds(timestamp) {
  return BigInt(Date.parse(`${timestamp.slice(0, 19)}Z`)) * 1_000_000n + BigInt(timestamp.slice(20, 29));
}

export const convertToMilliseconds = (timestamp) => Number(convertToNanoseconds(timestamp) / 1000n) / 1000;
