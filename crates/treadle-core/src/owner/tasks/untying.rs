//! Lets a rerun go elsewhere when the node or the bundle that its task is tied to cannot take it. A saved result outlives both.
//! The same holds for the tasks and actors that a rerun submits, unless the first run had them refused for the same nodes.
//!
//! A rerun whose node has gone prefers another node of that machine, which has the same files, and waits a moment for one. A
//! rerun that waits for room in its bundle takes turns outside and inside the group, since the bundle may be held by the very
//! actor that waits for its result, or the group may have reserved all that there is.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::Tasks;
use super::state::table::{Task, TaskState};
use super::ties::is_tied;
use crate::Set;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::groups::GroupView;
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::labels::NODE_ID_LABEL;
use crate::protocol::member::Health;
use crate::protocol::message::OwnerToNode;
use crate::protocol::task::{Kind, Strategy, Template};
use crate::protocol::time::Time;
use crate::protocol::timing::UNTIE_RERUN_AFTER;

/// The time that a tied rerun is given to start where it waits now. Each is twice as long as the last, so that a rerun
/// whose inputs or packages are slow to arrive starts in the end.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stay {
    since: Time,
    length: Duration,
    is_recalled: bool,
}

impl Stay {
    fn is_over(&self, now: Time) -> bool {
        now - self.since >= self.length
    }
}

pub(super) fn tied_nodes(template: &Template) -> Option<Vec<NodeId>> {
    let parse = |id| u64::from_str_radix(id, 16).ok().map(NodeId::from_bits);
    match template.strategy {
        Strategy::OnNode { node, soft: false } => Some(vec![node]),
        _ => Some(template.label_selector.named_nodes()?.into_iter().filter_map(parse).collect()),
    }
}

fn was_refused_in_first_run(template: &Template) -> bool {
    tied_nodes(template).is_some_and(|nodes| nodes.iter().all(|node| template.refused_nodes.contains(node)))
}

/// Returns the nodes that a task is tied to, unless one of them may yet take it.
fn lost_nodes(ctx: &Context, template: &Template) -> Option<Vec<NodeId>> {
    let nodes = tied_nodes(template)?;
    // A silent node may return with what the task needs, and a failure elsewhere would lose the result for good.
    let is_lost = |&node: &NodeId| {
        ctx.health(node) == Health::Dead || ctx.cluster().member_state(node).is_none_or(|it| it.has_begun_to_drain())
    };
    (ctx.cluster().has_membership() && !ctx.has_no_node() && nodes.iter().all(is_lost)).then_some(nodes)
}

/// Returns a bundle's node if it was chosen for more than CPUs, since the bundle's tasks may need that without saying so.
fn particular_node(group: &GroupView, index: Option<u32>) -> Option<NodeId> {
    let (index, shape) = (index.unwrap_or(0) as usize, &group.shape);
    let bundle = shape.bundles.get(index)?;
    let is_particular = !bundle.label_selector.is_empty()
        || bundle.resources.has_named()
        || shape.preferred_node.is_some()
        || shape.domain_label.is_some();
    group.nodes.get(index).copied().flatten().filter(|_| is_particular)
}

fn successor_of(ctx: &Context, lost: &[NodeId]) -> Option<NodeId> {
    let addresses =
        Vec::from_iter(lost.iter().filter_map(|&it| Some(ctx.cluster().member_state(it)?.member.address())));
    let is_beside = |node: NodeId| ctx.is_usable(node) && lost.iter().any(|it| it.machine() == node.machine());
    let beside = ctx.cluster().members().filter(|member| is_beside(member.id));
    beside.max_by_key(|member| addresses.contains(&member.address())).map(|member| member.id)
}

impl Tasks {
    /// Whether the task runs only in order that a saved object be made again.
    pub(super) fn is_part_of_rerun(&self, objects: &Objects, id: RecordId) -> bool {
        let template = &self.table[id].template;
        self.is_wanted_rerun(objects, id)
            || template.serves_rerun.is_some()
            || template.tenure.as_ref().is_some_and(|it| it.serves_rerun)
    }

    /// Call this when a task is queued.
    pub(super) fn note_if_tied_rerun(&mut self, ctx: &Context, objects: &Objects, id: RecordId) {
        let template = &self.table[id].template;
        let has_group = template.resources.bundle.is_some() || template.left_bundle.is_some();
        let may_move = || self.is_wanted_rerun(objects, id) || !was_refused_in_first_run(template);
        if (has_group || is_tied(template)) && self.is_part_of_rerun(objects, id) && may_move() {
            let stay = Stay { since: ctx.now(), length: UNTIE_RERUN_AFTER, is_recalled: false };
            self.tied_reruns.entry(id.serial).or_insert(stay).is_recalled = false;
        }
    }

    /// Returns the template under which a tied rerun should be queued instead, if it should now.
    fn untied(&self, ctx: &Context, placement: &Placement, id: RecordId) -> Option<Template> {
        let (is_over, template) = (self.tied_reruns.get(&id.serial)?.is_over(ctx.now()), &self.table[id].template);
        if let Some(choice) = template.resources.bundle.as_ref().or(template.left_bundle.as_ref()) {
            let is_inside = template.left_bundle.is_none();
            let moves = if placement.groups().is_removed(choice.group) { is_inside } else { is_over };
            let mut moved = moves.then(|| Template::clone(template))?;
            mem::swap(&mut moved.resources.bundle, &mut moved.left_bundle);
            let group = placement.groups().get(choice.group).filter(|_| is_inside);
            let node = group.and_then(|it| particular_node(it, choice.index));
            moved.strategy = node.map_or(Strategy::Default, |node| Strategy::OnNode { node, soft: true });
            return Some(moved);
        }
        let lost = lost_nodes(ctx, template)?;
        let successor = successor_of(ctx, &lost);
        let moves = successor.is_some() || is_over;
        let mut moved = moves.then(|| Template::clone(template))?;
        moved.strategy = successor.map_or(Strategy::Default, |node| Strategy::OnNode { node, soft: true });
        for requirements in &mut moved.label_selector.alternatives {
            requirements.retain(|it| it.key != NODE_ID_LABEL || it.is_negated);
        }
        Some(moved)
    }

    /// Moves those of these reruns that should move now. None of them has an attempt in flight.
    pub(super) fn untie(&mut self, ctx: &mut Context, objects: &Objects, placement: &mut Placement, ids: &[RecordId]) {
        let mut dequeued = Vec::new();
        for &id in ids {
            let Some(moved) = self.untied(ctx, placement, id) else { continue };
            dequeued.extend(placement.take_queued(&self.table[id].template));
            self.table[id].template = Arc::new(moved);
            let length = self.tied_reruns[&id.serial].length.saturating_mul(2);
            self.tied_reruns.insert(id.serial, Stay { since: ctx.now(), length, is_recalled: false });
        }
        let mut seen = Set::default();
        for serial in dequeued.into_iter().filter(|&serial| seen.insert(serial)) {
            let id = ctx.own_record(serial);
            if self.table.get(id).is_some_and(|task| task.state() == TaskState::Queued) {
                self.enqueue(ctx, objects, placement, id);
            }
        }
    }

    /// Whether a task that no node will take as it is will be untied, and so must not fail.
    pub(super) fn will_be_untied(&self, ctx: &Context, placement: &Placement, id: RecordId) -> bool {
        let template = &self.table[id].template;
        let has_lost_its_place = match template.resources.group() {
            Some(group) => placement.groups().is_removed(group),
            None => template.left_bundle.is_none() && lost_nodes(ctx, template).is_some(),
        };
        has_lost_its_place && self.tied_reruns.contains_key(&id.serial) && !self.in_flight.has_any(id.serial)
    }

    pub fn review_tied_reruns(&mut self, ctx: &mut Context, objects: &Objects, placement: &mut Placement) {
        let mut queued = Vec::new();
        for (&serial, stay) in &mut self.tied_reruns {
            let id = ctx.own_record(serial);
            let task @ Task { template, .. } = &self.table[id];
            let choice = template.resources.bundle.as_ref().or(template.left_bundle.as_ref());
            let has_choice =
                template.kind == Kind::Function && choice.is_some_and(|it| !placement.groups().is_removed(it.group));
            match self.in_flight.of(serial) {
                [] if task.state() == TaskState::Queued => queued.push(id),
                [attempt] if has_choice && stay.is_over(ctx.now()) && !stay.is_recalled => {
                    stay.is_recalled = true;
                    ctx.send_to_node(attempt.node, OwnerToNode::RecallIfUnstarted(attempt.attempt_id(id)));
                }
                _ => {}
            }
        }
        self.untie(ctx, objects, placement, &queued);
    }

    pub fn has_tied_reruns(&self) -> bool {
        !self.tied_reruns.is_empty()
    }
}
