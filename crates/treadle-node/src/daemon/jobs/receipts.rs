//! Lets a submitted job succeed only with a clean receipt for all that its tasks have left on any node.
//!
//! A node that crashes says nothing. So a node tells the command's node of a written file *before* it passes on the result of any
//! task that may have written it, and takes that back once the file is gone. The last word of a node that is lost then stands. A
//! node on which the job wrote nothing has nothing to answer for.

use std::collections::BTreeSet;
use std::mem;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use treadle_core::Map;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::time::Time;

use super::copy_search::CopySearch;
use super::leftovers::{Loss, Lost, ask_for_losses};
use super::members::status_of;
use super::messages::JobRequest;
use super::routed::{self, TIME_TO_ANSWER};
use crate::daemon::Context;

/// A job's workers are killed when it ends, so one that outlasts this is stuck.
const LONGEST_WAIT_FOR_WORKERS: Duration = Duration::from_secs(30);
const LONGEST_WAIT_FOR_SEARCH: Duration = Duration::from_secs(4);
const LOOK_FOR_REMOVAL_EVERY: Duration = Duration::from_millis(200);

/// All that one node has to say of one of a command's drivers. It replaces what that node said before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub command: JobId,
    pub job: JobId,
    pub node: NodeId,
    pub made_at: Time,
    pub losses: Vec<Loss>,
    /// The job's workers there have ended, and its copies have been searched since.
    pub is_final: bool,
}

/// Speaks for this node to the node of one driver's command.
#[derive(Debug)]
pub struct Custodian {
    context: Arc<Context>,
    pub command: JobId,
    job: JobId,
    /// This stays locked until its findings have been sent.
    search: tokio::sync::Mutex<CopySearch>,
    at_risk: Mutex<Option<Lost>>,
    /// A search is taking so long that results have stopped waiting for it.
    is_overdue: AtomicBool,
}

impl Custodian {
    pub fn new(context: &Arc<Context>, command: JobId, job: JobId) -> Arc<Self> {
        let (search, at_risk, is_overdue) = Default::default();
        let custodian = Arc::new(Self { context: context.clone(), command, job, search, at_risk, is_overdue });
        tokio::spawn(Self::watch_for_removal(Arc::downgrade(&custodian)));
        custodian
    }

    /// A task may go on for hours after it has removed a temporary file, and no result need pass in that time.
    async fn watch_for_removal(custodian: Weak<Self>) -> Option<()> {
        loop {
            let began = Instant::now();
            custodian.upgrade()?.take_back_removed_files().await;
            // A large copy that keeps changing is searched for at most a tenth of the time.
            sleep(LOOK_FOR_REMOVAL_EVERY + 9 * began.elapsed()).await;
        }
    }

    async fn take_back_removed_files(&self) -> Option<()> {
        let is_at_risk = matches!(*lock(&self.at_risk), Some(Lost::AtRisk(_)));
        let mut search = is_at_risk.then(|| self.search.try_lock().ok())??;
        if !search.is_current() {
            self.repeat(&mut search).await?;
        }
        // A search can miss a file that is moved meanwhile. The node itself removes the copies of a job that it has cleared.
        let is_cleared = self.context.jobs.leftovers.custodian_of(self.job).is_none();
        if search.found.is_none() && search.is_current() && !is_cleared {
            lock(&self.at_risk).take_if(|it| matches!(it, Lost::AtRisk(_)))?;
            self.send(false).await;
        }
        Some(())
    }

    pub async fn hold_searches(&self) -> tokio::sync::MutexGuard<'_, CopySearch> {
        self.search.lock().await
    }

    async fn repeat(&self, search: &mut CopySearch) -> Option<()> {
        let (last, code, job) = (mem::take(search), self.context.jobs.leftovers.code.clone(), self.job);
        *search = spawn_blocking(move || last.repeat(&code, job)).await.ok()?;
        Some(())
    }

    /// Returns once a worker's result may be passed on. A stalled disk does not hold results up for long. The command's node is
    /// then told that this node cannot vouch for the copies.
    pub async fn clear_result(self: &Arc<Self>) {
        if self.is_overdue.load(Ordering::SeqCst) || self.search.try_lock().is_ok_and(|mut it| it.is_current()) {
            return;
        }
        if timeout(LONGEST_WAIT_FOR_SEARCH, tokio::spawn(self.clone().account_for_files())).await.is_err() {
            lock(&self.at_risk).get_or_insert(Lost::Unknown);
            self.is_overdue.store(true, Ordering::SeqCst);
            tokio::spawn(self.clone().account_for_files());
            self.send(false).await;
        }
    }

    /// Returns what would be lost with the job's copies now, once the command's node knows that or has proved too slow.
    pub async fn account_for_files(self: Arc<Self>) -> Option<Lost> {
        let mut search = self.search.lock().await;
        let mut is_due = !search.is_current();
        while mem::take(&mut is_due) || self.is_overdue.swap(false, Ordering::SeqCst) {
            if self.repeat(&mut search).await.is_none() {
                return Some(Lost::Unknown);
            }
        }
        let found = search.found.clone().map(Lost::AtRisk);
        let earlier = mem::replace(&mut *lock(&self.at_risk), found.clone());
        if earlier.as_ref().map(mem::discriminant) != found.as_ref().map(mem::discriminant) {
            self.send(false).await;
        }
        found
    }

    pub fn statement(&self, is_final: bool) -> Statement {
        let (&Self { command, job, .. }, leftovers) = (self, &self.context.jobs.leftovers);
        // The lock keeps the order of the times the same as that of the contents.
        let at_risk = lock(&self.at_risk);
        let mut losses = leftovers.recorded(&[job]);
        losses.extend(at_risk.clone().filter(|_| !is_final).map(|what| leftovers.loss(job, what)));
        Statement { command, job, node: self.context.member.id, made_at: treadle_net::now(), losses, is_final }
    }

    /// The channel delivers the statement even after this has stopped waiting.
    pub async fn send(&self, is_final: bool) {
        let (context, home, statement) = (&self.context, self.command.driver.home, self.statement(is_final));
        if home == context.member.id {
            context.jobs.submitted.take_statement(statement);
        } else if status_of(&context.inbox.membership().await.unwrap_or_default(), home) != MemberStatus::Dead {
            let _ = timeout(TIME_TO_ANSWER, routed::ask(context, home, JobRequest::Statement(statement))).await;
        }
    }
}

impl Drop for Custodian {
    /// The kernel takes some milliseconds to close a set of watches.
    fn drop(&mut self) {
        let search = mem::take(self.search.get_mut());
        let _ = tokio::runtime::Handle::try_current().map(|runtime| runtime.spawn_blocking(|| drop(search)));
    }
}

/// The latest statements about one command, at its own node.
#[derive(Debug, Default)]
pub struct Receipts(Mutex<Map<(NodeId, JobId), Statement>>);

impl Receipts {
    pub fn take(&self, statement: Statement) {
        let (mut all, key) = (lock(&self.0), (statement.node, statement.job));
        if all.get(&key).is_none_or(|known| known.made_at <= statement.made_at) {
            all.insert(key, statement);
        }
    }

    /// Waits for the workers of the ended command's drivers, and returns all that was destroyed with them. Files come first.
    pub async fn settle(&self, context: &Arc<Context>, command: JobId) -> BTreeSet<Loss> {
        let deadline = Instant::now() + LONGEST_WAIT_FOR_WORKERS;
        let mut answers = Map::default();
        loop {
            answers.extend(ask_for_losses(context, command, deadline - Instant::now()).await);
            let is_cleared = |node: NodeId| answers.get(&node).is_some_and(|&(_, is_complete)| is_complete);
            let membership = context.inbox.membership().await.unwrap_or_default();
            let all = lock(&self.0);
            let is_awaited =
                |it: &Statement| !it.is_final && !is_cleared(it.node) && status_of(&membership, it.node).is_running();
            if Instant::now() >= deadline || !all.values().any(is_awaited) {
                let mut losses = BTreeSet::from_iter(answers.values().flat_map(|(losses, _)| losses).cloned());
                for statement in all.values() {
                    let stands = |it: &&Loss| !matches!(it.what, Lost::AtRisk(_)) || !is_cleared(statement.node);
                    losses.extend(statement.losses.iter().filter(stands).cloned());
                }
                return losses;
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the daemon")
}
