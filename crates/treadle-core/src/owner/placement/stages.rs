//! Tells each stage of its tasks, its results and its readers.
//!
//! A stage is known by its tasks' number of returns, and not by their function, so that both sides of a join meet.

use super::Placement;
use super::stage::Stage;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::replica_locations::{ONE_ROW_UP_TO, ReplicaLocations};
use crate::protocol::striping::{LateTakers, ResultShape, STRIPE_FROM_PIECES};
use crate::protocol::task::Template;
use crate::protocol::time::Time;

fn stage_of(template: &Template) -> Option<u32> {
    Some(template.returns.pieces()).filter(|&pieces| pieces >= STRIPE_FROM_PIECES && template.second_copy)
}

impl Placement {
    pub fn on_submitted(&mut self, ctx: &mut Context, serial: u64, template: &Template) {
        if let Some(pieces) = stage_of(template) {
            self.stages.entry(pieces).or_insert_with(|| Stage::new(pieces)).add_task(ctx, serial);
        }
    }

    /// Tells a node how to stripe this task's result, unless it knows.
    pub fn before_sending(&mut self, ctx: &mut Context, serial: u64, template: &Template, node: NodeId) {
        self.demand.send_node_set(ctx, node);
        if let Some(stage) = stage_of(template).and_then(|pieces| self.stages.get_mut(&pieces)) {
            stage.before_sending(ctx, serial, node);
        }
    }

    /// Whether this is one of the first tasks of a stage on a large cluster. Its job may be about to lose most of the nodes to
    /// jobs that started with it, and its result may be huge, so no such task is left waiting on a node.
    pub(super) fn is_first_of_stage(&self, ctx: &Context, template: &Template) -> bool {
        stage_of(template).and_then(|pieces| self.stages.get(&pieces)).is_some_and(Stage::is_starting)
            && ctx.cluster().known_nodes().len() > ONE_ROW_UP_TO
    }

    pub fn on_finished(&mut self, ctx: &Context, serial: u64, template: &Template) {
        let Some(pieces) = stage_of(template) else { return };
        let Some(stage) = self.stages.get_mut(&pieces) else { return };
        stage.remove_task(ctx.now(), serial);
        match (stage.has_tasks(), stage.is_announced() || stage.has_map()) {
            (true, _) => {}
            (false, true) => self.mark_laggards(ctx.now()),
            (false, false) => _ = self.stages.remove(&pieces),
        }
    }

    pub fn on_result_shape(&mut self, ctx: &mut Context, objects: &Objects, shape: &ResultShape, late: &LateTakers) {
        let Some(stage) = self.stages.get_mut(&shape.pieces) else { return };
        let is_first = stage.expected_bytes(ctx.now()).is_none();
        let is_sample_complete = stage.add_result(ctx.now(), shape, late);
        // The jobs that started with this one are about to settle their homes, and should know that it will yield to them.
        if stage.plan_if_due(ctx, self.demand.node_set()) || (is_first && stage.is_large(ctx)) {
            self.declare_again(ctx, objects);
        }
        if is_sample_complete {
            self.mark_laggards(ctx.now());
        }
    }

    fn mark_laggards(&mut self, now: Time) {
        let laggards = || self.stages.values().filter_map(Stage::laggards);
        for class in self.classes.values_mut() {
            let rest = |node| {
                self.stages.values().filter_map(|it| it.rest_ends_at(now, node)).max().filter(|&until| until > now)
            };
            let in_set = || class.nodes.iter().filter(|(_, it)| it.slots > 0 && !it.is_outside_set);
            let has_enough_others = 3 * in_set().filter(|(node, _)| rest(**node).is_some()).count() <= in_set().count();
            for (&node, capacity) in &mut class.nodes {
                capacity.is_lagging = laggards().any(|it| it.contains(node));
                capacity.rests_until = rest(node).filter(|_| has_enough_others);
            }
            (class.is_dirty, self.is_dirty) = (true, true);
        }
    }

    pub fn on_room(&mut self, node: NodeId, bytes: u64) {
        self.stages.values_mut().for_each(|stage| stage.on_room(node, bytes));
    }

    pub fn on_stored_result(&mut self, ctx: &Context, locations: &mut ReplicaLocations) {
        if let Some(stage) = self.stages.get_mut(&locations.pieces) {
            stage.add_locations(ctx.now(), locations);
        }
    }

    pub fn on_adopted(&mut self, ctx: &mut Context, ReplicaLocations { pieces, striping, .. }: &ReplicaLocations) {
        if striping.is_of_stage() {
            let stage = self.stages.entry(*pieces).or_insert_with(|| Stage::new(*pieces));
            if stage.is_read() {
                stage.end(ctx);
            }
            stage.add_adopted(ctx.now(), striping);
        }
    }

    pub(super) fn plan_stages(&mut self, ctx: &mut Context) {
        self.stages.values_mut().for_each(|stage| _ = stage.plan_if_due(ctx, self.demand.node_set()));
    }

    pub(super) fn tick_stages(&mut self, ctx: &mut Context) {
        let now = ctx.now();
        self.stages.extract_if(|_, stage| stage.is_over(now)).for_each(|(_, mut stage)| stage.end(ctx));
        self.stages.values_mut().for_each(|stage| stage.tick(ctx, self.demand.node_set()));
        self.plan_stages(ctx);
        let mut has_held_back = false;
        for pieces in Vec::from_iter(self.stages.keys().copied()) {
            let mostly_sends = self.mostly_sends(&self.stages[&pieces]);
            has_held_back |= self.stages.get_mut(&pieces).is_some_and(|stage| stage.pace_makers(now, mostly_sends));
        }
        if has_held_back {
            self.mark_laggards(now);
        }
    }
}
