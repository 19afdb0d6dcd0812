// Finds the numeric members of payloads, with the paths that a summary uses.

import { fetchRange } from "./api.js";

const MAX_PATH_BYTES = 256;
const MAX_SAMPLED_KIND_COUNT = 8;
const CLAIM_KINDS = ["claim", "claim-renewal"];

function addNumbers(numbers, object, prefix) {
  if (typeof object !== "object" || object === null || Array.isArray(object) || prefix.length > MAX_PATH_BYTES) return;
  for (const [name, value] of Object.entries(object)) {
    if (typeof value === "number") numbers.set(prefix + name, value);
    addNumbers(numbers, value, `${prefix}${name}.`);
  }
}

/** A number that is not finite is a string with a tab after it, or a bare word as Python writes it. */
function parsePayload(text) {
  const tokens = /("(?:NaN|-?Infinity)"\t|NaN|-?Infinity)|"[^"\\]*(?:\\.[^"\\]*)*"/g;
  const replaceToken = (token, nonFinite) => (nonFinite ? "1e999" : token);
  return JSON.parse(/NaN|Infinity/.test(text) ? text.replace(tokens, replaceToken) : text);
}

/** Returns a Map from paths to numbers, with Infinity for any that is not finite. It is empty for other payloads than JSON objects. */
export function extractNumbers(event) {
  const numbers = new Map();
  try {
    addNumbers(numbers, parsePayload(event.payload), "");
  } catch (error) {
    if (!(error instanceof SyntaxError)) throw error;
  }
  return numbers;
}

/** Returns the source's kinds, and the paths in the last events of each kind, those of frequent kinds first. */
export async function discoverMetrics(source, { start, end, kind }, signal) {
  const summary = await fetchRange(
    source,
    "summary",
    { start, end, group_by: "kind", order_by: "-count", limit: 100 },
    signal,
  );
  const kinds = summary.items.map((row) => row.kind ?? "");
  const sampledKinds = kind
    ? [kind]
    : kinds.filter((name) => !CLAIM_KINDS.includes(name)).slice(0, MAX_SAMPLED_KIND_COUNT);
  const fetchSample = (name) => fetchRange(source, "events", { start, end, kind: name, last: 100, wait: "0s" }, signal);
  const events = (await Promise.all(sampledKinds.map(fetchSample))).flatMap((sample) => sample.items);
  const paths = new Set(events.flatMap((event) => [...extractNumbers(event).keys()]));
  const isValidPath = (path) => path !== "" && new TextEncoder().encode(path).length <= MAX_PATH_BYTES;
  return { kinds: kinds.filter(Boolean).sort(), paths: [...paths].filter(isValidPath) };
}
