//! Which siblings have verified the replicas that they share with this node, and when they were asked to.
//!
//! A node asks for that before it lets a planned departure go ahead: its own drain, or the next step of a rolling
//! restart. A sibling reports each damaged replica before it answers, on the same channel. So once every sibling has
//! answered, the replica table lists only intact replicas, and the repair planner's assessment can be trusted.
//!
//! This component only keeps track of the questions. At most one is open for each sibling.

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::RETRY_REPAIR_AFTER;

#[derive(Debug, Default)]
pub(super) struct SiblingVerification {
    /// When each question that is still open was asked.
    open: Map<NodeId, Time>,
    answers: Map<NodeId, Answer>,
}

#[derive(Debug)]
struct Answer {
    asked_at: Time,
    /// When the sibling said that it could not read some of its replicas, if it said so.
    failed_at: Option<Time>,
}

impl SiblingVerification {
    /// Whether the sibling has answered a question that was asked at `since` or later.
    pub fn has_answered(&self, sibling: NodeId, since: Time) -> bool {
        self.answers.get(&sibling).is_some_and(|answer| answer.asked_at >= since)
    }

    /// Whether the sibling has just said that it cannot read its replicas, so that they must not be counted on.
    pub fn has_failed(&self, now: Time, sibling: NodeId) -> bool {
        let failed_at = self.answers.get(&sibling).and_then(|answer| answer.failed_at);
        failed_at.is_some_and(|at| now - at < RETRY_REPAIR_AFTER)
    }

    /// Whether the sibling has read every replica that it shares with this node, at `since` or later.
    pub fn has_verified(&self, sibling: NodeId, since: Time) -> bool {
        self.has_answered(sibling, since) && self.answers[&sibling].failed_at.is_none()
    }

    /// Returns whether the caller must send the question, which it need not while an earlier one is open.
    pub fn ask(&mut self, now: Time, sibling: NodeId) -> bool {
        let is_new = !self.open.contains_key(&sibling);
        self.open.entry(sibling).or_insert(now);
        is_new
    }

    pub fn on_answer(&mut self, now: Time, sibling: NodeId, is_complete: bool) {
        if let Some(asked_at) = self.open.remove(&sibling) {
            self.answers.insert(sibling, Answer { asked_at, failed_at: (!is_complete).then_some(now) });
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
        let (mut verification, sibling) = (SiblingVerification::default(), NodeId::from_bits(1));
        assert!(verification.ask(Time(10), sibling) && !verification.ask(Time(20), sibling));
        verification.on_answer(Time(30), sibling, true);
        assert!(verification.has_verified(sibling, Time(10)) && !verification.has_answered(sibling, Time(20)));
        assert!(verification.ask(Time(30), sibling));
    }

    #[test]
    fn a_sibling_that_could_not_read_its_replicas_has_not_verified_them_and_is_passed_over_for_a_while() {
        let (mut verification, sibling) = (SiblingVerification::default(), NodeId::from_bits(1));
        verification.ask(Time(0), sibling);
        verification.on_answer(Time(0), sibling, false);
        assert!(verification.has_answered(sibling, Time(0)) && !verification.has_verified(sibling, Time(0)));
        assert!(verification.has_failed(Time(0), sibling));
        assert!(!verification.has_failed(Time(0) + RETRY_REPAIR_AFTER, sibling));
    }
}
