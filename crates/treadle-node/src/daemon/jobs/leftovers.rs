//! Says what is destroyed when a job's workers end: the processes that its tasks have left running, and the files that they
//! have written in the job's copies of its code. Those copies are removed when the job and its last worker here have ended.
//!
//! Each loss is logged, and is kept for a while for the node that runs the job's command. `_runtime_env/code_cache.py`
//! makes the copies, and names them `JOB-KIND-DIGEST`.

use std::collections::VecDeque;
use std::io::{Write, stderr};
use std::mem::discriminant;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, iter};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use treadle_core::Map;
use treadle_core::node::Event;
use treadle_core::protocol::ids::{JobId, OwnerId};

use super::{Config, Context, JobReply, JobRequest, LONGEST_WAIT_FOR_DISK, routed};
use crate::daemon::inbox::Inbox;

/// The subfolder of a node's folder in which workers unpack the code that drivers send. It is emptied without asking, so it
/// has a name that no user would choose.
pub const CODE: &str = "treadle-code";
/// `_runtime_env/archives.py` gives every file this time as it unpacks it.
const UNPACKED_TIME: i64 = 978_307_200;
const MOST_KEPT: usize = 1024;
const MOST_KEPT_OF_A_KIND: usize = 8;
/// A worker that has not wound down after 25 s is halted.
const TIME_TO_WIND_DOWN: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Loss {
    Processes(String),
    /// One of the files, by its path in the copy.
    Files(String),
}

impl Loss {
    pub fn describe(&self, place: &str) -> String {
        match self {
            Self::Processes(names) => format!(
                "A worker on {place} has ended, so what its tasks had left running was killed: {names}. Have the task wait \
                 for such a process."
            ),
            Self::Files(name) => format!(
                "The files that tasks wrote in the job's copy of its folder on {place}, such as {name:?}, are deleted. Write \
                 results by absolute paths."
            ),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Leftovers {
    code: Arc<Path>,
    /// The node belongs to one driver, and shares its standard error. Nobody will read its log.
    is_embedded: bool,
    state: watch::Sender<State>,
}

#[derive(Debug, Default)]
struct State {
    job_of_worker: Map<OwnerId, JobId>,
    /// The jobs that have had a worker here, and whose copies have not yet been removed.
    jobs: Map<JobId, Stage>,
    losses: VecDeque<(JobId, Loss)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Running { workers: usize },
    WindingDown { workers: usize },
    Clearing,
}

impl Leftovers {
    pub fn new(config: &Config) -> Self {
        let code = config.socket.with_file_name(CODE).into();
        Self { code, is_embedded: config.history.is_none(), state: Default::default() }
    }

    pub fn on_worker_started(&self, worker: OwnerId, job: JobId) {
        self.state.send_modify(|state| {
            state.job_of_worker.insert(worker, job);
            match state.jobs.entry(job).or_insert(Stage::Running { workers: 0 }) {
                Stage::Running { workers } | Stage::WindingDown { workers } => *workers += 1,
                Stage::Clearing => {}
            }
        });
    }

    pub fn on_worker_ended(&self, worker: OwnerId) {
        let mut job = None;
        self.state.send_modify(|state| job = state.job_of_worker.remove(&worker));
        let Some(job) = job else { return };
        self.advance(job, |stage| match stage {
            Stage::Running { workers } => Stage::Running { workers: workers.saturating_sub(1) },
            Stage::WindingDown { workers } => Stage::WindingDown { workers: workers.saturating_sub(1) },
            Stage::Clearing => stage,
        });
    }

    pub fn on_job_ended(&self, job: JobId) {
        self.advance(
            job,
            |stage| if let Stage::Running { workers } = stage { Stage::WindingDown { workers } } else { stage },
        );
    }

    pub async fn on_processes_killed(&self, worker: OwnerId, names: &str, inbox: &Inbox) {
        let Some(job) = self.state.borrow().job_of_worker.get(&worker).copied() else { return };
        let loss = Loss::Processes(names.to_owned());
        if !self.is_embedded {
            inbox.send(Event::WarnDriver(job, loss.describe(&treadle_net::host_name()))).await;
        }
        self.record(job, loss).await;
    }

    /// Takes word that these jobs have ended. Returns their losses, and whether no more can follow.
    pub async fn losses_of(&self, jobs: &[JobId], time: Duration) -> (Vec<Loss>, bool) {
        jobs.iter().for_each(|&job| self.on_job_ended(job));
        let are_cleared = |state: &State| jobs.iter().all(|job| !state.jobs.contains_key(job));
        let is_complete = timeout(time, self.state.subscribe().wait_for(are_cleared)).await.is_ok();
        let state = self.state.borrow();
        (state.losses.iter().filter(|(job, _)| jobs.contains(job)).map(|(_, loss)| loss.clone()).collect(), is_complete)
    }

    /// Call this when the node has left, and its workers are gone.
    pub async fn clear_all(&self) {
        let jobs: Vec<JobId> = self.state.borrow().jobs.keys().copied().collect();
        jobs.iter().for_each(|&job| {
            self.advance(job, |it| if it == Stage::Clearing { it } else { Stage::WindingDown { workers: 0 } })
        });
        self.losses_of(&jobs, LONGEST_WAIT_FOR_DISK).await;
    }

    fn advance(&self, job: JobId, next: impl FnOnce(Stage) -> Stage) {
        self.state.send_modify(|state| {
            let Some(stage) = state.jobs.get_mut(&job) else { return };
            *stage = next(*stage);
            if matches!(stage, Stage::WindingDown { workers: 0 }) {
                *stage = Stage::Clearing;
                tokio::spawn(self.clone().clear(job));
            }
        });
    }

    async fn clear(self, job: JobId) -> Option<()> {
        let code = self.code.clone();
        let (copies, written) = spawn_blocking(move || inspect(&code, job)).await.ok()?;
        if let Some(name) = written {
            self.record(job, Loss::Files(name.display().to_string())).await;
        }
        self.state.send_modify(|state| _ = state.jobs.remove(&job));
        spawn_blocking(move || copies.iter().for_each(|copy| drop(fs::remove_dir_all(copy)))).await.ok()
    }

    async fn record(&self, job: JobId, loss: Loss) {
        let words = loss.describe("this node");
        tracing::warn!(%job, "{words}");
        self.state.send_modify(|state| {
            let is_alike = |(its, other): &&(JobId, Loss)| *its == job && discriminant(other) == discriminant(&loss);
            if state.losses.iter().filter(is_alike).count() < MOST_KEPT_OF_A_KIND {
                state.losses.push_front((job, loss));
                state.losses.truncate(MOST_KEPT);
            }
        });
        if self.is_embedded {
            // Nobody may be reading the driver's standard error.
            let told = spawn_blocking(move || stderr().write_all(format!("(treadle) {words}\n").as_bytes()));
            let _ = timeout(LONGEST_WAIT_FOR_DISK, told).await;
        }
    }
}

/// Waits for the workers of these ended jobs on every node that answers, and returns each loss with its node's address.
pub async fn losses_everywhere(context: &Arc<Context>, jobs: Vec<JobId>) -> Vec<(String, Loss)> {
    let ((own, _), others) = tokio::join!(
        context.jobs.leftovers.losses_of(&jobs, TIME_TO_WIND_DOWN),
        routed::ask_all_others(context, JobRequest::Losses(jobs.clone()), TIME_TO_WIND_DOWN)
    );
    let others = others.into_iter().filter_map(|(state, reply)| match reply? {
        JobReply::Losses { losses, .. } => Some((state.member.address(), losses)),
        _ => None,
    });
    let all = iter::once((context.member.address(), own)).chain(others);
    all.flat_map(|(address, losses)| iter::repeat(address).zip(losses)).collect()
}

/// Returns a job's copies, and a file that its tasks have written in one of them.
fn inspect(code: &Path, job: JobId) -> (Vec<PathBuf>, Option<PathBuf>) {
    let names = fs::read_dir(code).into_iter().flatten().flatten().filter_map(|it| it.file_name().into_string().ok());
    let (own, worked_in) = (format!("{job}-"), format!("{job}-files-"));
    let names: Vec<String> = names.filter(|name| name.starts_with(&own)).collect();
    // A name with a dot is that of a copy which was never finished.
    let mut searched = names.iter().filter(|name| name.starts_with(&worked_in) && !name.contains('.'));
    let written = searched.find_map(|name| written_file(&code.join(name)));
    (names.iter().map(|name| code.join(name)).collect(), written)
}

fn written_file(copy: &Path) -> Option<PathBuf> {
    let mut folders = vec![copy.to_owned()];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            match entry.metadata() {
                Ok(it) if it.is_dir() && entry.file_name() != "__pycache__" => folders.push(entry.path()),
                Ok(it) if it.is_file() && it.mtime() != UNPACKED_TIME => {
                    return entry.path().strip_prefix(copy).ok().map(Path::to_owned);
                }
                _ => {}
            }
        }
    }
    None
}
