// Draws a tile for each node, as large as the number of nodes allows, and names the nodes that are unhealthy.

import { byId, bytes, count, element, milliseconds, percent, ratio, show, workers } from "./draw.js";

// For each size of tile, the largest number of nodes at which that size is used.
const SIZES = [[24, "cards"], [150, "large"], [500, "medium"], [Infinity, "small"]];
const MOST_NAMED = 12;
const WORDS = {
  alive: "alive", "catching up": "catching up", degraded: "losing packets",
  draining: "draining", silent: "not answering", dead: "gone",
};
const byAddress = new Intl.Collator("en", { numeric: true });

let shown = [];
let pointedAt = null;

export const cpus = (node) => node.resources.CPU ?? 0;
export const busy = (node) => cpus(node) - (node.usage.available.CPU ?? 0);
const slots = (node) => `${count(busy(node))} of ${count(cpus(node))} CPUs`;
export const health = (node) => (node.alive && !node.usage && node.state !== "degraded" ? "silent" : node.state);

// Returns one node for each address, in a stable order. A node that another has replaced is left out.
export function current(nodes) {
  const latest = new Map(nodes.toReversed().map((node) => [node.address, node]));
  return [...latest.values()].sort((a, b) => byAddress.compare(a.address, b.address));
}

export function drawNodes(nodes) {
  shown = nodes;
  const size = SIZES.find(([most]) => nodes.length <= most)[1];
  byId("map").className = size;
  show(byId("map"), nodes.map((node) => tile(node, size === "cards")));

  const order = ["silent", "degraded", "draining", "dead"];
  const unhealthy = size === "cards" ? [] : order.flatMap((state) => nodes.filter((node) => health(node) === state));
  const named = unhealthy.slice(0, MOST_NAMED).map((node) => {
    return element("li", "", element("i", `swatch ${health(node)}`), `${node.address} ${WORDS[health(node)]}`);
  });
  const rest = unhealthy.length > MOST_NAMED ? [element("li", "", `and ${count(unhealthy.length - MOST_NAMED)} more`)] : [];
  show(byId("unhealthy"), [...named, ...rest]);
  drawDetail();
}

function tile(node, labelled) {
  const made = element("div", `tile ${health(node).replace("catching up", "alive")}`);
  made.dataset.address = node.address;
  if (node.usage) {
    made.style.setProperty("--busy", percent(ratio(busy(node), cpus(node))));
    made.style.setProperty("--stored", percent(ratio(node.usage.memory_bytes, node.store_bytes)));
  }
  if (labelled) {
    const use = health(node) === "alive" && `${slots(node)} · ${bytes(node.usage.memory_bytes)}`;
    made.append(element("b", "", node.address), element("span", "", use || WORDS[health(node)]));
  }
  return made;
}

function drawDetail() {
  const node = shown.find((node) => node.address === pointedAt);
  const facts = node ? [node.address, WORDS[health(node)], `id ${node.node_id}`] : ["Point at a node for its details."];
  const usage = node?.usage;
  if (usage) {
    facts.push(
      slots(node),
      workers(usage.workers),
      `memory ${bytes(usage.worker_memory_bytes)} of ${bytes(node.resources.memory ?? 0)}`,
      `${count(usage.tasks_queued)} queued`,
      `store ${bytes(usage.memory_bytes)} of ${bytes(node.store_bytes)}`,
      `${bytes(usage.spilled_bytes)} spilled`,
    );
    if (usage.slowest_heartbeat_s !== null) facts.push(`heartbeat ${milliseconds(usage.slowest_heartbeat_s)}`);
  }
  show(byId("detail"), [new Text(facts.join(" · "))]);
}

byId("map").addEventListener("pointerover", ({ target }) => {
  pointedAt = target.closest(".tile")?.dataset.address ?? pointedAt;
  drawDetail();
});
