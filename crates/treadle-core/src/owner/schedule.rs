//! All of an owner's deferred and periodic work, and the order in which it runs.
//!
//! A poll takes a bounded number of items from the [`Worklist`]s, and then runs each [`Flush`] step that is due. Once in
//! each `TICK` it first runs every [`Periodic`] step. The events that one step raises are routed before the next begins.
//!
//! The time of the next poll is computed last, from the components' state. A step may therefore create work for an earlier
//! step without losing a wake-up. To add a worklist or a timer, add a variant here. The compiler then requires both the code
//! that runs it and the code that says when it is due.

use super::Owner;
use super::actors::FamilyGoal;
use super::inheritance::Estate;
use super::objects::Objects;
use super::objects::Unread;
use super::tasks::Tasks;
use super::types::Effect;
use super::worker::OwnTasks;
use crate::protocol::ids::{Endpoint, RecordId};
use crate::protocol::member::MemberState;
use crate::protocol::message::{ChildPolicy, IdleProcess, RetirePolicy};
use crate::protocol::task::Kind;
use crate::protocol::time::Time;
use crate::protocol::timing::TICK;
use crate::steps::steps;
use crate::{BUDGET, Set};

steps! {
    /// Queues whose items can cascade. Each item is taken from the first list that has any.
    enum Worklist {
        MessagesToSelf,
        FiredWatchers,
        RecordsToInherit,
        CreatorScan,
        /// This comes before `TasksToAdvance`, so that a task is judged by an input list that is up to date.
        InputLists,
        TasksToAdvance,
        UnschedulableTasks,
        /// This comes before `GarbageCollection`, so that whatever must run does so before a dropped result binds it.
Adoption,
        RefsToRelease,
        ExpiredBorrows,
        RecordsToUnpin,
        GarbageCollection,
        ReplicaDeletions,
        /// This comes after `GarbageCollection`, so that nothing is computed again for a record that nobody wants.
        RecordsToExamine,
        InlineInputScan,
        ParkedTasks,
        DelayReview,
        /// This comes after `RecordsToExamine`, so that a cut knows which results are out of reach.
        LineageCut,
    }
}

steps! {
    /// Work that is put off until the end of the poll, so that one pass serves a whole batch of events.
    enum Flush {
        LookAhead,
Ledger,
Groups,
        Room,
        Placement,
        Calls,
        NestedRefs,
        ArgumentCopies,
        /// This comes after every step that adds refs.
        Borrows,
        Subscriptions,
        WindDownQuestion,
        UnreadErrors,
        LastCalls,
        Exit,
        Inheritance,
        DriverLookups,
        Dependents,
        HandBack,
        Warnings,
        Metrics,
        Phase,
        /// This comes after every step that can make or free a record.
        Estate,
        /// This comes last, because it uses whatever credit the other steps have left.
        Notifications,
    }
}

steps! {
    /// Work that compares the state with the clock.
    enum Periodic {
        Retransmission,
        RegistrationDeferral,
        Link,
        Progress,
        /// This comes before the steps that ask whether a grace period is over.
        BorrowBarrier,
        Inheritance,
        CachedLookups,
        KnownReady,
        ActorQuestions,
        Borrows,
        InTransitPins,
        Questions,
        LongGets,
        Partitions,
        UnreadInputs,
        LossDeadlines,
        /// This comes after `Partitions` and `LossDeadlines`, which may ask for it.
        Recheck,
        Holders,
        MissedReads,
        Patience,
        BlockedRecords,
        Delays,
        HeldReaders,
        ParkedTasks,
        Trimming,
        ReplicaDeletions,
        SchedulingClasses,
        Demand,
        Room,
        Functions,
        Lineage,
Resumption,
        UnwantedReruns,
        TiedReruns,
        PacedReruns,
        Actors,
        Loans,
        Names,
        LeftResults,
Groups,
        Calls,
        UnreadErrors,
        Endings,
        Printing,
        Interrupts,
        AbandonedDescendants,
        UnstartedFunctions,
        LoanToRerun,
        Retirement,
    }
}

impl Owner {
    /// Does a bounded amount of work, and returns when to poll again. That is `now` or earlier if work is left, and `None` if
    /// only a frame or a call can bring more work.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Option<Time> {
        self.session.advance_clock(&mut self.ctx, now);
        self.route_component_events();
        self.handle_queued_inbound();
        self.session.renew_inbound_allowance();
        // What a tick decides must not rest on news of health that has arrived and has not been acted on.
        self.apply_health_changes();
        if self.ctx.now() >= self.next_tick {
            self.next_tick = self.ctx.now() + TICK;
            for &step in Periodic::ALL {
                self.run_periodic(step);
                self.route_component_events();
            }
            self.apply_health_changes();
        }
        self.work_off_worklists(2 * BUDGET);
        for &step in Flush::ALL {
            self.run_flush(step);
            self.route_component_events();
        }
        self.session.flush(&mut self.ctx, effects);
        self.next_poll().map(|at| self.ctx.to_real(at))
    }

    /// Returns when to poll again, on the running clock.
    fn next_poll(&self) -> Option<Time> {
        if self.session.has_inbound() || self.first_nonempty_worklist().is_some() {
            return Some(self.ctx.now());
        }
        // An idle worker sleeps until a frame arrives.
        let next_tick = Periodic::ALL.iter().any(|&step| self.needs_ticks(step)).then_some(self.next_tick);
        Flush::ALL.iter().filter_map(|&step| self.due_at(step)).chain(next_tick).min()
    }

    /// Hands the tasks that are ready to the outbox now, without waiting for the poll.
    pub(super) fn launch_ready_tasks(&mut self) {
        self.work_off_worklists(BUDGET);
        self.run_flush(Flush::Placement);
        self.route_component_events();
    }

    fn apply_health_changes(&mut self) {
        let changes = self.session.take_health_changes(&mut self.ctx);
        if changes.nodes || changes.owners {
            self.on_health_changes(changes);
            self.route_component_events();
        }
    }

    fn work_off_worklists(&mut self, budget: usize) {
        for _ in 0..budget {
            let Some(worklist) = self.first_nonempty_worklist() else { return };
            self.take_one_item(worklist);
            self.route_component_events();
        }
    }

    fn first_nonempty_worklist(&self) -> Option<Worklist> {
        Worklist::ALL.iter().copied().find(|&worklist| self.has_items(worklist))
    }

    #[inline(always)]
    fn has_items(&self, worklist: Worklist) -> bool {
        let Self { ctx, session, objects, inheritance, placement, tasks, recovery, .. } = self;
        match worklist {
            Worklist::MessagesToSelf => session.has_messages_to_self(ctx),
            Worklist::FiredWatchers => objects.has_fired_watchers(),
            Worklist::RecordsToInherit => inheritance.has_records_to_inherit(),
            Worklist::CreatorScan => objects.is_scanning_creators(),
            Worklist::InputLists => tasks.input_lists().has_lists_to_examine(),
            Worklist::TasksToAdvance => tasks.has_tasks_to_advance(),
            Worklist::UnschedulableTasks => placement.has_unschedulable_tasks(),
            Worklist::Adoption => self.resumption.as_ref().is_some_and(|it| it.has_work()),
            Worklist::RefsToRelease => objects.has_refs_to_release(),
            Worklist::ExpiredBorrows => objects.has_expired_borrows(),
            Worklist::RecordsToUnpin => objects.has_records_to_unpin(),
            Worklist::GarbageCollection => objects.has_gc_candidates(),
            Worklist::ReplicaDeletions => objects.has_due_deletions(),
            Worklist::RecordsToExamine => recovery.has_records_to_examine(objects),
            Worklist::InlineInputScan => tasks.is_scanning_inline_inputs(),
            Worklist::ParkedTasks => tasks.has_parked_tasks_to_check(),
            Worklist::DelayReview => tasks.is_reviewing_delays(),
            Worklist::LineageCut => tasks.has_cut_to_advance(),
        }
    }

    fn take_one_item(&mut self, worklist: Worklist) {
        let Self { ctx, session, objects, inheritance, placement, tasks, recovery, .. } = self;
        match worklist {
            Worklist::MessagesToSelf => {
                if let Some(message) = session.next_message_to_self(ctx) {
                    self.on_owner_message(self.id(), message);
                }
            }
            Worklist::FiredWatchers => {
                if let Some((id, watcher)) = objects.next_fired_watcher() {
                    self.on_watcher_fired(id, watcher);
                }
            }
            Worklist::RecordsToInherit => {
                if let Some(id) = inheritance.inherit_one(ctx, objects) {
                    tasks.on_record_inherited(objects, id);
                }
            }
            Worklist::CreatorScan => objects.scan_one_creator(ctx),
            Worklist::InputLists => tasks.examine_one_input_list(ctx, objects),
            Worklist::TasksToAdvance => tasks.advance_one(ctx, objects, placement),
            Worklist::UnschedulableTasks => {
                if let Some(caveats) = tasks.fail_one_unschedulable_task(ctx, objects, placement) {
                    self.worker.note_caveats(&caveats);
                }
            }
            Worklist::Adoption => _ = self.if_resumable(|it, below| it.work_once(below)),
            Worklist::RefsToRelease => objects.release_one(ctx),
            Worklist::ExpiredBorrows => objects.release_one_expired_borrow(ctx),
            Worklist::RecordsToUnpin => objects.unpin_one(),
            Worklist::GarbageCollection => {
                if let Some(id) = objects.next_unreferenced(ctx) {
                    self.on_record_unreferenced(id);
                }
            }
            Worklist::ReplicaDeletions => objects.send_one_deletion(ctx),
            Worklist::RecordsToExamine => recovery.examine_one(ctx, objects, placement, tasks),
            Worklist::InlineInputScan => tasks.scan_one_record_for_inline_inputs(ctx, objects, placement),
            Worklist::ParkedTasks => tasks.check_one_parked_task(ctx, objects, placement),
            Worklist::DelayReview => tasks.review_one_delay(ctx, objects),
            Worklist::LineageCut => tasks.advance_cut(ctx, objects),
        }
    }

    #[inline(always)]
    fn run_flush(&mut self, step: Flush) {
        let Self { ctx, session, objects, reads, inheritance, placement, tasks, worker, printing, .. } = self;
        match step {
            Flush::LookAhead => reads.scan_one_chunk(ctx, objects),
            Flush::Ledger => _ = self.if_resumable(|it, below| it.send_page_if_due(below.ctx)),
            Flush::Groups if self.groups.has_groups_to_place() => self.groups.place(ctx, placement),
            Flush::Groups => {}
            Flush::Room if tasks.room().has_news() => tasks.review_room(ctx, objects, placement, false),
            Flush::Room => {}
            Flush::Placement => tasks.launch_queued_tasks(ctx, objects, placement),
            Flush::Calls => tasks.send_calls(ctx, objects, placement),
            Flush::NestedRefs => objects.count_more_nested_refs(ctx),
            Flush::ArgumentCopies if inheritance.holds_confirmations() => {
                if inheritance.awaits_copies_of_arguments() {
                    reads.copy_arguments(ctx, objects);
                }
                inheritance.confirm_lineage(ctx, |id| reads.is_copying_argument(objects, id));
            }
            Flush::ArgumentCopies => {}
            Flush::Borrows => objects.register_borrows(ctx),
            Flush::Subscriptions => objects.send_subscriptions(ctx),
            Flush::WindDownQuestion => self.send_wind_down_question(),
            Flush::UnreadErrors => self.announce_unread_errors(),
            Flush::LastCalls => self.advance_last_calls(),
            Flush::Exit if worker.is_retiring_at_once() || worker.awaits_acknowledgements() => self.exit_if_ready(),
            Flush::Exit => {}
            Flush::Inheritance => {
                if inheritance.has_batches_without_lineage() {
                    tasks.ask_for_further_copies(ctx, objects);
                    inheritance.queue_lineage(ctx, objects, |objects, records| tasks.bequeath(objects, records));
                }
                inheritance.send(ctx, objects);
                tasks.on_lineage_confirmed(ctx, objects, inheritance.lineage_positions().1);
            }
            Flush::DriverLookups => objects.send_lookups(ctx),
            Flush::Dependents
                if worker.has_news_of_dependents(tasks.unfinished_count() > 0 || self.groups.has_any()) =>
            {
                worker.announce_dependents(ctx, tasks.unfinished_count() > 0 || self.groups.has_any());
                // Its GPU would otherwise idle until the next tick.
                self.exit_if_ready();
            }
            Flush::Dependents => {}
            Flush::HandBack => worker.hand_back_if_overdue(ctx),
            Flush::Metrics => self.metrics.send_some(ctx),
            Flush::Phase if ctx.is_driver() => self.progress_reporter.profiler.note_phase(ctx, tasks),
            Flush::Phase => {}
            Flush::Warnings => {
                while let Some(warning) = session.next_warning(ctx) {
                    printing.print_warning(ctx, warning);
                }
            }
            Flush::Estate if ctx.is_driver() => {}
            Flush::Estate => {
                let has_any =
                    objects.may_be_relied_on() || inheritance.needs_ticks(objects) || tasks.has_news_of_lineage();
                worker.announce_estate(
                    ctx,
                    has_any || !tasks.unwanted_reruns().is_empty() || worker.has_descendants_elsewhere(),
                );
            }
            Flush::Notifications => objects.send_notifications(ctx),
        }
    }

    /// Returns when a step next has something to do, if no frame or call comes first.
    #[inline(always)]
    fn due_at(&self, step: Flush) -> Option<Time> {
        let Self { ctx, objects, reads, inheritance, placement, tasks, worker, .. } = self;
        let now_if = |has_work: bool| has_work.then_some(ctx.now());
        match step {
            Flush::LookAhead => now_if(reads.has_chunks_to_scan()),
            Flush::Ledger => self.resumption.as_ref()?.page_due_at(),
            Flush::Groups => now_if(self.groups.has_groups_to_place()),
            Flush::Room => now_if(tasks.room().has_news()),
            Flush::Placement => now_if(placement.has_tasks_to_place() || tasks.has_readers_to_release()),
            Flush::Calls => now_if(tasks.calls().has_dirty_queues()),
            Flush::ArgumentCopies => None,
            Flush::NestedRefs => now_if(objects.has_uncounted_nested_refs()),
            Flush::Borrows => now_if(objects.has_borrows_to_register()),
            Flush::Subscriptions => now_if(objects.has_unsent_subscriptions()),
            Flush::WindDownQuestion => now_if(self.actors.wind_down().has_message_due(ctx)),
            Flush::Inheritance => now_if(inheritance.has_unsent(objects)),
            Flush::DriverLookups => now_if(objects.has_unsent_lookups()),
            Flush::Dependents => {
                now_if(worker.has_news_of_dependents(tasks.unfinished_count() > 0 || self.groups.has_any()))
            }
            Flush::HandBack => worker.hand_back_at(ctx),
            Flush::Notifications => now_if(objects.can_send_notifications(ctx)),
            Flush::Metrics => now_if(self.metrics.can_send(ctx)),
            // No later step of a poll gives these steps more to do.
            Flush::UnreadErrors | Flush::LastCalls | Flush::Exit | Flush::Warnings | Flush::Phase | Flush::Estate => {
                None
            }
        }
    }

    fn run_periodic(&mut self, step: Periodic) {
        let Self { ctx, session, objects, reads, inheritance, placement, tasks, worker, recovery, actors, .. } = self;
        match step {
            Periodic::Retransmission => session.tick_transport(ctx),
            Periodic::RegistrationDeferral => objects.tick_registration_deferral(ctx, || reads.oldest_read()),
            Periodic::Link => {
                objects.keep_puts_if_out_of_touch(ctx);
                if objects.has_large_upload() {
                    session.excuse_lag(ctx);
                }
                if session.tick(ctx) {
                    self.send_watch_request();
                }
            }
            Periodic::Progress => {
                self.progress_reporter.profiler.tick(ctx, objects);
                self.progress_reporter.tick(ctx, tasks.counter(), self.printing.tail());
                let backlog =
                    placement.backlog().chain(self.groups.backlog()).chain(tasks.ties()).chain(tasks.room().backlog());
                self.progress_reporter.report_backlog(ctx, backlog.collect());
            }
            Periodic::BorrowBarrier => objects.tick_barrier(ctx, inheritance.grace_period_starts()),
            Periodic::Inheritance => {
                if tasks.has_news_of_lineage() {
                    inheritance.queue_lineage(ctx, objects, |objects, records| tasks.bequeath(objects, records));
                }
                tasks.on_lineage_queued(inheritance.lineage_positions().0);
                for creator in inheritance.tick(ctx, objects) {
                    tasks.on_takeover_completed(ctx, objects, creator);
                }
            }
            Periodic::CachedLookups => objects.expire_cached_lookups(ctx.now()),
            Periodic::KnownReady => objects.review_known_ready(ctx),
            Periodic::ActorQuestions => objects.answer_actor_questions(ctx),
            Periodic::Borrows => objects.tick_borrows(ctx),
            Periodic::InTransitPins => objects.expire_in_transit_pins(ctx),
            Periodic::Questions => ctx.end_hopeless_questions(),
            Periodic::LongGets => reads.tick_long_gets(ctx),
            Periodic::Partitions => tasks.tick_partitions(ctx, objects),
            Periodic::UnreadInputs => tasks.review_unread_inputs(ctx),
            Periodic::LossDeadlines => recovery.tick_deadlines(ctx, objects),
            Periodic::Recheck => {
                if let Some(recheck) = objects.take_recheck() {
                    tasks.recheck_inputs(recheck);
                    reads.recheck(ctx, objects);
                }
            }
            Periodic::Holders => {
                recovery.tick_holders(ctx, objects, tasks, inheritance);
                recovery.avoid_unreadable_disks(ctx, placement, tasks);
            }
            Periodic::MissedReads => {
                if session.has_inbound() {
                    reads.on_bytes_arriving(ctx);
                }
                reads.retry_missed_reads(ctx, objects);
                if !reads.is_copying_arguments(objects) {
                    inheritance.on_all_arguments_copied();
                }
            }
            Periodic::Patience => {
                if ctx.has_setbacks() {
                    reads.review_losses(ctx, objects);
                    actors.fail_name_requests_if_driver_is_lost(ctx, objects, placement, tasks);
                    ctx.tick_setbacks();
                }
            }
            Periodic::BlockedRecords => {
                objects.tick_blocked_records(ctx);
                objects.tick_lookup_deadlines(ctx);
            }
            Periodic::HeldReaders => tasks.review_held_readers(ctx, objects, placement),
            Periodic::Delays => {
                objects.tick_delays(ctx);
                tasks.start_reviewing_delays_if_due(ctx, objects);
            }
            Periodic::ParkedTasks => tasks.start_checking_parked_tasks(),
            Periodic::Trimming => {
                tasks.release_read_inputs(ctx, objects);
                objects.trim_records(ctx);
            }
            Periodic::ReplicaDeletions => objects.make_deletions_due(),
            Periodic::SchedulingClasses => placement.tick_classes(ctx),
            Periodic::Demand => placement.tick_sharing(ctx, objects, tasks.unfinished_count()),
            Periodic::Room => tasks.review_room(ctx, objects, placement, true),
            Periodic::Functions => tasks.forget_unused_functions(ctx),
            Periodic::Lineage => {
                tasks.review_stand_ins(ctx, objects, placement);
                tasks.tick_lineage(ctx, objects);
            }
            Periodic::Resumption => {
                let released = self.if_resumable(|it, below| it.divergences().take_released(below.ctx));
                released.into_iter().flatten().for_each(|(node, report)| self.on_attempt_ended(node, report));
                if let Some(news) = self.if_resumable(|it, below| it.tick(below)).flatten() {
                    self.printing.print_warning(&mut self.ctx, news);
                }
            }
            Periodic::UnwantedReruns => tasks.expire_unwanted_reruns(ctx),
            Periodic::TiedReruns => tasks.review_tied_reruns(ctx, objects, placement),
            Periodic::PacedReruns => tasks.wake_reruns_that_have_room(ctx, objects),
            Periodic::Actors => actors.check_all(ctx, objects, placement, tasks),
            Periodic::LeftResults => self.review_left_results(),
            Periodic::Names => actors.review_name_requests(ctx),
            Periodic::Loans => actors.review_loans(ctx, objects, tasks),
            Periodic::Groups => {
                self.groups.review(ctx, objects, placement, actors);
                self.groups.review_creators(ctx, objects, placement);
                tasks.review_silent_groups(ctx, placement);
            }
            Periodic::Calls => tasks.recheck_calls(),
            Periodic::UnreadErrors => self.report_unread_errors(Unread::Dropped),
            Periodic::Endings => self.print_failed_endings(),
            Periodic::Printing => self.printing.tick(ctx),
            Periodic::Interrupts => worker.repeat_interrupts(ctx),
            Periodic::AbandonedDescendants => self.stop_abandoned_descendants(),
            Periodic::UnstartedFunctions => worker.step_aside_if_occupied(ctx),
            Periodic::LoanToRerun => worker.expire_loan_to_rerun(ctx),
            Periodic::Retirement => self.exit_if_ready(),
        }
    }

    /// Returns whether a step is timing something, so that this process must not sleep past the next tick.
    fn needs_ticks(&self, step: Periodic) -> bool {
        let Self { ctx, session, objects, inheritance, placement, tasks, worker, .. } = self;
        match step {
            Periodic::Retransmission => session.transport_needs_ticks(ctx),
            Periodic::Link => session.needs_ticks(ctx) || ctx.open_operations() > 0 || !objects.is_empty(),
            Periodic::LeftResults => !self.left_results.is_empty(),
            Periodic::Names => self.actors.unconfirmed_claimants().next().is_some(),
            Periodic::Groups => self.groups.has_any(),
            Periodic::Progress => {
                self.progress_reporter.has_news(tasks.counter())
                    || self.progress_reporter.profiler.has_unsent(&self.ctx)
            }
            Periodic::Inheritance => inheritance.needs_ticks(objects) || tasks.has_news_of_lineage(),
            Periodic::Patience => ctx.has_setbacks(),
            Periodic::CachedLookups => objects.has_cached_lookups(),
            Periodic::KnownReady => objects.is_known_ready_review_due(),
            Periodic::ActorQuestions => objects.has_actor_questions(),
            Periodic::Borrows => objects.has_unconfirmed_requests(),
            Periodic::InTransitPins => !objects.in_transit().is_empty(),
            Periodic::ReplicaDeletions => objects.has_deletions_for_next_tick(),
            Periodic::Demand => placement.has_demand_or_stages(),
            Periodic::Room => tasks.room().needs_ticks(),
            Periodic::UnreadErrors => !objects.unread_errors().is_empty(),
            Periodic::Endings => self.actors.endings().needs_ticks() || worker.last_calls().is_in_its_turn(),
            Periodic::Printing => self.printing.needs_ticks(),
            Periodic::UnwantedReruns => !tasks.unwanted_reruns().is_empty(),
            Periodic::TiedReruns => tasks.has_tied_reruns(),
            Periodic::PacedReruns => tasks.has_reruns_waiting_for_room(),
            Periodic::Interrupts => worker.has_interrupted_tasks(),
            Periodic::UnstartedFunctions => worker.has_function_to_start(),
            Periodic::LoanToRerun => worker.has_loan_to_rerun(),
            Periodic::Retirement => worker.retire_policy().is_some(),
            // These steps matter only while there is a record or an operation, for which `Link` needs ticks anyway.
            Periodic::RegistrationDeferral
            | Periodic::BorrowBarrier
            | Periodic::Questions
            | Periodic::LongGets
            | Periodic::UnreadInputs
            | Periodic::Partitions
            | Periodic::LossDeadlines
            | Periodic::Recheck
            | Periodic::Holders
            | Periodic::MissedReads
            | Periodic::BlockedRecords
            | Periodic::Delays
            | Periodic::HeldReaders
            | Periodic::ParkedTasks
            | Periodic::Trimming
            | Periodic::SchedulingClasses
            | Periodic::Functions
            | Periodic::Lineage
            | Periodic::Resumption
            | Periodic::Actors
            | Periodic::Loans
            | Periodic::AbandonedDescendants
            | Periodic::Calls => false,
        }
    }

    /// Frees now what would be freed at the next tick, since it may have an actor's last handle inside. Returns whether nothing
    /// follows from that.
    pub(super) fn drop_unused_handles(&mut self) -> bool {
        self.objects.answer_actor_questions(&mut self.ctx);
        self.objects.trim_records(&mut self.ctx);
        self.objects.start_sending_releases();
        self.route_component_events();
        self.first_nonempty_worklist().is_none()
    }

    /// The question goes after the releases and the stops that are due, which would otherwise wait for a tick or a poll.
    fn send_wind_down_question(&mut self) {
        if self.actors.wind_down().has_message_due(&self.ctx) {
            let is_settled = self.drop_unused_handles();
            if is_settled && !self.objects.has_borrows_to_register() {
                let Self { ctx, objects, placement, tasks, worker, actors, .. } = self;
                // The job is about to end, so it no longer matters that this worker's program or its calls have not.
                if actors.wind_down().is_last_turn() && worker.is_retiring_at_once() {
                    let living = Vec::from_iter(actors.living());
                    actors.advance_family(ctx, objects, placement, tasks, &living, FamilyGoal::End);
                }
                actors.send_wind_down_messages(ctx, objects, placement, tasks);
            }
        }
    }

    pub(super) fn exit_if_ready(&mut self) {
        let Some(policy) = self.worker.retire_policy() else { return };
        // The driver must be told that the last calls are over before the worker may exit.
        self.advance_last_calls();
        if self.worker.has_program_stopped() {
            self.tasks.abandon_streams(&mut self.ctx, &mut self.objects);
            self.actors.end_unsubmitted(&mut self.ctx, &mut self.objects, &mut self.placement, &mut self.tasks);
        }
        if policy == RetirePolicy::OutOfTime {
            self.end_actors_if_only_a_cycle_needs_them();
        }
        let are_any_awaited = match policy {
            RetirePolicy::WhenIdle if self.worker.children_of_halted_tasks().next().is_none() => {
                let Self { ctx, objects, placement, tasks, worker, actors, .. } = self;
                let living = Vec::from_iter(actors.living());
                tasks.unfinished_count() > living.len()
                    || (worker.has_program_stopped()
                        && actors.advance_family(ctx, objects, placement, tasks, &living, FamilyGoal::End))
            }
            RetirePolicy::WhenIdle | RetirePolicy::OutOfTime | RetirePolicy::Replaced => {
                self.end_unneeded_tasks(policy)
            }
            _ => self.tasks.unfinished_count() > 0 || self.groups.has_any(),
        };
        let Self { ctx, objects, inheritance, tasks, worker, .. } = self;
        // The exit of their owner would have the unwanted reruns interrupted. A drain may do that at its timeout, and
        // does not wait for a node that has been given up on, which may be gone for good.
        let is_draining = ctx.cluster().member_state(ctx.node().id).is_some_and(MemberState::has_begun_to_drain)
            || policy == RetirePolicy::BeforeItsNodeLeaves;
        let awaits_reruns = policy < RetirePolicy::OutOfTime
            && tasks.unwanted_reruns().nodes().any(|node| !(is_draining && ctx.is_given_up(node)));
        let are_any_awaited = are_any_awaited || awaits_reruns;
        let are_any_unfinished = tasks.unfinished_count() > 0
            || awaits_reruns
            || (policy == RetirePolicy::WhenUnneeded && self.groups.has_any());
        let own_tasks = OwnTasks { are_any_unfinished, are_any_awaited };
        let is_in_a_hurry =
            is_draining || policy == RetirePolicy::BeforeItIsKilled || self.actors.wind_down().is_job_ending();
        tasks.ask_for_further_copies(ctx, objects);
        worker.exit_if_ready(ctx, objects, inheritance, own_tasks, is_in_a_hurry, |objects| estate(objects, tasks));
    }

    /// Describes this process if it is a halted worker or an idle actor, and waits for nothing but its own actors.
    pub(super) fn as_idle_process(&self) -> Option<IdleProcess> {
        let Self { objects, tasks, worker, actors, .. } = self;
        let is_halted = worker.has_program_stopped() && worker.retire_policy() == Some(RetirePolicy::OutOfTime);
        let creator = if is_halted { None } else { Some(worker.creator_of_idle_actor()?) };
        let is_idle = tasks.unfinished_count() <= actors.living().count()
            && objects.in_transit().is_empty()
            && !objects.has_uncounted_nested_refs()
            && !objects.may_lead_to_a_handle(objects.escaped());
        let mut needed_by = Vec::from_iter(objects.borrowers_that_may_have_handles().chain(creator));
        needed_by.sort_unstable();
        is_idle.then(|| IdleProcess { needed_by, borrows_added: objects.borrowers().times_added() })
    }

    fn end_actors_if_only_a_cycle_needs_them(&mut self) {
        let is_waiting = self.worker.has_program_stopped() && self.actors.living().next().is_some();
        if !is_waiting || !self.actors.cycle_search().is_round_due(self.ctx.now()) {
            return;
        }
        let own_answer = self.as_idle_process();
        let Self { ctx, objects, placement, tasks, actors, .. } = self;
        if actors.cycle_search().next_round(ctx, own_answer) {
            for id in Vec::from_iter(actors.living()) {
                actors.on_last_handle_dropped(ctx, objects, placement, tasks, id);
            }
        }
    }

    /// Ends the actors, and the children of halted tasks, that no other process needs. Returns whether the worker must
    /// wait for any other task or actor. A halted task keeps its refs for ever, so the counts of refs cannot tell.
    fn end_unneeded_tasks(&mut self, policy: RetirePolicy) -> bool {
        let Self { ctx, objects, placement, tasks, worker, actors, .. } = self;
        if !worker.has_program_stopped() {
            return tasks.unfinished_count() > 0;
        }
        let children: Set<RecordId> = worker.children_of_halted_tasks().collect();
        // A replaced actor's next instance submits its own tasks, but nobody makes its calls again.
        let is_replaced = |kind| policy == RetirePolicy::Replaced && kind == Kind::Function;
        let accepted = tasks.unfinished().filter(|(_, task)| !is_replaced(task.template.kind)).map(|(id, _)| id);
        let accepted = accepted.filter(|&id| !children.contains(&id) && !actors.is_alive(id));
        let mut wanted = tasks.lent_records(objects);
        let processes = actors.processes();
        let reachable = tasks.reachable_records(objects, &processes, &children);
        wanted.retain(|&id| !actors.is_alive(id) || (policy == RetirePolicy::OutOfTime && reachable.contains(&id)));
        // A rerun may wait for ever, and the driver will start its own once it has inherited the result.
        let is_rerun = |id: RecordId| tasks.is_wanted_rerun(objects, id.task());
        let roots = wanted.into_iter().chain(accepted).filter(|&id| !is_rerun(id)).collect();
        let needed = tasks.with_dependencies(objects, &processes, roots);
        let unfinished = tasks.unfinished().map(|(id, task)| (id, task.template.kind, task.is_cancelled));
        let (awaited, unneeded): (Vec<_>, Vec<_>) = unfinished.partition(|(id, ..)| needed.contains(id));
        let mut ending = Vec::new();
        for (id, kind, is_cancelled) in unneeded {
            match kind {
                Kind::Actor if policy == RetirePolicy::WhenIdle => ending.push(id),
                Kind::Actor => actors.on_last_handle_dropped(ctx, objects, placement, tasks, id),
                Kind::Function if !is_cancelled => {
                    // This worker's exit would have a loser's child interrupted, and its handlers could undo the winner's work.
                    let has_lost = worker.is_superseded() && children.contains(&id);
                    let stop = if has_lost { ChildPolicy::Superseded } else { ChildPolicy::Unwanted };
                    _ = tasks.cancel(ctx, objects, placement, id, false, stop);
                }
                Kind::Function | Kind::Method => {}
            }
        }
        // Two halted workers would otherwise wait for ever, if each had a ref to something of the other's.
        if policy == RetirePolicy::OutOfTime
            && !awaited.is_empty()
            && let Some(kept) = tasks.records_kept_for_others(objects)
        {
            objects.weaken_all_except(ctx, tasks.refs_in_use(objects));
            objects.abandon_borrows_except(&kept);
        }
        let are_any_ending = policy == RetirePolicy::WhenIdle
            && actors.advance_family(ctx, objects, placement, tasks, &ending, FamilyGoal::End);
        if policy == RetirePolicy::OutOfTime {
            self.transfer_tasks_if_possible(&Vec::from_iter(awaited.iter().map(|&(id, ..)| id)));
        }
        !awaited.is_empty() || are_any_ending || self.inheritance.is_transferring_tasks()
    }

    /// Asks this process's node about the health of every node and process that some component depends on.
    pub(super) fn send_watch_request(&mut self) {
        let Self { ctx, session, objects, reads, inheritance, placement, tasks, worker, actors, queries, .. } = self;
        let mut watching: Set<Endpoint> = objects.in_transit().receivers().collect();
        watching.extend(placement.has_stuck_tasks().then(|| Endpoint::Node(ctx.node().id)));
        watching
            .extend(objects.holders().chain(reads.watched_nodes()).chain(queries.watched_nodes()).map(Endpoint::Node));
        watching
            .extend(tasks.in_flight().nodes().chain(tasks.calls().hosts()).chain(actors.hosts()).map(Endpoint::Node));
        watching.extend(self.resumption.iter().flat_map(|it| it.watched_nodes()).map(Endpoint::Node));
        watching.extend(tasks.awaited_holders_of_leftovers().chain(tasks.awaited_predecessors()).map(Endpoint::Owner));
        watching.extend(tasks.unwanted_reruns().nodes().map(Endpoint::Node).chain(actors.witnesses(
            ctx,
            tasks,
            self.groups.watched_nodes(),
        )));
        watching.extend(objects.owners_of_borrowed_records().chain(worker.stream_readers()).map(Endpoint::Owner));
        watching.extend(inheritance.watched_processes(ctx, objects).map(Endpoint::Owner));
        watching.extend(self.groups.watched_nodes().chain(self.recovery.watched_nodes()).map(Endpoint::Node));
        watching.extend(placement.groups().creators().filter(|&it| it != ctx.id()).map(Endpoint::Owner));
        watching.extend(actors.awaits_driver().then(|| Endpoint::Owner(ctx.driver_id())));
        watching.extend(worker.has_program_stopped().then(|| ctx.peers_that_must_hear()).into_iter().flatten());
        let is_ending = worker.is_retiring_at_once() || worker.last_calls().is_in_its_turn();
        watching.extend(actors.awaited_processes(ctx).filter(|_| is_ending).map(Endpoint::Owner));
        watching.extend(actors.endings().watched_workers().chain(actors.unconfirmed_claimants()).map(Endpoint::Owner));
        watching.extend(actors.wind_down().watched_endpoints(ctx).chain(ctx.asked_processes().map(Endpoint::Owner)));
        session.send_watch_request(ctx, watching, objects.borrowers().iter());
    }
}

/// Returns the records that other processes may need, with the tasks that could make them again and the other records
/// that those tasks need.
fn estate(objects: &mut Objects, tasks: &mut Tasks) -> Estate {
    let mut records = tasks.lent_records(objects);
    let lineage = tasks.bequeath(objects, records.iter().copied().collect());
    records.extend(tasks.records_held_by_driver());
    Estate { records, lineage }
}
