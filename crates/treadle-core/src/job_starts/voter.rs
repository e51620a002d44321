//! The promises and the leases that this node has given. They are only in memory, since a restarted node is another voter.

use super::facts::{Ballot, Fact, Facts, Subject};
use super::messages::{Grant, Question, Tag};
use super::roster::Roster;
use crate::Map;
use crate::protocol::ids::JobId;
use crate::protocol::time::Time;
use crate::protocol::timing::{COMMAND_ENDS_WITHIN, LEASE_IS_HONOURED_FOR};

#[derive(Debug, Default)]
pub(super) struct Voter {
    promises: Map<Subject, Ballot>,
    /// Each lease as it was at that time. Those that came with a welcome are here too, since they were counted without this node,
    /// and new nodes may soon be a majority.
    grants: Map<(Subject, JobId), (Grant, Time)>,
}

impl Voter {
    pub fn promised(&self, subject: Subject, facts: &Facts) -> Option<Ballot> {
        self.promises.get(&subject).copied().max(facts.latest(subject).map(|latest| latest.ballot))
    }

    pub fn leases(&self, now: Time) -> impl Iterator<Item = Grant> {
        let as_of_now = move |&(grant, at): &(Grant, Time)| Grant { time_left: at + grant.time_left - now, ..grant };
        self.grants.values().filter(move |(grant, at)| now < *at + grant.time_left).map(as_of_now)
    }

    pub fn add_grant(&mut self, now: Time, grant: Grant) {
        let (known, at) = self.grants.entry((grant.subject, grant.life)).or_insert((grant, now));
        let time_left = (*at + known.time_left).max(now + grant.time_left) - now;
        let (round, is_superseded) = (known.round.max(grant.round), known.is_superseded && grant.is_superseded);
        (*known, *at) = (Grant { round, time_left, is_superseded, ..grant }, now);
    }

    pub fn leases_of_others(&self, now: Time, subject: Subject, life: JobId) -> impl Iterator<Item = Grant> {
        self.leases(now).filter(move |it| it.subject == subject && it.life != life)
    }

    /// Returns whether this node agrees.
    pub fn vote(&mut self, now: Time, tag: Tag, question: Question, facts: &mut Facts, roster: &Roster) -> bool {
        match question {
            Question::Look(subject) => {
                // Only a claim that has begun nothing looks, and it then counts on no earlier grant.
                if self.grants.get(&(subject, tag.life)).is_some_and(|(it, _)| it.round < tag.round) {
                    self.grants.remove(&(subject, tag.life));
                }
                true
            }
            Question::Prepare(subject, ballot) => {
                let has_ended = |life: JobId| {
                    facts.latest(subject).is_some_and(|it| it.life == life && it.outcome.is_some())
                        || roster.dead_since(life.driver.home).is_some_and(|at| now - at >= COMMAND_ENDS_WITHIN)
                };
                let is_leased =
                    self.leases_of_others(now, subject, tag.life).any(|it| !it.is_superseded && !has_ended(it.life));
                let agrees = !is_leased && Some(ballot) >= self.promised(subject, facts);
                self.promises.extend(agrees.then_some((subject, ballot)));
                agrees
            }
            Question::Accept(latest) => {
                let subject = latest.subject;
                let is_promised = Some(latest.ballot) >= self.promised(subject, facts);
                // A life that is refused is still a fact. It loses to whatever is written with the ballot that was promised.
                facts.add(Fact::Life(latest.clone()));
                let agrees = is_promised && facts.latest(subject) == Some(&latest);
                if agrees && latest.outcome.is_none() {
                    self.grants.values_mut().for_each(|(it, _)| it.is_superseded |= it.subject == subject);
                    let (Tag { life, round, .. }, time_left) = (tag, LEASE_IS_HONOURED_FOR);
                    self.add_grant(now, Grant { subject, life, round, time_left, is_superseded: false });
                }
                agrees
            }
        }
    }

    pub fn drop_what_binds_no_more(&mut self, now: Time, facts: &Facts) {
        self.grants.retain(|_, (grant, at)| now < *at + grant.time_left);
        self.promises.retain(|&subject, ballot| facts.latest(subject).is_none_or(|latest| latest.ballot < *ballot));
    }
}
