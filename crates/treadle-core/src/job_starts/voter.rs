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
    /// Who asked for each lease, and until when it binds this node.
    grants: Map<Subject, (Tag, Time)>,
    /// The leases of those who welcomed this node. They were counted without it, and new nodes may soon be a majority.
    inherited: Map<(Subject, JobId), Time>,
}

impl Voter {
    pub fn promised(&self, subject: Subject, facts: &Facts) -> Option<Ballot> {
        self.promises.get(&subject).copied().max(facts.latest(subject).map(|latest| latest.ballot))
    }

    pub fn leases(&self, now: Time) -> impl Iterator<Item = Grant> {
        let own = self.grants.iter().map(|(&subject, &(tag, until))| ((subject, tag.life), until));
        let all = own.chain(self.inherited.iter().map(|(&lease, &until)| (lease, until)));
        let binding = all.filter(move |&(_, until)| now < until);
        binding.map(move |((subject, life), until)| Grant { subject, life, time_left: until - now })
    }

    pub fn inherit(&mut self, now: Time, grants: Vec<Grant>) {
        for Grant { subject, life, time_left } in grants {
            let until = self.inherited.entry((subject, life)).or_default();
            *until = (now + time_left).max(*until);
        }
    }

    /// Returns whether this node agrees.
    pub fn vote(&mut self, now: Time, tag: Tag, question: Question, facts: &mut Facts, roster: &Roster) -> bool {
        match question {
            Question::Look(subject) => {
                // Only a claim that has begun nothing looks, and it then counts on no earlier grant.
                if self.grants.get(&subject).is_some_and(|(it, _)| it.life == tag.life && it.round < tag.round) {
                    self.grants.remove(&subject);
                }
                true
            }
            Question::Prepare(subject, ballot) => {
                let has_ended = |life: JobId| {
                    facts.latest(subject).is_some_and(|it| it.life == life && it.outcome.is_some())
                        || roster.dead_since(life.driver.home).is_some_and(|at| now - at >= COMMAND_ENDS_WITHIN)
                };
                let is_leased =
                    self.leases(now).any(|it| it.subject == subject && it.life != tag.life && !has_ended(it.life));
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
                    let known = self.grants.get(&subject).filter(|(it, _)| it.life == tag.life && it.round > tag.round);
                    self.grants.insert(subject, (known.map_or(tag, |(it, _)| *it), now + LEASE_IS_HONOURED_FOR));
                }
                agrees
            }
        }
    }

    pub fn drop_what_binds_no_more(&mut self, now: Time, facts: &Facts) {
        self.grants.retain(|_, (_, until)| now < *until);
        self.inherited.retain(|_, until| now < *until);
        self.promises.retain(|&subject, ballot| facts.latest(subject).is_none_or(|latest| latest.ballot < *ballot));
    }
}
