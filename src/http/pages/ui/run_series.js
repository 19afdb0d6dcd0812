// Loads the points of one run's charts.

import { fetchRange } from "./api.js";
import { convertToMilliseconds, convertToNanoseconds } from "./format.js";
import { extractNumbers } from "./metrics.js";

// A longer run is shown as the means of BUCKET_COUNT intervals.
const MAX_EVENT_COUNT = 5000;
const BUCKET_COUNT = 500n;
// A file that was appended at once has its timestamps in fewer intervals than this, and is read up to the higher limit.
const MIN_BUCKET_COUNT = 100;
const MAX_BULK_EVENT_COUNT = 100_000;

/**
 * @typedef {object} Sample
 * @property {number} timeMs The timestamp, to which complete_through refers.
 * @property {number} occurredAtMs
 * @property {Map<string, number>} numbers By path.
 * @property {boolean} isProvisional
 */

function convertEvent(event) {
  const timeMs = convertToMilliseconds(event.timestamp);
  const occurredAtMs = event.occurred_at ? convertToMilliseconds(event.occurred_at) : timeMs;
  return { timeMs, occurredAtMs, numbers: extractNumbers(event), isProvisional: event.provisional === true };
}

function convertBucket(row) {
  const timeMs = (convertToMilliseconds(row.first_timestamp) + convertToMilliseconds(row.last_timestamp)) / 2;
  const entries = Object.entries(row.fields).filter(([, field]) => field.count > 0 && field.sum !== null);
  const numbers = new Map(entries.map(([path, field]) => [path, field.sum / field.count]));
  return { timeMs, occurredAtMs: timeMs, numbers, isProvisional: false };
}

/** `query` has the field, kind and end of the read. Returns the samples, whether they are means, and the verdict. */
export async function fetchSeries(chronicle, run, query, signal) {
  const source = { chronicle, story: run.storyName };
  const parameters = { ...query, run_id: run.run_id ?? "", start: run.first_timestamp, wait: "0s" };
  // The count lacks the provisional events, so the reply may still exceed `maxCount`.
  const tryFetchEvents = async (maxCount) => {
    if (run.count > maxCount) return null;
    const { items, verdict } = await fetchRange(source, "events", { ...parameters, last: maxCount + 1 }, signal);
    return items.length <= maxCount ? { samples: items.map(convertEvent), hasMeans: false, verdict } : null;
  };
  const fetchMeans = async () => {
    const spanNs = convertToNanoseconds(run.last_timestamp) - convertToNanoseconds(run.first_timestamp);
    const bucket = `${spanNs / BUCKET_COUNT + 1n}ns`;
    const { items, verdict } = await fetchRange(source, "summary", { ...parameters, bucket }, signal);
    return { samples: items.map(convertBucket), hasMeans: true, verdict };
  };
  const series = (await tryFetchEvents(MAX_EVENT_COUNT)) ?? (await fetchMeans());
  const isCoarse = series.hasMeans && series.samples.length < MIN_BUCKET_COUNT;
  return (isCoarse && (await tryFetchEvents(MAX_BULK_EVENT_COUNT))) || series;
}
