// A page of events, and the live tail. Both show the newest first.

import { fetchExpiry, fetchRange } from "./api.js";
import {
  createBadge,
  createControls,
  createElement,
  createInput,
  createLink,
  createNote,
  createVerdict,
} from "./elements.js";
import { convertToNanoseconds, formatCount, formatTime } from "./format.js";
import { getStoryName, makeChangedUrl } from "./location.js";
import { createRow, createTable } from "./sorted_table.js";

const PAGE_SIZE = 100;
const PREVIEW_SIZE = 400;
const POLL_INTERVAL_MS = 500;
// The tail is marked as not live when a poll has taken this long, and sends another after the timeout.
const MAX_LIVE_DELAY_MS = 3000;
const POLL_TIMEOUT_MS = 15_000;

function renderPayload(_, event) {
  const text = event.payload ?? `base64: ${event.payload_base64}`;
  if (text.length <= PREVIEW_SIZE) return text;
  const summary = createElement(
    "summary",
    {},
    `${text.slice(0, PREVIEW_SIZE)}… (${formatCount(text.length)} characters)`,
  );
  const details = createElement("details", {}, summary);
  details.addEventListener("toggle", () => details.append(text), { once: true });
  return details;
}

function renderTime(timestamp, event) {
  const title = `timestamp ${timestamp}\noccurred_at ${event.occurred_at ?? "unknown"}\noperation_id ${event.operation_id}`;
  return createElement(
    "span",
    { title },
    `${formatTime(timestamp)} `,
    event.provisional ? createBadge("provisional") : null,
  );
}

function listColumns(source) {
  const makeLinkColumn = (title, name, getValue) => ({
    title,
    getValue,
    render: (value) => createLink(makeChangedUrl({ [name]: value }), value),
    className: "name",
  });
  return [
    { title: "Time (UTC)", getValue: (event) => event.timestamp, render: renderTime },
    ...(source.story === null ? [makeLinkColumn("Story", "story", (event) => getStoryName(event.story))] : []),
    makeLinkColumn("Run", "run", (event) => event.run_id),
    makeLinkColumn("Kind", "kind", (event) => event.kind),
    { title: "Payload", render: renderPayload, className: "payload" },
  ];
}

const readFilter = (state) => ({ run_id: state.get("run"), kind: state.get("kind") });

function createFilterControls(state, ...children) {
  const note =
    state.get("run") === ""
      ? createLink(makeChangedUrl({ run: null, end: null }), "Only events without a run id ×")
      : null;
  return createControls(
    createInput("Run", "run", state.get("run"), false, "end"),
    createInput("Kind", "kind", state.get("kind"), false, "end"),
    note,
    ...children,
  );
}

/** A page never ends among events with one timestamp, because `end` could not continue there. */
async function fetchPage({ source, state, signal }) {
  const filter = readFilter(state);
  const { items, verdict } = await fetchRange(
    source,
    "events",
    { ...filter, end: state.get("end"), last: PAGE_SIZE + 1 },
    signal,
  );
  if (items.length <= PAGE_SIZE) return { events: items, verdict, nextEnd: null };
  const oldestTimestamp = items[0].timestamp;
  const nextEnd = convertToNanoseconds(oldestTimestamp) + 1n;
  const events = items.filter((event) => event.timestamp !== oldestTimestamp);
  if (events.length > 0) return { events, verdict, nextEnd };
  const group = await fetchRange(source, "events", { ...filter, start: oldestTimestamp, end: nextEnd }, signal);
  return { events: group.items, verdict, nextEnd: oldestTimestamp };
}

export async function showEvents(view) {
  const pager = createFilterControls(view.state);
  view.root.append(pager);
  const { events, verdict, nextEnd } = await fetchPage(view);
  if (view.state.has("end")) pager.append(createLink(makeChangedUrl({ end: null }), "Newest"));
  if (nextEnd !== null) pager.append(createLink(makeChangedUrl({ end: nextEnd }), "Older"));
  if (events.length === 0) pager.append(createNote(view.state.has("end") ? "No earlier events" : "No events"));
  const columns = listColumns(view.source);
  const body = createElement("tbody", {});
  for (const event of events.toReversed()) body.append(createRow(columns, event));
  const verdictElement = createVerdict(verdict);
  view.root.append(verdictElement, createTable(columns, body));
  verdictElement.replaceWith(createVerdict(verdict, await fetchExpiry(view.source, view.signal)));
}

/** The newest events of a source, which each poll updates. */
class Tail {
  body = createElement("tbody", {});
  #source;
  #filter;
  #columns;
  #entries = []; // Each has an event and its row, the oldest first.
  #start = null; // The entries are final below it.
  #lostRanges = [];
  #skippedStories = new Set();
  #expiredBefore = null;

  constructor(source, filter, columns) {
    this.#source = source;
    this.#filter = filter;
    this.#columns = columns;
  }

  /** Returns the verdict, with the gaps of all polls since the rows were loaded, and the result of fetchExpiry. */
  async pollEvents(signal) {
    if (this.#start !== null && (await this.#hasRemovedEvents(signal))) {
      this.#setEntries([]);
      this.#start = null;
    }
    if (this.#start === null) this.#expiredBefore = await fetchExpiry(this.#source, signal);
    const { items, verdict } = await this.#fetchEvents(this.#start, PAGE_SIZE, signal);
    // A full reply may have omitted events, which must not leave a gap above older rows.
    const keptEntries = items.length === PAGE_SIZE ? [] : this.#entries.filter(({ event }) => !event.provisional);
    const newEntries = items.map((event) => ({ event, row: createRow(this.#columns, event) }));
    this.#setEntries([...keptEntries, ...newEntries].slice(-PAGE_SIZE));

    if (this.#start === null || verdict.complete_through > this.#start) this.#start = verdict.complete_through;
    const isNew = (range) => !this.#lostRanges.some(({ story, end }) => story === range.story && end === range.end);
    this.#lostRanges.push(...(verdict.lost_ranges ?? []).filter(isNew));
    for (const story of verdict.skipped_stories ?? []) this.#skippedStories.add(story);
    const gaps = { lost_ranges: this.#lostRanges, skipped_stories: [...this.#skippedStories] };
    if (this.#lostRanges.length > 0) gaps.verdict = "incomplete";
    return { verdict: { ...verdict, ...gaps }, expiredBefore: this.#expiredBefore };
  }

  #fetchEvents(start, last, signal, wait = "1s") {
    return fetchRange(this.#source, "events", { ...this.#filter, start, last, wait }, signal);
  }

  /** Returns whether the event of a row has expired, or its story was deleted. */
  async #hasRemovedEvents(signal) {
    const start = this.#entries[0]?.event.timestamp ?? this.#start;
    const skippedStories = (await this.#fetchEvents(start, 1, signal, "0s")).verdict.skipped_stories ?? [];
    if (this.#source.story !== null) return skippedStories.length > 0;
    for (const story of skippedStories) {
      const oldest = this.#entries.find(({ event }) => event.story === story)?.event;
      if (!oldest) continue;
      const range = { start: oldest.timestamp, end: convertToNanoseconds(oldest.timestamp) + 1n, last: 1, wait: "0s" };
      const { verdict } = await fetchRange(this.#source, "events", range, signal);
      if (verdict.skipped_stories?.includes(story)) return true;
    }
    return false;
  }

  /** Leaves the remaining rows in place, with their selection and their open payloads. */
  #setEntries(entries) {
    for (const entry of this.#entries) if (!entries.includes(entry)) entry.row.remove();
    for (const { row } of entries) if (row.parentNode === null) this.body.prepend(row);
    this.#entries = entries;
  }
}

/**
 * Polls for the last events above complete_through. A follow would deliver every event of a busy story, far more than
 * a browser can take.
 */
export async function showTail(view) {
  const { root, source, state, signal } = view;
  const columns = listColumns(source);
  const tail = new Tail(source, readFilter(state), columns);
  const pauseLink = createLink(makeChangedUrl({ view: "events" }), "Pause");
  const status = createElement("div", {});
  root.append(createFilterControls(state, pauseLink), status, createTable(columns, tail.body));
  const showNotLive = (cause) =>
    status.replaceChildren(
      createElement("p", { className: "error" }, `The tail is not live, and tries again. ${cause}`),
    );

  let hasLoaded = false;
  while (!signal.aborted) {
    const timer = setTimeout(showNotLive, MAX_LIVE_DELAY_MS, "The coordinator has not answered.");
    try {
      if (!document.hidden) {
        const pollSignal = AbortSignal.any([signal, AbortSignal.timeout(POLL_TIMEOUT_MS)]);
        const { verdict, expiredBefore } = await tail.pollEvents(pollSignal);
        status.replaceChildren(createVerdict(verdict, expiredBefore));
        pauseLink.href = makeChangedUrl({ view: "events", end: verdict.end });
        hasLoaded = true;
      }
    } catch (error) {
      const isDeleted = hasLoaded && source.story !== null && error.code === "NOT_FOUND";
      showNotLive(isDeleted ? "This story was deleted." : error.message);
      if (error.needsToken) {
        status.replaceChildren();
        throw error;
      }
    } finally {
      clearTimeout(timer);
    }
    root.ariaBusy = "false";
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
