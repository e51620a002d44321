//! One question after another, each of which goes to every running node and is repeated until the next.

use std::collections::BTreeSet;

use super::facts::{Ballot, Facts};
use super::messages::{Answer, Effect, Message, Question, Tag};
use super::roster::Roster;
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::member::MemberStatus;
use crate::protocol::time::Time;
use crate::protocol::timing::{ASK_VOTERS_EVERY, GIVE_UP_AFTER, LIFE_LEASE};
use crate::{Map, Set};

#[derive(Debug)]
pub(super) struct Round {
    tag: Tag,
    pub question: Question,
    asked: Set<NodeId>,
    /// Each node's last answer to this question.
    answers: Map<NodeId, Answer>,
    /// When the last repeat was sent to which each node has agreed.
    agreed_at: Map<NodeId, Time>,
    /// When each node was first asked something that it has not answered.
    unanswered_since: Map<NodeId, Time>,
    highest_promise: u64,
    /// No worker of another life has a permit beyond this time.
    permits_end_at: Time,
}

impl Round {
    pub fn new(now: Time, life: JobId, question: Question) -> Self {
        let (asked, answers, agreed_at, unanswered_since, highest_promise, permits_end_at) = Default::default();
        let tag = Tag { life, round: 0, asked_at: now };
        Self { tag, question, asked, answers, agreed_at, unanswered_since, highest_promise, permits_end_at }
    }

    pub fn life(&self) -> JobId {
        self.tag.life
    }

    pub fn ask(&mut self, now: Time, question: Question) {
        (self.tag.round, self.tag.asked_at, self.question) = (self.tag.round + 1, now, question);
        (self.asked, self.answers, self.agreed_at) = Default::default();
    }

    /// Asks for a promise, with a ballot that is higher than any that is known.
    pub fn prepare(&mut self, now: Time, facts: &Facts) {
        let subject = self.question.subject();
        let written = facts.latest(subject).map_or(0, |latest| latest.ballot.number());
        self.highest_promise = self.highest_promise.max(written) + 1;
        self.ask(now, Question::Prepare(subject, Ballot::Cast(self.highest_promise, self.tag.life)));
    }

    pub fn is_repeat_due(&self, now: Time) -> bool {
        now - self.tag.asked_at >= ASK_VOTERS_EVERY
    }

    pub fn send(&mut self, now: Time, roster: &Roster, effects: &mut Vec<Effect>) {
        // This node's own pause is no silence of the others.
        if now - self.tag.asked_at > LIFE_LEASE {
            self.unanswered_since.clear();
        }
        if self.is_repeat_due(now) {
            (self.tag.asked_at, self.asked) = (now, Set::default());
            self.unanswered_since.retain(|&node, _| roster.is_running(node));
        }
        let (digest, newcomers) = (roster.digest(), Vec::from_iter(roster.newcomers()));
        for (node, _) in roster.running().filter(|&(node, _)| self.asked.insert(node)) {
            self.unanswered_since.entry(node).or_insert(now);
            effects.push(Effect::Send(node, Message::Ask(self.tag, self.question.clone(), digest, newcomers.clone())));
        }
    }

    pub fn on_answer(&mut self, now: Time, from: NodeId, tag: Tag, answer: Answer) {
        self.permits_end_at = self.permits_end_at.max(now + answer.permits_last);
        self.highest_promise = self.highest_promise.max(answer.promised);
        if tag.round == self.tag.round {
            self.unanswered_since.remove(&from);
            if answer.agrees {
                self.agreed_at.entry(from).and_modify(|at| *at = tag.asked_at.max(*at)).or_insert(tag.asked_at);
            }
            self.answers.insert(from, answer);
        }
    }

    /// Whether every running node has answered. One whose heartbeats pass while its messages do not is never given up on, so
    /// it is waited for only as long as a silent one.
    pub fn is_complete(&self, now: Time, roster: &Roster) -> bool {
        let is_mute = |node| self.unanswered_since.get(&node).is_some_and(|&since| now - since >= GIVE_UP_AFTER);
        let is_excused = |node, status| node != roster.me && (status == MemberStatus::Degraded || is_mute(node));
        roster.running().all(|(node, status)| self.answers.contains_key(&node) || is_excused(node, status))
    }

    /// Whether no other life has a permit left, once this round has written one: each node has answered, and so ended its own,
    /// or they have all run out.
    pub fn have_permits_ended(&self, now: Time, roster: &Roster) -> bool {
        let has_ended_own = |node| self.answers.contains_key(&node) || roster.dead_since(node).is_some();
        now >= self.permits_end_at || roster.members().all(has_ended_own)
    }

    /// Whether every later majority will find what was written, whichever nodes restart. One disk is enough if no member has missed
    /// it, since a restart of them all waits for every disk.
    pub fn is_saved(&self, roster: &Roster) -> bool {
        let have_all_answered = roster.members().all(|node| self.answers.contains_key(&node));
        (have_all_answered && self.answers().any(|answer| answer.has_saved))
            || roster.is_half(|node| self.answers.get(&node).is_some_and(|answer| answer.has_saved))
    }

    pub fn answers(&self) -> impl Iterator<Item = &Answer> {
        self.answers.values()
    }

    pub fn has_majority(&self, roster: &Roster) -> bool {
        roster.is_majority_where(|node| self.agreed_at.contains_key(&node), |node| self.answers[&node].has_vote)
    }

    /// If half of the voters have agreed, returns the end of the lease that they would have granted with that.
    pub fn lease(&self, roster: &Roster) -> Option<Time> {
        let times = BTreeSet::from_iter(self.agreed_at.values().copied());
        let has_half = |&since: &Time| roster.is_half(|node| self.agreed_at.get(&node).is_some_and(|&at| at >= since));
        times.into_iter().rfind(has_half).map(|asked_at| asked_at + LIFE_LEASE)
    }

    /// Whether the refusals leave too few running voters to make up half.
    pub fn is_outvoted(&self, roster: &Roster) -> bool {
        let may_agree = |node| roster.is_running(node) && self.answers.get(&node).is_none_or(|answer| answer.agrees);
        self.answers().any(|answer| !answer.agrees) && !roster.is_half(may_agree)
    }
}
