//! What this process knows of placement groups: those that it uses or has created, and in a driver all of its job's.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::Map;
use crate::owner::session::Context;
use crate::protocol::groups::{GroupMessage, GroupState, GroupView};
use crate::protocol::ids::{NodeId, OwnerId, RecordId};
use crate::protocol::message::OwnerToOwner;
use crate::protocol::resources::Resources;

/// This many removed groups stay in the table.
const MOST_REMOVED: usize = 1000;

#[derive(Debug, Default)]
pub struct GroupViews {
    /// A group has `None` until its creator has answered.
    views: Map<RecordId, Option<Arc<GroupView>>>,
    removed: VecDeque<RecordId>,
}

impl GroupViews {
    pub fn get(&self, group: RecordId) -> Option<&Arc<GroupView>> {
        self.views.get(&group)?.as_ref()
    }

    pub fn is_removed(&self, group: RecordId) -> bool {
        self.views.get(&group).is_none_or(|view| view.as_ref().is_some_and(|it| it.state == GroupState::Removed))
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<GroupView>> {
        self.views.values().flatten()
    }

    pub fn living(&self) -> impl Iterator<Item = RecordId> {
        self.views.keys().copied().filter(|&group| !self.is_removed(group))
    }

    pub fn creators(&self) -> impl Iterator<Item = OwnerId> {
        self.living().map(|group| group.owner)
    }

    pub(super) fn follow(&mut self, ctx: &mut Context, group: RecordId) {
        self.views.entry(group).or_insert_with(|| {
            ctx.subscribe_to_membership();
            ctx.send_to_owner(group.owner, OwnerToOwner::Group(GroupMessage::Follow(group, ctx.job_id()).into()));
            None
        });
    }

    /// The news of a removal may come from the process that asked for it, ahead of older news from the creator.
    pub(super) fn update(&mut self, view: Arc<GroupView>) {
        if self.get(view.id).is_some_and(|known| known.state == GroupState::Removed) {
            return;
        }
        self.removed.extend((view.state == GroupState::Removed).then_some(view.id));
        self.views.insert(view.id, Some(view));
        if self.removed.len() > MOST_REMOVED {
            self.removed.pop_front().and_then(|oldest| self.views.remove(&oldest));
        }
    }

    /// The group of such a task, if none of the bundles that the task could use is reserved.
    pub fn awaited_by(&self, resources: &Resources) -> Option<RecordId> {
        resources.group().filter(|_| self.bundles_for(resources).all(|(node, _)| node.is_none()))
    }

    /// Lists the bundles that such a task could run in, each with its node and with how many such tasks it has room for.
    pub(super) fn bundles_for(&self, resources: &Resources) -> impl Iterator<Item = (Option<NodeId>, u64)> {
        let chosen = resources.bundle.as_ref().and_then(|choice| Some((choice.indices(), self.get(choice.group)?)));
        let bundles = chosen.into_iter().flat_map(move |(indices, view)| {
            indices.map_while(move |it| {
                Some((*view.nodes.get(it as usize)?, view.shape.bundles[it as usize].resources.fits(resources)))
            })
        });
        bundles.filter(|&(_, room)| room > 0)
    }
}
