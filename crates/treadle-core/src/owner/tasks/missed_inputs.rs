//! Attempts whose nodes could not read an input, above all because of a partition that this process does not see.
//!
//! The nodes route round a partition wherever a path is left. If no path works for `LOSS_DEADLINE`, as under heavy
//! packet loss, this module blocks every task that needs the input.

use std::sync::Arc;

use super::{TaskEvent, Tasks};
use crate::owner::objects::{Objects, Readability};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::types::Target;
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{NodeId, ObjectId, RecordId};
use crate::protocol::message::ReadMiss;
use crate::protocol::timing::AVOID_AFTER_MISS_FOR;

/// A miss that has been reported, and whose task has yet to be queued again.
#[derive(Debug, PartialEq, Eq)]
pub struct MissedInput {
    task: RecordId,
    node: NodeId,
    input: RecordId,
    is_overdue: bool,
}

impl Tasks {
    pub(super) fn on_input_missing(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        node: NodeId,
        miss: ReadMiss,
    ) {
        let ReadMiss { object, sought_for, cut_off, .. } = miss;
        if let Some(list) = self.table[id].input_list() {
            self.input_lists.on_input_missed(list, id.serial, node);
        }
        if cut_off {
            for source in objects.outcome_of(object.record).sources(object) {
                self.partitions.add_miss(ctx.now(), node, source, object.record, sought_for);
            }
        }
        let is_overdue =
            objects.count_miss(ctx.now(), self.partitions.outage_of_task(id.serial), object.record, sought_for);
        if objects.is_piece_freed(object) {
            return self.fail(ctx, objects, placement, id, lost(object, Loss::Freed));
        }
        // A call cannot go to another node, so it pauses instead.
        if is_overdue || self.table[id].target.actor().is_some() {
            self.park(ctx, objects, id, None, is_overdue.then(|| lost(object, Loss::Unreachable)));
        }
        objects.report_miss(ctx, object);
        self.events.push_back(TaskEvent::InputMissed(MissedInput { task: id, node, input: object.record, is_overdue }));
    }

    pub fn retry_after_miss(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        missed: MissedInput,
    ) {
        let MissedInput { task: id, node, input, is_overdue } = missed;
        let Some(task) = self.table.get(id).filter(|task| task.is_unfinished()) else { return };
        // The node is not at fault if the input is unavailable. An overdue task must not keep other tasks off the node.
        if !is_overdue && (!objects.owns(input) || !objects.unavailable().contains(input)) {
            placement.exclude(&task.template, node, ctx.now() + AVOID_AFTER_MISS_FOR);
        }
        self.input_lists.restart_walk(task.input_list().expect("a task that missed an input has an input list"));
        self.try_again(ctx, objects, placement, id);
    }

    /// An input that none of the nodes which could run the task has been able to reach within `LOSS_DEADLINE`. A task
    /// that has been parked is exempt, because only an attempt can show that a partition has healed.
    pub(super) fn input_beyond_partition(
        &self,
        ctx: &Context,
        objects: &Objects,
        placement: &Placement,
        id: RecordId,
    ) -> Option<ObjectId> {
        if self.partitions.is_empty() || self.parked.was_ever_parked(id.serial) {
            return None;
        }
        let task = &self.table[id];
        let beyond = match task.target {
            Target::Actor(actor) => self.partitions.holders_beyond(ctx.now(), self.calls.host_of(actor).into_iter()),
            Target::Function(_) => self.partitions.holders_beyond(ctx.now(), placement.nodes_for(&task.template)),
        };
        // There is hardly ever such a holder, and a shuffle's readers have millions of inputs between them.
        self.inputs(task).take_while(|_| !beyond.is_empty()).find(|&input| {
            let sources = objects.outcome_of(input.record).sources(input);
            !sources.is_empty() && sources.iter().all(|source| beyond.contains(source))
        })
    }

    /// The loss of an input that seems to lie beyond a partition, unless its owner must first say where it is now.
    pub(super) fn confirm_beyond_partition(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        input: ObjectId,
    ) -> Option<Arc<Failure>> {
        if !objects.owns(input.record) && self.partitions.should_ask_owner_to_locate(input.record) {
            objects.report_miss(ctx, input);
        }
        matches!(objects.readability_as_input(ctx, input), Readability::Readable)
            .then(|| lost(input, Loss::Unreachable))
    }

    pub fn tick_partitions(&mut self, ctx: &Context, objects: &mut Objects) {
        if self.partitions.tick(ctx.now()) {
            objects.request_recheck();
        }
    }
}
