//! Tells the node of a submitted job's command what its tasks have written on this node.
//!
//! A node that crashes says nothing. So a node tells the command's node of a written file *before* it passes on the result of any
//! task that may have written it, and takes that back once the file is gone. The last word of a node that is lost then stands. A
//! node on which the job wrote nothing has nothing to answer for.

use std::mem;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::member::MemberStatus;

use super::copy_search::CopySearch;
use super::losses::{Losses, Lost};
use super::members::status_of;
use super::messages::JobRequest;
use super::routed;
use super::statements::Statement;
use crate::daemon::Context;
use crate::timing::{JOB_REQUEST_ANSWERED_WITHIN, LONGEST_WAIT_FOR_FILE_SEARCH, LOOK_FOR_REMOVAL_EVERY};

/// Speaks for this node to the node of one driver's command.
#[derive(Debug)]
pub struct Custodian {
    context: Arc<Context>,
    pub command: JobId,
    job: JobId,
    code: Arc<Path>,
    losses: Arc<Losses>,
    /// This stays locked until its findings have been sent.
    search: tokio::sync::Mutex<CopySearch>,
    at_risk: Mutex<Option<Lost>>,
    /// A search is taking so long that results have stopped waiting for it.
    is_overdue: AtomicBool,
    is_cleared: AtomicBool,
}

impl Custodian {
    pub fn new(context: &Arc<Context>, command: JobId, job: JobId, code: Arc<Path>, losses: Arc<Losses>) -> Arc<Self> {
        let (search, at_risk, is_overdue, is_cleared) = Default::default();
        let custodian = Arc::new(Self {
            context: context.clone(),
            command,
            job,
            code,
            losses,
            search,
            at_risk,
            is_overdue,
            is_cleared,
        });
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
        let is_cleared = self.is_cleared.load(Ordering::SeqCst);
        if search.found.is_none() && search.is_current() && !is_cleared {
            lock(&self.at_risk).take_if(|it| matches!(it, Lost::AtRisk(_)))?;
            self.send(false).await;
        }
        Some(())
    }

    pub fn on_cleared(&self) {
        self.is_cleared.store(true, Ordering::SeqCst);
    }

    pub async fn hold_searches(&self) -> tokio::sync::MutexGuard<'_, CopySearch> {
        self.search.lock().await
    }

    async fn repeat(&self, search: &mut CopySearch) -> Option<()> {
        let (last, code, job) = (mem::take(search), self.code.clone(), self.job);
        *search = spawn_blocking(move || last.repeat(&code, job)).await.ok()?;
        Some(())
    }

    /// Returns once a worker's result may be passed on. A stalled disk does not hold results up for long. The command's node is
    /// then told that this node cannot vouch for the copies.
    pub async fn clear_result(self: &Arc<Self>) {
        if self.is_overdue.load(Ordering::SeqCst) || self.search.try_lock().is_ok_and(|mut it| it.is_current()) {
            return;
        }
        if timeout(LONGEST_WAIT_FOR_FILE_SEARCH, tokio::spawn(self.clone().account_for_files())).await.is_err() {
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
        let &Self { command, job, .. } = self;
        // The lock keeps the order of the times the same as that of the contents.
        let at_risk = lock(&self.at_risk);
        let mut losses = self.losses.recorded(&[job]);
        losses.extend(at_risk.clone().filter(|_| !is_final).map(|what| self.losses.describe(job, Some(command), what)));
        Statement { command, job, node: self.context.member.id, made_at: treadle_net::now(), losses, is_final }
    }

    /// The channel delivers the statement even after this has stopped waiting.
    pub async fn send(&self, is_final: bool) {
        let (context, home, statement) = (&self.context, self.command.driver.home, self.statement(is_final));
        if home == context.member.id {
            context.jobs.statements.take(statement);
        } else if status_of(&context.inbox.membership().await.unwrap_or_default(), home) != MemberStatus::Dead {
            let _ = timeout(JOB_REQUEST_ANSWERED_WITHIN, routed::ask(context, home, JobRequest::Statement(statement)))
                .await;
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

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the daemon")
}
