// The lists of chronicles and of a chronicle's stories.

import { fetchObject, makeSourcePath } from "./api.js";
import { createControls, createElement, createInput, createLink, createNote } from "./elements.js";
import { formatCount, formatTime } from "./format.js";
import { getStoryName, makeUrl, readState } from "./location.js";
import { createPagedTable, filterItems, sortItems } from "./sorted_table.js";

const MAX_ITEM_COUNT = 100_000;
const RENDER_INTERVAL_MS = 1000;

/** The first of `columns` has the name. */
async function showListing(view, path, columns, noun) {
  const items = [];
  const table = createElement("div", {});
  const note = createNote("");
  const render = (state) => {
    const sort = state.get("sort") ?? columns[0].key;
    const sortedItems = sortItems(filterItems(items, columns[0].getValue, state.get("filter")), columns, sort);
    table.replaceChildren(createPagedTable(sortedItems, columns, sort, state.get("page"), noun));
  };
  let pageToken = null;
  let renderTime = 0;
  do {
    const page = await fetchObject(path, { page_token: pageToken }, view.signal);
    if (pageToken === null) {
      view.root.append(createControls(createInput("Filter", "filter", view.state.get("filter"), true), note), table);
      view.onChange = render;
    }
    items.push(...page.items);
    pageToken = page.next_page_token ?? null;
    note.textContent = pageToken === null ? "" : `Only the first ${formatCount(items.length)} ${noun} are loaded.`;
    if (Date.now() < renderTime) continue;
    render(readState());
    renderTime = Date.now() + RENDER_INTERVAL_MS;
  } while (pageToken !== null && items.length < MAX_ITEM_COUNT);
  render(readState());
}

export function showChronicles(view) {
  const render = (chronicle) => createLink(makeUrl({ chronicle }), chronicle);
  const columns = [
    { title: "Chronicle", key: "name", getValue: (item) => item.chronicle, render },
    {
      title: "Stories",
      key: "stories",
      getValue: (item) => item.story_count,
      render: formatCount,
      className: "number",
    },
  ];
  return showListing(view, "chronicles", columns, "chronicles");
}

export function showStories(view) {
  const render = (story) => createLink(makeUrl({ chronicle: view.source.chronicle, story }), story);
  const columns = [
    { title: "Story", key: "name", getValue: (item) => getStoryName(item.story), render },
    { title: "State", key: "state", getValue: (item) => item.state },
    { title: "Retention", getValue: (item) => item.retention ?? "unlimited" },
    {
      title: "Created (UTC)",
      key: "created",
      getValue: (item) => item.created_at,
      render: (time) => formatTime(time, 19),
      className: "number",
    },
  ];
  return showListing(view, `${makeSourcePath(view.source)}/stories`, columns, "stories");
}
