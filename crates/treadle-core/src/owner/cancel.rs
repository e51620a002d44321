//! Cancelling. A task that has not been sent ends here and now; one that has ends as its node says, and is not retried.

use std::sync::Arc;

use super::{CannotForce, Owner};
use crate::failure::Failure;
use crate::ids::{RecordId, Version};
use crate::message::{OwnerToNode, OwnerToOwner};
use crate::task::Kind;

impl Owner {
    pub fn cancel(&mut self, record: RecordId, force: bool, recursive: bool) -> Result<(), CannotForce> {
        let id = record.task();
        if !self.owns(id) {
            self.tell_owner(id.owner, OwnerToOwner::Cancel { record: id, force, recursive });
            return Ok(());
        }
        let Some(task) = self.task(id).filter(|_| self.records[&id].is_pending()) else { return Ok(()) };
        if force && task.template.kind == Kind::Method {
            return Err(CannotForce);
        }
        self.task_mut(id).cancelled = true;
        let Some(flights) = self.launches.flights.get(&id.serial).cloned() else {
            self.fail(id, Arc::new(Failure::Cancelled { task: id }));
            return Ok(());
        };
        for flight in flights {
            let version = Version { record: id, attempt: flight.attempt };
            self.tell_node(flight.node, OwnerToNode::Cancel { version, force, recursive });
        }
        self.review(id);
        Ok(())
    }
}
