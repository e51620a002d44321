//! One stage: when its indices are mapped to nodes, and when they are mapped again. See journal/stage-maps.md.
//!
//! The first map is made from the shapes of the first few results, which wait for it. It is balanced again at a sixteenth, an eighth, a
//! quarter and half of the stage, by what has been learnt of sizes, speeds and room. After that only a straggler is worth
//! a move. At any time, the indices of a node that takes no stripes are lent to others until it does, and a node that
//! joins takes the place of one that was lost, or else gets its share of what is left.

use std::mem;
use std::time::Duration;

use super::balance::{Sink, balance};
use super::laggards::Laggards;
use super::pacing::Pacing;
use super::sinks::{SENT_BYTES_PER_SECOND, StageSize, choose_sinks, is_large};
use super::stage_sizes::StageSizes;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::MemberStatus;
use crate::protocol::message::{NodeSet, OwnerToNode};
use crate::protocol::replica_locations::{ONE_ROW_UP_TO, ReplicaLocations};
use crate::protocol::resources::UNIT;
use crate::protocol::striping::{LateTakers, ResultShape, StagePlan, Striping};
use crate::protocol::time::Time;
use crate::protocol::timing::{
    ARRIVALS_SETTLE_IN, AVOID_SINK_FOR, DISMISS_SINK_FOR, FORGET_STAGE_AFTER, HOME_SETTLES_IN,
    LONGEST_PAUSE_IN_A_STAGE, STRIPE_IS_LATE_AFTER, TICK, WAIT_FOR_MORE_SHAPES,
};
use crate::{Map, Set};

/// Fewer tasks than this are not worth a round trip to their owner.
const PLAN_FROM_TASKS: usize = 16;
/// So many results tell a hot index from a piece that happens to be large.
const SHAPES_TO_PLAN_BY: usize = 8;
/// Until one task in this many has ended, the map follows the job's share wherever that goes.
const EARLY_ONE_IN: usize = 16;
/// Until one in this many has been sent, a large stage is mapped afresh whenever its home changes.
const HARDLY_BEGUN_ONE_IN: usize = 48;
/// While jobs keep arriving it follows for longer, since homes that settle at different moments overlap.
const UNSETTLED_ONE_IN: usize = 6;
/// After that it follows only a share that has grown to this many times the size, or a cluster that has grown.
const WORTH_GROWING_BY: usize = 3;
/// A node is avoided once this many results in a row have had to put its stripe elsewhere.
const MISSES_TO_AVOID: u32 = 8;
/// Two sinks may be dismissed, and one more for each 32, but never over one in this many.
const DISMISS_ONE_IN: usize = 5;
/// A dismissed sink is given none of the last tasks, which are one in this many. The whole job would wait for them.
const LAST_TASKS_ONE_IN: usize = 8;
/// Less of each result than this is not worth taking from a node.
const LEAST_MOVE_BYTES: u64 = 32 << 10;
/// A task that runs for this many times as long as its result takes to send gains from more makers. The run time includes
/// waiting for a core that is busy receiving, so the margin is wide.
const CPU_BOUND_FROM: f64 = 8.0;

#[derive(Debug, Default)]
pub(super) struct Stage {
    pieces: u32,
    /// The unfinished tasks, each with the node that it was last sent to.
    unfinished: Map<u64, Option<NodeId>>,
    sent: usize,
    pacing: Pacing,
    /// The makers that have all the tasks that they can save in time.
    held_back: Vec<NodeId>,
    finished: usize,
    /// Whether readers have been placed since the last task ended. Further tasks then begin a new stage.
    is_read: bool,
    used_at: Time,
    announced_at: Time,
    grown_at: Time,
    sizes: StageSizes,
    laggards: Laggards,
    first_shape_at: Option<Time>,
    last_report: Option<(NodeId, Time)>,
    /// The nodes that should take stripes, and the map over all of them, whether they take stripes just now or not.
    sinks: Vec<NodeId>,
    map: Striping,
    /// How many nodes the cluster had when the sinks were chosen.
    cluster_size: usize,
    /// When the map last followed the job's share.
    moved_at: Time,
    /// How many tasks had ended when the speeds were last judged.
    judged_at: usize,
    /// For each node that the latest results have passed over, how many of them have.
    misses: Map<NodeId, u32>,
    avoided_until: Map<NodeId, Time>,
    /// The few sinks that are left out for much longer. See journal/stragglers.md.
    dismissed_until: Map<NodeId, Time>,
    /// The sinks that have room for only a part of an even share of the rest of the stage, each with that part.
    short_of_room: Map<NodeId, f64>,
    has_news_of_room: bool,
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
        self.grown_at = ctx.now();
        self.announce_if_large(ctx);
    }

    /// Each of two nodes has every piece, so a plan could change nothing.
    fn announce_if_large(&mut self, ctx: &mut Context) {
        if !self.is_announced()
            && self.unfinished.len() >= ctx.scale().of(PLAN_FROM_TASKS)
            && ctx.cluster().known_nodes().len() > 2
        {
            self.announced_at = ctx.now();
            self.set_plan(ctx, StagePlan::Pending);
        }
    }

    pub fn before_sending(&mut self, ctx: &mut Context, serial: u64, node: NodeId) {
        self.announce_if_large(ctx);
        if self.makers.insert(node, true) != Some(true) && self.is_announced() {
            ctx.send_to_node(node, OwnerToNode::PlanStage { pieces: self.pieces, plan: self.plan.clone() });
        }
        if let Some(sent_to) = self.unfinished.get_mut(&serial) {
            match sent_to.replace(node) {
                Some(earlier) => self.pacing.remove_task(ctx.now(), earlier, false),
                None => self.sent += 1,
            }
            self.pacing.add_task(ctx.now(), node);
        }
    }

    pub fn remove_task(&mut self, now: Time, serial: u64) {
        if let Some(sent_to) = self.unfinished.remove(&serial) {
            (self.finished, self.used_at) = (self.finished + 1, now);
            if let Some(node) = sent_to {
                self.sent -= 1;
                self.pacing.remove_task(now, node, true);
            }
        }
    }

    /// Counts a result that was adopted from an earlier life. The rest of the stage starts from its map, so that each reader
    /// finds both lives' pieces on one node.
    pub fn add_adopted(&mut self, now: Time, striping: &Striping) {
        (self.finished, self.used_at) = (self.finished + 1, now);
        if matches!(self.plan, StagePlan::None | StagePlan::Pending) && self.map != *striping {
            self.sinks = Set::from_iter(striping.nodes()).into_iter().collect();
            self.map = striping.clone();
        }
    }

    pub fn has_map(&self) -> bool {
        !self.map.is_empty()
    }

    /// Returns whether the laggards have been found afresh.
    pub fn add_result(&mut self, now: Time, maker: NodeId, shape: &ResultShape, late: &LateTakers) -> bool {
        self.first_shape_at.get_or_insert(now);
        self.sizes.add(shape);
        // Results that were saved together had their stripes in the same batches, and so have only one thing to tell.
        let is_repeat = |(last_maker, at)| last_maker == maker && now - at < STRIPE_IS_LATE_AFTER;
        !self.last_report.replace((maker, now)).is_some_and(is_repeat) && self.laggards.add(now, late)
    }

    pub fn laggards(&self) -> Option<&Laggards> {
        self.has_tasks().then_some(&self.laggards)
    }

    /// Finds the makers that should get no task for now. Returns whether there are any, or were.
    pub fn pace_makers(&mut self, now: Time, mostly_sends: bool) -> bool {
        let late = if mostly_sends { self.pacing.too_far_behind(now, self.unfinished.len()) } else { Vec::new() };
        !(mem::replace(&mut self.held_back, late).is_empty() && self.held_back.is_empty())
    }

    pub fn rest_ends_at(&self, now: Time, node: NodeId) -> Option<Time> {
        self.laggards()?.rest_ends_at(node).max(self.held_back.contains(&node).then(|| now + 2 * TICK))
    }

    /// Notes which nodes did not take their stripes. A result that followed the plan then shares the plan's memory.
    pub fn add_locations(&mut self, now: Time, locations: &mut ReplicaLocations) {
        let StagePlan::Direct(striping) = &self.plan else { return };
        if locations.striping == *striping {
            locations.striping = striping.clone();
        }
        let before = mem::take(&mut self.misses);
        for node in locations.sinks_passed_over() {
            let misses = before.get(&node).unwrap_or(&0) + 1;
            self.misses.insert(node, misses);
            if misses >= MISSES_TO_AVOID {
                let is_new = self.avoided_until.insert(node, now + AVOID_SINK_FOR).is_none();
                self.laggards.note_passed_over(now, node, is_new);
            }
        }
    }

    /// Notes a reader of this index. If the index is hot, returns the mean size of its pieces.
    pub fn add_reader(&mut self, now: Time, index: u32) -> Option<u64> {
        (self.is_read, self.used_at) = (self.unfinished.is_empty(), now);
        self.sizes.hot_piece_bytes(index)
    }

    pub fn has_tasks(&self) -> bool {
        !self.unfinished.is_empty()
    }

    pub fn is_read(&self) -> bool {
        self.is_read
    }

    pub fn is_past_half(&self) -> bool {
        self.is_announced() && !self.has_ended_less_than(2)
    }

    pub fn is_starting(&self) -> bool {
        self.plan == StagePlan::Pending && self.finished == 0
    }

    pub fn is_announced(&self) -> bool {
        self.plan != StagePlan::None
    }

    pub fn is_over(&self, now: Time) -> bool {
        !self.has_tasks() && now - self.used_at >= FORGET_STAGE_AFTER
    }

    /// The first results come while tasks are still being submitted. Most shuffles have as many writers as readers.
    fn expected_tasks(&self, now: Time) -> usize {
        // A driver that has been submitting for long is short of CPU time, and makes longer pauses.
        let pause = (self.grown_at - self.announced_at).clamp(WAIT_FOR_MORE_SHAPES, LONGEST_PAUSE_IN_A_STAGE);
        let at_least = if now - self.grown_at < pause { self.pieces as usize } else { 0 };
        at_least.max(self.finished + self.unfinished.len())
    }

    /// The size of all the results, if that is known.
    pub fn expected_bytes(&self, now: Time) -> Option<u64> {
        Some(self.sizes.mean_result_bytes()?.saturating_mul(self.expected_tasks(now) as u64))
    }

    pub fn is_large(&self, ctx: &Context) -> bool {
        self.expected_bytes(ctx.now()).is_some_and(|bytes| is_large(ctx, bytes))
    }

    pub fn made_eighths(&self) -> u8 {
        (8 * self.finished / (self.finished + self.unfinished.len()).max(1)) as u8
    }

    fn is_early(&self, now: Time) -> bool {
        self.has_ended_less_than(if now - self.moved_at < HOME_SETTLES_IN { UNSETTLED_ONE_IN } else { EARLY_ONE_IN })
    }

    pub fn sinks(&self) -> &[NodeId] {
        &self.sinks
    }

    pub fn is_settled(&self, now: Time) -> bool {
        !self.sinks.is_empty() && !self.is_early(now)
    }

    /// Whether the sinks would set the pace, and not the makers, if a task takes this long to run.
    pub fn is_bound_by_sinks(&self, run_time: Duration) -> bool {
        let time_to_send = self.sizes.mean_result_bytes().unwrap_or(0) as f64 / SENT_BYTES_PER_SECOND;
        run_time.as_secs_f64() < CPU_BOUND_FROM * time_to_send
    }

    pub fn sent_tasks(&self) -> usize {
        self.sent
    }

    pub fn unfinished_tasks(&self) -> usize {
        self.unfinished.len()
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
        let has_seen_enough = |first: Time| match set {
            // The home follows from the sizes of this stage and of those that began with it, which gossip has yet to bring.
            NodeSet::Only { .. } if self.is_large(ctx) => ctx.now() - first >= ARRIVALS_SETTLE_IN,
            _ => self.sizes.results() >= SHAPES_TO_PLAN_BY.min(self.sent) || ctx.now() - first >= WAIT_FOR_MORE_SHAPES,
        };
        // The first of several jobs that start together must not have every node of a large cluster dial every other.
        let is_share_known = match set {
            NodeSet::Undecided => false,
            _ if ctx.cluster().known_nodes().len() <= ONE_ROW_UP_TO => true,
            _ => ctx.now() - self.announced_at >= ARRIVALS_SETTLE_IN,
        };
        let is_due =
            self.plan == StagePlan::Pending && is_share_known && self.first_shape_at.is_some_and(has_seen_enough);
        if is_due {
            self.follow_share(ctx, set, !self.has_map() || self.has_ended_less_than(EARLY_ONE_IN));
            self.remap(ctx);
        }
        is_due
    }

    pub fn tick(&mut self, ctx: &mut Context, set: &NodeSet) {
        if matches!(self.plan, StagePlan::None | StagePlan::Pending) || self.unfinished.is_empty() {
            return;
        }
        self.avoided_until.retain(|_, until| ctx.now() < *until);
        self.dismiss_stragglers(ctx.now());
        let (is_early, is_in_first_half) = (self.is_early(ctx.now()), self.has_ended_less_than(2));
        let is_judgement_due = !is_early && is_in_first_half && 4 * self.finished >= 7 * self.judged_at;
        if is_judgement_due {
            self.judged_at = self.finished;
            self.laggards.judge();
            self.ask_for_room(ctx);
        }
        let may_have_joiners = ctx.cluster().known_nodes().len() > self.cluster_size || !self.absent.is_empty();
        let has_moved = (is_in_first_half || may_have_joiners)
            && *set != NodeSet::Undecided
            && self.follow_share(ctx, set, is_early);
        let has_relieved = self.laggards.relieve_stragglers();
        if mem::take(&mut self.has_news_of_room) || has_relieved || is_judgement_due || has_moved {
            self.remap(ctx);
        } else if self.absent_sinks(ctx) != self.absent {
            self.publish(ctx);
        }
    }

    /// Leaves out the sinks that makers pass over, as far as the stage can spare them.
    fn dismiss_stragglers(&mut self, now: Time) {
        self.dismissed_until.retain(|node, until| now < *until && self.sinks.contains(node));
        let most = (self.sinks.len() / DISMISS_ONE_IN).min(2 + self.sinks.len() / 32);
        for &node in self.avoided_until.keys() {
            if self.dismissed_until.len() < most && self.sinks.contains(&node) {
                self.dismissed_until.entry(node).or_insert(now + DISMISS_SINK_FOR);
            }
        }
        if self.unfinished.len() * LAST_TASKS_ONE_IN < self.finished + self.unfinished.len() {
            self.dismissed_until.keys().for_each(|&node| self.laggards.rest(now, node));
        }
    }

    /// What a sink needs for an even share of both replicas of the results that are still to be made.
    fn room_needed(&self) -> u64 {
        self.sizes.mean_result_bytes().unwrap_or(0).saturating_mul(2 * self.unfinished.len() as u64)
            / self.sinks.len().max(1) as u64
    }

    fn ask_for_room(&self, ctx: &mut Context) {
        for &node in &self.sinks {
            if ctx.cluster().member_state(node).is_some_and(|it| it.member.store_bytes < self.room_needed()) {
                ctx.send_to_node(node, OwnerToNode::AskForRoom);
            }
        }
    }

    pub fn on_room(&mut self, node: NodeId, bytes: u64) {
        let part = (bytes < self.room_needed()).then(|| bytes.max(1) as f64 / self.room_needed() as f64);
        self.has_news_of_room |= self.short_of_room.remove(&node) != part;
        self.short_of_room.extend(part.map(|part| (node, part)));
    }

    fn has_ended_less_than(&self, one_in: usize) -> bool {
        self.finished * one_in < self.finished + self.unfinished.len()
    }

    /// Adopts the sinks that would be chosen now, if that gains more than the move costs. Returns whether it did.
    fn follow_share(&mut self, ctx: &Context, set: &NodeSet, is_early: bool) -> bool {
        let (tasks, result_bytes) = (self.expected_tasks(ctx.now()), self.sizes.mean_result_bytes().unwrap_or(0));
        let wanted = choose_sinks(ctx, set, StageSize { tasks, pieces: self.pieces, result_bytes });
        let (present, cluster_size) = (Set::from_iter(self.sinks.iter().copied()), ctx.cluster().known_nodes().len());
        let least_to_grow =
            if cluster_size > self.cluster_size { present.len() + 1 } else { present.len() * WORTH_GROWING_BY };
        let (kept, new): (Vec<NodeId>, Vec<NodeId>) = wanted.iter().partition(|node| present.contains(node));
        // A node that two stages share has twice the others' work, so their homes must meet exactly.
        if is_early && kept.len() < wanted.len().max(present.len()) {
            // Keeping a few indices where they are would cut every later result into many more stripes.
            let has_hardly_begun =
                self.is_large(ctx) && (self.finished + self.sent) * HARDLY_BEGUN_ONE_IN < self.unfinished.len();
            if has_hardly_begun || 2 * kept.len() < wanted.len().max(present.len()) {
                self.map = Striping::default();
            }
            (self.sinks, self.moved_at) = (wanted, ctx.now());
        } else if self.sinks.extract_if(.., |node| set.spares(*node)).count() > 0 || self.replace_lost_sinks(ctx, &new)
        {
            return true;
        } else if !present.is_empty() && wanted.len() >= least_to_grow {
            self.sinks.extend(&new[..wanted.len() - present.len()]);
        } else {
            return false;
        }
        self.cluster_size = cluster_size;
        true
    }

    /// Gives the indices of each sink that has been lost, or is leaving, to one of these nodes. Returns whether there was any.
    fn replace_lost_sinks(&mut self, ctx: &Context, new: &[NodeId]) -> bool {
        let lost = self
            .sinks
            .iter()
            .copied()
            .filter(|&node| ctx.is_given_up(node) || ctx.cluster().status(node) >= Some(MemberStatus::Draining));
        let successors = Map::from_iter(lost.zip(new.iter().copied().filter(|&node| ctx.is_usable(node))));
        if successors.is_empty() {
            return false;
        }
        let successor = |node| successors.get(&node).copied().unwrap_or(node);
        self.sinks.iter_mut().for_each(|node| *node = successor(*node));
        let nodes = (0..self.pieces).filter_map(|index| self.map.node_of(self.map.stripe_of(index)));
        self.map = Striping::of_stage(nodes.map(successor));
        true
    }

    fn absent_sinks(&self, ctx: &Context) -> Vec<NodeId> {
        let is_absent = |node: &NodeId| {
            !ctx.is_usable_or_suspect(*node)
                || self.avoided_until.contains_key(node)
                || self.dismissed_until.contains_key(node)
        };
        self.sinks.iter().copied().filter(is_absent).collect()
    }

    /// The map, balanced over the sinks other than these. It is empty if that leaves fewer than two.
    fn balanced_without(&self, ctx: &Context, absent: &[NodeId]) -> Striping {
        let part = |node| self.laggards.speed_of(node).min(self.short_of_room.get(&node).copied().unwrap_or(1.0));
        let sink = |&node: &NodeId| Sink { node, capacity: cpus_of(ctx, node) * part(node) };
        let sinks: Vec<Sink> = self.sinks.iter().filter(|node| !absent.contains(node)).map(sink).collect();
        if sinks.len() < 2 {
            return Striping::default();
        }
        balance(&self.map, &self.sizes.expected_pieces(self.pieces), &sinks, ctx.scale().of(LEAST_MOVE_BYTES) as f64)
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
        assert_eq!(
            [self.sent, self.pacing.unsaved()],
            [self.unfinished.values().flatten().count(); 2],
            "a stage's sent tasks are miscounted"
        );
        assert!(self.map.nodes().all(|node| self.sinks.contains(&node)), "a stage's map names a node that is no sink");
    }
}

fn cpus_of(ctx: &Context, node: NodeId) -> f64 {
    ctx.cluster().member_state(node).map_or(UNIT, |state| state.member.resources.cpu.max(1)) as f64 / UNIT as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_node;
    use crate::protocol::ids::Attempt;
    use crate::protocol::member::Health;

    const PIECES: u32 = 120;

    /// A stage of 100 tasks on four nodes, of which a quarter have ended.
    fn under_way() -> (Context, Stage) {
        let (mut ctx, mut stage) = (Context::sample_driver(), Stage::new(PIECES));
        (0..100).for_each(|serial| stage.add_task(&mut ctx, serial));
        (0..25).for_each(|serial| stage.before_sending(&mut ctx, serial, sample_node(1)));
        for serial in 0..25 {
            stage.add_result(
                ctx.now(),
                sample_node(1),
                &ResultShape { pieces: PIECES, bytes: 1 << 30, large_pieces: [].into() },
                &LateTakers::default(),
            );
            assert_eq!(stage.plan_if_due(&mut ctx, &NodeSet::All), serial + 1 == SHAPES_TO_PLAN_BY as u64);
            stage.remove_task(ctx.now(), serial);
        }
        (ctx, stage)
    }

    fn indices_after_tick(ctx: &mut Context, stage: &mut Stage) -> [usize; 5] {
        stage.tick(ctx, &NodeSet::All);
        stage.check_invariants();
        let StagePlan::Direct(striping) = &stage.plan else { panic!("the stage has no map") };
        let nodes = || (0..PIECES).map(|index| striping.node_of(striping.stripe_of(index)));
        [1, 2, 3, 4, 5].map(|number| nodes().filter(|&node| node == Some(sample_node(number))).count())
    }

    #[test]
    fn the_indices_of_a_lost_node_are_lent_to_the_others_until_it_is_back() {
        let (mut ctx, mut stage) = under_way();
        let plan = stage.plan.clone();
        ctx.set_health(&[sample_node(2).into()], Health::GivenUp);
        assert_eq!(indices_after_tick(&mut ctx, &mut stage), [40, 0, 40, 40, 0]);
        ctx.set_health(&[sample_node(2).into()], Health::Healthy);
        stage.tick(&mut ctx, &NodeSet::All);
        assert_eq!(stage.plan, plan);
    }

    #[test]
    fn a_node_that_keeps_refusing_its_stripes_is_left_out_for_a_while_and_returns_with_fewer() {
        let (mut ctx, mut stage) = under_way();
        let (striping, home) = (stage.map.clone(), sample_node(1));
        let stripe = striping.nodes().position(|node| node == sample_node(3)).unwrap() as u32;
        let moved = vec![(stripe, [sample_node(4), home].into())];
        let mut locations = ReplicaLocations {
            attempt: Attempt(0),
            pieces: PIECES,
            bytes: 1,
            largest_kib: 0,
            home,
            striping,
            moved,
            origin: None,
        };
        (0..MISSES_TO_AVOID).for_each(|_| stage.add_locations(ctx.now(), &mut locations));
        assert_eq!(indices_after_tick(&mut ctx, &mut stage), [40, 40, 0, 40, 0]);
        ctx.pass_time(AVOID_SINK_FOR);
        assert_eq!(indices_after_tick(&mut ctx, &mut stage)[2], 20);
    }

    #[test]
    fn one_sink_in_five_is_left_out_for_much_longer_and_gets_none_of_the_last_tasks() {
        let (mut ctx, mut stage) = under_way();
        ctx.set_member(5, MemberStatus::Alive);
        indices_after_tick(&mut ctx, &mut stage);
        for node in [2, 3].map(sample_node) {
            stage.avoided_until.insert(node, ctx.now() + AVOID_SINK_FOR);
            indices_after_tick(&mut ctx, &mut stage);
        }
        ctx.pass_time(AVOID_SINK_FOR);
        assert_eq!(indices_after_tick(&mut ctx, &mut stage), [30, 0, 30, 30, 30]);
        assert_eq!(stage.laggards.rest_ends_at(sample_node(2)), None);
        (25..90).for_each(|serial| stage.remove_task(ctx.now(), serial));
        indices_after_tick(&mut ctx, &mut stage);
        assert!(stage.laggards.rest_ends_at(sample_node(2)) > Some(ctx.now()));
        ctx.pass_time(DISMISS_SINK_FOR);
        assert_eq!(indices_after_tick(&mut ctx, &mut stage), [24; 5]);
    }

    #[test]
    fn the_rest_of_a_resumed_stage_is_striped_as_its_adopted_results_are() {
        let (mut ctx, mut stage) = (Context::sample_driver(), Stage::new(PIECES));
        let earlier = Striping::of_stage((0..PIECES as usize).map(|index| sample_node([3, 1, 4, 2][index / 30])));
        (0..50).for_each(|serial| stage.add_task(&mut ctx, serial));
        (0..50).for_each(|_| stage.add_adopted(ctx.now(), &earlier));
        stage.before_sending(&mut ctx, 0, sample_node(1));
        let shape = ResultShape { pieces: PIECES, bytes: 1 << 30, large_pieces: [].into() };
        stage.add_result(ctx.now(), sample_node(1), &shape, &LateTakers::default());
        assert!(stage.plan_if_due(&mut ctx, &NodeSet::All));
        assert_eq!(stage.plan, StagePlan::Direct(earlier));
    }

    #[test]
    fn late_in_a_stage_a_new_node_takes_the_place_of_a_lost_one_or_else_gets_its_share() {
        for (status, expected) in [(MemberStatus::Silent, [30, 0, 30, 30, 30]), (MemberStatus::Alive, [24; 5])] {
            let (mut ctx, mut stage) = under_way();
            (25..70).for_each(|serial| stage.remove_task(ctx.now(), serial));
            ctx.set_member(2, status);
            indices_after_tick(&mut ctx, &mut stage);
            ctx.set_member(5, MemberStatus::Alive);
            assert_eq!(indices_after_tick(&mut ctx, &mut stage), expected);
        }
    }

    #[test]
    fn a_new_node_gets_its_share_and_one_with_little_room_gets_less() {
        let (mut ctx, mut stage) = under_way();
        ctx.set_member(5, MemberStatus::Alive);
        assert_eq!(indices_after_tick(&mut ctx, &mut stage), [24; 5]);
        stage.on_room(sample_node(1), stage.room_needed() / 4);
        assert_eq!(indices_after_tick(&mut ctx, &mut stage)[0], 7);
    }
}
