//! Compares the nodes that ran one function.
//!
//! A node is slow if its attempts typically took much longer than the others', beyond what larger inputs explain, and by too much
//! for chance. Times are compared by their logarithms, so one long task does not make its node slow.

use serde::{Deserialize, Serialize};

use super::SlowNode;
use super::histogram::{BUCKETS_PER_DOUBLING, bucket_of};
use crate::protocol::ids::NodeId;

const MOST_NODES: usize = 4096;
const LEAST_SLOWDOWN: f64 = 1.7;
/// The worst of a thousand equal nodes is about three standard errors from the rest, and run times have long tails.
const LEAST_STANDARD_ERRORS: f64 = 5.0;
const LEAST_ATTEMPTS_HERE: u64 = 2;
const LEAST_ATTEMPTS_ELSEWHERE: u64 = 4;
/// Inputs below this size are taken to explain no time.
const LEAST_INPUT_BYTES: u64 = 16 << 10;

/// The nodes are in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct NodeSpeeds(Vec<(NodeId, Sums)>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Sums {
    attempts: u64,
    running_us: u64,
    log_time: u64,
    log_time_squared: u64,
    log_input: u64,
}

impl Sums {
    #[inline]
    fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            attempts: with(self.attempts, other.attempts),
            running_us: with(self.running_us, other.running_us),
            log_time: with(self.log_time, other.log_time),
            log_time_squared: with(self.log_time_squared, other.log_time_squared),
            log_input: with(self.log_input, other.log_input),
        }
    }

    fn mean(self, sum: u64) -> f64 {
        sum as f64 / self.attempts as f64
    }

    fn variance(self) -> f64 {
        (self.mean(self.log_time_squared) - self.mean(self.log_time).powi(2)).max(0.0)
    }

    /// Returns how many times as long this node took as the others, if that makes it slow.
    fn slowdown(self, others: Self) -> Option<f64> {
        let explained = (self.mean(self.log_input) - others.mean(others.log_input)).max(0.0);
        let excess = self.mean(self.log_time) - others.mean(others.log_time) - explained;
        let variance = self.variance().max(others.variance());
        let standard_error = (variance / self.attempts as f64 + variance / others.attempts as f64).sqrt();
        let is_sure = self.attempts >= LEAST_ATTEMPTS_HERE
            && others.attempts >= LEAST_ATTEMPTS_ELSEWHERE
            && excess >= LEAST_STANDARD_ERRORS * standard_error;
        is_sure.then(|| (excess / BUCKETS_PER_DOUBLING as f64).exp2()).filter(|&slowdown| slowdown >= LEAST_SLOWDOWN)
    }
}

impl NodeSpeeds {
    #[inline]
    pub fn add(&mut self, node: NodeId, running_us: u64, input_bytes: u64) {
        let (log_time, log_input) = (bucket_of(running_us), bucket_of(input_bytes.max(LEAST_INPUT_BYTES)));
        self.add_sums(node, Sums { attempts: 1, running_us, log_time, log_time_squared: log_time.pow(2), log_input });
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&(node, sums)| self.add_sums(node, sums));
    }

    #[inline]
    fn add_sums(&mut self, node: NodeId, sums: Sums) {
        match self.0.binary_search_by_key(&node, |(node, _)| *node) {
            Ok(place) => self.0[place].1 = self.0[place].1.combine(sums, u64::wrapping_add),
            Err(place) if self.0.len() < MOST_NODES => self.0.insert(place, (node, sums)),
            Err(_) => {}
        }
    }

    /// Returns the slow node that cost the most time.
    pub fn slowest(&self, name_of: impl Fn(NodeId) -> String) -> Option<SlowNode> {
        let all = self.0.iter().fold(Sums::default(), |all, (_, sums)| all.combine(*sums, u64::wrapping_add));
        let slow = self.0.iter().filter_map(|&(node, sums)| {
            let slowdown = sums.slowdown(all.combine(sums, u64::wrapping_sub))?;
            let excess_us = (sums.running_us as f64 * (1.0 - 1.0 / slowdown)) as u64;
            Some((excess_us, node, sums.attempts, (slowdown * 100.0) as u64))
        });
        let (excess_us, node, attempts, time_percent) = slow.clone().max()?;
        let other_slow_nodes = slow.count() as u64 - 1;
        Some(SlowNode { node: name_of(node), attempts, time_percent, excess_us, other_slow_nodes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives each task to the node that is free first. `task` is told the node, and returns the time and the input.
    fn slowest_of(nodes: u64, tasks: usize, mut task: impl FnMut(u64) -> (f64, u64)) -> Option<SlowNode> {
        let (mut speeds, mut free_at) = (NodeSpeeds::default(), Vec::from_iter((1..=nodes).map(|node| (0, node))));
        for _ in 0..tasks {
            let (at, node) = free_at.iter_mut().min().unwrap();
            let (seconds, input_bytes) = task(*node);
            *at += (seconds * 1e6) as u64;
            speeds.add(NodeId::from_bits(*node), (seconds * 1e6) as u64, input_bytes);
        }
        speeds.slowest(|node| node.to_string())
    }

    #[test]
    fn equal_nodes_are_not_blamed_for_uneven_tasks() {
        for (seed, (nodes, tasks)) in (0..60).zip([(4, 40), (50, 200), (400, 2000)].into_iter().cycle()) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let shapes: [fn(f64) -> f64; 3] = [|it| 1.0 + it, |it| -it.ln(), |it| it.powf(-0.7)];
            for shape in shapes {
                assert_eq!(slowest_of(nodes, tasks, |_| (shape(rng.f64()), 0)), None, "seed {seed}");
            }
        }
    }

    #[test]
    fn a_slow_node_is_named_unless_its_inputs_were_as_much_larger() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (nodes, tasks) in [(2, 20), (4, 40), (400, 2000)] {
            let factor = |node| if node == 2 { 3 } else { 1 };
            let mut time = |node| factor(node) as f64 * (1.0 + rng.f64() / 2.0);
            let slow = slowest_of(nodes, tasks, |node| (time(node), 1 << 20)).unwrap();
            assert!(slow.node == NodeId::from_bits(2).to_string() && slow.time_percent.abs_diff(300) < 70, "{slow:?}");
            assert_eq!(slowest_of(nodes, tasks, |node| (time(node), factor(node) << 20)), None);
        }
    }
}
