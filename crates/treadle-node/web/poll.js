// Asks this node for data while the page is visible. A hidden page asks nothing, so the node stops polling the others.

import { byId, element, show } from "./draw.js";

const PATIENCE_MS = 15_000;
const token = new URLSearchParams(location.search).get("token");

// Returns the answer's status and text, or null if the node did not answer.
export function ask(path) {
  const request = { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(PATIENCE_MS) };
  return fetch(path, request)
    .then(async (response) => ({ status: response.status, text: await response.text() }))
    .catch(() => null);
}

export async function repeat(periodMs, refresh) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, periodMs));
  }
}

// Says in the page's header whether the page is up to date.
export function report(state, ...words) {
  document.body.className = state;
  show(byId("connection"), [element("span", "", ...words)]);
}

// Returns the address of one of the dashboard's pages, with this page's token.
export const pageUrl = (path, parameters = {}) => `${path}?${new URLSearchParams({ token, ...parameters })}`;
