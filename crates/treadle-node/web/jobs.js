// Draws the tables of running and past jobs, and the list of failures.

import { bar, byId, bytes, count, duration, element, ratio, show, timeOfDay } from "./draw.js";
import { pageUrl } from "./poll.js";

const cell = (className, ...children) => element("td", className, ...children);

export const outcome = (job) => element("span", `outcome ${job.outcome}`, job.outcome);

export function emptyRow(columns, words) {
  const only = cell("quiet", words);
  only.colSpan = columns;
  return element("tr", "", only);
}

export function progressCells({ submitted, succeeded, failed }) {
  return [
    cell("progress", bar(["done", ratio(succeeded, submitted)], ["failed", ratio(failed, submitted)])),
    cell("amount", `${count(succeeded + failed)} of ${count(submitted)}`),
    cell(failed ? "number bad" : "number quiet", count(failed)),
  ];
}

function nameCell(name, id) {
  const link = element("a", "", element("b", "", name));
  link.href = pageUrl("job", { id });
  return cell("name", link, element("code", "", id));
}

export function drawJobs(jobs) {
  show(byId("jobs"), jobs.length ? jobs.flatMap((job) => [jobRow(job), ...roomRows(job)]) : [emptyRow(10, "No job is running.")]);
}

export function drawPastJobs({ jobs, has_unread_disk }) {
  const warning = element("span", "bad", "Jobs may be missing, because a node could not read all of the history on its disk.");
  const rows = [...(has_unread_disk ? [emptyRow(7, warning)] : []), ...jobs.map(pastJobRow)];
  show(byId("past-jobs"), rows.length ? rows : [emptyRow(7, "No job has ended yet.")]);
}

function pastJobRow(job) {
  return element(
    "tr",
    "",
    nameCell(job.name, job.job_id),
    cell("name", job.user),
    cell("", timeOfDay(job.started)),
    cell("", job.ended ? timeOfDay(job.ended) : ""),
    cell("number", job.ended ? duration(Math.max(0, job.ended - job.started)) : ""),
    cell("", outcome(job)),
    cell("exception", job.exception ?? (job.exit_status ? `exit status ${job.exit_status}` : "")),
  );
}

function roomRows({ waiting_for_room }) {
  if (!waiting_for_room) return [];
  const row = emptyRow(10, `It waits for ${waiting_for_room}.`);
  row.className = "note";
  return [row];
}

function jobRow({ job_id, driver, driver_is_silent, age_s, tasks, tasks_running, memory_bytes, share }) {
  return element(
    "tr",
    "",
    nameCell(driver?.name ?? "(its node is not answering)", job_id),
    cell("name", driver ? `${driver.user}@${driver.host}${driver_is_silent ? " (silent)" : ""}` : ""),
    cell("number", driver ? duration(age_s) : ""),
    ...progressCells(tasks),
    cell("number", count(tasks_running)),
    cell("number", bytes(memory_bytes)),
    cell("share", bar(["slots", share])),
    cell("number", `${Math.round(share * 100)}%`),
  );
}

export function drawFailures(failures, jobs) {
  const names = new Map(jobs.map((job) => [job.job_id, job.driver?.name]));
  const items = failures.map(({ age_s, what, count: times, job_id, seen_at }) => {
    const where = [job_id && `in ${names.get(job_id) ?? `job ${job_id}`}`, `seen at ${seen_at}`];
    const note = [times > 1 && `${count(times)} times`, ...where].filter(Boolean).join(" · ");
    const words = element("p", "", what, element("small", "", note));
    return element("li", "", element("time", "", `${duration(age_s)} ago`), words);
  });
  show(byId("failures"), items.length ? items : [element("li", "quiet", "None in the last hour.")]);
}
