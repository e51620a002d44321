//! Decides which of this node's stripes need another replica, and how many may be copied at once.
//!
//! The planner guarantees that every stripe which is short of a replica is offered for copying until it has one, for as
//! long as some node could take it. It also keeps the bytes that are being copied within a budget. It reacts to states
//! and not to events: at each tick it compares the [`ReplicaTable`] with a [`ClusterView`]. A death, a drain, a corrupt
//! replica and a new node are therefore all handled by the same rule, and no notification can be missed.
//!
//! The most endangered stripes go first. Copying begins when a holder is suspect, within the limit of `early_repairs`.
//!
//! The planner never removes a replica. A replica that became surplus when a partition healed is kept until its object
//! is freed, because two holders that each removed their own replica on the strength of the other's would lose the
//! object.
//!
//! Reading the bytes is left to the `repairer`, and choosing the target to the `pusher`.

use std::mem;
use std::ops::Range;

use indexmap::{IndexMap, IndexSet};
use rustc_hash::FxBuildHasher;

use super::early_repairs::EarlyRepairs;
use super::replica_table::{ReplicaSet, ReplicaTable};
use crate::node::store::StripeId;
use crate::protocol::ids::{NodeId, Zone};
use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::protocol::timing::{REPAIR_STALLED_AFTER, RETRY_REPAIR_AFTER};
use crate::{BUDGET, Map, Set};

/// No copy is started that would put more than this in flight, unless it is the only copy. Stripes in memory and
/// stripes on disk have a budget each, so that a stalled disk does not hold up the stripes in memory.
const BUDGET_BYTES: u64 = 32 << 20;
/// A smaller stripe is charged this much, which bounds the number of copies in flight.
const LEAST_CHARGE_BYTES: u64 = 64 << 10;
/// The end of a copy makes room for about one more, so the search for that stops when this many stripes have not fitted.
/// After a tick the search goes further, for stripes that have the other budget.
const MISFITS_AFTER_A_COPY: usize = 8;

/// What this node believes of the nodes that matter to its replicas.
#[derive(Debug)]
pub(super) struct ClusterView {
    pub me: NodeId,
    pub is_draining: bool,
    /// A co-holder that is not listed here is dead.
    pub co_holders: Map<NodeId, CoHolder>,
    /// A sample of the nodes that could take a replica now, from several machines and zones if there are several.
    pub targets: Vec<NodeId>,
    /// Those of the nodes that checkpoints name which could take a replica now.
    pub checkpoint_targets: Set<NodeId>,
    /// The membership lists a node on another machine.
    pub spans_machines: bool,
    /// Such a node has not been given up on.
    pub reaches_another_machine: bool,
    /// This node has a zone, and some node outside it is not known to be lost.
    pub reaches_another_zone: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct CoHolder {
    /// A holder that cannot read its replicas is suspect too, although it is not silent.
    pub health: Health,
    pub is_silent: bool,
    /// It is being asked whether it still runs. That is no reason to copy anything, but nobody may count on its replicas.
    pub is_unconfirmed: bool,
    pub is_draining: bool,
}

impl ClusterView {
    fn co_holders_where(&self, set: &ReplicaSet, test: impl Fn(CoHolder) -> bool) -> impl Iterator<Item = NodeId> {
        set.whole().filter(move |node| self.co_holders.get(node).is_some_and(|&it| test(it)))
    }

    fn has_target(&self, set: &ReplicaSet, goal: Goal) -> bool {
        let is_named = matches!(goal, Goal::CheckpointReplica { .. });
        is_named || self.targets.iter().any(|&node| set.whole().all(|holder| holder != node) && goal.accepts(node))
    }
}

/// Why a stripe is copied, which limits where the new replica may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Goal {
    AnotherReplica,
    /// Another holder is suspect, or all are exposed. That may pass, so the new replica takes only room that nothing else needs.
    EarlyReplica,
    /// The stripe has the replicas that it asked for, and gets another only where there is room already. A third replica
    /// is not put on the machines of the first two, unless the cluster has only one.
    SpareReplica {
        not_on: Option<[u32; 2]>,
    },
    /// The stripe is part of a checkpoint, and gets a spare replica on this node.
    CheckpointReplica {
        on: NodeId,
    },
    /// The stripe has enough replicas, but those that are staying are all on this one machine.
    AnotherMachine {
        than: u32,
    },
    /// The same goes for this one zone.
    AnotherZone {
        than: Zone,
    },
}

impl Goal {
    /// Whether the new replica takes only room that nothing else needs.
    pub fn is_spare(self) -> bool {
        matches!(self, Self::EarlyReplica | Self::SpareReplica { .. } | Self::CheckpointReplica { .. })
    }

    pub fn accepts(self, target: NodeId) -> bool {
        match self {
            Self::AnotherReplica | Self::EarlyReplica => true,
            Self::SpareReplica { not_on } => not_on.is_none_or(|machines| !machines.contains(&target.machine())),
            Self::CheckpointReplica { on } => on == target,
            Self::AnotherMachine { than } => than != target.machine(),
            Self::AnotherZone { than } => Some(than) != target.zone(),
        }
    }
}

/// How safe this node's stripes were at the last tick, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Shortfall {
    /// The stripes that should have two replicas, and of which this node has the only healthy one, or whose healthy
    /// replicas are all on this machine although the cluster has another. Only one holder counts such a stripe.
    pub under_replicated: u64,
    /// The stripes that lack a replica, or a second machine, even if every node that is only suspect comes back.
    pub to_replace: u64,
    /// The stripes that must be copied before this node may leave. It is zero unless the node is draining.
    pub to_move: u64,
    /// The stripes that would be lost if this node left now. It is zero unless the node is draining.
    pub last_copies: u64,
}

#[derive(Debug, Default)]
pub(super) struct RepairPlanner {
    /// The groups of the table that lack a replica which some node could take, the most urgent first.
    shortages: IndexMap<ReplicaSet, Shortage, FxBuildHasher>,
    /// Says which of the equally urgent shortages has the next turn.
    turn: usize,
    early: EarlyRepairs,
    /// The groups that need a replica on a node that is not exposed. See `refuges`.
    endangered: Set<ReplicaSet>,
    running: Map<StripeId, Running>,
    charged_from_memory: u64,
    charged_from_disk: u64,
    /// Something has happened since the last call of `start` that may let another copy start.
    may_start: bool,
    has_ticked: bool,
    shortfall: Shortfall,
}

/// The least goes first. Where two differ in several fields, the earlier field decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Safety {
    has_another_healthy_replica: bool,
    is_recomputable: bool,
    may_need_no_copy: bool,
    is_for_checkpoint: bool,
}

#[derive(Debug)]
struct Shortage {
    goal: Goal,
    safety: Safety,
    /// The stripe of the group that was considered last.
    cursor: Option<StripeId>,
    /// While a draining co-holder is expected to make the copies itself, this holds the group's size and when that size
    /// last changed.
    left_to_co_holder: Option<(u64, Time)>,
    /// No node has taken a copy, and none has succeeded since.
    has_failed: bool,
    /// When the latest copy ended, if no node took it.
    found_no_room_at: Option<Time>,
    retry_at: Time,
    unread: Unread,
}

/// The stripes of a group that could not be read. They are passed over, and tried again one at a time until one is copied.
#[derive(Debug, Default)]
struct Unread {
    stripes: IndexSet<StripeId, FxBuildHasher>,
    on_trial: Option<StripeId>,
    next_trial_at: Time,
}

impl Unread {
    fn add(&mut self, now: Time, stripe: &StripeId) {
        if self.stripes.is_empty() {
            self.next_trial_at = now + RETRY_REPAIR_AFTER;
        }
        self.stripes.insert(stripe.clone());
    }

    fn next_trial(&mut self, now: Time, is_in_group: impl Fn(&StripeId) -> bool) -> Option<StripeId> {
        if self.stripes.is_empty() || now < self.next_trial_at {
            return None;
        }
        self.next_trial_at = now + RETRY_REPAIR_AFTER;
        let end = self.stripes.iter().position(&is_in_group).map_or(self.stripes.len(), |first| first + 1);
        self.on_trial = self.stripes.drain(..end).next_back().filter(is_in_group);
        self.on_trial.clone()
    }
}

/// Whether copies may start from each place.
#[derive(Clone, Copy)]
struct Sources {
    memory: bool,
    disk: bool,
}

#[derive(Debug)]
struct Running {
    set: ReplicaSet,
    charge: u64,
    from_disk: bool,
}

impl Shortage {
    /// Returns whether this node should make the copies. It should unless a draining holder of the same stripes is
    /// making them, and has made progress within `REPAIR_STALLED_AFTER`.
    fn should_this_node_copy(&self, now: Time) -> bool {
        self.left_to_co_holder.is_none_or(|(_, changed_at)| now - changed_at >= REPAIR_STALLED_AFTER)
    }
}

/// What one group of stripes lacks, and who is to supply it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    Nothing,
    Copy(Goal),
    /// A draining co-holder makes the copy. This node steps in only if that makes no progress.
    CopyByCoHolder,
}

impl RepairPlanner {
    /// Works out afresh what each group of stripes needs. Call it on every tick.
    pub fn assess(&mut self, now: Time, table: &ReplicaTable, view: &ClusterView) {
        let suspects = view.co_holders.iter().filter(|(_, it)| it.is_silent && it.health == Health::Suspect);
        let answers = |node| view.co_holders.get(&node).is_some_and(|it| !it.is_silent);
        self.early.review(now, view.me, suspects.map(|(&node, _)| node), answers);
        let mut known = mem::take(&mut self.shortages);
        self.shortfall = Shortfall::default();
        for (set, group) in table.groups() {
            let has_failed = known.get(set).is_some_and(|it| it.has_failed);
            let need = self.judge(now, set, (group.bytes, has_failed), view);
            let goal = if let Need::Copy(goal) = need { goal } else { Goal::AnotherReplica };
            if need == Need::Nothing || !view.has_target(set, goal) {
                continue;
            }
            let is_dependable = |it: CoHolder| it.health == Health::Healthy && !it.is_draining;
            let safety = Safety {
                has_another_healthy_replica: !self.endangered.contains(set)
                    && view.co_holders_where(set, is_dependable).next().is_some(),
                is_recomputable: set.is_recomputable() && !set.wants_spare(),
                may_need_no_copy: goal.is_spare(),
                is_for_checkpoint: matches!(goal, Goal::CheckpointReplica { .. }),
            };
            let fresh = Shortage {
                goal,
                safety,
                cursor: None,
                left_to_co_holder: None,
                has_failed: false,
                found_no_room_at: None,
                retry_at: now,
                unread: Unread::default(),
            };
            let mut shortage = Shortage { goal, safety, ..known.swap_remove(set).unwrap_or(fresh) };
            shortage.left_to_co_holder = match shortage.left_to_co_holder {
                _ if need != Need::CopyByCoHolder => None,
                Some(seen) if seen.0 == group.bytes || shortage.should_this_node_copy(now) => Some(seen),
                _ => Some((group.bytes, now)),
            };
            self.shortages.insert(set.clone(), shortage);
        }
        self.shortages.sort_by_key(|_, shortage| shortage.safety);
        (self.may_start, self.has_ticked) = (true, true);
    }

    /// This counts from the next assessment.
    pub fn set_endangered(&mut self, groups: Set<ReplicaSet>) {
        self.endangered = groups;
    }

    pub fn is_endangered(&self, set: &ReplicaSet) -> bool {
        self.endangered.contains(set)
    }

    /// Whether these stripes lacked a replica at the last assessment, and their latest copy has not failed.
    pub fn has_taker_for(&self, set: &ReplicaSet) -> bool {
        self.shortages.get(set).is_some_and(|it| !it.has_failed)
    }

    /// Decides what one group needs, and adds the group's bytes to the shortfall.
    fn judge(&mut self, now: Time, set: &ReplicaSet, (bytes, has_failed): (u64, bool), view: &ClusterView) -> Need {
        let wanted = set.copies_wanted();
        let is_reachable = |co_holder: CoHolder| co_holder.health < Health::GivenUp;
        let is_healthy = |co_holder: CoHolder| co_holder.health == Health::Healthy && !co_holder.is_unconfirmed;
        // Every holder on a machine sees that a stripe is confined to it, so the one with the lowest id answers for that.
        let is_confined = |test: &dyn Fn(CoHolder) -> bool| {
            set.second_copy()
                && view.co_holders_where(set, test).all(|node| node.machine() == view.me.machine() && view.me < node)
        };
        let is_within_zone = |test: &dyn Fn(CoHolder) -> bool| {
            view.reaches_another_zone
                && set.second_copy()
                && view.co_holders_where(set, test).all(|node| node.shares_zone_with(view.me) && view.me < node)
        };
        let is_short = 1 + view.co_holders_where(set, is_reachable).count() < wanted;
        // An operator who asks whether it is safe to go on must not count on a suspect's replica.
        let is_at_risk = 1 + view.co_holders_where(set, is_healthy).count() < wanted
            || (view.spans_machines && is_confined(&is_healthy))
            || is_within_zone(&is_healthy);
        self.shortfall.under_replicated += if is_at_risk { bytes } else { 0 };
        let must_replace =
            is_short || (view.reaches_another_machine && is_confined(&is_reachable)) || is_within_zone(&is_reachable);
        self.shortfall.to_replace += if must_replace { bytes } else { 0 };

        if view.is_draining {
            // Leaving cannot be undone, so a co-holder that is merely suspect does not count.
            let safe: Vec<NodeId> = view.co_holders_where(set, |it| is_healthy(it) && !it.is_draining).collect();
            let goal = match safe[..] {
                _ if safe.len() < wanted => Some(Goal::AnotherReplica),
                [first, ..] if set.second_copy() && safe.iter().all(|node| node.machine() == first.machine()) => {
                    Some(Goal::AnotherMachine { than: first.machine() })
                }
                _ => None,
            };
            let goal = goal.filter(|&goal| safe.is_empty() || view.has_target(set, goal));
            let only_zone = safe
                .first()
                .and_then(|it| it.zone())
                .filter(|&zone| set.second_copy() && safe.iter().all(|it| it.zone() == Some(zone)));
            let goal =
                goal.or(only_zone.map(|than| Goal::AnotherZone { than }).filter(|&goal| view.has_target(set, goal)));
            let refuge =
                Some(Goal::EarlyReplica).filter(|&it| self.endangered.contains(set) && view.has_target(set, it));
            self.shortfall.to_move += if goal.is_some() || (refuge.is_some() && !has_failed) { bytes } else { 0 };
            self.shortfall.last_copies += if safe.is_empty() { bytes } else { 0 };
            return goal.or(refuge).map_or(Need::Nothing, Need::Copy);
        }
        let is_staying = |co_holder: CoHolder| is_reachable(co_holder) && !co_holder.is_draining;
        let is_expected_back = |node: &NodeId| !view.co_holders[node].is_silent || !self.early.is_alarming(now, *node);
        if is_short {
            Need::Copy(Goal::AnotherReplica)
        } else if 1 + view.co_holders_where(set, is_reachable).filter(is_expected_back).count() < wanted
            || self.endangered.contains(set)
        {
            Need::Copy(Goal::EarlyReplica)
        } else if 1 + view.co_holders_where(set, is_staying).count() < wanted {
            Need::CopyByCoHolder
        } else if view.spans_machines && is_confined(&is_staying) {
            Need::Copy(Goal::AnotherMachine { than: view.me.machine() })
        } else if let Some(than) = view.me.zone().filter(|_| is_within_zone(&is_staying)) {
            Need::Copy(Goal::AnotherZone { than })
        } else if set.wants_spare()
            && view.co_holders_where(set, is_reachable).count() < wanted
            && view.co_holders_where(set, is_staying).all(|node| Some(node) != set.spare_left_to())
        {
            let second = view.co_holders_where(set, is_reachable).next().filter(|_| view.spans_machines);
            Need::Copy(Goal::SpareReplica { not_on: second.map(|node| [view.me, node].map(NodeId::machine)) })
        } else if let Some(&on) = set.wanted_on().iter().find(|node| view.checkpoint_targets.contains(node)) {
            Need::Copy(Goal::CheckpointReplica { on })
        } else {
            Need::Nothing
        }
    }

    /// Returns the copies to start now. The caller must report the end of each with `finished`.
    ///
    /// The pieces of the stripes in one run are interleaved, so such `neighbours` are copied together. To leave room for
    /// them, no copy from the disk starts until half of its budget is free.
    pub fn start(
        &mut self,
        now: Time,
        table: &ReplicaTable,
        is_on_disk: impl Fn(&StripeId) -> bool,
        neighbours: impl Fn(&StripeId) -> Vec<StripeId>,
    ) -> Vec<(StripeId, Goal)> {
        let mut started = Vec::new();
        if !mem::take(&mut self.may_start) {
            return started;
        }
        let misfits = if mem::take(&mut self.has_ticked) { BUDGET } else { MISFITS_AFTER_A_COPY };
        let (mut from, mut open) = (0, Sources { memory: true, disk: self.charged_from_disk <= BUDGET_BYTES / 2 });
        while let Some((_, &Shortage { safety, .. })) = self.shortages.get_index(from) {
            let to = self.shortages.partition_point(|_, shortage| shortage.safety <= safety);
            started.extend(self.start_among(now, table, (from..to, misfits), &mut open, &is_on_disk, &neighbours));
            from = to;
        }
        started
    }

    /// Starts copies for equally urgent shortages, and closes each source whose budget one of them has to wait for.
    fn start_among(
        &mut self,
        now: Time,
        table: &ReplicaTable,
        (positions, mut misfits_left): (Range<usize>, usize),
        open: &mut Sources,
        is_on_disk: impl Fn(&StripeId) -> bool,
        neighbours: impl Fn(&StripeId) -> Vec<StripeId>,
    ) -> Vec<(StripeId, Goal)> {
        let mut started = Vec::new();
        // The groups take turns, one stripe at a time. No stripe need be looked at twice in one call.
        let sizes = self.shortages[positions.clone()]
            .keys()
            .filter_map(|set| table.group(set))
            .map(|group| group.stripes.len());
        let steps = sizes.max().unwrap_or(0) * positions.len();
        let (first, was_open) = (self.turn, *open);
        for step in 0..steps.min(BUDGET) {
            let turn = positions.start + (first + step) % positions.len();
            let (set, shortage) = self.shortages.get_index_mut(turn).expect("the turn is within the list");
            let Some(group) =
                table.group(set).filter(|_| shortage.should_this_node_copy(now) && now >= shortage.retry_at)
            else {
                continue;
            };
            let trial = shortage.unread.next_trial(now, |it| table.get(it).is_some_and(|(_, its_set)| its_set == set));
            let stripe = trial.unwrap_or_else(|| {
                let mut next = group.stripes.after(shortage.cursor.take()).chain(group.stripes.iter());
                shortage.cursor.insert(next.next().expect("a group is never empty")).clone()
            });
            let goal = shortage.goal;
            if self.running.contains_key(&stripe) || shortage.unread.stripes.contains(&stripe) {
                continue;
            }
            let from_disk = is_on_disk(&stripe);
            let (is_open, stays_open) =
                if from_disk { (was_open.disk, &mut open.disk) } else { (was_open.memory, &mut open.memory) };
            if !is_open || !self.try_to_start(table, (&stripe, goal), from_disk) {
                // An early replica may be waiting for its allowance, which is no reason to hold up others.
                *stays_open &= goal == Goal::EarlyReplica;
                misfits_left -= 1;
                if misfits_left == 0 {
                    break;
                }
                continue;
            }
            started.push((stripe.clone(), goal));
            self.turn = first + step + 1;
            // After a failure, single stripes test whether copying works again.
            if self.shortages[turn].has_failed {
                self.shortages[turn].retry_at = now + RETRY_REPAIR_AFTER;
            } else if from_disk {
                started.extend(neighbours(&stripe).into_iter().filter_map(|it| self.start_neighbour(now, table, it)));
            }
        }
        started
    }

    fn start_neighbour(&mut self, now: Time, table: &ReplicaTable, stripe: StripeId) -> Option<(StripeId, Goal)> {
        let shortage = self.shortages.get(table.get(&stripe)?.1)?;
        let (goal, is_due) = (
            shortage.goal,
            shortage.should_this_node_copy(now) && !shortage.has_failed && !shortage.unread.stripes.contains(&stripe),
        );
        (is_due && !self.running.contains_key(&stripe) && self.try_to_start(table, (&stripe, goal), true))
            .then_some((stripe, goal))
    }

    fn try_to_start(&mut self, table: &ReplicaTable, (stripe, goal): (&StripeId, Goal), from_disk: bool) -> bool {
        let (bytes, set) = table.get(stripe).expect("only a stripe that is in the table is started");
        let (charge, charged) = (bytes.max(LEAST_CHARGE_BYTES), *self.charged(from_disk));
        let fits = (charged == 0 || charged + charge <= BUDGET_BYTES)
            && (goal != Goal::EarlyReplica || self.endangered.contains(set) || self.early.try_to_spend(charge));
        if fits {
            *self.charged(from_disk) += charge;
            let running = Running { set: set.clone(), charge, from_disk };
            self.running.insert(stripe.clone(), running);
        }
        fits
    }

    fn charged(&mut self, from_disk: bool) -> &mut u64 {
        if from_disk { &mut self.charged_from_disk } else { &mut self.charged_from_memory }
    }

    fn end_copy(&mut self, stripe: &StripeId) -> Option<&mut Shortage> {
        let running = self.running.remove(stripe).expect("each copy ends once");
        *self.charged(running.from_disk) -= running.charge;
        self.may_start = true;
        self.shortages.get_mut(&running.set)
    }

    /// Call this in place of [`Self::finished`] if the stripe, or a piece of it, could not be read. That holds up no other stripe.
    pub fn failed_to_read(&mut self, now: Time, stripe: &StripeId) {
        if let Some(shortage) = self.end_copy(stripe) {
            shortage.unread.add(now, stripe);
            shortage.retry_at = now;
        }
    }

    /// Call this when a copy has ended. The copy `failed` if no node took it.
    pub fn finished(&mut self, now: Time, stripe: &StripeId, failed: bool) {
        if let Some(shortage) = self.end_copy(stripe) {
            if !failed && shortage.unread.on_trial.as_ref() == Some(stripe) {
                shortage.unread = Unread::default();
            }
            shortage.has_failed = failed;
            shortage.retry_at = if failed { now + RETRY_REPAIR_AFTER } else { now };
        }
    }

    /// Call this when the push of a copy has ended, before [`Self::finished`].
    pub fn note_room(&mut self, now: Time, stripe: &StripeId, has_found_room: bool) {
        if let Some(shortage) = self.shortages.get_mut(&self.running[stripe].set) {
            shortage.found_no_room_at = (!has_found_room).then_some(now);
        }
    }

    pub fn is_short(&self, set: &ReplicaSet) -> bool {
        self.shortages.get(set).is_some_and(|it| !it.safety.is_for_checkpoint)
    }

    /// Whether these stripes lacked a replica at the last assessment, and no copy of one has been refused from `since` on.
    pub fn expects_to_copy(&self, set: &ReplicaSet, since: Time) -> bool {
        self.shortages.get(set).is_some_and(|shortage| shortage.found_no_room_at < Some(since))
    }

    /// Returns whether `start` should be called again without waiting for the next tick.
    pub fn has_work(&self) -> bool {
        self.may_start && !self.shortages.is_empty()
    }

    pub fn shortfall(&self) -> Shortfall {
        self.shortfall
    }

    /// `under_way` lists the stripes that are being loaded or pushed for a repair.
    pub fn check_invariants<'s>(&self, under_way: impl Iterator<Item = &'s StripeId>) {
        let under_way: Vec<&StripeId> = under_way.collect();
        let is_one_each =
            under_way.len() == self.running.len() && under_way.iter().all(|it| self.running.contains_key(it));
        assert!(is_one_each, "a repair is counted as running but would never end");
        let charged =
            |from_disk| self.running.values().filter(|it| it.from_disk == from_disk).map(|it| it.charge).sum();
        let counted = (self.charged_from_memory, self.charged_from_disk);
        assert_eq!(counted, (charged(false), charged(true)), "the repair budget has leaked");
    }
}

#[cfg(test)]
mod tests;
