//! Cancelling. A task that has not been sent ends here and now; one that has ends as its node says, and is not retried.

use std::sync::Arc;

use crate::owner::{CannotForce, Owner};
use crate::protocol::failure::Failure;
use crate::protocol::ids::RecordId;
use crate::protocol::message::{ChildPolicy, OwnerToNode, OwnerToOwner};
use crate::protocol::task::Kind;

impl Owner {
    pub fn cancel(&mut self, record: RecordId, force: bool, recursive: bool) -> Result<(), CannotForce> {
        self.stop(record, force, if recursive { ChildPolicy::Cancelled } else { ChildPolicy::Spared })
    }

    pub(crate) fn stop(&mut self, record: RecordId, force: bool, children: ChildPolicy) -> Result<(), CannotForce> {
        let id = record.task();
        if !self.owns(id) {
            self.tell_owner(id.owner, OwnerToOwner::Cancel { record: id, force, children });
            return Ok(());
        }
        let Some(task) = self.task(id).filter(|_| self.records[&id].is_pending()) else { return Ok(()) };
        if force && task.template.kind == Kind::Method {
            return Err(CannotForce);
        }
        self.task_mut(id).cancelled = true;
        if !self.flights.has_any(id.serial) {
            self.fail(id, Arc::new(Failure::Cancelled { task: id }));
            return Ok(());
        }
        for flight in self.flights.of(id.serial).to_vec() {
            self.tell_node(flight.node, OwnerToNode::Cancel { attempt_id: flight.attempt_id(id), force, children });
        }
        self.review(id);
        Ok(())
    }
}
