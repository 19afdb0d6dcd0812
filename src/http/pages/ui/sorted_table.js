// A table that the URL's parameters sort, filter and page control. It has elements for one page only.

import { createElement, createLink, createNote } from "./elements.js";
import { formatCount } from "./format.js";
import { makeChangedUrl } from "./location.js";

const PAGE_SIZE = 100;
const compareText = new Intl.Collator("en", { numeric: true }).compare;

/**
 * @typedef {object} Column
 * @property {string} title
 * @property {string} [key] Its name in `sort`. Absent if it cannot be sorted.
 * @property {(item) => string | number | null} [getValue] Null sorts last in both directions.
 * @property {(value, item) => Node | string} [render] Not called for null.
 * @property {string} [className] A column of the class "number" sorts in descending order first.
 */

export const parseSort = (sort) => ({ key: sort.replace(/^-/, ""), isDescending: sort.startsWith("-") });

/** Items with equal values keep their order. */
export function sortItems(items, columns, sort) {
  const { key, isDescending } = parseSort(sort);
  const column = columns.find((candidate) => candidate.key === key);
  if (!column) return items;
  const compareValues = (left, right) => (typeof left === "number" ? left - right : compareText(left, right));
  const entries = items.map((item) => ({ item, value: column.getValue(item) }));
  entries.sort(({ value: left }, { value: right }) => {
    if (left === null || right === null) return (left === null) - (right === null);
    if (left === right) return 0;
    return isDescending ? compareValues(right, left) : compareValues(left, right);
  });
  return entries.map((entry) => entry.item);
}

export function filterItems(items, getText, filter) {
  const lowercaseFilter = filter?.toLowerCase();
  return filter ? items.filter((item) => getText(item).toLowerCase().includes(lowercaseFilter)) : items;
}

function createHeader(column, sort) {
  const header = createElement("th", { className: column.className ?? "", scope: "col" });
  const { key, isDescending } = parseSort(sort);
  const isSorted = column.key === key;
  if (isSorted) header.setAttribute("aria-sort", isDescending ? "descending" : "ascending");
  const prefix = (isSorted ? !isDescending : column.className === "number") ? "-" : "";
  header.append(
    column.key ? createLink(makeChangedUrl({ sort: prefix + column.key, page: null }), column.title) : column.title,
  );
  return header;
}

function createCell(column, item) {
  const value = column.getValue?.(item);
  const content = value === null ? null : (column.render?.(value, item) ?? value);
  return createElement("td", { className: column.className ?? "" }, content);
}

export const createRow = (columns, item) =>
  createElement("tr", {}, ...columns.map((column) => createCell(column, item)));

export function createTable(columns, body, sort = "") {
  const head = createElement(
    "thead",
    {},
    createElement("tr", {}, ...columns.map((column) => createHeader(column, sort))),
  );
  return createElement("div", { className: "table" }, createElement("table", {}, head, body));
}

/** `items` must be sorted. `noun` is the plural of what they are. */
export function createPagedTable(items, columns, sort, pageText, noun) {
  const pageCount = Math.max(1, Math.ceil(items.length / PAGE_SIZE));
  const page = Math.min(pageCount, Math.max(1, parseInt(pageText) || 1));
  const startIndex = (page - 1) * PAGE_SIZE;
  const rows = items.slice(startIndex, startIndex + PAGE_SIZE).map((item) => createRow(columns, item));
  const range = `${formatCount(startIndex + 1)}–${formatCount(startIndex + rows.length)} of ${formatCount(items.length)}`;
  const pager = createElement(
    "div",
    { className: "pager" },
    createNote(`${rows.length ? range : "No"} ${noun}`),
    page > 1 ? createLink(makeChangedUrl({ page: page - 1 }), "Previous") : null,
    page < pageCount ? createLink(makeChangedUrl({ page: page + 1 }), "Next") : null,
  );
  return createElement("div", {}, pager, createTable(columns, createElement("tbody", {}, ...rows), sort));
}
