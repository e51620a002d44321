//! All that is behind the session's lock: the owner, and what this process's threads are told by it.

use std::sync::Arc;

use treadle_core::Map;
use treadle_core::owner::{Effect, Owner};
use treadle_core::protocol::ids::RecordId;

use super::sleepers::Sleepers;
use super::waiting::Bell;
use crate::worker::running::Cancellation;

#[derive(Debug)]
pub struct State {
    pub owner: Owner,
    pub(super) sleepers: Sleepers,
    /// The tasks that this worker has taken and not ended.
    pub running: Map<RecordId, Arc<Cancellation>>,
    /// Those of them whose cancellation Python has not heard of.
    pub newly_cancelled: Vec<RecordId>,
    /// How many may run at once. The rest stay with the owner, which checks the lease and can give them back unrun.
    pub concurrency: usize,
    /// Whether this worker should exit.
    pub dismissed: bool,
}

impl State {
    pub(super) fn new(owner: Owner) -> Self {
        Self {
            owner,
            sleepers: Sleepers::default(),
            running: Map::default(),
            newly_cancelled: vec![],
            concurrency: 1,
            dismissed: false,
        }
    }

    /// Records an effect that is meant for this process's threads, and says who should hear of it.
    pub(super) fn note(&mut self, effect: &Effect) -> Option<Bell> {
        match effect {
            Effect::Wake(operation) => return Some(Bell::OperationId(*operation)),
            Effect::TaskArrived => {}
            Effect::Exit => self.dismissed = true,
            Effect::Interrupt(task) => {
                self.running.get(task)?.ask();
                self.newly_cancelled.push(*task);
            }
            Effect::Send(_) | Effect::Warn(_) | Effect::Reattach(_) | Effect::Stopped => return None,
        }
        Some(Bell::Work)
    }
}
