//! What happens when no replica of a saved record can be reached.
//!
//! Only the record's owner decides. It waits for the holders until it gives up on them, and then runs the record's task again
//! if it can. An idempotent task is run again as soon as they are suspect. The driver also decides in place of a silent worker whose heir it is.
//!
//! **Guarantees.** The waiters of an unavailable record are told within `LOSS_DEADLINE` of its last being readable, or within
//! `RERUN_DEADLINE` if it is being computed again. A declared loss fails those waiters and deletes nothing, so later readers get the record if a replica comes back. Only
//! the stripes that have no replica within reach are lost. A loss is final only when every node that may be alive has
//! said that it has no replica.
//!
//! **Left to others.** The holders replace lost replicas by themselves (`node/replicator`). `objects` keeps the deadlines
//! and tells the waiters and borrowers. `tasks` reruns a task, and accepts the result only if its digest is the same.
//!
//! **Where a new rule goes.** A rule about what is declared lost, and when, goes in this file. `stripes` judges each
//! stripe's replicas, `holder_reports` keeps the lists of holders true, and `search` asks every node for missing replicas.

mod holder_reports;
mod search;
mod stripes;
#[cfg(test)]
mod tests;

use std::mem;
use std::ops::Range;
use std::time::Duration;

use self::holder_reports::HolderReports;
use self::search::ReplicaSearch;
use self::stripes::{DamagedPieces, Stripes, UnreadableReplicas};
use super::inheritance::InheritanceProtocol;
use super::objects::{DeclaredLoss, Objects, Record, RecordScan, SearchResult};
use super::placement::Placement;
use super::session::{Context, HealthChanges, Reach};
use super::tasks::Tasks;
use crate::Set;
use crate::protocol::failure::Loss;
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToNode, OwnerToOwner, RequestId, UnreadablePieces};
use crate::protocol::time::Time;
use crate::protocol::timing::{BORROWED_RERUN_DEADLINE, RERUN_DEADLINE};

#[derive(Debug, Default)]
pub struct Recovery {
    /// The records that have yet to be examined since someone's health last changed.
    scan: RecordScan,
    /// The same, after a change that matters only to the records that were unavailable.
    unavailable_to_scan: Vec<RecordId>,
    unreadable: UnreadableReplicas,
    /// The attempts whose results are being computed again while some holder cannot read them.
    being_replaced: Set<AttemptId>,
    damaged_pieces: DamagedPieces,
    holder_reports: HolderReports,
    search: ReplicaSearch,
    /// The end of the latest blackout after which the unavailable records were searched for.
    last_blackout_end: Option<Time>,
    /// The records that are past `LOSS_DEADLINE`, and whose reruns may still have time.
    overdue: Set<RecordId>,
    reruns: u64,
}

/// These methods handle failed reads, nodes' reports of their replicas, and changes of health.
impl Recovery {
    /// Only a turn for the worse can put a readable record out of reach, and gossip decides nothing here.
    pub fn on_health_changed(&mut self, objects: &mut Objects, changes: HealthChanges) {
        if changes.owners || changes.reach == Reach::Less {
            self.scan = RecordScan::over(objects.len());
        } else if changes.reach == Reach::NoLess {
            self.unavailable_to_scan = objects.unavailable().ids().collect();
        }
        if changes.owners {
            objects.request_recheck();
        }
    }

    /// Handles [`ObjectEvent::ReadMissed`].
    pub fn on_read_missed(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        id: RecordId,
    ) {
        // An heir's list of holders may be out of date, even if every node on the list is healthy.
        if id.owner != ctx.id() {
            self.search.request(id);
            objects.mark_wanted(id);
        }
        if let Some(locations) = objects.get(id).and_then(Record::locations) {
            self.unreadable.on_read_missed(locations.attempt_id(id));
        }
        self.examine(ctx, objects, placement, tasks, id);
    }

    /// A borrower's read of this object has missed, and the borrower asks where the object is.
    pub fn on_locate(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        from: OwnerId,
        object: ObjectId,
    ) {
        let (id, creator_is_healthy) = (object.record, ctx.health(object.record.owner) == Health::Healthy);
        if objects.is_piece_freed(object) {
            ctx.send_to_owner(from, OwnerToOwner::PieceFreed(object));
        }
        if tasks.can_stand_in(objects, id) {
            objects.stand_in_for_reader(ctx, id);
        }
        if objects.judges_replicas_of(ctx, id) {
            objects.ask_for_if_trimmed(object);
            self.on_read_missed(ctx, objects, placement, tasks, id);
        } else if creator_is_healthy && objects.borrowers().of(id).any(|borrower| borrower == from) {
            // The driver counts this borrow without owning the record. It asks the creator, and passes the answer on.
            objects.report_miss(ctx, object);
        } else {
            // The holders may have changed since this heir was told of them. The reader asks again if it misses again.
            self.search.request(id);
            let cause = if creator_is_healthy { Loss::Freed } else { Loss::OwnerDied };
            let answer = match objects.outcome_as_heir(id) {
                Some(outcome) => OwnerToOwner::Located { record: id, outcome },
                None => OwnerToOwner::Lost { record: id, cause },
            };
            return ctx.send_to_owner(from, answer);
        }
        objects.answer_locate(ctx, id, from);
    }

    /// A node reports replicas that it has. It is told to delete those that nobody wants.
    pub fn on_replica_report(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        (tasks, inheritance): (&Tasks, &mut InheritanceProtocol),
        (node, reported_up_to): (NodeId, u64),
        replicas: Vec<(AttemptId, Range<u32>)>,
    ) {
        let mut attempt_ids = Vec::new();
        for (attempt_id, indices) in replicas {
            let is_expected = is_result_expected(ctx, objects, tasks, inheritance, attempt_id);
            let is_wanted = self.holder_reports.on_replica(ctx, objects, node, (attempt_id, indices), is_expected);
            if !is_wanted && !inheritance.defer_unclaimed_replica(ctx, node, reported_up_to, attempt_id) {
                attempt_ids.push(attempt_id);
            }
        }
        if !attempt_ids.is_empty() {
            ctx.send_to_node(node, OwnerToNode::DeleteOrphans { reported_up_to, attempt_ids });
        }
    }

    pub fn on_replica_lost(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        node: NodeId,
        attempt_id: AttemptId,
        indices: Range<u32>,
    ) {
        // A creator that answers judges its own replicas. Only it knows which pieces are missing because it has freed them.
        let id = attempt_id.record;
        let may_be_freed = || objects.get(id).is_some_and(|record| record.is_possibly_freed(indices.clone()));
        if !objects.owns(id) && !ctx.is_dead(id.owner) && (ctx.health(id.owner) < Health::GivenUp || may_be_freed()) {
            // The holder still has the rest of the stripe. A stand-in that needs this piece must make it again.
            if objects.judges_replicas_of(ctx, id) {
                self.damaged_pieces.add(node, attempt_id, indices);
                objects.examine_soon(id);
            }
            return;
        }
        self.holder_reports.on_replica_lost(objects, node, attempt_id, indices);
    }

    pub fn on_damaged_pieces(&mut self, objects: &mut Objects, node: NodeId, attempt_id: AttemptId, pieces: Vec<u32>) {
        self.damaged_pieces.set(node, attempt_id, pieces);
        objects.examine_soon(attempt_id.record);
    }

    /// A restarted node wants to know whether the cluster can do without these silent nodes. A holder that answers speaks
    /// for its own replicas, so only the stripes that have no such holder are looked for here.
    pub fn on_asked_about_absent_nodes(
        &self,
        ctx: &mut Context,
        objects: &Objects,
        node: NodeId,
        id: RequestId,
        absent: &[NodeId],
    ) {
        let absent: Set<NodeId> = absent.iter().copied().collect();
        let answer = objects.holders().any(|holder| absent.contains(&holder))
            && objects.iter().any(|(id, record)| {
                record.has_refs()
                    && objects.judges_replicas_of(ctx, id)
                    && self.stripes(ctx, objects, id).is_any_only_on(&absent)
            });
        ctx.send_to_node(node, OwnerToNode::DependsOnAbsentNodes { id, answer });
    }

    pub fn on_reports_flushed(&mut self, node: NodeId, id: RequestId) {
        self.search.on_answer(node, id);
    }

    pub fn on_unreadable(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        node: NodeId,
        reports: Vec<UnreadablePieces>,
    ) {
        for report in reports {
            objects.examine_soon(report.attempt_id.record);
            self.unreadable.set(ctx.now(), node, report);
        }
    }

    pub fn on_node_died(&mut self, objects: &mut Objects, node: NodeId) {
        self.unreadable.remove_node(node).into_iter().for_each(|id| objects.examine_soon(id));
    }
}

/// The owner's schedule calls these methods, in a poll or at a tick.
impl Recovery {
    pub fn has_records_to_examine(&self, objects: &Objects) -> bool {
        objects.unavailable().has_records_to_examine() || self.scan.is_running() || !self.unavailable_to_scan.is_empty()
    }

    /// Examines one record that may have become unreadable or readable, if any is waiting to be examined.
    pub fn examine_one(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
    ) {
        if let Some(id) = objects.next_to_examine().or_else(|| self.unavailable_to_scan.pop()) {
            return self.examine(ctx, objects, placement, tasks, id);
        }
        let Some(id) = objects.next_in_scan(&mut self.scan) else { return };
        if !objects.owns(id) && ctx.cluster().is_link_lagging() && objects[id].is_pending() {
            objects.fire_local_watchers(id);
        }
        if objects.owns(id) && ctx.is_out_of_touch() && objects[id].is_pending() {
            objects.fire_local_watchers(id);
        } else if objects.judges_replicas_of(ctx, id) {
            self.examine(ctx, objects, placement, tasks, id);
        } else {
            // Replicas move while a creator is back, so an heir's last search says nothing of that creator's next silence.
            objects.set_search_result(id, None);
            if objects.has_lost_required_owner(ctx, id) {
                objects.fire_watchers(id);
            }
        }
    }

    /// Acts on the records that have now been unavailable for `LOSS_DEADLINE`. A borrower whose owner has not answered
    /// by then tells its own waiters.
    pub fn tick_deadlines(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let now = ctx.now();
        objects.review_withheld_losses(ctx);
        let newly_overdue = Vec::from_iter(objects.take_newly_overdue(now));
        self.overdue.extend(&newly_overdue);
        let is_last_look = |&id: &RecordId| {
            let deadline = if objects.judges_replicas_of(ctx, id) { RERUN_DEADLINE } else { BORROWED_RERUN_DEADLINE };
            !is_within(ctx, objects, id, deadline) || ctx.health(id.owner) != Health::Healthy
        };
        let last_looks = Vec::from_iter(self.overdue.extract_if(is_last_look));
        for id in newly_overdue.into_iter().chain(last_looks).chain(self.unreadable.tick(now)) {
            if objects.judges_replicas_of(ctx, id) {
                objects.examine_soon(id);
            } else if objects.unavailable().is_being_located(id)
                && objects.unavailable().is_overdue(now, id)
                && !self.overdue.contains(&id)
            {
                let declared = self.what_a_borrower_has_lost(ctx, objects, id);
                objects.declare_lost(ctx, id, declared);
            }
        }
    }

    /// If the health of the holders explains why a read missed, the pieces of the other stripes stay readable.
    fn what_a_borrower_has_lost(&self, ctx: &Context, objects: &Objects, id: RecordId) -> DeclaredLoss {
        let stripes = self.stripes(ctx, objects, id);
        let lost: Vec<_> = stripes.unhealthy().into_iter().map(|(pieces, _)| (pieces, Loss::Unreachable)).collect();
        if lost.is_empty() || !stripes.is_any_healthy() {
            DeclaredLoss::Whole(Loss::Unreachable)
        } else {
            DeclaredLoss::Pieces(lost)
        }
    }

    /// Applies the reports of replicas that arrived before their results, and advances the search for missing replicas.
    pub fn tick_holders(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        tasks: &Tasks,
        inheritance: &InheritanceProtocol,
    ) {
        for (node, attempt_id, indices) in self.holder_reports.take_early_reports() {
            let is_expected = is_result_expected(ctx, objects, tasks, inheritance, attempt_id);
            self.holder_reports.on_replica(ctx, objects, node, (attempt_id, indices), is_expected);
        }
        self.holder_reports.examine_reinforced(objects);
        self.damaged_pieces.prune(objects);
        self.unreadable.prune(ctx.now(), objects);
        // A blackout has used up some of these records' deadlines, and their holders may not be given up on in time for a search.
        if mem::replace(&mut self.last_blackout_end, ctx.cluster().last_blackout_end()) != self.last_blackout_end {
            let judged = objects.unavailable().ids().filter(|&id| objects.judges_replicas_of(ctx, id));
            judged.for_each(|id| self.search.request(id));
        }
        self.search.tick(ctx, objects);
    }

    /// Keeps tasks off the nodes that cannot read a result which is being computed again, or the rerun would put it back
    /// on the same disk.
    pub fn avoid_unreadable_disks(&mut self, ctx: &mut Context, placement: &mut Placement, tasks: &Tasks) {
        self.being_replaced.retain(|attempt_id| tasks.is_being_computed(attempt_id.record));
        if ctx.avoid_nodes(self.being_replaced.iter().flat_map(|&it| self.unreadable.holders(it)).collect()) {
            placement.update_candidates(ctx);
        }
    }

    pub fn watched_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.search.possible_holders()
    }

    /// The number of times that a task has been run again because its result was out of reach.
    pub fn reruns(&self) -> u64 {
        self.reruns
    }

    pub fn check_invariants(&self, ctx: &Context) {
        self.holder_reports.check_invariants(ctx);
        self.search.check_invariants();
    }
}

/// These methods decide whether a record can be read, must be computed again, or is lost.
impl Recovery {
    fn stripes<'a>(&'a self, ctx: &'a Context, objects: &'a Objects, id: RecordId) -> Stripes<'a> {
        Stripes::of(ctx, (&self.unreadable, &self.damaged_pieces), objects, id)
    }

    /// Works out afresh whether a record can be read, from where its replicas are and from the health of their holders.
    fn examine(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        id: RecordId,
    ) {
        if !objects.get(id).is_some_and(Record::has_refs) || !objects.judges_replicas_of(ctx, id) {
            return;
        }
        if !objects.owns(id) {
            objects.watch_holders_of(id);
        } else if objects[id].is_dormant() {
            // Its dead creator may have freed it, with what its task needs. Its deadline begins when somebody wants it.
            return;
        }
        let Some(health) = self.stripes(ctx, objects, id).worst_health() else { return };
        if health != Health::Healthy && tasks.stop_keeping(objects, id) {
            return objects.examine_soon(id);
        }
        let search = self.search.result_for(ctx, objects, id, health);
        if health != Health::Healthy || objects[id].lacks_wanted_pieces() {
            tasks.forget_if_its_refs_are_gone(ctx, objects, id.task());
        }
        // Only a rerun needs pieces that were trimmed, which means freed while the rest of their record was kept. If
        // they cannot be made in time, that rerun has to wait, while the pieces that were kept are as readable as ever.
        let (record, now) = (&objects[id], ctx.now());
        let needs_rerun =
            record.lacks_needed_pieces() && record.has_task() && !objects.unavailable().is_overdue(now, id);
        if health == Health::Healthy && !needs_rerun {
            objects.mark_available(ctx, id);
            return tasks.withdraw_unsent_rerun(ctx, objects, placement, id);
        }
        // A rerun repeats the task's effects. A process that has no node has learnt nothing of the holders.
        let is_given_up = health == Health::Dead || (health == Health::GivenUp && !ctx.has_no_node());
        let may_rerun = can_be_made_again(objects, tasks, id)
            && !tasks.is_being_computed(id)
            && (is_given_up || record.lacks_needed_pieces() || tasks.allows_early_rerun(objects, id));
        let before_stall = self.unreadable.last_good_before_stall(now, id).filter(|_| health == Health::Dead);
        let last_good = self.stripes(ctx, objects, id).last_good().min(before_stall.unwrap_or(now));
        // After a move or a pause of the node, the deadline may pass before that node has given up on the holders, which is too
        // late to search.
        // The same goes for a holder that stays suspect, and whose push may have been stored without its hearing so.
        let may_have_unlisted_replica =
            || !record.wants_one_replica() && record.locations().is_some_and(|it| !it.has_second_replicas());
        let is_newly_suspect = health == Health::Suspect && !objects.unavailable().contains(id);
        if is_newly_suspect && (self.last_blackout_end.is_some() || may_have_unlisted_replica()) {
            self.search.request(id);
        }
        objects.mark_unavailable(now, id, last_good);
        objects.set_sought_pieces(id, self.only_pieces_sought(ctx, objects, tasks, id));
        if health >= Health::GivenUp && objects.restore_argument(ctx, id) {
            return;
        }
        if health == Health::Dead && search.is_some() && objects.restore_value(ctx, id) {
            return;
        }
        let is_held = may_rerun
            && search == Some(SearchResult::Incomplete)
            && !objects.unavailable().is_overdue(now, id)
            && !tasks.allows_early_rerun(objects, id)
            && self.search.holds_rerun(ctx, id, objects.unavailable().last_good(id).unwrap_or(last_good));
        if may_rerun && search.is_some() && !is_held && tasks.take_turn_to_rerun(ctx, objects, id) {
            self.reruns += 1;
            let attempt_id = objects[id].locations().map(|locations| locations.attempt_id(id));
            tasks.rerun(ctx, objects, placement, id);
            if let Some(attempt_id) = attempt_id.filter(|&it| self.unreadable.holders(it).next().is_some()) {
                self.being_replaced.insert(attempt_id);
                if self.unreadable.holders(attempt_id).any(|node| ctx.is_usable(node)) {
                    self.avoid_unreadable_disks(ctx, placement, tasks);
                }
            }
        }
        if let Some(declared) = self.what_is_lost(ctx, objects, tasks, id, search) {
            objects.declare_lost(ctx, id, declared);
        } else if search.is_some() && objects.unavailable().declared(id).is_some() {
            // What was lost is back, and another stripe has only just become suspect.
            objects.mark_available(ctx, id);
            objects.examine_soon(id);
        }
    }

    /// The pieces that are out of reach, if tasks may go on reading the others.
    ///
    /// They may not if a rerun would start only when the holders are given up on, and would then have five seconds before it
    /// failed the program. It must find the slots free.
    fn only_pieces_sought(&self, ctx: &Context, objects: &Objects, tasks: &Tasks, id: RecordId) -> Vec<Range<u32>> {
        let has_time = ctx.has_patience() || tasks.allows_speculation(id);
        if !has_time || id.owner != ctx.id() || objects[id].lacks_wanted_pieces() {
            return Vec::new();
        }
        let stripes = self.stripes(ctx, objects, id);
        let sought = if stripes.is_any_healthy() { stripes.unhealthy() } else { Vec::new() };
        sought.into_iter().map(|(pieces, _)| pieces).collect()
    }

    /// What the waiters of an unavailable record must be told now. `search` is `None` while the nodes are being asked.
    fn what_is_lost(
        &self,
        ctx: &Context,
        objects: &Objects,
        tasks: &Tasks,
        id: RecordId,
        search: Option<SearchResult>,
    ) -> Option<DeclaredLoss> {
        let (record, unavailable) = (&objects[id], objects.unavailable());
        let is_overdue = unavailable.is_overdue(ctx.now(), id);
        // A loss that has been declared stands.
        let has_time = objects.owns(id)
            && unavailable.declared(id).is_none()
            && tasks.is_being_computed(id)
            && is_within(ctx, objects, id, RERUN_DEADLINE);
        let loss = |pieces: &Range<u32>, health| {
            // The deadline of a stripe that was lost long ago says nothing of a stripe that has been readable until now.
            let is_new =
                unavailable.is_partly_lost(id) && unavailable.lost_parts(id.span(pieces.clone())).next().is_none();
            let cause = match health {
                Health::Healthy => None,
                Health::Suspect if is_new => None,
                _ if can_be_made_again(objects, tasks, id) => (is_overdue && !has_time).then_some(Loss::RerunTooSlow),
                Health::Dead if search == Some(SearchResult::Complete) => Some(Loss::NoCopy),
                Health::Dead | Health::GivenUp if search.is_some() => Some(Loss::Unreachable),
                _ => is_overdue.then_some(Loss::Unreachable),
            };
            // A silent creator may yet come back and compute the record again.
            cause.map(|cause| if objects.owns(id) { cause } else { Loss::OwnerSilent })
        };
        if record.is_freed() {
            return loss(&(0..0), Health::Dead).map(DeclaredLoss::Whole);
        }
        let stripes = self.stripes(ctx, objects, id);
        let unhealthy = stripes.unhealthy();
        let losses = unhealthy.iter().filter_map(|(pieces, health)| Some((pieces.clone(), loss(pieces, *health)?)));
        let losses: Vec<_> = losses.collect();
        let &(_, cause) = losses.first()?;
        let is_whole = losses.len() == unhealthy.len()
            && losses.iter().all(|&(_, other)| other == cause)
            && !stripes.is_any_healthy();
        Some(if is_whole { DeclaredLoss::Whole(cause) } else { DeclaredLoss::Pieces(losses) })
    }
}

/// Whether a record is unavailable, and was last readable less than this long ago.
fn is_within(ctx: &Context, objects: &Objects, id: RecordId, deadline: Duration) -> bool {
    objects.unavailable().last_good(id).is_some_and(|last_good| ctx.now() - last_good < deadline)
}

/// Whether this process can compute the record again, as its owner or in place of a silent creator.
fn can_be_made_again(objects: &Objects, tasks: &Tasks, id: RecordId) -> bool {
    objects[id].has_task() || tasks.can_stand_in(objects, id)
}

/// Whether this attempt's result has yet to arrive, and may still be accepted.
fn is_result_expected(
    ctx: &Context,
    objects: &Objects,
    tasks: &Tasks,
    inheritance: &InheritanceProtocol,
    attempt_id: AttemptId,
) -> bool {
    if attempt_id.record.owner != ctx.id() {
        return tasks.is_replacing(attempt_id.record);
    }
    objects.is_storing_put(attempt_id) || inheritance.is_storing(attempt_id) || tasks.in_flight().contains(attempt_id)
}
