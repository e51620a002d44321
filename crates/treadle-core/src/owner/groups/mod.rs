//! The placement groups that this process created, and its questions about any group.
//!
//! A group's creator alone decides where its bundles are. Tasks do not pass through the creator: a process that uses a group
//! follows it, and sends its tasks to the bundles' nodes itself (`placement/group_views.rs`).
//!
//! **Guarantees.** No bundle is announced until all that are missing have been reserved. A bundle is placed again only when its
//! node has died, has given it up, or has a lease that has run out. A removed group stays removed.
//!
//! **Left to others.** Each node decides when a claim is granted, and ends the groups of a creator that has died.
//!
//! **Where a new rule goes.** `planner` chooses the nodes, `vacancies` is what the nodes are thought to have, and `rounds`
//! reserves a plan's bundles. `questions` has names, the table and `ready`, and `backlog` tells a scaler what is missing.

mod backlog;
mod planner;
mod questions;
mod rounds;
mod vacancies;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use self::rounds::Pending;
use self::vacancies::Vacancies;
use super::objects::Objects;
use super::placement::Placement;
use super::session::Context;
use crate::protocol::groups::{GroupMessage, GroupRequest, GroupShape, GroupState, GroupView, Seniority};
use crate::protocol::ids::{NodeId, OwnerId, RecordId};
use crate::protocol::message::{OwnerToNode, OwnerToOwner};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct Groups {
    /// This process's groups, until they are removed.
    own: Map<RecordId, Group>,
    /// Those of them that lack bundles, in the order of their creation.
    pending: BTreeMap<RecordId, Pending>,
    vacancies: Vacancies,
    /// Something has changed that may let a pending group be placed.
    is_dirty: bool,
    /// The pending records of `ready` for each group, each with the value that it will have, and whether it has that even if the
    /// group is removed.
    ready_records: Map<RecordId, Vec<(RecordId, Bytes, bool)>>,
    /// Only a driver has entries.
    names: Map<String, RecordId>,
}

#[derive(Debug)]
struct Group {
    view: Arc<GroupView>,
    followers: Set<OwnerId>,
    /// Every node that has had a bundle, and so may still run something of the group's.
    hosts: Set<NodeId>,
    /// The bundles that silent nodes have, while other places are sought for them. Such a node is told to let go only once
    /// those have been found, since the group's own actors may be using the only room that there is.
    in_abeyance: Map<NodeId, Vec<u32>>,
    /// Where each bundle that has ever been lost was last.
    last_places: Map<u32, NodeId>,
}

fn request(ctx: &mut Context, node: NodeId, request: GroupRequest) {
    if !ctx.is_dead(node) {
        ctx.send_job(node);
        ctx.send_to_node(node, OwnerToNode::Group(request.into()));
    }
}

fn tell(ctx: &mut Context, process: OwnerId, message: GroupMessage) {
    ctx.send_to_owner(process, OwnerToOwner::Group(message.into()));
}

impl Groups {
    pub fn create(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        shape: GroupShape,
        name: String,
    ) -> RecordId {
        ctx.subscribe_to_membership();
        let serial = ctx.reserve_serials(1).start;
        let (id, nodes) = (ctx.own_record(serial), vec![None; shape.bundles.len()]);
        let view = Arc::new(GroupView { id, name, shape: shape.into(), state: GroupState::Pending, nodes });
        let followers = Set::from_iter((!ctx.is_driver()).then(|| ctx.driver_id()));
        self.own.insert(
            id,
            Group { view, followers, hosts: Set::default(), in_abeyance: Map::default(), last_places: Map::default() },
        );
        self.begin_placing(ctx, id, Seniority::NO_TICKET);
        self.publish(ctx, objects, placement, id, |_| {});
        id
    }

    fn remove(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement, id: RecordId) {
        let Some(group) = self.own.get(&id) else { return };
        group.hosts.iter().for_each(|&node| request(ctx, node, GroupRequest::Remove(id)));
        self.withdraw(ctx, id);
        self.pending.remove(&id);
        self.publish(ctx, objects, placement, id, |view| *view = view.removed());
        self.own.remove(&id);
        self.is_dirty = !self.pending.is_empty();
    }

    /// Changes one of this process's groups, and tells all who follow it.
    fn publish(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        change: impl FnOnce(&mut GroupView),
    ) {
        let Group { view, followers, hosts, .. } = self.own.get_mut(&id).expect("only a living group changes");
        self.vacancies.forget_bundles_of(view);
        change(Arc::make_mut(view));
        self.vacancies.count_bundles_of(view);
        hosts.extend(view.nodes.iter().flatten());
        followers.retain(|&follower| !ctx.is_dead(follower));
        followers.iter().for_each(|&follower| tell(ctx, follower, GroupMessage::View(view.clone())));
        let view = view.clone();
        self.on_view(ctx, objects, placement, view);
    }

    /// Whether a group, or the answer to a `ready`, would be lost with this process.
    pub fn has_any(&self) -> bool {
        !self.own.is_empty() || !self.ready_records.is_empty()
    }

    /// The nodes that have this process's bundles, or have been asked for some.
    pub fn watched_nodes(&self) -> impl Iterator<Item = NodeId> {
        let silent = self.pending.keys().flat_map(|id| self.own[id].in_abeyance.keys().copied());
        self.vacancies.nodes().chain(self.pending.values().flat_map(Pending::asked_nodes)).chain(silent)
    }

    pub fn check_invariants(&self) {
        assert!(self.pending.keys().all(|id| self.own.contains_key(id)), "a removed group is being placed");
        for (id, Group { view, .. }) in &self.own {
            assert_eq!(view.unplaced().next().is_some(), self.pending.contains_key(id), "{id:?} would never be placed");
            assert_eq!(view.state == GroupState::Created, !self.pending.contains_key(id), "{id:?} has the wrong state");
        }
    }
}
