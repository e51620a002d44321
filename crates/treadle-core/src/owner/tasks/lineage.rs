//! What a finished task keeps alive so that it can be run again, and when the lineage has no room for more tasks.
//!
//! A task in the lineage keeps everything that it needs and that cannot be computed again: puts, other processes' objects,
//! the results of tasks that are tied to other nodes, and the refs inside its arguments. It also keeps any input that has
//! refs inside, so a rerun is never given a ref whose object has been freed.
//!
//! A lineage that has filled its share of memory refuses new tasks. But it must never be the cause of a full disk, so the
//! oldest tasks are forgotten when a replica finds no room anywhere. A task that is forgotten may be behind any later
//! result, so from then on the job's results with one replica get spare replicas.
//!
//! A task keeps no actor alive, because a program counts on an actor's end to free resources. So its refs to whatever may
//! have an actor's handle inside are weak (see [`Span::weak`]). A rerun may therefore be given a handle to a dead actor.

use super::Tasks;
use super::state::lineage::Needs;
use super::state::table::Task;
use crate::owner::objects::{Objects, Record, RecordState};
use crate::owner::session::Context;
use crate::protocol::ids::{JobId, NodeId, OwnerId, RecordId, Span};
use crate::protocol::message::{OwnerToNode, OwnerToOwner};
use crate::{Map, Set};

/// Once the finished tasks take this much of a process's memory, it refuses the tasks that could add to them.
const MOST_LINEAGE_BYTES: usize = 2 << 30;
/// Once the lineage has this many bytes of long arguments and functions, those of new tasks go to the store.
const STORE_ARGUMENTS_FROM_BYTES: usize = 64 << 20;
/// A search for actors follows only this many refs inside objects, or a chain of results would take quadratic time.
const MOST_REFS_FOLLOWED: usize = 64;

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
            return !record.is_living_actor() && !record.is_pending();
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

impl Tasks {
    /// Whether a long argument or function should be put, and not be kept in this process's memory with its task.
    pub fn prefers_stored_arguments(&self) -> bool {
        self.table.totals().long_argument_bytes >= STORE_ARGUMENTS_FROM_BYTES
    }

    /// Enters a task that is finishing in the lineage. Call this while the task still keeps its dependencies alive. If
    /// its result is not stored, it is a worker's, which may yet store the result for an heir.
    pub(super) fn add_to_lineage(&mut self, ctx: &mut Context, objects: &mut Objects, id: RecordId, is_stored: bool) {
        let (task, mut needs) = (&self.table[id], Needs::default());
        for span in self.inputs(task).map(|input| input.span()) {
            let record = &objects[span.record];
            // A small value stays for as long as any task names it, but its own task does not. So a chain of small results
            // keeps only what its last task needs. A worker keeps a ref to what it is likely to hand over.
            let can_be_made = || record.has_task() && !self.may_outlive_task_of(task, span.record);
            let can_be_had = if record.is_in_memory() { ctx.is_driver() || !is_stored } else { can_be_made() };
            if span.record.owner == ctx.id() && can_be_had && !record.has_refs_inside() {
                continue;
            }
            needs.held.push(span);
        }
        let nested = task.nested_refs();
        needs.holds_nested_refs = !nested.is_empty() && is_harmless(objects, nested);
        needs.held.extend(nested.iter().filter(|_| !needs.holds_nested_refs));
        needs.weak = needs.held.extract_if(.., |span| !is_harmless(objects, &[*span])).map(Span::weak).collect();
        let nested = if needs.holds_nested_refs { nested } else { &[] };
        objects.keep_alive(ctx, &needs.held);
        objects.keep_alive(ctx, nested);
        objects.add_refs(ctx, &needs.weak);
        for span in needs.held.iter().chain(nested).chain(&needs.weak) {
            if !span.is_weak() {
                objects.look_for_actors_inside(ctx, span.record);
            }
            if span.record.owner != ctx.id() {
                objects.watch_holders_of(span.record);
            }
        }
        if needs.holds_any() {
            self.announce_lineage(ctx, objects);
        }
        self.lineage.insert(id.serial, needs);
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
                continue;
            }
            let old = self.lineage.remove(id.serial).expect("it was just seen");
            let all = old.held.iter().chain(&nested).map(|&span| as_held(objects, span));
            let (weak, held): (Vec<_>, Vec<_>) = all.partition(|span| span.is_weak());
            objects.keep_alive(ctx, &held);
            objects.add_refs(ctx, &weak);
            objects.stop_keeping_alive(ctx, &old.held);
            objects.stop_keeping_alive(ctx, &nested);
            self.lineage.insert(id.serial, Needs { held, weak: [weak, old.weak].concat(), holds_nested_refs: false });
        }
        let weakened = self.inherited.weaken(|span| objects.get(span.record).is_some_and(Record::keeps_an_actor));
        objects.weaken(ctx, &weakened);
    }

    /// Whether this process has no room for more finished tasks, or the driver has none for those of its workers.
    pub fn is_lineage_full(&self) -> bool {
        let own_bytes = self.table.totals().lineage_bytes + self.lineage.bytes() + self.input_lists.bytes();
        own_bytes + self.inherited.bytes() >= MOST_LINEAGE_BYTES || self.lineage.is_full_in_driver
    }

    /// A worker has left a task to the driver, and must stop making more if the driver is full.
    pub(super) fn stop_worker_if_full(&mut self, ctx: &mut Context, worker: OwnerId) {
        if self.is_lineage_full() && self.lineage.stopped_workers.insert(worker) {
            ctx.send_to_owner(worker, OwnerToOwner::LineageIsFull(true));
        }
    }

    pub fn on_drivers_lineage_changed(&mut self, ctx: &mut Context, is_full: bool) {
        self.lineage.is_full_in_driver = is_full;
        self.admit_tasks_if_room(ctx);
    }

    /// Lets those who were refused go on, if results have been dropped since.
    pub(super) fn admit_tasks_if_room(&mut self, ctx: &mut Context) {
        if !self.is_lineage_full() {
            for worker in self.lineage.stopped_workers.drain() {
                ctx.send_to_owner(worker, OwnerToOwner::LineageIsFull(false));
            }
            self.wake_submitters_if_room(ctx);
        }
    }

    pub fn in_lineage(&self) -> impl Iterator<Item = RecordId> {
        self.table.iter().filter(|(_, task)| !task.is_unfinished()).map(|(id, _)| id).chain(self.inherited.tasks())
    }

    pub fn awaits_room_in_lineage(&self) -> bool {
        !self.lineage.stopped_workers.is_empty()
    }

    /// Releases what a task in the lineage keeps alive. The task is about to be run again or to be forgotten.
    pub(super) fn remove_from_lineage(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        let Some(Needs { held, weak, holds_nested_refs }) = self.lineage.remove(id.serial) else { return };
        objects.stop_keeping_alive(ctx, &held);
        objects.release_all(ctx, &weak);
        if holds_nested_refs {
            objects.stop_keeping_alive(ctx, self.table[id].nested_refs());
        }
    }
}

/// These methods make room when the disks are full.
impl Tasks {
    /// What the lineage keeps alive may have been copied to further nodes since the last task finished.
    pub fn tick_lineage(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.break_cycles(ctx, objects);
        self.admit_tasks_if_room(ctx);
        if self.lineage.holding().len() > 0 || self.inherited.len() > 0 {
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

    /// A node's disk is full. Of the tasks that may keep something alive on it, forgets the older half, or all of them
    /// if `is_urgent`. A task stays if a result that has no readable replica needs it.
    pub fn make_room_on_disk(&mut self, ctx: &mut Context, objects: &mut Objects, node: NodeId, is_urgent: bool) {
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
        let needed = self.tasks_behind_unavailable_records(objects);
        for tasks in [&mut own, &mut inherited] {
            tasks.retain(|id| !needed.contains(id));
            tasks.truncate(tasks.len().div_ceil(if is_urgent { 1 } else { 2 }));
        }
        if !own.is_empty() || !inherited.is_empty() {
            self.on_lineage_cut(ctx, objects);
        }
        own.into_iter().for_each(|id| self.forget(ctx, objects, id));
        inherited.into_iter().for_each(|id| self.give_up_on_inherited(ctx, objects, id));
    }

    fn tasks_behind_unavailable_records(&self, objects: &Objects) -> Set<RecordId> {
        let is_readable = |id: &RecordId| {
            !objects.unavailable().contains(*id)
                && objects.get(*id).is_some_and(|it| !it.is_freed() && !it.has_trimmed_any())
        };
        let mut to_visit =
            Vec::from_iter(objects.iter().map(|(id, _)| id).filter(|&id| objects.unavailable().contains(id)));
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
