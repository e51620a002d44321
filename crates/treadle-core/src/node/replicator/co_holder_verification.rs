//! Which co-holders have verified the replicas that they share with this node, and since when.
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
    /// Each question that is still open, with the time since which it wants the replicas to have been read.
    open: Map<NodeId, Time>,
    answers: Map<NodeId, Answer>,
}

#[derive(Debug)]
struct Answer {
    verified_since: Option<Time>,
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
        let has_verified = self.verified_since(co_holder) >= Some(since);
        if !has_verified && self.ask(co_holder, since) {
            ctx.send_to_node(co_holder, NodeToNode::VerifyReplicas { within: ctx.now() - since });
        }
        has_verified
    }

    /// Returns a time since which the co-holder has answered, and has read every replica that it then shared with this node.
    pub fn verified_since(&self, co_holder: NodeId) -> Option<Time> {
        self.answers.get(&co_holder)?.verified_since
    }

    /// Returns whether the caller must send the question, which it need not while an earlier one is open.
    fn ask(&mut self, co_holder: NodeId, since: Time) -> bool {
        let is_new = !self.open.contains_key(&co_holder);
        self.open.entry(co_holder).or_insert(since);
        is_new
    }

    pub fn on_answer(&mut self, now: Time, co_holder: NodeId, is_complete: bool) {
        if let Some(since) = self.open.remove(&co_holder) {
            let (verified_since, failed_at) = (is_complete.then_some(since), (!is_complete).then_some(now));
            self.answers.insert(co_holder, Answer { verified_since, failed_at });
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
    fn an_answer_counts_from_the_time_that_its_question_named() {
        let (mut verification, co_holder) = (CoHolderVerification::default(), NodeId::from_bits(1));
        assert!(verification.ask(co_holder, Time(10)) && !verification.ask(co_holder, Time(20)));
        verification.on_answer(Time(30), co_holder, true);
        assert_eq!(verification.verified_since(co_holder), Some(Time(10)));
        assert!(verification.ask(co_holder, Time(30)));
    }

    #[test]
    fn a_co_holder_that_could_not_read_its_replicas_has_not_verified_them_and_is_passed_over_for_a_while() {
        let (mut verification, co_holder) = (CoHolderVerification::default(), NodeId::from_bits(1));
        verification.ask(co_holder, Time(0));
        verification.on_answer(Time(0), co_holder, false);
        assert_eq!(verification.verified_since(co_holder), None);
        assert!(verification.has_failed(Time(0), co_holder));
        assert!(!verification.has_failed(Time(0) + RETRY_REPAIR_AFTER, co_holder));
    }
}
