//! Keeps a generator from yielding faster than its node stores the items, which would fill the memory of both.
//!
//! Each time a generator has yielded half a window, it asks its node to confirm the items so far. It waits only if it has
//! yielded another half before the answer, so a node that keeps up never stops it. It also waits for a silent caller,
//! whose reports would pile up on the node, except while its actor has other callers' calls, or it has a resource that
//! cannot be lent.

use crate::owner::session::Context;
use crate::owner::types::Backpressure;
use crate::protocol::ids::{AttemptId, OperationId};
use crate::protocol::message::OwnerToNode;

const HALF_WINDOW_BYTES: u64 = 4 << 20;
/// About what a worker and its node hold for an item on its way, beside the item's own bytes.
const ITEM_OVERHEAD_BYTES: u64 = 4 << 10;

#[derive(Debug, Default)]
pub(super) struct ItemWindow {
    bytes_since_request: u64,
    awaits_confirmation: bool,
    /// The confirmation waits only for a caller that has been given up on.
    is_caller_silent: bool,
    waiting: Option<OperationId>,
}

impl ItemWindow {
    pub fn count_item(&mut self, bytes: u64) {
        self.bytes_since_request += bytes + ITEM_OVERHEAD_BYTES;
    }

    /// Says whether the generator whose latest item is `latest` may make another.
    pub fn check_room(
        &mut self,
        ctx: &mut Context,
        latest: AttemptId,
        delays_others: bool,
    ) -> Result<(), Backpressure> {
        if self.bytes_since_request < ctx.scale().of(HALF_WINDOW_BYTES) {
            return Ok(());
        }
        if self.awaits_confirmation && !(self.is_caller_silent && delays_others) {
            return Err(Backpressure(*self.waiting.insert(ctx.open_operation())));
        }
        (self.bytes_since_request, self.awaits_confirmation, self.is_caller_silent) = (0, true, false);
        ctx.send_to_own_node(OwnerToNode::ConfirmItems(latest));
        Ok(())
    }

    /// Call this when the node has confirmed the items, or the task has ended or been interrupted.
    pub fn open(&mut self, ctx: &mut Context) {
        (self.awaits_confirmation, self.is_caller_silent) = (false, false);
        self.wake(ctx);
    }

    pub fn on_caller_silent(&mut self, ctx: &mut Context) {
        self.is_caller_silent = self.awaits_confirmation;
        self.wake(ctx);
    }

    pub fn is_caller_silent(&self) -> bool {
        self.is_caller_silent
    }

    /// Has a waiting generator ask for room again.
    pub fn wake(&mut self, ctx: &mut Context) {
        self.waiting.take().into_iter().for_each(|operation| ctx.wake_and_close(operation));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::{Attempt, RecordId};

    #[test]
    fn a_generator_runs_a_window_ahead_of_its_node_and_half_of_one_more_for_each_confirmation() {
        let (window, ctx) = (&mut ItemWindow::default(), &mut Context::sample_worker());
        let record = RecordId { owner: ctx.driver_id(), serial: 1, item: 1 };
        let items_until_it_waits = |window: &mut ItemWindow, ctx: &mut Context| {
            (1..).find(|_| {
                window.count_item(HALF_WINDOW_BYTES / 4);
                window.check_room(ctx, AttemptId { record, attempt: Attempt::default() }, false).is_err()
            })
        };
        assert_eq!(items_until_it_waits(window, ctx), Some(8));
        window.open(ctx);
        assert_eq!(ctx.open_operations(), 0, "the generator was woken");
        window.check_room(ctx, AttemptId { record, attempt: Attempt::default() }, false).expect("there is room");
        assert_eq!(items_until_it_waits(window, ctx), Some(4));
        let latest = AttemptId { record, attempt: Attempt::default() };
        assert!(window.check_room(ctx, latest, true).is_err(), "other callers wait for a node that is only slow");
        window.on_caller_silent(ctx);
        assert!(window.check_room(ctx, latest, false).is_err() && window.check_room(ctx, latest, true).is_ok());
    }
}
