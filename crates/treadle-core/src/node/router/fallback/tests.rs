use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::credit::RELAY_LIMIT_BYTES;
use super::*;
use crate::protocol::frame::Packet;
use crate::protocol::message::{FetchStatus, Message, NodeToNode, RequestId};
use crate::protocol::timing::{GIVE_UP_AFTER, TICK};
use crate::protocol::wire::Blobs;

const MIB: usize = 1 << 20;

fn node(number: usize) -> NodeId {
    NodeId::new(number as u32, 0)
}

/// A cluster in which every preferred path is a direct link, unless a relay is given for it.
#[derive(Default)]
struct View {
    suspects: Set<NodeId>,
    long_silent: Set<NodeId>,
    spare_relays: Vec<NodeId>,
    preferred_relays: Map<NodeId, NodeId>,
}

impl NetworkView for View {
    fn is_member(&self, _: NodeId) -> bool {
        true
    }
    fn answers(&self, node: NodeId) -> bool {
        !self.suspects.contains(&node)
    }
    fn is_long_silent(&self, node: NodeId) -> bool {
        self.long_silent.contains(&node)
    }
    fn is_listed_running(&self, _: NodeId) -> bool {
        true
    }
    fn is_link_failing(&self, _: NodeId) -> bool {
        false
    }
    fn is_either_end_lossy(&self, _: NodeId) -> bool {
        false
    }
    fn preferred_path(&self, node: NodeId) -> Relays {
        self.preferred_relays.get(&node).copied().into_iter().collect()
    }
    fn untried_grid_relays(&self, _: NodeId) -> Relays {
        Relays::new()
    }
    fn gateway_of(&self, _: NodeId) -> Option<NodeId> {
        None
    }
    fn spare_relays(&self) -> Vec<NodeId> {
        self.spare_relays.clone()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum FrameDelivery {
    Delivered,
    Delayed,
    Lost,
}

/// Nodes whose frames arrive at once, unless `treatment` says otherwise.
struct Network {
    now: Time,
    nodes: Vec<(FallbackPaths, View)>,
    /// Decides by the sender, the receiver and the frame.
    treatment: fn(usize, usize, &SourceRouted) -> FrameDelivery,
    /// The pairs whose first node hears from its second at every tick.
    neighbours: Vec<(usize, usize)>,
    /// The pairs whose first node finds its path to the second failing, for as long as it has no fallback path.
    complaints: Vec<(usize, usize)>,
    delayed: VecDeque<(usize, usize, SourceRouted)>,
    /// The sender and the sequence number of each packet that has reached its destination.
    arrived: Vec<(usize, u64)>,
    checks_sent: usize,
}

fn lost_if(is_lost: bool) -> FrameDelivery {
    if is_lost { FrameDelivery::Lost } else { FrameDelivery::Delivered }
}

fn zero_and_one_are_partitioned(from: usize, to: usize, _: &SourceRouted) -> FrameDelivery {
    lost_if(from + to == 1)
}

impl Network {
    fn new(count: usize, treatment: fn(usize, usize, &SourceRouted) -> FrameDelivery) -> Self {
        let nodes = (0..count).map(|number| (FallbackPaths::new(node(number), 0), View::default())).collect();
        let (neighbours, complaints, delayed, arrived) = Default::default();
        Self { now: Time(0), nodes, treatment, neighbours, complaints, delayed, arrived, checks_sent: 0 }
    }

    /// Node 0 hears node 2, and complains of its path to node 1.
    fn triangle(treatment: fn(usize, usize, &SourceRouted) -> FrameDelivery) -> Self {
        Self { neighbours: vec![(0, 2)], complaints: vec![(0, 1)], ..Self::new(3, treatment) }
    }

    fn relays(&self, from: usize, to: usize) -> Option<Vec<usize>> {
        Some(self.nodes[from].0.relays_to(node(to))?.iter().map(|relay| relay.machine() as usize).collect())
    }

    fn send(&mut self, from: usize, to: usize, sequence: u64, bytes: usize) {
        let pieces = Blobs(vec![bytes::Bytes::from_static(&ZEROS[..bytes])]);
        let message = Message::NodeToNode(NodeToNode::Fetched { id: RequestId(0), pieces, status: FetchStatus::Whole });
        let (from_node, to_node, messages) = (node(from).into(), node(to).into(), Some(Arc::new(vec![message])));
        let (lane, flags) = (Lane::Bulk, Default::default());
        let packet = Packet { from: from_node, to: to_node, lane, sequence, acknowledged: 0, flags, messages };
        self.nodes[from].0.send(self.now, node(to), RoutedFrame::Packet(packet));
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_micros() / TICK.as_micros() {
            self.now = self.now + TICK;
            self.neighbours.iter().for_each(|&(one, other)| self.nodes[one].0.note_heard(self.now, node(other)));
            for (number, (paths, view)) in self.nodes.iter_mut().enumerate() {
                let complaints = self.complaints.iter().filter(|(from, _)| *from == number).map(|&(_, to)| node(to));
                let failing = complaints.filter(|&to| paths.relays_to(to).is_none()).collect();
                paths.tick(self.now, &failing, view);
            }
            self.exchange_frames();
        }
    }

    fn exchange_frames(&mut self) {
        let mut under_way = mem::take(&mut self.delayed);
        loop {
            for (from, (paths, _)) in self.nodes.iter_mut().enumerate() {
                paths.check_invariants();
                for (to, frame) in paths.take_output() {
                    self.checks_sent += usize::from(matches!(frame.body, Body::Check(_)));
                    under_way.push_back((from, to.machine() as usize, frame));
                }
            }
            let Some((from, to, frame)) = under_way.pop_front() else { return };
            // No two requests for credit are made in the same microsecond on a real network either.
            self.now = self.now + Duration::from_micros(1);
            match (self.treatment)(from, to, &frame) {
                FrameDelivery::Lost => {}
                FrameDelivery::Delayed => self.delayed.push_back((from, to, frame)),
                FrameDelivery::Delivered => {
                    let (origin, (paths, view)) = (frame.path[0].machine() as usize, &mut self.nodes[to]);
                    if let Some(Arrival::Frame(RoutedFrame::Packet(packet))) = paths.receive(self.now, frame, view) {
                        self.arrived.push((origin, packet.sequence));
                    }
                }
            }
        }
    }

    fn delayed_bytes(&self) -> u64 {
        let weight = |frame: &SourceRouted| if let Body::Frame(it) = &frame.body { it.weight() as u64 } else { 0 };
        self.delayed.iter().map(|(.., frame)| weight(frame)).sum()
    }
}

static ZEROS: [u8; MIB] = [0; MIB];

#[test]
fn both_ends_take_a_relay_although_only_one_complained_and_both_leave_it_when_the_partition_heals() {
    let mut network = Network::triangle(zero_and_one_are_partitioned);
    network.run_for(4 * TICK);
    assert_eq!([network.relays(0, 1), network.relays(1, 0)], [Some(vec![2]), Some(vec![2])]);
    network.treatment = |_, _, _| FrameDelivery::Delivered;
    network.complaints.clear();
    network.run_for(HEARTBEAT_INTERVAL + TICK);
    assert!(network.nodes.iter().all(|(paths, _)| paths.is_idle()));
}

#[test]
fn a_reader_reaches_a_holder_through_the_owners_node_although_it_needs_a_relay_to_each_side_of_that_node() {
    // The nodes form a chain, from the reader at 0 over the owner's node at 2 to the holder at 4.
    let mut network = Network::new(5, |from, to, _| lost_if(from.abs_diff(to) > 1));
    (network.neighbours, network.complaints) = (vec![(0, 1), (2, 3)], vec![(0, 2), (2, 4), (0, 4)]);
    network.run_for(GIVE_UP_AFTER);
    assert_eq!(network.relays(0, 4), None, "no neighbour of the reader has a path to the holder");
    network.nodes[0].0.suggest_relay(network.now, node(4), node(2));
    network.run_for(4 * TICK);
    assert_eq!([network.relays(0, 4), network.relays(4, 0)], [Some(vec![1, 2, 3]), Some(vec![3, 2, 1])]);
}

#[test]
fn a_relay_that_reaches_both_ends_takes_the_place_of_a_longer_path_through_it() {
    // Node 3 reaches node 1 through node 2, which also reaches node 0.
    let mut network = Network::new(4, |from, to, _| lost_if(from.min(to) <= 1 && [1, 4].contains(&(from + to))));
    (network.neighbours, network.complaints) = (vec![(3, 2)], vec![(3, 1)]);
    network.run_for(GIVE_UP_AFTER);
    (network.neighbours, network.complaints) = (vec![(0, 3)], vec![(0, 1)]);
    network.treatment = |from, to, _| {
        if (from, to) == (3, 0) {
            FrameDelivery::Delayed
        } else {
            lost_if(from.min(to) <= 1 && [1, 4].contains(&(from + to)))
        }
    };
    network.run_for(TICK);
    // The round has been sent without node 2, so only a shortcut of the answer can lead to that node.
    network.nodes[0].1.spare_relays = vec![node(2)];
    network.treatment = |from, to, _| lost_if(from.min(to) <= 1 && [1, 4].contains(&(from + to)));
    network.exchange_frames();
    network.run_for(GIVE_UP_AFTER);
    assert_eq!(network.relays(0, 1), Some(vec![2]));
}

#[test]
fn a_path_that_is_too_slow_for_a_full_size_check_is_taken_only_as_a_last_resort() {
    let mut network = Network::triangle(|from, to, frame| {
        let is_full_size = matches!(frame.body, Body::Check(PathCheck { purpose: CheckPurpose::Confirm { .. }, .. }));
        lost_if(from + to == 1 || is_full_size)
    });
    network.run_for(SUSPECT_AT_THE_LATEST);
    assert_eq!(network.relays(0, 1), None);
    network.nodes[0].1.long_silent.insert(node(1));
    network.run_for(PATH_ANSWERS_WITHIN + TICK);
    assert_eq!(network.relays(0, 1), Some(vec![2]));
}

#[test]
fn a_suggestion_is_spared_when_another_relay_will_do() {
    let mut network = Network::new(4, zero_and_one_are_partitioned);
    (network.neighbours, network.complaints) = (vec![(0, 2)], vec![(0, 1)]);
    network.nodes[0].0.suggest_relay(network.now, node(1), node(3));
    network.run_for(GIVE_UP_AFTER);
    assert_eq!(network.relays(0, 1), Some(vec![2]));
}

#[test]
fn a_slow_node_gets_no_fallback_path_although_it_answers_the_relay_first() {
    for pause in [1, 2, 3, 8, 40].map(|ticks| TICK * ticks) {
        let mut network =
            Network::triangle(|_, to, _| if to == 1 { FrameDelivery::Delayed } else { FrameDelivery::Delivered });
        network.run_for(pause);
        network.treatment =
            |from, to, _| if (from, to) == (0, 1) { FrameDelivery::Delayed } else { FrameDelivery::Delivered };
        network.exchange_frames();
        network.run_for(TICK);
        network.treatment = |_, _, _| FrameDelivery::Delivered;
        network.exchange_frames();
        network.run_for(GIVE_UP_AFTER);
        assert!(network.nodes.iter_mut().all(|(paths, _)| paths.take_changes().is_empty()), "{pause:?}");
    }
}

#[test]
fn a_relay_that_suspects_the_destination_sends_it_nothing() {
    let mut network =
        Network::triangle(|from, to, _| if to == 1 && from == 2 { FrameDelivery::Delayed } else { lost_if(to == 1) });
    network.nodes[2].1.suspects.insert(node(1));
    network.run_for(GIVE_UP_AFTER);
    assert!(network.delayed.is_empty());
}

#[test]
fn a_path_that_passes_only_small_frames_is_not_used() {
    let mut network = Network::triangle(|from, to, frame| {
        let is_full_size = matches!(frame.body, Body::Check(PathCheck { purpose: CheckPurpose::Confirm { .. }, .. }));
        lost_if(from + to == 1 || is_full_size)
    });
    network.run_for(GIVE_UP_AFTER);
    assert_eq!([network.relays(0, 1), network.relays(1, 0)], [None, None]);
}

#[test]
fn a_node_that_has_lost_hundreds_of_peers_searches_for_a_few_in_each_tick_and_gets_to_all_of_them() {
    let mut network = Network::new(201, |from, to, _| lost_if(from.min(to) == 0 && from.max(to) > 1));
    (network.neighbours, network.complaints) = (vec![(0, 1)], (2..=200).map(|far| (0, far)).collect());
    network.run_for(TICK);
    // Each round checks the direct link and one relay, which passes the check on. The far node checks its own link.
    assert_eq!(network.checks_sent, 4 * ROUNDS_PER_TICK);
    network.run_for(GIVE_UP_AFTER / 2);
    assert!((2..=200).all(|far| network.relays(0, far) == Some(vec![1]) && network.relays(far, 0) == Some(vec![1])));
    assert_eq!(network.nodes[0].0.gateway(None, || 1), Some(node(1)));
    assert_eq!(network.nodes[2].0.gateway(None, || 1), None);
}

#[test]
fn a_relay_in_front_of_a_stuck_link_holds_no_more_than_its_limit_and_every_flow_then_arrives_in_order() {
    const SENDERS: std::ops::Range<usize> = 2..52;
    let mut network = Network::new(SENDERS.end, |from, to, _| lost_if(from.min(to) == 0 && from.max(to) > 1));
    (network.neighbours, network.complaints) = (vec![(0, 1)], SENDERS.map(|far| (0, far)).collect());
    network.run_for(GIVE_UP_AFTER);

    // Each flow's first request gets through. After that the link from the relay to node 0 is stuck.
    SENDERS.for_each(|from| (0..16).for_each(|sequence| network.send(from, 0, sequence, MIB)));
    network.treatment = |from, to, frame| match frame.body {
        Body::CreditRequest(request) if request.bytes < 2 * MIB as u64 => FrameDelivery::Delivered,
        _ if (from, to) == (1, 0) => FrameDelivery::Delayed,
        _ => lost_if(from.min(to) == 0 && from.max(to) > 1),
    };
    network.run_for(2 * GIVE_UP_AFTER);
    let held = network.delayed_bytes();
    assert!((RELAY_LIMIT_BYTES / 2..RELAY_LIMIT_BYTES + 4 * MIB as u64).contains(&held), "{held}");

    network.treatment = |from, to, _| lost_if(from.min(to) == 0 && from.max(to) > 1);
    network.run_for(GIVE_UP_AFTER);
    for from in SENDERS {
        assert!(network.arrived.iter().filter(|(it, _)| *it == from).map(|&(_, sequence)| sequence).eq(0..16));
    }
}

#[test]
fn a_small_frame_needs_no_credit_and_a_large_one_goes_although_its_first_request_was_lost() {
    let mut network = Network::triangle(zero_and_one_are_partitioned);
    network.run_for(GIVE_UP_AFTER);
    network.treatment = |from, to, frame| lost_if(from + to == 1 || matches!(frame.body, Body::CreditRequest(_)));
    network.send(0, 1, 0, 100);
    network.send(0, 1, 1, MIB);
    network.exchange_frames();
    assert_eq!(network.arrived, [(0, 0)]);
    network.treatment = zero_and_one_are_partitioned;
    network.run_for(HEARTBEAT_INTERVAL + TICK);
    assert_eq!(network.arrived, [(0, 0), (0, 1)]);
}

#[test]
fn a_relay_of_the_grid_that_is_the_only_way_out_passes_a_search_on_over_its_own_fallback_path() {
    // The nodes form the chain 0, 2, 3, 1.
    let mut network =
        Network::new(4, |from, to, _| lost_if(![(0, 2), (2, 3), (1, 3)].contains(&(from.min(to), from.max(to)))));
    network.nodes[0].1.preferred_relays.insert(node(1), node(2));
    (network.neighbours, network.complaints) = (vec![(0, 2), (2, 3)], vec![(2, 1), (0, 1)]);
    network.run_for(Duration::from_secs(8));
    assert_eq!(network.relays(0, 1), Some(vec![2, 3]));
}
