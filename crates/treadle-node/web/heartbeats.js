// Plots heartbeat round trips since the page was opened, on a scale that suits both a healthy and an overloaded cluster.

import { byId, milliseconds, show } from "./draw.js";

const [SHORTEST_SPAN_MS, LONGEST_SPAN_MS] = [30_000, 300_000];
const GRID_S = [0.0001, 0.001, 0.01, 0.1, 1];
const PROMISED_S = 0.1;
const MARGIN = { left: 62, right: 60, top: 10, bottom: 24 };

let samples = [];

export function drawHeartbeats(nodes) {
  const at = performance.now();
  const times = nodes.map((node) => node.usage?.slowest_heartbeat_s ?? null).filter((time) => time !== null);
  times.sort((a, b) => a - b);
  samples = samples.filter((sample) => at - sample.at < LONGEST_SPAN_MS);
  if (times.length) samples.push({ at, median: times[(times.length - 1) >> 1], worst: times.at(-1) });

  const chart = byId("heartbeats");
  const [right, bottom] = [chart.clientWidth - MARGIN.right, chart.clientHeight - MARGIN.bottom];
  const span = Math.max(SHORTEST_SPAN_MS, at - (samples[0]?.at ?? at));
  const x = (time) => right - ((at - time) / span) * (right - MARGIN.left);
  const height = (seconds) => Math.log(seconds / GRID_S[0]) / Math.log(GRID_S.at(-1) / GRID_S[0]);
  const y = (seconds) => bottom - Math.min(Math.max(height(seconds), 0), 1) * (bottom - MARGIN.top);

  const grid = GRID_S.flatMap((seconds) => [
    shape("path", { class: seconds === PROMISED_S ? "promise" : "grid", d: `M${MARGIN.left} ${y(seconds)}H${right}` }),
    label(MARGIN.left - 8, y(seconds), "end", milliseconds(seconds)),
  ]);
  const axis = [
    label(MARGIN.left, bottom + 16, "start", `${Math.round(span / 1000)} s ago`),
    label(right, bottom + 16, "end", times.length ? "now" : "No node has heard from another lately."),
  ];
  const last = samples.at(-1);
  const labelY = last && { median: y(last.median), worst: Math.min(y(last.worst), y(last.median) - 13) };
  const lines = (last ? ["median", "worst"] : []).flatMap((name) => [
    shape("polyline", { class: name, points: samples.map((sample) => [x(sample.at), y(sample[name])]).join(" ") }),
    label(right + 6, labelY[name], "start", milliseconds(last[name])),
  ]);
  show(chart, [...grid, ...axis, ...lines]);
}

function shape(tag, attributes) {
  const made = document.createElementNS(byId("heartbeats").namespaceURI, tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  return made;
}

function label(x, y, anchor, words) {
  const made = shape("text", { x, y, "text-anchor": anchor });
  made.append(words);
  return made;
}
