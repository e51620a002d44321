//! The lineage's budgets, and how its oldest tasks are cut to stay within them.
//!
//! Finished tasks may take an eighth of their owner's memory. What only they keep alive may take half as many bytes as the
//! cluster's stores have. Beyond either budget, a *cut* takes the lineage down to three quarters of it, in three phases:
//!
//! 1. The oldest tasks are chosen. So is every task that reads a freed result of a chosen one, since it could not be run
//!    again anyway. A task that reads a result which is still wanted keeps that result alive from then on. So a long chain
//!    is replaced by a checkpoint of its latest value.
//! 2. The holders of the chosen tasks' wanted results give each a spare replica, unless a lack of room lasts.
//! 3. The tasks are forgotten, except those behind a result that is out of reach, or whose holders have not answered.
//!
//! The driver cuts only those inherited tasks whose creators are dead. It asks a living creator to make the cut, since only
//! that knows which of its later tasks will read the results. `journal/lineage-budgets.md` has the options that lost.

use std::sync::Arc;
use std::time::Duration;
use std::{iter, mem};

use super::Tasks;
use super::state::cut::{Cut, Kind, Phase, Size};
use super::state::held::Held;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::owner::types::Effect;
use crate::protocol::ids::{NodeId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{LIST_LIMIT, OwnerToNode, OwnerToOwner, RequestId};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::time::Time;
use crate::protocol::timing::{PROMISED_LIMIT, SHORTAGE_ENDS_AFTER};
use crate::{Map, Set};

/// A cut stops choosing once it has this many results to copy, so that it soon ends and frees something.
const MOST_RESULTS: usize = 32 << 10;
/// A cut waits for its copies for `PROMISED_LIMIT`, plus the time that they take at this rate.
const SLOWEST_COPY_BYTES_PER_SECOND: u64 = 10 << 20;
/// A lineage of up to this size holds up no submission, however small its budget is.
const HARMLESS_BYTES: u64 = 64 << 20;
/// The size of a held object includes at most this many of the objects inside it.
const MOST_OBJECTS_INSIDE: usize = 256;

fn budget(ctx: &Context) -> Size {
    Size { memory: ctx.lineage_memory_budget(), stored: ctx.lineage_store_budget() }
}

/// Returns the bytes in the stores that would be freed if no finished task held this record.
fn bytes_kept_for_reruns(ctx: &Context, objects: &Objects, id: RecordId, held: Held, is_bequeathing: bool) -> u64 {
    // A living worker counts what its tasks hold, and knows whether its program holds that too.
    if held.own_spans == 0 && !objects.owns(id) && !ctx.is_dead(id.owner) {
        return 0;
    }
    let (mut to_visit, mut bytes) = (vec![(id, held.refs)], 0);
    for _ in 0..MOST_OBJECTS_INSIDE {
        let Some((id, explained)) = to_visit.pop() else { break };
        let Some(record) = objects.get(id) else { continue };
        // The driver borrows whatever the tasks that it was left hold.
        let is_lent = is_bequeathing && objects.borrowers().of(id).any(|it| it == ctx.driver_id());
        if record.live_ref_count() <= explained + if is_lent { record.kept_count() } else { 0 } {
            bytes += record.locations().map_or(0, |it| it.mean_piece_bytes() * record.kept_count() as u64);
            let inside = record.nested_refs().iter().flat_map(|(_, spans)| spans).take(MOST_OBJECTS_INSIDE);
            to_visit.extend(inside.map(|span| (span.record, span.indices().len())));
        }
    }
    bytes
}

/// These methods compare the lineage with its budgets.
impl Tasks {
    fn lineage_size(&self) -> Size {
        let own = self.table.totals().lineage_bytes + self.lineage.bytes() + self.input_lists.bytes();
        Size { memory: (own + self.inherited.bytes()) as u64, stored: self.held.stored_bytes() }
    }

    /// Whether tasks finish so much faster than their results are copied that new ones must wait for the cut to end.
    pub(super) fn is_cut_behind(&self, ctx: &Context) -> bool {
        self.cut.is_some()
            && !self.lineage.has_permit_since_cut
            && self.lineage_size().memory > (2 * ctx.lineage_memory_budget()).max(HARMLESS_BYTES)
    }

    pub(super) fn tick_budgets(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let is_bequeathing = !self.bequeathed.is_empty();
        self.held.review(|id, held| bytes_kept_for_reruns(ctx, objects, id, held, is_bequeathing));
        self.end_copying_if_done(ctx, objects);
        self.start_cut_if_due(ctx);
    }

    pub fn on_asked_to_cut(&mut self, up_to: u64) {
        self.lineage.asked_to_cut_up_to = self.lineage.asked_to_cut_up_to.max(Some(up_to));
    }

    fn start_cut_if_due(&mut self, ctx: &Context) {
        if self.cut.is_some() || (self.lineage.is_empty() && self.inherited.len() == 0) {
            return;
        }
        let (size, budget) = (self.lineage_size(), budget(ctx));
        let excess = |size: u64, budget: u64| if size > budget { size - budget / 4 * 3 } else { 0 };
        let excess = Size { memory: excess(size.memory, budget.memory), stored: excess(size.stored, budget.stored) };
        let asked_up_to = self.lineage.asked_to_cut_up_to.take();
        if !excess.is_zero() || asked_up_to.is_some() {
            // Nothing orders the tasks of different processes, so the two kinds take turns at being the older.
            self.lineage.kind_cut_first = self.lineage.kind_cut_first.other();
            self.cut = Some(Cut::new(excess, self.lineage.kind_cut_first, asked_up_to).into());
        }
    }

    pub(super) fn is_being_cut(&self, record: RecordId) -> bool {
        self.cut.as_ref().is_some_and(|cut| cut.tasks.contains(&record.task()))
    }

    pub fn has_cut_to_advance(&self) -> bool {
        self.cut.as_ref().is_some_and(|cut| !matches!(cut.phase, Phase::Copying { .. }))
    }

    /// Looks at one task, or forgets one.
    pub fn advance_cut(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let mut cut = self.cut.take().expect("a cut is under way");
        match &mut cut.phase {
            &mut Phase::Choosing { kind, after, is_second } => match self.next_candidate(ctx, &cut, kind, after) {
                Some(id) => {
                    cut.phase = Phase::Choosing { kind, after: Some(id), is_second };
                    match kind {
                        Kind::Own => self.consider_own(ctx, objects, &mut cut, id),
                        Kind::Inherited => self.consider_inherited(ctx, objects, &mut cut, id),
                    }
                }
                None if is_second => ask_for_copies(ctx, &mut cut, self.lineage.shortage_ends_at),
                None => {
                    cut.may_have_readers = false;
                    cut.phase = Phase::Choosing { kind: kind.other(), after: None, is_second: true };
                }
            },
            Phase::Copying { .. } => {}
            Phase::Forgetting(left) => match left.pop() {
                Some(id) => self.forget_for_budget(ctx, objects, id),
                None => return self.end_cut(ctx, objects, *cut),
            },
        }
        self.cut = Some(cut);
        self.end_copying_if_done(ctx, objects);
    }
}

/// These methods choose the tasks of a cut.
impl Tasks {
    fn next_candidate(&self, ctx: &Context, cut: &Cut, kind: Kind, after: Option<RecordId>) -> Option<RecordId> {
        let after_serial = after.map(|id| id.serial);
        let wants_any = cut.may_have_readers || cut.excess.memory > 0 || cut.bequeathed_up_to > after_serial;
        match kind {
            _ if !wants_any && cut.excess.stored == 0 => None,
            Kind::Own if wants_any => self.lineage.next_after(after_serial).map(|it| ctx.own_record(it)),
            Kind::Own => self.lineage.next_holding_after(after_serial).map(|it| ctx.own_record(it)),
            Kind::Inherited => self.inherited.next_task_after(after),
        }
    }

    fn consider_own(&mut self, ctx: &Context, objects: &mut Objects, cut: &mut Cut, id: RecordId) {
        let (task, needs) = (&self.table[id], self.lineage.get(id.serial).expect("it was just listed"));
        let nested = if needs.holds_nested_refs { task.nested_refs() } else { &[] };
        let list = task.input_list().map_or(0, |list| self.input_lists.share_of_bytes(list));
        let size = Size {
            memory: (self.table.share_of_bytes(task) + needs.bytes() + list) as u64,
            stored: self.held.share_of(needs.held.iter().chain(&needs.weak).chain(nested)),
        };
        let is_bequeathed = self.bequeathed.contains(id);
        let mut is_chosen = size.reduces(cut.excess) || (is_bequeathed && Some(id.serial) <= cut.bequeathed_up_to);
        if !is_chosen && cut.may_have_readers {
            let is_cut = |span: &Span| cut.tasks.contains(&span.record.task()) && !objects[span.record].is_in_memory();
            let mut orphans = Vec::from_iter(self.inputs(task).map(|input| input.span()).filter(is_cut));
            let held = Set::from_iter(needs.held.iter().chain(&needs.weak).map(|span| span.record));
            orphans.retain(|span| !held.contains(&span.record));
            // The driver's copy of a task would not know that it must now keep these inputs.
            is_chosen = orphans.iter().any(|span| is_bequeathed || !objects[span.record].keeps_alive(span.indices()));
            if !is_chosen && !orphans.is_empty() {
                self.hold_too(ctx, objects, id, orphans);
            }
        }
        if is_chosen {
            let records = Vec::from_iter(self.streams.repeatable_items(id).chain([id]));
            cut.may_have_readers |= records.iter().any(|&it| objects[it].is_in_lineage());
            choose(objects, cut, (id, size), records);
        }
    }

    fn consider_inherited(&self, ctx: &Context, objects: &mut Objects, cut: &mut Cut, id: RecordId) {
        let (task, bytes) = self.inherited.task_and_share_of_bytes(id);
        let size = Size { memory: bytes as u64, stored: self.held.share_of(&task.held) };
        if !ctx.is_dead(id.owner) {
            if size.reduces(cut.excess) {
                cut.excess = cut.excess.without(size);
                cut.left_to_creators.insert(id.owner, id.serial);
            }
        } else if size.reduces(cut.excess) || self.inherited.producers_of(id).any(|it| cut.tasks.contains(&it.task())) {
            cut.may_have_readers = true;
            choose(objects, cut, (id, size), self.inherited.records_of(id).collect());
        }
    }
}

fn choose(objects: &mut Objects, cut: &mut Cut, (task, size): (RecordId, Size), records: Vec<RecordId>) {
    cut.tasks.insert(task);
    add_results(objects, cut, records);
    cut.excess = if cut.results.len() < MOST_RESULTS { cut.excess.without(size) } else { Size::default() };
}

fn add_results(objects: &mut Objects, cut: &mut Cut, records: Vec<RecordId>) {
    for id in records {
        let record = objects.get(id).filter(|it| objects.owns(id) && (it.has_refs() || it.is_pinned()));
        let locations = match (record, objects.standby().get(id).map(|saved| &saved.outcome)) {
            (Some(record), _) => record.locations(),
            (None, Some(Outcome::Stored(locations))) => Some(locations),
            (None, _) => None,
        };
        cut.results.extend(locations.map(|locations| (id, locations.clone())));
        if let Some(record) = record {
            cut.results_in_memory.extend(record.is_in_memory().then_some(id));
            objects.mark_as_owed_a_spare(id);
            objects.pin(id);
            cut.pinned.push(id);
        }
    }
}

fn ask_for_copies(ctx: &mut Context, cut: &mut Cut, shortage_ends_at: Time) {
    let waits_for_room = ctx.now() >= shortage_ends_at;
    for (creator, up_to) in mem::take(&mut cut.left_to_creators) {
        if ctx.has_credit(creator) {
            ctx.send_to_owner(creator, OwnerToOwner::CutLineage { up_to });
        }
    }
    let (mut by_holder, mut by_backup) = (Map::<NodeId, Vec<_>>::default(), Map::<NodeId, Vec<_>>::default());
    for (id, locations) in &cut.results {
        for (indices, holders) in locations.holdings() {
            let maker = holders.iter().copied().min_by_key(|&node| ctx.health(node));
            let Some(maker) = maker.filter(|&node| ctx.health(node) < Health::GivenUp) else {
                cut.unasked.push(*id);
                continue;
            };
            for node in holders.into_iter().filter(|&node| node != maker && ctx.health(node) != Health::Dead) {
                by_backup.entry(node).or_default().push((locations.stored_as(*id), indices.clone(), maker));
            }
            by_holder.entry(maker).or_default().push((locations.stored_as(*id), indices));
        }
    }
    for (node, stripes) in by_backup {
        stripes.chunks(LIST_LIMIT).for_each(|it| ctx.send_to_node(node, OwnerToNode::BackUpSpares(it.to_vec())));
    }
    for (node, stripes) in by_holder {
        for stripes in stripes.chunks(LIST_LIMIT) {
            let id = ctx.new_request();
            cut.unanswered.insert(id, (node, stripes.iter().map(|(attempt_id, _)| attempt_id.record).collect()));
            ctx.send_to_node(node, OwnerToNode::MakeSpares { id, stripes: stripes.to_vec(), waits_for_room });
        }
    }
    let bytes: u64 = cut.results.iter().map(|(_, locations)| locations.bytes).sum();
    let patience = PROMISED_LIMIT + Duration::from_secs(bytes / SLOWEST_COPY_BYTES_PER_SECOND);
    cut.phase = Phase::Copying { until: ctx.now() + patience };
}

/// These methods wait for the further copies, and forget the tasks.
impl Tasks {
    /// These tasks are about to be forgotten with no wait. Asks for further copies of their wanted results, and of those that
    /// were made from their results.
    pub(super) fn copy_what_rests_on(&mut self, ctx: &mut Context, objects: &mut Objects, tasks: Set<RecordId>) {
        self.copy_results_of(ctx, objects, self.with_their_readers(ctx, tasks));
    }

    /// Adds the finished tasks that have read the results of these, at any remove.
    pub(super) fn with_their_readers(&self, ctx: &Context, mut tasks: Set<RecordId>) -> Set<RecordId> {
        let mut lists = Map::default();
        let oldest = tasks.iter().filter(|id| id.owner == ctx.id()).map(|id| id.serial).min();
        for serial in iter::successors(oldest, |&serial| self.lineage.next_after(Some(serial))) {
            let id = ctx.own_record(serial);
            let Some(list) = self.table[id].input_list() else { continue };
            let reads_one = || self.input_lists.records(list).iter().any(|it| tasks.contains(&it.task()));
            if *lists.entry(list).or_insert_with(reads_one) {
                tasks.insert(id);
            }
        }
        tasks
    }

    pub(super) fn copy_results_of(&mut self, ctx: &mut Context, objects: &mut Objects, tasks: Set<RecordId>) {
        let mut cut = Cut::new(Size::default(), Kind::Own, None);
        for id in tasks {
            let records = match id.owner == ctx.id() {
                true => self.streams.repeatable_items(id).chain([id]).collect(),
                false => self.inherited.records_of(id).collect(),
            };
            choose(objects, &mut cut, (id, Size::default()), records);
        }
        self.copy_without_waiting(ctx, objects, cut);
    }

    /// Their creator has just died, so a result may be wanted by a borrower that has yet to tell the driver.
    pub(super) fn copy_inherited_results_of(&mut self, ctx: &mut Context, objects: &mut Objects, tasks: Set<RecordId>) {
        let mut cut = Cut::new(Size::default(), Kind::Inherited, None);
        let records = tasks.into_iter().flat_map(|id| self.inherited.records_of(id)).filter(|&id| objects.owns(id));
        cut.results.extend(records.filter_map(|id| Some((id, objects.get(id)?.locations()?.clone()))));
        self.copy_without_waiting(ctx, objects, cut);
    }

    pub(super) fn copy_records(&mut self, ctx: &mut Context, objects: &mut Objects, records: Vec<RecordId>) {
        let mut cut = Cut::new(Size::default(), Kind::Own, None);
        add_results(objects, &mut cut, records);
        self.copy_without_waiting(ctx, objects, cut);
    }

    /// No later cut will choose these results again, so a holder that cannot be asked now is asked when it is back.
    fn copy_without_waiting(&mut self, ctx: &mut Context, objects: &mut Objects, mut cut: Cut) {
        ask_for_copies(ctx, &mut cut, self.lineage.shortage_ends_at);
        let unasked = Set::from_iter(cut.unasked);
        for (id, locations) in cut.results.iter().filter(|(id, _)| unasked.contains(id)) {
            for node in locations.all_holders().into_iter().filter(|&node| ctx.health(node) == Health::GivenUp) {
                self.lineage.owed_copies.entry(node).or_default().insert(*id);
            }
        }
        objects.unpin_later(cut.pinned);
    }

    pub(super) fn ask_for_owed_copies(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let is_silence_over = |node: &NodeId| ctx.health(*node) != Health::GivenUp;
        for node in Vec::from_iter(self.lineage.owed_copies.keys().copied().filter(is_silence_over)) {
            let records = self.lineage.owed_copies.remove(&node).into_iter().flatten().collect();
            self.copy_records(ctx, objects, records);
        }
    }

    pub fn on_spares_made(&mut self, ctx: &mut Context, objects: &Objects, id: RequestId, has_lacked_room: bool) {
        if has_lacked_room {
            self.lineage.shortage_ends_at = ctx.now() + SHORTAGE_ENDS_AFTER;
        }
        self.cut.iter_mut().for_each(|cut| _ = cut.unanswered.remove(&id));
        self.end_copying_if_done(ctx, objects);
    }

    fn end_copying_if_done(&mut self, ctx: &mut Context, objects: &Objects) {
        let Some(cut @ Cut { phase: Phase::Copying { until }, .. }) = self.cut.as_deref() else { return };
        if ctx.now() < *until && cut.unanswered.values().any(|&(node, _)| ctx.health(node) < Health::GivenUp) {
            return;
        }
        let was_remade = |(id, asked): &&(RecordId, Arc<ReplicaLocations>)| {
            objects.get(*id).and_then(|record| record.locations()).is_some_and(|now| now.attempt != asked.attempt)
        };
        let remade = cut.results.iter().filter(was_remade).map(|(id, _)| id);
        let stored_since = cut.results_in_memory.iter().filter(|&&id| objects[id].locations().is_some());
        let unanswered = cut.unanswered.values().flat_map(|(_, ids)| ids);
        let uncopied = unanswered.chain(&cut.unasked).chain(remade).chain(stored_since);
        let needed = self.tasks_behind(objects, uncopied.copied());
        let mut tasks = Vec::from_iter(cut.tasks.iter().copied().filter(|id| !needed.contains(id)));
        tasks.sort_unstable();
        let cut = self.cut.as_mut().expect("it was just seen");
        cut.tasks.retain(|id| !needed.contains(id));
        if !tasks.is_empty() {
            ctx.emit(Effect::LineageCut(tasks.clone()));
        }
        cut.phase = Phase::Forgetting(tasks);
    }

    /// A task may have been dropped with its result, or be running again, since it was chosen.
    fn forget_for_budget(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        if id.owner != ctx.id() && !self.inherited.is_running(id) {
            self.give_up_on_inherited(ctx, objects, id);
        } else if self.get(id).is_some_and(|task| !task.is_unfinished()) {
            self.forget(ctx, objects, id);
        }
    }

    fn end_cut(&mut self, ctx: &mut Context, objects: &mut Objects, cut: Cut) {
        objects.unpin_later(cut.pinned);
        self.lineage.has_permit_since_cut = true;
        self.wake_submitters_if_room(ctx);
        // Only a cut that was held to its limit is followed at once, since the sizes of the records are up to a tick old.
        if cut.results.len() >= MOST_RESULTS && !cut.tasks.is_empty() {
            self.start_cut_if_due(ctx);
        }
    }
}
