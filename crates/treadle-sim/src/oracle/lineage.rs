//! Records which tasks were cut from the lineage, and checks the two conditions of that exception: a budget was exceeded, and
//! the results were given a further copy first.

use treadle_core::Set;
use treadle_core::protocol::ids::{NodeId, ObjectId, OwnerId, RecordId};

use super::Oracle;
use super::replicas::REPAIR_TIME;

impl Oracle {
    /// Call this just after the stores have been inspected. `store_budget` is `None` if the process's memory is so small that
    /// any lineage may exceed it. `held` lists the objects that the process's program has refs to.
    pub fn lineage_was_cut(
        &mut self,
        process: OwnerId,
        tasks: &[RecordId],
        store_budget: Option<u64>,
        held: impl Iterator<Item = ObjectId>,
    ) {
        let ever_stored: u64 = self.records.values().map(|record| record.stored_bytes).sum();
        assert!(store_budget.is_none_or(|it| ever_stored > it), "lineage was cut within its budgets: by {process:?}");
        for object in held.filter(|it| it.record.owner == process && tasks.contains(&it.record.task())) {
            assert!(!self.lacks_a_further_copy(object), "lineage was cut before its result was copied: {object:?}");
        }
        self.stats.tasks_cut += tasks.len() as u64;
        self.cut_from_lineage.extend(tasks);
    }

    /// A recent fault may have hidden the only machine that had room, or destroyed the copy.
    fn lacks_a_further_copy(&self, object: ObjectId) -> bool {
        let is_calm = self.stats.faults == 0 || self.time_since_faults_ended() > REPAIR_TIME;
        let holders = Vec::from_iter(self.replicas(object, self.now).into_iter().flatten().map(|it| it.node));
        let Some(&first) = holders.first().filter(|_| is_calm && !self.was_ever_damaged(object)) else { return false };
        let others = Vec::from_iter(self.nodes_with_room(first.into(), self.now).filter(|it| !holders.contains(it)));
        let machines = Set::from_iter(self.nodes().map(NodeId::machine));
        let is_apart = |node: &NodeId| machines.len() == 1 || holders.iter().all(|it| it.machine() != node.machine());
        holders.len() <= 1 + usize::from(self.wants_second_copy(object)) && others.iter().any(is_apart)
    }

    pub(super) fn was_cut(&self, record: RecordId) -> bool {
        self.cut_from_lineage.contains(&record.task())
    }
}
