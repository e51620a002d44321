//! The workers in which unfinished tasks' attempts have ended. Only they know the children that those attempts have left.

use crate::owner::session::Context;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::OwnerToOwner;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct FormerWorkers(Map<RecordId, Children>);

#[derive(Debug, Default)]
struct Children {
    workers: Set<OwnerId>,
    /// The task has been cancelled with its children, which includes those of an attempt whose report is on its way.
    are_cancelled: bool,
    force: bool,
}

impl FormerWorkers {
    pub fn add(&mut self, ctx: &mut Context, task: RecordId, worker: OwnerId) {
        let children = self.0.entry(task).or_default();
        children.workers.insert(worker);
        if children.are_cancelled {
            ctx.send_to_owner(worker, OwnerToOwner::CancelChildrenOf { task, force: children.force });
        }
    }

    pub fn cancel_children(&mut self, ctx: &mut Context, task: RecordId, force: bool) {
        let children = self.0.entry(task).or_default();
        (children.are_cancelled, children.force) = (true, children.force || force);
        for &worker in &children.workers {
            ctx.send_to_owner(worker, OwnerToOwner::CancelChildrenOf { task, force });
        }
    }

    pub fn forget(&mut self, task: RecordId) {
        if !self.0.is_empty() {
            self.0.remove(&task);
        }
    }
}
