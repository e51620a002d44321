//! Deals the indices of a stage out to nodes, so that each node gets bytes in proportion to its capacity.
//!
//! An index keeps its node unless that node has clearly too much, because the readers of an index that has moved must read
//! from two places. Neighbouring indices stay together, because each stripe costs a message for every result.

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::striping::Striping;

/// A node keeps its indices until it has this many times its due.
const TOLERANCE: f64 = 1.15;
/// However little a node gives up, this many others may share it.
const LEAST_TAKERS: usize = 4;

/// A node that takes stripes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sink {
    pub node: NodeId,
    /// Only the ratios between capacities matter. None is zero.
    pub capacity: f64,
}

/// Returns a striping over `sinks` that differs as little as it can from `old`, which may be empty. `sizes` has the expected
/// size of each piece of a result. Less than `least_move` of a result is not worth a stripe of its own.
pub(super) fn balance(old: &Striping, sizes: &[f64], sinks: &[Sink], least_move: f64) -> Striping {
    let mut deal = Deal::new(old, sizes, sinks);
    deal.take_back_excess(least_move);
    deal.place_hot_indices();
    deal.place_the_rest(if old.is_empty() { 0.0 } else { least_move });
    Striping::of_stage(deal.sink_of.iter().map(|sink| sinks[sink.expect("every index has been placed")].node))
}

struct Deal {
    sizes: Vec<f64>,
    /// An index of this size is placed by itself.
    hot_from: f64,
    sink_of: Vec<Option<usize>>,
    due: Vec<f64>,
    /// How much each sink lacks of its due. It is negative for one that has too much.
    lack: Vec<f64>,
}

impl Deal {
    fn new(old: &Striping, sizes: &[f64], sinks: &[Sink]) -> Self {
        let capacity: f64 = sinks.iter().map(|sink| sink.capacity).sum();
        let hot_from = 2.0 * sizes.iter().sum::<f64>() / sizes.len() as f64;
        let largest_share = sinks.iter().map(|sink| sink.capacity / capacity).fold(0.0, f64::max);
        // No index can be split, so what it has beyond one node's due must not raise the others' dues.
        let mut sizes = sizes.to_vec();
        let most = (largest_share * sizes.iter().sum::<f64>()).max(hot_from);
        sizes.iter_mut().for_each(|size| *size = size.min(most));
        let total: f64 = sizes.iter().sum();
        let due: Vec<f64> = sinks.iter().map(|sink| total * sink.capacity / capacity).collect();
        let mut deal = Self { sink_of: vec![None; sizes.len()], lack: due.clone(), sizes, hot_from, due };
        let positions: Map<NodeId, usize> = sinks.iter().enumerate().map(|(nth, sink)| (sink.node, nth)).collect();
        for (stripe, node) in (0..).zip(old.nodes()) {
            if let Some(&sink) = positions.get(&node) {
                old.indices_of(stripe, deal.sizes.len() as u32).for_each(|index| deal.give(index as usize, sink));
            }
        }
        deal
    }

    fn give(&mut self, index: usize, sink: usize) {
        self.sink_of[index] = Some(sink);
        self.lack[sink] -= self.sizes[index];
    }

    fn unplaced(&self) -> Vec<usize> {
        (0..self.sizes.len()).filter(|&index| self.sink_of[index].is_none()).collect()
    }

    fn take_back_excess(&mut self, least_move: f64) {
        let has_excess = |(due, lack): (&f64, &f64)| -lack > least_move.max(due * (TOLERANCE - 1.0));
        let has_excess: Vec<bool> = self.due.iter().zip(&self.lack).map(has_excess).collect();
        for is_hot in [false, true] {
            for (sink, &size) in self.sink_of.iter_mut().zip(&self.sizes).rev() {
                let least_excess = if is_hot { size * 0.75 } else { size * 0.5 };
                let is_excess = |sink: &mut usize| has_excess[*sink] && -self.lack[*sink] > least_excess;
                if let Some(sink) = sink.take_if(|sink| (size >= self.hot_from) == is_hot && is_excess(sink)) {
                    self.lack[sink] += size;
                }
            }
        }
    }

    /// Gives each hot index, the largest first, to the sink that lacks most.
    fn place_hot_indices(&mut self) {
        let mut hot = self.unplaced();
        hot.retain(|&index| self.sizes[index] >= self.hot_from);
        hot.sort_by(|&one, &other| self.sizes[other].total_cmp(&self.sizes[one]));
        for index in hot {
            let neediest =
                (0..self.lack.len()).rev().max_by(|&one, &other| self.lack[one].total_cmp(&self.lack[other]));
            let neediest = neediest.expect("there is a sink");
            // One that is small beside a node's due hardly unbalances it, and need not cut its neighbours' stripe in two.
            if self.sizes[index] > self.due[neediest] * (TOLERANCE - 1.0) {
                self.give(index, neediest);
            }
        }
    }

    /// Cuts the unplaced indices into one run for each sink that lacks something, in proportion to what it lacks.
    fn place_the_rest(&mut self, least_move: f64) {
        let indices = self.unplaced();
        let total: f64 = indices.iter().map(|&index| self.sizes[index]).sum();
        let mut takers: Vec<usize> = (0..self.lack.len()).collect();
        takers.sort_by(|&one, &other| self.lack[other].total_cmp(&self.lack[one]));
        // Takers beyond those that can each have `least_move` are used only to keep the others within the tolerance.
        let (worthwhile, mut count, mut room) = (LEAST_TAKERS.max((total / least_move) as usize), 0, 0.0);
        while let Some(&sink) = takers.get(count).filter(|&&it| count == 0 || self.lack[it] > 0.0)
            && (count < worthwhile || room < total)
        {
            (count, room) = (count + 1, room + self.lack[sink] + self.due[sink] * (TOLERANCE - 1.0));
        }
        takers.truncate(count);
        takers.sort_unstable();
        let all_lack: f64 = takers.iter().map(|&sink| self.lack[sink]).sum();
        let quotas: Vec<f64> = takers.iter().map(|&sink| total * self.lack[sink] / all_lack).collect();
        let (mut turn, mut left) = (0, quotas[0]);
        for index in indices {
            while left < self.sizes[index] / 2.0 && turn + 1 < count {
                (turn, left) = (turn + 1, left + quotas[turn + 1]);
            }
            left -= self.sizes[index];
            self.give(index, takers[turn]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECES: u32 = 2000;

    fn sinks(capacities: impl IntoIterator<Item = f64>) -> Vec<Sink> {
        (0..).zip(capacities).map(|(nth, capacity)| Sink { node: NodeId::from_bits(nth), capacity }).collect()
    }

    fn node_at(striping: &Striping, index: u32) -> usize {
        striping.node_of(striping.stripe_of(index)).unwrap().bits() as usize
    }

    fn loads(striping: &Striping, sizes: &[f64]) -> Map<usize, f64> {
        let mut loads = Map::default();
        (0..PIECES).for_each(|index| *loads.entry(node_at(striping, index)).or_default() += sizes[index as usize]);
        loads
    }

    fn moved(old: &Striping, new: &Striping) -> usize {
        (0..PIECES).filter(|&index| node_at(old, index) != node_at(new, index)).count()
    }

    #[test]
    fn no_node_gets_much_more_than_its_due_or_than_one_hot_index() {
        let sizes: Vec<f64> = (0..PIECES).map(|index| if index % 400 < 2 { 20.0 } else { 1.0 }).collect();
        for nodes in [2, 10, 100, 400, 1000, 3000] {
            let striping = balance(&Striping::default(), &sizes, &sinks(vec![1.0; nodes]), 16.0);
            let due = sizes.iter().sum::<f64>() / nodes as f64;
            assert!(loads(&striping, &sizes).values().all(|&it| it <= due * 1.1 + 1.0 || it == 20.0), "{nodes}");
            assert!(striping.stripes().len() <= nodes + 20);
            assert_eq!(balance(&striping, &sizes, &sinks(vec![1.0; nodes]), 16.0), striping);
        }
    }

    #[test]
    fn only_what_a_slow_lost_or_new_node_makes_necessary_is_moved() {
        let sizes = [1.0; PIECES as usize];
        let old = balance(&Striping::default(), &sizes, &sinks([1.0; 10]), 16.0);
        let after = |sinks: &[Sink]| balance(&old, &sizes, sinks, 16.0);

        let with_slow = after(&sinks([0.5].into_iter().chain([1.0; 9])));
        assert_eq!((moved(&old, &with_slow), loads(&with_slow, &sizes)[&0]), (95, 105.0));
        let without_first = after(&sinks([1.0; 10])[1..]);
        assert!(moved(&old, &without_first) == 200 && loads(&without_first, &sizes).values().all(|&it| it < 224.0));
        let doubled = after(&sinks([1.0; 20]));
        assert!(moved(&old, &doubled) == 1000 && loads(&doubled, &sizes).values().all(|&it| it == 100.0));
    }
}
