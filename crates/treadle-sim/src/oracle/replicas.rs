//! Records which nodes really had an intact replica of each piece, decides whether the loss of the last one was
//! allowed, and checks that lost replicas are repaired.
//!
//! The world inspects every store once a second, and just before and after a fault destroys anything. A replica that
//! the runtime itself deleted was not destroyed by a fault, so a loss that follows from the deletion is never allowed.

use std::ops::Range;
use std::time::Duration;

use treadle_core::Map;
use treadle_core::protocol::ids::{AttemptId, NodeId, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::outcome::Outcome;
use treadle_core::protocol::time::Time;

use super::allowed_errors::AllowedError;
use super::reachability::{Outage, Period};
use super::{End, Oracle};

/// A repair is due 30 s after a replica is destroyed, plus the time to copy, which is short for the simulator's values.
pub const REPAIR_TIME: Duration = Duration::from_secs(32);

/// One replica of one piece, as the world finds it in a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replica {
    pub node: NodeId,
    /// Whether the owner knows of the replica. It may not yet have heard of one that a repair has made.
    pub listed: bool,
    pub on_disk: bool,
    pub intact: bool,
}

/// Every replica in the cluster, by attempt and piece index.
pub type Inventory = Map<(AttemptId, u32), Vec<Replica>>;

#[derive(Debug, Default)]
pub(super) struct PieceHistory {
    /// The set of intact replicas after each change, with the time of the change.
    intact: Vec<(Time, Vec<Replica>)>,
    /// When a replica was last destroyed by accident.
    weakened_at: Option<Time>,
    /// The latest time for which some replica was damaged without its node having noticed.
    latent_damage: Option<Period>,
    was_damaged: bool,
    /// The nodes that had a damaged replica when the world last looked.
    damaged_on: Vec<NodeId>,
    /// This is set when a fault destroys the last replica. The inner value is the reason that allows the loss, if any.
    destroyed: Option<Option<AllowedError>>,
    /// Whether the last intact replica was damaged, on a living node, before the record was saved.
    first_was_damaged_during_commit: bool,
    /// Whether a replica was corrupted as it was pushed, before the record was saved. That replica is in no store while
    /// it awaits room, so the inventory may not show it.
    second_was_damaged_during_commit: bool,
}

/// What an owner has recorded, as the world finds it in the owner's memory.
#[derive(Debug, Default)]
pub(super) struct RecordHistory {
    pub saved_at: Option<Time>,
    pub failed_at: Option<Time>,
    pub failure_is_a_loss: bool,
    pub stored_bytes: u64,
    /// A read shows that a record was saved, but only an inspection shows its bytes and its attempt.
    was_inspected: bool,
    /// Since this time the owner has served its own copy of a record that was stored before.
    restored_at: Option<Time>,
    /// Each stored attempt that the owner has accepted, with the time at which the world first saw that.
    accepted: Vec<(Time, AttemptId)>,
}

impl Oracle {
    /// Returns the records whose owners the world should inspect.
    pub fn records(&self) -> Vec<RecordId> {
        self.records.keys().copied().collect()
    }

    /// Returns whether a task has an input whose outcome no inspection has found yet.
    pub fn has_unseen_inputs(&self, task: RecordId) -> bool {
        let is_seen = |id| self.had_an_outcome(id, self.now) && self.records[&id].was_inspected;
        let is_unseen = |input: &ObjectId| self.tasks.contains_key(&input.record) && !is_seen(input.record);
        self.tasks.get(&task).is_some_and(|task| task.inputs.iter().any(is_unseen))
    }

    pub fn owner_has_recorded(&mut self, record: RecordId, outcome: &Outcome) {
        let history = self.records.entry(record).or_default();
        history.was_inspected = true;
        history.failure_is_a_loss = matches!(outcome, Outcome::Failed(failure) if failure.is_loss());

        let first = if matches!(outcome, Outcome::Failed(_)) { &mut history.failed_at } else { &mut history.saved_at };
        if first.is_none() {
            *first = Some(self.now);
            self.changes.insert(self.now);
        }
        let is_restored = matches!(outcome, Outcome::WithOwner) && !history.accepted.is_empty();
        history.restored_at = history.restored_at.or(Some(self.now)).filter(|_| is_restored);
        if let Outcome::Stored(locations) = outcome
            && history.accepted.last().is_none_or(|(_, attempt_id)| attempt_id.attempt != locations.attempt)
        {
            history.stored_bytes = locations.bytes;
            history.accepted.push((self.now, locations.attempt_id(record)));
            self.changes.insert(self.now);
        }
    }

    /// Records that a fault has corrupted a replica of these pieces as it arrived at a node.
    pub fn pushed_replica_was_corrupted(&mut self, attempt_id: AttemptId, indices: Range<u32>) {
        if !self.was_saved(attempt_id.record, self.now) {
            for index in indices {
                self.pieces.entry((attempt_id, index)).or_default().second_was_damaged_during_commit = true;
            }
        }
    }

    /// Updates the history of every piece from the replicas that the world has just found in the stores.
    pub fn take_inventory(&mut self, mut inventory: Inventory) {
        for (&piece, _) in self.pieces.iter().filter(|(_, history)| !history.latest().is_empty()) {
            inventory.entry(piece).or_default();
        }
        for (piece, replicas) in inventory {
            let mut history = self.pieces.remove(&piece).unwrap_or_default();
            self.update(&mut history, piece.0.record.object(piece.1), replicas);
            self.pieces.insert(piece, history);
        }
    }

    /// Records which replicas one piece has now, and whether a fault has destroyed its last intact replica.
    fn update(&mut self, history: &mut PieceHistory, object: ObjectId, replicas: Vec<Replica>) {
        let (intact, damaged): (Vec<Replica>, Vec<Replica>) = replicas.into_iter().partition(|replica| replica.intact);
        let is_destroyed =
            |node: &NodeId| !self.is_alive((*node).into()) || damaged.iter().any(|replica| replica.node == *node);
        let destroyed: Vec<NodeId> = history.latest().iter().map(|replica| replica.node).filter(is_destroyed).collect();
        if !intact.is_empty() {
            history.destroyed = None;
            history.first_was_damaged_during_commit = false;
        } else if !destroyed.is_empty() || !damaged.is_empty() && history.destroyed.is_none() {
            let earlier = history.destroyed.flatten();
            history.destroyed = Some(earlier.or_else(|| self.justify_destruction(history, object, &destroyed)));
            history.first_was_damaged_during_commit |= !self.was_saved(object.record, self.now)
                && destroyed.iter().all(|&holder| self.is_alive(holder.into()));
        }
        // A drain, and a restart that waited until the cluster said that it was safe, leave nothing to repair.
        let by_accident = |node: &NodeId| self.lives[&(*node).into()].ended.is_some_and(|(_, end)| end == End::Fault);
        if destroyed.iter().any(by_accident) && !self.is_restarting_in_turn {
            history.weakened_at = Some(self.now);
        }
        if !damaged.is_empty() {
            let is_new = damaged.iter().any(|replica| !history.damaged_on.contains(&replica.node));
            let from = history.latent_damage.filter(|_| !is_new).map_or(self.now, |period| period.from);
            history.latent_damage = Some(Period { from, until: self.now });
        }
        history.damaged_on = damaged.iter().map(|replica| replica.node).collect();
        history.was_damaged |= !damaged.is_empty();
        if history.latest() != intact {
            history.intact.push((self.now, intact));
            self.changes.insert(self.now);
        }
    }

    /// Returns the reason, if there is one, that allows the destruction of a piece's last intact replicas, which were
    /// on `holders`. That list is empty if the only replicas left were corrupted as they arrived.
    fn justify_destruction(
        &self,
        history: &PieceHistory,
        object: ObjectId,
        holders: &[NodeId],
    ) -> Option<AllowedError> {
        let lately =
            Period { from: self.now.earlier_by(REPAIR_TIME), until: self.now.earlier_by(Duration::from_micros(1)) };
        // Replicas that were destroyed together were on one machine, so only a node on another machine could have
        // helped.
        let is_elsewhere =
            |node: NodeId| !holders.contains(&node) && (holders.len() == 1 || node.machine() != holders[0].machine());
        let was_alone = |holder: NodeId, time| {
            self.was_alive(holder.into(), time) && !self.nodes_within_reach(holder.into(), time).any(is_elsewhere)
        };
        let was_held_up_by_a_disk = |holder: NodeId, time| {
            let has_nowhere = !self.nodes_with_room(holder.into(), time).any(is_elsewhere);
            self.was_alive(holder.into(), time) && (has_nowhere || !self.could_read_its_disk(holder, time))
        };
        // A departure that was planned after the damage was done should have found it.
        let is_unplanned_for = |at| !holders.iter().all(|&holder| self.departure_planned_at(holder) > Some(at));
        let explains_loss = |damage: Period| damage.until >= lately.from && is_unplanned_for(damage.from);
        let was_weakened =
            history.weakened_at.is_some_and(|at| at >= lately.from) || history.latent_damage.is_some_and(explains_loss);
        let was_any = |period, test: &dyn Fn(NodeId, Time) -> bool| {
            self.moments(period).any(|time| holders.iter().any(|&holder| test(holder, time)))
        };
        if !self.wants_second_copy(object) {
            Some(AllowedError::OneCopyByChoice)
        } else if holders.is_empty() || was_weakened {
            Some(AllowedError::DestroyedBeforeRepairWasDue)
        } else if was_any(lately, &was_alone) {
            Some(AllowedError::NoSecondNode)
        } else if !was_any(lately, &was_held_up_by_a_disk) {
            None
        // A full or failing disk only prolongs a repair. It does not explain why one was needed, and a departure that was
        // planned meanwhile should have waited for it.
        } else if history.weakened_at.or(history.latent_damage.map(|it| it.from)).is_some_and(is_unplanned_for) {
            Some(AllowedError::DestroyedBeforeRepairWasDue)
        } else {
            let stored_at = history.intact.first().map_or(self.now, |&(at, _)| at);
            let since_stored = Period { from: stored_at.earlier_by(REPAIR_TIME), ..lately };
            was_any(since_stored, &was_alone).then_some(AllowedError::NoSecondNode)
        }
    }

    /// Checks that a replica on a disk that has been failing for long enough has been made again elsewhere.
    pub fn check_unreadable_replica_is_replaced(&self, process: OwnerId, object: ObjectId) {
        let lately = Period { from: self.now.earlier_by(REPAIR_TIME), until: self.now };
        let Some((since, replicas)) = self.piece_history(object, self.now).and_then(|it| it.intact.last()) else {
            return;
        };
        let is_unreadable =
            |it: &Replica| it.on_disk && self.moments(lately).all(|time| !self.could_read_its_disk(it.node, time));
        let [good, bad] = &replicas[..] else { return };
        let (good, bad) = if is_unreadable(good) { (bad, good) } else { (good, bad) };
        let could_repair = |time| {
            self.could_read_its_disk(good.node, time)
                && !self.obstructed(good.node.into(), bad.node.into(), time)
                && self.nodes_with_room(good.node.into(), time).any(|node| node != good.node)
                && self.outages_at(time).all(Outage::is_disk_fault)
        };
        let is_overdue = *since < lately.from
            && process == object.record.owner
            && !self.job_has_ended(process)
            && self.wants_second_copy(object)
            && !self.was_ever_damaged(object)
            && is_unreadable(bad)
            && self.moments(lately).all(could_repair);
        assert!(!is_overdue, "a replica on a failing disk was never replaced: {object:?} {replicas:?}");
    }

    /// Checks that an object has been repaired, once no fault has been active for long enough. An object that its owner
    /// holds must then have two replicas, on two machines and in two zones if there are two, and the owner must know of them. This finds
    /// a missed repair without needing a second fault.
    pub fn check_is_repaired(&self, process: OwnerId, object: ObjectId) {
        let is_due = self.time_since_faults_ended() > REPAIR_TIME
            && process == object.record.owner
            && !self.job_has_ended(process);
        let Some(history) = self.piece_history(object, self.now) else {
            return;
        };
        let has_settled = history.intact.last().is_some_and(|(since, _)| self.now - *since > REPAIR_TIME);
        let listed: Vec<NodeId> = history.latest().iter().filter(|it| it.listed).map(|it| it.node).collect();
        if !is_due
            || !has_settled
            || history.was_damaged
            || history.latest().is_empty()
            || !self.wants_second_copy(object)
        {
            return;
        }
        assert!(!listed.is_empty(), "an owner never heard of a repair: {object:?} {:?}", history.latest());
        let is_on_one_machine = listed.iter().all(|node| node.machine() == listed[0].machine());
        let is_in_one_zone = listed.iter().all(|node| node.shares_zone_with(listed[0]));
        let would_help = |node: NodeId| match listed.len() {
            1 => node != listed[0],
            _ => {
                (is_on_one_machine && node.machine() != listed[0].machine())
                    || (is_in_one_zone && !node.shares_zone_with(listed[0]))
            }
        };
        let could_be_safer = self.nodes_with_room(listed[0].into(), self.now.earlier_by(REPAIR_TIME)).any(would_help);
        assert!(!could_be_safer, "a replica was never replaced: {object:?} {:?}", history.latest());
    }

    /// When the cluster began to prepare for the departure of a node that has just gone, if it went by plan.
    fn departure_planned_at(&self, node: NodeId) -> Option<Time> {
        let life = &self.lives[&node.into()];
        match life.ended? {
            (_, End::Fault) => self.previous_restart_at,
            _ => life.draining_since,
        }
    }

    pub(super) fn wants_second_copy(&self, object: ObjectId) -> bool {
        let of_task = || self.tasks.get(&object.record.task()).is_none_or(|task| task.template.second_copy);
        self.puts.get(&object).map_or_else(of_task, |put| put.second_copy)
    }

    pub(super) fn was_saved(&self, record: RecordId, time: Time) -> bool {
        self.records.get(&record).and_then(|history| history.saved_at).is_some_and(|saved| saved <= time)
    }

    /// Whether the record was saved, or had a failure that is no loss, which counts as a saved result.
    pub(super) fn had_an_outcome(&self, record: RecordId, time: Time) -> bool {
        let has_failed = |it: &RecordHistory| it.failed_at.is_some_and(|at| at <= time) && !it.failure_is_a_loss;
        self.was_saved(record, time) || self.records.get(&record).is_some_and(has_failed)
    }

    /// Returns when the owner last accepted an attempt, up to this time.
    pub(super) fn last_saved_at(&self, record: RecordId, time: Time) -> Option<Time> {
        let history = self.records.get(&record)?;
        history.accepted.iter().map(|(since, _)| *since).chain(history.saved_at).filter(|&at| at <= time).max()
    }

    pub(super) fn failed_at(&self, record: RecordId) -> Option<Time> {
        self.records.get(&record)?.failed_at
    }

    pub(super) fn accepted_piece(&self, object: ObjectId, time: Time) -> Option<(AttemptId, u32)> {
        let accepted = &self.records.get(&object.record)?.accepted;
        let (_, attempt_id) = accepted.iter().rev().find(|(since, _)| *since <= time).or(accepted.first())?;
        Some((*attempt_id, object.index))
    }

    pub(super) fn piece_history(&self, object: ObjectId, time: Time) -> Option<&PieceHistory> {
        self.pieces.get(&self.accepted_piece(object, time)?)
    }

    /// Returns the intact replicas of the attempt that the owner had accepted, or `None` if the object is not in the
    /// stores.
    pub(super) fn replicas(&self, object: ObjectId, time: Time) -> Option<&[Replica]> {
        let restored_at = self.records.get(&object.record)?.restored_at;
        if restored_at.is_some_and(|at| at <= time) && self.is_alive(object.record.owner.into()) {
            return None;
        }
        let Some(history) = self.pieces.get(&self.accepted_piece(object, time)?) else { return Some(&[]) };
        let then = history.intact.iter().rev().find(|(since, _)| *since <= time).or(history.intact.first());
        Some(then.map_or(&[], |(_, replicas)| replicas))
    }

    /// Returns the reason that allowed a fault to destroy the last replica, if a fault did and there is such a reason.
    pub(super) fn allowed_destruction(&self, object: ObjectId, time: Time) -> Option<AllowedError> {
        let history = self.piece_history(object, time)?;
        let were_both_damaged = history.first_was_damaged_during_commit && history.second_was_damaged_during_commit;
        // Whether a second node could be reached is decided when the commit ends, which may be long after the damage.
        let last_holders = history.intact.iter().rfind(|(_, it)| !it.is_empty()).map_or(&[][..], |(_, it)| it);
        let was_saved_alone = |at: Time| {
            let is_alone = |holder: NodeId, time| self.nodes_within_reach(holder.into(), time).all(|it| it == holder);
            matches!(last_holders[..], [Replica { node: holder, .. }] if self.moments(Period::leading_to(at)).any(|it| is_alone(holder, it)))
        };
        let has_no_second_node = || {
            history.first_was_damaged_during_commit
                && self.last_saved_at(object.record, time).is_some_and(was_saved_alone)
        };
        let destroyed = history.destroyed?.or(were_both_damaged.then_some(AllowedError::DestroyedBeforeRepairWasDue));
        destroyed.or_else(|| has_no_second_node().then_some(AllowedError::NoSecondNode))
    }

    pub(super) fn was_ever_damaged(&self, object: ObjectId) -> bool {
        let history = self.piece_history(object, self.now);
        history.is_some_and(|history| history.was_damaged)
    }

    /// Whether a fault has destroyed the last replica. This is false if the runtime itself deleted the replica.
    pub(super) fn was_destroyed(&self, object: ObjectId) -> bool {
        let history = self.piece_history(object, self.now);
        history.is_some_and(|history| history.destroyed.is_some())
    }
}

impl PieceHistory {
    fn latest(&self) -> &[Replica] {
        self.intact.last().map_or(&[], |(_, replicas)| replicas)
    }
}
