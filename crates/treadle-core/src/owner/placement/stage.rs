//! One stage: when its indices are mapped to nodes, and when they are mapped again. See journal/stage-maps.md.
//!
//! The first map is made from the shapes of the first few results, which wait for it. It is balanced again at an eighth, a
//! quarter and half of the stage, by what has been learnt of sizes and speeds. After that a move would cost more than it
//! saves. At any time, the indices of a node that takes no stripes are lent to others until it does.

use std::mem;
use std::time::Duration;

use super::balance::{Sink, balance};
use super::sinks::{LEAST_STRIPE_BYTES, StageSize, choose_sinks};
use super::stage_sizes::{Speeds, StageSizes};
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::{NodeSet, OwnerToNode};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::resources::UNIT;
use crate::protocol::striping::{ResultShape, StagePlan, Striping};
use crate::protocol::time::Time;
use crate::protocol::timing::{AVOID_SINK_FOR, WAIT_FOR_MORE_SHAPES};
use crate::{Map, Set};

/// Fewer tasks than this are not worth a round trip to their owner.
const PLAN_FROM_TASKS: usize = 16;
/// So many results tell a hot index from a piece that happens to be large.
const SHAPES_TO_PLAN_BY: usize = 8;
/// Until one task in this many has ended, the map follows the job's share wherever that goes.
const EARLY_ONE_IN: usize = 8;
/// A node is avoided once this many results in a row have had to put its stripe elsewhere.
const MISSES_TO_AVOID: u32 = 8;
const FORGET_AFTER: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Stage {
    pieces: u32,
    /// The unfinished tasks, each with the node to which it was last sent.
    unfinished: Map<u64, Option<NodeId>>,
    sent: usize,
    finished: usize,
    /// Whether readers have been placed since the last task ended. Further tasks then begin a new stage.
    is_read: bool,
    used_at: Time,
    sizes: StageSizes,
    speeds: Speeds,
    first_shape_at: Option<Time>,
    /// The nodes that should take stripes, and the map over all of them, whether they take stripes just now or not.
    sinks: Vec<NodeId>,
    map: Striping,
    /// How many tasks had ended when the speeds were last judged.
    judged_at: usize,
    /// For each node that the latest results have passed over, how many of them have.
    misses: Map<NodeId, u32>,
    avoided_until: Map<NodeId, Time>,
    /// The sinks whose indices `plan` has lent to others.
    absent: Vec<NodeId>,
    plan: StagePlan,
    /// The nodes that have been sent tasks, each with whether it knows the present plan.
    makers: Map<NodeId, bool>,
}

/// These methods follow the stage's tasks and results.
impl Stage {
    pub fn new(pieces: u32) -> Self {
        Self { pieces, ..Self::default() }
    }

    pub fn add_task(&mut self, ctx: &mut Context, serial: u64) {
        if self.is_read {
            self.end(ctx);
        }
        self.unfinished.insert(serial, None);
        self.announce_if_large(ctx);
    }

    /// Each of two nodes has every piece, so a plan could change nothing.
    fn announce_if_large(&mut self, ctx: &mut Context) {
        if !self.is_announced()
            && self.unfinished.len() >= ctx.scale().of(PLAN_FROM_TASKS)
            && ctx.cluster().known_nodes().len() > 2
        {
            self.set_plan(ctx, StagePlan::Pending);
        }
    }

    pub fn before_sending(&mut self, ctx: &mut Context, serial: u64, node: NodeId) {
        self.announce_if_large(ctx);
        if self.makers.insert(node, true) != Some(true) && self.is_announced() {
            ctx.send_to_node(node, OwnerToNode::PlanStage { pieces: self.pieces, plan: self.plan.clone() });
        }
        if let Some(sent_to) = self.unfinished.get_mut(&serial) {
            self.speeds.add_task(ctx.now(), node);
            match sent_to.replace(node) {
                Some(earlier) => self.speeds.remove_task(ctx.now(), earlier),
                None => self.sent += 1,
            }
        }
    }

    pub fn remove_task(&mut self, now: Time, serial: u64) {
        let Some(sent_to) = self.unfinished.remove(&serial) else { return };
        (self.finished, self.used_at) = (self.finished + 1, now);
        if let Some(node) = sent_to {
            self.sent -= 1;
            self.speeds.remove_task(now, node);
        }
    }

    pub fn add_shape(&mut self, now: Time, maker: NodeId, shape: &ResultShape) {
        self.first_shape_at.get_or_insert(now);
        self.sizes.add(shape);
        self.speeds.add_result(maker);
    }

    /// Notes which nodes did not take their stripes. A result that followed the plan then shares the plan's memory.
    pub fn add_locations(&mut self, now: Time, locations: &mut ReplicaLocations) {
        let StagePlan::Direct(striping) = &self.plan else { return };
        if locations.striping == *striping {
            locations.striping = striping.clone();
        }
        let before = mem::take(&mut self.misses);
        for (stripe, holders) in &locations.moved {
            if let Some(node) = locations.second_holder(*stripe).filter(|node| !holders.contains(node)) {
                let misses = before.get(&node).unwrap_or(&0) + 1;
                self.misses.insert(node, misses);
                self.avoided_until.extend((misses >= MISSES_TO_AVOID).then_some((node, now + AVOID_SINK_FOR)));
            }
        }
    }

    /// Notes a reader of this index. If the index is hot, returns the mean size of its pieces.
    pub fn add_reader(&mut self, now: Time, index: u32) -> Option<u64> {
        (self.is_read, self.used_at) = (self.unfinished.is_empty(), now);
        self.sizes.hot_piece_bytes(index)
    }

    pub fn is_read(&self) -> bool {
        self.is_read
    }

    pub fn is_announced(&self) -> bool {
        self.plan != StagePlan::None
    }

    pub fn is_over(&self, now: Time) -> bool {
        self.unfinished.is_empty() && (!self.is_announced() || now - self.used_at >= FORGET_AFTER)
    }

    /// The size of the results that are still to be made, if it is known.
    pub fn bytes_left(&self) -> Option<u64> {
        Some(self.sizes.mean_result_bytes()?.saturating_mul(self.unfinished.len() as u64))
    }

    pub fn end(&mut self, ctx: &mut Context) {
        self.set_plan(ctx, StagePlan::None);
        *self = Self::new(self.pieces);
    }
}

/// These methods make the map, and tell it to the nodes.
impl Stage {
    /// Makes the first map, if it is time to. Returns whether it did.
    pub fn plan_if_due(&mut self, ctx: &mut Context, set: &NodeSet) -> bool {
        let has_seen_enough = |first: Time| {
            self.sizes.results() >= SHAPES_TO_PLAN_BY.min(self.sent) || ctx.now() - first >= WAIT_FOR_MORE_SHAPES
        };
        let is_due = self.plan == StagePlan::Pending
            && *set != NodeSet::Undecided
            && self.first_shape_at.is_some_and(has_seen_enough);
        if is_due {
            self.sinks = self.wanted_sinks(ctx, set);
            self.remap(ctx);
        }
        is_due
    }

    pub fn tick(&mut self, ctx: &mut Context, set: &NodeSet) {
        if matches!(self.plan, StagePlan::None | StagePlan::Pending) || self.unfinished.is_empty() {
            return;
        }
        self.avoided_until.retain(|_, until| ctx.now() < *until);
        let (is_early, is_in_first_half) = (self.has_ended_less_than(EARLY_ONE_IN), self.has_ended_less_than(2));
        let is_judgement_due = !is_early && is_in_first_half && 4 * self.finished >= 7 * self.judged_at;
        if is_judgement_due {
            self.judged_at = self.finished;
            self.speeds.judge(ctx.now(), |node| cpus_of(ctx, node));
        }
        let has_moved = is_in_first_half && *set != NodeSet::Undecided && self.follow_share(ctx, set, is_early);
        if is_judgement_due || has_moved {
            self.remap(ctx);
        } else if self.absent_sinks(ctx) != self.absent {
            self.publish(ctx);
        }
    }

    fn has_ended_less_than(&self, one_in: usize) -> bool {
        self.finished * one_in < self.finished + self.unfinished.len()
    }

    fn wanted_sinks(&self, ctx: &Context, set: &NodeSet) -> Vec<NodeId> {
        let (tasks, result_bytes) =
            (self.finished + self.unfinished.len(), self.sizes.mean_result_bytes().unwrap_or(0));
        choose_sinks(ctx, set, StageSize { tasks, pieces: self.pieces, result_bytes }).iter().map(|it| it.id).collect()
    }

    /// Adopts the sinks that would be chosen now, if that gains more than the move costs. Returns whether it did.
    fn follow_share(&mut self, ctx: &Context, set: &NodeSet, is_early: bool) -> bool {
        let (wanted, present) = (self.wanted_sinks(ctx, set), Set::from_iter(self.sinks.iter().copied()));
        let (kept, new): (Vec<NodeId>, Vec<NodeId>) = wanted.iter().partition(|node| present.contains(node));
        if is_early && 8 * kept.len() < 7 * wanted.len().max(present.len()) {
            self.sinks = wanted;
        } else if !present.is_empty() && 2 * wanted.len() >= 3 * present.len() {
            self.sinks.extend(&new[..wanted.len() - present.len()]);
        } else {
            return false;
        }
        true
    }

    fn absent_sinks(&self, ctx: &Context) -> Vec<NodeId> {
        let is_absent = |node: &NodeId| !ctx.is_usable_or_suspect(*node) || self.avoided_until.contains_key(node);
        self.sinks.iter().copied().filter(is_absent).collect()
    }

    /// The map, balanced over the sinks other than these. It is empty if that leaves fewer than two.
    fn balanced_without(&self, ctx: &Context, absent: &[NodeId]) -> Striping {
        let sink = |&node: &NodeId| Sink { node, capacity: cpus_of(ctx, node) * self.speeds.of(node) };
        let sinks: Vec<Sink> = self.sinks.iter().filter(|node| !absent.contains(node)).map(sink).collect();
        if sinks.len() < 2 {
            return Striping::default();
        }
        balance(&self.map, &self.sizes.expected_pieces(self.pieces), &sinks, ctx.scale().of(LEAST_STRIPE_BYTES) as f64)
    }

    fn remap(&mut self, ctx: &mut Context) {
        self.map = self.balanced_without(ctx, &[]);
        self.publish(ctx);
    }

    fn publish(&mut self, ctx: &mut Context) {
        self.absent = self.absent_sinks(ctx);
        let striping = if self.absent.is_empty() { self.map.clone() } else { self.balanced_without(ctx, &self.absent) };
        self.set_plan(ctx, if striping.is_empty() { StagePlan::Grid } else { StagePlan::Direct(striping) });
    }

    /// A change from one map to another reaches each node with its next task, which bounds what a run of changes can cost.
    fn set_plan(&mut self, ctx: &mut Context, plan: StagePlan) {
        if plan == self.plan {
            return;
        }
        let is_urgent = [&plan, &self.plan].iter().any(|it| matches!(it, StagePlan::None | StagePlan::Pending));
        for (&node, knows_plan) in &mut self.makers {
            *knows_plan = is_urgent;
            if is_urgent {
                ctx.send_to_node(node, OwnerToNode::PlanStage { pieces: self.pieces, plan: plan.clone() });
            }
        }
        self.plan = plan;
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.sent, self.unfinished.values().flatten().count(), "a stage's sent tasks are miscounted");
        assert!(self.map.nodes().all(|node| self.sinks.contains(&node)), "a stage's map names a node that is no sink");
    }
}

fn cpus_of(ctx: &Context, node: NodeId) -> f64 {
    ctx.cluster().member_state(node).map_or(UNIT, |state| state.member.resources.cpu.max(1)) as f64 / UNIT as f64
}
