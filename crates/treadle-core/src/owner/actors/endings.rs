//! What a driver knows of its job's last calls, and of the errors that its workers have not read. The end of the job would
//! otherwise destroy both in silence.

use super::hooks::Hooks;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::OwnerId;
use crate::protocol::member::Health;
use crate::protocol::message::{EndingNews, ListedActor, OwnerToOwner, actor_name};
use crate::protocol::time::Time;
use crate::protocol::timing::{FLUSH_LIMIT, KILLED_CALLS_LIMIT};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct Endings {
    hooks: Hooks,
    /// The workers whose last calls are under way, each with the name of its actor.
    under_way: Map<OwnerId, String>,
    with_unread_errors: Set<OwnerId>,
    /// The workers of any of these kinds that the end of the job waits for. Later ones do not count, since there may be no end of them.
    awaited: Set<OwnerId>,
    /// Those of the awaited workers whose hooks had yet to begin.
    owed: Set<OwnerId>,
    /// The actors without handles that have yet to say whether their files are flushed, and when they were asked.
    flushing: Set<OwnerId>,
    asked_at: Time,
    flushed: Set<OwnerId>,
    unprinted_failures: Vec<String>,
    first_failure: Option<String>,
}

fn name_of(listed: &ListedActor) -> String {
    actor_name(&listed.class, listed.actor)
}

impl Endings {
    pub fn on_news(&mut self, ctx: &Context, worker: OwnerId, news: EndingNews) {
        match news {
            EndingNews::Listed(worker, listed) => self.hooks.list(ctx, worker, *listed),
            EndingNews::Excused(worker) => self.hooks.excuse(worker),
            EndingNews::ReplacedBy(attempt) => self.hooks.on_replaced_by(attempt),
            EndingNews::Began(actor, class) => {
                self.hooks.on_begun(worker, actor);
                self.under_way.insert(worker, actor_name(&class, actor));
            }
            EndingNews::FlushEnded { is_complete } => {
                self.flushing.remove(&worker);
                self.flushed.extend(is_complete.then_some(worker));
            }
            EndingNews::Over => _ = self.under_way.remove(&worker),
            EndingNews::Failed(actor, what) => {
                if worker != actor.owner {
                    self.hooks.on_begun(worker, actor);
                }
                self.add_failure(what);
            }
            EndingNews::HasUnreadErrors(true) => _ = self.with_unread_errors.insert(worker),
            EndingNews::HasUnreadErrors(false) => _ = self.with_unread_errors.remove(&worker),
        }
    }

    fn add_failure(&mut self, what: String) {
        self.first_failure.get_or_insert_with(|| what.clone());
        self.unprinted_failures.push(what);
    }

    /// Returns the failures that have yet to be shown.
    pub fn review(&mut self, ctx: &Context) -> Vec<String> {
        self.with_unread_errors.retain(|&worker| !ctx.is_dead(worker));
        let mut dead = Vec::from_iter(self.hooks.take_dead(ctx).iter().map(name_of));
        dead.extend(self.under_way.extract_if(|&worker, _| ctx.is_dead(worker)).map(|(_, actor)| actor));
        for actor in dead {
            self.add_failure(format!("{actor} died before its __ray_shutdown__ and its last calls had finished."));
        }
        std::mem::take(&mut self.unprinted_failures)
    }

    pub fn needs_ticks(&self) -> bool {
        !self.under_way.is_empty()
            || !self.flushing.is_empty()
            || !self.unprinted_failures.is_empty()
            || self.hooks.ended().next().is_some()
    }

    pub fn watched_workers(&self) -> impl Iterator<Item = OwnerId> {
        self.under_way
            .keys()
            .chain(&self.awaited)
            .chain(&self.flushing)
            .copied()
            .chain(self.hooks.ended())
            .chain(self.hooks.running_creators())
    }

    pub fn ask_for_last_reports(&mut self, ctx: &mut Context, objects: &Objects) {
        self.with_unread_errors.iter().for_each(|&worker| ctx.send_to_owner(worker, OwnerToOwner::PrintUnreadErrors));
        self.awaited = self.under_way.keys().chain(&self.with_unread_errors).copied().collect();
        self.owed = self.hooks.owed(ctx, objects).collect();
        self.awaited.extend(&self.owed);
        let only_called = self.hooks.only_called().map(|(worker, _)| (worker, false));
        for (worker, has_ended) in only_called.chain(self.hooks.ended().map(|worker| (worker, true))) {
            self.flushing.insert(worker);
            ctx.send_to_owner(worker, OwnerToOwner::FlushFiles { has_ended });
        }
        self.asked_at = ctx.now();
    }

    /// Last calls are waited for only if there is `time_for_calls`.
    pub fn awaits_last_reports(&self, ctx: &Context, time_for_calls: bool) -> bool {
        // A worker that cannot flush says so when its own time is up.
        if self.flushing.iter().any(|&it| ctx.health(it) < Health::GivenUp)
            && ctx.now() - self.asked_at < FLUSH_LIMIT + KILLED_CALLS_LIMIT
        {
            return true;
        }
        self.awaited.iter().any(|worker| match ctx.health(*worker) {
            Health::Healthy if self.with_unread_errors.contains(worker) => true,
            Health::Healthy | Health::Suspect => {
                let is_due = self.owed.contains(worker) && self.hooks.may_yet_begin(ctx, *worker);
                time_for_calls && (is_due || self.under_way.contains_key(worker))
            }
            Health::GivenUp | Health::Dead => false,
        })
    }

    /// The job is ending now. Returns the first failure of a last call in all of its life.
    pub fn conclude(&mut self, ctx: &mut Context) -> Option<String> {
        for worker in std::mem::take(&mut self.owed) {
            if let Some(listed) = self.hooks.take_if_not_begun(worker) {
                self.add_failure(format!(
                    "{} had not begun its __ray_shutdown__ when the job ended, because it or its creator was busy or did not \
                     answer. If the hook does not matter, end the actor with kill().",
                    name_of(&listed)
                ));
            }
        }
        if let Some((worker, listed)) = self.hooks.only_called().min_by_key(|(it, _)| self.flushed.contains(it)) {
            ctx.warn(format!(
                "{} had no handle left, but was still busy with a call when the job ended. It is killed, and its files are {}. \
                 Have the driver wait for the call, or end the actor with kill().",
                name_of(listed),
                if self.flushed.contains(&worker) { "flushed but not closed" } else { "not flushed" }
            ));
        }
        let is_cut_short = |worker: &OwnerId, _: &mut _| self.awaited.contains(worker) && !ctx.is_dead(*worker);
        for (_, actor) in Vec::from_iter(self.under_way.extract_if(is_cut_short)) {
            self.add_failure(format!(
                "{actor} had not finished its __ray_shutdown__ and its last calls when the job ended. Have the driver \
                 wait for such long work."
            ));
        }
        self.unprinted_failures = self.review(ctx);
        self.first_failure.clone()
    }
}
