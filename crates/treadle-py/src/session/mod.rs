//! The session: this process's owner and its link to a node, which all of the process's threads share.
//!
//! The session guarantees that the owner is polled when it asks to be, that frames leave in the order in which the
//! owner made them, and that a blocked thread is woken when its answer arrives. It knows nothing of refs or values.
//!
//! The fields of [`Session`] are separate components, in `drop_queue`, `submit_queue`, `state`, `blocked_threads`,
//! `link`, `failover` and `warnings`. The modules `exchange`, `waiting`, `submitting`, `background` and `connect` drive them.
//!
//! Locks are taken in this order: the link's outbound half, its inbound half, the state, and then any other.

mod arrivals;
mod background;
mod blocked_threads;
mod concurrency;
pub mod connect;
mod cutting_short;
mod depositing;
pub mod drop_queue;
mod exchange;
mod failover;
mod function_thread;
mod job_origin;
mod last_report;
mod link;
mod state;
mod submit_queue;
mod submitting;
pub mod waiting;
mod warnings;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, MutexGuard};

use pyo3::prelude::*;
use treadle_core::owner::{Hints, Owner};
use treadle_core::protocol::ids::Span;
use treadle_core::protocol::message::PrintedLines;
use treadle_net::memory::SharedArena;

pub use self::arrivals::{ArrivalHandler, note_abandoned_copies};
pub use self::blocked_threads::WakeKey;
use self::drop_queue::DropQueue;
use self::failover::Failover;
use self::link::Link;
pub use self::state::State;
use self::submit_queue::SubmitQueue;
use self::warnings::Warnings;
use crate::hooks::Problem;
use crate::sync::FairMutex;
use crate::threads;

/// The most objects that the owner is asked about in one step. The owner can answer nobody else while it is locked, so
/// a long list is handled in chunks of this size.
pub const CHUNK: usize = 4096;

/// The fingerprint of a cluster's key.
pub type ClusterId = [u8; 8];

#[derive(Debug)]
pub struct Session {
    pub drop_queue: Arc<DropQueue>,
    pub cluster: ClusterId,
    pub is_worker: bool,
    /// The memory that this process shares with its node, in which a worker writes its small results.
    pub arena: Option<SharedArena>,
    state: FairMutex<State>,
    submit_queue: SubmitQueue,
    /// Signalled when there are printed lines to show. Their reader does not use [`Session::block_on`], because it
    /// waits for the whole session, and so must never become the link's leader.
    printed: Condvar,
    link: Link,
    copiers: arrivals::Copiers,
    warnings: Arc<Warnings>,
    /// The time at which something was last sent, or was left to be sent soon.
    last_active: AtomicU64,
    /// Whether the cluster has stopped the job. The session then stays until `shutdown`, so that no call silently
    /// starts a new job.
    stopped: AtomicBool,
    /// Whether the job's setup is complete. A worker that was started before then would lack the job's code.
    has_job: AtomicBool,
    /// Whether a thread other than a worker's main thread has created a record.
    has_records_of_threads: AtomicBool,
    /// `None` for a worker, which never outlives its node.
    failover: Option<Failover>,
}

/// Why a session can no longer be used. Unlike a `PyErr`, this can be made without the GIL, and so on any thread.
#[derive(Clone, Copy, Debug)]
pub enum SessionEnded {
    Disconnected,
    Stopped,
}

impl From<SessionEnded> for PyErr {
    fn from(ended: SessionEnded) -> Self {
        match ended {
            SessionEnded::Disconnected => {
                Problem::Disconnected.error("Treadle was shut down, or this process was forked. Call init() again.")
            }
            SessionEnded::Stopped => {
                Problem::Stopped.error("This job was stopped. To start another, call shutdown() and init().")
            }
        }
    }
}

impl Session {
    /// False once the session has been shut down, and in a forked child.
    #[inline]
    pub fn is_connected(&self) -> bool {
        self.drop_queue.is_open()
    }

    /// Locks the state. The caller must run no Python code until it drops the guard.
    pub fn state(&self) -> Result<MutexGuard<'_, State>, SessionEnded> {
        self.check_open()?;
        let mut state = self.state.lock();
        self.submit_queue.empty_into(&mut state.owner);
        Ok(state)
    }

    /// Applies one batch of drops, and says whether more are left. Queued tasks are submitted first, so that a task
    /// holds its inputs before a later drop can free them.
    fn apply_drop_batch(&self, owner: &mut Owner) -> bool {
        let (dropped, more) = self.drop_queue.take();
        self.submit_queue.empty_into(owner);
        dropped.into_iter().for_each(|item| item.apply(owner));
        more
    }

    /// Runs `call` with the owner locked. `call` must run no Python code. Nothing is sent until the next flush.
    pub fn with<T>(&self, call: impl FnOnce(&mut Owner) -> T) -> Result<T, SessionEnded> {
        Ok(call(&mut self.state()?.owner))
    }

    /// Calls `ask` for each span, and collects the answers that are not `None`. The lock is released between chunks.
    pub fn filter_map_spans<T>(
        &self,
        spans: &[Span],
        ask: impl Fn(&Owner, Span) -> Option<T>,
    ) -> Result<Vec<T>, SessionEnded> {
        let mut answers = Vec::new();
        for chunk in spans.chunks(CHUNK) {
            self.with(|owner| answers.extend(chunk.iter().filter_map(|&span| ask(owner, span))))?;
        }
        Ok(answers)
    }

    /// Adds a reference count for each ref that was just decoded. `hints` has one entry for each chunk of `spans`.
    pub fn acquire(&self, spans: &[Span], hints: Vec<Hints>) -> Result<(), SessionEnded> {
        let mut hints = hints.into_iter();
        spans
            .chunks(CHUNK)
            .try_for_each(|chunk| self.with(|owner| owner.acquire(chunk, hints.next().unwrap_or_default())))
    }

    /// Returns what the owner knows about each chunk of these refs, which travels with them so that readers need not
    /// ask.
    pub fn hints(&self, spans: &[Span]) -> Result<Vec<Hints>, SessionEnded> {
        spans.chunks(CHUNK).map(|chunk| self.with(|owner| owner.hints(chunk))).collect()
    }

    /// Call this after a put or a submission.
    pub fn note_new_record(&self) {
        if self.is_worker && !threads::on_main_thread() && !self.has_records_of_threads.swap(true, Ordering::Relaxed) {
            _ = self.with(Owner::announce_records);
            self.flush_soon();
        }
    }

    pub fn check_open(&self) -> Result<(), SessionEnded> {
        if !self.is_connected() {
            return Err(SessionEnded::Disconnected);
        }
        if self.is_stopped() { Err(SessionEnded::Stopped) } else { Ok(()) }
    }

    fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::SeqCst)
    }

    fn wake_everyone(&self) {
        let blocked_threads = self.state.lock().blocked_threads.take_all();
        self.printed.notify_all();
        blocked_threads.iter().for_each(|blocked| blocked.wake(&self.link));
    }

    /// Tells the owner of every ref dropped so far.
    pub fn apply_drops(&self) -> Result<(), SessionEnded> {
        while self.with(|owner| self.apply_drop_batch(owner))? {}
        Ok(())
    }

    /// Wakes the threads that are blocked on this key.
    pub fn wake(&self, key: WakeKey) {
        let woken = self.state.lock().blocked_threads.take(key);
        woken.iter().for_each(|blocked| blocked.wake(&self.link));
    }

    /// Blocks until there are printed lines to show. Returns none once the session has ended and all have been taken.
    pub fn await_printed(&self) -> Vec<PrintedLines> {
        let is_quiet = |state: &mut State| !state.owner.has_printed() && self.is_connected();
        let mut state = self.printed.wait_while(self.state.lock(), is_quiet).expect("no holder of the state panicked");
        if !self.is_connected() {
            state.owner.report_omissions();
        }
        state.owner.take_printed()
    }
}
