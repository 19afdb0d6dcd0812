// The page's requests, all of which are GETs.

// The status page uses the same key.
const TOKEN_KEY = "token";

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

export class ApiError extends Error {
  constructor({ error, message }) {
    super(`${error}: ${message}`);
    this.code = error;
    this.needsToken = error === "UNAUTHENTICATED" || error === "PERMISSION_DENIED";
  }
}

/** An array repeats its parameter, and null or undefined omits it. */
export function encodeParameters(parameters) {
  const pairs = Object.entries(parameters).flatMap(([name, value]) => [value ?? []].flat().map((item) => [name, item]));
  return new URLSearchParams(pairs).toString();
}

/** A browser resolves these segments even if they are percent-encoded, and would read another source. */
export const canRequestName = (name) => name !== "." && name !== "..";

function encodeName(name) {
  if (!canRequestName(name)) throw new Error(`A browser cannot request the name "${name}".`);
  return encodeURIComponent(name);
}

/** `story` is null for the whole chronicle. */
export function makeSourcePath({ chronicle, story }) {
  return `chronicles/${encodeName(chronicle)}${story === null ? "" : `/stories/${encodeName(story)}`}`;
}

async function fetchText(path, parameters, signal) {
  const headers = hasToken()
    ? { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY))}` }
    : {};
  const response = await fetch(`v1/${path}?${encodeParameters(parameters)}`, { headers, signal });
  const text = await response.text();
  signal.throwIfAborted();
  if (response.ok) return text;
  const isOwnError = response.headers.get("Content-Type") === "application/json";
  throw new ApiError(isOwnError ? JSON.parse(text) : { error: response.status, message: response.statusText });
}

export async function fetchObject(path, parameters, signal) {
  return JSON.parse(await fetchText(path, parameters, signal));
}

/** Returns the time before which a story's events have expired. It is null for a chronicle, or if none is known. */
export async function fetchExpiry(source, signal) {
  if (source.story === null) return null;
  try {
    const story = await fetchObject(makeSourcePath(source), {}, signal);
    return story.retained_from > story.created_at ? story.retained_from : null;
  } catch (error) {
    if (error.code === "UNAVAILABLE") return null; // Reads can succeed without etcd.
    throw error;
  }
}

/** Returns the events or rows of a replay or a summary, and its verdict, which lists any gaps. */
export async function fetchRange(source, resource, parameters, signal) {
  const allParameters = { wait: "1s", skip_expired: true, skip_lost: true, ...parameters };
  const text = await fetchText(`${makeSourcePath(source)}/${resource}`, allParameters, signal);
  const items = text
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
  const verdict = items.pop();
  if (verdict?.error) throw new ApiError(verdict);
  if (!verdict?.verdict) throw new Error("The response ended before its verdict.");
  return { items, verdict };
}
