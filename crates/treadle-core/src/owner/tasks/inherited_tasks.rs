//! How the driver takes over the lineage of a worker that exits or dies, and runs those tasks again.
//!
//! Only its owner can submit a task, so the driver runs a *replacement*: a task of its own, with the same function and
//! arguments, whose template names the record that it makes again. The worker binds the result to that record, and the node
//! stores it as that record's. The result is accepted only if it has the first result's digest, as after any rerun.

use std::sync::Arc;

use bytes::Bytes;

use super::Tasks;
use super::state::table::Task;
use crate::owner::objects::{Objects, RecordState};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::types::{Submission, Target};
use crate::protocol::ids::{AttemptId, ObjectId, RecordId, Span};
use crate::protocol::message::{AttemptResult, SavedTask, TaskOutput};
use crate::protocol::task::Template;
use crate::{Map, Set};

/// A worker sends no more than about this many bytes of tasks in one message, and leaves the later tasks out.
const MOST_BYTES_IN_A_MESSAGE: usize = 64 << 20;

/// These methods run in a worker.
impl Tasks {
    /// Whether some finished task could be run again here, but not by the driver.
    pub fn has_lineage_to_stay_for(&self) -> bool {
        self.table.iter().any(|(_, task)| !task.is_unfinished() && task.template.returns.yields_items())
    }

    /// Returns the tasks that could make the `lent` records again, each after the tasks that make its inputs. The other
    /// records of this worker that those tasks need are added to `lent`.
    pub fn save_lineage(&self, objects: &Objects, lent: &mut Set<RecordId>) -> Vec<SavedTask> {
        let (mut to_visit, mut candidates) = (Vec::from_iter(lent.iter().copied()), Vec::new());
        let mut seen = Set::default();
        while let Some(id) = to_visit.pop() {
            if let Some(task) = self.task_to_save(objects, id).filter(|_| seen.insert(id)) {
                to_visit.extend(self.inputs(task).map(|input| input.record));
                to_visit.extend(task.nested_refs().iter().map(|span| span.record));
                candidates.push((id, task));
            }
        }
        // A task is submitted after the tasks that make its inputs.
        candidates.sort_unstable_by_key(|(id, _)| id.serial);
        let (mut saved, mut saved_ids) = (Vec::new(), Set::default());
        let (mut functions, mut bytes) = (Set::default(), 0);
        for (id, task) in candidates {
            if bytes >= MOST_BYTES_IN_A_MESSAGE {
                break;
            }
            let Target::Function(function) = &task.target else { continue };
            let inputs: Vec<ObjectId> = self.inputs(task).collect();
            let leaves = inputs.iter().filter(|input| !saved_ids.contains(&input.record)).map(|input| input.span());
            let leaves: Vec<Span> = leaves.chain(task.nested_refs().iter().copied()).collect();
            if leaves.iter().all(|span| objects.get(span.record).is_some_and(|it| it.keeps_alive(span.indices()))) {
                lent.extend(leaves.iter().map(|span| span.record).filter(|&record| objects.owns(record)));
                saved_ids.insert(id);
                saved.push(SavedTask {
                    id,
                    template: task.template.clone(),
                    function: functions.insert(task.template.function).then(|| function.clone()),
                    arguments: task.arguments().to_vec().into(),
                    inputs,
                    nested: task.nested_refs().to_vec(),
                    digest: task.digest,
                });
                bytes += saved.last().map_or(0, SavedTask::weight);
            }
        }
        saved
    }

    fn task_to_save(&self, objects: &Objects, id: RecordId) -> Option<&Task> {
        let task = self.get(id).filter(|task| !task.template.returns.yields_items())?;
        let has_its_needs = match task.is_unfinished() {
            true => self.is_rerun_that_may_be_kept(objects, id, task),
            false => self.unheld_needs(id, task).next().is_none(),
        };
        (has_its_needs && !objects[id].has_refs_inside()).then_some(task)
    }
}

/// These methods run in the driver.
impl Tasks {
    /// Keeps a worker's finished tasks. Call this after the standby records that came with them have been accepted.
    pub fn inherit_lineage(&mut self, ctx: &mut Context, objects: &mut Objects, tasks: Vec<SavedTask>) {
        if tasks.is_empty() || !self.inherited.has_room() {
            return;
        }
        let (ids, mut functions) = (Vec::from_iter(tasks.iter().map(|task| task.id)), Map::default());
        for task in tasks {
            functions.extend(task.function.clone().map(|function| (task.template.function, function)));
            let (function, is_wanted) = (&functions[&task.template.function], objects.standby().get(task.id).is_some());
            let kept = self.inherited.insert(task, function, is_wanted);
            objects.add_refs(ctx, &kept);
            kept.iter().for_each(|span| objects.watch_holders_of(span.record));
        }
        self.announce_lineage(ctx, objects);
        for id in ids.into_iter().filter(|&id| objects.standby().get(id).is_none()).collect::<Vec<_>>() {
            self.forget(ctx, objects, id);
        }
    }

    /// The driver has become the owner of a dead worker's record.
    pub fn on_record_inherited(&mut self, ctx: &mut Context, objects: &mut Objects, id: RecordId) {
        objects.set_has_task(id, self.inherited.get(id).is_some());
        if self.inherited.keeps_any() {
            self.announce_lineage(ctx, objects);
        }
    }

    pub(super) fn forget_inherited(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        objects.set_has_task(id, false);
        objects.release_all(ctx, &self.inherited.on_freed(id));
    }

    /// Releases what an inherited task keeps alive. The tasks that read its results are kept.
    pub(super) fn give_up_on_inherited(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        objects.release_all(ctx, &self.inherited.give_up_on(id));
        objects.set_has_task(id, false);
        objects.examine_soon(id);
    }

    /// Whether a replacement is making this record again.
    pub fn is_replacing(&self, id: RecordId) -> bool {
        self.inherited.is_running(id)
    }

    pub(super) fn submit_replacement(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        record: RecordId,
    ) {
        let Some((saved, function)) = self.inherited.get(record).map(|(task, code)| (task.clone(), code.clone()))
        else {
            self.forget_inherited(ctx, objects, record);
            return objects.examine_soon(record);
        };
        let SavedTask { template, arguments, inputs, nested, digest, .. } = saved;
        let spans: Vec<Span> = inputs.iter().map(|input| input.span()).collect();
        for input in inputs.iter().filter(|input| input.record.owner == record.owner) {
            if !objects.contains(input.record) {
                objects.inherit_as_freed(ctx, input.record);
                self.on_record_inherited(ctx, objects, input.record);
            }
        }
        objects.add_refs(ctx, &spans);
        inputs.iter().for_each(|&input| objects.recompute_if_freed(ctx.now(), input));

        let replaces = Some(AttemptId { record, attempt: self.inherited.begin_rerun(record) });
        let (template, serial) =
            (Arc::new(Template { replaces, ..Template::clone(&template) }), ctx.reserve_serials(1));
        let (id, pieces, target) =
            (ctx.own_record(serial.start), template.returns.pieces(), Target::Function(function));
        let submission =
            Submission { template, target, arguments: arguments.0, inputs, put_bytes: 0, nested, parent: None };
        objects.create(id, pieces);
        self.submit(ctx, objects, placement, id, submission, 0);
        if self.table.get(id).is_some() {
            self.table[id].digest = digest;
        }
        objects.release(ctx, id.span(0..pieces));
        objects.release_all(ctx, &spans);
    }

    pub(super) fn on_replacement_succeeded(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
        output: TaskOutput,
    ) {
        let id = attempt_id.record;
        let stored_as = self.table[id].template.stored_as(attempt_id);
        let is_same = output.digest == self.table[id].digest && output.nested.is_none();
        let is_needed = objects.unavailable().contains(stored_as.record)
            || objects.get(stored_as.record).is_some_and(|record| record.lacks_wanted_pieces());
        if is_same && is_needed {
            objects.accept_recomputed_output(ctx, stored_as, output);
        } else {
            let discarded = if output.nested.is_some() { attempt_id } else { stored_as };
            objects.discard_result(ctx, discarded, AttemptResult::Succeeded(output));
        }
        self.resolve(ctx, objects, id, RecordState::Value(Bytes::new()));
        self.finish(ctx, objects, placement, id, is_same);
    }

    /// A replacement that did not give the same bytes ends the hope of computing its record again.
    pub(super) fn on_replacement_finished(&mut self, objects: &mut Objects, record: RecordId, is_repeatable: bool) {
        self.inherited.end_rerun(record, !is_repeatable);
        objects.examine_soon(record);
    }
}
