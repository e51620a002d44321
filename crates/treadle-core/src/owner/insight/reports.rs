//! Questions about the cluster: which nodes it has, and each one's account of itself.

use crate::Set;
use crate::owner::waiting::operations::Question;
use crate::owner::{Answer, Owner, Step};
use crate::protocol::ids::{NodeId, OperationId};
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::OwnerToNode;
use crate::protocol::report::NodeReport;

impl Owner {
    /// Every node, with our own verdict on it where that is worse than the roster's. Hearsay must first have stood a while.
    pub fn membership(&mut self) -> Step {
        self.subscribe_to_membership();
        if self.awaits_membership() {
            return Step::Pending(self.operations.issue(Question::Membership));
        }
        let judged = |member_state: &MemberState| {
            let status = match self.health(member_state.member.id) {
                Health::GivenUp if member_state.status == MemberStatus::Degraded => MemberStatus::Degraded,
                Health::Healthy | Health::Suspect if self.view.may_refute(member_state) => MemberStatus::Alive,
                Health::Healthy | Health::Suspect => self.view.status_of(member_state),
                Health::GivenUp => member_state.status.max(MemberStatus::Silent),
                Health::Dead => MemberStatus::Dead,
            };
            MemberState { status, ..member_state.clone() }
        };
        Step::Done(Answer::Membership(
            self.view.member_states.values().filter(|it| it.status != MemberStatus::Expired).map(judged).collect(),
        ))
    }

    /// A process that has given up on its node answers from what it knows, since the roster may never come.
    fn awaits_membership(&self) -> bool {
        !self.view.has_membership && !self.has_no_node()
    }

    pub fn reports(&mut self) -> Step {
        self.subscribe_to_membership();
        let operation = self.operations.issue(Question::Reports { awaited: Set::default(), reports: Vec::new() });
        if !self.awaits_membership() {
            self.ask_for_reports(operation);
        }
        Step::Pending(operation)
    }

    fn ask_for_reports(&mut self, operation: OperationId) {
        let nodes = self.view.members().into_iter().map(|member| member.id);
        let awaited: Set<NodeId> = nodes.filter(|&node| self.health(node) == Health::Healthy).collect();
        awaited.iter().for_each(|&node| self.tell_node(node, OwnerToNode::AskReport(operation)));
        self.operations.open.insert(operation, Question::Reports { awaited, reports: Vec::new() });
        self.answer_reports_if_all_in(operation);
    }

    pub(crate) fn answer_membership_questions(&mut self) {
        for operation in self.operations.those(|question| matches!(question, Question::Membership)) {
            if let Step::Done(answer) = self.membership() {
                self.answer(operation, answer);
            }
        }
        let unasked = |question: &Question| matches!(question, Question::Reports { awaited, .. } if awaited.is_empty());
        self.operations.those(unasked).into_iter().for_each(|operation| self.ask_for_reports(operation));
    }

    pub(crate) fn on_report(&mut self, operation: OperationId, report: NodeReport) {
        if let Some(Question::Reports { awaited, reports }) = self.operations.open.get_mut(&operation) {
            awaited.remove(&report.member_state.member.id);
            reports.push(report);
            self.answer_reports_if_all_in(operation);
        }
    }

    fn answer_reports_if_all_in(&mut self, operation: OperationId) {
        if let Some(Question::Reports { awaited, reports }) = self.operations.open.get(&operation)
            && awaited.iter().all(|&node| self.health(node) != Health::Healthy)
        {
            self.answer(operation, Answer::Reports(reports.clone()));
        }
    }

    pub(crate) fn answer_reports_without_the_silent(&mut self) {
        let asked = |question: &Question| matches!(question, Question::Reports { awaited, .. } if !awaited.is_empty());
        self.operations.those(asked).into_iter().for_each(|operation| self.answer_reports_if_all_in(operation));
    }
}
