//! When a placement group is given the bundles that it has asked this node for, and how it gives them up.
//!
//! A claim takes its turn by its job's share, as a task does, and by seniority within its job. One that does not fit is refused,
//! unless it can expect to fit soon. What comes free is then set aside for it, so that no stream of tasks or of smaller groups
//! passes it for ever. In return, a claim waits for a larger task that has waited longer and can expect to fit soon.

use std::mem;
use std::time::Duration;

use super::reservation::would_fit_soon;
use super::shares::Turn;
use super::slots::{BundleId, SlotGrant};
use super::{Reservations, Scheduler};
use crate::Set;
use crate::node::context::Context;
use crate::node::executor::tasks::{Task, TaskTable};
use crate::node::executor::worker_pool::WorkerPool;
use crate::protocol::groups::{Claim, ClaimAnswer, GroupNotice, Seniority, Vacancy};
use crate::protocol::ids::{AttemptId, JobId, OwnerId, RecordId};
use crate::protocol::resources::Resources;
use crate::protocol::time::Time;
use crate::protocol::timing::{AGE_OF_A_LASTING_ACTOR, REVIEW_RESERVATION_AFTER};

#[derive(Debug, Default)]
pub(super) struct Claims {
    /// The most senior comes first.
    open: Vec<OpenClaim>,
    answers: Vec<(RecordId, GroupNotice)>,
    highest_ticket: u64,
    releases: u64,
}

#[derive(Debug)]
struct OpenClaim {
    job: JobId,
    claim: Claim,
    total: Resources,
    arrived_at: Time,
    /// What is set aside for the claim. It is `None` until the claim has been found to be worth a wait.
    earmark: Option<Resources>,
}

impl OpenClaim {
    fn waited(&self, now: Time) -> Duration {
        self.claim.waited + (now - self.arrived_at)
    }
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_any_of(&self, job: JobId) -> bool {
        self.open.iter().any(|it| it.job == job)
    }

    pub fn totals(&self) -> impl Iterator<Item = &Resources> {
        self.open.iter().map(|it| &it.total)
    }

    fn answer(&mut self, position: usize, answer: ClaimAnswer) {
        let Claim { seniority: Seniority { group, .. }, round, .. } = self.open[position].claim;
        if !matches!(answer, ClaimAnswer::Waiting(_)) {
            self.open.remove(position);
        }
        self.answers.push((group, GroupNotice::Answered { group, round, answer }));
    }
}

/// These methods grant and refuse claims.
impl Scheduler {
    pub fn add_claim(&mut self, now: Time, job: JobId, claim: Claim) {
        let Claims { open, highest_ticket, .. } = &mut self.claims;
        if claim.seniority.ticket != Seniority::NO_TICKET {
            *highest_ticket = claim.seniority.ticket.max(*highest_ticket);
        }
        let (position, total) = (
            open.partition_point(|it| it.claim.seniority < claim.seniority),
            claim.bundles.iter().map(|(_, it)| it).sum(),
        );
        open.insert(position, OpenClaim { job, claim, total, arrived_at: now, earmark: None });
        self.is_dirty = true;
    }

    /// Refuses the selected claims as a node with nothing to give would.
    pub fn refuse_claims(&mut self, is_selected: impl Fn(JobId, RecordId) -> bool) {
        while let Some(position) = self.claims.open.iter().position(|it| is_selected(it.job, it.claim.seniority.group))
        {
            self.claims.answer(position, ClaimAnswer::Refused(Vacancy::default()));
            self.slots.clear_earmarks();
            self.note_release();
        }
    }

    pub fn take_answers(&mut self) -> Vec<(RecordId, GroupNotice)> {
        mem::take(&mut self.claims.answers)
    }

    /// Returns when the claims that are left must be looked at again.
    pub(super) fn review_claims(&mut self, ctx: &Context, tasks: &TaskTable, workers: &WorkerPool) -> Option<Time> {
        while !self.claims.is_empty() && self.grant_next_claim(ctx, tasks, workers) {
            self.put_jobs_in_turn(ctx.now());
        }
        (!self.claims.is_empty()).then(|| ctx.now() + REVIEW_RESERVATION_AFTER)
    }

    /// Goes through the claims in turn until it can grant one, and returns whether it could.
    fn grant_next_claim(&mut self, ctx: &Context, tasks: &TaskTable, workers: &WorkerPool) -> bool {
        self.slots.clear_earmarks();
        let turns = Vec::from_iter(self.shares.in_turn());
        for (place, &(job, turn)) in turns.iter().enumerate() {
            let goes_first = |&(other, its_turn): &(JobId, Turn)| {
                let can_start = |head| {
                    let resources: &Resources = tasks[head].resources();
                    resources.cpu > 0
                        && resources.bundle.is_none()
                        && self.slots.fits(resources)
                        && self.obstacle_to(ctx, tasks, workers, head, its_turn, &Reservations::default()).is_none()
                };
                turn.stays_behind(&its_turn) && self.jobs[&other].heads().any(can_start)
            };
            if !self.claims.has_any_of(job) || turns[..place].iter().any(goes_first) {
                continue;
            }
            let mut from = 0;
            while let Some(position) = (from..self.claims.open.len()).find(|&it| self.claims.open[it].job == job) {
                if self.must_let_a_task_pass(ctx, tasks, workers, &self.claims.open[position], turn) {
                    if self.claims.open[position].earmark.replace(Resources::default()).is_none() {
                        let vacancy = Vacancy { free: Resources::default(), ..self.vacancy(ctx.now(), workers) };
                        self.claims.answer(position, ClaimAnswer::Waiting(vacancy));
                    }
                    from = position + 1;
                    continue;
                }
                let open @ OpenClaim { claim, total, .. } = &self.claims.open[position];
                if self.bundles.reserve(ctx.now(), &mut self.slots, job, claim) {
                    self.shares.note_grant(job, total.cpu > 0);
                    self.count_cpus(job, total.cpu as i64);
                    self.claims.answer(position, ClaimAnswer::Reserved);
                    return true;
                }
                let vacancy = self.vacancy(ctx.now(), workers);
                if vacancy.expected(claim.seniority, open.waited(ctx.now())).fits(total) == 0 {
                    self.claims.answer(position, ClaimAnswer::Refused(vacancy));
                    continue;
                }
                let earmark = self.slots.earmark(total);
                if self.claims.open[position].earmark.replace(earmark).is_none() {
                    self.claims.answer(position, ClaimAnswer::Waiting(vacancy));
                }
                from = position + 1;
            }
        }
        false
    }

    /// Whether the claim would take some of a resource of which an earlier task needs more. Here young bundles and actors are expected to end,
    /// as young tasks are. Tasks may still use what comes free, until only tasks are in the large one's way.
    fn must_let_a_task_pass(
        &self,
        ctx: &Context,
        tasks: &TaskTable,
        workers: &WorkerPool,
        open: &OpenClaim,
        turn: Turn,
    ) -> bool {
        let available = self.slots.available();
        let is_in_the_way_of = |task: &Task| {
            open.total.iter().any(|(name, amount)| {
                let needed = task.resources().get(name);
                available.get(name).saturating_sub(needed) < amount && amount < needed
            })
        };
        let grants = self.grants_with_whether_of_lasting_actors(ctx.now(), workers, AGE_OF_A_LASTING_ACTOR);
        let grants = grants.chain(self.bundles.iter().map(|(_, it)| (&it.grant, false)));
        self.shares.in_turn().any(|(job, its_turn)| {
            self.jobs[&job].heads().any(|head| {
                let task = &tasks[head];
                let is_earlier = if job == open.job {
                    ctx.now() - task.arrived_at > open.waited(ctx.now())
                } else {
                    turn.stays_behind(&its_turn)
                };
                let starts_soon = || match self.slots.fits(task.resources()) {
                    true => self.obstacle_to(ctx, tasks, workers, head, its_turn, &Reservations::default()).is_none(),
                    false => would_fit_soon(ctx, task, grants.clone()),
                };
                is_earlier && task.resources().bundle.is_none() && is_in_the_way_of(task) && starts_soon()
            })
        })
    }

    pub fn vacancy(&self, now: Time, workers: &WorkerPool) -> Vacancy {
        let Claims { ref open, highest_ticket, releases, .. } = self.claims;
        let mut claimed = Vec::from_iter(open.iter().filter_map(|it| Some((it.claim.seniority, it.earmark.clone()?))));
        let (mut without_lasting_actors, mut held) = (self.slots.total().clone(), Vec::new());
        for (worker, grant) in self.grants_from(None).filter(|&(worker, _)| !self.can_be_ended(workers, worker)) {
            let age = now - grant.since();
            match workers.get(worker).and_then(|it| it.actor()) {
                Some(_) if age >= AGE_OF_A_LASTING_ACTOR => without_lasting_actors.subtract(&grant.in_use()),
                _ => held.push((age, grant.in_use())),
            }
        }
        held.retain(|(_, resources)| *resources != Resources::default());
        for (id, bundle) in self.bundles.iter() {
            let resources = bundle.grant.resources().clone();
            match bundle.claimed_by {
                _ if self.can_be_emptied(workers, id, bundle) => {}
                Some(seniority) => claimed.push((seniority, resources)),
                None => held.push((now - bundle.grant.since(), resources)),
            }
        }
        Vacancy {
            free: self.slots.available_to_bundles(),
            without_lasting_actors,
            held,
            claimed,
            highest_ticket,
            releases,
        }
    }

    /// Something has ended that a pending group may have been waiting for, and that was not expected to end.
    pub fn note_release(&mut self) {
        self.claims.releases += 1;
        self.is_dirty = true;
    }

    pub fn releases(&self) -> u64 {
        self.claims.releases
    }
}

/// These methods keep and give up the bundles that have been reserved.
impl Scheduler {
    /// The grants from one bundle's slots, or from the node's own.
    pub(super) fn grants_from(&self, bundle: Option<BundleId>) -> impl Iterator<Item = (OwnerId, &SlotGrant)> + Clone {
        self.grants.iter().map(|(&worker, (_, grant))| (worker, grant)).filter(move |(_, it)| it.bundle() == bundle)
    }

    pub fn bundles(&self) -> impl Iterator<Item = (BundleId, JobId, Time)> {
        self.bundles.iter().map(|(id, bundle)| (id, bundle.job, bundle.usable_until()))
    }

    pub fn creators_of_groups(&self) -> impl Iterator<Item = OwnerId> {
        let claiming = self.claims.open.iter().map(|it| it.claim.seniority.group);
        self.bundles.iter().map(|((group, _), _)| group).chain(claiming).map(|group| group.owner)
    }

    /// Whether the task asks for a bundle that is not here.
    pub fn lacks_bundle_for(&self, resources: &Resources) -> bool {
        resources.bundle.is_some() && self.bundles.chosen_by(resources).next().is_none()
    }

    pub fn tasks_without_bundles(&self) -> Vec<AttemptId> {
        self.jobs.values().flat_map(|job| job.tasks_that_need(|it| self.lacks_bundle_for(it))).collect()
    }

    pub fn tasks_in_lapsed_bundles(&self) -> Vec<AttemptId> {
        let jobs =
            Set::from_iter(self.bundles.iter().filter(|(_, it)| it.grant.is_surrendered()).map(|(_, it)| it.job));
        let has_lapsed = |wanted: &Resources| self.bundles.chosen_by(wanted).any(|(_, it)| it.grant.is_surrendered());
        jobs.iter().flat_map(|job| self.jobs[job].tasks_that_need(has_lapsed)).collect()
    }

    pub fn commit(&mut self, group: RecordId) {
        self.bundles.of_group(group).for_each(|(_, bundle)| bundle.claimed_by = None);
        self.is_dirty = true;
    }

    pub fn extend_lease(&mut self, group: RecordId, until: Time) {
        self.bundles.of_group(group).for_each(|(_, bundle)| bundle.leased_until = until);
        self.is_dirty = true;
    }

    /// Lets tasks use the CPUs in the bundles of silent creators. Returns those of such bundles in which nothing runs.
    pub fn review_silent_creators(&mut self, is_silent: impl Fn(OwnerId) -> bool) -> Vec<BundleId> {
        for ((group, _), bundle) in self.bundles.iter_mut() {
            if bundle.grant.is_surrendered() != is_silent(group.owner) {
                self.slots.set_surrendered(&mut bundle.grant, is_silent(group.owner));
                self.is_dirty = true;
            }
        }
        let lapsed = self.bundles.iter().filter(|(_, bundle)| bundle.grant.is_surrendered()).map(|(id, _)| id);
        lapsed.filter(|&id| self.grants_from(Some(id)).next().is_none()).collect()
    }

    /// Lists a group's bundles, or only those that are not committed.
    pub fn bundles_of(&mut self, group: RecordId, with_committed: bool) -> Vec<BundleId> {
        self.bundles
            .of_group(group)
            .filter(|(_, it)| with_committed || it.claimed_by.is_some())
            .map(|(id, _)| id)
            .collect()
    }

    /// Ends a bundle. Its workers keep what they have, as grants from the node, so only the rest comes free.
    pub fn dissolve(&mut self, id: BundleId) {
        let Some(bundle) = self.bundles.remove(id) else { return };
        let mut change = self.slots.give_back(&bundle.grant);
        for (_, grant) in self.grants.values_mut().filter(|(_, grant)| grant.bundle() == Some(id)) {
            self.slots.adopt(grant);
            change += grant.cpu_of_job() as i64;
        }
        self.count_cpus(bundle.job, change);
        self.note_release();
    }
}
