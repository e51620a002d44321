//! How a worker leaves its lineage to the driver, and how the driver runs those tasks again once the worker has gone.
//!
//! Only its owner can submit a task, so the driver runs a *replacement*: a task of its own, with the same function and
//! arguments, whose template names the task that it stands for. The worker binds each result to that task's records, and the
//! node stores it as theirs. A result is accepted only if it has the first result's digest, as after any rerun.
//!
//! The driver also runs a replacement while the worker is only silent. The worker still owns the record then, so the result
//! only serves readers meanwhile. No standby record names it, and a worker that comes back has it deleted as an orphan. Such a
//! *stand-in* may fail only because of the silence, so its failure never makes the driver forget a task.

use std::sync::Arc;

use bytes::Bytes;

use super::Tasks;
use super::lineage::as_held;
use super::prospects::may_count_on;
use super::state::held::Hold;
use super::state::table::Task;
use crate::owner::objects::{Objects, Record, RecordState};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::types::{Bequest, Submission, Target};
use crate::protocol::ids::{AttemptId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{AttemptResult, ChildPolicy, LineageEntry, SavedTask, TaskOutput};
use crate::protocol::task::{Kind, Template};
use crate::{Map, Set};

/// These methods run in a worker.
impl Tasks {
    /// Whether the driver has yet to be told that a task which it was left has ended, or has been forgotten.
    pub fn has_news_of_lineage(&self) -> bool {
        self.bequeathed.has_unsent()
    }

    /// All news of the lineage is in the messages up to this position.
    pub fn on_lineage_queued(&mut self, position: u64) {
        self.bequeathed.on_news_queued(position);
    }

    pub fn on_lineage_confirmed(&mut self, ctx: &Context, objects: &mut Objects, position: u64) {
        while let Some(refs) = self.bequeathed.next_released(position) {
            objects.release_all(ctx, &refs);
        }
    }

    /// The records that the driver keeps alive for the tasks which it has been left.
    pub fn records_held_by_driver(&self) -> impl Iterator<Item = RecordId> {
        self.bequeathed.held_records()
    }

    /// Returns what the driver lacks in order to make these records again, and the records inside them.
    pub fn bequeath(&mut self, objects: &mut Objects, mut to_visit: Vec<RecordId>) -> Bequest {
        let mut seen = Set::default();
        while let Some(id) = to_visit.pop() {
            if !objects.owns(id) || self.bequeathed.contains(id) || !seen.insert(id) {
                continue;
            }
            let inside = objects.get(id).into_iter().flat_map(Record::nested_refs).flat_map(|(_, spans)| spans);
            to_visit.extend(inside.map(|span| span.record));
            if let Some(task) = self.task_behind(objects, id).filter(|_| !self.bequeathed.contains(id.task())) {
                to_visit.extend(self.inputs(task).map(|input| input.record));
                to_visit.extend(task.nested_refs().iter().map(|span| span.record));
            }
        }
        // A task is submitted after the tasks that make its inputs.
        let mut candidates = Vec::from_iter(seen.into_iter().filter(|&id| self.task_behind(objects, id).is_some()));
        candidates.sort_unstable();
        let mut records = Vec::new();
        for id in candidates {
            if !self.bequeathed.contains(id.task()) {
                let Some(task) = self.to_saved_task(objects, id.task()) else { continue };
                // This worker may be the only heir of another worker's record that the task needs.
                let mut held = Set::from_iter(task.held.iter().map(|span| span.record));
                records.extend(&held);
                held.retain(|&it| objects.owns(it));
                // The driver's borrows come later, and the lineage has no ref of its own to some of these objects.
                let is_plain = |span: &Span| objects.owns(span.record) && !objects[span.record].has_refs_inside();
                let (inputs, nested) = task.held.split_at(task.held.len() - task.nested.len());
                let small = inputs.iter().filter(|span| objects[span.record].is_in_memory());
                let refs = Vec::from_iter(small.chain(nested).copied().filter(is_plain));
                let arguments = objects.arguments_among(&task.held);
                objects.add_own_refs(&refs);
                self.held.add(&refs, Hold::Refs);
                self.bequeathed.insert(id.task(), held.into_iter().collect(), refs);
                self.bequeathed.queue(LineageEntry::Task(task.into()));
                arguments.into_iter().for_each(|id| self.bequeathed.queue(LineageEntry::Argument(id)));
                self.bequeath_result(objects, id.task());
            }
            if let Some(digest) = self.streams.digest_of(id) {
                self.bequeathed.insert(id, Box::default(), Vec::new());
                self.bequeathed.queue(LineageEntry::Result { id, digest });
            }
        }
        Bequest { entries: self.bequeathed.take_unsent(), records }
    }

    /// Tells the driver of a task's own result, if the driver has been left the task and there is such a result.
    /// A generator that was cut short has none, so the driver stops its replacement after the last item.
    pub(super) fn bequeath_result(&mut self, objects: &Objects, id: RecordId) {
        if self.bequeathed.contains(id) && !objects[id].is_pending() && !self.table[id].is_generator_cut_short() {
            self.bequeathed.queue(LineageEntry::Result { id, digest: self.table[id].digest });
        }
    }

    /// The task that could make a saved record again. A generator may still be running.
    fn task_behind(&self, objects: &Objects, id: RecordId) -> Option<&Task> {
        let record = objects.get(id).filter(|record| record.has_task() && !record.is_pending());
        record.and(self.get(id.task())).filter(|task| task.template.kind == Kind::Function)
    }

    /// Returns `None` if the task needs an object that has gone.
    fn to_saved_task(&self, objects: &Objects, id: RecordId) -> Option<SavedTask> {
        let task = &self.table[id];
        let Target::Function(function) = &task.target else { return None };
        let inputs: Vec<ObjectId> = self.inputs(task).collect();
        let is_alive = |span: &Span| {
            objects.get(span.record).is_some_and(|it| it.keeps_alive(span.indices())) || objects.can_revive(*span)
        };
        // The refs inside a value may be of objects that its task made, which another run would make anew.
        let can_be_made = |input: &&ObjectId| {
            let is_plain = |record: &Record| !record.is_in_memory() && !record.has_refs_inside();
            self.bequeathed.contains(input.record)
                && !self.is_being_cut(input.record)
                && objects.get(input.record).is_some_and(is_plain)
                && !self.may_outlive_task_of(task, input.record)
                && (may_count_on(&task.template, self.prospect_of(input.record)) || !is_alive(&input.span()))
        };
        let leaves = inputs.iter().filter(|input| !can_be_made(input)).map(|input| input.span());
        let held: Vec<Span> = leaves.chain(task.nested_refs().iter().copied()).collect();
        held.iter().all(is_alive).then(|| SavedTask {
            id,
            template: task.template.clone(),
            function: Some(function.clone()),
            arguments: task.arguments().to_vec().into(),
            inputs,
            nested: task.nested_refs().to_vec(),
            held: held.iter().map(|&span| as_held(objects, span)).collect(),
        })
    }
}

/// These methods run in the driver, and keep the tasks that workers have left to it.
impl Tasks {
    /// Call this after the standby records that came with the entries have been accepted.
    pub fn inherit_lineage(&mut self, ctx: &mut Context, objects: &mut Objects, entries: Vec<LineageEntry>) {
        let mut functions = Map::default();
        for entry in entries {
            match entry {
                LineageEntry::Task(mut task) => {
                    self.has_lineage_with_effects |= !task.template.is_idempotent;
                    functions.extend(task.function.clone().map(|function| (task.template.function, function)));
                    let function = &functions[&task.template.function];
                    let keeps_an_actor = |id| objects.get(id).is_some_and(Record::keeps_an_actor);
                    task.held.iter_mut().filter(|it| keeps_an_actor(it.record)).for_each(|it| *it = it.weak());
                    let held = self.inherited.insert_task(*task, function);
                    self.held.add(&held, Hold::RefsOfInheritedTask);
                    objects.add_refs_for_worker(ctx, &held);
                    for span in held {
                        objects.watch_holders_of(span.record);
                        if !span.is_weak() {
                            objects.look_for_actors_inside(ctx, span.record);
                        }
                    }
                }
                LineageEntry::Result { id, digest } => {
                    self.inherited.insert_result(id, digest);
                    if objects.owns(id) {
                        self.on_record_inherited(objects, id);
                        objects.examine_soon(id);
                    }
                }
                LineageEntry::Forgotten(id) => self.give_up_on_inherited(ctx, objects, id),
                LineageEntry::Argument(id) => objects.inherit_argument(ctx, id),
            }
        }
        self.announce_lineage(ctx, objects);
    }

    /// The driver has become the owner of a dead worker's record.
    pub fn on_record_inherited(&mut self, objects: &mut Objects, id: RecordId) {
        if self.inherited.get(id).is_some() {
            objects.set_has_task(id, true);
            self.inherited.mark_wanted(id);
            self.lineage.unreviewed_creators.insert(id.owner);
        }
    }

    /// The driver has inherited all that it ever will from this worker, so it drops the tasks behind nothing that it has.
    pub fn on_takeover_completed(&mut self, ctx: &Context, objects: &mut Objects, creator: OwnerId) {
        for id in self.inherited.records_created_by(creator).collect::<Vec<_>>() {
            if !objects.get(id).is_some_and(Record::has_task) {
                let released = self.inherited.mark_unwanted(id);
                self.release_inherited(ctx, objects, &released);
            }
        }
    }

    pub fn inherited_count(&self) -> usize {
        self.inherited.len()
    }

    fn release_inherited(&mut self, ctx: &Context, objects: &mut Objects, spans: &[Span]) {
        self.held.remove(spans, Hold::RefsOfInheritedTask);
        objects.release_all(ctx, spans);
    }

    pub(super) fn forget_inherited(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        objects.set_has_task(id, false);
        let released = self.inherited.mark_unwanted(id);
        self.release_inherited(ctx, objects, &released);
    }

    /// Drops an inherited item, or a task with its items. The tasks that read those records are kept.
    pub(super) fn give_up_on_inherited(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        let records = if id.item == 0 { self.inherited.records_of(id).collect() } else { vec![id] };
        records.into_iter().for_each(|record| lose_hope(objects, record));
        let released = self.inherited.remove(id);
        self.release_inherited(ctx, objects, &released);
    }
}

fn lose_hope(objects: &mut Objects, id: RecordId) {
    objects.set_has_task(id, false);
    if objects.owns(id) && objects.unavailable().contains(id) {
        objects.examine_soon(id);
    }
}

pub(super) fn needs_rerun(objects: &Objects, id: RecordId) -> bool {
    objects.owns(id) && (objects.unavailable().contains(id) || objects[id].lacks_wanted_pieces())
}

/// Whether a replacement has yet to make this record.
fn is_awaited(ctx: &Context, objects: &Objects, id: RecordId) -> bool {
    needs_rerun(objects, id) || objects.is_unavailable_with_silent_creator(ctx, id)
}

/// These methods run in the driver, and run replacements.
impl Tasks {
    /// Whether a replacement is making this record again.
    pub fn is_replacing(&self, id: RecordId) -> bool {
        self.inherited.is_running(id.task())
    }

    /// Whether this task is a replacement, and all that it could make would be discarded.
    pub(super) fn is_needless_replacement(&self, ctx: &Context, objects: &Objects, id: RecordId) -> bool {
        let is_wanted = |it| is_awaited(ctx, objects, it);
        self.table[id].template.replaces.is_some_and(|it| !self.inherited.records_of(it.record).any(is_wanted))
    }

    /// Whether the driver can make this record again although its creator, which is silent, still owns it. That creator may
    /// have dropped the task of a record that nobody has asked for, with the objects that the task's arguments name.
    pub fn can_stand_in(&self, objects: &Objects, id: RecordId) -> bool {
        let is_item_or_only_result = |(task, _): (&SavedTask, _)| id.item > 0 || !task.template.returns.yields_items();
        self.inherited.get(id).is_some_and(is_item_or_only_result)
            && !objects.owns(id)
            && !objects.get(id).is_some_and(Record::is_dormant)
            && !self.inherited.has_stand_in_failed(id)
    }

    /// Cancels the stand-ins that read provisional records, once the creator of those records is back or dead.
    pub fn review_stand_ins(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement) {
        self.inherited.forget_failed_stand_ins(|creator| ctx.health(creator) != Health::GivenUp);
        let ended = objects.end_provisional_records(ctx);
        if ended.is_empty() {
            return;
        }
        let reads_any = |task: &Task| self.inputs(task).any(|input| ended.contains(&input.record));
        let replacements = self.unfinished().filter(|(_, task)| task.template.replaces.is_some() && reads_any(task));
        for id in replacements.map(|(id, _)| id).collect::<Vec<_>>() {
            self.table[id].is_cancelled = true;
            self.let_rerun_run_out(ctx, objects, placement, id);
            self.fail_as_cancelled(ctx, objects, placement, id);
        }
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
        let SavedTask { id: record, template, arguments, inputs, nested, .. } = saved;
        let spans: Vec<Span> = inputs.iter().map(|input| input.span()).collect();
        let is_stand_in = !ctx.is_dead(record.owner);
        for &span in &spans {
            let id = span.record;
            let can_be_made = id.owner == record.owner && (!objects.contains(id) || self.inherited.get(id).is_some());
            if can_be_made && is_stand_in {
                objects.add_ref_for_stand_in(ctx, span);
                continue;
            }
            if can_be_made && objects.has_died_with_its_creator(id) {
                objects.inherit_as_freed(ctx, id);
                self.on_record_inherited(objects, id);
            }
            objects.add_refs_for_rerun(ctx, &[span]);
        }
        inputs.iter().for_each(|&input| objects.recompute_if_freed(ctx.now(), input));

        let replaces = Some(AttemptId { record, attempt: self.inherited.begin_rerun(record, is_stand_in) });
        let (template, serial) =
            (Arc::new(Template { replaces, ..Template::clone(&template) }), ctx.reserve_serials(1));
        let (id, pieces, target) =
            (ctx.own_record(serial.start), template.returns.pieces(), Target::Function(function));
        let submission = Submission {
            template,
            target,
            arguments: arguments.0,
            inputs,
            put_bytes: 0,
            nested,
            parent: None,
            call: None,
        };
        objects.create(id, pieces);
        self.submit(ctx, objects, placement, id, submission, 0);
        // Another task may be using the same list, which then still takes the freed inputs to be ready.
        self.get(id).and_then(Task::input_list).into_iter().for_each(|list| self.input_lists.restart_walk(list));
        objects.release(ctx, id.span(0..pieces));
        objects.release_all(ctx, &spans);
    }

    /// Accepts what a replacement has made of one record, if that is needed and is the same as before.
    fn take_replacement_output(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        attempt_id: AttemptId,
        output: TaskOutput,
    ) -> bool {
        let record = self.table[attempt_id.record.task()].template.stored_as(attempt_id).record;
        let is_same = self.inherited.digest_of(record) == Some(output.digest);
        if is_same && needs_rerun(objects, record) {
            objects.accept_recomputed_output(ctx, record, attempt_id, output);
            self.owe_copy_if_doubtful(attempt_id.record.task(), record);
            objects.examine_soon(record);
        } else if is_same && objects.is_unavailable_with_silent_creator(ctx, record) {
            objects.accept_output_for_silent_creator(ctx, record, attempt_id, output);
        } else {
            objects.discard_output(ctx, record, attempt_id, output);
        }
        if !is_same {
            self.forget_inherited_result(ctx, objects, record);
        }
        is_same
    }

    fn forget_inherited_result(&mut self, ctx: &Context, objects: &mut Objects, record: RecordId) {
        if self.inherited.is_standing_in(record.task()) {
            return self.inherited.note_failed_stand_in(record);
        }
        lose_hope(objects, record);
        let released = self.inherited.forget_result(record);
        self.release_inherited(ctx, objects, &released);
    }

    pub(super) fn on_replacement_item(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        item: AttemptId,
        result: AttemptResult,
    ) {
        let id = item.record.task();
        let replaced = self.table[id].template.stored_as(item).record;
        match result {
            AttemptResult::Succeeded(output) => _ = self.take_replacement_output(ctx, objects, item, output),
            // The node could not store the item, so nothing is known of this run's bytes.
            AttemptResult::Failed { failure, retryable } if is_awaited(ctx, objects, replaced) => {
                self.abandon(ctx, objects, placement, item.task());
                return self.retry_or_fail(ctx, objects, placement, id, failure, retryable);
            }
            _ => {}
        }
        // A generator that was stopped by its owner's death may have no end, and nobody is there to read the rest.
        let has_passed_all = self.inherited.records_of(replaced.task()).next_back().is_none_or(|last| last <= replaced);
        if has_passed_all && !self.inherited.has_ended(replaced.task()) && !self.table[id].is_cancelled {
            _ = self.cancel(ctx, objects, placement, id, false, ChildPolicy::Orphaned);
        }
    }

    /// A replacement has returned, or is a generator that has raised. `yielded` is the number of its items.
    pub(super) fn on_replacement_ended(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        (attempt_id, yielded): (AttemptId, u32),
        result: AttemptResult,
    ) {
        let id = attempt_id.record;
        let (template, mut is_same) = (self.table[id].template.clone(), false);
        let replaced = template.stored_as(attempt_id).record;
        // A creator that is only silent may yet leave the driver further items, so their task stays however it has ended.
        let may_go_on = template.returns.yields_items() && !objects.owns(replaced) && !ctx.is_dead(replaced.owner);
        match result {
            AttemptResult::Succeeded(output) if may_go_on => objects.discard_output(ctx, replaced, attempt_id, output),
            _ if may_go_on => {}
            AttemptResult::Succeeded(output) => {
                is_same = self.take_replacement_output(ctx, objects, attempt_id, output)
            }
            _ => self.forget_inherited_result(ctx, objects, replaced),
        }
        for item in self.inherited.records_of(replaced).filter(|it| it.item > yielded).collect::<Vec<_>>() {
            self.forget_inherited_result(ctx, objects, item);
        }
        self.resolve(ctx, objects, id, RecordState::Value(Bytes::new()));
        self.finish(ctx, objects, placement, id, is_same || template.returns.yields_items());
    }

    /// A replacement that has failed, or has given other bytes, ends the hope of computing its records again. Otherwise
    /// an item may have been lost after the replacement had passed it.
    pub(super) fn on_replacement_finished(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        task: RecordId,
        is_repeatable: bool,
    ) {
        let was_stand_in = self.inherited.is_standing_in(task);
        self.inherited.end_rerun(task);
        if !is_repeatable && was_stand_in {
            Vec::from_iter(self.inherited.records_of(task))
                .into_iter()
                .for_each(|it| self.inherited.note_failed_stand_in(it));
        } else if !is_repeatable {
            self.give_up_on_inherited(ctx, objects, task);
        }
        for record in self.inherited.records_of(task).filter(|&it| is_awaited(ctx, objects, it)).collect::<Vec<_>>() {
            objects.examine_soon(record);
        }
    }
}
