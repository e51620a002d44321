//! When a GPU or a custom resource comes free, and which process may be killed for it.
//!
//! CPUs can be lent, because a process that waits does not use them. Nothing else can: a GPU's memory, a licence or a lock
//! stays with its process. So no other work is given those until that process has exited, or its code has ended in good
//! order. While other work waits for them, the node ends a process that is halted, or whose work has been given up on and
//! either may run again or has been superseded. An actor of a removed group keeps them until it exits, and counts as halted
//! once its last calls have had their time. Any other process keeps what it has.

use super::Executor;
use super::clients::Client;
use super::worker_pool::{Program, Worker};
use crate::Set;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::resources::{GPU, Resources};
use crate::protocol::task::{Creator, Tenure};
use crate::protocol::time::Time;
use crate::protocol::timing::{RENEW_LEASE_EVERY, WIND_DOWN_LIMIT};

impl Executor {
    /// Frees the slot of a worker whose work has ended, or only its CPUs if the rest must wait for the worker's exit.
    pub(super) fn settle_slot(&mut self, id: OwnerId) {
        if self.workers.get(id).is_some_and(Worker::keeps_resources_until_exit)
            && self.scheduler.has_named_resources(id)
        {
            self.scheduler.set_cpus_lent(id, true);
        } else {
            self.scheduler.release_slot(id);
        }
    }

    pub fn on_worker_yields_gpus(&mut self, id: OwnerId) {
        self.workers.yield_gpus(id);
    }

    /// A worker's dependents may be waiting for its GPU in a way that it cannot see, as through a task of their own.
    fn limit_stays_with_gpus(&mut self, now: Time) {
        let is_overdue = |it: &Worker| it.stays_with_gpus().is_some() && now - it.idle_since >= WIND_DOWN_LIMIT;
        for id in Vec::from_iter(self.holders().filter(|(_, it)| is_overdue(it)).map(|(id, _)| id)) {
            self.workers.yield_gpus(id);
            self.settle_slot(id);
        }
    }

    /// Call this as a job's work is given these GPUs.
    pub(super) fn warn_if_gpus_are_shared(&mut self, ctx: &mut Context, job: JobId, gpus: &[u32]) {
        let has_one = |(id, worker): (OwnerId, &Worker)| {
            worker.stays_with_gpus().is_some_and(|kept| kept.iter().any(|it| gpus.contains(it)))
                && self.scheduler.resources_of(id).is_none()
        };
        if !gpus.is_empty() && !self.warned_of_shared_gpus.contains(&job) && self.workers.iter().any(has_one) {
            self.warned_of_shared_gpus.retain(|it| !ctx.is_dead(it.driver));
            self.warned_of_shared_gpus.insert(job);
            let warning = format!(
                "A GPU at {} was given out while the process of an earlier task may still have its memory. That process stays \
                 for the tasks, calls or actors that the task started. Start those from the driver, or free the GPU's memory \
                 before the task returns.",
                ctx.member().address()
            );
            ctx.send_to_owner(job.driver, NodeToOwner::Warning(warning));
        }
    }

    /// Call this as these GPUs are given out. A process that has given them back has their memory until it exits.
    pub(super) fn hurry_earlier_holders(&self, ctx: &mut Context, gpus: &[u32]) {
        if gpus.is_empty() {
            return;
        }
        for (id, worker) in self.workers.iter().filter(|(_, it)| it.is_retiring() && it.is_attached()) {
            if worker.was_given_any_of(gpus) && self.scheduler.resources_of(id).is_none() {
                ctx.send_to_owner(id, NodeToOwner::GpuGivenOut);
            }
        }
    }

    /// Whether the worker, or the process that it works for, has been given up on.
    fn is_stranded(&self, worker: &Worker) -> bool {
        match worker.actor() {
            Some(actor) => self.leases.has_lapsed(actor.owner) || self.actors.is_frozen(actor),
            None => worker.is_given_up() || worker.has_silent_reader,
        }
    }

    fn is_expendable(&self, worker: &Worker) -> bool {
        let tasks = || worker.sent.iter().map(|&it| &self.tasks[it]);
        match worker.tenure {
            Some(Tenure { is_replaceable: true, .. }) => true,
            _ if worker.actor().is_some() => false,
            Some(_) => tasks().all(|task| task.is_cancelled),
            None => tasks().all(|task| task.is_cancelled || task.batch.template.retries > 0),
        }
    }

    /// Whether a frozen worker has nothing but idempotent attempts, whose successors already wait here. Work on a GPU is
    /// dearer to repeat, so it is waited for until it is given up on.
    fn is_superseded_early(&self, worker: &Worker) -> bool {
        let has_successor = |id: &AttemptId| {
            let template = &self.tasks[*id].batch.template;
            template.allows_speculation()
                && template.resources.get(GPU) == 0
                && self.scheduler.queued_tasks().any(|it| it.record == id.record && it.attempt > id.attempt)
        };
        worker.is_frozen_with_nothing_to_hand_over() && !worker.sent.is_empty() && worker.sent.iter().all(has_successor)
    }

    fn holders(&self) -> impl Iterator<Item = (OwnerId, &Worker)> {
        self.workers.iter().filter(|(id, worker)| !worker.is_dying() && self.scheduler.resources_of(*id).is_some())
    }

    /// Returns whether any process may be killed for its resources.
    pub(super) fn evict_for_waiting_work(&mut self, ctx: &mut Context) -> bool {
        self.limit_stays_with_gpus(ctx.now());
        let (mut halted, mut stranded, mut creators) = (Vec::new(), Vec::new(), Set::<Creator>::default());
        for (id, worker) in self.holders() {
            match &worker.tenure {
                _ if worker.program == Program::Halted || worker.has_outstayed_its_group(ctx.now()) => halted.push(id),
                _ if self.is_superseded_early(worker) => stranded.push(id),
                _ if !self.is_stranded(worker) => {}
                _ if self.is_expendable(worker) => stranded.push(id),
                tenure => creators.extend(tenure.iter().flat_map(|it| &it.creators)),
            }
        }
        if !creators.is_empty() && ctx.now() >= self.ask_about_creators_at {
            self.ask_about_creators_at = ctx.now() + RENEW_LEASE_EVERY;
            for creator in creators {
                let asked = creator.attempt_id.record.owner;
                if !ctx.is_dead(asked) {
                    ctx.send_to_owner(asked, NodeToOwner::AskIfSuperseded(creator.into()));
                } else if creator.is_actor {
                    // An actor dies with its owner, whereas a function may have finished and passed the handle on.
                    self.on_creator_superseded(creator);
                }
            }
        }
        let expendable = [halted, stranded].concat();
        let has_any = !expendable.is_empty();
        for victim in self.scheduler.choose_evictions(&self.tasks, &self.workers, expendable) {
            self.workers.evict(ctx, victim);
        }
        has_any
    }

    /// Nothing is evicted until a task waits here, and an owner that has been told that this node is busy sends none. Its task
    /// may have gone on to a node where it would wait for ever, so the owner is told of the room that can be made.
    pub(super) fn offer_evictions(&mut self, ctx: &mut Context) {
        let would_evict = |owner, wanted: &Resources| {
            let job = self.clients.get(&owner).and_then(Client::job);
            job.is_some_and(|job| self.scheduler.would_evict_for(&self.workers, job, wanted))
        };
        self.has_offered_evictions = self.backpressure.withdraw_signals(ctx, would_evict);
    }

    pub fn on_creator_superseded(&mut self, creator: Creator) {
        let created =
            self.workers.iter().filter(|(_, worker)| worker.tenure.iter().any(|it| it.creators.contains(&creator)));
        for id in created.map(|(id, _)| id).collect::<Vec<_>>() {
            self.workers.set_tenure(id, Tenure { is_replaceable: true, ..Tenure::default() });
        }
    }

    /// Returns a process that keeps one of these resources during a silence, and may not be killed for it.
    pub(super) fn stranded_holder_of(&self, wanted: &Resources) -> Option<&Worker> {
        let has_any = |held: &Resources| wanted.named().any(|(name, _)| held.get(name) > 0);
        let holders = self.holders().filter(|&(id, _)| self.scheduler.resources_of(id).is_some_and(has_any));
        holders.map(|(_, worker)| worker).find(|worker| match self.is_stranded(worker) {
            true => !self.is_expendable(worker),
            false => worker.actor().is_some_and(|actor| self.actors.is_unreferenced(actor)),
        })
    }
}
