//! What the executor does with the requests of placement groups' creators, and with the tasks in a bundle that ends.

use super::Executor;
use crate::Map;
use crate::node::context::Context;
use crate::protocol::groups::{GROUP_REMOVED, GroupNotice, GroupRequest, group_removed};
use crate::protocol::ids::{AttemptId, JobId, OwnerId, RecordId};
use crate::protocol::message::{AttemptReport, AttemptResult, NodeToOwner, RetirePolicy};
use crate::protocol::resources::Resources;
use crate::protocol::time::Time;

impl Executor {
    pub fn on_group_request(&mut self, ctx: &mut Context, creator: OwnerId, request: GroupRequest) {
        // If the job has ended, the sender is about to be killed.
        let Some(job) = self.job_of(creator) else { return };
        match request {
            GroupRequest::Reserve(claim) => {
                self.scheduler.add_claim(ctx.now(), job, claim);
                if self.is_leaving {
                    self.scheduler.refuse_claims(|_, _| true);
                }
            }
            GroupRequest::Commit(group) => self.scheduler.commit(group),
            GroupRequest::Withdraw(group) => self.release_group(ctx, group, false),
            GroupRequest::Release(group) => self.release_group(ctx, group, true),
            GroupRequest::Remove(group) => {
                self.release_group(ctx, group, true);
                self.stop_work_in(ctx, |it| it == group);
            }
            GroupRequest::AskVacancy { releases } => {
                self.vacancy_askers.push((creator, releases));
                self.answer_creators(ctx, false);
            }
        }
    }

    /// Sends the answers to claims, and the vacancy to those who have missed a release, or at a tick to all who have asked.
    pub(super) fn answer_creators(&mut self, ctx: &mut Context, is_tick: bool) {
        for (group, notice) in self.scheduler.take_answers() {
            self.scheduler.extend_lease(group, self.leases.renew(ctx, group.owner));
            ctx.send_to_owner(group.owner, NodeToOwner::Group(notice.into()));
        }
        let (releases, mut vacancy) = (self.scheduler.releases(), None);
        for (creator, _) in self.vacancy_askers.extract_if(.., |(_, seen)| is_tick || *seen != releases) {
            let vacancy = vacancy.get_or_insert_with(|| self.scheduler.vacancy(ctx.now(), &self.workers));
            ctx.send_to_owner(creator, NodeToOwner::Group(GroupNotice::Vacancy(vacancy.clone()).into()));
        }
    }

    fn release_group(&mut self, ctx: &mut Context, group: RecordId, with_committed: bool) {
        self.scheduler.refuse_claims(|_, it| it == group);
        let bundles = self.scheduler.bundles_of(group, with_committed);
        self.dissolve(ctx, &bundles);
    }

    /// The queued tasks that are left without a bundle go back to their owners, which hear from the creator what comes next.
    fn dissolve(&mut self, ctx: &mut Context, bundles: &[(RecordId, u32)]) {
        bundles.iter().for_each(|&id| self.scheduler.dissolve(id));
        if !bundles.is_empty() {
            for attempt_id in self.scheduler.tasks_without_bundles() {
                self.end_task(ctx, attempt_id, AttemptResult::NoWorker);
            }
        }
    }

    /// Ends bundles of this node's own accord, so that their creators must place them again.
    fn give_up(&mut self, ctx: &mut Context, bundles: &[(RecordId, u32)]) {
        let mut by_group: Map<RecordId, Vec<u32>> = Map::default();
        bundles.iter().for_each(|&(group, index)| by_group.entry(group).or_default().push(index));
        for (group, indices) in by_group {
            ctx.send_to_owner(group.owner, NodeToOwner::Group(GroupNotice::Lost { group, indices }.into()));
        }
        self.dissolve(ctx, bundles);
    }

    /// Gives up the claims and the bundles of the selected groups.
    pub(super) fn give_up_groups(&mut self, ctx: &mut Context, is_selected: impl Fn(JobId, RecordId) -> bool) {
        self.scheduler.refuse_claims(&is_selected);
        let selected = self.scheduler.bundles().filter(|&((group, _), job, _)| is_selected(job, group));
        self.give_up(ctx, &Vec::from_iter(selected.map(|(id, ..)| id)));
    }

    pub(super) fn review_groups(&mut self, ctx: &mut Context) {
        self.scheduler.refuse_claims(|_, group| self.leases.has_lapsed(group.owner));
        let unused = self.scheduler.review_silent_creators(|creator| self.leases.has_lapsed(creator));
        self.give_up(ctx, &unused);
        // Only their owners can tell their waiters of the silence.
        for attempt_id in self.scheduler.tasks_in_lapsed_bundles() {
            self.end_task(ctx, attempt_id, AttemptResult::NoWorker);
        }
        self.answer_creators(ctx, true);
    }

    pub(super) fn extend_leases_of_groups(&mut self, creator: OwnerId, until: Time) {
        let mut groups =
            Vec::from_iter(self.scheduler.bundles().map(|((group, _), ..)| group).filter(|it| it.owner == creator));
        groups.dedup();
        groups.into_iter().for_each(|group| self.scheduler.extend_lease(group, until));
    }

    /// Ends the tasks and actors that were started in the selected groups. Their processes hand over what they own.
    pub(super) fn stop_work_in(&mut self, ctx: &mut Context, is_selected: impl Fn(RecordId) -> bool) {
        let is_inside =
            |id: &OwnerId| self.scheduler.resources_of(*id).and_then(Resources::group).is_some_and(&is_selected);
        for id in Vec::from_iter(self.workers.iter().map(|(id, _)| id).filter(is_inside)) {
            let worker = self.workers.get(id).expect("the worker was just listed");
            let (unsent, sent) = (worker.unsent.clone(), self.tasks.in_order_sent(&worker.sent));
            match worker.actor() {
                Some(actor) if self.actors.is_hosted_by(actor, id) => {
                    let epoch = self.actors.epoch_of(actor).expect("the actor is hosted");
                    let report = AttemptReport::new(
                        AttemptId { record: actor, attempt: epoch },
                        AttemptResult::failed(group_removed()),
                    );
                    let reason = GROUP_REMOVED.to_owned();
                    ctx.send_to_owner(
                        actor.owner,
                        NodeToOwner::ActorEnded { actor, epoch, reason, may_restart: false },
                    );
                    if self.tasks.get(report.attempt_id).is_some() {
                        self.end_task_with(ctx, AttemptReport { borrower: Some(id), ..report });
                        self.halt_actor(ctx, actor, epoch, RetirePolicy::Replaced);
                    } else {
                        // The news that its last handle has been dropped may be on its way, so the actor gets to finish its files.
                        self.workers.note_group_removed(ctx.now(), id);
                        self.retire_actor(ctx, id, None);
                        ctx.send_to_owner(id, NodeToOwner::ActorKilled);
                    }
                }
                None if let Some(&running) = sent.first() => {
                    self.kill_worker_to_stop(ctx, id, running, group_removed())
                }
                // An actor that is ending in good order may finish doing so.
                Some(_) | None => {}
            }
            unsent.into_iter().for_each(|attempt_id| self.end_task(ctx, attempt_id, AttemptResult::NoWorker));
        }
    }

    /// Lists each bundle, with the time until which tasks may start in it.
    pub fn bundles(&self) -> impl Iterator<Item = ((RecordId, u32), Time)> {
        self.scheduler.bundles().map(|(id, _, leased_until)| (id, leased_until))
    }
}
