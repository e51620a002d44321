//! Protects the results whose reruns cannot be counted on, although their tasks are deterministic.
//!
//! The rule is that a result whose [`Prospect`] is not good has one copy more than its task asks for. The worker reports whatever it
//! has met that a rerun may not repeat. This process answers for the actors' handles that it sees among a task's arguments: its own
//! actors count from when they end, and others at once. A later task either keeps such a result alive for its own reruns, or
//! shares its prospect. A large argument gets a further copy in the same way, if the driver's memory does not back it.

use std::mem;
use std::sync::Arc;

use super::Tasks;
use super::lineage::{MOST_REFS_FOLLOWED, as_held};
use super::state::table::{Prospect, Task};
use crate::Set;
use crate::owner::objects::{Objects, Record};
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, RecordId, Span};
use crate::protocol::message::Caveats;
use crate::protocol::task::Template;

/// Whether such a task lets an input with this prospect be freed. Its own results then share the prospect.
pub(super) fn may_count_on(template: &Template, prospect: Prospect) -> bool {
    prospect == Prospect::Good || (prospect == Prospect::Doubtful && template.second_copy)
}

/// A handle that lies behind many other refs is left out, which costs only a copy.
pub(super) fn given_actors(objects: &Objects, task: &Task) -> Box<[RecordId]> {
    let is_actor = |it: &Record| it.is_living_actor() || it.is_ended_actor() || it.keeps_an_actor();
    let given = task.nested_refs().iter().take(MOST_REFS_FOLLOWED).map(|span| span.record);
    given.filter(|&id| objects.get(id).is_some_and(is_actor)).collect()
}

/// Returns the records of these objects, and of the first few that are inside them.
fn with_records_inside<'a>(objects: &'a Objects, spans: &[Span]) -> Vec<&'a Record> {
    let (mut to_visit, mut records, mut left) = (spans.to_vec(), Vec::new(), MOST_REFS_FOLLOWED);
    while let Some(span) = to_visit.pop() {
        let Some(record) = objects.get(span.record) else { continue };
        let pieces =
            record.nested_refs().iter().filter(|(index, _)| span.weak().indices().contains(&(index | Span::WEAK_FROM)));
        let before = to_visit.len();
        to_visit.extend(pieces.flat_map(|(_, spans)| spans).take(left));
        left -= to_visit.len() - before;
        records.push(record);
    }
    records
}

impl Tasks {
    pub(super) fn prospect_of(&self, result: RecordId) -> Prospect {
        self.get(result.task()).map_or(Prospect::Good, |task| task.prospect)
    }

    /// Call this before the attempt's report is acted on.
    pub fn note_that_it_may_not_repeat(&mut self, attempt_id: AttemptId) {
        if self.in_flight.contains(attempt_id.task()) {
            let task = &mut self.table[attempt_id.record.task()];
            task.prospect = task.prospect.max(Prospect::Doubtful);
        }
    }

    /// The task has just made this record. If it asks for one copy, its node has made the second, or a review will.
    pub(super) fn owe_copy_if_doubtful(&mut self, task: RecordId, result: RecordId) {
        let task = &self.table[task];
        if task.prospect != Prospect::Good && task.template.second_copy {
            self.lineage.due_copies.push(result);
        }
    }

    /// Call this before the report that has the caveats is acted on.
    pub fn note_caveats(&mut self, attempt_id: AttemptId, Caveats { may_not_repeat, refused_nodes, .. }: Caveats) {
        if !self.in_flight.contains(attempt_id.task()) {
            return;
        }
        if may_not_repeat {
            self.note_that_it_may_not_repeat(attempt_id);
        }
        let task = &mut self.table[attempt_id.record.task()];
        if task.template.may_be_rerun() && !refused_nodes.is_subset(&task.template.refused_nodes) {
            Arc::make_mut(&mut task.template).refused_nodes.extend(refused_nodes);
            self.lineage
                .refused_generators
                .extend(task.template.returns.yields_items().then_some(attempt_id.record.serial));
        }
    }

    /// The driver reviews an inherited task only for its arguments, and for the actors that die with its creator. So a worker
    /// calls this before it leaves the driver any, and before it exits.
    pub fn ask_for_further_copies(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.copy_what_rests_on_actors(ctx, objects);
        let mut records = mem::take(&mut self.lineage.due_copies);
        records.extend(objects.take_spares_to_ask_for());
        records.extend(objects.arguments_mut().take_due(ctx.now(), |id| self.held.contains(id)));
        if !records.is_empty() {
            self.copy_records(ctx, objects, records);
        }
    }

    fn copy_what_rests_on_actors(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let mut serials = mem::take(&mut self.lineage.unreviewed);
        if mem::take(&mut self.lineage.has_actor_ended) {
            serials.append(&mut self.lineage.resting_on_actors);
        }
        let refused = mem::take(&mut self.lineage.refused_generators).into_iter().map(|serial| ctx.own_record(serial));
        let (mut bad, mut doubtful) = (Set::default(), Set::from_iter(refused.filter(|&id| self.get(id).is_some())));
        for serial in serials {
            let (id, Some(needs)) = (ctx.own_record(serial), self.lineage.get(serial)) else { continue };
            let records = with_records_inside(objects, &needs.weak);
            if records.iter().any(|it| it.is_ended_actor()) {
                bad.insert(id);
                continue;
            }
            let has_living_actor = records.iter().any(|it| it.is_living_actor());
            if records.iter().any(|it| it.keeps_an_actor()) {
                doubtful.insert(id);
            } else if !has_living_actor {
                // A handle may lie deeper, or inside another process's object. If so, the task is reviewed again.
                needs.weak.iter().for_each(|span| objects.look_for_actors_inside(ctx, span.record));
            }
            self.lineage.resting_on_actors.extend(has_living_actor.then_some(serial));
        }
        self.lower_prospects(ctx, objects, bad, Prospect::Bad);
        self.lower_prospects(ctx, objects, doubtful, Prospect::Doubtful);
    }

    /// A generator enters the lineage only when it ends, but its items rest on a rerun from the start.
    pub(super) fn copy_items_that_rest_on_actors(&mut self, ctx: &mut Context, objects: &mut Objects) {
        for (serial, stream) in Vec::from_iter(self.streams.running()) {
            let id = ctx.own_record(serial);
            let is_new = |it: &RecordId| Some(it.item) > stream.last_copied;
            let latest = self.streams.repeatable_items(id).next_back().filter(is_new);
            let (Some(latest), Some(task)) = (latest, self.get(id)) else { continue };
            let inputs = self.inputs(task).map(|input| input.span());
            let given = inputs.chain(task.nested_refs().iter().copied()).filter(|it| objects.contains(it.record));
            let weak = Vec::from_iter(given.map(|span| as_held(objects, span)).filter(|span| span.is_weak()));
            let records = with_records_inside(objects, &weak);
            let prospect = if records.iter().any(|it| it.is_ended_actor()) {
                Prospect::Bad
            } else if records.iter().any(|it| it.keeps_an_actor()) {
                Prospect::Doubtful
            } else {
                if !records.iter().any(|it| it.is_living_actor()) {
                    weak.iter().for_each(|span| objects.look_for_actors_inside(ctx, span.record));
                }
                continue;
            };
            if stream.last_copied.is_some() {
                let items = self.streams.repeatable_items(id).rev().take_while(is_new).collect();
                self.copy_records(ctx, objects, items);
            } else {
                self.lower_prospects(ctx, objects, Set::from_iter([id]), prospect);
            }
            self.streams.mark_copied(latest);
        }
    }

    /// A worker's actors die with it, and one that crashes reviews nothing. An actor's record has no heir.
    pub(super) fn copy_what_rests_on_actors_of_dead_workers(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let mut bad = Set::default();
        for creator in mem::take(&mut self.lineage.unreviewed_creators) {
            let has_died = |id: RecordId| id.owner == creator && objects.has_died_with_its_creator(id);
            // A task comes after those that make its inputs.
            for id in self.inherited.records_created_by(creator).filter(|id| id.item == 0) {
                let (task, _) = self.inherited.task_and_share_of_bytes(id);
                let weak = Vec::from_iter(task.held.iter().copied().filter(|span| span.is_weak()));
                let records = with_records_inside(objects, &weak);
                let inside = records.iter().flat_map(|it| it.nested_refs()).flat_map(|(_, spans)| spans);
                if weak.iter().chain(inside.take(MOST_REFS_FOLLOWED)).any(|span| has_died(span.record))
                    || self.inherited.producers_of(id).any(|it| bad.contains(&it.task()))
                {
                    bad.insert(id);
                }
            }
        }
        if !bad.is_empty() {
            self.copy_inherited_results_of(ctx, objects, bad);
        }
    }

    fn lower_prospects(&mut self, ctx: &mut Context, objects: &mut Objects, tasks: Set<RecordId>, prospect: Prospect) {
        let tasks = self.with_their_readers(ctx, tasks);
        for &id in &tasks {
            let task = &mut self.table[id];
            task.prospect = task.prospect.max(prospect);
        }
        if !tasks.is_empty() {
            self.copy_results_of(ctx, objects, tasks);
        }
    }
}
