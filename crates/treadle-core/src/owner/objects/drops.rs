//! Telling holders to drop their copies. A record that is striped over many nodes waits for the next tick, so that the
//! end of a shuffle costs each node a packet or two, and not one for every record.

use std::sync::Arc;

use crate::owner::Owner;
use crate::protocol::ids::{AttemptId, RecordId};
use crate::protocol::message::OwnerToNode;
use crate::protocol::replica_locations::ReplicaLocations;

const WAIT_FROM_STRIPES: u32 = 8;

#[derive(Debug, Default)]
pub(crate) struct Drops {
    waiting: Vec<(AttemptId, Arc<ReplicaLocations>)>,
    due: Vec<(AttemptId, Arc<ReplicaLocations>)>,
}

impl Drops {
    pub fn tick(&mut self) {
        self.due.append(&mut self.waiting);
    }

    pub fn needs_ticks(&self) -> bool {
        !self.waiting.is_empty()
    }
}

impl Owner {
    /// No later attempt has the same version, so it does not matter what overtakes this.
    pub(crate) fn drop_copies(&mut self, id: RecordId, locations: Arc<ReplicaLocations>) {
        if locations.stripes() < WAIT_FROM_STRIPES {
            self.send_drops(locations.attempt_id(id), &locations);
        } else {
            self.drops.waiting.push((locations.attempt_id(id), locations));
        }
    }

    pub(crate) fn drop_one_records_copies(&mut self) -> bool {
        self.drops.due.pop().map(|(attempt_id, locations)| self.send_drops(attempt_id, &locations)).is_some()
    }

    fn send_drops(&mut self, attempt_id: AttemptId, locations: &ReplicaLocations) {
        locations
            .all_holders()
            .into_iter()
            .for_each(|node| self.tell_node(node, OwnerToNode::DeleteReplicas(attempt_id)));
    }
}
