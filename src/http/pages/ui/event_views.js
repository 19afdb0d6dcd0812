// A page of events, and the live tail. Both show the newest first.

import { fetchRange } from "./api.js";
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
    state.get("run") === "" ? createLink(makeChangedUrl({ run: null }), "Only events without a run id ×") : null;
  return createControls(
    createInput("Run", "run", state.get("run")),
    createInput("Kind", "kind", state.get("kind")),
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
  if (events.length === 0) pager.append(createNote("No events"));
  const columns = listColumns(view.source);
  const body = createElement("tbody", {});
  for (const event of events.toReversed()) body.append(createRow(columns, event));
  view.root.append(createVerdict(verdict), createTable(columns, body));
}

/**
 * Polls for the last events above complete_through. A follow would deliver every event of a busy story, far more than
 * a browser can take.
 */
export async function showTail(view) {
  const { root, source, state, signal } = view;
  const columns = listColumns(source);
  const pauseLink = createLink(makeChangedUrl({ view: "events" }), "Pause");
  const status = createElement("div", {});
  const body = createElement("tbody", {});
  root.append(createFilterControls(state, pauseLink), status, createTable(columns, body));

  let start = null;
  let provisionalRows = [];
  const lostRanges = [];
  const skippedStories = new Set();
  const pollEvents = async () => {
    const { items, verdict } = await fetchRange(
      source,
      "events",
      { ...readFilter(state), start, last: PAGE_SIZE },
      signal,
    );
    for (const row of provisionalRows) row.remove();
    // A full reply may have omitted events, which must not leave a gap above older rows.
    if (items.length === PAGE_SIZE) body.replaceChildren();
    const rows = items.map((event) => createRow(columns, event));
    provisionalRows = rows.filter((_, index) => items[index].provisional);
    body.prepend(...rows.toReversed());
    while (body.rows.length > PAGE_SIZE) body.lastChild.remove();

    if (start === null || verdict.complete_through > start) start = verdict.complete_through;
    const isNew = (range) => !lostRanges.some((known) => known.story === range.story && known.end === range.end);
    lostRanges.push(...(verdict.lost_ranges ?? []).filter(isNew));
    for (const story of verdict.skipped_stories ?? []) skippedStories.add(story);
    const gaps = { lost_ranges: lostRanges, skipped_stories: [...skippedStories] };
    status.replaceChildren(
      createVerdict({ ...verdict, ...gaps, verdict: lostRanges.length ? "incomplete" : verdict.verdict }),
    );
    pauseLink.href = makeChangedUrl({ view: "events", end: verdict.end });
  };

  while (!signal.aborted) {
    try {
      if (!document.hidden) await pollEvents();
    } catch (error) {
      if (error.needsToken) throw error;
      status.replaceChildren(
        createElement("p", { className: "error" }, `The tail is not live, and tries again. ${error.message}`),
      );
    }
    root.ariaBusy = "false";
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
