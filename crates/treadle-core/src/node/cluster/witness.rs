//! Decides which silences a node of a large cluster may tell everybody about, and finds the nodes that were lost with all their
//! neighbours.
//!
//! What one node publishes, every node acts on. So a node answers only for its *wards*, which are its gossip neighbours and the few
//! nodes that it is calling. It lists a node as silent only while it is well itself. An overloaded node, to which half the cluster
//! looks silent, therefore accuses a handful at most.
//!
//! A node that is lost with its neighbours is nobody's ward, and those are at least three. So after three losses at once there is a
//! *roll call*, in which each node calls the next three by id, and answers for those before the first that replies.
//! No news, true or false, can make a node call more often than [`CALL_THE_ROLL_AT_MOST_EVERY`]. A node that finds three of its own
//! wards gone cannot count on the others to find the rest, so it asks all whom it relies on, once, and keeps what it learns to itself.

use std::collections::VecDeque;

use super::failure_detector::FailureDetector;
use super::peers::Peers;
use super::trust::NEIGHBOURS;
use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    ANYBODY_LISTS_AFTER, CALL_THE_ROLL_AT_MOST_EVERY, GIVE_UP_AFTER, LOSSES_ARE_ONE_WAVE_WITHIN, SUSPECT_AFTER,
    VANISHED_AFTER, WARD_IS_GONE_AFTER, WARDS_GO_TOGETHER_WITHIN,
};

#[derive(Debug, Default)]
pub(super) struct Witness {
    /// The latest few nodes that were put in doubt, or listed as silent or dead.
    losses: VecDeque<(NodeId, Time)>,
    is_roll_call_due: bool,
    next_roll_call_from: Time,
    /// The nodes that this one has called, and when, until they answer or are listed.
    called: Map<NodeId, Time>,
    /// When this node was last unwell: its loop ran late, or none of its neighbours answered.
    unwell_at: Time,
    /// Since when this node has had to ask all whom it relies on.
    must_ask_all_since: Option<Time>,
    asks_all_again_from: Time,
}

/// Whether some neighbour has just answered. One that was only just chosen is not late either, but shows nothing.
pub(super) fn is_in_touch(now: Time, detector: &FailureDetector, mut neighbours: impl Iterator<Item = NodeId>) -> bool {
    neighbours.any(|node| detector.is_answering(now, node))
}

fn place_in_roll(peers: &Peers, node: NodeId) -> (bool, NodeId) {
    (node < peers.membership.own().member.id, node)
}

impl Witness {
    pub fn on_loss(&mut self, now: Time, node: NodeId) {
        self.losses.retain(|&(earlier, at)| earlier != node && now - at <= LOSSES_ARE_ONE_WAVE_WITHIN);
        self.losses.push_front((node, now));
        self.losses.truncate(NEIGHBOURS);
        self.is_roll_call_due |= self.losses.len() == NEIGHBOURS;
    }

    pub fn called(&self) -> impl Iterator<Item = NodeId> {
        self.called.keys().copied()
    }

    pub fn is_calling(&self, node: NodeId) -> bool {
        self.called.contains_key(&node)
    }

    /// Whether a node that has been given up on may be listed as silent. One that has just refuted a listing would
    /// refute each other node's in turn.
    pub fn may_list(&self, now: Time, peers: &Peers, node: NodeId, is_ward: bool) -> bool {
        let is_well = now - self.unwell_at >= SUSPECT_AFTER;
        let is_sure =
            (is_well && is_ward) || now - peers.detector.last_known_good(now, node.into()) >= ANYBODY_LISTS_AFTER;
        is_sure && !peers.membership.has_announced_itself_after(node, now.earlier_by(GIVE_UP_AFTER))
    }

    /// Returns the nodes that it has just called, and that are suspect already although nobody has doubted them.
    pub fn tick(&mut self, now: Time, peers: &mut Peers, neighbours: &[NodeId]) -> Vec<NodeId> {
        let is_in_touch = is_in_touch(now, &peers.detector, neighbours.iter().copied());
        if !is_in_touch || peers.detector.is_lagging() {
            self.unwell_at = now;
        }
        self.end_calls(peers);
        self.ask_all_if_wards_are_gone(now, &mut peers.detector, neighbours, is_in_touch);
        self.is_roll_call_due &= peers.uses_relays();
        if self.is_roll_call_due && is_in_touch && now >= self.next_roll_call_from {
            (self.is_roll_call_due, self.next_roll_call_from) = (false, now + CALL_THE_ROLL_AT_MOST_EVERY);
            return self.call_the_roll(now, peers);
        }
        Vec::new()
    }

    /// The first node to answer takes over all that come after it.
    fn end_calls(&mut self, peers: &Peers) {
        self.called.retain(|&node, _| peers.status(node).is_running());
        let answered = self.called.iter().filter(|&(&node, &at)| !peers.detector.is_silent_since(at, node));
        if let Some(first) = answered.map(|(&node, _)| place_in_roll(peers, node)).min() {
            self.called.retain(|&node, _| place_in_roll(peers, node) < first);
        }
    }

    /// A node that is in doubt is probably lost, and cannot call those after it. So it does not count towards the three.
    fn call_the_roll(&mut self, now: Time, peers: &mut Peers) -> Vec<NodeId> {
        let me = peers.membership.own().member.id;
        let running = peers.membership.member_states().filter(|state| state.status.is_running());
        let mut roll: Vec<NodeId> = running.map(|state| state.member.id).filter(|&node| node != me).collect();
        roll.sort_by_cached_key(|&node| place_in_roll(peers, node));
        let (mut left, mut suspects) = (NEIGHBOURS, Vec::new());
        for node in roll {
            let is_in_doubt = peers.detector.trust.is_in_doubt(node);
            suspects.extend((!is_in_doubt && peers.detector.health(node.into()) != Health::Healthy).then_some(node));
            peers.detector.ask_at_once(now, node);
            self.called.insert(node, now);
            left -= usize::from(!is_in_doubt);
            if left == 0 {
                break;
            }
        }
        suspects
    }

    /// While nobody answers, asking would only add to this node's trouble, and no copy could be sent anywhere.
    fn ask_all_if_wards_are_gone(
        &mut self,
        now: Time,
        detector: &mut FailureDetector,
        neighbours: &[NodeId],
        is_in_touch: bool,
    ) {
        let wards = neighbours.iter().chain(self.called.keys().filter(|node| !neighbours.contains(node)));
        let silences = wards.filter(|&&node| detector.health(node.into()) != Health::Healthy);
        let silences = silences.map(|&node| now - detector.last_known_good(now, node.into()));
        let recent = silences.filter(|&it| it < WARD_IS_GONE_AFTER + WARDS_GO_TOGETHER_WITHIN);
        let (silent, gone) = (recent.clone().count(), recent.filter(|&it| it >= WARD_IS_GONE_AFTER).count());
        if gone >= NEIGHBOURS && now >= self.asks_all_again_from {
            self.must_ask_all_since.get_or_insert(now);
        }
        if self.must_ask_all_since.take_if(|since| is_in_touch || now - *since >= VANISHED_AFTER).is_some() {
            self.asks_all_again_from = now + WARDS_GO_TOGETHER_WITHIN;
            detector.trust.suspend(now);
        }
        let may_ask_all = silent >= NEIGHBOURS && now >= self.asks_all_again_from;
        detector.trust.set_shaken(may_ask_all || self.must_ask_all_since.is_some());
    }
}
