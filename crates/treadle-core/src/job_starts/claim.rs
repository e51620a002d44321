//! One try to start a life. It looks first, so that a submission which starts nothing disturbs no lease and unpacks no files.

use std::time::Duration;

use super::facts::{Ballot, Fact, Facts, LatestLife, Outcome};
use super::messages::{News, Question, Refusal};
use super::roster::Roster;
use super::round::Round;
use super::rules::{self, Purpose, Request, Ruling};
use crate::protocol::ids::JobId;
use crate::protocol::time::Time;
use crate::protocol::timing::{CLAIM_PAUSES_FOR, COMMAND_ENDS_WITHIN, PROMISED_LIMIT, REFUSAL_IS_FIRM_AFTER};

#[derive(Debug)]
pub(super) struct Claim {
    pub round: Round,
    request: Request,
    state: State,
    /// The number of the life for which the files are in place.
    staged: Option<u32>,
    gives_up_at: Time,
    /// When the present series of refusals began.
    refused_since: Option<Time>,
    /// The life whose node is gone, and when this claim first saw that.
    orphan: Option<(JobId, Time)>,
}

#[derive(Debug, PartialEq, Eq)]
enum State {
    Asking,
    PausedUntil(Time),
    Staging,
}

impl Claim {
    pub fn new(now: Time, life: JobId, request: Request) -> Self {
        let (round, gives_up_at) = (Round::new(now, life, Question::Look(request.subject)), now + PROMISED_LIMIT);
        Self { round, request, state: State::Asking, staged: None, gives_up_at, refused_since: None, orphan: None }
    }

    pub fn is_asking(&self) -> bool {
        self.state == State::Asking
    }

    pub fn on_staged(&mut self, now: Time) {
        self.gives_up_at = now + PROMISED_LIMIT;
        self.look(now);
    }

    /// Whatever this claim has written must not pass for a life that is running.
    pub fn withdraw(&self, facts: &mut Facts) {
        if let Some(own) = self.written(facts) {
            let retries_left = if self.request.purpose == Purpose::Retry { own.retries_left } else { 0 };
            facts.add(Fact::Life(LatestLife { outcome: Some(Outcome::Lost), retries_left, ..own.clone() }));
        }
    }

    fn written<'f>(&self, facts: &'f Facts) -> Option<&'f LatestLife> {
        facts.latest(self.request.subject).filter(|latest| latest.life == self.round.life())
    }

    fn look(&mut self, now: Time) {
        self.state = State::Asking;
        self.round.ask(now, Question::Look(self.request.subject));
    }

    /// The pause is random, so that claims which keep outbidding each other fall out of step.
    fn pause(&mut self, now: Time, rng: &mut fastrand::Rng) -> Option<News> {
        self.state = State::PausedUntil(now + Duration::from_micros(rng.u64(1..CLAIM_PAUSES_FOR.as_micros() as u64)));
        None
    }

    /// The claim is over unless this returns `None` or `Stage`.
    pub fn advance(&mut self, now: Time, facts: &mut Facts, roster: &Roster, rng: &mut fastrand::Rng) -> Option<News> {
        // A life that is given up once it is written has cost its job a retry.
        let must_persist = self.request.purpose == Purpose::Retry && self.written(facts).is_some();
        if now >= self.gives_up_at && !must_persist && self.state != State::Staging {
            return Some(News::Refused(Refusal::NoAnswer));
        }
        match self.state {
            State::PausedUntil(until) if now >= until => self.look(now),
            State::PausedUntil(_) | State::Staging => return None,
            State::Asking => {}
        }
        let is_complete = self.round.is_complete(now, roster);
        let promised = match &self.round.question {
            Question::Look(_) => None,
            Question::Prepare(_, ballot) => Some(*ballot),
            Question::Accept(written) => return self.finish(now, written.clone(), facts, roster, rng),
        };
        let ruling = rules::rule(&self.request, &self.round, is_complete, facts, roster)?;
        let latest = facts.latest(self.request.subject);
        if !matches!(ruling, Ruling::Refuse(_)) {
            self.refused_since = None;
        }
        match (ruling, promised) {
            (Ruling::Attach, _) => return latest.cloned().map(News::Taken),
            (Ruling::Refuse(it @ (Refusal::Needless | Refusal::SucceededLongAgo)), _) => {
                return Some(News::Refused(it));
            }
            // Another claim or a lease is in the way.
            (Ruling::Refuse(Refusal::NoAnswer), _) | (Ruling::Refuse(Refusal::NoMajority), Some(_)) => {
                return self.pause(now, rng);
            }
            (Ruling::Refuse(refusal), _) => {
                let is_firm = now - *self.refused_since.get_or_insert(now) >= REFUSAL_IS_FIRM_AFTER;
                return if is_firm && !must_persist { Some(News::Refused(refusal)) } else { self.pause(now, rng) };
            }
            (Ruling::Start { .. }, _) if self.staged.is_none() => {
                let LatestLife { number, retries_left, .. } = self.next_life(Ballot::Imported(0), latest);
                (self.state, self.staged) = (State::Staging, Some(number));
                return Some(News::Stage { number, retries_left });
            }
            (Ruling::Start { .. }, _) if self.staged != Some(self.next_life(Ballot::Imported(0), latest).number) => {
                return Some(News::Refused(Refusal::Needless));
            }
            (Ruling::Start { follows_orphan: true }, _) if now < self.orphan_ends_at(now, latest?, roster) => {
                self.state = State::PausedUntil(self.orphan_ends_at(now, latest?, roster));
            }
            (Ruling::Start { .. } | Ruling::Settle, None) => self.round.prepare(now, facts),
            (_, Some(ballot)) if latest.is_some_and(|latest| latest.ballot > ballot) => return self.pause(now, rng),
            (Ruling::Start { .. }, Some(ballot)) => {
                self.round.ask(now, Question::Accept(self.next_life(ballot, latest)))
            }
            (Ruling::Settle, Some(ballot)) => {
                self.round.ask(now, Question::Accept(LatestLife { ballot, ..latest?.clone() }));
            }
        }
        None
    }

    fn orphan_ends_at(&mut self, now: Time, latest: &LatestLife, roster: &Roster) -> Time {
        let seen_at = self.orphan.filter(|(life, _)| *life == latest.life).map_or(now, |(_, at)| at);
        self.orphan = Some((latest.life, seen_at));
        roster.dead_since(latest.node()).unwrap_or(seen_at) + COMMAND_ENDS_WITHIN
    }

    fn next_life(&self, ballot: Ballot, latest: Option<&LatestLife>) -> LatestLife {
        let (Request { subject, job, submitter, purpose }, life) = (self.request, self.round.life());
        let (number, retries_left, replaced) = match (purpose, latest) {
            (_, Some(own)) if own.life == life => return LatestLife { ballot, ..own.clone() },
            (Purpose::Submit { retries, .. }, _) => (1, retries, Vec::new()),
            (Purpose::Retry, Some(it)) => (it.number + 1, it.retries_left - 1, [&it.replaced[..], &[it.life]].concat()),
            (Purpose::Retry, None) => unreachable!("a retry is ruled needless unless it follows a life"),
        };
        let submitter = Some(submitter);
        LatestLife {
            subject,
            is_settled: false,
            ballot,
            outcome: None,
            submitter,
            job,
            life,
            number,
            retries_left,
            replaced,
        }
    }

    fn finish(
        &mut self,
        now: Time,
        written: LatestLife,
        facts: &mut Facts,
        roster: &Roster,
        rng: &mut fastrand::Rng,
    ) -> Option<News> {
        self.round.is_complete(now, roster).then_some(())?;
        if !rules::has_quorum(&self.request, &self.round, roster) || facts.latest(written.subject) != Some(&written) {
            return self.pause(now, rng);
        } else if written.outcome.is_none() && facts.is_life_stopped(&written) {
            return Some(News::Refused(Refusal::Needless));
        }
        // A life or a success that no disk has would be forgotten in a restart.
        let needs_disk = !matches!(self.request.purpose, Purpose::Submit { is_subject_new: true, .. });
        if needs_disk && !self.round.is_saved(roster) {
            let gives_up = self.request.purpose != Purpose::Retry && now + REFUSAL_IS_FIRM_AFTER >= self.gives_up_at;
            return gives_up.then_some(News::Refused(Refusal::NoDisk));
        } else if written.outcome.is_some() {
            let settled = LatestLife { is_settled: true, ..written };
            facts.add(Fact::Life(settled.clone()));
            return Some(News::Taken(settled));
        }
        self.round.have_permits_ended(now, roster).then_some(())?;
        match self.round.lease(roster).filter(|&ends_at| now < ends_at) {
            Some(ends_at) => Some(News::Begin(written, ends_at)),
            None => self.pause(now, rng),
        }
    }
}
