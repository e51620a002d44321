//! A life's workers run only under a *permit*, which is the life's lease by the clock of their own node.
//!
//! That node asks the life's node how much of the lease is left, and counts it from when it asked, so a permit never outlasts the
//! lease. It also ends as soon as the node knows of a later life.

use std::time::Duration;

use super::facts::{Facts, Subject};
use super::messages::{Effect, Message};
use crate::Map;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::time::Time;
use crate::protocol::timing::ASK_FOR_PERMIT_EVERY;

#[derive(Debug, Default)]
pub(super) struct Permits(Map<JobId, Permit>);

#[derive(Debug, Default)]
struct Permit {
    given: Option<(Subject, Time)>,
    next_request: Time,
    /// Each worker, and the time until which it has been told that it may run.
    workers: Map<OwnerId, Time>,
}

impl Permits {
    pub fn add_worker(&mut self, worker: OwnerId, life: JobId) {
        self.0.entry(life).or_default().workers.insert(worker, Time(0));
    }

    pub fn remove_worker(&mut self, worker: OwnerId) {
        self.0.retain(|_, permit| permit.workers.remove(&worker).is_none() || !permit.workers.is_empty());
    }

    pub fn on_given(&mut self, subject: Subject, life: JobId, asked_at: Time, time_left: Duration) {
        self.0.entry(life).and_modify(|it| it.given = it.given.max(Some((subject, asked_at + time_left))));
    }

    pub fn ask(&mut self, now: Time, effects: &mut Vec<Effect>) {
        for (&life, permit) in self.0.iter_mut().filter(|(_, permit)| now >= permit.next_request) {
            permit.next_request = now + ASK_FOR_PERMIT_EVERY;
            let lapsed = permit.workers.iter().filter(|&(_, &until)| until <= now);
            effects.extend(lapsed.map(|(&worker, &until)| Effect::Permit(worker, until)));
            effects.push(Effect::Send(life.driver.home, Message::AskForPermit(life, now)));
        }
    }

    pub fn take_changes(&mut self, facts: &Facts) -> Vec<Effect> {
        let mut changes = Vec::new();
        for (&life, permit) in &mut self.0 {
            let holds = |&(subject, _): &(Subject, Time)| facts.latest(subject).is_some_and(|it| it.life == life);
            let until = permit.given.filter(holds).map_or(Time(0), |(_, until)| until);
            for (&worker, told) in permit.workers.iter_mut().filter(|(_, told)| **told != until) {
                *told = until;
                changes.push(Effect::Permit(worker, until));
            }
        }
        changes
    }
}
