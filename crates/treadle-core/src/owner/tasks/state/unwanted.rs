//! The reruns whose results are no longer wanted, and which may still be running.
//!
//! Such an attempt is left to run to its end, because no other attempt would complete a file that it has begun to write. It
//! is listed here until its node reports on it, so that a user can still cancel it.

use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};

#[derive(Debug, Default)]
pub struct UnwantedReruns(Map<RecordId, Vec<(NodeId, AttemptId)>>);

impl UnwantedReruns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.values().flatten().map(|&(node, _)| node)
    }

    pub fn of(&self, task: RecordId) -> &[(NodeId, AttemptId)] {
        self.0.get(&task).map_or(&[], |attempts| attempts)
    }

    pub fn add(&mut self, node: NodeId, attempt_id: AttemptId) {
        self.0.entry(attempt_id.record).or_default().push((node, attempt_id));
    }

    pub fn remove(&mut self, attempt_id: AttemptId) {
        let Some(attempts) = self.0.get_mut(&attempt_id.record) else { return };
        attempts.retain(|&(_, other)| other != attempt_id);
        if attempts.is_empty() {
            self.0.remove(&attempt_id.record);
        }
    }

    /// Forgets the attempts whose nodes will never report on them.
    pub fn expire(&mut self, ctx: &Context) {
        self.0.retain(|_, attempts| {
            attempts.retain(|&(node, _)| !ctx.is_dead(node) && !ctx.is_long_silent(node));
            !attempts.is_empty()
        });
    }
}
