//! Which co-holders have verified the replicas that they share with this node, and when they were asked to.
//!
//! A node asks for that before it lets a planned departure go ahead: its own drain, or the next step of a rolling
//! restart. A co-holder reports the gaps in its replicas before it answers that the rest is intact, on the same channel.
//! So once every co-holder has, the replica table counts only intact replicas, and the repair planner's assessment can be trusted.
//!
//! This component only keeps track of the questions. At most one is open for each co-holder.

use crate::Map;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::NodeToNode;
use crate::protocol::time::Time;
use crate::protocol::timing::RETRY_REPAIR_AFTER;

#[derive(Debug, Default)]
pub(super) struct CoHolderVerification {
    /// When each question that is still open was asked.
    open: Map<NodeId, Time>,
    answers: Map<NodeId, Answer>,
}

#[derive(Debug)]
struct Answer {
    asked_at: Time,
    /// When the co-holder said that it could not read some of its replicas, if it said so.
    failed_at: Option<Time>,
}

impl CoHolderVerification {
    /// Whether the co-holder has just said that it cannot read its replicas, so that they must not be counted on.
    pub fn has_failed(&self, now: Time, co_holder: NodeId) -> bool {
        let failed_at = self.answers.get(&co_holder).and_then(|answer| answer.failed_at);
        failed_at.is_some_and(|at| now - at < RETRY_REPAIR_AFTER)
    }

    /// Returns whether the co-holder has verified its replicas since then, and asks it to if it has not.
    pub fn verify(&mut self, ctx: &mut Context, co_holder: NodeId, since: Time) -> bool {
        let has_verified = self.has_verified(co_holder, since);
        if !has_verified && self.ask(ctx.now(), co_holder) {
            ctx.send_to_node(co_holder, NodeToNode::VerifyReplicas);
        }
        has_verified
    }

    /// Whether the co-holder has read every replica that it shares with this node, in answer to a question that was
    /// asked at `since` or later.
    fn has_verified(&self, co_holder: NodeId, since: Time) -> bool {
        self.answers.get(&co_holder).is_some_and(|answer| answer.asked_at >= since && answer.failed_at.is_none())
    }

    /// Returns whether the caller must send the question, which it need not while an earlier one is open.
    fn ask(&mut self, now: Time, co_holder: NodeId) -> bool {
        let is_new = !self.open.contains_key(&co_holder);
        self.open.entry(co_holder).or_insert(now);
        is_new
    }

    pub fn on_answer(&mut self, now: Time, co_holder: NodeId, is_complete: bool) {
        if let Some(asked_at) = self.open.remove(&co_holder) {
            self.answers.insert(co_holder, Answer { asked_at, failed_at: (!is_complete).then_some(now) });
        }
    }

    pub fn on_node_died(&mut self, dead_node: NodeId) {
        self.open.remove(&dead_node);
        self.answers.remove(&dead_node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_counts_from_when_its_question_was_asked() {
        let (mut verification, co_holder) = (CoHolderVerification::default(), NodeId::from_bits(1));
        assert!(verification.ask(Time(10), co_holder) && !verification.ask(Time(20), co_holder));
        verification.on_answer(Time(30), co_holder, true);
        assert!(verification.has_verified(co_holder, Time(10)) && !verification.has_verified(co_holder, Time(20)));
        assert!(verification.ask(Time(30), co_holder));
    }

    #[test]
    fn a_co_holder_that_could_not_read_its_replicas_has_not_verified_them_and_is_passed_over_for_a_while() {
        let (mut verification, co_holder) = (CoHolderVerification::default(), NodeId::from_bits(1));
        verification.ask(Time(0), co_holder);
        verification.on_answer(Time(0), co_holder, false);
        assert!(!verification.has_verified(co_holder, Time(0)));
        assert!(verification.has_failed(Time(0), co_holder));
        assert!(!verification.has_failed(Time(0) + RETRY_REPAIR_AFTER, co_holder));
    }
}
