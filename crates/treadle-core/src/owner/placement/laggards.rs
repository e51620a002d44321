//! Finds the nodes that take a stage's stripes more slowly than the others do.
//!
//! A result is saved only when its last stripe has been taken, so one such node sets the pace of every maker. The cause does
//! not matter: a slow machine, a slow disk and another job's load all look the same, and have the same cure. First the node
//! is given fewer tasks, or none if it is a *straggler*, which is seconds behind. That costs nothing.
//! If it lags all the same, it is given fewer indices.

use std::mem;

use crate::protocol::ids::NodeId;
use crate::protocol::striping::LateTakers;
use crate::protocol::time::Time;
use crate::protocol::timing::{AVOID_SINK_FOR, DISMISS_STRAGGLER_AFTER, RELIEVE_STRAGGLER_AFTER};
use crate::{Map, Set};

/// A node lags if it was late for most results of the latest sample. Chance makes a few nodes late for each result.
const RESULTS_IN_A_SAMPLE: u32 = 16;
/// The part of its capacity that a node loses by lagging in every sample between two judgements.
const MOST_LOSS: f64 = 0.4;
const LEAST_SPEED: f64 = 0.1;

#[derive(Debug, Default)]
pub(super) struct Laggards {
    /// How many results the present sample has, and for how many of them each node was late.
    results: u32,
    late: Map<NodeId, u32>,
    straggled: Map<NodeId, u32>,
    present: Set<NodeId>,
    /// When each of the present stragglers became one, or last lost indices.
    stragglers: Map<NodeId, Time>,
    sampled_at: Time,
    /// When each node last straggled, or was passed over. Resting hides the signs, so the rest must outlast them.
    held_up_at: Map<NodeId, Time>,
    has_lowered: bool,
    /// How many samples there have been since the last judgement, and in how many of them each node lagged.
    samples: u32,
    lagged: Map<NodeId, u32>,
    speeds: Map<NodeId, f64>,
}

impl Laggards {
    /// Takes in the nodes that were late for one result. Returns whether that completes a sample.
    pub fn add(&mut self, now: Time, late: &LateTakers) -> bool {
        late.stragglers.iter().for_each(|&node| *self.straggled.entry(node).or_default() += 1);
        late.all.iter().for_each(|&node| *self.late.entry(node).or_default() += 1);
        self.results = (self.results + 1) % RESULTS_IN_A_SAMPLE;
        if self.results > 0 {
            return false;
        }
        let usual = |counts: &mut Map<NodeId, u32>| {
            Set::from_iter(counts.drain().filter(|&(_, count)| 2 * count > RESULTS_IN_A_SAMPLE).map(|(node, _)| node))
        };
        self.present = usual(&mut self.late);
        (self.samples, self.sampled_at) = (self.samples + 1, now);
        self.present.iter().for_each(|&node| *self.lagged.entry(node).or_default() += 1);
        let since = |node| (node, self.stragglers.get(&node).copied().unwrap_or(now));
        self.stragglers = usual(&mut self.straggled).into_iter().map(since).collect();
        self.held_up_at.extend(self.stragglers.keys().map(|&node| (node, now)));
        true
    }

    /// Makers have been putting this node's stripes elsewhere. When it is tried again, it is with fewer indices.
    pub fn note_passed_over(&mut self, now: Time, node: NodeId, is_new: bool) {
        self.held_up_at.insert(node, now + AVOID_SINK_FOR);
        if is_new {
            lower(self.speeds.entry(node).or_insert(1.0), 1.0);
            self.has_lowered = true;
        }
    }

    pub fn rest(&mut self, now: Time, node: NodeId) {
        self.held_up_at.insert(node, now);
    }

    /// The results that one pause has held up are reported all at once, so a pause puts no node among these.
    pub fn lasting_stragglers(&self) -> impl Iterator<Item = NodeId> {
        let lasting = self.stragglers.iter().filter(|(_, since)| self.sampled_at - **since >= DISMISS_STRAGGLER_AFTER);
        lasting.map(|(&node, _)| node)
    }

    pub fn rest_ends_at(&self, node: NodeId) -> Option<Time> {
        self.held_up_at.get(&node).map(|&at| at + RELIEVE_STRAGGLER_AFTER)
    }

    /// Lowers the speeds of the stragglers that have not caught up in time. Returns whether any speed has been lowered since
    /// the last call.
    pub fn relieve_stragglers(&mut self) -> bool {
        let mut has_any = mem::take(&mut self.has_lowered);
        for (&node, since) in
            self.stragglers.iter_mut().filter(|(_, since)| self.sampled_at - **since >= RELIEVE_STRAGGLER_AFTER)
        {
            lower(self.speeds.entry(node).or_insert(1.0), 1.0);
            (*since, has_any) = (self.sampled_at, true);
        }
        has_any
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.present.contains(&node)
    }

    /// It is 1 for a node that keeps up.
    pub fn speed_of(&self, node: NodeId) -> f64 {
        self.speeds.get(&node).copied().unwrap_or(1.0)
    }

    pub fn judge(&mut self) {
        let samples = f64::from(mem::take(&mut self.samples));
        for (node, lagged) in self.lagged.drain() {
            lower(self.speeds.entry(node).or_insert(1.0), f64::from(lagged) / samples);
        }
    }
}

fn lower(speed: &mut f64, part_of_the_time: f64) {
    *speed = LEAST_SPEED.max(*speed * (1.0 - MOST_LOSS * part_of_the_time));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_lags_only_while_it_is_late_for_most_results() {
        let (mut laggards, nodes) = (Laggards::default(), [0, 1, 2, 3].map(NodeId::from_bits));
        (0..32).for_each(|nth| {
            _ = laggards.add(Time(0), &LateTakers { all: [nodes[0], nodes[1 + nth % 3]].into(), stragglers: [].into() })
        });
        assert_eq!(nodes.map(|node| laggards.contains(node)), [true, false, false, false]);
        (0..32).for_each(|_| _ = laggards.add(Time(0), &LateTakers::default()));
        laggards.judge();
        assert!(!laggards.contains(nodes[0]));
        assert_eq!(nodes.map(|node| laggards.speed_of(node)), [1.0 - MOST_LOSS / 2.0, 1.0, 1.0, 1.0]);
    }

    #[test]
    fn a_straggler_loses_indices_only_if_it_does_not_catch_up() {
        let (mut laggards, node) = (Laggards::default(), NodeId::from_bits(0));
        let late = LateTakers { all: [node].into(), stragglers: [node].into() };
        let is_relieved = [Time(0), Time(0) + RELIEVE_STRAGGLER_AFTER].map(|now| {
            (0..RESULTS_IN_A_SAMPLE).for_each(|_| _ = laggards.add(now, &late));
            laggards.relieve_stragglers()
        });
        assert!(laggards.rest_ends_at(node) > Some(laggards.sampled_at));
        assert_eq!((is_relieved, laggards.speed_of(node)), ([false, true], 1.0 - MOST_LOSS));
    }
}
