//! `treadle jobs` and `treadle stop`.

use std::thread::sleep;
use std::time::Instant;

use bytesize::ByteSize;
use treadle_core::job_history::JobState;
use treadle_core::job_starts::Outcome;
use treadle_core::protocol::ids::JobId;
use treadle_node::daemon::admin::UnsavedStop;
use treadle_node::job_view::JobView;
use treadle_node::overview::{JobRow, Overview};
use treadle_node::timing::{COMMAND_TIMEOUT, POLL_STOP_EVERY};

use super::cluster::{Admin, ClusterOptions};
use super::history::{self, History};
use super::{Error, profile, runs, say, text};

const HEADINGS: [&str; 15] = [
    "JOB",
    "NAME",
    "DRIVER",
    "AGE",
    "TASKS ENDED",
    "FAILED",
    "REPEATED",
    "RUNNING",
    "WORKERS",
    "MEMORY",
    "CPUS",
    "SHARE",
    "DUE",
    "PRIORITY",
    "WAITING FOR",
];
const HISTORY_HEADINGS: [&str; 10] =
    ["JOB", "NAME", "USER", "STARTED", "ENDED", "TOOK", "OUTCOME", "TASKS FAILED", "REPEATED", "ERROR"];
/// The list of all jobs is followed by the tracebacks of this many of the latest jobs that have one.
const TRACEBACKS_SHOWN: usize = 3;

#[derive(Debug, clap::Args)]
pub struct Jobs {
    /// Describe this job in full. Give its id, or a name for the job of that name that is running or that ran last
    #[arg(conflicts_with = "all")]
    job: Option<String>,
    /// List past jobs too, with their outcomes and errors
    #[arg(short, long)]
    all: bool,
    /// Show where the job's time went, by function, and name the likeliest cause if it was slow
    #[arg(long, requires = "job")]
    profile: bool,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Jobs {
    pub fn run(self) -> Result<(), Error> {
        match &self.job {
            Some(name) => match History::connect(&self.cluster)?.find(name)? {
                job if self.profile && self.json => say(format_args!("{:#}", serde_json::json!(job.profile))),
                job if self.profile => profile::describe(job.profile.as_ref()),
                job if self.json => say(format_args!("{:#}", serde_json::json!(job))),
                job => describe(&job),
            },
            None if self.all => self.list_all(),
            None => self.list_running(),
        }
    }

    fn list_all(&self) -> Result<(), Error> {
        let jobs = History::connect(&self.cluster)?.all_jobs();
        if self.json {
            return say(format_args!("{:#}", serde_json::json!({ "jobs": jobs })));
        } else if jobs.is_empty() {
            return say("No job has run.");
        }
        say(text::table(HISTORY_HEADINGS, jobs.iter().map(history_cells)))?;
        let tracebacks = jobs.iter().filter_map(|job| Some((job, job.details.as_ref()?.traceback.as_ref()?)));
        let tracebacks: Vec<_> = tracebacks.filter(|(_, traceback)| traceback.trim().contains('\n')).collect();
        for (job, traceback) in &tracebacks[tracebacks.len().saturating_sub(TRACEBACKS_SHOWN)..] {
            let name = text::escape_controls(&job.name);
            say(format_args!("\n{name} ({}) failed:\n{}", job.job_id, text::indented(traceback)))?;
        }
        say("\n`treadle jobs JOB` describes one job, and `treadle logs --job JOB` prints its output.")
    }

    fn list_running(&self) -> Result<(), Error> {
        let overview = self.cluster.overview(&mut self.cluster.connect_to_cluster()?)?;
        warn_of_silence(&overview);
        match &overview.jobs[..] {
            jobs if self.json => {
                return say(format_args!("{:#}", serde_json::json!({ "jobs": jobs, "runs": overview.runs })));
            }
            [] => say("No job is running.")?,
            jobs => say(text::table(HEADINGS, jobs.iter().map(cells)))?,
        }
        for (job, room) in overview.jobs.iter().filter_map(|job| Some((job, job.waiting_for_room.as_ref()?))) {
            say(format_args!("\nJob {} waits for {}.", job.job_id, text::escape_controls(room)))?;
        }
        runs::list(&overview.runs)
    }
}

fn cells(job: &JobRow) -> [String; HEADINGS.len()] {
    let unknown = || "-".to_owned();
    let silent = if job.driver_is_silent { " (silent)" } else { "" };
    [
        job.job_id.clone(),
        job.driver.as_ref().map_or_else(unknown, |driver| driver.name.clone()),
        job.driver.as_ref().map_or_else(unknown, |it| format!("{}@{} pid {}", it.user, it.host, it.pid)) + silent,
        job.age_s.map_or_else(unknown, text::duration),
        format!("{} of {}", job.tasks.ended(), job.tasks.submitted),
        job.tasks.failed.to_string(),
        job.tasks.repeated.to_string(),
        job.tasks_running.to_string(),
        job.workers.to_string(),
        ByteSize(job.memory_bytes).to_string(),
        text::amount(job.cpus),
        format!("{:.0}%", job.share * 100.0),
        job.fair_share.map_or_else(unknown, |share| format!("{:.0}%", share * 100.0)),
        job.driver.as_ref().map_or_else(unknown, |driver| driver.priority.to_string()),
        if job.waiting_for.is_empty() { unknown() } else { job.waiting_for.join(", ") },
    ]
}

fn history_cells(job: &JobView) -> [String; HISTORY_HEADINGS.len()] {
    let unknown = || "-".to_owned();
    let exit_status = job.exit_status.filter(|&status| status != 0).map(|status| format!("exit status {status}"));
    [
        job.job_id.clone(),
        job.name.clone(),
        job.user.clone(),
        text::time_of_day(job.started),
        job.ended.map_or_else(unknown, text::time_of_day),
        job.ended.map_or_else(unknown, |ended| text::duration(ended.saturating_sub(job.started))),
        job.outcome.name().to_owned(),
        format!("{} of {}", job.tasks.failed, job.tasks.submitted),
        job.tasks.repeated.to_string(),
        job.details.as_ref().and_then(|details| details.exception.clone()).or(exit_status).unwrap_or_default(),
    ]
}

fn describe(job: &JobView) -> Result<(), Error> {
    let Some(details) = &job.details else { return Ok(()) };
    let facts = [
        ("Job", Some(job.job_id.clone())),
        ("Id", job.submission_id.clone()),
        ("Name", Some(job.name.clone())),
        ("User", Some(job.user.clone())),
        ("Host", Some(job.host.clone())),
        ("Command", details.command.as_ref().map(|words| words.join(" "))),
        ("Started", Some(text::time_of_day(job.started))),
        ("Ended", job.ended.map(text::time_of_day)),
        ("Last seen", (job.outcome == JobState::Lost).then(|| text::time_of_day(job.last_seen))),
        (
            "Lives",
            (job.lives + job.retries_left > 1).then(|| format!("{} of {}", job.lives, job.lives + job.retries_left)),
        ),
        ("Outcome", Some(job.outcome.name().to_owned())),
        ("Exit status", job.exit_status.map(|status| status.to_string())),
    ];
    for (label, fact) in facts.into_iter().filter_map(|(label, fact)| Some((label, fact?))) {
        say(format_args!("{label:<12} {}", text::escape_controls(&fact)))?;
    }
    if job.outcome == JobState::Lost {
        say(
            "\nNo node knows this job's outcome. It may have succeeded, so check its results before you run it again.",
        )?;
    }
    if !job.functions.is_empty() {
        let rows = job.functions.iter().map(|function| {
            let counts =
                [function.tasks.submitted, function.tasks.succeeded, function.tasks.failed, function.tasks.repeated];
            let [submitted, succeeded, failed, repeated] = counts.map(|count| count.to_string());
            [function.name.to_string(), submitted, succeeded, failed, repeated]
        });
        say(format_args!("\n{}", text::table(["FUNCTION", "SUBMITTED", "SUCCEEDED", "FAILED", "REPEATED"], rows)))?;
    }
    for group in &details.failures {
        let (function, traceback) = (text::escape_controls(&group.function), text::indented(&group.traceback));
        say(format_args!("\n{} of the calls of {function} failed like this:\n{traceback}", group.count))?;
    }
    match &details.traceback {
        Some(traceback) => say(format_args!("\nThe job ended with this error:\n{}", text::indented(traceback))),
        None => Ok(()),
    }
}

fn warn_of_silence(overview: &Overview) {
    history::warn_of_silence(overview.nodes.iter().filter(|node| node.state != "dead" && node.usage.is_none()).count());
}

/// Has every node stop the job whose records have these ids.
pub fn begin_to_stop(node: &mut Admin, ids: &[JobId]) -> Result<UnsavedStop, Error> {
    ids.iter().try_for_each(|&id| node.stop_job(id))?;
    let unsaved = node.save_stops_everywhere(ids)?;
    warn_of_unsaved_stop(&unsaved.not_answering, "did not answer");
    warn_of_unsaved_stop(&unsaved.with_bad_disks, "could not write to the history's disk");
    Ok(unsaved)
}

fn warn_of_unsaved_stop(addresses: &[String], reason: &str) {
    if !addresses.is_empty() {
        tell!(
            "warning: the stop may not be saved at {}, which {reason}. The other nodes pass it on when they can",
            text::escape_controls(&addresses.join(", "))
        );
    }
}

#[derive(Debug, clap::Args)]
pub struct Stop {
    /// The job's id, or its name if no other has it, as `treadle jobs` lists them. The name of a resumable run frees its results
    job: String,
    /// Print the job as JSON, as it was just before it stopped
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Stop {
    pub fn run(self) -> Result<(), Error> {
        let mut node = self.cluster.connect_to_cluster()?;
        let overview = self.cluster.overview(&mut node)?;
        let (ids, job) = match runs::find(&overview, &self.job)? {
            Some(run) => {
                // The word may mean the run's job too, and a job with retries would start the run again.
                let reader = History::connect(&self.cluster)?;
                let history = reader.all_jobs();
                let is_its = |job: &&JobView| {
                    let (has_run, has_name) =
                        (job.ids().any(|id| id == run.id), job.name == self.job && job.user == run.user);
                    if has_name {
                        has_run || job.is_current() || job.awaits_next_life()
                    } else {
                        has_run && job.awaits_next_life()
                    }
                };
                let mut jobs = reader.with_id(&history, &self.job).into_iter().chain(history.iter().filter(is_its));
                let its_job = jobs.find(|job| !job.outcome.is_final());
                (
                    [run.id].into_iter().chain(its_job.into_iter().flat_map(JobView::ids)).collect(),
                    serde_json::json!(run),
                )
            }
            None => self.choose(overview.jobs)?,
        };
        let UnsavedStop { not_answering, with_bad_disks } = begin_to_stop(&mut node, &ids)?;
        let deadline = Instant::now() + COMMAND_TIMEOUT;
        loop {
            let overview = self.cluster.overview(&mut node)?;
            if overview
                .jobs
                .iter()
                .map(|it| it.id)
                .chain(overview.runs.iter().map(|it| it.id))
                .all(|it| !ids.contains(&it))
            {
                warn_of_silence(&overview);
                break;
            } else if Instant::now() > deadline {
                return Err(Error::StillStopping(ids[0].to_string()));
            }
            sleep(POLL_STOP_EVERY);
        }
        if self.json {
            let not_saved_on = [not_answering, with_bad_disks].concat();
            return say(format_args!("{:#}", serde_json::json!({ "stopped": job, "not_saved_on": not_saved_on })));
        }
        say(format_args!("Stopped job {}. If its driver is still running, its calls raise JobStoppedError.", ids[0]))
    }

    /// Returns the ids to stop, and the job as JSON. `running` are the jobs of the nodes that have answered.
    fn choose(&self, mut running: Vec<JobRow>) -> Result<(Vec<JobId>, serde_json::Value), Error> {
        let of_row = |job: &JobRow| {
            let all_lives = JobId::parse(&job.job_id).filter(|&id| id != job.id);
            Ok(([all_lives.as_slice(), &[job.id], &job.drivers[..]].concat(), serde_json::json!(job)))
        };
        // A lost job may be running behind a partition. Its node then stops it when the partition has healed.
        let of_view = |job: &JobView| match job.outcome {
            outcome if outcome.is_final() => {
                Err(Error::JobHasEnded { job: job.job_id.clone(), outcome: outcome.name() })
            }
            _ => Ok((job.ids().collect(), serde_json::json!(job))),
        };
        // Ids are matched before names. A driver chooses its own name, and must not be able to shield another job by
        // using that job's id as a name.
        let is_meant = |id: JobId| Some(id) == JobId::parse(&self.job);
        if let Some(job) = running.iter().find(|job| is_meant(job.id) || job.drivers.iter().copied().any(is_meant)) {
            return of_row(job);
        }
        let reader = History::connect(&self.cluster)?;
        let history = reader.all_jobs();
        if let Some(job) = reader.with_id(&history, &self.job) {
            return of_view(job);
        }
        // An id stays taken after the history has dropped its job.
        if let Some(latest) = reader.latest_life_of(&self.job).filter(|it| it.outcome <= Some(Outcome::Lost)) {
            return Ok((vec![latest.job, latest.life], serde_json::json!({ "job_id": latest.job.to_string() })));
        }
        // A job whose node does not answer is known only to the history, and is the likeliest one to be meant.
        running.retain(|job| job.driver.as_ref().is_some_and(|driver| driver.name == self.job));
        let named = || history.iter().filter(|job| job.name == self.job);
        let is_unheard = |job: &&JobView| job.is_current() && running.iter().all(|it| job.ids().all(|id| id != it.id));
        match (&running[..], &named().filter(is_unheard).collect::<Vec<_>>()[..]) {
            ([job], []) => of_row(job),
            ([], [job]) => of_view(job),
            ([], []) => of_view(named().next_back().ok_or_else(|| Error::NoSuchJob(self.job.clone()))?),
            (heard, unheard) => Err(Error::SeveralJobs { name: self.job.clone(), count: heard.len() + unheard.len() }),
        }
    }
}
