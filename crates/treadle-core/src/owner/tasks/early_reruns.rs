//! Whether a result may be computed again while its holders are only suspect.
//!
//! Its task must be idempotent. That is not enough, since a rerun also makes its freed inputs again, with no further wait.

use super::Tasks;
use super::state::table::Task;
use crate::owner::objects::Objects;
use crate::protocol::ids::{ObjectId, RecordId};

impl Tasks {
    /// Call this as the task enters the lineage, so that no fault has to walk the lineage of a whole shuffle.
    #[inline]
    pub(super) fn note_effects_behind(&mut self, objects: &Objects, id: RecordId) {
        let task = &self.table[id];
        if !task.template.is_idempotent {
            self.has_lineage_with_effects = true;
        } else if self.has_lineage_with_effects {
            let has_effects = |maker: &Task| !maker.template.is_idempotent || maker.rests_on_effects;
            let rests_on_effects = self
                .inputs(task)
                .any(|it| !objects[it.record].is_in_memory() && self.get(it.record.task()).is_some_and(has_effects));
            self.table[id].rests_on_effects = rests_on_effects;
        }
    }

    pub fn allows_early_rerun(&self, objects: &Objects, id: RecordId) -> bool {
        let is_kept = |it: ObjectId| {
            objects.get(it.record).is_some_and(|kept| !kept.is_freed() && !kept.has_trimmed(it.span().indices()))
        };
        let repeats_no_effect = || match (self.get(id.task()), self.inherited.get(id)) {
            (Some(task), _) => !task.rests_on_effects || self.inputs(task).all(is_kept),
            // Only a worker knows which of its own results it has freed.
            (None, Some((task, _))) => task.inputs.iter().all(|it| self.inherited.get(it.record).is_none()),
            (None, None) => false,
        };
        self.allows_speculation(id) && (!self.has_lineage_with_effects || repeats_no_effect())
    }
}
