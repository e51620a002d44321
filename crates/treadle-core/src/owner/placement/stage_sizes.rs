//! What a stage's results have shown of their sizes, and of how fast each machine makes them.

use std::time::Duration;

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::striping::ResultShape;
use crate::protocol::time::Time;

/// An index is hot if its piece is large in one result of this many. Chance alone makes a few pieces of each result large.
const HOT_IN_ONE_OF: u64 = 3;
/// A machine's speed is judged once an average machine would have made this many results for each CPU in the same time.
const RESULTS_TO_JUDGE_BY: f64 = 4.0;
/// A fast machine also keeps more first replicas, so its disk limits how many more stripes it should get.
const SPEEDS: (f64, f64) = (0.2, 1.2);

#[derive(Debug, Default)]
pub(super) struct StageSizes {
    results: u64,
    bytes: u64,
    /// For each index, the number of results in which its piece was large, and the size of those pieces together.
    large: Map<u32, (u64, u64)>,
}

impl StageSizes {
    pub fn add(&mut self, shape: &ResultShape) {
        (self.results, self.bytes) = (self.results + 1, self.bytes.saturating_add(shape.bytes));
        for &(index, size) in shape.large_pieces.iter().filter(|(index, _)| *index < shape.pieces) {
            let (count, bytes) = self.large.entry(index).or_default();
            (*count, *bytes) = (*count + 1, bytes.saturating_add(size));
        }
    }

    pub fn results(&self) -> usize {
        self.results as usize
    }

    pub fn mean_result_bytes(&self) -> Option<u64> {
        self.bytes.checked_div(self.results)
    }

    /// The mean size of an index's pieces, if the index is hot.
    pub fn hot_piece_bytes(&self, index: u32) -> Option<u64> {
        let &(count, bytes) = self.large.get(&index)?;
        (count > 1 && count * HOT_IN_ONE_OF >= self.results).then(|| bytes / self.results)
    }

    /// The expected size of each piece of a result. The first results of sorted data have all their bytes in a few pieces, and
    /// the later ones in others. So no piece is expected to have less than half of the mean.
    pub fn expected_pieces(&self, pieces: u32) -> Vec<f64> {
        let result = self.mean_result_bytes().unwrap_or(0).max(1) as f64;
        let hot: f64 = self.large.keys().filter_map(|&index| self.hot_piece_bytes(index)).map(|it| it as f64).sum();
        let usual = (result - hot).max(result / 2.0) / f64::from(pieces);
        (0..pieces).map(|index| self.hot_piece_bytes(index).map_or(usual, |bytes| usual.max(bytes as f64))).collect()
    }
}

/// Judges machines by the rate at which they make a stage's results. A machine that is slow, or is busy with stripes or
/// with other jobs, makes fewer. Its stripes are balanced when its share of them equals its share of the results.
#[derive(Debug, Default)]
pub(super) struct Speeds {
    by_machine: Map<u32, f64>,
    efforts: Map<NodeId, Effort>,
}

#[derive(Debug, Default)]
struct Effort {
    tasks: usize,
    /// For how long the node has had tasks, up to `counted_at`, and how many results it has made in that time.
    busy: Duration,
    counted_at: Time,
    results: u32,
}

impl Effort {
    fn count_up_to(&mut self, now: Time) -> &mut Self {
        self.busy += if self.tasks > 0 { now - self.counted_at } else { Duration::ZERO };
        self.counted_at = now;
        self
    }
}

impl Speeds {
    /// The speed of a node's machine, where an average machine has 1.
    pub fn of(&self, node: NodeId) -> f64 {
        self.by_machine.get(&node.machine()).copied().unwrap_or(1.0)
    }

    pub fn add_task(&mut self, now: Time, node: NodeId) {
        self.efforts.entry(node).or_default().count_up_to(now).tasks += 1;
    }

    pub fn remove_task(&mut self, now: Time, node: NodeId) {
        self.efforts.get_mut(&node).expect("the task was added").count_up_to(now).tasks -= 1;
    }

    pub fn add_result(&mut self, node: NodeId) {
        self.efforts.entry(node).or_default().results += 1;
    }

    /// Moves the speed of each machine that has worked for long enough half of the way to what it has shown.
    pub fn judge(&mut self, now: Time, cpus_of: impl Fn(NodeId) -> f64) {
        // Each machine's results, and its CPU seconds and CPUs.
        let mut machines = Map::<u32, [f64; 3]>::default();
        for (&node, effort) in &mut self.efforts {
            let [results, seconds, cpus] = machines.entry(node.machine()).or_default();
            *seconds += effort.count_up_to(now).busy.as_secs_f64() * cpus_of(node);
            (*results, *cpus) = (*results + f64::from(effort.results), *cpus + cpus_of(node));
        }
        let mean_rate = |machines: &Map<u32, [f64; 3]>| {
            machines.values().map(|it| it[0]).sum::<f64>() / machines.values().map(|it| it[1]).sum::<f64>()
        };
        let rate = mean_rate(&machines);
        machines.retain(|_, &mut [_, seconds, cpus]| seconds * rate > RESULTS_TO_JUDGE_BY * cpus);
        let rate = mean_rate(&machines);
        for (&machine, [results, seconds, _]) in machines.iter().filter(|_| rate > 0.0) {
            let speed = self.by_machine.entry(machine).or_insert(1.0);
            *speed = speed.midpoint(results / seconds / rate).clamp(SPEEDS.0, SPEEDS.1);
        }
        for (_, effort) in self.efforts.iter_mut().filter(|(node, _)| machines.contains_key(&node.machine())) {
            (effort.busy, effort.results) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_is_hot_only_if_it_is_large_in_many_results() {
        let mut sizes = StageSizes::default();
        for nth in 0..8 {
            sizes.add(&ResultShape { pieces: 100, bytes: 1200, large_pieces: [(50, 200), (nth, 60)].into() });
        }
        let expected = sizes.expected_pieces(100);
        assert_eq!([expected[0], expected[50], expected[99]], [10.0, 200.0, 10.0]);
    }

    #[test]
    fn a_machine_that_makes_few_results_is_slow_but_one_that_has_had_no_time_is_not() {
        let (mut speeds, nodes) = (Speeds::default(), [0, 1, 2, 3].map(|machine| NodeId::new(machine, 0)));
        let after = |seconds| Time(0) + Duration::from_secs(seconds);
        for (node, since, results) in [(0, 0, 11), (1, 0, 11), (2, 0, 2), (3, 9, 0)] {
            speeds.add_task(after(since), nodes[node]);
            (0..results).for_each(|_| speeds.add_result(nodes[node]));
        }
        speeds.judge(after(10), |_| 1.0);
        assert_eq!(nodes.map(|node| speeds.of(node)), [1.1875, 1.1875, 0.625, 1.0]);
    }
}
