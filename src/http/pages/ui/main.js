// Shows the view that the URL names.

import { hasToken, removeToken, setToken } from "./api.js";
import { createElement, createLink } from "./elements.js";
import { showEvents, showTail } from "./event_views.js";
import { showChronicles, showStories } from "./listing_views.js";
import { makeUrl, readState } from "./location.js";
import { showRuns } from "./runs_view.js";

/**
 * @typedef {object} View
 * @property {HTMLElement} root
 * @property {{chronicle: ?string, story: ?string}} source
 * @property {URLSearchParams} state The parameters with which it was loaded.
 * @property {AbortSignal} signal Aborted once another view replaces it.
 * @property {() => void} reload
 * @property {?(state: URLSearchParams) => void} onChange Set by the view. It gets changes of LOCAL_PARAMETERS.
 */

// A change of any other parameter loads the view again.
const LOCAL_PARAMETERS = ["sort", "filter", "page", "statistic", "compare", "x"];
const TABS = [
  { name: "stories", title: "Stories", show: showStories },
  { name: "runs", title: "Runs", show: showRuns },
  { name: "events", title: "Events", show: showEvents },
  { name: "tail", title: "Live tail", show: showTail },
];

const getElement = (id) => document.getElementById(id);
const getDataKey = (state) => JSON.stringify([...state].filter(([name]) => !LOCAL_PARAMETERS.includes(name)));
let currentView = null;
let controller = null;

function renderHeader({ chronicle, story }) {
  const links = [createLink("#", "storylog")];
  if (chronicle !== null) links.push(" / ", createLink(makeUrl({ chronicle }), chronicle));
  if (chronicle !== null && story !== null) links.push(" / ", createLink(makeUrl({ chronicle, story }), story));
  getElement("breadcrumbs").replaceChildren(...links);
  document.title = getElement("breadcrumbs").textContent;
  getElement("logout").hidden = !hasToken();
  getElement("error").hidden = getElement("login").hidden = true;
}

function showSource(view) {
  const { source, state } = view;
  const tabs = source.story === null ? TABS : TABS.slice(1);
  const selectedTab = tabs.find((tab) => tab.name === state.get("view")) ?? tabs[0];
  const createTab = (tab) => {
    const filter = ["events", "tail"].includes(tab.name) ? { run: state.get("run"), kind: state.get("kind") } : {};
    const href = makeUrl({ ...source, view: tab.name, ...filter });
    return createElement("a", { href, ariaCurrent: tab === selectedTab ? "page" : null }, tab.title);
  };
  view.root.append(createElement("nav", { className: "tabs" }, ...tabs.map(createTab)));
  return selectedTab.show(view);
}

async function loadView() {
  controller?.abort();
  controller = new AbortController();
  const state = readState();
  const source = { chronicle: state.get("chronicle"), story: state.get("story") };
  const root = createElement("main", { id: "view", ariaBusy: "true" });
  const view = { root, source, state, signal: controller.signal, reload: loadView, onChange: null };
  currentView = view;
  getElement("view").replaceWith(root);
  renderHeader(source);
  try {
    await (source.chronicle === null ? showChronicles(view) : showSource(view));
  } catch (error) {
    if (view.signal.aborted) return;
    Object.assign(getElement("error"), { textContent: error.message, hidden: false });
    getElement("login").hidden = !error.needsToken;
  }
  root.ariaBusy = "false";
}

window.addEventListener("hashchange", () => {
  const state = readState();
  if (getDataKey(state) !== getDataKey(currentView.state)) return loadView();
  // After the browser's Back, the text differs from the URL.
  const filterInput = currentView.root.querySelector("input[name=filter]");
  if (filterInput && filterInput !== document.activeElement) filterInput.value = state.get("filter") ?? "";
  currentView.onChange?.(state);
});
getElement("refresh").addEventListener("click", loadView);
getElement("logout").addEventListener("click", () => {
  removeToken();
  loadView();
});
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  event.target.reset();
  loadView();
});
loadView();
