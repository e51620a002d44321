//! Questions about the cluster: which nodes it has, and each one's account of itself.

use crate::Set;
use crate::ids::{NodeId, Ticket};
use crate::member::{Health, Listing, Standing};
use crate::message::OwnerToNode;
use crate::node::Report;
use crate::owner::waiting::tickets::Question;
use crate::owner::{Answer, Owner, Step};

impl Owner {
    /// Every node, with our own verdict on it where that is worse than the roster's. Hearsay must first have stood a while.
    pub fn roster(&mut self) -> Step {
        self.follow_roster();
        if self.awaits_roster() {
            return Step::Pending(self.tickets.issue(Question::Roster));
        }
        let judged = |listing: &Listing| {
            let standing = match self.health(listing.member.id) {
                Health::GivenUp if listing.standing == Standing::Degraded => Standing::Degraded,
                Health::Healthy | Health::Suspect if self.view.may_refute(listing) => Standing::Alive,
                Health::Healthy | Health::Suspect => self.view.standing_of(listing),
                Health::GivenUp => listing.standing.max(Standing::Silent),
                Health::Dead => Standing::Dead,
            };
            Listing { standing, ..listing.clone() }
        };
        Step::Done(Answer::Roster(
            self.view.listings.values().filter(|it| it.standing != Standing::Expired).map(judged).collect(),
        ))
    }

    /// A process that has given up on its node answers from what it knows, since the roster may never come.
    fn awaits_roster(&self) -> bool {
        !self.view.has_roster && !self.has_no_node()
    }

    pub fn reports(&mut self) -> Step {
        self.follow_roster();
        let ticket = self.tickets.issue(Question::Reports { awaited: Set::default(), reports: Vec::new() });
        if !self.awaits_roster() {
            self.ask_for_reports(ticket);
        }
        Step::Pending(ticket)
    }

    fn ask_for_reports(&mut self, ticket: Ticket) {
        let nodes = self.view.members().into_iter().map(|member| member.id);
        let awaited: Set<NodeId> = nodes.filter(|&node| self.health(node) == Health::Healthy).collect();
        awaited.iter().for_each(|&node| self.tell_node(node, OwnerToNode::AskReport(ticket)));
        self.tickets.open.insert(ticket, Question::Reports { awaited, reports: Vec::new() });
        self.answer_reports_if_all_in(ticket);
    }

    pub(crate) fn answer_roster_questions(&mut self) {
        for ticket in self.tickets.those(|question| matches!(question, Question::Roster)) {
            if let Step::Done(answer) = self.roster() {
                self.answer(ticket, answer);
            }
        }
        let unasked = |question: &Question| matches!(question, Question::Reports { awaited, .. } if awaited.is_empty());
        self.tickets.those(unasked).into_iter().for_each(|ticket| self.ask_for_reports(ticket));
    }

    pub(crate) fn on_report(&mut self, ticket: Ticket, report: Report) {
        if let Some(Question::Reports { awaited, reports }) = self.tickets.open.get_mut(&ticket) {
            awaited.remove(&report.listing.member.id);
            reports.push(report);
            self.answer_reports_if_all_in(ticket);
        }
    }

    fn answer_reports_if_all_in(&mut self, ticket: Ticket) {
        if let Some(Question::Reports { awaited, reports }) = self.tickets.open.get(&ticket)
            && awaited.iter().all(|&node| self.health(node) != Health::Healthy)
        {
            self.answer(ticket, Answer::Reports(reports.clone()));
        }
    }

    pub(crate) fn answer_reports_without_the_silent(&mut self) {
        let asked = |question: &Question| matches!(question, Question::Reports { awaited, .. } if !awaited.is_empty());
        self.tickets.those(asked).into_iter().for_each(|ticket| self.answer_reports_if_all_in(ticket));
    }
}
