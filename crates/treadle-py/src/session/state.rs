//! Everything that the session's main lock protects: the owner, and what it has told this process's threads.

use std::sync::Arc;

use treadle_core::Map;
use treadle_core::owner::{Effect, Owner};
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::wire::Blob;

use super::blocked_threads::{BlockedThreads, WakeKey};
use super::concurrency::ConcurrencyGroups;
use crate::cancellation::Cancellation;

#[derive(Debug)]
pub struct State {
    pub owner: Owner,
    pub(super) blocked_threads: BlockedThreads,
    /// The tasks that this worker has taken from the owner and has not finished.
    pub running: Map<RecordId, Arc<Cancellation>>,
    /// The running tasks that have been cancelled, and whose cancellation Python has not yet been told of.
    pub newly_cancelled: Vec<RecordId>,
    /// Counts the same tasks as `running`.
    pub concurrency: ConcurrencyGroups,
    /// The settings of the environment whose packages the node has asked this worker to install, until Python is told.
    pub packages_to_install: Option<Blob>,
    /// Whether the owner has told this worker's program to end.
    pub should_wind_down: bool,
    /// Whether this worker's Python threads have been stopped, so that none of them can end the process.
    pub is_halted: bool,
    /// Whether the owner has told this worker to exit.
    pub should_exit: bool,
}

impl State {
    pub(super) fn new(owner: Owner) -> Self {
        Self {
            owner,
            blocked_threads: BlockedThreads::default(),
            running: Map::default(),
            newly_cancelled: vec![],
            concurrency: ConcurrencyGroups::default(),
            packages_to_install: None,
            should_wind_down: false,
            is_halted: false,
            should_exit: false,
        }
    }

    /// Records an effect that is meant for this process's threads, and returns the key of the threads to wake.
    pub(super) fn record_effect(&mut self, effect: &Effect) -> Option<WakeKey> {
        match effect {
            Effect::Wake(operation) => return Some(WakeKey::Operation(*operation)),
            Effect::TaskArrived => {}
            Effect::InstallPackages(settings) => self.packages_to_install = Some(settings.clone()),
            Effect::WindDown => self.should_wind_down = true,
            Effect::Halt => self.is_halted = true,
            Effect::Exit => self.should_exit = true,
            Effect::Interrupt(task) => {
                self.running.get(task)?.request();
                self.newly_cancelled.push(*task);
            }
            Effect::Send(_)
            | Effect::Warn(_)
            | Effect::Reattach(..)
            | Effect::Stopped
            | Effect::CollectGarbage
            | Effect::CutShort(_)
            | Effect::LeftWork(..)
            | Effect::LineageCut(_)
            | Effect::TaskTaken { .. } => {
                return None;
            }
        }
        Some(WakeKey::WorkerLoop)
    }
}
