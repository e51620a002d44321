//! What the failed reads of this process's tasks have shown about network partitions: which nodes cannot reach which
//! holders, and for how long.
//!
//! Such a partition may be invisible to this process, which can often reach both sides. Its clock belongs to the pair of
//! nodes, so tasks that have not had a turn to miss are blocked together with those that have.

use std::mem;
use std::time::Duration;

use crate::owner::outage::Outage;
use crate::protocol::ids::{Endpoint, NodeId, RecordId};
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct Partitions {
    /// By the reader's node, and the holder that it cannot reach.
    pairs: Map<NodeId, Map<Endpoint, Partition>>,
    /// The outage of each task that has lately missed an input, by the task's serial.
    task_outages: Map<u64, Outage>,
    /// The borrowed inputs whose owners have been asked where they are, because they seemed to lie beyond a partition.
    located_inputs: Set<RecordId>,
}

#[derive(Debug, Default)]
struct Partition {
    outage: Outage,
    was_overdue_at_last_tick: bool,
}

impl Partitions {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }

    /// The reader's node has missed a record, because it has heard nothing from the holder for `silent_for`.
    pub fn add_miss(&mut self, now: Time, reader: NodeId, holder: Endpoint, record: RecordId, silent_for: Duration) {
        let outage = &mut self.pairs.entry(reader).or_default().entry(holder).or_default().outage;
        outage.add_miss(now, record, silent_for);
        // Unlike a record, a holder was good whenever the reader's node last heard from it.
        outage.was_good_at(now.earlier_by(silent_for));
    }

    /// Whether the partition has outlasted `LOSS_DEADLINE`, and has just caused a miss. Nobody announces that it has
    /// healed.
    pub fn is_overdue(&self, now: Time, reader: NodeId, holder: Endpoint) -> bool {
        self.pairs.get(&reader).and_then(|it| it.get(&holder)).is_some_and(|partition| partition.outage.is_overdue(now))
    }

    /// The holders from which each of these readers is cut off by an overdue partition. There are none for no readers.
    pub fn holders_beyond(&self, now: Time, mut readers: impl Iterator<Item = NodeId>) -> Set<Endpoint> {
        let missed = readers.next().and_then(|first| self.pairs.get(&first)).into_iter().flatten();
        let mut beyond = Vec::from_iter(missed.filter(|(_, it)| it.outage.is_overdue(now)).map(|(&holder, _)| holder));
        while !beyond.is_empty()
            && let Some(reader) = readers.next()
        {
            beyond.retain(|&holder| self.is_overdue(now, reader, holder));
        }
        Set::from_iter(beyond)
    }

    pub fn end_outage_of_task(&mut self, serial: u64) {
        self.task_outages.remove(&serial);
    }

    pub fn outage_of_task(&mut self, serial: u64) -> &mut Outage {
        self.task_outages.entry(serial).or_default()
    }

    /// Returns whether the input's owner has yet to be asked where the input is, and counts it as asked.
    pub fn should_ask_owner_to_locate(&mut self, input: RecordId) -> bool {
        self.located_inputs.insert(input)
    }

    /// Returns whether any partition has become overdue, or has ceased to be.
    pub fn tick(&mut self, now: Time) -> bool {
        let mut has_changed = false;
        self.pairs.retain(|_, by_holder| {
            by_holder.retain(|_, partition| {
                let is_overdue = partition.outage.is_overdue(now);
                has_changed |= mem::replace(&mut partition.was_overdue_at_last_tick, is_overdue) != is_overdue;
                partition.outage.is_current(now)
            });
            !by_holder.is_empty()
        });
        if self.pairs.is_empty() {
            self.located_inputs = Set::default();
        }
        self.task_outages.retain(|_, outage| outage.is_current(now));
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::OwnerId;
    use crate::protocol::timing::LOSS_DEADLINE;

    const DEADLINE: u64 = LOSS_DEADLINE.as_secs();

    /// The clock starts late enough that any outage can be dated back.
    fn at(second: u64) -> Time {
        Time(0) + Duration::from_secs(1000 + second)
    }

    #[test]
    fn a_partition_is_overdue_only_while_its_holder_stays_silent_and_readers_keep_missing() {
        let (reader, holder) = (NodeId::from_bits(1), Endpoint::Node(NodeId::from_bits(2)));
        let record = RecordId { owner: OwnerId::worker(reader, 1), serial: 1, item: 0 };
        let mut partitions = Partitions::default();
        for second in 0..100 {
            partitions.add_miss(at(second), reader, holder, record, Duration::from_secs(second % 10));
            assert!(!partitions.tick(at(second)));
        }
        for second in 100..=100 + DEADLINE {
            partitions.add_miss(at(second), reader, holder, record, Duration::from_secs(second - 100));
            assert_eq!(partitions.tick(at(second)), second == 100 + DEADLINE);
        }
        assert!(partitions.is_overdue(at(100 + DEADLINE), reader, holder));
        let beyond =
            |readers: &[NodeId]| Vec::from_iter(partitions.holders_beyond(at(100 + DEADLINE), readers.iter().copied()));
        assert_eq!([beyond(&[reader]), beyond(&[reader, NodeId::from_bits(3)])], [vec![holder], vec![]]);
        assert!(partitions.tick(at(105 + DEADLINE)));
        assert!(!partitions.is_overdue(at(105 + DEADLINE), reader, holder));
        partitions.tick(at(200));
        assert!(partitions.is_empty());
    }
}
