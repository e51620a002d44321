//! Cancelling. A task that has not been sent ends here and now; one that has ends as its node says, and is not retried.

use std::sync::Arc;

use crate::failure::Failure;
use crate::ids::RecordId;
use crate::message::{Children, OwnerToNode, OwnerToOwner};
use crate::owner::{CannotForce, Owner};
use crate::task::Kind;

impl Owner {
    pub fn cancel(&mut self, record: RecordId, force: bool, recursive: bool) -> Result<(), CannotForce> {
        self.stop(record, force, if recursive { Children::Cancelled } else { Children::Spared })
    }

    pub(crate) fn stop(&mut self, record: RecordId, force: bool, children: Children) -> Result<(), CannotForce> {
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
            self.tell_node(flight.node, OwnerToNode::Cancel { version: flight.version(id), force, children });
        }
        self.review(id);
        Ok(())
    }
}
