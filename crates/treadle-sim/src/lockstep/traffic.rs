//! Counts the packets that a node sends, by what they are for. TCP's own acknowledgements are left out.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use treadle_core::Map;
use treadle_core::protocol::frame::{Frame, RoutedFrame};
use treadle_core::protocol::ids::{Endpoint, NodeId};
use treadle_core::protocol::message::{Message, NodeToNode};
use treadle_core::protocol::timing::{HEARTBEAT_INTERVAL, heartbeat_interval};

use super::host::Host;

/// The frames that leave on one connection in one turn share a packet, which counts as the first of their kinds in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// Messages of jobs. Everything else is background.
    Work,
    Gossip,
    Probes,
    ChannelProbes,
    NodesAcknowledgements,
    ProcessesAcknowledgements,
    TestsOfPaths,
    /// Each ping counts twice, for its answer.
    Heartbeats,
}

#[derive(Debug, Default)]
pub struct Traffic(BTreeMap<Purpose, f64>);

impl Traffic {
    pub fn add_turn(&mut self, frames: &[(NodeId, Frame)]) {
        let mut packets = Map::default();
        for (to, frame) in frames {
            let purpose = purpose_of(frame);
            packets.entry((to, frame.connection())).and_modify(|it| *it = purpose.min(*it)).or_insert(purpose);
        }
        packets.into_values().for_each(|purpose| *self.0.entry(purpose).or_default() += 1.0);
    }

    /// Call this once in each `HEARTBEAT_INTERVAL`.
    pub fn add_heartbeats(&mut self, pinged: usize) {
        let rounds = HEARTBEAT_INTERVAL.div_duration_f64(heartbeat_interval(pinged));
        *self.0.entry(Purpose::Heartbeats).or_default() += 2.0 * pinged as f64 * rounds;
    }
}

/// Returns what the mean of these hosts has sent in a second.
pub fn packets_a_second(hosts: &[Host], over: Duration) -> BTreeMap<Purpose, f64> {
    let mut totals = BTreeMap::<Purpose, f64>::new();
    for (&purpose, count) in hosts.iter().flat_map(|host| &host.traffic.0) {
        *totals.entry(purpose).or_default() += count / hosts.len() as f64 / over.as_secs_f64();
    }
    totals.into_iter().map(|(purpose, rate)| (purpose, (10.0 * rate).round() / 10.0)).collect()
}

#[cfg(test)]
pub fn background(rates: &BTreeMap<Purpose, f64>) -> f64 {
    rates.iter().filter(|(purpose, _)| **purpose != Purpose::Work).map(|(_, rate)| rate).sum()
}

fn purpose_of(frame: &Frame) -> Purpose {
    let is_gossip = |message: &Message| matches!(message, Message::NodeToNode(NodeToNode::Gossip(_)));
    match frame {
        Frame::Packet(packet) | Frame::Relay { routed_frame: RoutedFrame::Packet(packet), .. } => {
            match (&packet.messages, packet.from, packet.to) {
                (Some(messages), ..) if messages.iter().all(is_gossip) => Purpose::Gossip,
                (Some(_), ..) => Purpose::Work,
                _ if packet.flags.probe || packet.flags.answer => Purpose::ChannelProbes,
                (_, Endpoint::Node(_), Endpoint::Node(_)) => Purpose::NodesAcknowledgements,
                _ => Purpose::ProcessesAcknowledgements,
            }
        }
        Frame::Probes(_) | Frame::OvertakingProbe(_) => Purpose::Probes,
        Frame::SourceRouted(_) | Frame::TestTransfer { .. } | Frame::RelayStatus { .. } => Purpose::TestsOfPaths,
        _ => Purpose::Work,
    }
}

#[cfg(test)]
mod tests {
    use treadle_core::protocol::member::MemberStatus;
    use treadle_core::protocol::timing::{GIVE_UP_AFTER, SEARCH_FOR_LOST_NODES_EVERY, SUSPECT_AFTER, VANISHED_AFTER};

    use super::super::LockstepCluster;
    use super::*;

    impl LockstepCluster {
        /// Runs for a while, and returns the packets a second that the mean host from `first` on sent in the background.
        pub(in crate::lockstep) fn background_of(&mut self, first: usize, over: Duration) -> f64 {
            self.hosts.iter_mut().for_each(|host| host.traffic = Traffic::default());
            self.run_for(over);
            background(&packets_a_second(&self.hosts[first..], over))
        }

        fn listed_as(&self, by: usize, status: MemberStatus) -> usize {
            self.hosts[by].node.membership().iter().filter(|state| state.status == status).count()
        }
    }

    #[test]
    fn vanished_machines_cost_little_in_a_cluster_without_a_grid_too() {
        let mut cluster = LockstepCluster::start(25);
        cluster.run_for(GIVE_UP_AFTER);
        let before = cluster.background_of(0, SEARCH_FOR_LOST_NODES_EVERY);
        (0..15).for_each(|_| cluster.start_node());
        cluster.run_for(SUSPECT_AFTER);
        cluster.partition = Some(|one, _| one < 15);
        cluster.run_for(2 * VANISHED_AFTER);
        let after = cluster.background_of(15, SEARCH_FOR_LOST_NODES_EVERY);
        assert!(after < 1.3 * before, "{before} packets a second, and then {after}");
        assert_eq!(cluster.listed_as(20, MemberStatus::Silent), 15);

        cluster.partition = None;
        cluster.run_for(3 * SUSPECT_AFTER);
        assert_eq!(cluster.listed_as(20, MemberStatus::Alive), 40);
    }

    #[test]
    fn vanished_machines_cost_little_however_many_they_are_and_are_soon_listed_again_if_they_return() {
        let mut cluster = LockstepCluster::start(44);
        cluster.run_for(GIVE_UP_AFTER);
        let before = cluster.background_of(0, SEARCH_FOR_LOST_NODES_EVERY);
        // The replacements make the list of members long enough for a grid.
        let waves: [fn(usize, usize) -> bool; 3] =
            [|it, _| (1..10).contains(&it), |it, _| (1..19).contains(&it), |it, _| (1..28).contains(&it)];
        for wave in waves {
            cluster.partition = Some(wave);
            (0..9).for_each(|_| cluster.start_node());
            cluster.run_for(SUSPECT_AFTER);
        }
        cluster.run_for(2 * VANISHED_AFTER);
        let after = cluster.background_of(28, SEARCH_FOR_LOST_NODES_EVERY);
        assert!(after < 1.3 * before, "{before} packets a second, and then {after}");
        assert_eq!(cluster.listed_as(0, MemberStatus::Silent), 27);

        cluster.partition = None;
        cluster.run_for(3 * SUSPECT_AFTER);
        assert_eq!(cluster.listed_as(0, MemberStatus::Alive), 71);
    }
}
