//! Keeps the reruns of many past stages from filling the disks together.
//!
//! A *gathering* rerun needs many freed inputs at once, so none of those can be freed again until all have been made. If the
//! inputs of every such rerun were made side by side, the disks could be full before any had all of its own. So they take
//! turns, within a budget, and one always may run. What an admitted rerun needs, at any depth, is never held back. It may also
//! need a result that only its code names, so whenever nothing has been made for a while, one more is admitted.

use std::collections::VecDeque;

use super::Tasks;
use crate::Map;
use crate::Set;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::ids::{InputListId, RecordId};
use crate::protocol::time::Time;
use crate::protocol::timing::LEAST_PATIENCE_WITH_RERUNS;

const GATHERS_FROM_INPUTS: usize = 4;

#[derive(Debug, Default)]
pub(super) struct RerunPacing {
    /// The input lists that are being made again, each with the bytes that this takes and with its unfinished readers.
    admitted: Map<InputListId, (u64, Set<RecordId>)>,
    admitted_bytes: u64,
    /// What the admitted reruns need, and the lists that have been entered in that. Both are kept until none is left.
    needed: Set<RecordId>,
    needed_lists: Set<InputListId>,
    /// The lists that wait, oldest first, and the results that wait for each.
    queue: VecDeque<InputListId>,
    waiting: Map<InputListId, Set<RecordId>>,
    stalls_at: Time,
}

impl RerunPacing {
    pub fn has_waiting(&self) -> bool {
        !self.queue.is_empty()
    }

    fn has_room_for(&self, ctx: &Context, bytes: u64) -> bool {
        self.admitted.is_empty()
            || self.admitted_bytes + bytes <= ctx.lineage_store_budget()
            || ctx.now() >= self.stalls_at
    }
}

impl Tasks {
    /// Returns the bytes that must be stored before a rerun with these inputs can start, if it is a gathering one.
    fn bytes_to_gather(&self, objects: &Objects, list: InputListId) -> Option<u64> {
        let is_missing = |id: &&RecordId| {
            objects.get(**id).is_some_and(|it| it.is_freed() || it.has_trimmed_any())
                && !self.pacing.needed.contains(id)
        };
        let makers = self.input_lists.records(list).iter().filter(is_missing).filter_map(|id| self.table.get(*id));
        let sizes = Vec::from_iter(
            makers.map(|it| (u64::from(it.result_kib) << 10) * (1 + u64::from(it.template.second_copy))),
        );
        (sizes.len() >= GATHERS_FROM_INPUTS).then(|| sizes.iter().sum())
    }

    /// Returns whether this record's task may be run again now, and the caller must then do so. Otherwise the record is
    /// examined again when its turn has come.
    pub fn take_turn_to_rerun(&mut self, ctx: &Context, objects: &mut Objects, record: RecordId) -> bool {
        let finished = self.table.get(record.task()).filter(|task| !task.is_unfinished());
        let Some(list) = finished.and_then(|task| task.input_list()) else { return true };
        if !self.pacing.needed.contains(&record) && !self.pacing.needed_lists.contains(&list) {
            if let Some(waiting) = self.pacing.waiting.get_mut(&list) {
                waiting.insert(record);
                return false;
            }
            let Some(bytes) = self.bytes_to_gather(objects, list) else { return true };
            if !self.pacing.has_room_for(ctx, bytes) {
                self.pacing.queue.push_back(list);
                self.pacing.waiting.insert(list, Set::from_iter([record]));
                return false;
            }
            self.pacing.admitted.insert(list, (bytes, Set::default()));
            self.pacing.admitted_bytes += bytes;
            self.pacing.stalls_at = self.pacing.stalls_at.max(ctx.now() + LEAST_PATIENCE_WITH_RERUNS);
        }
        let RerunPacing { admitted, needed, needed_lists, .. } = &mut self.pacing;
        admitted.entry(list).or_default().1.insert(record.task());
        if needed_lists.insert(list) {
            for &input in self.input_lists.records(list) {
                if needed.insert(input) && objects.unavailable().contains(input) {
                    objects.examine_soon(input);
                }
            }
        }
        true
    }

    /// Call this when a task is reopened, and when it finishes.
    #[inline]
    pub(super) fn note_progress_of_reruns(&mut self, ctx: &Context, placement: &Placement, id: RecordId) {
        if !self.pacing.admitted.is_empty() && self.pacing.needed.contains(&id) {
            let usual = placement.estimate(self.table[id].template.function).0.unwrap_or_default();
            self.pacing.stalls_at = self.pacing.stalls_at.max(ctx.now() + LEAST_PATIENCE_WITH_RERUNS.max(2 * usual));
        }
    }

    #[inline]
    pub(super) fn end_turn_to_rerun(&mut self, id: RecordId) {
        let pacing = &mut self.pacing;
        let Some(list) = self.table[id].input_list().filter(|_| !pacing.admitted.is_empty()) else { return };
        if let Some((bytes, readers)) = pacing.admitted.get_mut(&list)
            && readers.remove(&id)
            && readers.is_empty()
        {
            pacing.admitted_bytes -= *bytes;
            pacing.admitted.remove(&list);
            if pacing.admitted.is_empty() {
                (pacing.needed, pacing.needed_lists) = Default::default();
            }
        }
    }

    pub fn has_reruns_waiting_for_room(&self) -> bool {
        self.pacing.has_waiting()
    }

    pub fn wake_reruns_that_have_room(&mut self, ctx: &Context, objects: &mut Objects) {
        let mut woken_bytes = 0;
        while let Some(&list) = self.pacing.queue.front() {
            let has_list = |id: &RecordId| self.table.get(id.task()).is_some_and(|it| it.input_list() == Some(list));
            let is_wanted = self.pacing.waiting[&list].iter().any(has_list);
            let bytes = is_wanted.then(|| self.bytes_to_gather(objects, list)).flatten().unwrap_or(0);
            let fits = match woken_bytes {
                0 => self.pacing.has_room_for(ctx, bytes),
                _ => self.pacing.admitted_bytes + woken_bytes + bytes <= ctx.lineage_store_budget(),
            };
            if bytes > 0 && !fits {
                return;
            }
            woken_bytes += bytes;
            self.pacing.queue.pop_front();
            self.pacing.waiting.remove(&list).into_iter().flatten().for_each(|id| objects.examine_soon(id));
        }
    }
}
