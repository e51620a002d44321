//! The replicas that earlier lives have left. Nodes keep them under the ids that they were made with, and report them to this
//! driver under those. The rest of the owner knows only this life's ids.

use super::Resumption;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, RecordId};
use crate::protocol::message::NodeToOwner;

impl Resumption {
    /// Sees a message before any other component does, and puts this life's ids in it. A replica that may yet be adopted is left
    /// out of a report, so that it is not taken for an orphan.
    pub fn on_node_message(&mut self, ctx: &mut Context, objects: &mut Objects, message: &mut NodeToOwner) {
        let translate = |attempt_id: &mut AttemptId| {
            if let Some(&id) = self.adopted_as.get(&attempt_id.record)
                && objects.get(id).and_then(|it| it.locations()).is_some_and(|it| it.stored_as(id) == *attempt_id)
            {
                attempt_id.record = id;
            }
        };
        match message {
            NodeToOwner::ReplicaReport { replicas, .. } => {
                replicas.retain(|(it, _)| self.opening.is_none() && !self.unclaimed.contains_key(&it.record));
                replicas.iter_mut().for_each(|(attempt_id, _)| translate(attempt_id));
            }
            NodeToOwner::ReplicaLost { attempt_id, .. } | NodeToOwner::DamagedPieces { attempt_id, .. } => {
                translate(attempt_id)
            }
            NodeToOwner::Unreadable(reports) => reports.iter_mut().for_each(|it| translate(&mut it.attempt_id)),
            NodeToOwner::CollectGarbage => self.retention.on_store_full(ctx, objects),
            NodeToOwner::DiskFull { .. } => self.on_disk_full(ctx, objects),
            _ => {}
        }
    }

    pub(super) fn delete_unclaimed(&mut self, ctx: &mut Context, objects: &mut Objects, origin: RecordId) {
        if let Some(locations) = self.unclaimed.remove(&origin) {
            objects.delete_replicas(ctx, origin, locations);
        }
    }

    /// Deletes the results of the calls that this life has not made so far.
    fn on_disk_full(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.retention.on_store_full(ctx, objects);
        self.holdings = Default::default();
        for origin in Vec::from_iter(self.earlier.entries.values().map(|entry| entry.origin)) {
            self.delete_unclaimed(ctx, objects, origin);
        }
    }
}
