//! What a finished task keeps alive so that it can be run again, and what gives way when the disks are full.
//!
//! A task in the lineage keeps everything that it needs and that cannot be computed again: puts, other processes' objects,
//! the results of tasks that are tied to other nodes, and the refs inside its arguments. It also keeps any input that has
//! refs inside, so a rerun is never given a ref whose object has been freed.
//!
//! `lineage_budget` bounds the lineage. Even so it must never be the cause of a full disk, so the oldest tasks are forgotten
//! once replicas have found no room anywhere for `SHORTAGE_LASTS_AFTER`. The results that rest on them get spare replicas when
//! there is room again, and so do all the job's later results with one replica. Those come too late for a machine that fails
//! meanwhile, so the driver first moves what it can of the tasks' arguments into its own memory.
//!
//! A task keeps no actor alive, because a program counts on an actor's end to free resources. So its refs to whatever may
//! have an actor's handle inside are weak (see [`Span::weak`]). A rerun may therefore be given a handle to a dead actor.

use std::mem;

use super::Tasks;
use super::prospects::may_count_on;
use super::state::held::Hold;
use super::state::lineage::Needs;
use super::state::table::{Prospect, Task};
use crate::owner::objects::{Objects, Record, RecordState};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::ids::{JobId, NodeId, RecordId, Span};
use crate::protocol::message::OwnerToNode;
use crate::{Map, Set};

/// Once the lineage has this many bytes of long arguments and functions, those of new tasks go to the store.
const STORE_ARGUMENTS_FROM_BYTES: usize = 64 << 20;
/// A search for actors follows only this many refs inside objects, or a chain of results would take quadratic time.
pub(super) const MOST_REFS_FOLLOWED: usize = 64;

/// Whether keeping these objects alive is known to keep no actor alive. What is inside another process's object cannot be
/// seen from here, and is taken to be harmless until its owner says otherwise.
fn is_harmless(objects: &Objects, spans: &[Span]) -> bool {
    let (mut inside, mut seen) = (Vec::new(), Set::default());
    let mut is_harmless = |id: RecordId, is_argument: bool, inside: &mut Vec<RecordId>| {
        let Some(record) = objects.get(id).filter(|record| !record.keeps_an_actor()) else { return false };
        if record.has_refs_inside() && seen.insert(id) {
            let nested = record.nested_refs().iter().flat_map(|(_, spans)| spans);
            inside.extend(nested.map(|span| span.record).take(MOST_REFS_FOLLOWED + 1));
        }
        if objects.owns(id) {
            return !record.is_living_actor() && !record.is_ended_actor() && !record.is_pending();
        }
        // An actor's record has no heir, is never stored, and is no run of puts.
        is_argument || objects.standby().get(id).is_some() || record.locations().is_some() || id.is_run_of_puts()
    };
    if !spans.iter().all(|span| is_harmless(span.record, true, &mut inside)) {
        return false;
    }
    for _ in 0..MOST_REFS_FOLLOWED {
        let Some(id) = inside.pop() else { break };
        if !is_harmless(id, false, &mut inside) {
            return false;
        }
    }
    inside.is_empty()
}

/// Returns the refs with which the lineage keeps these objects.
pub(super) fn as_held(objects: &Objects, span: Span) -> Span {
    if is_harmless(objects, &[span]) { span } else { span.weak() }
}

fn hold_of(spans: &[Span]) -> Hold {
    if Objects::pins_list(spans) { Hold::Pins } else { Hold::Refs }
}

impl Tasks {
    /// Whether a long argument or function should be put, and not be kept in this process's memory with its task.
    pub fn prefers_stored_arguments(&self) -> bool {
        self.table.totals().long_argument_bytes >= STORE_ARGUMENTS_FROM_BYTES
    }

    /// Enters a task that is finishing in the lineage. Call this while the task still keeps its dependencies alive. If
    /// its result is not stored, it is a worker's, which may yet store the result for an heir.
    pub(super) fn add_to_lineage(&mut self, ctx: &mut Context, objects: &mut Objects, id: RecordId, is_stored: bool) {
        self.note_effects_behind(objects, id);
        let (task, mut needs) = (&self.table[id], Needs::default());
        let mut prospect = task.prospect;
        for span in self.inputs(task).map(|input| input.span()) {
            let record = &objects[span.record];
            // A small value stays for as long as any task names it, but its own task does not. So a chain of small results
            // keeps only what its last task needs. A worker keeps a ref to what it is likely to hand over.
            let can_be_made =
                || record.has_task() && !self.is_being_cut(span.record) && !self.may_outlive_task_of(task, span.record);
            let can_be_had = if record.is_in_memory() { ctx.is_driver() || !is_stored } else { can_be_made() };
            if span.record.owner == ctx.id() && can_be_had && !record.has_refs_inside() {
                let of_input = if record.is_in_memory() { Prospect::Good } else { self.prospect_of(span.record) };
                if may_count_on(&task.template, of_input) {
                    prospect = prospect.max(of_input);
                    continue;
                }
            }
            needs.held.push(span);
        }
        let nested = task.nested_refs();
        needs.holds_nested_refs = !nested.is_empty() && is_harmless(objects, nested);
        needs.held.extend(nested.iter().filter(|_| !needs.holds_nested_refs));
        needs.weak = needs.held.extract_if(.., |span| !is_harmless(objects, &[*span])).map(Span::weak).collect();
        let is_worse = mem::replace(&mut self.table[id].prospect, prospect) < prospect;
        let items = Vec::from_iter(self.streams.repeatable_items(id).filter(|_| is_worse));
        items.into_iter().chain([id]).for_each(|result| self.owe_copy_if_doubtful(id, result));
        self.hold(ctx, objects, id, needs);
        let needs = self.lineage.get(id.serial).expect("it was just entered");
        let nested = if needs.holds_nested_refs { self.table[id].nested_refs() } else { &[] };
        for span in needs.held.iter().chain(nested).chain(&needs.weak) {
            if !span.is_weak() {
                objects.look_for_actors_inside(ctx, span.record);
            }
            if span.record.owner != ctx.id() {
                objects.watch_holders_of(span.record);
            } else {
                objects.arguments_mut().review_at(ctx.now(), span.record);
            }
        }
        if needs.holds_any() {
            self.announce_lineage(ctx, objects);
        }
    }

    /// Call this for a task with a stored result, before it enters the lineage.
    pub(super) fn add_to_chain(&mut self, ctx: &Context, objects: &mut Objects, placement: &Placement, id: RecordId) {
        let Some(list) = self.table[id].input_list() else { return };
        let time_to_make = |input: RecordId| {
            self.table.get(input.task()).and_then(|it| placement.estimate(it.template.function).0).unwrap_or_default()
        };
        let results = self.streams.repeatable_items(id).chain([id]);
        self.kept_stages.on_results(ctx, objects, results, (list, self.input_lists.records(list)), time_to_make);
    }

    /// Has a finished task keep these alive, in place of whatever it has kept until now.
    fn hold(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId, needs: Needs) {
        let nested = if needs.holds_nested_refs { self.table[id].nested_refs() } else { &[] };
        for spans in [&needs.held, nested] {
            objects.keep_alive(ctx, spans);
            self.held.add(spans, hold_of(spans));
        }
        objects.add_refs(ctx, &needs.weak);
        self.held.add(&needs.weak, Hold::Refs);
        self.remove_from_lineage(ctx, objects, id);
        self.lineage.insert(id.serial, needs);
    }

    /// Has a finished task keep more of its inputs alive, which must have no refs inside.
    pub(super) fn hold_too(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId, inputs: Vec<Span>) {
        let old = self.lineage.get(id.serial).expect("the task has finished");
        let needs = Needs { held: [&old.held[..], &inputs].concat(), weak: old.weak.clone(), ..*old };
        self.hold(ctx, objects, id, needs);
    }

    /// Whether `task` may still be able to run when the nodes that are needed to make this input have gone.
    pub(super) fn may_outlive_task_of(&self, task: &Task, input: RecordId) -> bool {
        self.get(input.task()).is_some_and(|it| it.template.may_be_outlived_by(&task.template))
    }

    /// Makes weak the refs to the objects that have turned out to keep an actor alive.
    pub fn let_go_of_actors(&mut self, ctx: &mut Context, objects: &mut Objects) {
        for id in self.lineage.holding().map(|serial| ctx.own_record(serial)).collect::<Vec<_>>() {
            let needs = self.lineage.get(id.serial).expect("a task that holds something is in the lineage");
            let nested = if needs.holds_nested_refs { self.table[id].nested_refs().to_vec() } else { Vec::new() };
            if is_harmless(objects, &needs.held) && is_harmless(objects, &nested) {
                let has_actor = |span: &Span| objects.get(span.record).is_some_and(Record::keeps_an_actor);
                if self.table[id].prospect == Prospect::Good && needs.weak.iter().any(has_actor) {
                    self.lineage.unreviewed.insert(id.serial);
                }
                continue;
            }
            let all = needs.held.iter().chain(&nested).map(|&span| as_held(objects, span));
            let (weak, held): (Vec<_>, Vec<_>) = all.partition(|span| span.is_weak());
            let needs = Needs { held, weak: [&weak[..], &needs.weak].concat(), holds_nested_refs: false };
            self.hold(ctx, objects, id, needs);
        }
        let weakened = self.inherited.weaken(|span| objects.get(span.record).is_some_and(Record::keeps_an_actor));
        objects.weaken(ctx, &weakened);
    }

    pub fn note_lost_holders(&mut self, ctx: &Context, objects: &Objects) {
        self.kept_stages.on_node_health_changed(ctx, objects);
    }

    /// Returns whether the record was kept in case a finished task has to be run again. It is not any more.
    pub fn stop_keeping(&mut self, objects: &mut Objects, id: RecordId) -> bool {
        self.kept_stages.release(objects, id)
    }

    pub fn in_lineage(&self) -> impl Iterator<Item = RecordId> {
        self.table.iter().filter(|(_, task)| !task.is_unfinished()).map(|(id, _)| id).chain(self.inherited.tasks())
    }

    /// Releases what a task in the lineage keeps alive. The task is about to be run again or to be forgotten.
    pub(super) fn remove_from_lineage(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        let Some(Needs { held, weak, holds_nested_refs }) = self.lineage.remove(id.serial) else { return };
        let nested = if holds_nested_refs { self.table[id].nested_refs() } else { &[] };
        for spans in [&held, nested] {
            objects.stop_keeping_alive(ctx, spans);
            self.held.remove(spans, hold_of(spans));
        }
        objects.release_all(ctx, &weak);
        self.held.remove(&weak, Hold::Refs);
    }
}

/// These methods make room when the disks are full.
impl Tasks {
    /// What the lineage keeps alive may have been copied to further nodes since the last task finished.
    pub fn tick_lineage(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.break_cycles(ctx, objects);
        self.ask_for_further_copies(ctx, objects);
        self.copy_items_that_rest_on_actors(ctx, objects);
        self.copy_what_rests_on_actors_of_dead_workers(ctx, objects);
        self.ask_for_owed_copies(ctx, objects);
        self.tick_budgets(ctx, objects);
        self.kept_stages.tick(ctx, objects, &self.held);
        if !self.kept_stages.is_empty() || self.lineage.holding().len() > 0 || self.inherited.len() > 0 {
            self.announce_lineage(ctx, objects);
        }
        if self.lineage.is_incomplete() {
            self.ask_for_spares(ctx, objects);
        }
    }

    /// Some result may no longer be computed again, although its task is deterministic.
    fn on_lineage_cut(&mut self, ctx: &mut Context, objects: &Objects) {
        self.lineage.mark_incomplete();
        self.ask_for_spares(ctx, objects);
    }

    fn ask_for_spares(&mut self, ctx: &mut Context, objects: &Objects) {
        let job = JobId { driver: ctx.driver_id() };
        for node in objects.holders().filter(|&node| self.lineage.mark_asked_for_spares(node)) {
            ctx.send_to_node(node, OwnerToNode::WantSpares(job));
        }
    }

    /// Has each node that may store what the lineage keeps alive say so when its disk is full.
    pub(super) fn announce_lineage(&mut self, ctx: &mut Context, objects: &Objects) {
        for node in objects.holders().filter(|&node| self.lineage.mark_announced_to(node)) {
            ctx.send_to_node(node, OwnerToNode::KeepsLineage);
        }
    }

    /// A node's disk is full. Unless that `is_lasting`, no task is forgotten.
    ///
    /// Of the tasks that may keep something alive on it, forgets the older half, or all of them
    /// if `is_urgent`. A task stays if a result that has no readable replica needs it.
    pub fn make_room_on_disk(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        node: NodeId,
        is_urgent: bool,
        is_lasting: bool,
    ) {
        if self.kept_stages.give_way(ctx.now(), objects) {
            self.input_lists.release_read_inputs_soon(ctx.now());
            if !is_urgent {
                return;
            }
        }
        let awaiting_copies = self.withdraw_arguments(ctx, objects, node);
        if !is_lasting {
            return;
        }
        let mut known = Map::default();
        let mut may_be_on_node = |span: &Span| {
            *known.entry(span.record).or_insert_with(|| {
                objects.get(span.record).is_some_and(|record| match record.state() {
                    _ if record.has_refs_inside() => true,
                    RecordState::Stored(locations) if objects.owns(span.record) => {
                        locations.all_holders().contains(&node)
                    }
                    RecordState::Value(_) | RecordState::Pieces(_) | RecordState::Failed(_) => {
                        !objects.owns(span.record)
                    }
                    // A borrower knows neither what is inside an object, nor where its replicas have moved.
                    _ => true,
                })
            })
        };
        let mut own = Vec::from_iter(self.lineage.holding().map(|serial| ctx.own_record(serial)).filter(|&id| {
            let needs = self.lineage.get(id.serial).expect("a task that holds something is in the lineage");
            let nested = if needs.holds_nested_refs { self.table[id].nested_refs() } else { &[] };
            needs.held.iter().chain(&needs.weak).chain(nested).any(&mut may_be_on_node)
        }));
        let mut inherited = Vec::from_iter(self.inherited.keeping(may_be_on_node));
        inherited.sort_unstable_by_key(|id| id.serial);
        let needed = self.tasks_behind(objects, []);
        for tasks in [&mut own, &mut inherited] {
            tasks.retain(|id| !needed.contains(id) && (is_urgent || !awaiting_copies.contains(id)));
            tasks.truncate(tasks.len().div_ceil(if is_urgent { 1 } else { 2 }));
        }
        if !own.is_empty() || !inherited.is_empty() {
            self.on_lineage_cut(ctx, objects);
            self.copy_what_rests_on(ctx, objects, own.iter().chain(&inherited).copied().collect());
        }
        let of_inherited = inherited.iter().map(|&id| &self.inherited.task_and_share_of_bytes(id).0.template);
        if let Some(template) =
            own.iter().map(|&id| &self.table[id].template).chain(of_inherited).find(|it| !it.second_copy)
            && !mem::replace(&mut self.lineage.has_warned_of_single_copies, true)
        {
            ctx.warn(format!(
                "A disk is full, so the arguments of finished calls of {} were dropped. With copies=1, their results cannot \
                 survive their node until there is room for a further copy. Free some disk, or leave copies at 2.",
                template.name
            ));
        }
        own.into_iter().for_each(|id| self.forget(ctx, objects, id));
        inherited.into_iter().for_each(|id| self.give_up_on_inherited(ctx, objects, id));
    }

    /// Frees the room that the lineage takes on a node without cutting it, first for results with one replica.
    /// Returns the tasks for
    /// which that has to wait for a copy.
    fn withdraw_arguments(&mut self, ctx: &mut Context, objects: &mut Objects, node: NodeId) -> Set<RecordId> {
        let behind = [false, true].map(|second_copy| {
            let wanted =
                self.table.iter().filter(|(id, it)| it.template.second_copy == second_copy && objects[*id].has_refs());
            self.tasks_behind(objects, wanted.map(|(id, _)| id))
        });
        let (mut awaiting_copies, mut has_withdrawn_any) = (Set::default(), false);
        for id in behind.into_iter().flatten() {
            let Some(needs) = self.lineage.get(id.serial).filter(|_| id.owner == ctx.id()) else { continue };
            let nested = if needs.holds_nested_refs { self.table[id].nested_refs() } else { &[] };
            // What the program still uses must go on being served by the nodes.
            for span in needs.held.iter().chain(nested).filter(|&span| self.held.share_of([span]) > 0) {
                let record =
                    objects.get(span.record).filter(|it| span.record.owner == ctx.id() && !it.has_refs_inside());
                let can_move = record.and_then(Record::locations).is_some_and(|it| {
                    it.pieces == 1 && it.all_holders().contains(&node) && objects.can_withdraw_argument(ctx, it.bytes)
                });
                if can_move && objects.restore_argument(ctx, span.record) {
                    has_withdrawn_any = true;
                } else if can_move {
                    objects.want_copy_of_argument(ctx, span.record);
                    awaiting_copies.insert(id);
                }
            }
        }
        // The next shortage may not be met in this way.
        if has_withdrawn_any {
            self.on_lineage_cut(ctx, objects);
        }
        awaiting_copies
    }

    /// The tasks that it would take to make these records again, and those that are unavailable. An input whose task is being
    /// cut may be freed later, so its task counts too.
    pub(super) fn tasks_behind(&self, objects: &Objects, records: impl IntoIterator<Item = RecordId>) -> Set<RecordId> {
        let is_readable = |id: &RecordId| {
            !objects.unavailable().contains(*id)
                && !self.is_being_cut(*id)
                && objects.get(*id).is_some_and(|it| !it.is_freed() && !it.has_trimmed_any())
        };
        let mut to_visit = Vec::from_iter(objects.unavailable().ids().chain(records));
        let mut found = Set::default();
        while let Some(id) = to_visit.pop() {
            if found.insert(id.task()) {
                let own = self.get(id.task()).into_iter().flat_map(|task| self.inputs(task));
                let inherited = self.inherited.get(id).into_iter().flat_map(|(task, _)| task.inputs.iter().copied());
                to_visit.extend(own.chain(inherited).map(|input| input.record).filter(|it| !is_readable(it)));
            }
        }
        found
    }
}
