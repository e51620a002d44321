//! Keeps the node's latest incidents for `treadle status`, and logs them. Each incident is logged at most once a
//! second, however often it happens.

use std::collections::VecDeque;

use treadle_core::node::{Event, Incident, Node};
use treadle_core::protocol::time::Time;

use super::admin::RecentIncident;
use crate::timing::{KEEP_INCIDENTS_FOR, LOG_INCIDENTS_EVERY};

const MOST_KEPT: usize = 16;

#[derive(Debug, Default)]
pub struct Incidents {
    /// Each incident with its count and the time of its last occurrence. The most recent incident comes first.
    latest: VecDeque<(Incident, u64, Time)>,
    next_turn: Time,
}

impl Incidents {
    pub fn turn(&mut self, now: Time, node: &mut Node) {
        if now < self.next_turn {
            return;
        }
        self.latest.retain(|(.., at)| now - *at < KEEP_INCIDENTS_FOR);
        for (incident, count) in node.take_incidents() {
            self.next_turn = now + LOG_INCIDENTS_EVERY;
            tracing::warn!(job = incident.job().map(|job| job.driver.to_string()), count, "{incident}");
            let place = self.latest.iter().position(|(known, ..)| *known == incident);
            let before = place.and_then(|place| self.latest.remove(place)).map_or(0, |(_, count, _)| count);
            self.latest.push_front((incident, before + count, now));
            self.latest.truncate(MOST_KEPT);
        }
    }

    pub fn recent(&self, now: Time) -> Vec<RecentIncident> {
        let recent = |(incident, count, at)| RecentIncident { incident, count, age: now - at };
        self.latest.iter().cloned().map(recent).collect()
    }
}

/// Logs the events that an operator would want to find afterwards.
pub fn log(event: &Event) {
    match event {
        Event::Attached { owner, moves } if owner.is_driver() => tracing::info!(job = %owner, moves, "driver attached"),
        Event::Exited { owner, reason } if owner.is_driver() => tracing::info!(job = %owner, reason, "driver exited"),
        Event::Exited { owner, reason } => tracing::debug!(worker = %owner, reason, "worker exited"),
        Event::StopJob(job) | Event::StopJobAgain(job) => tracing::warn!(job = %job.driver, "told to stop a job"),
        Event::LinkSample { node, lane, sample } => tracing::debug!(%node, ?lane, is_bad = sample.is_bad(), ?sample),
        Event::Drain | Event::DrainWithin(_) => tracing::info!("draining"),
        Event::LeaveWithin(notice) => tracing::info!(seconds = notice.as_secs(), "the drain has a deadline"),
        Event::Forget(nodes) => nodes.iter().for_each(|node| tracing::warn!(%node, "told to forget a node")),
        _ => {}
    }
}
