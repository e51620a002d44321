//! Keeps the lease of a life that has begun, and has the voters agree on its outcome.

use std::time::Duration;

use super::facts::{Fact, Facts, LatestLife, Outcome, Subject};
use super::messages::{News, Question};
use super::roster::Roster;
use super::round::Round;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{GIVE_UP_AFTER, LIFE_LEASE};

#[derive(Debug)]
pub(super) struct Lease {
    pub round: Round,
    pub own: LatestLife,
    ends_at: Time,
    has_lapsed: bool,
    ended_at: Time,
}

impl Lease {
    /// `round` is the one in which `own` was accepted.
    pub fn new(round: Round, own: LatestLife, ends_at: Time) -> Self {
        Self { round, own, ends_at, has_lapsed: false, ended_at: Time(0) }
    }

    pub fn end(&mut self, now: Time, outcome: Outcome, facts: &mut Facts) {
        if self.own.outcome.is_none() {
            (self.own.outcome, self.ended_at) = (Some(outcome), now);
            facts.add(Fact::Life(self.own.clone()));
            self.round.ask(now, Question::Accept(self.own.clone()));
        }
    }

    /// The next claim must know of every node that has a permit. So a node with no vote gets one only from a round that named it.
    pub fn permit(&self, now: Time, node: NodeId, roster: &Roster) -> Option<Duration> {
        let was_named = roster.known_since(node)? + LIFE_LEASE < self.ends_at;
        (now < self.ends_at && (was_named || roster.has_vote(node))).then(|| self.ends_at - now)
    }

    /// The lease is over unless this returns `None` or `Extended`.
    pub fn advance(&mut self, now: Time, facts: &mut Facts, roster: &mut Roster) -> Option<News> {
        let latest = facts.latest(self.own.subject)?;
        if latest.life != self.own.life {
            // The next job with the id may begin as soon as a failure is known anywhere.
            let has_freed_id = latest.job != self.own.job && self.own.outcome == Some(Outcome::Failed);
            return Some(if has_freed_id { News::Confirmed } else { News::Replaced });
        } else if latest.is_settled {
            return Some(News::Confirmed);
        }
        let has_lapsed = now >= self.ends_at;
        if has_lapsed && !self.has_lapsed {
            roster.fall_behind(now);
            self.round.ask(now, self.round.question.clone());
        }
        self.has_lapsed = has_lapsed;

        if let Question::Prepare(_, ballot) = self.round.question {
            if self.round.has_majority(roster) {
                self.own.ballot = ballot;
                self.round.ask(now, Question::Accept(self.own.clone()));
            } else if self.round.is_repeat_due(now) {
                self.round.prepare(now, facts);
            }
            return None;
        }
        if self.round.is_outvoted(roster) {
            // A claim has been promised a higher ballot, and has not used it.
            self.round.prepare(now, facts);
            return None;
        }
        // Whoever has come back into touch may know of a successor.
        let ends_at = self.round.lease(roster).filter(|_| !has_lapsed || self.round.is_complete(now, roster))?;
        let Some(outcome) = self.own.outcome else {
            return (ends_at > self.ends_at).then(|| {
                self.ends_at = ends_at;
                News::Extended(ends_at)
            });
        };
        // An id whose success no disk has would run again after a restart. Bad disks must not hold up any other end.
        let needs_disk = outcome == Outcome::Succeeded && matches!(self.own.subject, Subject::Id(_));
        let has_waited = !needs_disk && now - self.ended_at >= GIVE_UP_AFTER;
        let is_saved = has_waited || self.round.is_saved(roster);
        (is_saved && self.round.is_complete(now, roster)).then_some(())?;
        facts.add(Fact::Life(LatestLife { is_settled: outcome == Outcome::Succeeded, ..self.own.clone() }));
        Some(News::Confirmed)
    }
}
