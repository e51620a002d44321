//! Keeps the previous stage while machines are being lost. See journal/waves.md.
//!
//! A task that gathers from a whole stage cannot be run again without a piece from every task of that stage. So for a while
//! after a holder is lost, the inputs of such a task outlive it, until the tasks that read its result have finished. They
//! go when that while is over, give way to a full disk, and are never computed again for their own sake.

use super::held::HeldRecords;
use crate::owner::objects::{Objects, Record};
use crate::owner::session::Context;
use crate::protocol::ids::{InputListId, NodeId, RecordId};
use crate::protocol::member::{Health, MemberState};
use crate::protocol::time::Time;
use crate::protocol::timing::EXPECT_MORE_LOSSES_FOR;
use crate::{Map, Set};

const KEEP_FROM_INPUTS: usize = 16;

#[derive(Debug, Default)]
pub struct KeptStages {
    lost_holders: Set<NodeId>,
    keeps_until: Time,
    stages: Map<InputListId, KeptStage>,
    /// Each of these records has one pin, which stands for this many stages.
    pinned: Map<RecordId, usize>,
}

#[derive(Debug)]
struct KeptStage {
    records: Vec<RecordId>,
    /// The results that were made from the records, and that may still have unfinished readers.
    results: Vec<RecordId>,
}

impl KeptStages {
    pub fn is_empty(&self) -> bool {
        self.stages.is_empty()
    }

    pub fn on_node_health_changed(&mut self, ctx: &Context, objects: &Objects) {
        let has_drained = |node| ctx.cluster().member_state(node).is_some_and(MemberState::has_begun_to_drain);
        let lost =
            Set::from_iter(objects.holders().filter(|&it| ctx.health(it) >= Health::GivenUp && !has_drained(it)));
        if !lost.is_subset(&self.lost_holders) {
            self.keeps_until = ctx.now() + EXPECT_MORE_LOSSES_FOR;
        }
        self.lost_holders = lost;
    }

    /// Call this for a stored result that can be computed again, while its task still keeps its inputs alive.
    pub fn on_result(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        result: RecordId,
        list: InputListId,
        inputs: &[RecordId],
    ) {
        if ctx.now() >= self.keeps_until
            || inputs.len() < ctx.scale().of(KEEP_FROM_INPUTS)
            || !has_readers(&self.pinned, objects, result)
        {
            return;
        }
        let stage = self.stages.entry(list).or_insert_with(|| {
            // The lineage holds every other kind of input anyway.
            let would_be_freed = |it: &Record| it.has_task() && it.locations().is_some() && !it.has_refs_inside();
            let records = Vec::from_iter(
                inputs.iter().copied().filter(|&id| id.owner == ctx.id() && would_be_freed(&objects[id])),
            );
            for &id in &records {
                *self.pinned.entry(id).or_insert_with(|| {
                    objects.pin(id);
                    0
                }) += 1;
            }
            KeptStage { records, results: Vec::new() }
        });
        stage.results.push(result);
    }

    /// Lets go of the stages whose results have been read, and of all of them once no more losses are expected.
    pub fn tick(&mut self, ctx: &Context, objects: &mut Objects, held: &HeldRecords) {
        if ctx.now() >= self.keeps_until {
            self.give_way(objects);
        }
        self.stages.retain(|_, KeptStage { records, results }| {
            // A finished task's pins on a long list last as long as its lineage does, and must not pass for a reader's.
            let is_read = |id: &mut RecordId| held.contains(*id) || !has_readers(&self.pinned, objects, *id);
            while results.pop_if(is_read).is_some() {}
            for &id in if results.is_empty() { &records[..] } else { &[] } {
                match self.pinned.remove(&id) {
                    Some(1) => objects.unpin(id),
                    stages => self.pinned.extend(stages.map(|stages| (id, stages - 1))),
                }
            }
            !results.is_empty()
        });
    }

    /// Returns whether the record was kept.
    pub fn release(&mut self, objects: &mut Objects, id: RecordId) -> bool {
        self.pinned.remove(&id).inspect(|_| objects.unpin(id)).is_some()
    }

    /// Keeps nothing more until another holder is lost. Returns whether anything was kept.
    pub fn give_way(&mut self, objects: &mut Objects) -> bool {
        let was_keeping = !self.pinned.is_empty();
        self.pinned.drain().for_each(|(id, _)| objects.unpin(id));
        (self.stages, self.keeps_until) = Default::default();
        was_keeping
    }
}

/// An unfinished task pins what it reads.
fn has_readers(pinned: &Map<RecordId, usize>, objects: &Objects, id: RecordId) -> bool {
    objects.get(id).is_some_and(|record| record.pin_count() > u32::from(pinned.contains_key(&id)))
}
