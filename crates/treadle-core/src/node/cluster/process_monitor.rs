//! The failure detector for this node's own processes: its workers, and the drivers that were last attached to it.
//!
//! The node pings a process that has said nothing for a while, over the process's own link. The answer comes from a
//! native thread that never takes Python's GIL, so a long task is never mistaken for a frozen process. A process that
//! does not answer becomes suspect, and is later given up on. This monitor never declares a process dead, because only
//! the process's exit shows that. What to do about a silent process is left to the callers.
//!
//! Any progress shows that a driver is answering, however slow its link is. While that link is lossy, a driver is also given
//! up on if a message and its answer take `GIVE_UP_AFTER`, because those who wait for the driver have been promised an answer.

use std::mem;
use std::time::Duration;

use super::local_health::LocalHealthScore;
use crate::Map;
use crate::protocol::ids::{Endpoint, OwnerId};
use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    GIVE_UP_AFTER, HEARTBEAT_INTERVAL, LATE_AFTER, PROBE_EVERY, PROMISED_LIMIT, SUSPECT_AFTER,
};

/// When this many processes of one node are late together, the machine is more likely starved than they are frozen.
const SEVERAL: usize = 3;

#[derive(Debug, Default)]
pub(super) struct ProcessMonitor {
    processes: Map<OwnerId, Process>,
}

#[derive(Debug)]
struct Process {
    health: Health,
    heard_at: Time,
    /// When the ping that is still unanswered was sent. A worker's link does not lose frames, so one ping is enough.
    pinged_at: Option<Time>,
    /// While a driver's link is lossy, this is when the latest echo that has come back was sent.
    echoed_up_to: Option<Time>,
}

impl Process {
    /// A driver that is heard is never taken to have been silent for long, since a long silence would free what it borrows.
    fn last_good(&self) -> Time {
        let earliest = self.heard_at.earlier_by(PROMISED_LIMIT);
        self.echoed_up_to.map_or(self.heard_at, |at| at.clamp(earliest, self.heard_at))
    }

    fn unanswered_for(&self, now: Time) -> Duration {
        self.pinged_at.map_or(Duration::ZERO, |at| now - at)
    }
}

impl ProcessMonitor {
    pub fn add(&mut self, now: Time, owner: OwnerId) {
        let process = Process { health: Health::Healthy, heard_at: now, pinged_at: None, echoed_up_to: None };
        self.processes.entry(owner).or_insert(process);
    }

    /// A driver on a lossy link may move every few seconds, so its lag counts from when the loss began. The driver is still
    /// given time for one echo, since it may have left the loss behind.
    pub fn set_link_lossy(&mut self, now: Time, owner: OwnerId, lossy_for: Option<Duration>) {
        if let Some(process) = self.processes.get_mut(&owner) {
            let began_at = lossy_for.map(|duration| now.earlier_by(duration.min(GIVE_UP_AFTER - SUSPECT_AFTER)));
            process.echoed_up_to = began_at.map(|at| process.echoed_up_to.unwrap_or(at));
        }
    }

    pub fn echoed(&mut self, driver: OwnerId, sent_at: Time) {
        if let Some(up_to) = self.processes.get_mut(&driver).and_then(|process| process.echoed_up_to.as_mut()) {
            *up_to = sent_at.max(*up_to);
        }
    }

    pub fn remove(&mut self, owner: OwnerId) {
        self.processes.remove(&owner);
    }

    /// Returns the process's health, and when the process was last heard from.
    pub fn state(&self, owner: OwnerId) -> Option<(Health, Time)> {
        self.processes.get(&owner).map(|process| (process.health, process.last_good()))
    }

    /// Whether anything has lately come from the process, even if it is given up on for its lag.
    pub fn is_heard(&self, now: Time, owner: OwnerId) -> bool {
        self.processes.get(&owner).is_some_and(|process| now - process.heard_at < GIVE_UP_AFTER)
    }

    pub fn unhealthy(&self) -> impl Iterator<Item = (Endpoint, Health)> {
        let all = self.processes.iter().map(|(&owner, process)| (owner.into(), process.health));
        all.filter(|&(_, health)| health != Health::Healthy)
    }

    /// Records that the process has answered. Returns whether the process was unhealthy until now.
    pub fn heard(&mut self, now: Time, owner: OwnerId) -> bool {
        let Some(process) = self.processes.get_mut(&owner) else { return false };
        (process.heard_at, process.pinged_at) = (now, None);
        now - process.last_good() < GIVE_UP_AFTER
            && mem::replace(&mut process.health, Health::Healthy) != Health::Healthy
    }

    /// Judges every process, and returns the processes to ping. An idle process is pinged less often, so that it can
    /// sleep.
    pub fn tick(
        &mut self,
        now: Time,
        score: &LocalHealthScore,
        is_idle: impl Fn(OwnerId) -> bool,
        changes: &mut Vec<(Endpoint, Health)>,
    ) -> Vec<OwnerId> {
        let is_late = |it: &&Process| it.health < Health::GivenUp && it.unanswered_for(now) > LATE_AFTER;
        let suspect_after = score.suspect_after(self.processes.values().filter(is_late).count() >= SEVERAL);
        let mut pings = Vec::new();
        for (&owner, process) in &mut self.processes {
            let silence = now - process.heard_at;
            if (process.pinged_at.is_none() || owner.is_driver())
                && silence >= HEARTBEAT_INTERVAL
                && (silence >= PROBE_EVERY || !is_idle(owner))
            {
                process.pinged_at.get_or_insert(now);
                pings.push(owner);
            }
            let health = match process.unanswered_for(now) {
                _ if now - process.last_good() >= GIVE_UP_AFTER => Health::GivenUp,
                unanswered if unanswered >= suspect_after => Health::Suspect,
                _ => Health::Healthy,
            };
            if health > process.health {
                process.health = health;
                changes.push((owner.into(), health));
            }
        }
        pings
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::NodeId;
    use crate::protocol::timing::{FORGET_AFTER, TICK};

    /// Runs four workers, of which the first `frozen` answer no ping. Returns when each change in the first came.
    fn changes_in_the_first(frozen: u32, is_idle: bool) -> Vec<(Duration, Health)> {
        let worker = |nth| OwnerId::worker(NodeId::from_bits(1), nth);
        let (mut monitor, mut seen) = (ProcessMonitor::default(), Vec::new());
        (0..4).for_each(|nth| monitor.add(Time(0), worker(nth)));
        for now in (0..).map(|tick| Time(0) + TICK * tick).take_while(|&now| now - Time(0) < 2 * FORGET_AFTER) {
            let mut changes = Vec::new();
            for owner in monitor.tick(now, &LocalHealthScore::default(), |_| is_idle, &mut changes) {
                if owner.nth() >= frozen {
                    monitor.heard(now, owner);
                }
            }
            changes.retain(|&(endpoint, _)| endpoint == worker(0).into());
            seen.extend(changes.into_iter().map(|(_, health)| (now - Time(0), health)));
        }
        seen
    }

    #[test]
    fn a_process_that_only_answers_pings_stays_healthy() {
        assert_eq!(changes_in_the_first(0, false), []);
        assert_eq!(changes_in_the_first(0, true), []);
    }

    #[test]
    fn a_frozen_process_is_suspected_and_given_up_on_but_is_never_dead() {
        let given_up = (GIVE_UP_AFTER, Health::GivenUp);
        assert_eq!(changes_in_the_first(1, false), [(HEARTBEAT_INTERVAL + SUSPECT_AFTER, Health::Suspect), given_up]);
        assert_eq!(changes_in_the_first(1, true), [(PROBE_EVERY + SUSPECT_AFTER, Health::Suspect), given_up]);
    }

    #[test]
    fn a_driver_on_a_lossy_link_is_given_up_on_while_its_echoes_are_late_but_is_still_heard() {
        let (mut monitor, driver) = (ProcessMonitor::default(), OwnerId::driver(NodeId::from_bits(1), 0));
        monitor.add(Time(0), driver);
        let mut health_at = |second, lag: Option<u64>| {
            let now = Time(0) + Duration::from_secs(second);
            monitor.set_link_lossy(now, driver, lag.map(|_| Duration::ZERO));
            if let Some(lag) = lag {
                monitor.echoed(driver, now.earlier_by(Duration::from_secs(lag)));
            }
            monitor.heard(now, driver);
            monitor.tick(now, &LocalHealthScore::default(), |_| false, &mut Vec::new());
            let (health, last_good) = monitor.state(driver).unwrap();
            assert!(monitor.is_heard(now, driver) && now - last_good <= PROMISED_LIMIT);
            health
        };
        assert!((0..60).all(|second| health_at(second, Some(14)) == Health::Healthy));
        assert!((60..4000).all(|second| health_at(second, Some(second)) == Health::GivenUp));
        assert!((4000..4100).all(|second| health_at(second, None) == Health::Healthy));
    }

    #[test]
    fn several_late_processes_are_suspected_later_and_given_up_on_no_later() {
        let expected = [(HEARTBEAT_INTERVAL + 2 * SUSPECT_AFTER, Health::Suspect), (GIVE_UP_AFTER, Health::GivenUp)];
        assert_eq!(changes_in_the_first(3, false), expected);
    }
}
