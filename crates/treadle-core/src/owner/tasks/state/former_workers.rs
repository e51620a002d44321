//! The workers in which unfinished tasks' attempts have ended. Only they know the children that those attempts have left.

use crate::owner::session::Context;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::OwnerToOwner;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct FormerWorkers {
    of_tasks: Map<RecordId, Children>,
    /// The halted workers that have said, as they exited, that they had never submitted anything.
    without_calls: Set<OwnerId>,
}

#[derive(Debug, Default)]
struct Children {
    workers: Set<OwnerId>,
    /// The task has been cancelled with its children, which includes those of an attempt whose report is on its way.
    are_cancelled: bool,
    force: bool,
}

impl FormerWorkers {
    pub fn add(&mut self, ctx: &mut Context, task: RecordId, worker: OwnerId) {
        let children = self.of_tasks.entry(task).or_default();
        children.workers.insert(worker);
        if children.are_cancelled {
            ctx.send_to_owner(worker, OwnerToOwner::CancelChildrenOf { task, force: children.force });
        }
    }

    pub fn cancel_children(&mut self, ctx: &mut Context, task: RecordId, force: bool) {
        let children = self.of_tasks.entry(task).or_default();
        (children.are_cancelled, children.force) = (true, children.force || force);
        for &worker in &children.workers {
            ctx.send_to_owner(worker, OwnerToOwner::CancelChildrenOf { task, force });
        }
    }

    pub fn on_submitted_nothing(&mut self, worker: OwnerId) {
        self.without_calls.insert(worker);
    }

    pub fn may_have_made_calls(&self, task: RecordId) -> bool {
        self.of_tasks.get(&task).is_some_and(|children| !children.workers.is_subset(&self.without_calls))
    }

    pub fn forget(&mut self, task: RecordId) {
        if !self.of_tasks.is_empty() {
            self.of_tasks.remove(&task);
        }
    }
}
