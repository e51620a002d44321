//! Decides how long a process's packets may wait for each other on a link, from the number of far endpoints that the
//! process talks to at once.
//!
//! A driver that keeps hundreds of nodes busy exchanges a small packet with one of them for every task, and its machine
//! pays for each packet. The packets cross only a few dozen links, so they can share writes. The interval between
//! writes is about the time that the machine needs to handle one packet from each of those endpoints, which is how long
//! a round with all of them takes anyway. The interval is therefore zero for a process that waits for each answer
//! before it goes on, and it is small on a large machine.
//!
//! The process's own node computes the interval, and sends it along with each packet. The relays apply the interval to
//! the packets that come back.

use std::mem;
use std::time::Duration;

use crate::protocol::ids::{Endpoint, OwnerId};
use crate::protocol::time::Time;
use crate::protocol::timing::{HEARTBEAT_INTERVAL, LONGEST_WRITE_INTERVAL, PACKET_COST};
use crate::{Map, Set};

#[derive(Debug)]
pub(super) struct FanOut {
    /// The number of this node's CPUs, which counts as at least one.
    cpus: u32,
    /// This node's processes that have sent anything through a relay in this period or the last.
    local: Map<OwnerId, Exchanges>,
    /// The interval that another node has asked for on behalf of each of its processes, and when it asked. No interval
    /// here is zero.
    far: Map<OwnerId, (Duration, Time)>,
    period_ends: Time,
}

#[derive(Debug, Default)]
struct Exchanges {
    /// The endpoints that were sent a message in this period, and have sent nothing since.
    unanswered: Set<Endpoint>,
    /// The most endpoints that were unanswered at once, in this period and in the last period.
    peak: usize,
    last_peak: usize,
}

impl FanOut {
    pub fn new(cpus: u32) -> Self {
        Self { cpus: cpus.max(1), local: Map::default(), far: Map::default(), period_ends: Time(0) }
    }

    /// Call this when one of this node's processes has sent a message through a relay.
    pub fn note_sent(&mut self, process: OwnerId, to: Endpoint) {
        let exchanges = self.local.entry(process).or_default();
        exchanges.unanswered.insert(to);
        exchanges.peak = exchanges.peak.max(exchanges.unanswered.len());
    }

    pub fn note_received(&mut self, process: OwnerId, from: Endpoint) {
        if let Some(exchanges) = self.local.get_mut(&process) {
            exchanges.unanswered.remove(&from);
        }
    }

    /// Call this when another node has relayed a packet of `process` through this node, with this interval.
    pub fn note_asked(&mut self, now: Time, process: OwnerId, interval: Duration) {
        match interval {
            Duration::ZERO => self.far.remove(&process),
            _ => self.far.insert(process, (interval.min(LONGEST_WRITE_INTERVAL), now)),
        };
    }

    /// Returns the interval for packets from one of this node's processes. The interval is a whole number of
    /// milliseconds, because timers are no finer.
    pub fn interval_from(&self, sender: Endpoint) -> Duration {
        let Endpoint::Owner(process) = sender else { return Duration::ZERO };
        let endpoints = self.local.get(&process).map_or(0, |it| it.peak.max(it.last_peak));
        let round = (PACKET_COST * endpoints as u32 / self.cpus).min(LONGEST_WRITE_INTERVAL);
        Duration::from_millis(round.as_millis() as u64)
    }

    /// Returns the interval for packets to a process on another node.
    pub fn interval_to(&self, addressee: Endpoint) -> Duration {
        let Endpoint::Owner(process) = addressee else { return Duration::ZERO };
        self.far.get(&process).map_or(Duration::ZERO, |&(interval, _)| interval)
    }

    pub fn tick(&mut self, now: Time) {
        if now < self.period_ends {
            return;
        }
        self.period_ends = now + HEARTBEAT_INTERVAL;
        self.far.retain(|_, (_, asked_at)| now - *asked_at < HEARTBEAT_INTERVAL);
        self.local.retain(|_, exchanges| {
            *exchanges = Exchanges { last_peak: mem::take(&mut exchanges.peak), ..Exchanges::default() };
            exchanges.last_peak > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::NodeId;

    fn driver(nth: u32) -> OwnerId {
        OwnerId::driver(NodeId::from_bits(0), nth)
    }

    fn far_nodes() -> impl Iterator<Item = Endpoint> {
        (1..=400).map(|number| NodeId::from_bits(number).into())
    }

    fn after_a_scatter(cpus: u32) -> FanOut {
        let mut fan_out = FanOut::new(cpus);
        far_nodes().for_each(|node| fan_out.note_sent(driver(0), node));
        fan_out
    }

    #[test]
    fn a_process_that_waits_for_each_answer_is_never_held_up() {
        let mut fan_out = after_a_scatter(1);
        for node in far_nodes() {
            fan_out.note_sent(driver(1), node);
            fan_out.note_received(driver(1), node);
        }
        assert_eq!(fan_out.interval_from(driver(1).into()), Duration::ZERO);
    }

    #[test]
    fn the_interval_is_a_round_of_all_endpoints_on_all_cpus() {
        assert_eq!(after_a_scatter(1).interval_from(driver(0).into()), LONGEST_WRITE_INTERVAL);
        assert_eq!(after_a_scatter(4).interval_from(driver(0).into()), PACKET_COST * 100);
        assert_eq!(after_a_scatter(128).interval_from(driver(0).into()), Duration::ZERO);
    }

    #[test]
    fn intervals_lapse_even_if_nobody_ever_answers() {
        let mut fan_out = after_a_scatter(1);
        fan_out.note_asked(Time(0), driver(1), LONGEST_WRITE_INTERVAL);
        fan_out.tick(Time(0));
        assert!(!fan_out.interval_from(driver(0).into()).is_zero());
        assert!(!fan_out.interval_to(driver(1).into()).is_zero());
        fan_out.tick(Time(0) + HEARTBEAT_INTERVAL);
        assert!(fan_out.local.is_empty() && fan_out.far.is_empty());
    }
}
