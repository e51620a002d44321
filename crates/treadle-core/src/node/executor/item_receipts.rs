//! Holds a generator back while its caller is far behind in receiving the reports of its items.
//!
//! The node keeps each report until the caller acknowledges it, and reports cannot be spilled. A caller that acknowledges
//! nothing for `GIVE_UP_AFTER` holds nobody back, since others may be waiting for the generator's slot or its actor.

use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::timing::GIVE_UP_AFTER;
use crate::transport::Receipt;

/// This many reports take about 5 MiB, besides the values inside them, which the channel's credit covers.
const MOST_UNDELIVERED: usize = 8192;

/// Each waiting generator, with its worker.
#[derive(Debug, Default)]
pub(super) struct ItemReceipts(Vec<(AttemptId, OwnerId, Receipt)>);

impl ItemReceipts {
    /// Tells the worker, now or later, that its generator may go on.
    pub fn confirm(&mut self, ctx: &mut Context, worker: OwnerId, task: AttemptId) {
        let (caller, most) = (task.record.owner.into(), ctx.scale().of(MOST_UNDELIVERED));
        if ctx.transport.has_credit(caller) && ctx.transport.undelivered_to(caller).nth(most).is_none() {
            ctx.send_to_owner(worker, NodeToOwner::ItemsConfirmed(task));
        } else {
            self.0.push((task, worker, ctx.transport.request_receipt(caller)));
        }
    }

    pub fn confirm_delivered(&mut self, ctx: &mut Context) {
        self.0.retain(|&(task, worker, receipt)| {
            let silent_since = ctx.transport.unacknowledged_since(task.record.owner.into());
            let may_go_on = ctx.transport.is_delivered(receipt)
                || silent_since.is_some_and(|since| ctx.now() - since >= GIVE_UP_AFTER);
            if may_go_on {
                ctx.send_to_owner(worker, NodeToOwner::ItemsConfirmed(task));
            }
            !may_go_on
        });
    }
}
