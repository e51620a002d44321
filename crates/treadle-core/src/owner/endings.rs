//! Connects the components that take part in the ending of an actor or a worker, and in the reports of errors that nobody has read.

use super::Owner;
use super::actors::{Conclusion, FamilyGoal};
use super::objects::Unread;
use super::tasks::Task;
use super::types::{Answer, Step};
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::{Debts, EndingNews, OwnerToOwner};
use crate::protocol::task::Kind;

/// These calls are made by the program of a worker that hosts an actor.
impl Owner {
    /// The actor has a `__ray_shutdown__`.
    pub fn announce_hook(&mut self) {
        self.worker.last_calls_mut().announce(&mut self.ctx, true);
    }

    /// Returns whether the actor's hook must run now, before any call. [`Self::hook_returned`] must then follow.
    pub fn start_hook(&mut self) -> bool {
        self.worker.last_calls_mut().start_hook()
    }

    /// Call this just before the hook runs, and before the program winds down.
    pub fn begin_last_calls(&mut self) {
        if let Some(serial) = self.worker.last_calls_mut().begin(&mut self.ctx) {
            self.objects.unread_errors_mut().count_as_last_calls_from(serial);
        }
    }

    pub fn hook_returned(&mut self) {
        self.worker.last_calls_mut().on_hook_returned();
    }

    /// Answers `Effect::CutShort`.
    pub fn cut_short(&mut self, output: Option<String>) {
        self.worker.on_cut_short(&mut self.ctx, output);
    }

    /// `what` completes a sentence that begins with the actor's name.
    pub fn report_failed_ending(&mut self, what: &str) {
        self.worker.last_calls_mut().report_failure(&mut self.ctx, what);
    }

    /// Call this as the actor is about to be dropped.
    pub fn keep_family(&mut self) {
        if self.worker.is_retiring_at_once() {
            self.actors.keep_family(&mut self.ctx, &mut self.objects);
        }
    }
}

/// These calls are made by the program of any worker.
impl Owner {
    /// What the driver was last told.
    pub fn debts(&self) -> Option<&Debts> {
        self.worker.debtor().told()
    }

    /// From the first such call on, the driver asks this worker to end its program before the job ends.
    pub fn declare_debts(&mut self, left_work: Option<String>, output: Option<String>) {
        let actor = self.worker.last_calls().actor();
        let debts = Debts { left_work, output, actor, ..self.debts().cloned().unwrap_or_default() };
        self.worker.debtor_mut().declare(&mut self.ctx, debts);
    }

    pub fn declare_exit_handlers(&mut self, are_running: bool) {
        let told = self.debts().cloned().unwrap_or_default();
        if told.is_in_exit_handlers != are_running {
            let debts = Debts { is_in_exit_handlers: are_running, actor: self.worker.last_calls().actor(), ..told };
            self.worker.debtor_mut().declare(&mut self.ctx, debts);
        }
    }

    /// Fails the job. `what` is a sentence for people.
    pub fn report_lost_output(&mut self, what: String) {
        self.ctx.send_to_owner(self.ctx.driver_id(), OwnerToOwner::Ending(EndingNews::LostOutput(what)));
    }

    pub fn are_debts_heard(&self) -> bool {
        self.worker.debtor().is_heard()
    }

    /// Returns whether the job is ending, and the program must end now. [`Self::program_over`] or
    /// [`Self::decline_exit`] must then follow.
    pub fn start_exit(&mut self) -> bool {
        self.worker.debtor_mut().start_exit()
    }

    pub fn decline_exit(&mut self) {
        self.worker.debtor_mut().decline_exit(&mut self.ctx);
    }

    /// The program's last declaration is final.
    pub fn program_over(&mut self) {
        self.worker.debtor_mut().on_program_over(&mut self.ctx);
    }
}

/// These calls are made by a driver that is about to end its job.
impl Owner {
    /// Call this first, and again after each poll until it returns true.
    pub fn has_dropped_unused_handles(&mut self) -> bool {
        !self.actors.may_job_have_any() || self.drop_unused_handles()
    }

    /// How many times an actor that the job's end waits for has been given its turn, or has been ended.
    pub fn turns_begun(&self) -> u64 {
        self.actors.wind_down().turns_begun()
    }

    pub fn ask_for_last_reports(&mut self) {
        self.actors.endings_mut().ask_for_last_reports(&mut self.ctx, &self.objects);
    }

    pub fn awaits_last_reports(&self, time_for_calls: bool) -> bool {
        self.actors.endings().awaits_last_reports(&self.ctx, time_for_calls)
    }

    /// Asks the workers of actors, or else the others, to end their programs. Returns whether there are any.
    pub fn ask_for_exits(&mut self, of_actors: bool) -> bool {
        self.actors.endings_mut().ask_for_exits(&mut self.ctx, of_actors)
    }

    /// Call this after `ask_for_exits`, and again after each poll until it returns false.
    pub fn await_exits(&mut self) -> bool {
        self.actors.endings_mut().await_exits(&mut self.ctx)
    }

    pub fn cut_actors_short(&mut self) {
        self.actors.endings_mut().cut_short(&mut self.ctx);
    }

    pub fn is_cutting_actors_short(&self) -> bool {
        self.actors.endings().is_cutting_short(&self.ctx)
    }

    pub fn conclude_endings(&mut self) -> Conclusion {
        let conclusion = self.actors.endings_mut().conclude(&mut self.ctx, &self.objects);
        self.print_failed_endings();
        conclusion
    }
}

impl Owner {
    /// Call this before a group is removed, with the actors whose handles the program has.
    pub fn announce_removal(&mut self, group: RecordId, held: &[RecordId]) {
        self.actors.announce_removal(&mut self.ctx, &self.tasks, group, held);
    }

    /// Call this before a group is removed, and again while the answer says that hooks are due. It runs the hooks of `creator`'s
    /// actors that may call an actor of the group.
    pub fn advance_hooks_in(&mut self, creator: OwnerId, group: RecordId) -> Step {
        if creator != self.ctx.id() {
            return Step::Pending(self.ctx.ask_process(creator, |it| OwnerToOwner::AdvanceHooksIn(it, group)));
        }
        let are_due = self.actors.advance_hooks_in(&mut self.ctx, &self.objects, &self.tasks, group);
        Step::Done(Answer::HooksInGroup(are_due, self.actors.endings().creators_of_hooks_in(group)))
    }

    pub(super) fn print_failed_endings(&mut self) {
        for failure in self.actors.endings_mut().review(&self.ctx) {
            self.printing.print_text(&mut self.ctx, &failure);
        }
    }

    pub(super) fn report_unread_errors(&mut self, which: Unread) {
        let (last_calls, others) = self.objects.unread_errors_mut().take(which);
        self.printing.print_errors(&mut self.ctx, &others);
        if let Some(failure) = last_calls.first() {
            self.report_failed_ending(&format!("made a call as it ended, which failed: {}", failure.describe()));
        }
        self.announce_unread_errors();
    }

    /// Tells the driver whether it must ask this worker for its unread errors before it ends the job.
    pub(super) fn announce_unread_errors(&mut self) {
        if let Some(has_any) = self.objects.unread_errors_mut().take_news().filter(|_| !self.ctx.is_driver()) {
            self.ctx.send_to_owner(self.ctx.driver_id(), OwnerToOwner::Ending(EndingNews::HasUnreadErrors(has_any)));
        }
    }

    /// Moves the actor's turn on, and tells the driver whether its last calls are under way.
    pub(super) fn advance_last_calls(&mut self) {
        let Self { ctx, objects, placement, tasks, worker, actors, .. } = self;
        worker.begin_turn_if_idle(ctx);
        if worker.last_calls().has_hook_returned() && !worker.is_retiring_at_once() {
            actors.keep_family(ctx, objects);
            let living = Vec::from_iter(actors.living());
            if tasks.unfinished_count() <= living.len()
                && !actors.advance_family(ctx, objects, placement, tasks, &living, FamilyGoal::RunHooks)
            {
                worker.last_calls_mut().end_turn(ctx);
            }
        }
        let has_stopped = worker.has_program_stopped();
        let last_calls = worker.last_calls_mut();
        let Some(first) = last_calls.first_serial() else { return };
        if !last_calls.unfinished.and_then(|id| tasks.get(id)).is_some_and(Task::is_unfinished) {
            let unfinished = (ctx.next_serial() > first).then(|| tasks.unfinished()).into_iter().flatten();
            let calls = unfinished.filter(|(id, task)| id.serial >= first && task.template.kind != Kind::Actor);
            last_calls.unfinished = calls.map(|(id, _)| id).max_by_key(|id| id.serial);
        }
        let are_under_way = last_calls.unfinished.is_some() || last_calls.may_be_in_hook(has_stopped);
        if has_stopped {
            self.report_unread_errors(Unread::OfLastCalls);
        }
        self.worker.last_calls_mut().set_under_way(&mut self.ctx, are_under_way);
    }
}
