// Polls the status API and renders it. Names reach the document only as text nodes.

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en");
const formatBytes = (bytes) => (bytes < 1e6 ? `${(bytes / 1e3).toFixed(1)} kB` : `${(bytes / 1e6).toFixed(1)} MB`);
const formatRole = (role) => `${role.live} of ${role.registered}`;

function formatWatermark(timestamp) {
  if (timestamp === null) return "unknown";
  return timestamp.startsWith("1970-") ? "none" : timestamp.slice(0, 19).replace("T", " ");
}

const STORY_COLUMNS = {
  Story: (story) => story.story,
  Lag: (story) => story.lag,
  "Held back by": (story) => story.overdue_keepers.join(", "),
  "Events/s": (story) => formatCount(story.events_per_second),
  "Merged through": (story) => formatWatermark(story.merged_through),
  "Archived through": (story) => formatWatermark(story.archived_through),
};

const limitToKeepers = (format) => (node) => (node.role === "keeper" && node.live ? format(node) : "");

const NODE_COLUMNS = {
  Node: (node) => node.name,
  Role: (node) => node.role,
  State: (node) => (node.live ? node.state : "not answering"),
  Address: (node) => node.address,
  "Partitions led": limitToKeepers((node) => `${node.led_partition_count} of ${node.partition_count}`),
  "Events/s": limitToKeepers((node) => formatCount(node.events_per_second)),
  Utilization: limitToKeepers((node) => `${node.utilization_percent}%`),
  "Clock error": limitToKeepers((node) => node.clock_error),
};

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

function renderTable(id, columns, items, isFailing) {
  const header = createElement("tr", ...Object.keys(columns).map((title) => createElement("th", title)));
  const rows = items.map((item) => {
    const row = createElement("tr", ...Object.values(columns).map((format) => createElement("td", format(item))));
    row.classList.toggle("failing", isFailing(item));
    return row;
  });
  getElement(id).replaceChildren(createElement("thead", header), createElement("tbody", ...rows));
}

function renderSummary(status) {
  const values = {
    "Events/s": formatCount(status.events_per_second),
    "Data/s": formatBytes(status.bytes_per_second),
    "Stories behind": `${formatCount(status.lagging_story_count)} of ${formatCount(status.story_count)}`,
    "Live keepers": formatRole(status.keepers),
    "Live mergers": formatRole(status.mergers),
    "Live coordinators": formatRole(status.coordinators),
    "Tolerated failure": status.tolerated_failure,
    "Largest clock error": status.max_clock_error,
    Balancer: status.balancer ?? "none",
  };
  const createItem = ([title, value]) => createElement("div", createElement("dt", title), createElement("dd", value));
  getElement("summary").replaceChildren(...Object.entries(values).map(createItem));
}

function renderHealth(text, errorMessage = "") {
  getElement("health").textContent = text;
  getElement("health").classList.toggle("failing", text !== "healthy");
  getElement("error").textContent = errorMessage;
  getElement("error").hidden = !errorMessage;
  getElement("content").classList.toggle("stale", Boolean(errorMessage));
}

function renderStatus(status, nodes) {
  renderHealth(status.healthy ? "healthy" : "degraded");
  renderSummary(status);
  getElement("problems").replaceChildren(...status.problems.map((problem) => createElement("li", problem)));
  getElement("story-note").textContent =
    status.story_count === 0
      ? "There are no stories yet. The first append creates one."
      : `${status.stories.length} of ${formatCount(status.story_count)}: those behind first, then the busiest. Times are UTC.`;
  renderTable("stories", STORY_COLUMNS, status.stories, (story) => story.overdue_keepers.length > 0);
  nodes.sort((left, right) => left.live - right.live);
  renderTable("nodes", NODE_COLUMNS, nodes, (node) => !node.live);
  getElement("content").hidden = false;
  getElement("login").hidden = true;
}

async function fetchJson(path) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${encodeURIComponent(token)}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (response.status === 401 || response.status === 403) getElement("login").hidden = false;
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function refreshStatus() {
  try {
    const [status, nodes] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/nodes")]);
    renderStatus(status, nodes.items);
  } catch (error) {
    renderHealth("unknown", `Cannot load the status: ${error.message}`);
  }
}

async function pollStatus() {
  await refreshStatus();
  setTimeout(pollStatus, REFRESH_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  refreshStatus();
});
pollStatus();
