//! The failures that say that a life has diverged. Each promises that the next start adopts nothing, so it waits until the
//! ledger's keepers have heard that.

use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::NodeId;
use crate::protocol::message::{AttemptReport, AttemptResult};
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;
use crate::transport::Receipt;

#[derive(Debug, Default)]
pub struct Divergences {
    unconfirmed: Vec<(NodeId, Receipt)>,
    until: Time,
    held: Vec<(NodeId, AttemptReport)>,
}

impl Divergences {
    pub(super) fn on_keepers_told(&mut self, ctx: &mut Context, keepers: &[NodeId]) {
        if self.unconfirmed.is_empty() {
            self.unconfirmed.extend(keepers.iter().map(|&node| (node, ctx.request_receipt(node))));
            self.until = ctx.now() + GIVE_UP_AFTER;
        }
    }

    /// Returns the report, unless it has to wait.
    pub fn pass(&mut self, node: NodeId, report: AttemptReport) -> Option<AttemptReport> {
        let has_diverged =
            matches!(report.result, AttemptResult::Failed { failure: Failure::ResumeDiverged { .. }, .. });
        if self.unconfirmed.is_empty() || !has_diverged {
            return Some(report);
        }
        self.held.push((node, report));
        None
    }

    pub fn take_released(&mut self, ctx: &Context) -> Vec<(NodeId, AttemptReport)> {
        let is_late = ctx.now() >= self.until;
        self.unconfirmed.retain(|&(node, receipt)| !is_late && !ctx.is_delivered(receipt) && !ctx.is_given_up(node));
        if self.unconfirmed.is_empty() { std::mem::take(&mut self.held) } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_node;
    use crate::protocol::ids::{Attempt, AttemptId};
    use crate::protocol::member::Health;
    use crate::protocol::message::OwnerToNode;

    #[test]
    fn the_failure_waits_for_a_keeper_that_has_not_heard_until_that_is_given_up_on() {
        let (mut ctx, mut divergences, keeper) = (Context::sample_driver(), Divergences::default(), sample_node(2));
        ctx.send_to_node(keeper, OwnerToNode::KeepsLineage);
        divergences.on_keepers_told(&mut ctx, &[keeper]);
        let attempt_id = AttemptId { record: ctx.own_record(1), attempt: Attempt(0) };
        let result = AttemptResult::failed(Failure::ResumeDiverged { function: "draw".into() });
        assert!(divergences.pass(keeper, AttemptReport::new(attempt_id, result)).is_none());
        for (health, released) in [(Health::Suspect, 0), (Health::GivenUp, 1)] {
            ctx.set_health(&[keeper.into()], health);
            assert_eq!(divergences.take_released(&ctx).len(), released);
        }
    }
}
