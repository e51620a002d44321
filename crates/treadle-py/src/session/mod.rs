//! One owner and its link, which every thread of the process shares.
//!
//! Locks are taken in this order: the link's outbound half, its inbound half, the state, and then any other.

pub mod background;
pub mod connect;
mod exchange;
mod intake;
mod link;
mod origin;
mod reattach;
mod sleepers;
mod state;
mod turnstile;
pub mod waiting;

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, MutexGuard};

use pyo3::prelude::*;
use treadle_core::owner::{Hints, Owner};
use treadle_core::protocol::ids::Span;
use treadle_core::protocol::message::PrintedLines;
use treadle_net::memory::SharedArena;

use self::intake::Intake;
use self::link::Link;
use self::reattach::Reattachment;
pub use self::state::State;
use self::turnstile::Turnstile;
use self::waiting::Bell;
use crate::hooks::Problem;
use crate::refs::ledger::Ledger;

/// How many objects the owner is asked about at once. It answers nobody else meanwhile, so long lists go in parts.
pub const CHUNK: usize = 4096;

/// The fingerprint of a cluster's key.
pub type ClusterId = [u8; 8];

#[derive(Debug)]
pub struct Session {
    pub ledger: Arc<Ledger>,
    pub cluster: ClusterId,
    pub is_worker: bool,
    /// Where a worker makes its results.
    pub arena: Option<SharedArena>,
    state: Turnstile<State>,
    intake: Intake,
    /// Rung when there are lines to show. Not a bell: its one waiter waits for ever, and must never take the lead.
    printed: Condvar,
    link: Link,
    /// When something was last sent, or left to be sent soon.
    last_active: AtomicU64,
    /// The cluster has ended the job. The session stays until `shutdown`, so that no call quietly starts another.
    stopped: AtomicBool,
    /// `None` for a worker, which never outlives its node.
    reattachment: Option<Reattachment>,
}

/// Why a session can no longer be used. Unlike a `PyErr` it is made without the GIL, so any thread may be told.
#[derive(Clone, Copy, Debug)]
pub enum Ended {
    Disconnected,
    Stopped,
}

impl From<Ended> for PyErr {
    fn from(ended: Ended) -> Self {
        match ended {
            Ended::Disconnected => {
                Problem::Disconnected.error("Treadle was shut down, or this process was forked. Call init() again.")
            }
            Ended::Stopped => {
                Problem::Stopped.error("This job was stopped. To start another, call shutdown() and init().")
            }
        }
    }
}

impl Session {
    /// The caller must run no Python until it lets go.
    pub fn state(&self) -> Result<MutexGuard<'_, State>, Ended> {
        self.check_open()?;
        let mut state = self.state.lock();
        self.intake.empty_into(&mut state.owner);
        Ok(state)
    }

    /// Says whether there are more. A task takes hold of its inputs before any drop that came after it is applied.
    fn settle_drops(&self, owner: &mut Owner) -> bool {
        let (dropped, more) = self.ledger.take();
        self.intake.empty_into(owner);
        dropped.into_iter().for_each(|item| item.apply(owner));
        more
    }

    /// `call` must run no Python. Nothing is sent until a flush.
    pub fn with<T>(&self, call: impl FnOnce(&mut Owner) -> T) -> Result<T, Ended> {
        Ok(call(&mut self.state()?.owner))
    }

    /// Asks about a list of any length, and collects the answers that are not `None`.
    pub fn sift<T>(&self, spans: &[Span], ask: impl Fn(&Owner, Span) -> Option<T>) -> Result<Vec<T>, Ended> {
        let mut answers = Vec::new();
        for chunk in spans.chunks(CHUNK) {
            self.with(|owner| answers.extend(chunk.iter().filter_map(|&span| ask(owner, span))))?;
        }
        Ok(answers)
    }

    /// Counts refs that were just decoded.
    pub fn acquire(&self, spans: &[Span], hints: Vec<Hints>) -> Result<(), Ended> {
        let mut hints = hints.into_iter();
        spans
            .chunks(CHUNK)
            .try_for_each(|chunk| self.with(|owner| owner.acquire(chunk, hints.next().unwrap_or_default())))
    }

    /// The hints for each chunk of these refs.
    pub fn hints(&self, spans: &[Span]) -> Result<Vec<Hints>, Ended> {
        spans.chunks(CHUNK).map(|chunk| self.with(|owner| owner.hints(chunk))).collect()
    }

    fn check_open(&self) -> Result<(), Ended> {
        if !self.ledger.is_open() {
            return Err(Ended::Disconnected);
        }
        if self.is_stopped() { Err(Ended::Stopped) } else { Ok(()) }
    }

    fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::SeqCst)
    }

    fn wake_everyone(&self) {
        let sleepers = self.state.lock().sleepers.take_all();
        self.printed.notify_all();
        sleepers.iter().for_each(|sleeper| sleeper.wake(&self.link));
    }

    /// Tells the owner of every ref dropped so far.
    pub fn take_in_drops(&self) -> Result<(), Ended> {
        while self.with(|owner| self.settle_drops(owner))? {}
        Ok(())
    }

    /// Wakes the threads that wait for this bell.
    pub fn ring(&self, bell: Bell) {
        let woken = self.state.lock().sleepers.take(bell);
        woken.iter().for_each(|sleeper| sleeper.wake(&self.link));
    }

    /// Blocks until there are lines to show. Empty once the session has ended, and the last have been taken.
    pub fn await_printed(&self) -> Vec<PrintedLines> {
        let is_quiet = |state: &mut State| !state.owner.has_printed() && self.ledger.is_open();
        let mut state = self.printed.wait_while(self.state.lock(), is_quiet).expect("no holder of the state panicked");
        if !self.ledger.is_open() {
            state.owner.report_omissions();
        }
        state.owner.take_printed()
    }
}

/// Straight to standard error, since Python's logging would need the GIL.
fn warn(warning: &str) {
    let _nobody_to_tell = io::stderr().write_all(format!("treadle: warning: {warning}\n").as_bytes());
}
