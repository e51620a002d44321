//! Says what is destroyed when a job's workers end: the processes that its tasks have left running, and the files that they
//! have written in the job's copies of its code. Those copies are removed when the job and its last worker here have ended.
//!
//! Each loss is logged, and is kept for a while for the node that sees the job's driver or command end. `_runtime_env/code_cache.py`
//! makes the copies, and names them `JOB-KIND-DIGEST`.
//!
//! A node that crashes says nothing, so the history's replicas are told beforehand which jobs have files that would go with it.

use std::collections::{BTreeSet, VecDeque};
use std::io::{Write, stderr};
use std::mem::discriminant;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fmt, fs, thread};

use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use treadle_core::Map;
use treadle_core::job_history::choose_replicas;
use treadle_core::node::Event;
use treadle_core::protocol::ids::{JobId, NodeId, OwnerId};
use treadle_core::protocol::member::{Member, MemberState, MemberStatus};

use super::{Config, Context, JobReply, JobRequest, LONGEST_WAIT_FOR_DISK, TIME_FOR_LAST_PUSH, routed};
use crate::daemon::admin::{self, Request};
use crate::daemon::inbox::Inbox;

/// The subfolder of a node's folder in which workers unpack the code that drivers send. It is emptied without asking, so it
/// has a name that no user would choose.
pub const CODE: &str = "treadle-code";
const MOST_KEPT: usize = 1024;
const MOST_KEPT_OF_A_KIND: usize = 8;
const SEARCH_EVERY: Duration = Duration::from_millis(500);
/// A large copy is searched less often, so that this takes under 1% of a core.
const REST_PER_SEARCH: u32 = 100;
const LONGEST_REST: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    pub what: Lost,
    job: JobId,
    address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lost {
    /// One of the files, by its path in the copy.
    Files(String),
    Processes(String),
    /// Nothing is lost, but the files in this folder are not where the driver would look for them.
    Elsewhere(String),
    /// One of the files that would be lost with this node, or `None` if there are none any more.
    AtRisk(NodeId, Option<String>),
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let address = &self.address;
        match &self.what {
            Lost::Processes(names) => write!(
                f,
                "A worker at {address} has ended, so what its tasks had left running was killed: {names}. Have the task wait \
                 for such a process."
            ),
            Lost::Files(name) => write!(
                f,
                "The files that tasks wrote in the job's copy of its folder at {address}, such as {name:?}, are deleted. Write \
                 results by absolute paths."
            ),
            Lost::AtRisk(_, name) => write!(
                f,
                "The node at {address} is lost, with the files that tasks wrote in its copy of the job's folder, such as {:?}. \
                 Write results by absolute paths.",
                name.as_deref().unwrap_or_default()
            ),
            Lost::Elsewhere(folder) => write!(
                f,
                "The node at {address} could not use your folder, so the files that tasks wrote by relative paths are in \
                 {folder:?} on its machine."
            ),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Leftovers {
    code: Arc<Path>,
    node: NodeId,
    address: String,
    /// The node belongs to one driver, and shares its standard error. Nobody will read its log.
    is_embedded: bool,
    state: watch::Sender<State>,
}

#[derive(Debug, Default)]
struct State {
    job_of_worker: Map<OwnerId, JobId>,
    /// The jobs that have had a worker here, and whose copies have not yet been removed.
    jobs: Map<JobId, Stage>,
    losses: VecDeque<Loss>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Running { workers: usize },
    Ended { workers: usize },
    Clearing,
}

impl Leftovers {
    pub fn new(config: &Config, node: NodeId, address: String) -> Self {
        let code = config.socket.with_file_name(CODE).into();
        Self { code, node, address, is_embedded: config.history.is_none(), state: Default::default() }
    }

    pub fn on_worker_started(&self, context: &Arc<Context>, worker: OwnerId, job: JobId) {
        self.state.send_modify(|state| {
            if !self.is_embedded && !state.jobs.contains_key(&job) {
                tokio::spawn(announce_files_at_risk(context.clone(), job));
            }
            state.job_of_worker.insert(worker, job);
            match state.jobs.entry(job).or_insert(Stage::Running { workers: 0 }) {
                Stage::Running { workers } | Stage::Ended { workers } => *workers += 1,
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
            Stage::Ended { workers } => Stage::Ended { workers: workers.saturating_sub(1) },
            Stage::Clearing => stage,
        });
    }

    pub fn on_job_ended(&self, job: JobId) {
        self.advance(
            job,
            |stage| if let Stage::Running { workers } = stage { Stage::Ended { workers } } else { stage },
        );
    }

    pub async fn on_processes_killed(&self, worker: OwnerId, names: &str, inbox: &Inbox) {
        let Some(job) = self.state.borrow().job_of_worker.get(&worker).copied() else { return };
        let loss = self.record(job, Lost::Processes(names.to_owned())).await;
        if !self.is_embedded {
            inbox.send(Event::WarnDriver(job, loss.to_string())).await;
        }
    }

    pub fn keep(&self, loss: Loss) {
        self.state.send_modify(|state| {
            if let Lost::AtRisk(node, name) = &loss.what {
                state
                    .losses
                    .retain(|it| it.job != loss.job || !matches!(it.what, Lost::AtRisk(its, _) if its == *node));
                if name.is_none() {
                    return;
                }
            }
            let is_alike = |it: &&Loss| it.job == loss.job && discriminant(&it.what) == discriminant(&loss.what);
            if state.losses.iter().filter(is_alike).count() < MOST_KEPT_OF_A_KIND {
                state.losses.push_front(loss);
                state.losses.truncate(MOST_KEPT);
            }
        });
    }

    /// Takes word that these jobs have ended. Returns their losses, and whether no more can follow.
    pub async fn losses_of(&self, jobs: &[JobId], time: Duration) -> (Vec<Loss>, bool) {
        jobs.iter().for_each(|&job| self.on_job_ended(job));
        let are_cleared = |state: &State| jobs.iter().all(|job| !state.jobs.contains_key(job));
        let is_complete = timeout(time, self.state.subscribe().wait_for(are_cleared)).await.is_ok();
        (self.state.borrow().losses.iter().filter(|loss| jobs.contains(&loss.job)).cloned().collect(), is_complete)
    }

    /// Clears up after the jobs that are still running, and returns their losses.
    async fn clear_all(&self) -> Vec<Loss> {
        let jobs: Vec<JobId> = self.state.borrow().jobs.keys().copied().collect();
        jobs.iter().for_each(|&job| {
            self.advance(job, |it| if it == Stage::Clearing { it } else { Stage::Ended { workers: 0 } })
        });
        self.losses_of(&jobs, LONGEST_WAIT_FOR_DISK).await.0
    }

    fn advance(&self, job: JobId, next: impl FnOnce(Stage) -> Stage) {
        self.state.send_modify(|state| {
            let Some(stage) = state.jobs.get_mut(&job) else { return };
            *stage = next(*stage);
            if matches!(stage, Stage::Ended { workers: 0 }) {
                *stage = Stage::Clearing;
                tokio::spawn(self.clone().clear(job));
            }
        });
    }

    async fn clear(self, job: JobId) -> Option<()> {
        let code = self.code.clone();
        let (copies, written) = spawn_blocking(move || inspect(&code, job)).await.ok()?;
        if let Some((name, _)) = written.first() {
            self.record(job, Lost::Files(name.display().to_string())).await;
        }
        // `_runtime_env/job_setup.py` makes this in the node's current folder, for a driver that was not submitted.
        let stand_in = PathBuf::from(format!("treadle-{job}-{}", self.node));
        let if_written = move || has_files_after_pruning(&stand_in).then(|| path::absolute(stand_in).ok())?;
        if let Some(folder) = spawn_blocking(if_written).await.ok()? {
            self.record(job, Lost::Elsewhere(folder.display().to_string())).await;
        }
        self.state.send_modify(|state| _ = state.jobs.remove(&job));
        spawn_blocking(move || copies.iter().for_each(|copy| drop(fs::remove_dir_all(copy)))).await.ok()
    }

    async fn record(&self, job: JobId, what: Lost) -> Loss {
        let loss = Loss { what, job, address: self.address.clone() };
        tracing::warn!(%job, "{loss}");
        self.keep(loss.clone());
        if self.is_embedded {
            let line = format!("(treadle) {loss}\n");
            // Nobody may be reading the driver's standard error.
            let _ = timeout(LONGEST_WAIT_FOR_DISK, spawn_blocking(move || stderr().write_all(line.as_bytes()))).await;
        }
        loss
    }
}

/// Waits for the workers of these ended jobs on every node that answers. Returns the losses, with files first, and the nodes
/// that have neither answered nor left in good order.
pub async fn losses_everywhere(
    context: &Arc<Context>,
    jobs: Vec<JobId>,
    patience: Duration,
) -> (BTreeSet<Loss>, Vec<Arc<Member>>) {
    let ((own, _), others) = tokio::join!(
        context.jobs.leftovers.losses_of(&jobs, patience),
        routed::ask_all_others(context, JobRequest::Losses(jobs.clone()), patience)
    );
    let (mut all, mut unheard) = (BTreeSet::from_iter(own), Vec::new());
    for (state, reply) in others {
        match reply {
            Some(JobReply::Losses { losses, .. }) => all.extend(losses),
            _ if state.status == MemberStatus::Dead && state.has_begun_to_drain() => {}
            _ => unheard.push(state.member),
        }
    }
    all.retain(|loss| match loss.what {
        Lost::AtRisk(node, _) => unheard.iter().any(|member| member.id == node),
        _ => true,
    });
    (all, unheard)
}

/// Call this when the node has left, and its workers are gone. Its log goes with it, so the history's replicas are given the
/// losses of the jobs that go on.
pub async fn leave_losses(context: &Arc<Context>, mut membership: Vec<MemberState>) {
    let losses = context.jobs.leftovers.clear_all().await;
    membership.retain(|state| state.member.id != context.member.id);
    if !losses.is_empty() {
        tell(context, choose_replicas(&membership), losses).await;
    }
}

/// Returns the nodes that have confirmed in time.
async fn tell(context: &Arc<Context>, nodes: impl IntoIterator<Item = Arc<Member>>, losses: Vec<Loss>) -> Vec<NodeId> {
    let tell_one = |node: Arc<Member>| {
        let (context, request) = (context.clone(), Request::Jobs(JobRequest::KeepLosses(losses.clone())));
        async move {
            let reply = timeout(TIME_FOR_LAST_PUSH, admin::ask_peer(&context, &node, &mut None, request)).await;
            matches!(reply, Ok(Some(_))).then_some(node.id)
        }
    };
    nodes.into_iter().map(tell_one).collect::<JoinSet<_>>().join_all().await.into_iter().flatten().collect()
}

/// Runs for as long as the job has copies here. A file counts once two searches have found it unchanged, so that the scratch
/// files of busy tasks fail no job.
async fn announce_files_at_risk(context: Arc<Context>, job: JobId) -> Option<()> {
    let leftovers = &context.jobs.leftovers;
    let (mut rest, mut earlier, mut at_risk) = (SEARCH_EVERY, BTreeSet::new(), None);
    // Each node that has been told anything, and whether it has confirmed the latest news.
    let mut told = Map::<NodeId, bool>::default();
    loop {
        sleep(rest).await;
        leftovers.state.borrow().jobs.get(&job)?;
        let (code, (report, found)) = (leftovers.code.clone(), oneshot::channel());
        let search = move || {
            let began_at = Instant::now();
            drop(report.send((inspect(&code, job).1, began_at.elapsed())));
        };
        // The blocking pool wakes its idle threads in turn, so regular work there would keep a burst's threads alive.
        drop(thread::Builder::new().stack_size(treadle_net::BURST_STACK_BYTES).spawn(search));
        let Ok((written, took)) = found.await else { continue };
        rest = (took * REST_PER_SEARCH).clamp(SEARCH_EVERY, LONGEST_REST);
        let lasting = written.intersection(&earlier).next().map(|(name, _)| name.display().to_string());
        earlier = written;
        if lasting.is_some() != at_risk.is_some() {
            at_risk = lasting;
            told.values_mut().for_each(|has_confirmed| *has_confirmed = false);
        }
        if at_risk.is_none() && told.values().all(|&has_confirmed| has_confirmed) {
            continue;
        }
        let mut others = context.inbox.membership().await.unwrap_or_default();
        others.retain(|state| state.member.id != leftovers.node && state.status.is_running());
        choose_replicas(&others).into_iter().for_each(|replica| _ = told.entry(replica.id).or_default());
        let due = Vec::from_iter(others.into_iter().map(|it| it.member).filter(|it| told.get(&it.id) == Some(&false)));
        let loss =
            Loss { what: Lost::AtRisk(leftovers.node, at_risk.clone()), job, address: leftovers.address.clone() };
        let confirmed = tell(&context, due, vec![loss]).await;
        if !confirmed.is_empty() {
            tracing::info!(%job, "Other nodes know that this job has {} here.", at_risk.as_ref().map_or("no files", |_| "written files"));
        }
        told.extend(confirmed.into_iter().map(|node| (node, true)));
    }
}

/// Files by their paths in a copy, each with the time at which it was written.
type WrittenFiles = BTreeSet<(PathBuf, Option<SystemTime>)>;

/// Returns a job's copies, and the files that its tasks have written in them.
fn inspect(code: &Path, job: JobId) -> (Vec<PathBuf>, WrittenFiles) {
    let names = fs::read_dir(code).into_iter().flatten().flatten().filter_map(|it| it.file_name().into_string().ok());
    let (own, worked_in) = (format!("{job}-"), format!("{job}-files-"));
    let names: Vec<String> = names.filter(|name| name.starts_with(&own)).collect();
    // A name with a dot is that of a copy which was never finished.
    let searched = names.iter().filter(|name| name.starts_with(&worked_in) && !name.contains('.'));
    let written = searched.flat_map(|name| written_files(&code.join(name))).collect();
    (names.iter().map(|name| code.join(name)).collect(), written)
}

/// Removes the empty folders in a folder, and then that one if it is empty. Returns whether it is left.
fn has_files_after_pruning(stand_in: &Path) -> bool {
    if !stand_in.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        return false;
    }
    fs::read_dir(stand_in).into_iter().flatten().flatten().for_each(|entry| drop(fs::remove_dir(entry.path())));
    fs::remove_dir(stand_in).is_err()
}

/// `_runtime_env/archives.py` gives a file this time as it unpacks it.
fn unpacked_time(size: u64) -> i64 {
    978_307_200 + (size % 86_400) as i64
}

fn written_files(copy: &Path) -> WrittenFiles {
    let (mut folders, mut files) = (vec![copy.to_owned()], WrittenFiles::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            match entry.metadata() {
                Ok(it) if it.is_dir() && entry.file_name() != "__pycache__" => folders.push(entry.path()),
                Ok(it) if it.is_file() && it.mtime() != unpacked_time(it.len()) => {
                    files.extend(entry.path().strip_prefix(copy).map(|name| (name.to_owned(), it.modified().ok())));
                    if files.len() == MOST_KEPT {
                        return files;
                    }
                }
                _ => {}
            }
        }
    }
    files
}
