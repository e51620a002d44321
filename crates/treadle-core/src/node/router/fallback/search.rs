//! The progress of one search for a fallback path: rounds of checks with backoff, then one candidate that is confirmed.
//!
//! A candidate is adopted only if it has passed a full-size check, and the known paths have stayed silent for
//! [`HEARTBEAT_INTERVAL`] after it was found. A node that was merely slow answers on all its paths at about the same time,
//! so its search ends with no change. Behind a slow link the full-size check may take longer than the destination has left
//! before it is given up on. So as a *last resort*, when nothing else has been heard for long, a small check is enough. This module only keeps time. Its parent chooses the paths and sends the checks.

use crate::node::cluster::Relays;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    HEARTBEAT_INTERVAL, IGNORE_IN_LOCAL_HEALTH_AFTER, LONGEST_SEARCH_BACKOFF, PATH_ANSWERS_WITHIN,
    SEARCH_FOR_LOST_NODES_EVERY,
};

#[derive(Debug)]
pub(super) struct Search {
    began_at: Time,
    rounds: u32,
    next_round_at: Time,
    /// Until this time the search goes on because the destination is searching for this node.
    asked_until: Time,
    /// A known path has answered since the last round began, so the round's other answers are ignored.
    is_round_moot: bool,
    candidate: Option<Candidate>,
}

#[derive(Debug)]
struct Candidate {
    relays: Relays,
    found_at: Time,
    /// A small check has crossed the path both ways.
    has_answered: bool,
    state: SearchState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SearchState {
    /// A shorter path may still take the candidate's place.
    Found,
    Confirming {
        since: Time,
    },
    Confirmed,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Wait,
    BeginRound,
    Confirm(Relays),
    Adopt(Relays),
}

impl Search {
    pub fn new(now: Time) -> Self {
        Self { began_at: now, rounds: 0, next_round_at: now, asked_until: now, is_round_moot: false, candidate: None }
    }

    /// A step of the search that is due. The caller may put a step off, and says that it has taken one by calling the
    /// method for that step.
    pub fn next_step(&mut self, now: Time, is_last_resort: bool) -> Step {
        if let Some(Candidate { relays, found_at, has_answered: true, .. }) = &self.candidate
            && is_last_resort
            && now - *found_at >= HEARTBEAT_INTERVAL
        {
            return Step::Adopt(relays.clone());
        }
        let has_timed_out =
            |state| matches!(state, SearchState::Confirming { since } if now - since > PATH_ANSWERS_WITHIN);
        self.candidate.take_if(|candidate| has_timed_out(candidate.state));
        match &self.candidate {
            None if now >= self.next_round_at => Step::BeginRound,
            Some(Candidate { relays, state: SearchState::Found, .. }) => Step::Confirm(relays.clone()),
            Some(Candidate { relays, state: SearchState::Confirmed, found_at, .. })
                if now - *found_at >= HEARTBEAT_INTERVAL =>
            {
                Step::Adopt(relays.clone())
            }
            _ => Step::Wait,
        }
    }

    /// Notes that a round of checks has begun, and returns whether it is the first. A search that has lasted long is
    /// slowed down, unless a reader waits for it.
    pub fn begin_round(&mut self, now: Time, is_urgent: bool) -> bool {
        let backoff = if is_urgent || now - self.began_at < IGNORE_IN_LOCAL_HEALTH_AFTER {
            HEARTBEAT_INTERVAL.saturating_mul(2_u32.saturating_pow(self.rounds)).min(LONGEST_SEARCH_BACKOFF)
        } else {
            SEARCH_FOR_LOST_NODES_EVERY
        };
        (self.rounds, self.next_round_at, self.is_round_moot) = (self.rounds.saturating_add(1), now + backoff, false);
        self.rounds == 1
    }

    pub fn begin_confirming(&mut self, now: Time) {
        self.candidate.iter_mut().for_each(|candidate| candidate.state = SearchState::Confirming { since: now });
    }

    /// The destination is given time to adopt a path of its own before the next round.
    pub fn on_adopted(&mut self, now: Time) {
        self.on_known_path_answered();
        self.next_round_at = now + LONGEST_SEARCH_BACKOFF;
    }

    /// There is a new relay to try, so the next round need not wait.
    pub fn hurry(&mut self, now: Time) {
        self.next_round_at = self.next_round_at.min(now);
    }

    pub fn on_found(&mut self, now: Time, relays: Relays) {
        if !self.is_round_moot {
            self.offer(now, relays.clone());
            self.candidate.iter_mut().for_each(|candidate| candidate.has_answered |= candidate.relays == relays);
        }
    }

    /// The destination's own search has arrived over `relays`.
    pub fn on_asked(&mut self, now: Time, relays: Relays) {
        self.asked_until = now + PATH_ANSWERS_WITHIN + HEARTBEAT_INTERVAL;
        self.offer(now, relays);
    }

    pub fn on_confirmed(&mut self, relays: &Relays) {
        let confirmed = self.candidate.iter_mut().filter(|it| it.relays == *relays && it.state != SearchState::Found);
        confirmed.for_each(|candidate| candidate.state = SearchState::Confirmed);
    }

    pub fn on_known_path_answered(&mut self) {
        (self.candidate, self.asked_until, self.is_round_moot) = (None, Time(0), true);
    }

    pub fn is_round_moot(&self) -> bool {
        self.is_round_moot
    }

    pub fn is_asked(&self, now: Time) -> bool {
        now < self.asked_until
    }

    pub fn is_confirming(&self, now: Time) -> bool {
        let state = self.candidate.as_ref().map(|candidate| candidate.state);
        matches!(state, Some(SearchState::Confirming { since }) if now - since <= PATH_ANSWERS_WITHIN)
    }

    pub fn next_round_at(&self) -> Time {
        self.next_round_at
    }

    fn offer(&mut self, now: Time, relays: Relays) {
        if self
            .candidate
            .as_ref()
            .is_none_or(|best| best.state == SearchState::Found && relays.len() < best.relays.len())
        {
            self.candidate = Some(Candidate { relays, found_at: now, has_answered: false, state: SearchState::Found });
        }
    }
}
