// Draws the table of jobs and the list of failures.

import { bar, byId, count, duration, element, ratio, show } from "./draw.js";

const cell = (className, ...children) => element("td", className, ...children);

export function drawJobs(jobs) {
  const none = cell("quiet", "No job is running.");
  none.colSpan = 9;
  show(byId("jobs"), jobs.length ? jobs.map(jobRow) : [element("tr", "", none)]);
}

function jobRow({ job_id, driver, driver_is_silent, age_s, tasks, tasks_running, share }) {
  const { submitted, succeeded, failed } = tasks;
  return element(
    "tr",
    "",
    cell("name", element("b", "", driver?.name ?? "(its node is not answering)"), element("code", "", job_id)),
    cell("name", driver ? `${driver.user}@${driver.host}${driver_is_silent ? " (silent)" : ""}` : ""),
    cell("number", driver ? duration(age_s) : ""),
    cell("progress", bar(["done", ratio(succeeded, submitted)], ["failed", ratio(failed, submitted)])),
    cell("amount", `${count(succeeded + failed)} of ${count(submitted)}`),
    cell(failed ? "number bad" : "number quiet", count(failed)),
    cell("number", count(tasks_running)),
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
