// The table of runs, below the charts of those that are compared.

import { canRequestName, fetchExpiry, fetchObject, fetchRange, makeSourcePath } from "./api.js";
import { MAX_COMPARED_COUNT, RunCharts, createSwatch } from "./charts.js";
import {
  createBadge,
  createControls,
  createElement,
  createInput,
  createLink,
  createNote,
  createSelect,
  createVerdict,
} from "./elements.js";
import { compareCodePoints, createNumberFormatter, formatCount, formatTime } from "./format.js";
import { changeState, getStoryName, makeUrl, readState } from "./location.js";
import { discoverMetrics } from "./metrics.js";
import { createPagedTable, filterItems, parseSort, sortItems } from "./sorted_table.js";

const MAX_RUN_COUNT = 20_000;
const MAX_FIELD_COUNT = 32;
const DEFAULT_FIELD_COUNT = 8;
const DEFAULT_COMPARED_COUNT = 5;
const MAX_CLAIM_STORY_COUNT = 100;
const DEFAULT_SORT = "-last_timestamp";
const FIELD_KEY_PREFIX = "field.";
const STATISTICS = [["", "Last"], ...["Max", "Min", "First", "Sum"].map((title) => [title.toLowerCase(), title])];
const START_OPTIONS = [
  ["", "All time"],
  ["now-1h", "Last hour"],
  ["now-24h", "Last day"],
  ["now-7d", "Last week"],
];

const getStatistic = (state) => STATISTICS.find(([name]) => name === state.get("statistic"))?.[0] || "last";
// A story's name has no slash.
const makeRunKey = (storyName, runId) => `${storyName}/${runId ?? ""}`;

/** The order in which the server selects the rows, if there are too many. */
function getServerOrder(state, fields) {
  const sort = state.get("sort") ?? DEFAULT_SORT;
  const { key, isDescending } = parseSort(sort);
  const field = fields.find((path) => FIELD_KEY_PREFIX + path === key);
  if (field) return `${isDescending ? "-" : ""}${field}.${getStatistic(state)}`;
  return ["story", "run_id", "count", "first_timestamp", "last_timestamp"].includes(key) ? sort : DEFAULT_SORT;
}

/** Returns the value by which the server sorts. A sum that has overflowed is null in JSON. */
function getFieldValue(field, statistic) {
  if (field.count === 0 || (statistic !== "sum" && field[statistic] === null)) return null;
  return field[statistic] ?? (field.max + field.min < 0 ? -Infinity : Infinity);
}

/** The server's order of rows with equal values. */
const compareRuns = (left, right) =>
  compareCodePoints(left.story, right.story) || compareCodePoints(left.run_id ?? "", right.run_id ?? "");

/** Without `field`, the metrics by which the URL sorts or draws are among the defaults, whatever the last events have. */
function selectFields(state, discoveredPaths) {
  if (state.has("field")) return [...new Set(state.getAll("field"))].filter(Boolean);
  const keys = [parseSort(state.get("sort") ?? "").key, state.get("x") ?? ""];
  const usedPaths = keys
    .filter((key) => key.startsWith(FIELD_KEY_PREFIX))
    .map((key) => key.slice(FIELD_KEY_PREFIX.length));
  return [...new Set([...discoveredPaths.slice(0, DEFAULT_FIELD_COUNT), ...usedPaths])].filter(Boolean);
}

function convertToRun(row, source) {
  const storyName = getStoryName(row.story);
  const name = row.run_id ?? "(no run id)";
  const label = source.story === null ? `${storyName} / ${name}` : name;
  return { ...row, storyName, name, label, key: makeRunKey(storyName, row.run_id), claim: null };
}

/** Gives each run the newest claim that has its run id, or else has no run id and that operation id. */
async function loadClaims(runs, chronicle, signal) {
  const storyNames = [...new Set(runs.map((run) => run.storyName))];
  if (storyNames.length > MAX_CLAIM_STORY_COUNT) return `Claims are shown for up to ${MAX_CLAIM_STORY_COUNT} stories.`;
  const runsByKey = new Map(runs.map((run) => [run.key, run]));
  const requestedNames = storyNames.filter(canRequestName);
  let isComplete = requestedNames.length === storyNames.length;
  for (const story of requestedNames) {
    const listing = await fetchObject(`${makeSourcePath({ chronicle, story })}/claims`, {}, signal);
    isComplete &&= listing.complete;
    for (const claim of listing.items) {
      const run = runsByKey.get(makeRunKey(story, claim.run_id ?? claim.operation_id));
      if (run && (claim.timestamp ?? "") >= (run.claim?.timestamp ?? "")) run.claim = claim;
    }
  }
  return isComplete ? "" : "The claims are incomplete.";
}

function createSelector(run, comparedRuns) {
  const index = comparedRuns.indexOf(run);
  const checkbox = createElement("input", {
    type: "checkbox",
    value: run.key,
    ariaLabel: `Compare ${run.label}`,
    checked: index >= 0,
    disabled: index < 0 && comparedRuns.length >= MAX_COMPARED_COUNT,
  });
  checkbox.onchange = () => {
    const keys = (index < 0 ? [...comparedRuns, run] : comparedRuns.toSpliced(index, 1)).map(({ key }) => key);
    changeState({ compare: keys.length ? keys : "" });
  };
  return createElement("span", {}, checkbox, index < 0 ? null : createSwatch(index));
}

function makeFieldColumn(runs, path, statistic) {
  const getValue = (run) => getFieldValue(run.fields[path], statistic);
  const formatValue = createNumberFormatter(runs.map(getValue).filter((value) => value !== null));
  const render = (number) => createElement("span", { title: number }, formatValue(number));
  return { title: path, key: FIELD_KEY_PREFIX + path, getValue, render, className: "number" };
}

function listColumns(view, runs, fields, statistic) {
  const { chronicle, story } = view.source;
  const renderName = (name, run) =>
    createLink(makeUrl({ chronicle, story: run.storyName, view: "events", run: run.run_id ?? "" }), name);
  const renderClaim = (state, { claim }) =>
    createBadge(state, `${claim.operation_id}: generation ${claim.generation}, owner ${claim.owner ?? "none"}`);
  const makeTimeColumn = (title, key) => ({
    title,
    key,
    getValue: (run) => run[key],
    render: (time) => formatTime(time, 19),
    className: "number",
  });
  return [
    { title: "Run", key: "run_id", getValue: (run) => run.name, render: renderName, className: "name" },
    ...(story === null ? [{ title: "Story", key: "story", getValue: (run) => run.storyName, className: "name" }] : []),
    { title: "Claim", key: "claim", getValue: (run) => run.claim?.state ?? null, render: renderClaim },
    ...fields.map((path) => makeFieldColumn(runs, path, statistic)),
    { title: "Events", key: "count", getValue: (run) => run.count, render: formatCount, className: "number" },
    makeTimeColumn("First event (UTC)", "first_timestamp"),
    makeTimeColumn("Last event (UTC)", "last_timestamp"),
  ];
}

function createFieldControls(fields, discoveredPaths) {
  const setFields = (paths) => changeState({ field: paths.length ? paths : "" });
  const createButton = (path) =>
    createElement(
      "button",
      { ariaLabel: `Remove ${path}`, onclick: () => setFields(fields.filter((other) => other !== path)) },
      `${path} ×`,
    );
  const suggestions = discoveredPaths.filter((path) => !fields.includes(path)).slice(0, 1000);
  const input = createElement("input", {
    name: "field",
    placeholder: "Add a metric",
    ariaLabel: "Add a metric",
    disabled: fields.length >= MAX_FIELD_COUNT,
  });
  input.onchange = () => setFields([...fields, input.value]);
  input.setAttribute("list", "paths");
  return createControls(
    ...fields.map(createButton),
    input,
    createElement("datalist", { id: "paths" }, ...suggestions.map((path) => new Option(path))),
  );
}

export async function showRuns(view) {
  const { root, source, signal } = view;
  const range = { start: view.state.get("start"), end: view.state.get("end"), kind: view.state.get("kind") };
  const { kinds, paths } = await discoverMetrics(source, range, signal);
  const fields = selectFields(view.state, paths);
  root.append(
    createControls(
      createSelect("Range", "start", START_OPTIONS, range.start ?? ""),
      range.end === null ? null : createNote(`until ${range.end}`),
      createSelect("Kind", "kind", [["", "All"], ...kinds.map((kind) => [kind, kind])], range.kind ?? ""),
      createFieldControls(fields, paths),
    ),
  );

  const order = getServerOrder(readState(), fields);
  const query = { ...range, field: fields, group_by: ["story", "run_id"], order_by: order, limit: MAX_RUN_COUNT };
  const { items, verdict } = await fetchRange(source, "summary", query, signal);
  const hasMetrics = (row) => fields.some((path) => row.fields[path].count > 0);
  // Claims and their checkpoints would otherwise add a row without a run id to every campaign.
  const runs = items.filter((row) => row.run_id !== null || hasMetrics(row)).map((row) => convertToRun(row, source));
  runs.sort(compareRuns);
  const isTruncated = verdict.row_count > items.length;
  const charts = new RunCharts(view, fields, range, verdict);
  const verdictElement = createVerdict(verdict);
  const statisticControl = createElement("span", {});
  const claimNote = createNote("Loading the claims…");
  const table = createElement("div", { id: "runs" });
  const limitNote = `The table has the first ${formatCount(items.length)} of ${formatCount(verdict.row_count)} runs by ${order}.`;
  const filterInput = createInput("Filter", "filter", view.state.get("filter"), true);
  root.append(
    verdictElement,
    charts.root,
    createControls(filterInput, statisticControl, isTruncated ? createNote(limitNote) : null, claimNote),
    table,
  );

  const columnsByStatistic = {};
  view.onChange = (state) => {
    if (isTruncated && getServerOrder(state, fields) !== order) return view.reload();
    const sort = state.get("sort") ?? DEFAULT_SORT;
    const statistic = getStatistic(state);
    const columns = (columnsByStatistic[statistic] ??= listColumns(view, runs, fields, statistic));
    const sortedRuns = sortItems(
      filterItems(runs, (run) => run.label, state.get("filter")),
      columns,
      sort,
    );
    const comparedRuns = state.has("compare")
      ? [...new Set(state.getAll("compare"))]
          .slice(0, MAX_COMPARED_COUNT)
          .flatMap((key) => runs.find((run) => run.key === key) ?? [])
      : sortedRuns.filter(hasMetrics).slice(0, DEFAULT_COMPARED_COUNT);
    const selector = { title: "", render: (_, run) => createSelector(run, comparedRuns), className: "selector" };
    const focusedKey = table.contains(document.activeElement) ? document.activeElement.value : undefined;
    statisticControl.replaceChildren(createSelect("Value", "statistic", STATISTICS, state.get("statistic") ?? ""));
    table.replaceChildren(createPagedTable(sortedRuns, [selector, ...columns], sort, state.get("page"), "runs"));
    [...table.querySelectorAll("input")]
      .find((checkbox) => checkbox.value === focusedKey)
      ?.focus({ preventScroll: true });
    charts.showRuns(comparedRuns, state);
  };
  view.onChange(readState());

  verdictElement.replaceWith(createVerdict(verdict, await fetchExpiry(source, signal)));
  claimNote.textContent = await loadClaims(runs, source.chronicle, signal).catch(
    (error) => `The claims are incomplete. ${error.message}`,
  );
  signal.throwIfAborted();
  view.onChange(readState());
}
