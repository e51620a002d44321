//! `treadle jobs` and `treadle stop`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use treadle_node::overview::{JobRow, Overview};

use super::cluster::{ClusterOptions, TIMEOUT};
use super::{Error, count_nodes, say, text};

const HEADINGS: [&str; 10] =
    ["JOB", "NAME", "DRIVER", "AGE", "TASKS ENDED", "FAILED", "RUNNING", "WORKERS", "CPUS", "SHARE"];
const POLL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub struct Jobs {
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Jobs {
    pub fn run(self) -> Result<(), Error> {
        let overview = self.cluster.overview(&mut self.cluster.connect(&self.cluster.address)?)?;
        warn_of_silence(&overview);
        match &overview.jobs[..] {
            jobs if self.json => say(format_args!("{:#}", serde_json::json!({ "jobs": jobs }))),
            [] => say("No job is running."),
            jobs => say(text::table(HEADINGS, jobs.iter().map(cells))),
        }
    }
}

fn cells(job: &JobRow) -> [String; HEADINGS.len()] {
    let unknown = || "-".to_owned();
    let silent = if job.driver_is_silent { " (silent)" } else { "" };
    [
        job.job_id.clone(),
        job.driver.as_ref().map_or_else(unknown, |driver| driver.name.clone()),
        job.driver.as_ref().map_or_else(unknown, |it| format!("{}@{} pid {}{silent}", it.user, it.host, it.pid)),
        job.age_s.map_or_else(unknown, text::duration),
        format!("{} of {}", job.tasks.ended(), job.tasks.submitted),
        job.tasks.failed.to_string(),
        job.tasks_running.to_string(),
        job.workers.to_string(),
        text::amount(job.cpus),
        format!("{:.0}%", job.share * 100.0),
    ]
}

fn warn_of_silence(overview: &Overview) {
    let silent = overview.nodes.iter().filter(|node| node.state != "dead" && node.usage.is_none()).count();
    if silent > 0 {
        eprintln!("warning: {} did not answer, and may have more. `treadle status` says which", count_nodes(silent));
    }
}

#[derive(Debug, clap::Args)]
pub struct Stop {
    /// The job's id, or its name if no other has it, as `treadle jobs` lists them
    job: String,
    /// Print the job as JSON, as it was just before it stopped
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Stop {
    pub fn run(self) -> Result<(), Error> {
        let mut node = self.cluster.connect(&self.cluster.address)?;
        let job = self.choose(self.cluster.overview(&mut node)?.jobs)?;
        node.stop_job(job.id)?;
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let overview = self.cluster.overview(&mut node)?;
            if overview.jobs.iter().all(|other| other.id != job.id) {
                warn_of_silence(&overview);
                break;
            } else if Instant::now() > deadline {
                return Err(Error::StillStopping(job.job_id));
            }
            sleep(POLL);
        }
        if self.json {
            return say(format_args!("{:#}", serde_json::json!({ "stopped": job })));
        }
        say(format_args!("Stopped job {}. Its driver's calls now raise JobStoppedError.", job.job_id))
    }

    fn choose(&self, mut jobs: Vec<JobRow>) -> Result<JobRow, Error> {
        // Ids are matched before names. A driver chooses its own name, and must not be able to shield another job by
        // using that job's id as a name.
        if let Some(place) = jobs.iter().position(|job| job.job_id == self.job) {
            return Ok(jobs.swap_remove(place));
        }
        jobs.retain(|job| job.driver.as_ref().is_some_and(|driver| driver.name == self.job));
        match jobs.len() {
            0 => Err(Error::NoSuchJob(self.job.clone())),
            1 => Ok(jobs.remove(0)),
            count => Err(Error::SeveralJobs { name: self.job.clone(), count }),
        }
    }
}
