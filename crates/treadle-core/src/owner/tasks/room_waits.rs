//! Connects the tasks to `room`, which holds back those whose results would not fit.

use std::sync::Arc;

use super::Tasks;
use super::state::table::{Task, TaskState};
use crate::Set;
use crate::owner::objects::{Objects, RecordState};
use crate::owner::placement::Placement;
use crate::owner::room::{RoomGate, Workload, bytes_with_copies};
use crate::owner::session::Context;
use crate::protocol::ids::RecordId;
use crate::protocol::message::OwnerToNode;
use crate::protocol::room::RoomVerdict;
use crate::protocol::striping::ResultShape;
use crate::protocol::task::{Constraint, Kind};

/// Whatever repairs a loss is never held back. A generator is not either, since its reader paces it.
fn may_wait_for_room(objects: &Objects, id: RecordId, task: &Task) -> bool {
    let template = &task.template;
    template.kind == Kind::Function
        && !template.returns.yields_items()
        && template.replaces.is_none()
        && template.serves_rerun.is_none()
        && (task.attempts == 0 || objects[id].is_pending())
}

impl Tasks {
    pub fn room(&self) -> &RoomGate {
        &self.room
    }

    pub(super) fn count_for_room(&mut self, objects: &Objects, id: RecordId) {
        let task = &mut self.table[id];
        if !task.counts_for_room && may_wait_for_room(objects, id, task) {
            task.counts_for_room = true;
            self.room.on_ready(&task.template);
        }
    }

    pub(super) fn stop_counting_for_room(&mut self, objects: &Objects, id: RecordId) {
        let task = &mut self.table[id];
        if task.counts_for_room {
            task.counts_for_room = false;
            let bytes = match objects[id].state() {
                RecordState::Stored(locations) => Some(bytes_with_copies(locations)),
                RecordState::Failed(_) => None,
                _ => Some(0),
            };
            if objects[id].has_refs_inside() {
                self.room.on_refs_returned(&task.template);
            }
            self.room.on_ended(&task.template, id.serial, bytes);
        }
    }

    /// If this returns false, `room` holds the task. A speculative attempt adds no result, and is not held.
    pub(super) fn has_room_for(&mut self, ctx: &Context, id: RecordId) -> bool {
        let task = &self.table[id];
        !task.counts_for_room
            || (task.attempts > 0 && self.in_flight.has_any(id.serial))
            || self.room.may_send(ctx, &task.template, id.serial)
    }

    /// A stage that is stopped takes back the tasks that nodes have not started. On a large cluster they may be most of it.
    pub fn on_room_verdict(&mut self, ctx: &mut Context, verdict: RoomVerdict) {
        let stopped = self.room.on_verdict(ctx, verdict);
        let classes = stopped.iter().map(|template| {
            let (strategy, label_selector) = (template.strategy, template.label_selector.clone());
            (template.resources.clone(), Constraint { strategy, label_selector, spreads_actors: false })
        });
        for (resources, constraint) in Set::from_iter(classes) {
            for node in self.in_flight.nodes() {
                let (resources, constraint) = (resources.clone(), constraint.clone().into());
                ctx.send_to_node(node, OwnerToNode::RecallQueuedTasks { resources, constraint, most: u32::MAX });
            }
        }
    }

    pub fn on_result_shape(&mut self, shape: &ResultShape) {
        self.room.on_result_shape(shape);
    }

    pub fn claim_room_again(&mut self, ctx: &mut Context) {
        self.room.on_reattached(ctx);
    }

    /// Reports this process's need, and ends the waits that are over.
    pub fn review_room(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement, is_tick: bool) {
        let workload = Workload {
            yielding_bytes: 2 * self.held.stored_bytes(),
            task_changes: self.counter.changes(),
            has_attempts: self.in_flight.nodes().next().is_some(),
            placed_tasks: if self.room.needs_ticks() { placement.placed_count() as u64 } else { 0 },
        };
        self.room.report(ctx, objects, workload, is_tick);
        if is_tick {
            // Past stages count as held, so they go as soon as any job waits.
            if self.room.is_crowded() {
                self.kept_stages.give_way(ctx.now(), objects);
            }
            let at_once = self.room.may_be_too_large().then(|| self.least_needed_at_once(ctx, objects));
            self.room.note_needed_at_once(ctx.now(), at_once);
            self.room.mention_wait(ctx);
        }
        // A task whose input was lost while it was held is queued again when that is back.
        let is_queued = |tasks: &Self, id| tasks.table.get(id).is_some_and(|task| task.state() == TaskState::Queued);
        for serial in self.room.take_released(ctx, objects, is_tick) {
            let id = ctx.own_record(serial);
            if is_queued(self, id) {
                self.enqueue(ctx, objects, placement, id);
            }
        }
        let Some((refused, failure)) = is_tick.then(|| self.room.take_refused(ctx.now(), workload)).flatten() else {
            return;
        };
        let failure = Arc::new(failure);
        for serial in refused {
            let id = ctx.own_record(serial);
            if is_queued(self, id) {
                self.fail_to_start(ctx, objects, placement, id, failure.clone());
            }
        }
    }

    /// What the records in the longest list of inputs will take together, if the pending ones are as small as any of their
    /// stage has been. A record counts only if the list's tasks read all of it, since its other pieces may be dropped.
    fn least_needed_at_once(&self, ctx: &Context, objects: &Objects) -> u64 {
        let Some((records, read)) = self.input_lists.longest_in_use(ctx, &self.table) else { return 0 };
        let bytes = |id: RecordId| {
            let (pieces, bytes) = match (objects.get(id)?.locations(), self.table.get(id)) {
                (Some(locations), _) => (locations.pieces, bytes_with_copies(locations)),
                (None, task) => {
                    let template = &task.filter(|it| it.counts_for_room)?.template;
                    (template.returns.pieces(), self.room.smallest_result_of(template))
                }
            };
            (read.len() >= pieces as usize).then_some(bytes)
        };
        Set::from_iter(records.iter().copied()).into_iter().filter_map(bytes).sum()
    }
}
