//! Holds a generator back while its caller is far behind in receiving the reports of its items.
//!
//! The node keeps each report until the caller acknowledges it, and reports cannot be spilled. If a caller acknowledges
//! nothing for `GIVE_UP_AFTER`, the worker is told, since others may be waiting for the generator's slot or its actor.

use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::timing::GIVE_UP_AFTER;
use crate::transport::Receipt;

/// This many reports take about 5 MiB, besides the values inside them, which the channel's credit covers.
const MOST_UNDELIVERED: usize = 8192;

#[derive(Debug, Default)]
pub(super) struct ItemReceipts(Vec<WaitingGenerator>);

#[derive(Debug)]
struct WaitingGenerator {
    task: AttemptId,
    worker: OwnerId,
    receipt: Receipt,
    knows_of_silence: bool,
}

impl ItemReceipts {
    /// Tells the worker, now or later, that its generator may go on.
    pub fn confirm(&mut self, ctx: &mut Context, worker: OwnerId, task: AttemptId) {
        let (caller, most) = (task.record.owner.into(), ctx.scale().of(MOST_UNDELIVERED));
        if ctx.transport.has_credit(caller) && ctx.transport.undelivered_to(caller).nth(most).is_none() {
            ctx.send_to_owner(worker, NodeToOwner::ItemsConfirmed(task));
        } else {
            self.0.retain(|earlier| earlier.task != task);
            let receipt = ctx.transport.request_receipt(caller);
            self.0.push(WaitingGenerator { task, worker, receipt, knows_of_silence: false });
        }
    }

    pub fn confirm_delivered(&mut self, ctx: &mut Context) {
        self.0.retain_mut(|&mut WaitingGenerator { task, worker, receipt, ref mut knows_of_silence }| {
            if ctx.transport.is_delivered(receipt) {
                ctx.send_to_owner(worker, NodeToOwner::ItemsConfirmed(task));
                return false;
            }
            let silent_since = ctx.transport.unacknowledged_since(task.record.owner.into());
            if !*knows_of_silence && silent_since.is_some_and(|since| ctx.now() - since >= GIVE_UP_AFTER) {
                *knows_of_silence = true;
                ctx.send_to_owner(worker, NodeToOwner::CallerSilent(task));
            }
            true
        });
    }
}
