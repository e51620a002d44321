//! Clears up after a job's workers, and says what they left: processes that were killed, and files in the job's copies of its
//! code. Those copies are cleared when the job and its last worker here have ended.
//!
//! Each loss is logged, and is kept for a while for the node that sees the job's driver or command end. A command's node is also
//! told as things happen, by a `custodian`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Write, stderr};
use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, timeout, timeout_at};
use treadle_core::Map;
use treadle_core::job_history::choose_replicas;
use treadle_core::node::Event;
use treadle_core::protocol::ids::{JobId, NodeId, OwnerId};
use treadle_core::protocol::member::{Member, MemberState};
use treadle_core::protocol::timing::LONGEST_WAIT_FOR_HISTORY_DISK;
use treadle_net::kept_files::Kept;
use treadle_net::loss_notices;

use super::custodian::Custodian;
use super::job_folders::{self, CODE};
use super::losses::{Loss, Losses, Lost};
use super::messages::{JobReply, JobRequest};
use super::routed;
use crate::daemon::admin::{self, Request};
use crate::daemon::inbox::Inbox;
use crate::daemon::{Config, Context};
use crate::timing::TIME_FOR_LAST_PUSH;

#[derive(Clone, Debug)]
pub struct Janitor {
    code: Arc<Path>,
    node: NodeId,
    pub(super) losses: Arc<Losses>,
    /// The node belongs to one driver, and shares its standard error. Nobody will read its log.
    is_embedded: bool,
    state: watch::Sender<State>,
}

#[derive(Debug, Default)]
struct State {
    job_of_worker: Map<OwnerId, JobId>,
    /// The jobs that have had a worker here, and whose copies have not yet been removed.
    jobs: Map<JobId, Stage>,
    /// Those of them that are part of a submitted job have one of these.
    custodians: Map<JobId, Arc<Custodian>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Running { workers: usize },
    Ended { workers: usize },
    Clearing,
}

impl Janitor {
    pub fn new(config: &Config, node: NodeId, address: String) -> Self {
        let code: Arc<Path> = config.socket.with_file_name(CODE).into();
        let losses = Arc::new(Losses::new(&code, address));
        Self { code, node, losses, is_embedded: config.history.is_none(), state: Default::default() }
    }

    pub fn on_worker_started(&self, context: &Arc<Context>, worker: OwnerId, job: JobId, command: Option<JobId>) {
        self.state.send_modify(|state| {
            if let Some(command) = command.filter(|_| !self.is_embedded && !state.jobs.contains_key(&job)) {
                let custodian = Custodian::new(context, command, job, self.code.clone(), self.losses.clone());
                state.custodians.insert(job, custodian.clone());
                tokio::spawn(async move { custodian.send(false).await });
            }
            state.job_of_worker.insert(worker, job);
            match state.jobs.entry(job).or_insert(Stage::Running { workers: 0 }) {
                Stage::Running { workers } | Stage::Ended { workers } => *workers += 1,
                Stage::Clearing => {}
            }
        });
    }

    pub fn custodian_of_worker(&self, worker: OwnerId) -> Option<Arc<Custodian>> {
        let job = *self.state.borrow().job_of_worker.get(&worker)?;
        self.custodian_of(job)
    }

    fn custodian_of(&self, job: JobId) -> Option<Arc<Custodian>> {
        self.state.borrow().custodians.get(&job).cloned()
    }

    pub fn on_worker_ended(&self, worker: OwnerId) {
        let mut job = None;
        self.state.send_modify(|it| job = it.job_of_worker.remove(&worker));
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

    pub fn workers(&self) -> Vec<OwnerId> {
        self.state.borrow().job_of_worker.keys().copied().collect()
    }

    pub async fn on_processes_killed(&self, worker: OwnerId, names: &str, inbox: &Inbox) {
        let Some(job) = self.state.borrow().job_of_worker.get(&worker).copied() else { return };
        let loss = self.record(job, Lost::Processes(names.to_owned())).await;
        if !self.is_embedded {
            inbox.send(Event::WarnDriver(job, loss.to_string())).await;
        }
    }

    /// Takes word that these jobs or commands have ended. Returns their losses, and whether no more can follow.
    pub async fn losses_of(&self, ids: &[JobId], time: Duration) -> (Vec<Loss>, bool) {
        let mut custodians = self.state.borrow().custodians.clone();
        custodians.retain(|job, custodian| ids.contains(job) || ids.contains(&custodian.command));
        let jobs = Vec::from_iter(ids.iter().chain(custodians.keys()).copied());
        jobs.iter().for_each(|&job| self.on_job_ended(job));
        let are_cleared = |state: &State| jobs.iter().all(|job| !state.jobs.contains_key(job));
        let is_complete = timeout(time, self.state.subscribe().wait_for(are_cleared)).await.is_ok();
        // A worker that is stuck must not hide what the others have written.
        custodians.retain(|&job, _| self.custodian_of(job).is_some());
        let (mut losses, deadline) = (Vec::new(), Instant::now() + LONGEST_WAIT_FOR_HISTORY_DISK);
        for (job, custodian) in custodians {
            // The search of a large copy goes on after the deadline, so that a later question gets its answer.
            let search = timeout_at(deadline, tokio::spawn(custodian.account_for_files()));
            let found = if let Ok(Ok(found)) = search.await { found } else { Some(Lost::Unknown) };
            losses.extend(found.map(|what| self.loss(job, what)));
        }
        ([self.losses.recorded(ids), losses].concat(), is_complete)
    }

    fn loss(&self, job: JobId, what: Lost) -> Loss {
        self.losses.describe(job, self.custodian_of(job).map(|it| it.command), what)
    }

    /// Keeps a new loss, and tells the node of its job's command.
    fn pass_on(&self, loss: Loss) {
        self.losses.keep(loss.clone());
        if let Some(custodian) = self.custodian_of(loss.job) {
            tokio::spawn(async move { custodian.send(false).await });
        } else if self.is_embedded && matches!(loss.what, Lost::Files(..)) {
            loss_notices::pass_on(&loss.as_notice());
        }
    }

    /// Clears up after the jobs that are still running, and returns their losses.
    async fn clear_all(&self) -> Vec<Loss> {
        let jobs: Vec<JobId> = self.state.borrow().jobs.keys().copied().collect();
        jobs.iter().for_each(|&job| {
            self.advance(job, |it| if it == Stage::Clearing { it } else { Stage::Ended { workers: 0 } })
        });
        self.losses_of(&jobs, LONGEST_WAIT_FOR_HISTORY_DISK).await.0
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
        let (code, custodian) = (self.code.clone(), self.custodian_of(job));
        // Files that are being moved must not be taken for removed ones.
        let searches = if let Some(custodian) = &custodian { Some(custodian.hold_searches().await) } else { None };
        for Kept { folder, example } in spawn_blocking(move || job_folders::keep_files(&code, job)).await.ok()? {
            let folder = folder.display().to_string();
            let what = match example {
                Some(name) => Lost::Files(name.display().to_string(), folder),
                None => Lost::Kept(folder),
            };
            self.record(job, what).await;
        }
        drop(searches);
        // `_runtime_env/job_setup.py` makes this in the node's current folder, for a driver that was not submitted.
        let stand_in = PathBuf::from(format!("treadle-{job}-{}", self.node));
        let if_written = move || has_files_after_pruning(&stand_in).then(|| path::absolute(stand_in).ok())?;
        if let Some(folder) = spawn_blocking(if_written).await.ok()? {
            self.record(job, Lost::Elsewhere(folder.display().to_string())).await;
        }
        if let Some(custodian) = custodian {
            custodian.on_cleared();
            tokio::spawn(async move { custodian.send(true).await });
        }
        self.state.send_modify(|state| _ = (state.jobs.remove(&job), state.custodians.remove(&job)));
        spawn_blocking(move || job_folders::clear(&self.code, job)).await.ok()
    }

    async fn record(&self, job: JobId, what: Lost) -> Loss {
        let loss = self.loss(job, what);
        tracing::warn!(%job, "{loss}");
        self.pass_on(loss.clone());
        if self.is_embedded {
            let line = format!("(treadle) {loss}\n");
            // Nobody may be reading the driver's standard error.
            let _ = timeout(LONGEST_WAIT_FOR_HISTORY_DISK, spawn_blocking(move || stderr().write_all(line.as_bytes())))
                .await;
        }
        loss
    }
}

/// Waits for the workers of this ended job or command. Returns the answer of each node that gave one, as `losses_of` has it.
pub async fn ask_for_losses(context: &Arc<Context>, id: JobId, patience: Duration) -> Map<NodeId, (Vec<Loss>, bool)> {
    let ids = vec![id];
    let (own, others) = tokio::join!(
        context.jobs.janitor.losses_of(&ids, patience),
        routed::ask_all_others(context, JobRequest::Losses(ids.clone()), patience)
    );
    let others = others.into_iter().filter_map(|(state, reply)| match reply? {
        JobReply::Losses { losses, is_complete } => Some((state.member.id, (losses, is_complete))),
        _ => None,
    });
    others.chain([(context.member.id, own)]).collect()
}

/// Returns the lines that tell an ended driver of its losses, as far as they are known in time. Files come first.
///
/// The node of a submitted command collects those itself, unless it is in another cluster. Its driver then gets notices to pass on.
pub async fn losses_for_driver(
    context: &Arc<Context>,
    job: JobId,
    command: Option<JobId>,
    patience: Duration,
) -> Vec<String> {
    if let Some(command) = command {
        let membership = context.inbox.membership().await.unwrap_or_default();
        if context.jobs.janitor.is_embedded || membership.iter().any(|it| it.member.id == command.driver.home) {
            return Vec::new();
        }
    }
    let answers = ask_for_losses(context, job, patience).await;
    let losses = BTreeSet::from_iter(answers.into_values().flat_map(|(losses, _)| losses));
    let line = |loss: &Loss| if command.is_some() { loss.as_notice() } else { loss.to_string() };
    // Only the first few lines are sent, so those that fail no job go last.
    let (minor, major): (Vec<_>, Vec<_>) =
        losses.iter().partition(|it| matches!(it.what, Lost::Processes(_) | Lost::Kept(_) | Lost::Elsewhere(_)));
    major.into_iter().chain(minor).map(line).collect()
}

/// Call this when the node has left, and its workers are gone. Its log goes with it, so the losses of the jobs that go on are
/// given to their commands' nodes, or else to the history's replicas.
pub async fn leave_losses(context: &Arc<Context>, mut membership: Vec<MemberState>) {
    let janitor = &context.jobs.janitor;
    let custodians = janitor.state.borrow().custodians.clone();
    let mut losses = janitor.clear_all().await;
    losses.retain(|loss| loss.command.is_none());
    membership.retain(|state| state.member.id != context.member.id);
    let mut told = JoinSet::new();
    let mut tell = |node: Arc<Member>, request| {
        let context = context.clone();
        told.spawn(async move { drop(admin::ask_peer(&context, &node, &mut None, Request::Jobs(request)).await) });
    };
    for replica in choose_replicas(&membership).into_iter().filter(|_| !losses.is_empty()) {
        tell(replica, JobRequest::KeepLosses(losses.clone()));
    }
    for (job, custodian) in custodians {
        if let Some(home) = membership.iter().find(|state| state.member.id == custodian.command.driver.home) {
            tell(home.member.clone(), JobRequest::Statement(custodian.statement(janitor.custodian_of(job).is_none())));
        }
    }
    let _ = timeout(TIME_FOR_LAST_PUSH, told.join_all()).await;
}

/// Removes the empty folders in a folder, and then that one if it is empty. Returns whether it is left.
fn has_files_after_pruning(stand_in: &Path) -> bool {
    if !stand_in.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        return false;
    }
    fs::read_dir(stand_in).into_iter().flatten().flatten().for_each(|entry| drop(fs::remove_dir(entry.path())));
    fs::remove_dir(stand_in).is_err()
}
