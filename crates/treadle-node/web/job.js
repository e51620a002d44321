// Draws the page of one job: its outcome, its progress by function, its profile, its failed tasks and its output.

import { byId, count, duration, element, show, timeOfDay } from "./draw.js";
import { emptyRow, outcome, progressCells } from "./jobs.js";
import { ask, pageUrl, repeat, report } from "./poll.js";
import { drawProfile } from "./profile.js";

const PERIOD_MS = 1000;
// A reader who is this close to the end of the output is taken to be following it.
const NEAR_END_PX = 24;
const id = new URLSearchParams(location.search).get("id") ?? "";

function draw(job) {
  document.title = `${job.name} · Treadle`;
  document.querySelector("main").hidden = false;
  show(byId("name"), [new Text(job.name)]);
  drawSummary(job);
  drawFunctions(job);
  drawProfile(job.profile);

  const hasDetails = "output" in job;
  byId("withheld").hidden = hasDetails;
  document.querySelectorAll(".details").forEach((section) => (section.hidden = !hasDetails));
  byId("error").hidden = !job.traceback;
  show(byId("error").querySelector("pre"), [new Text(job.traceback ?? "")]);
  if (hasDetails) {
    drawFailedTasks(job.failures);
    drawOutput(job);
  }
}

function drawSummary(job) {
  const item = ([name, ...value]) => element("div", "", element("dt", "", name), element("dd", "", ...value));
  const large = (...words) => element("b", "", ...words);
  const until = job.outcome === "running" ? Math.round(Date.now() / 1000) : job.last_seen;
  const totals = [
    ["Outcome", large(outcome(job)), job.exit_status ? ` with exit status ${job.exit_status}` : ""],
    [job.outcome === "running" ? "Running for" : "Ran for", large(duration(Math.max(0, until - job.started)))],
    ["Tasks succeeded", large(count(job.tasks.succeeded)), ` of ${count(job.tasks.submitted)}`],
    ["Tasks failed", large(element("span", job.tasks.failed ? "bad" : "", count(job.tasks.failed)))],
    ["Attempts repeated", large(count(job.tasks.repeated))],
  ];
  show(byId("totals"), totals.map(item));
  const facts = [
    ["Job", job.job_id],
    job.submission_id && ["Id", job.submission_id],
    job.lives + job.retries_left > 1 && ["Lives", `${job.lives} of ${job.lives + job.retries_left}`],
    ["User", job.user],
    ["Host", job.host],
    ["Started", timeOfDay(job.started)],
    job.outcome !== "running" && [job.ended ? "Ended" : "Last seen", timeOfDay(job.last_seen)],
    job.command && ["Command", element("kbd", "", job.command.join(" "))],
  ];
  show(byId("facts"), facts.filter(Boolean).map(item));
}

function drawFunctions(job) {
  const rows = job.functions.map(({ name, tasks }) => {
    const unfinished = tasks.submitted - tasks.succeeded - tasks.failed;
    const last = element("td", unfinished ? "number" : "number quiet", count(unfinished));
    return element("tr", "", element("td", "name", element("b", "", name)), ...progressCells(tasks), last);
  });
  show(byId("functions"), rows.length ? rows : [emptyRow(5, "The job has submitted no tasks.")]);
  byId("counted").textContent = job.outcome === "running" ? "" : "Tasks that other tasks submitted are not counted.";
}

function drawFailedTasks(failures) {
  const items = failures.map(({ function: name, count: times, exception, traceback }) => {
    const note = element("span", "quiet", times > 1 ? ` · the first of ${count(times)} of this type` : "");
    const heading = element("p", "", element("b", "", name), " ", element("span", "bad", exception), note);
    return element("li", "", heading, ...(traceback.trim() === exception ? [] : [element("pre", "", traceback)]));
  });
  show(byId("failed-tasks"), items.length ? items : [element("li", "quiet", "No task has failed.")]);
}

function drawOutput({ output, is_submitted }) {
  const notes = [!is_submitted && "This is what the job's tasks printed.", output.start > 0 && "Only the end is kept."];
  byId("output-note").textContent = notes.filter(Boolean).join(" ");
  const box = byId("output");
  const isFollowing = box.scrollHeight - box.scrollTop - box.clientHeight < NEAR_END_PX;
  show(box, [output.text ? new Text(asInTerminal(output.text)) : element("span", "quiet", "Nothing was printed.")]);
  if (isFollowing) box.scrollTop = box.scrollHeight;
}

// Removes colour codes, and keeps only the last state of a line that a progress bar has redrawn.
function asInTerminal(text) {
  const lastState = (line) => line.split("\r").findLast(Boolean) ?? "";
  return text.replace(/\x1b\[[0-9;?]*[A-Za-z]/g, "").split("\n").map(lastState).join("\n");
}

byId("home").href = pageUrl("/");
repeat(PERIOD_MS, async () => {
  const answer = await ask(`jobs/${encodeURIComponent(id)}`);
  if (answer?.status !== 200) return report("stale", answer?.text ?? "This node is not answering.");
  draw(JSON.parse(answer.text));
  report("live", `Live from ${location.host}`);
});
