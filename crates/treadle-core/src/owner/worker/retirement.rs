//! When a worker that its node has asked to exit does so.

use crate::owner::inheritance::InheritanceProtocol;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::owner::types::Effect;
use crate::protocol::message::RetirePolicy;

/// A worker only ever moves to a later state, or to a more urgent policy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Retirement {
    #[default]
    NotRequested,
    Requested(RetirePolicy),
    Exiting,
}

impl Retirement {
    pub fn request(&mut self, when: RetirePolicy) {
        *self = (*self).max(Self::Requested(when));
    }

    pub fn is_requested(self) -> bool {
        matches!(self, Self::Requested(_))
    }

    pub fn refuses_tasks(self) -> bool {
        self >= Self::Requested(RetirePolicy::WhenIdle)
    }

    /// Call this only while the worker has no queued or running task. `has_active_tasks` says whether any task that the
    /// worker submitted is unfinished.
    pub fn exit_if_ready(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        inheritance: &mut InheritanceProtocol,
        has_active_tasks: bool,
    ) {
        let Self::Requested(policy) = *self else { return };
        let may_lend_more = has_active_tasks || !objects.in_transit().is_empty();
        let may_exit = match policy {
            // A worker that has begun its handover confirms no more borrows, so it must not stay on for a late borrower.
            _ if inheritance.has_handover_begun() => true,
            RetirePolicy::WhenUnneeded => !may_lend_more && objects.borrowers().is_empty(),
            RetirePolicy::WhenItsTasksEnd => !may_lend_more,
            // A grace period can outlast a drain. The records that are pinned for one are handed over, and the driver
            // keeps them for a grace period of its own.
            RetirePolicy::BeforeItsNodeLeaves => !has_active_tasks && !objects.in_transit().awaits_any_receiver(),
            RetirePolicy::WhenIdle => true,
        };
        if !may_exit || objects.has_unstored_puts() || inheritance.is_storing_any() {
            return;
        }
        if !inheritance.has_handover_begun() {
            inheritance.begin_handover(ctx, objects, may_lend_more);
        }
        if inheritance.is_handover_over(ctx, policy < RetirePolicy::BeforeItsNodeLeaves) {
            *self = Self::Exiting;
            ctx.emit(Effect::Exit);
        }
    }
}
