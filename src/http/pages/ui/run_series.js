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

/** Returns the first sample of the run, which precedes the table's range if that has a start. */
async function fetchFirstSample(source, parameters, signal) {
  const { items: rows } = await fetchRange(source, "summary", { ...parameters, start: null }, signal);
  if (rows.length === 0) return undefined;
  const start = rows[0].first_timestamp;
  const range = { start, end: convertToNanoseconds(start) + 1n, last: 1 };
  return (await fetchRange(source, "events", { ...parameters, ...range }, signal)).items.map(convertEvent)[0];
}

/**
 * `query` has the field, kind, start and end of the table. Returns the samples, whether they are means, the verdict, and
 * `startMs`, from which their `occurredAtMs` count as elapsed.
 */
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
    const samples = items.map(convertBucket);
    if (verdict.complete_through < verdict.end) {
      const range = { start: verdict.complete_through, last: MAX_EVENT_COUNT };
      const open = await fetchRange(source, "events", { ...parameters, ...range }, signal);
      const convertOpenEvent = (event) => ({ ...convertEvent({ ...event, occurred_at: null }), isProvisional: true });
      samples.push(...open.items.map(convertOpenEvent));
    }
    return { samples, hasMeans: true, isCoarse: items.length < MIN_BUCKET_COUNT, verdict };
  };
  let series = (await tryFetchEvents(MAX_EVENT_COUNT)) ?? (await fetchMeans());
  if (series.isCoarse) series = (await tryFetchEvents(MAX_BULK_EVENT_COUNT)) ?? series;
  const first = (query.start && (await fetchFirstSample(source, parameters, signal))) || series.samples[0];
  return { ...series, startMs: series.hasMeans ? first?.timeMs : first?.occurredAtMs };
}
