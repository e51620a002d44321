//! What each node is thought to have for groups. A wrong guess costs only a refusal.
//!
//! A node is taken to have nothing but this process's bundles, until it fails to grant a claim. From then on it is asked for its
//! vacancy again and again, for as long as any group is pending.

use std::time::Duration;

use super::request;
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::groups::{GroupRequest, GroupView, Seniority, Vacancy};
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::member::Member;
use crate::protocol::resources::Resources;

#[derive(Debug, Default)]
pub(super) struct Vacancies {
    /// Each of these nodes owes the answer to one `AskVacancy`. It has `None` if its last answer is known to be out of date.
    reported: Map<NodeId, Option<Vacancy>>,
    /// What this process has on each node, or has asked for.
    own: Map<NodeId, Resources>,
    highest_ticket: u64,
}

impl Vacancies {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.own.keys().chain(self.reported.keys()).copied()
    }

    /// What the group could have at once. That includes what is set aside for it.
    pub fn free(&self, member: &Member, group: RecordId) -> Resources {
        let Some(Some(vacancy)) = self.reported.get(&member.id) else {
            let mut free = member.resources.clone();
            self.own.get(&member.id).into_iter().for_each(|own| free.subtract(own));
            return free;
        };
        vacancy.claimed.iter().filter(|(by, _)| by.group == group).map(|(_, it)| it).chain([&vacancy.free]).sum()
    }

    pub fn expected(&self, member: &Member, seniority: Seniority, waited: Duration) -> Resources {
        let vacancy = self.reported.get(&member.id).and_then(Option::as_ref);
        vacancy.map_or_else(|| member.resources.clone(), |it| it.expected(seniority, waited))
    }

    pub fn take_ticket(&mut self) -> u64 {
        self.highest_ticket += 1;
        self.highest_ticket
    }

    /// Takes in a vacancy, and keeps asking for later ones.
    pub fn note(&mut self, ctx: &mut Context, node: NodeId, vacancy: Vacancy) {
        self.highest_ticket = self.highest_ticket.max(vacancy.highest_ticket);
        let releases = vacancy.releases;
        if self.reported.insert(node, Some(vacancy)).is_none() {
            request(ctx, node, GroupRequest::AskVacancy { releases });
        }
    }

    /// The node's last answer counts bundles that it no longer has.
    pub fn outdate(&mut self, node: NodeId) {
        self.reported.entry(node).and_modify(|vacancy| *vacancy = None);
    }

    /// The node has answered, or never will.
    pub fn forget(&mut self, node: NodeId) {
        self.reported.remove(&node);
    }

    pub fn on_claimed(&mut self, node: NodeId, resources: &Resources) {
        self.reported.get_mut(&node).into_iter().flatten().for_each(|vacancy| vacancy.free.subtract(resources));
        self.add_own(node, resources);
    }

    pub fn add_own(&mut self, node: NodeId, resources: &Resources) {
        self.own.entry(node).or_default().add(resources);
    }

    pub fn subtract_own(&mut self, node: NodeId, resources: &Resources) {
        let own = self.own.entry(node).or_default();
        own.subtract(resources);
        if *own == Resources::default() {
            self.own.remove(&node);
        }
    }

    pub fn count_bundles_of(&mut self, view: &GroupView) {
        placed(view).for_each(|(node, resources)| self.add_own(node, resources));
    }

    pub fn forget_bundles_of(&mut self, view: &GroupView) {
        placed(view).for_each(|(node, resources)| self.subtract_own(node, resources));
    }
}

fn placed(view: &GroupView) -> impl Iterator<Item = (NodeId, &Resources)> {
    view.nodes.iter().zip(&view.shape.bundles).filter_map(|(&node, bundle)| Some((node?, &bundle.resources)))
}
