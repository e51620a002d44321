//! Checks that no bundle of a placement group can be used on two nodes at once, and that none outlasts its group.
//!
//! Each node's own invariants check that it gives nothing to two bundles.

use std::time::Duration;

use treadle_core::Map;
use treadle_core::protocol::ids::{NodeId, RecordId};
use treadle_core::protocol::resources::Resources;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::PROMISED_LIMIT;

use super::losses::Reader;
use super::reachability::Period;
use super::tasks::Task;
use super::{End, HEALING_TIME, Oracle};

#[derive(Debug, Default)]
pub(super) struct Groups {
    removed_at: Map<RecordId, Time>,
    /// The bundles that each node had at its last poll, with the time until which it would start tasks in them.
    bundles: Map<NodeId, Map<(RecordId, u32), Time>>,
}

impl Oracle {
    pub fn group_removed(&mut self, group: RecordId) {
        self.groups.removed_at.insert(group, self.now);
    }

    pub fn resources_in_group(&self, task: RecordId) -> Option<Resources> {
        Some(self.tasks.get(&task)?.template.resources.clone()).filter(|it| it.bundle.is_some())
    }

    /// Takes in the bundles that a node has now, each with how much longer it may be used.
    pub fn check_bundles(&mut self, node: NodeId, bundles: impl Iterator<Item = ((RecordId, u32), Duration)>) {
        let bundles = Map::from_iter(bundles.map(|(bundle, left)| (bundle, self.now + left)));
        for (bundle, &until) in &bundles {
            let mut others = self.groups.bundles.iter().filter(|(it, _)| **it != node && self.is_alive((**it).into()));
            let other = others.find(|(_, theirs)| theirs.get(bundle).is_some_and(|&it| it.min(until) > self.now));
            assert!(other.is_none(), "a bundle is reserved twice: {bundle:?}, on {node:?} and {other:?}");
            let removed_for = self.groups.removed_at.get(&bundle.0).map(|&at| self.now - at).unwrap_or_default();
            let is_overdue = removed_for.min(self.time_since_faults_ended()) > HEALING_TIME + PROMISED_LIMIT;
            assert!(!is_overdue, "a bundle outlasted its group: {bundle:?}, on {node:?}");
        }
        self.groups.bundles.insert(node, bundles);
    }

    /// Whether the task is in this group, and the task's owner has lately been unable to reach the group's creator.
    pub(super) fn awaited_silent_group(&self, id: RecordId, group: RecordId) -> bool {
        let period = Period::leading_to(self.now);
        let (reader, node) = (Reader::Process(id.owner), group.owner.home);
        let died_at = self.lives[&group.owner.into()].ended.filter(|&(_, end)| end != End::Requested).map(|it| it.0);
        // Only its node can report a worker's death. A dead creator is merely silent while that node is.
        let is_death_unheard = |time| {
            let is_cut_off = |endpoint| self.obstructed(endpoint, node.into(), time);
            died_at.is_some_and(|at| at <= time)
                && !self.death_is_known(node)
                && self.endpoints_reading(reader, period, time).into_iter().any(is_cut_off)
        };
        self.tasks[&id].template.resources.group() == Some(group)
            && (self.moments(period).any(is_death_unheard)
                || self.justify_loss(reader, group.object(0), period).is_some())
    }

    pub(super) fn lost_its_group(&self, task: &Task) -> bool {
        let is_over =
            |group: RecordId| self.groups.removed_at.contains_key(&group) || !self.is_alive(group.owner.into());
        task.template.resources.group().is_some_and(is_over)
    }
}
