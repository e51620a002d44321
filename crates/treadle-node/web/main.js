// Draws the page of the whole cluster.

import { byId, bytes, count, element, show, sum, workers } from "./draw.js";
import { drawHeartbeats } from "./heartbeats.js";
import { drawFailures, drawJobs, drawPastJobs } from "./jobs.js";
import { busy, cpus, current, drawNodes, health } from "./nodes.js";
import { ask, repeat, report } from "./poll.js";

const PERIOD_MS = 1000;
const PAST_JOBS_PERIOD_MS = 3000;
const MOST_ALTERNATIVES = 3;

let alternatives = [];

function draw({ nodes: all, jobs, failures }) {
  const nodes = current(all);
  const answering = nodes.filter((node) => node.usage);
  alternatives = answering.map((node) => new URL(node.metrics_url).host).filter((host) => host !== location.host);
  drawTotals(nodes, answering, jobs);
  drawNodes(nodes);
  drawJobs(jobs);
  drawHeartbeats(nodes);
  drawFailures(failures, jobs);
}

function drawTotals(nodes, answering, jobs) {
  const total = (amount) => sum(answering, amount);
  const silent = nodes.filter((node) => health(node) === "silent").length;
  const spilled = total((node) => node.usage.spilled_bytes);
  const pending = sum(jobs, ({ tasks }) => tasks.submitted - tasks.succeeded - tasks.failed);
  const totals = [
    ["Nodes", count(answering.length), silent ? element("span", "bad", `${count(silent)} not answering`) : "answering"],
    ["CPUs busy", count(total(busy)), `of ${count(total(cpus))}`],
    [
      "Store",
      bytes(total((node) => node.usage.memory_bytes)),
      `of ${bytes(total((node) => node.store_bytes))}${spilled ? `, ${bytes(spilled)} spilled` : ""}`,
    ],
    ["Jobs", count(jobs.length), `with ${workers(total((node) => node.usage.workers))}`],
    ["Tasks pending", count(pending), `${count(total((node) => node.usage.tasks_running))} running`],
  ];
  const item = ([name, value, note]) => {
    return element("div", "", element("dt", "", name), element("dd", "", element("b", "", value), " ", note));
  };
  show(byId("totals"), totals.map(item));
}

function link(host) {
  const made = element("a", "", host);
  made.href = `//${host}/${location.search}`;
  return made;
}

async function refresh() {
  const answer = await ask("overview");
  if (answer?.status === 200) {
    draw(JSON.parse(answer.text));
    report("live", `Live from ${location.host}`);
  } else if (answer?.status === 401) {
    report("stale", answer.text);
  } else {
    const others = alternatives.slice(0, MOST_ALTERNATIVES).flatMap((host) => [" ", link(host)]);
    report("stale", "This node is not answering.", others.length ? " Any other will do:" : "", ...others);
  }
}

repeat(PERIOD_MS, refresh);
repeat(PAST_JOBS_PERIOD_MS, async () => {
  const answer = await ask("jobs");
  if (answer?.status === 200) drawPastJobs(JSON.parse(answer.text));
});
