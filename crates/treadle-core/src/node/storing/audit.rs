//! Reporting every copy to its owner now and then. The owner answers with those that a crash has left behind and that
//! it does not want, and adds this node to its list of holders if it was missing.

use std::ops::Range;

use crate::Map;
use crate::node::Node;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::{LIST_LIMIT, NodeToOwner};
use crate::protocol::timing::TICK;

/// Copies are audited when they are this many ticks old, and then less and less often.
const AUDIT_TICKS: u64 = 32;

impl Node {
    pub(super) fn audit_copies(&mut self) {
        if !self.ticks.is_multiple_of(AUDIT_TICKS) {
            return;
        }
        let (round, round_length) = (self.ticks / AUDIT_TICKS, TICK * AUDIT_TICKS as u32);
        let mut due = Map::<OwnerId, Vec<(AttemptId, Range<u32>)>>::default();
        for (attempt_id, part) in self.store.iter() {
            let age = (self.now - part.stored_at).as_secs() / round_length.as_secs();
            if age > 0 && (self.is_leaving() || round.is_multiple_of(age.div_ceil(4).next_power_of_two())) {
                due.entry(self.responsible_for(attempt_id)).or_default().push((attempt_id, part.indices.clone()));
            }
        }
        due.retain(|&owner, _| self.transport.has_credit(owner.into()));
        let stamp = self.store.last_stamp();
        for (owner, replicas) in due {
            for replicas in replicas.chunks(LIST_LIMIT) {
                self.tell_owner(owner, NodeToOwner::ReplicaReport { stamp, replicas: replicas.to_vec() });
            }
        }
    }
}
