//! The workers in which unfinished tasks' attempts have ended. Only they know the children that those attempts have left.

use crate::owner::session::Context;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::OwnerToOwner;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct FormerWorkers(Map<RecordId, Children>);

#[derive(Debug)]
enum Children {
    In(Set<OwnerId>),
    /// The task has been cancelled with its children, which includes those of an attempt whose report is on its way.
    Cancelled {
        force: bool,
    },
}

impl FormerWorkers {
    pub fn add(&mut self, ctx: &mut Context, task: RecordId, worker: OwnerId) {
        match self.0.entry(task).or_insert_with(|| Children::In(Set::default())) {
            Children::In(workers) => _ = workers.insert(worker),
            &mut Children::Cancelled { force } => {
                ctx.send_to_owner(worker, OwnerToOwner::CancelChildrenOf { task, force })
            }
        }
    }

    pub fn cancel_children(&mut self, ctx: &mut Context, task: RecordId, force: bool) {
        if let Some(Children::In(workers)) = self.0.insert(task, Children::Cancelled { force }) {
            workers.into_iter().for_each(|worker| self.add(ctx, task, worker));
        }
    }

    pub fn forget(&mut self, task: RecordId) {
        if !self.0.is_empty() {
            self.0.remove(&task);
        }
    }
}
