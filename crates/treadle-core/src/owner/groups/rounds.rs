//! Reserves all of a group's missing bundles or none, and finds the bundles that have been lost.
//!
//! In a *round*, every node of a plan is asked at once. If one refuses, the others are told to let go, and a new plan is made.

use std::hash::BuildHasher;
use std::mem;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;

use super::planner::{Plan, Site, plan};
use super::{Groups, request};
use crate::owner::actors::Actors;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::groups::{
    Claim, ClaimAnswer, GroupNotice, GroupRequest, GroupShape, GroupState, GroupView, Seniority,
};
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::member::{Health, Member, MemberStatus};
use crate::protocol::message::{Explanation, PendingReason};
use crate::protocol::resources::Resources;
use crate::protocol::time::Time;
use crate::protocol::timing::{HARMLESS_PAUSE, SUSPECT_AFTER};
use crate::{Map, Set};

#[derive(Debug)]
pub(super) struct Pending {
    since: Time,
    seniority: Seniority,
    round: Option<Round>,
    /// The nodes that have refused what they seemed to have room for, as they do if it is spread over too many GPUs. They are
    /// left out until the next tick.
    avoided: Set<NodeId>,
    has_checked_feasibility: bool,
    /// Where the bundles were that nodes have given up, as they do in the creator's silence, and when the last was heard of.
    /// The group asks for those places first. Until it has, or they have stayed out of reach, no sibling asks for them.
    former: Option<(Plan, Time)>,
}

#[derive(Debug)]
struct Round {
    number: u64,
    plan: Plan,
    totals: Map<NodeId, Resources>,
    unreserved: Set<NodeId>,
    /// Some node has to wait for resources, so a plan that needs no wait would be better.
    is_waiting: bool,
}

impl Pending {
    pub fn asked_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.round.iter().flat_map(|round| round.plan.keys().copied())
    }
}

/// Plans among these nodes, the earliest first. All of a plan's nodes are in the group's domain, if it must have one.
fn plan_among(
    ctx: &Context,
    view: &GroupView,
    members: &[Arc<Member>],
    room: impl Fn(&Member) -> Resources,
) -> Option<Plan> {
    let sites = members.iter().map(|member| Site::new(member, room(member)));
    let Some(label) = &view.shape.domain_label else { return plan(view, sites.collect()) };
    let placed = view.nodes.iter().flatten().find_map(|&node| ctx.cluster().member_state(node));
    let (required, sites, mut tried) =
        (placed.and_then(|it| it.member.labels.get(label)), Vec::from_iter(sites), Set::default());
    let domains = members.iter().filter_map(|member| member.labels.get(label));
    domains.filter(|&it| required.is_none_or(|required| required == it) && tried.insert(it)).find_map(|domain| {
        plan(view, sites.iter().filter(|site| site.member.labels.get(label) == Some(domain)).cloned().collect())
    })
}

fn is_feasible(ctx: &Context, view: &GroupView) -> bool {
    plan_among(ctx, view, &Vec::from_iter(ctx.cluster().members().cloned()), |member| member.resources.clone())
        .is_some()
}

/// The nodes that may be given bundles, the best first. Each job has an order of its own, and so keeps to its warm workers.
fn candidates(ctx: &Context, placement: &Placement) -> Vec<Arc<Member>> {
    let may_have_bundles = |node| {
        ctx.health(node) == Health::Healthy
            && matches!(ctx.cluster().status(node), Some(MemberStatus::Alive | MemberStatus::Degraded))
    };
    let mut members = Vec::from_iter(ctx.cluster().members().filter(|it| may_have_bundles(it.id)).cloned());
    members.sort_by_cached_key(|it| {
        (!ctx.is_usable(it.id), !placement.is_in_node_set(it.id), FxBuildHasher.hash_one((ctx.job_id(), it.id)))
    });
    members
}

impl Groups {
    pub(super) fn begin_placing(&mut self, ctx: &Context, group: RecordId, ticket: u64) {
        let (since, seniority) = (ctx.now(), Seniority { ticket, group });
        self.pending.entry(group).or_insert(Pending {
            since,
            seniority,
            round: None,
            avoided: Set::default(),
            has_checked_feasibility: false,
            former: None,
        });
        self.is_dirty = true;
    }

    pub fn has_groups_to_place(&self) -> bool {
        self.is_dirty
    }

    /// Begins a round for each pending group that has a chance.
    pub fn place(&mut self, ctx: &mut Context, placement: &Placement) {
        if !mem::take(&mut self.is_dirty) || !ctx.cluster().has_membership() {
            return;
        }
        let mut members = candidates(ctx, placement);
        self.return_to_former_places(ctx, &members);
        let spoken_for = self.pending.values().flat_map(|it| &it.former).flat_map(|(plan, _)| plan.keys().copied());
        let spoken_for = Set::from_iter(spoken_for);
        members.retain(|member| !spoken_for.contains(&member.id));
        // A group has no chance while an earlier one of the same shape has none, and a search may have thousands of those.
        let mut stuck: Set<Arc<GroupShape>> = Set::default();
        let unsettled = self.pending.iter().filter(|(_, it)| it.round.as_ref().is_none_or(|round| round.is_waiting));
        for id in Vec::from_iter(unsettled.filter(|(_, it)| it.former.is_none()).map(|(&id, _)| id)) {
            let view = self.own[&id].view.clone();
            let is_whole = view.state == GroupState::Pending;
            if is_whole && stuck.contains(&view.shape) {
                continue;
            }
            if !self.try_to_place(ctx, &view, members.clone()) && is_whole {
                stuck.insert(view.shape.clone());
            }
        }
    }

    fn return_to_former_places(&mut self, ctx: &mut Context, members: &[Arc<Member>]) {
        let (usable, mut returning) = (Set::from_iter(members.iter().map(|member| member.id)), Vec::new());
        for (id, pending) in &mut self.pending {
            let Some((plan, lost_at)) = &pending.former else { continue };
            let view = &self.own[id].view;
            let is_leaving =
                |&node: &NodeId| ctx.is_dead(node) || ctx.cluster().status(node) == Some(MemberStatus::Draining);
            let is_whole = plan.values().map(Vec::len).sum::<usize>() == view.unplaced().count();
            if !is_whole || plan.keys().any(is_leaving) || ctx.now() - *lost_at >= HARMLESS_PAUSE {
                pending.former = None;
            } else if plan.keys().all(|node| usable.contains(node) && !self.own[id].in_abeyance.contains_key(node)) {
                returning.extend(pending.former.take().map(|(plan, _)| (view.clone(), plan)));
            }
        }
        returning.into_iter().for_each(|(view, plan)| self.begin_round(ctx, &view, plan));
    }

    /// Returns whether the group seems to have room at once.
    fn try_to_place(&mut self, ctx: &mut Context, view: &GroupView, mut members: Vec<Arc<Member>>) -> bool {
        let Pending { since, seniority, round, avoided, .. } = &self.pending[&view.id];
        members
            .retain(|member| !avoided.contains(&member.id) && !self.own[&view.id].in_abeyance.contains_key(&member.id));
        members.sort_by_key(|member| Some(member.id) != view.shape.preferred_node);
        // What the group has asked for is no obstacle to itself.
        let asked = || round.iter().flat_map(|round| &round.totals);
        asked().for_each(|(&node, total)| self.vacancies.subtract_own(node, total));
        let at_once = plan_among(ctx, view, &members, |member| self.vacancies.free(member, view.id));
        asked().for_each(|(&node, total)| self.vacancies.add_own(node, total));
        let has_room = at_once.is_some();
        let plan = match round {
            // A round gives up what it has gathered only for a plan that asks less of each node which it waits for.
            Some(round) => at_once.filter(|plan| {
                round.unreserved.iter().all(|node| plan.get(node).map_or(0, Vec::len) < round.plan[node].len())
            }),
            None => at_once.or_else(|| {
                plan_among(ctx, view, &members, |it| self.vacancies.expected(it, *seniority, ctx.now() - *since))
            }),
        };
        plan.into_iter().for_each(|plan| self.begin_round(ctx, view, plan));
        has_room
    }

    fn begin_round(&mut self, ctx: &mut Context, view: &GroupView, plan: Plan) {
        self.withdraw(ctx, view.id);
        let pending = self.pending.get_mut(&view.id).expect("only a pending group is placed");
        let (number, mut totals) = (ctx.new_request().0, Map::default());
        for (&node, indices) in &plan {
            let bundles =
                Vec::from_iter(indices.iter().map(|&it| (it, view.shape.bundles[it as usize].resources.clone())));
            let total = bundles.iter().map(|(_, resources)| resources).sum();
            self.vacancies.on_claimed(node, &total);
            totals.insert(node, total);
            let claim =
                Claim { seniority: pending.seniority, round: number, waited: ctx.now() - pending.since, bundles };
            request(ctx, node, GroupRequest::Reserve(claim));
        }
        pending.round =
            Some(Round { number, unreserved: plan.keys().copied().collect(), plan, totals, is_waiting: false });
    }

    /// Ends the group's round, if it has one, with this request to each of its nodes.
    fn end_round(&mut self, ctx: &mut Context, id: RecordId, how: fn(RecordId) -> GroupRequest) -> Plan {
        let Some(round) = self.pending.get_mut(&id).and_then(|pending| pending.round.take()) else {
            return Plan::new();
        };
        for (&node, total) in &round.totals {
            self.vacancies.subtract_own(node, total);
            request(ctx, node, how(id));
        }
        round.plan
    }

    pub(super) fn withdraw(&mut self, ctx: &mut Context, id: RecordId) {
        self.is_dirty |= !self.end_round(ctx, id, GroupRequest::Withdraw).is_empty();
    }

    pub fn on_notice(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        node: NodeId,
        notice: GroupNotice,
    ) {
        match notice {
            GroupNotice::Answered { group, round, answer } => {
                self.on_answer(ctx, objects, placement, node, (group, round), answer)
            }
            GroupNotice::Lost { group, indices } => {
                let kept = self.own.get_mut(&group).and_then(|group| group.in_abeyance.get_mut(&node));
                kept.into_iter().for_each(|kept| kept.retain(|index| !indices.contains(index)));
                self.on_lost(ctx, objects, placement, group, node, indices);
                self.note_former_places(ctx, group);
                // A sibling's claim may have crossed this notice, and have been granted the very room.
                let has_crossed = |(id, pending): &(&RecordId, &Pending)| {
                    pending.asked_nodes().any(|it| it == node)
                        && self.own[*id].last_places.values().all(|&it| it != node)
                };
                for sibling in Vec::from_iter(self.pending.iter().filter(has_crossed).map(|(&id, _)| id)) {
                    self.withdraw(ctx, sibling);
                }
            }
            GroupNotice::Vacancy(vacancy) => {
                self.vacancies.forget(node);
                if !self.pending.is_empty() {
                    self.vacancies.note(ctx, node, vacancy);
                    self.is_dirty = true;
                }
            }
        }
    }

    fn on_answer(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        node: NodeId,
        (id, number): (RecordId, u64),
        answer: ClaimAnswer,
    ) {
        self.take_back_bundles(ctx, objects, placement, id);
        let Some(pending) = self.pending.get_mut(&id) else { return };
        let Some(round) = pending.round.as_mut().filter(|round| round.number == number) else { return };
        match answer {
            ClaimAnswer::Reserved => {
                round.unreserved.remove(&node);
                if round.unreserved.is_empty() {
                    let plan = self.end_round(ctx, id, GroupRequest::Commit);
                    let replaced = self.own.get_mut(&id).into_iter().flat_map(|group| group.in_abeyance.drain());
                    replaced.for_each(|(node, _)| request(ctx, node, GroupRequest::Release(id)));
                    self.pending.remove(&id);
                    self.is_dirty = !self.pending.is_empty();
                    self.publish(ctx, objects, placement, id, |view| {
                        view.state = GroupState::Created;
                        for (node, indices) in plan {
                            indices.into_iter().for_each(|index| view.nodes[index as usize] = Some(node));
                        }
                    });
                }
            }
            ClaimAnswer::Waiting(vacancy) => {
                (round.is_waiting, self.is_dirty) = (true, true);
                self.vacancies.note(ctx, node, vacancy);
            }
            ClaimAnswer::Refused(vacancy) => {
                if vacancy.expected(pending.seniority, ctx.now() - pending.since).fits(&round.totals[&node]) > 0 {
                    pending.avoided.insert(node);
                }
                self.vacancies.note(ctx, node, vacancy);
                if pending.seniority.ticket == Seniority::NO_TICKET {
                    pending.seniority.ticket = self.vacancies.take_ticket();
                }
                self.withdraw(ctx, id);
            }
        }
    }

    /// The node no longer has these bundles, whether they were committed or belong to the present round.
    fn on_lost(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        node: NodeId,
        mut indices: Vec<u32>,
    ) {
        if self.pending.get(&id).is_some_and(|pending| pending.asked_nodes().any(|it| it == node)) {
            self.withdraw(ctx, id);
        }
        indices.retain(|&index| self.own.get(&id).is_some_and(|group| group.view.nodes[index as usize] == Some(node)));
        if !indices.is_empty() {
            // The present plan may rest on where the lost bundles were.
            self.withdraw(ctx, id);
            self.vacancies.outdate(node);
            self.own.entry(id).and_modify(|group| group.last_places.extend(indices.iter().map(|&index| (index, node))));
            self.begin_placing(ctx, id, Seniority::FIRST_TICKET);
            self.publish(ctx, objects, placement, id, |view| {
                view.state = GroupState::Rescheduling;
                indices.into_iter().for_each(|index| view.nodes[index as usize] = None);
            });
        }
    }

    fn note_former_places(&mut self, ctx: &Context, id: RecordId) {
        let (Some(group), Some(pending)) = (self.own.get(&id), self.pending.get_mut(&id)) else { return };
        let mut plan = Plan::new();
        for (index, _) in group.view.unplaced() {
            group.last_places.get(&index).into_iter().for_each(|&node| plan.entry(node).or_default().push(index));
        }
        pending.former = Some((plan, ctx.now()));
    }

    /// The bundles that have found no other place stay on their node, if that answers again.
    fn take_back_bundles(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement, id: RecordId) {
        let Some(group) = self.own.get_mut(&id) else { return };
        group.in_abeyance.retain(|&node, _| !ctx.is_dead(node));
        let back = Vec::from_iter(group.in_abeyance.extract_if(|&node, _| ctx.health(node) == Health::Healthy));
        if back.is_empty() {
            return;
        }
        self.withdraw(ctx, id);
        self.publish(ctx, objects, placement, id, |view| {
            for (node, indices) in back {
                indices.into_iter().for_each(|index| view.nodes[index as usize] = Some(node));
            }
            if view.unplaced().next().is_none() {
                view.state = GroupState::Created;
            }
        });
        if self.own[&id].view.state == GroupState::Created {
            self.pending.remove(&id);
        }
        self.is_dirty = !self.pending.is_empty();
    }

    /// Acts on the health of the nodes. Call this at each tick, and when the membership or a node's health has changed.
    pub fn review(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement, actors: &mut Actors) {
        for node in Set::from_iter(self.vacancies.nodes().filter(|&node| ctx.health(node) != Health::Healthy)) {
            let is_lost = actors.may_replace_what_is_on(ctx, node);
            if ctx.is_dead(node) {
                self.vacancies.forget(node);
            }
            for id in Vec::from_iter(self.own.keys().copied()) {
                let nodes = &self.own[&id].view.nodes;
                let lost = Vec::from_iter(
                    (0..).zip(nodes).filter(|(_, it)| is_lost && **it == Some(node)).map(|(index, _)| index),
                );
                if !lost.is_empty() {
                    self.own.entry(id).and_modify(|group| _ = group.in_abeyance.insert(node, lost.clone()));
                }
                self.on_lost(ctx, objects, placement, id, node, lost);
            }
        }
        for id in Vec::from_iter(self.pending.keys().copied()) {
            self.take_back_bundles(ctx, objects, placement, id);
        }
        for (id, pending) in &mut self.pending {
            pending.avoided.clear();
            self.is_dirty = true;
            let is_due = ctx.now() - pending.since >= SUSPECT_AFTER && !ctx.cluster().may_lack_members();
            if is_due
                && !mem::replace(&mut pending.has_checked_feasibility, true)
                && !is_feasible(ctx, &self.own[id].view)
            {
                let view = &self.own[id].view;
                let missing: Resources = view.unplaced().map(|(_, bundle)| &bundle.resources).sum();
                ctx.warn(format!(
                    "The nodes could not take a placement group's bundles ({missing} in all) even if they were idle, so the group \
                     is waiting. Add nodes, or ask for less."
                ));
            }
        }
    }

    pub(super) fn explain_own(&self, ctx: &Context, id: RecordId) -> Option<Explanation> {
        let view = &self.own.get(&id)?.view;
        let Some(pending) = self.pending.get(&id) else { return Some(Explanation::of(PendingReason::Ready)) };
        let missing = view.unplaced().map(|(_, bundle)| &bundle.resources).sum();
        let reason = PendingReason::GroupPending { missing, is_feasible: is_feasible(ctx, view) };
        Some(Explanation::of(reason).lasting(Some(ctx.now() - pending.since)))
    }
}
