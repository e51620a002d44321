// Draws a job's profile: the likeliest causes of slowness, its stages over time, and the figures of each function.

import { byId, bytes, count, element, show } from "./draw.js";

const TICKS = 4;

export function drawProfile(profile) {
  document.querySelectorAll(".profile").forEach((section) => (section.hidden = !profile));
  if (!profile) return;
  const causes = profile.causes.map(({ sentence }) => element("li", "cause", sentence));
  const account = profile.account ? [element("li", "quiet", profile.account)] : [];
  show(byId("causes"), [...(causes.length ? causes : [element("li", "", profile.verdict)]), ...account]);
  drawStages(profile.functions);
  show(byId("figures"), profile.functions.map(figures));
}

function drawStages(functions) {
  const end = Math.max(1, ...functions.map((it) => it.driver_start_us + it.last_end_us));
  const rows = functions.map((stage) => {
    const steps = stepsOf(stage);
    const most = Math.max(...steps.map((step) => step.running), 0);
    const columns = steps.map(({ from, until, running }) => {
      const column = element("i", "");
      const [left, width, height] = [from / end, (until - from) / end, running / most].map((it) => `${it * 100}%`);
      Object.assign(column.style, { left, width, height });
      column.title = `${count(running)} running at ${time(from)}`;
      return column;
    });
    const name = element("td", "name", element("b", "", stage.name));
    const peak = element("td", "number quiet", `up to ${count(Math.max(1, Math.round(most)))}`);
    return element("tr", "", name, element("td", "lane", element("div", "", ...columns)), peak);
  });
  const ticks = Array.from({ length: TICKS + 1 }, (_, nth) => element("span", "", time((end * nth) / TICKS)));
  const axis = element("td", "axis", element("div", "quiet", ...ticks));
  show(byId("stages"), [...rows, element("tr", "", element("td", ""), axis, element("td", ""))]);
}

// Returns the periods in which a function ran, each with the mean number of its calls that were running.
function stepsOf({ timeline: { step_us, busy_us }, first_start_us, last_end_us, driver_start_us }) {
  const edge = (nth) => driver_start_us + Math.min(Math.max(nth * step_us, first_start_us), last_end_us);
  const step = (busy, nth) => {
    const [from, until] = [edge(nth), edge(nth + 1)];
    return { from, until, running: busy / Math.max(1, until - from) };
  };
  return busy_us.map(step).filter(({ running }) => running > 0);
}

function figures(stage) {
  const cell = (isShown, ...parts) => element("td", isShown ? "number" : "number quiet", ...(isShown ? parts : ["–"]));
  const pair = (format) => (it) => cell(it.max, format(it.median), element("span", "quiet", " / "), format(it.max));
  return element(
    "tr",
    "",
    element("td", "name", element("b", "", stage.name)),
    ...[stage.attempts, stage.repeated].map((number) => cell(number, count(number))),
    pair(time)(stage.running_us),
    ...[stage.input_bytes, stage.memory_bytes].map(pair(bytes)),
    ...[stage.queued_us, stage.fetching_us, stage.saving_us].map(pair(time)),
    cell(stage.spilled_bytes, bytes(stage.spilled_bytes)),
  );
}

function time(micros) {
  const units = [[7.2e9, 3.6e9, "h"], [1.2e8, 6e7, "min"], [1e6, 1e6, "s"], [1e3, 1e3, "ms"], [0, 1, "µs"]];
  const [, size, unit] = units.find(([from]) => micros >= from);
  return micros ? `${(micros / size).toLocaleString("en", { maximumSignificantDigits: 3 })} ${unit}` : "0";
}
