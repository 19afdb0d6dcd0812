// One chart for each metric, with a line for each compared run and a mark at complete_through.

import { createControls, createElement, createLink, createNote, createSelect } from "./elements.js";
import { convertToMilliseconds, formatNumber, formatTime } from "./format.js";
import { makeChangedUrl } from "./location.js";
import { fetchSeries } from "./run_series.js";

const COLORS = [
  "#3b7ddd",
  "#e8801a",
  "#2ca05a",
  "#d9453d",
  "#9467bd",
  "#17a8bd",
  "#e06cb4",
  "#a5a522",
  "#8c564b",
  "#888888",
];
export const MAX_COMPARED_COUNT = COLORS.length;
const MARK_COLOR = "#2ca05a";
const TEXT_COLOR = "#888";
const FIELD_AXIS_PREFIX = "field.";
const TIME_STEPS_MS = [
  1,
  2,
  5,
  10,
  20,
  50,
  100,
  200,
  500,
  ...[1, 2, 5, 15, 30, 60, 120, 300, 900, 1800, 3600, 7200, 21600, 43200, 86400].map((seconds) => seconds * 1000),
];
const TIME_TICK_COUNT = 4;
const MAX_POINT_COUNT = 500;

export function createSwatch(index) {
  const swatch = createElement("span", { className: "swatch" });
  swatch.style.background = COLORS[index];
  return swatch;
}

const formatMilliseconds = (timeMs) => formatTime(new Date(timeMs).toISOString());

/**
 * A sample without the field of the x axis takes its previous value, as when only some events have a step. A value that
 * is not finite has the y null, which interrupts the line.
 */
function listPoints({ samples, startMs }, path, axis) {
  const points = [];
  let x;
  for (const sample of samples) {
    if (axis === "") x = sample.timeMs;
    else if (axis === "elapsed") x = (sample.occurredAtMs - startMs) / 1000;
    else x = sample.numbers.get(axis.slice(FIELD_AXIS_PREFIX.length)) ?? x;
    const y = sample.numbers.get(path);
    if (Number.isFinite(x) && y !== undefined)
      points.push({ x, y: Number.isFinite(y) ? y : null, isProvisional: sample.isProvisional });
  }
  return points;
}

/** Keeps the ends, and the extremes and a gap of each group of points. Chart.js's own decimation needs ascending x values. */
function decimatePoints(points) {
  if (points.length <= MAX_POINT_COUNT) return points;
  const groupSize = Math.ceil((2 * points.length) / MAX_POINT_COUNT);
  const keptPoints = new Set([points[0]]);
  for (let index = 0; index < points.length; index += groupSize) {
    const group = points.slice(index, index + groupSize);
    const sorted = group.filter((point) => point.y !== null).sort((left, right) => left.y - right.y);
    const selected = [sorted[0], sorted.at(-1), group.find((point) => point.y === null)];
    for (const point of group) if (selected.includes(point)) keptPoints.add(point);
  }
  return [...keptPoints.add(points.at(-1))];
}

/**
 * Chart.js never finishes an axis whose range overflows, so huge values of the member `name` are divided. Returns the
 * function that formats a value of the axis.
 */
function scalePoints(datasets, name) {
  const points = datasets.flatMap(({ data }) => data).filter((point) => point[name] !== null);
  const divisor = points.some((point) => Math.abs(point[name]) > 1e300) ? 1e10 : 1;
  for (const point of points) point[name] /= divisor;
  return (value) => (Number.isFinite(value * divisor) ? formatNumber(value * divisor) : "");
}

function makeDataset(run, index, points) {
  const hasProvisionalPoints = points.some((point) => point.isProvisional);
  return {
    label: run.label,
    data: points,
    borderColor: COLORS[index],
    backgroundColor: COLORS[index],
    borderWidth: 1.5,
    pointRadius: points.length <= 30 ? 2 : 0,
    segment: hasProvisionalPoints
      ? { borderDash: ({ p1DataIndex }) => (points[p1DataIndex].isProvisional ? [3, 3] : undefined) }
      : undefined,
  };
}

/** The axis includes complete_through, unless that would leave the points less than two thirds of it. */
function makeTimeScale(datasets, completeThroughMs) {
  const times = datasets.flatMap(({ data }) => (data.length ? [data[0].x, data.at(-1).x] : []));
  if (times.length === 0) return { display: false };
  const [firstMs, lastMs] = [Math.min(...times), Math.max(...times)];
  const spanMs = Math.max(lastMs - firstMs, 1);
  const endMs = completeThroughMs < lastMs + spanMs / 2 ? Math.max(lastMs, completeThroughMs) : lastMs;
  const [min, max] = [firstMs - spanMs / 50, endMs + spanMs / 50];
  const minStepMs = (max - min) / TIME_TICK_COUNT;
  const dayMs = TIME_STEPS_MS.at(-1);
  const stepMs = TIME_STEPS_MS.find((step) => step >= minStepMs) ?? Math.ceil(minStepMs / dayMs) * dayMs;
  const afterBuildTicks = (scale) => {
    scale.ticks = [];
    for (let value = Math.ceil(min / stepMs) * stepMs; value <= max; value += stepMs) scale.ticks.push({ value });
  };
  const textRange = stepMs < 1000 ? [11, 23] : stepMs < 3600_000 ? [11, 19] : stepMs < dayMs ? [5, 16] : [0, 10];
  return {
    min,
    max,
    afterBuildTicks,
    ticks: { maxRotation: 0, callback: (timeMs) => formatMilliseconds(timeMs).slice(...textRange) },
  };
}

/** Draws a line at complete_through and shades what follows it. Off the axis, only the text remains. */
const COMPLETE_THROUGH_PLUGIN = {
  id: "completeThrough",
  beforeDatasetsDraw({ ctx: context, chartArea: area, scales }, _, { timeMs, isTimeAxis }) {
    const x = isTimeAxis ? Math.max(area.left, scales.x.getPixelForValue(timeMs)) : Infinity;
    context.save();
    if (x <= area.right) {
      context.fillStyle = "#e902";
      context.fillRect(x, area.top, area.right - x, area.height);
      context.fillStyle = MARK_COLOR;
      context.fillRect(x - 1, area.top - 4, 2, area.height + 4);
    }
    const text = `complete through ${formatMilliseconds(timeMs).slice(5, 19)}${isTimeAxis && x > area.right ? " →" : ""}`;
    Object.assign(context, {
      fillStyle: MARK_COLOR,
      font: "11px system-ui, sans-serif",
      textAlign: "right",
      textBaseline: "bottom",
    });
    context.fillText(
      text,
      Math.min(area.right, Math.max(x, area.left + context.measureText(text).width)),
      area.top - 5,
    );
    context.restore();
  },
};

function createChart(canvas, datasets, axis, completeThroughMs) {
  const isTimeAxis = axis === "";
  const style = { type: "linear", grid: { color: "#8882" } };
  const formatX = isTimeAxis ? formatMilliseconds : scalePoints(datasets, "x");
  const formatY = scalePoints(datasets, "y");
  const makeValueScale = (callback) => ({ ...style, ticks: { maxTicksLimit: 6, maxRotation: 0, callback } });
  const callbacks = {
    title: ([item]) => formatX(item.raw.x),
    label: (item) => `${item.dataset.label}: ${formatY(item.raw.y)}`,
  };
  return new Chart(canvas, {
    type: "line",
    data: { datasets },
    plugins: [COMPLETE_THROUGH_PLUGIN],
    options: {
      animation: false,
      maintainAspectRatio: false,
      layout: { padding: { top: 20 } },
      interaction: { mode: "nearest", intersect: false },
      scales: {
        x: isTimeAxis ? { ...style, ...makeTimeScale(datasets, completeThroughMs) } : makeValueScale(formatX),
        y: makeValueScale(formatY),
      },
      plugins: {
        legend: { display: false },
        tooltip: { callbacks },
        completeThrough: { timeMs: completeThroughMs, isTimeAxis },
      },
    },
  });
}

export class RunCharts {
  root = createElement("section", {});
  #view;
  #query;
  #series = new Map(); // Promises, by run.
  #charts = [];
  #selection = null;

  /** `range` and `verdict` are those of the table, whose events the charts show. */
  constructor(view, fields, { kind, start }, verdict) {
    this.#view = view;
    this.#query = { field: fields, kind, start, end: verdict.end };
    Chart.defaults.color = TEXT_COLOR;
    view.signal.addEventListener("abort", () => this.#destroyCharts());
  }

  /** Does nothing if the runs and the axis are those of the last call. */
  showRuns(runs, state) {
    const axes = ["elapsed", ...this.#query.field.map((path) => FIELD_AXIS_PREFIX + path)];
    const axis = axes.includes(state.get("x")) ? state.get("x") : "";
    const selection = JSON.stringify([axis, state.has("compare"), runs.map((run) => run.key)]);
    if (selection === this.#selection || this.#query.field.length === 0) return;
    this.#selection = selection;
    this.root.ariaBusy = "true";
    Promise.all(runs.map((run) => this.#loadSeries(run)))
      .then((series) => {
        if (selection === this.#selection) this.#render(runs, series, axis, state.has("compare"));
      })
      .catch((error) => {
        if (selection !== this.#selection) return;
        this.#destroyCharts();
        this.root.ariaBusy = "false";
        this.root.replaceChildren(
          createElement("p", { className: "error" }, `Cannot load the charts. ${error.message}`),
        );
      });
  }

  #loadSeries(run) {
    const { source, signal } = this.#view;
    const series = this.#series.get(run) ?? fetchSeries(source.chronicle, run, this.#query, signal);
    this.#series.delete(run);
    this.#series.set(run, series);
    series.catch(() => this.#series.delete(run));
    if (this.#series.size > 5 * MAX_COMPARED_COUNT) this.#series.delete(this.#series.keys().next().value);
    return series;
  }

  #destroyCharts() {
    for (const chart of this.#charts.splice(0)) chart.destroy();
  }

  #render(runs, series, axis, isSelected) {
    this.#view.signal.throwIfAborted();
    this.#destroyCharts();
    const fields = this.#query.field;
    const axes = [
      ["", "Time (UTC)"],
      ["elapsed", "Seconds since the run's start"],
      ...fields.map((path) => [FIELD_AXIS_PREFIX + path, path]),
    ];
    const createEntry = (run, index) =>
      createElement("span", {}, createSwatch(index), run.label, series[index].hasMeans ? createNote(" (means)") : null);
    const selectionNote = isSelected
      ? createLink(makeChangedUrl({ compare: null }), "Compare the first rows")
      : createNote("These are the table's first rows. Select others there.");
    const grid = createElement("div", { className: "charts" });
    const hasGaps = series.some(({ verdict }) => verdict.skipped_stories || verdict.lost_ranges);
    const gapNote = "The charts lack events that have expired, or were deleted or lost. Refresh to update the table.";
    this.root.replaceChildren(
      hasGaps ? createElement("p", { className: "error" }, gapNote) : "",
      createControls(
        createSelect("X axis", "x", axes, axis),
        createElement("div", { className: "legend" }, ...runs.map(createEntry)),
        runs.length || isSelected ? selectionNote : null,
      ),
      grid,
    );
    this.root.ariaBusy = "false";
    if (runs.length === 0) return;

    const completeThroughMs = Math.min(...series.map(({ verdict }) => convertToMilliseconds(verdict.complete_through)));
    const paths = fields.filter((path) => FIELD_AXIS_PREFIX + path !== axis);
    const canvases = paths.map((path) => createElement("canvas", { role: "img", ariaLabel: `Chart of ${path}` }));
    const createFigure = (path, index) =>
      createElement(
        "figure",
        {},
        createElement("figcaption", { title: path }, path),
        createElement("div", {}, canvases[index]),
      );
    grid.append(...paths.map(createFigure));
    this.#charts = paths.map((path, index) => {
      const datasets = runs.map((run, runIndex) =>
        makeDataset(run, runIndex, decimatePoints(listPoints(series[runIndex], path, axis))),
      );
      return createChart(canvases[index], datasets, axis, completeThroughMs);
    });
  }
}
