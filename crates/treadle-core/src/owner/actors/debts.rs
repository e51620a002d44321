//! The driver's account of what would be lost with each worker, and of the exits that it asks for before the job ends.
//!
//! A worker says what it owes before its result leaves, and takes that back once it is paid. Its last word stands, so the driver need
//! not know whether it has crashed, was killed or is silent.

use std::collections::BTreeMap;
use std::mem;

use crate::Map;
use crate::owner::session::Context;
use crate::owner::types::Effect;
use crate::protocol::ids::OwnerId;
use crate::protocol::member::Health;
use crate::protocol::message::{Debts, OwnerToOwner};
use crate::protocol::time::Time;
use crate::protocol::timing::{KILLED_CALLS_LIMIT, WIND_DOWN_LIMIT};

#[derive(Debug, Default)]
pub(super) struct Account {
    /// The workers that have anything to do as they exit, and those that have ended with debts.
    debts: BTreeMap<OwnerId, Debts>,
    /// The worker whose left work the command's node has been told of. One is enough to fail the job.
    stated: Option<(OwnerId, String)>,
    asked: Map<OwnerId, Exit>,
    asked_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Exit {
    Awaited,
    Busy,
    Over,
}

impl Account {
    pub fn on_debts(&mut self, ctx: &mut Context, worker: OwnerId, debts: Debts) {
        if let Some(actor) = debts.actor.filter(|_| debts.output.is_some() && self.output_of(worker).is_none()) {
            ctx.send_to_owner(actor.owner, OwnerToOwner::HasOutput(actor));
        }
        let own = debts.left_work.clone().map(|work| (worker, work));
        self.debts.insert(worker, debts);
        let stated = match &self.stated {
            Some((stated, _)) if *stated == worker => own.or_else(|| self.left_work()),
            stated => stated.clone().or(own),
        };
        if stated != self.stated {
            self.stated = stated;
            ctx.emit(Effect::LeftWork(ctx.job_id(), self.describe_left_work(ctx)));
        }
        ctx.send_to_owner(worker, OwnerToOwner::DebtsHeard);
    }

    fn left_work(&self) -> Option<(OwnerId, String)> {
        self.debts.iter().find_map(|(&worker, debts)| Some((worker, debts.left_work.clone()?)))
    }

    fn describe_left_work(&self, ctx: &Context) -> Option<String> {
        self.stated.as_ref().map(|(worker, work)| describe(ctx, *worker, work))
    }

    pub fn output_of(&self, worker: OwnerId) -> Option<&str> {
        self.debts.get(&worker)?.output.as_deref()
    }

    pub fn take_output_of(&mut self, worker: OwnerId) -> Option<String> {
        self.debts.get_mut(&worker)?.output.take()
    }

    /// Says what is lost if the job ends now, besides left work and the files of actors.
    pub fn unmade_exit(&self, ctx: &Context) -> Option<String> {
        self.debts.iter().find_map(|(&worker, debts)| match &debts.output {
            Some(file) if debts.actor.is_none() => Some(format!(
                "A task had kept {file} open for writing at {}, and its worker crashed, was killed, was silent or was still \
                 busy when the job ended. So that file may be incomplete. Close it in the task that writes to it.",
                node_of(ctx, worker)
            )),
            _ if debts.is_in_exit_handlers => Some(format!(
                "A worker at {} was killed in its atexit functions, which have {} s, so what they write may be incomplete. Do \
                 such work in a task.",
                node_of(ctx, worker),
                WIND_DOWN_LIMIT.as_secs()
            )),
            _ => None,
        })
    }

    pub fn on_busy(&mut self, worker: OwnerId) {
        self.asked.entry(worker).and_modify(|exit| *exit = Exit::Busy);
    }

    pub fn on_program_over(&mut self, worker: OwnerId) {
        self.asked.entry(worker).and_modify(|exit| *exit = Exit::Over);
        if self.debts.get(&worker).is_some_and(Debts::is_empty) {
            self.debts.remove(&worker);
        }
    }

    /// Asks the workers of actors, or else the others, to end their programs. Returns whether there are any.
    pub fn ask_for_exits(&mut self, ctx: &mut Context, of_actors: bool) -> bool {
        // One that was busy is asked again. The others have had their time.
        self.asked.retain(|_, exit| mem::replace(exit, Exit::Over) != Exit::Busy);
        self.asked_at = ctx.now();
        let before = self.asked.len();
        for (&worker, debts) in &self.debts {
            if debts.actor.is_some() == of_actors && !ctx.is_dead(worker) && !self.asked.contains_key(&worker) {
                self.asked.insert(worker, Exit::Awaited);
                ctx.send_to_owner(worker, OwnerToOwner::EndProgram);
            }
        }
        self.asked.len() > before
    }

    /// Returns whether this must be called again. A worker that is in a task is asked again, for a while, if it must exit.
    pub fn await_exits(&mut self, ctx: &mut Context) -> bool {
        let (waited, mut must_wait) = (ctx.now() - self.asked_at, false);
        for (&worker, exit) in &mut self.asked {
            let must_exit = self.debts.get(&worker).is_some_and(Debts::needs_an_exit);
            if *exit == Exit::Busy && must_exit && waited < KILLED_CALLS_LIMIT {
                *exit = Exit::Awaited;
                ctx.send_to_owner(worker, OwnerToOwner::EndProgram);
            }
            let patience = if must_exit { Health::Suspect } else { Health::Healthy };
            must_wait |= *exit == Exit::Awaited && ctx.health(worker) <= patience;
        }
        must_wait && waited < KILLED_CALLS_LIMIT + WIND_DOWN_LIMIT
    }

    pub fn awaited(&self) -> impl Iterator<Item = OwnerId> {
        self.asked.iter().filter(|(_, exit)| **exit != Exit::Over).map(|(&worker, _)| worker)
    }
}

fn node_of(ctx: &Context, worker: OwnerId) -> String {
    ctx.cluster().member_state(worker.home).map_or_else(|| worker.home.to_string(), |it| it.member.address())
}

fn describe(ctx: &Context, worker: OwnerId, work: &str) -> String {
    let node = node_of(ctx, worker);
    format!(
        "What finished tasks had left running at {node} was killed, so its work may be cut short: {work}. Have the task wait \
         for it."
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn worker(ctx: &Context, number: u32) -> OwnerId {
        OwnerId { number: ctx.id().number + number, ..ctx.id() }
    }

    fn owing(work: Option<&str>) -> Debts {
        Debts { left_work: work.map(str::to_owned), ..Debts::default() }
    }

    #[test]
    fn a_debt_stands_until_its_own_worker_takes_it_back() {
        let (mut account, ctx) = (Account::default(), &mut Context::sample_worker());
        let (first, second) = (worker(ctx, 1), worker(ctx, 2));
        account.on_debts(ctx, first, owing(Some("an upload")));
        account.on_debts(ctx, second, owing(Some("a timer")));
        account.on_program_over(second);
        account.on_debts(ctx, first, owing(None));
        assert!(account.describe_left_work(ctx).is_some_and(|it| it.contains("a timer")));
        account.on_debts(ctx, second, owing(None));
        assert_eq!(account.describe_left_work(ctx), None);
    }

    #[test]
    fn a_busy_worker_is_waited_for_only_with_left_work_and_only_for_a_while() {
        for work in [None, Some("an upload")] {
            let (mut account, ctx) = (Account::default(), &mut Context::sample_worker());
            let busy = worker(ctx, 1);
            account.on_debts(ctx, busy, owing(work));
            assert!(!account.ask_for_exits(ctx, true) && account.ask_for_exits(ctx, false));
            assert!(account.await_exits(ctx));
            account.on_busy(busy);
            assert_eq!(account.await_exits(ctx), work.is_some());
            ctx.pass_time(KILLED_CALLS_LIMIT);
            account.on_busy(busy);
            assert!(!account.await_exits(ctx));
        }
    }
}
