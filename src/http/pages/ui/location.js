// The state of a view, which is all in the URL's fragment. docs/user/web-page.md lists the parameters.

import { encodeParameters } from "./api.js";

export const readState = () => new URLSearchParams(location.hash.slice(1));
export const makeUrl = (parameters) => `#${encodeParameters(parameters)}`;

/** Returns the URL of the current view with some parameters replaced. */
export function makeChangedUrl(changes) {
  const state = readState();
  const parameters = Object.fromEntries([...state.keys()].map((name) => [name, state.getAll(name)]));
  return makeUrl({ ...parameters, ...changes });
}

/** With `isMinor`, the change adds no entry to the browser's history. */
export function changeState(changes, isMinor = false) {
  location[isMinor ? "replace" : "assign"](makeChangedUrl(changes));
}

export const getStoryName = (storyPath) => storyPath.slice(storyPath.indexOf("/") + 1);
