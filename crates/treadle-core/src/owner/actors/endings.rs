//! What a driver knows of its job's last calls, and of the errors that its workers have not read. The end of the job would
//! otherwise destroy both in silence.

use super::debts::Account;
use super::hooks::Hooks;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{Debts, EndingNews, ListedActor, OwnerToOwner, actor_name};
use crate::protocol::time::Time;
use crate::protocol::timing::{CLOSE_OUTPUTS_WITHIN, KILLED_CALLS_LIMIT};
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
    account: Account,
    /// The actors without handles that have yet to say what they have open, and when they were asked.
    being_cut_short: Set<OwnerId>,
    asked_at: Time,
    first_lost_output: Option<String>,
    unprinted_failures: Vec<String>,
    first_failure: Option<String>,
}

/// What a job has lost by the way in which its workers ended, for people.
#[derive(Debug, Default)]
pub struct Conclusion {
    /// The first failure of any kind.
    pub failure: Option<String>,
    /// The first file that was left unfinished, or the first exit that was cut short.
    pub lost_output: Option<String>,
}

fn name_of(listed: &ListedActor) -> String {
    actor_name(&listed.class, listed.actor)
}

impl Endings {
    pub fn on_news(&mut self, ctx: &mut Context, worker: OwnerId, news: EndingNews) {
        match news {
            EndingNews::Listed(worker, listed) => self.hooks.list(ctx, worker, *listed),
            EndingNews::Excused(worker) => self.hooks.excuse(worker),
            EndingNews::ReplacedBy(attempt) => self.hooks.on_replaced_by(attempt),
            EndingNews::Began(actor, class) => {
                self.hooks.on_begun(worker, actor);
                self.under_way.insert(worker, actor_name(&class, actor));
            }
            EndingNews::Owes(debts) => self.account.on_debts(ctx, worker, *debts),
            EndingNews::StillOwesNothing(actor) => {
                self.account.on_debts(ctx, worker, Debts { actor, ..Debts::default() })
            }
            EndingNews::LostOutput(what) => self.lose_output(what),
            EndingNews::Busy => self.account.on_busy(worker),
            EndingNews::ProgramOver => self.account.on_program_over(worker),
            EndingNews::CutShort => _ = self.being_cut_short.remove(&worker),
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
        self.first_failure.get_or_insert_with(|| format!("a last call may be lost. {what}"));
        self.unprinted_failures.push(format!("A last call may be lost. {what}"));
    }

    fn lose_output(&mut self, what: String) {
        self.first_failure.get_or_insert_with(|| format!("output may be lost. {what}"));
        self.unprinted_failures.push(format!("Output may be lost. {what}"));
        self.first_lost_output.get_or_insert(what);
    }

    /// The actor has ended in good order, and will not exit as a program.
    fn lose_output_of(&mut self, worker: OwnerId, actor: &str) {
        if let Some(path) = self.account.take_output_of(worker) {
            let what = format!(
                "{actor} had no handle left, and was cut short while it had {path} open for writing, so that file may be \
                 incomplete. Wait for a call that closes it. If it does not matter, end the actor with kill()."
            );
            self.first_lost_output.get_or_insert_with(|| what.clone());
            self.add_failure(what);
        }
    }

    /// Returns the failures that have yet to be shown.
    pub fn review(&mut self, ctx: &Context) -> Vec<String> {
        self.with_unread_errors.retain(|&worker| !ctx.is_dead(worker));
        let mut dead = Vec::new();
        for (worker, listed) in self.hooks.take_dead(ctx) {
            match listed.has_hook {
                true => dead.push(name_of(&listed)),
                false => self.lose_output_of(worker, &name_of(&listed)),
            }
        }
        dead.extend(self.under_way.extract_if(|&worker, _| ctx.is_dead(worker)).map(|(_, actor)| actor));
        for actor in dead {
            self.add_failure(format!("{actor} died before its __ray_shutdown__ and its last calls had finished."));
        }
        std::mem::take(&mut self.unprinted_failures)
    }

    /// The workers that have created actors with hooks in this group.
    pub fn creators_of_hooks_in(&self, group: RecordId) -> Vec<OwnerId> {
        self.hooks.creators_in(group).into_iter().filter(|it| !it.is_driver()).collect()
    }

    pub fn needs_ticks(&self) -> bool {
        !self.under_way.is_empty()
            || !self.being_cut_short.is_empty()
            || self.account.awaited().next().is_some()
            || !self.unprinted_failures.is_empty()
            || self.hooks.ended().next().is_some()
    }

    pub fn watched_workers(&self) -> impl Iterator<Item = OwnerId> {
        self.under_way
            .keys()
            .chain(&self.awaited)
            .chain(&self.being_cut_short)
            .copied()
            .chain(self.account.awaited())
            .chain(self.hooks.ended())
            .chain(self.hooks.running_creators())
    }

    pub fn ask_for_last_reports(&mut self, ctx: &mut Context, objects: &Objects) {
        self.with_unread_errors.iter().for_each(|&worker| ctx.send_to_owner(worker, OwnerToOwner::PrintUnreadErrors));
        self.awaited = self.under_way.keys().chain(&self.with_unread_errors).copied().collect();
        self.owed = self.hooks.owed(ctx, objects).collect();
        self.awaited.extend(&self.owed);
    }

    pub fn ask_for_exits(&mut self, ctx: &mut Context, of_actors: bool) -> bool {
        self.account.ask_for_exits(ctx, of_actors)
    }

    pub fn await_exits(&mut self, ctx: &mut Context) -> bool {
        self.account.await_exits(ctx)
    }

    /// Stops the actors without handles that have not exited, and has them say what they have open.
    pub fn cut_short(&mut self, ctx: &mut Context) {
        let only_called = self.hooks.only_called().map(|(worker, _)| (worker, false));
        for (worker, has_ended) in only_called.chain(self.hooks.ended().map(|worker| (worker, true))) {
            self.being_cut_short.insert(worker);
            ctx.send_to_owner(worker, OwnerToOwner::CutShort { has_ended });
        }
        self.asked_at = ctx.now();
    }

    pub fn is_cutting_short(&self, ctx: &Context) -> bool {
        self.being_cut_short.iter().any(|&it| ctx.health(it) < Health::GivenUp)
            && ctx.now() - self.asked_at < CLOSE_OUTPUTS_WITHIN + KILLED_CALLS_LIMIT
    }

    /// Last calls are waited for only if there is `time_for_calls`.
    pub fn awaits_last_reports(&self, ctx: &Context, time_for_calls: bool) -> bool {
        self.awaited.iter().any(|worker| match ctx.health(*worker) {
            Health::Healthy if self.with_unread_errors.contains(worker) => true,
            Health::Healthy | Health::Suspect => {
                let is_due = self.owed.contains(worker) && self.hooks.may_yet_begin(ctx, *worker);
                time_for_calls && (is_due || self.under_way.contains_key(worker))
            }
            Health::GivenUp | Health::Dead => false,
        })
    }

    /// The job is ending now.
    pub fn conclude(&mut self, ctx: &mut Context, objects: &Objects) -> Conclusion {
        let unwanted = Vec::from_iter(self.hooks.unwanted(ctx, objects).map(|(worker, it)| (worker, name_of(it))));
        for worker in std::mem::take(&mut self.owed) {
            if let Some(listed) = self.hooks.take_if_not_begun(worker) {
                self.add_failure(format!(
                    "{} had not begun its __ray_shutdown__ when the job ended, because it or its creator was busy or did not \
                     answer. If the hook does not matter, end the actor with kill().",
                    name_of(&listed)
                ));
            }
        }
        if let Some((_, listed)) = self.hooks.only_called().next() {
            ctx.warn(format!(
                "{} had no handle left, but was still busy with a call when the job ended. It is killed. Have the driver wait \
                 for the call, or end the actor with kill().",
                name_of(listed)
            ));
        }
        let is_cut_short = |worker: &OwnerId, _: &mut _| self.awaited.contains(worker) && !ctx.is_dead(*worker);
        for (_, actor) in Vec::from_iter(self.under_way.extract_if(is_cut_short)) {
            self.add_failure(format!(
                "{actor} had not finished its __ray_shutdown__ and its last calls when the job ended. Have the driver \
                 wait for such long work."
            ));
        }
        unwanted.into_iter().for_each(|(worker, actor)| self.lose_output_of(worker, &actor));
        self.account.unmade_exit(ctx).into_iter().for_each(|what| self.lose_output(what));
        self.unprinted_failures = self.review(ctx);
        Conclusion { failure: self.first_failure.clone(), lost_output: self.first_lost_output.clone() }
    }
}
