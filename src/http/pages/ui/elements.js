// Builds the page's elements. Users' text reaches the document only as text nodes and plain properties.

import { escapeDirectionOverrides, formatTime } from "./format.js";
import { changeState } from "./location.js";

/** Null children are omitted. */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  const escapeChild = (child) => (typeof child === "string" ? escapeDirectionOverrides(child) : child);
  element.append(...children.filter((child) => child !== null).map(escapeChild));
  return element;
}

export const createLink = (href, text) => createElement("a", { href }, text);
export const createNote = (text) => createElement("span", { className: "note" }, text);
export const createBadge = (text, title = "") => createElement("span", { className: `badge ${text}`, title }, text);
export const createControls = (...children) => createElement("div", { className: "controls" }, ...children);

/** Sets the URL's parameter `name`. `options` has pairs of a value and a title, where "" removes the parameter. */
export function createSelect(label, name, options, selectedValue) {
  const isListed = options.some(([value]) => value === selectedValue);
  const select = createElement(
    "select",
    { name, onchange: () => changeState({ [name]: select.value || null, page: null }) },
    ...[...options, ...(isListed ? [] : [[selectedValue, selectedValue]])].map(
      ([value, title]) => new Option(title, value),
    ),
  );
  select.value = selectedValue;
  return createElement("label", {}, `${label} `, select);
}

/**
 * Sets the URL's parameter `name`, and removes `pageName`: after each key with `isImmediate`, and otherwise once the
 * text is entered.
 */
export function createInput(label, name, value, isImmediate = false, pageName = "page") {
  const input = createElement("input", { name, value: value ?? "", type: "search" });
  input[isImmediate ? "oninput" : "onchange"] = () =>
    changeState({ [name]: input.value || null, [pageName]: null }, isImmediate);
  return createElement("label", {}, `${label} `, input);
}

function describeItems(label, items) {
  const MAX_COUNT = 3;
  if (!items?.length) return "";
  const suffix = items.length > MAX_COUNT ? `, and ${items.length - MAX_COUNT} more` : "";
  return ` ${label}: ${items.slice(0, MAX_COUNT).join(", ")}${suffix}.`;
}

/** `expiredBefore` is a result of fetchExpiry. */
export function createVerdict(verdict, expiredBefore) {
  const isComplete = verdict.verdict === "complete";
  const formatRange = (range) => `${range.story} from ${formatTime(range.start)} to ${formatTime(range.end)}`;
  return createElement(
    "p",
    { className: `verdict ${isComplete ? "complete" : "incomplete"}`, title: verdict.complete_through },
    createElement("strong", {}, isComplete ? "Complete" : "Incomplete"),
    ` — final through ${formatTime(verdict.complete_through)} UTC.`,
    verdict.closes_at ? ` The rest closes at about ${formatTime(verdict.closes_at)}.` : "",
    expiredBefore ? ` Events before ${formatTime(expiredBefore)} have expired.` : "",
    describeItems("Lost", verdict.lost_ranges?.map(formatRange)),
    describeItems("Overdue keepers", verdict.overdue_keepers),
    describeItems("Partly expired or deleted", verdict.skipped_stories),
  );
}
