//! Cancelling. A task that has not been sent ends here and now; one that has ends as its node says, and is not retried.

use std::sync::Arc;

use super::{CannotForce, Owner};
use crate::failure::Failure;
use crate::ids::{RecordId, Version};
use crate::message::{Children, OwnerToNode, OwnerToOwner};
use crate::task::{Kind, Returns};

impl Owner {
    pub fn cancel(&mut self, record: RecordId, force: bool, recursive: bool) -> Result<(), CannotForce> {
        self.stop(record, force, if recursive { Children::Cancelled } else { Children::Spared })
    }

    /// The latest first, since stopping a task lets go of its inputs.
    pub(super) fn stop_if_unwanted(&mut self, tasks: &[RecordId]) {
        for &id in tasks.iter().rev() {
            let unheld = self.records.get(&id).is_some_and(|record| record.refs.is_empty());
            if unheld && self.task(id).is_some_and(|task| task.template.returns != Returns::Stream) {
                _ = self.stop(id, false, Children::Unwanted);
            }
        }
    }

    pub(super) fn stop(&mut self, record: RecordId, force: bool, children: Children) -> Result<(), CannotForce> {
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
        let Some(flights) = self.launches.flights.get(&id.serial).cloned() else {
            self.fail(id, Arc::new(Failure::Cancelled { task: id }));
            return Ok(());
        };
        for flight in flights {
            let version = Version { record: id, attempt: flight.attempt };
            self.tell_node(flight.node, OwnerToNode::Cancel { version, force, children });
        }
        self.review(id);
        Ok(())
    }
}
