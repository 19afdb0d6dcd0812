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

/** A sample without the field of the x axis takes its previous value, as when only some events have a step. */
function listPoints(samples, path, axis) {
  const points = [];
  let x;
  for (const sample of samples) {
    if (axis === "") x = sample.timeMs;
    else if (axis === "elapsed") x = (sample.occurredAtMs - samples[0].occurredAtMs) / 1000;
    else x = sample.numbers.get(axis.slice(FIELD_AXIS_PREFIX.length)) ?? x;
    if (x !== undefined && sample.numbers.has(path))
      points.push({ x, y: sample.numbers.get(path), isProvisional: sample.isProvisional });
  }
  return points;
}

/** Keeps the ends, and the extremes of each group of points. Chart.js's own decimation needs ascending x values. */
function decimatePoints(points) {
  if (points.length <= MAX_POINT_COUNT) return points;
  const groupSize = Math.ceil((2 * points.length) / MAX_POINT_COUNT);
  const keptPoints = new Set([points[0]]);
  for (let index = 0; index < points.length; index += groupSize) {
    const group = points.slice(index, index + groupSize);
    const lowest = group.reduce((left, right) => (right.y < left.y ? right : left));
    const highest = group.reduce((left, right) => (right.y > left.y ? right : left));
    for (const point of group) if (point === lowest || point === highest) keptPoints.add(point);
  }
  return [...keptPoints.add(points.at(-1))];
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
  const formatX = isTimeAxis ? formatMilliseconds : formatNumber;
  const valueScale = { ...style, ticks: { maxTicksLimit: 6, maxRotation: 0, callback: formatNumber } };
  const callbacks = {
    title: ([item]) => formatX(item.raw.x),
    label: (item) => `${item.dataset.label}: ${formatNumber(item.raw.y)}`,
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
        x: isTimeAxis ? { ...style, ...makeTimeScale(datasets, completeThroughMs) } : valueScale,
        y: valueScale,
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

  /** `verdict` is that of the table, whose range the charts show. */
  constructor(view, fields, kind, verdict) {
    this.#view = view;
    this.#query = { field: fields, kind, end: verdict.end };
    Chart.defaults.color = TEXT_COLOR;
    view.signal.addEventListener("abort", () => this.#destroyCharts());
  }

  /** Does nothing if the runs and the axis are those of the last call. */
  showRuns(runs, state) {
    const axis = state.get("x") ?? "";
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
    this.root.replaceChildren(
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
        makeDataset(run, runIndex, decimatePoints(listPoints(series[runIndex].samples, path, axis))),
      );
      return createChart(canvases[index], datasets, axis, completeThroughMs);
    });
  }
}
