//! What any process can ask about a group: whether it is ready, where it is, which group has a name, and that it be removed.

use std::sync::Arc;

use bytes::Bytes;

use super::{Groups, tell};
use crate::owner::objects::{Objects, Record, RecordState};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::types::{Answer, Step};
use crate::protocol::failure::{Loss, lost};
use crate::protocol::groups::{GroupMessage, GroupQuestion, GroupState, GroupView, group_removed};
use crate::protocol::ids::{ObjectId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ExplainTarget, Explanation, OwnerToOwner, PendingReason};

impl Groups {
    pub fn ask(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        question: GroupQuestion,
    ) -> Step {
        let asked = match question {
            GroupQuestion::Describe(group) | GroupQuestion::Remove(group) => group.owner,
            GroupQuestion::List | GroupQuestion::Name { .. } => ctx.driver_id(),
        };
        if asked == ctx.id() || (ctx.is_dead(asked) && asked != ctx.driver_id()) {
            return Step::Done(Answer::Groups(self.answer(ctx, objects, placement, question)));
        }
        Step::Pending(ctx.ask_process(asked, |it| OwnerToOwner::Group(GroupMessage::Ask(it, question).into())))
    }

    fn answer(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        question: GroupQuestion,
    ) -> Vec<Arc<GroupView>> {
        match question {
            GroupQuestion::Describe(group) => vec![latest_view(ctx, placement, group)],
            GroupQuestion::Remove(group) => {
                self.remove(ctx, objects, placement, group);
                vec![latest_view(ctx, placement, group)]
            }
            GroupQuestion::List => placement.groups().all().map(|view| latest_view(ctx, placement, view.id)).collect(),
            GroupQuestion::Name { name, claimant } => {
                let holder = self.names.get(&name).map(|&group| latest_view(ctx, placement, group));
                let holder = holder.filter(|view| view.state != GroupState::Removed);
                self.names.extend(claimant.filter(|_| holder.is_none()).map(|claimant| (name, claimant)));
                Vec::from_iter(holder)
            }
        }
    }

    pub fn on_message(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        from: OwnerId,
        message: GroupMessage,
    ) {
        match message {
            GroupMessage::Follow(id, job) if job != ctx.job_id() && !self.are_shared => {
                tell(ctx, from, GroupMessage::View(GroupView::forgotten(id).into()))
            }
            GroupMessage::Follow(id, _) => {
                self.own.get_mut(&id).into_iter().for_each(|group| _ = group.followers.insert(from));
                tell(ctx, from, GroupMessage::View(latest_view(ctx, placement, id)));
            }
            GroupMessage::View(view) => self.on_view(ctx, objects, placement, view),
            GroupMessage::Ask(operation, question) => {
                let views = self.answer(ctx, objects, placement, question);
                tell(ctx, from, GroupMessage::Answer(operation, views));
            }
            GroupMessage::Answer(operation, views) => {
                // Whoever has removed a group must find its name free, although the creator's news may not have reached the driver.
                if let [view] = &views[..]
                    && view.state == GroupState::Removed
                {
                    self.on_view(ctx, objects, placement, view.clone());
                    tell(ctx, ctx.driver_id(), GroupMessage::View(view.clone()));
                }
                ctx.answer(operation, Answer::Groups(views));
            }
        }
    }

    pub(super) fn on_view(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        view: Arc<GroupView>,
    ) {
        let id = view.id;
        if view.state == GroupState::Removed && self.names.get(&view.name) == Some(&id) {
            self.names.remove(&view.name);
        }
        placement.on_group_changed(ctx, view);
        self.settle_ready_records(ctx, objects, placement, id);
    }

    /// Makes an object that is saved once the group has all its bundles. `value` returns the piece for the object's id.
    pub fn ready(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        group: RecordId,
        value: impl FnOnce(ObjectId) -> Bytes,
    ) -> ObjectId {
        let serial = ctx.reserve_serials(1).start;
        let record = ctx.own_record(serial);
        objects.create(record, 1);
        self.ready_records.entry(group).or_default().push((record, value(record.object(0))));
        placement.follow_group(ctx, group);
        self.settle_ready_records(ctx, objects, placement, group);
        record.object(0)
    }

    fn settle_ready_records(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &Placement,
        group: RecordId,
    ) {
        let state = placement.groups().get(group).map(|view| view.state);
        let Some(state @ (GroupState::Created | GroupState::Removed)) = state else { return };
        for (record, piece) in self.ready_records.remove(&group).into_iter().flatten() {
            if objects.get(record).is_some_and(Record::is_pending) {
                let outcome = match state {
                    GroupState::Created => RecordState::Pieces(vec![piece]),
                    _ => RecordState::Failed(group_removed().into()),
                };
                objects.resolve(ctx, record, outcome);
            }
        }
    }

    /// A group ends with its creator, and those who wait for a silent creator are told so.
    pub fn review_creators(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement) {
        for group in Vec::from_iter(placement.groups().living().filter(|group| ctx.health(group.owner) == Health::Dead))
        {
            let view = latest_view(ctx, placement, group);
            self.on_view(ctx, objects, placement, view);
        }
        self.ready_records.retain(|group, records| {
            records.retain(|&(record, _)| objects.get(record).is_some_and(Record::is_pending));
            let is_silent = ctx.health_for_waiters(group.owner) == Health::GivenUp;
            for &(record, _) in records.iter() {
                objects.set_blocked_by(
                    ctx,
                    record,
                    is_silent.then(|| lost(group.object(0), Loss::OwnerSilent)).as_ref(),
                );
            }
            !records.is_empty()
        });
    }

    /// Explains a record of `ready`, or one of this process's groups.
    pub fn explain(&self, ctx: &Context, id: RecordId) -> Option<Explanation> {
        let named = |name: &str, explanation| Explanation { name: Some(name.to_owned()), ..explanation };
        let awaited = self.ready_records.iter().find(|(_, records)| records.iter().any(|(record, _)| *record == id));
        match awaited {
            Some((&group, _)) => Some(named(
                "ready",
                Explanation::of(PendingReason::WaitingForGroup).see(Some(ExplainTarget::Owner(group))),
            )),
            None => Some(named("placement_group", self.explain_own(ctx, id)?)),
        }
    }
}

fn latest_view(ctx: &Context, placement: &Placement, group: RecordId) -> Arc<GroupView> {
    match placement.groups().get(group) {
        Some(view) if ctx.health(group.owner) == Health::Dead => view.removed().into(),
        Some(view) => view.clone(),
        None => GroupView::forgotten(group).into(),
    }
}
