//! The actors that may never be used again, because only dead or silent processes have handles to them.
//!
//! A silent process may come back, and a dead one may have passed its handle to a silent one, so such an actor is not ended.
//! Its node is told instead to lend its CPUs, for as long as no live handle turns up. So does one that
//! is kept only for its family's turns, if it holds nothing but CPUs.

use super::Actors;
use super::end_order::needs_only_cpus;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::owner::tasks::Tasks;
use crate::protocol::message::OwnerToNode;
use crate::protocol::timing::LEND_UNREFERENCED_ACTOR_AFTER;

impl Actors {
    pub fn review_loans(&mut self, ctx: &mut Context, objects: &mut Objects, tasks: &Tasks) {
        if self.all.is_empty() {
            return;
        }
        self.release_kept_resources(ctx, objects, tasks);
        let running = self.all.iter().filter(|(_, actor)| actor.instance.is_some()).map(|(&id, _)| id);
        let (unreferenced, now) = (objects.actors_without_live_handles(ctx, running), ctx.now());
        for (&id, actor) in &mut self.all {
            let Some((node, epoch)) = actor.instance else { continue };
            actor.unreferenced_since = unreferenced.contains(&id).then(|| actor.unreferenced_since.unwrap_or(now));
            let is_only_kept = actor.is_kept && (actor.is_named || objects.other_holders_of(id).next().is_none());
            let is_unreferenced = (is_only_kept && needs_only_cpus(tasks, id))
                || actor.unreferenced_since.is_some_and(|at| now - at >= LEND_UNREFERENCED_ACTOR_AFTER);
            if is_unreferenced != (actor.on_loan == Some(epoch)) {
                actor.on_loan = is_unreferenced.then_some(epoch);
                ctx.send_to_node(node, OwnerToNode::ActorUnreferenced { actor: id, epoch, is_unreferenced });
            }
        }
    }
}
