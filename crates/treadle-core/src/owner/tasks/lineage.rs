//! What a finished task keeps alive so that it can be run again, and which tasks are forgotten when room is short.
//!
//! A task in the lineage keeps everything that it needs and that cannot be computed again: puts, other processes' objects
//! and the refs inside its arguments. It also keeps any input that has refs inside, so a rerun is never given a ref whose
//! object has been freed. A full disk refuses new objects, and costs the lineage nothing.
//!
//! A task keeps no actor alive, because a program counts on an actor's end to free resources. So its refs to whatever may
//! have an actor's handle inside are weak (see [`Span::weak`]). A rerun may therefore be given a handle to a dead actor.

use super::Tasks;
use super::state::lineage::Needs;
use super::state::table::Totals;
use crate::Set;
use crate::owner::objects::{Objects, Record};
use crate::owner::session::Context;
use crate::protocol::ids::{JobId, RecordId, Span};
use crate::protocol::message::OwnerToNode;

/// Beyond this many bytes, not counting long arguments and functions, the oldest tasks are forgotten.
const MOST_LINEAGE_BYTES: usize = 256 << 20;
/// Once the lineage has this many bytes of long arguments and functions, those of new tasks go to the store. The tasks
/// that are in the backlog by then still bring theirs, so the limit on all of them leaves room for a full backlog.
const STORE_ARGUMENTS_FROM_BYTES: usize = 64 << 20;
const MOST_ARGUMENT_BYTES: usize = 1 << 30;

/// Whether keeping these objects alive keeps no actor alive. What is inside another process's object cannot be seen from
/// here, and is taken to be harmless until its owner says otherwise.
fn is_harmless(objects: &Objects, spans: &[Span]) -> bool {
    let (mut inside, mut seen) = (Vec::new(), Set::default());
    let mut is_harmless = |id: RecordId, is_argument: bool, inside: &mut Vec<RecordId>| {
        let Some(record) = objects.get(id).filter(|record| !record.keeps_an_actor()) else { return false };
        if record.has_refs_inside() && seen.insert(id) {
            inside.extend(record.nested_refs().iter().flat_map(|(_, spans)| spans).map(|span| span.record));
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
    while let Some(id) = inside.pop() {
        if !is_harmless(id, false, &mut inside) {
            return false;
        }
    }
    true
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
            let can_be_had = if record.is_in_memory() { ctx.is_driver() || !is_stored } else { record.has_task() };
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
        self.lineage.insert(id.serial, needs);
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

    /// The job's results may have been stored on further nodes since the lineage was cut.
    pub fn tick_lineage(&mut self, ctx: &mut Context, objects: &Objects) {
        if self.lineage.is_incomplete() {
            self.ask_for_spares(ctx, objects);
        }
    }

    /// Some result may no longer be computed again, although its task is deterministic.
    pub(super) fn on_lineage_cut(&mut self, ctx: &mut Context, objects: &Objects) {
        self.lineage.mark_incomplete();
        self.ask_for_spares(ctx, objects);
    }

    fn ask_for_spares(&mut self, ctx: &mut Context, objects: &Objects) {
        let job = JobId { driver: ctx.driver_id() };
        for node in objects.holders().filter(|&node| self.lineage.mark_asked_for_spares(node)) {
            ctx.send_to_node(node, OwnerToNode::WantSpares(job));
        }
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

    pub(super) fn forget_oldest_beyond_limit(&mut self, ctx: &mut Context, objects: &mut Objects) {
        while let Some(oldest) = self.lineage.oldest() {
            let Totals { lineage_bytes, long_argument_bytes, .. } = *self.table.totals();
            let other_bytes = lineage_bytes - long_argument_bytes + self.lineage.bytes() + self.input_lists.bytes();
            if other_bytes < MOST_LINEAGE_BYTES && long_argument_bytes < MOST_ARGUMENT_BYTES {
                return;
            }
            self.on_lineage_cut(ctx, objects);
            self.give_up_on(ctx, objects, ctx.own_record(oldest));
        }
    }

    /// Forgets a task whose result may be waiting for a rerun.
    fn give_up_on(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        self.forget(ctx, objects, id);
        if objects.unavailable().contains(id) {
            objects.examine_soon(id);
        }
    }
}
