//! Routes everything that comes from outside to the components that act on it: frames, messages, and news of the link.

use std::sync::Arc;

use super::Owner;
use super::actors::{InstanceEnd, NameRequest, Question};
use super::objects::Unread;
use super::session::{HealthChanges, Inbound, Reach};
use super::tasks::RerunNote;
use super::types::{Answer, Effect};
use crate::protocol::failure::stored_cause_in;
use crate::protocol::frame::{Frame, HealthReport};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::link_quality::DriverLinkSample;
use crate::protocol::member::{Health, Member, MemberState, MemberStatus};
use crate::protocol::message::{
    AttemptReport, AttemptResult, Message, NodeToOwner, OutputBody, OwnerToNode, OwnerToOwner, Stop, StreamId,
    TaskOutput,
};
use crate::protocol::task::Kind;
use crate::protocol::time::Time;

impl Owner {
    /// Takes in a frame from this process's node.
    pub fn handle(&mut self, now: Time, frame: Frame) {
        let Self { ctx, session, .. } = self;
        session.advance_clock(ctx, now);
        match &frame {
            Frame::Ping => session.acknowledge_bytes(ctx, true),
            Frame::Packet(packet) => {
                let is_ping = ctx.is_driver() && packet.flags.probe && packet.from == ctx.node().id.into();
                session.acknowledge_bytes(ctx, is_ping);
            }
            // The other frames may have overtaken the packets, so they do not show that any packet gets through.
            _ => {}
        }
        let is_answer = matches!(frame, Frame::HealthReport(_) | Frame::KeepAlive);
        if matches!(frame, Frame::HealthReport(_)) {
            session.on_watch_request_answered(ctx);
        }
        match frame {
            Frame::Packet(packet) => {
                let from = packet.from;
                for message in session.receive(ctx, packet) {
                    self.accept(Inbound::Message(from, message));
                }
            }
            Frame::KeepAlive | Frame::Ping => {}
            Frame::OwnerDied { owner, .. } if owner == ctx.id() => session.on_declared_dead(ctx),
            Frame::OwnerDied { owner, .. } => self.accept(Inbound::OwnerDied(owner)),
            Frame::HealthReport(report) | Frame::HealthChanged(report) => self.accept(Inbound::HealthReport(report)),
            Frame::NodeIsolated { isolation, is_degraded } => session.on_node_isolated(ctx, isolation, is_degraded),
            Frame::Goodbye => ctx.emit(Effect::Stopped),
            Frame::WatchRequest { .. }
            | Frame::Relay { .. }
            | Frame::RelayStatus { .. }
            | Frame::SourceRouted(_)
            | Frame::Probes(_)
            | Frame::OvertakingProbe(_)
            | Frame::FinalReport(_)
            | Frame::HasEstate(_)
            | Frame::TestTransfer { .. } => debug_assert!(false, "a node sent an owner {frame:?}"),
        }
        self.session.on_sign_of_life(&mut self.ctx, is_answer);
    }

    /// Bytes have come from the node that do not yet make a frame. A stream moves only while both ends hear each other, so
    /// those bytes show that the node hears this process too.
    pub fn mid_frame(&mut self, now: Time) {
        let Self { ctx, session, reads, .. } = self;
        session.advance_clock(ctx, now);
        reads.on_bytes_arriving(ctx);
        session.on_sign_of_life(ctx, true);
        session.acknowledge_bytes(ctx, false);
    }

    /// Takes in what the kernel has measured of a remote driver's link.
    pub fn link_sampled(&mut self, now: Time, sample: DriverLinkSample) {
        let Self { ctx, session, .. } = self;
        session.advance_clock(ctx, now);
        session.on_link_sampled(ctx, sample);
    }

    /// Says whether this driver's link is a network connection. Call it before [`Self::reattached`] too.
    pub fn set_remote(&mut self, is_remote: bool) {
        self.ctx.is_remote = is_remote;
    }

    /// A driver's link has broken, so the driver asks at once to be attached to a node again.
    pub fn link_broke(&mut self) {
        self.session.on_link_broken(&mut self.ctx);
    }

    /// A driver has attached to this node. It repeats every request that its old node may never answer.
    pub fn reattached(&mut self, now: Time, node: Arc<Member>) {
        let Self { ctx, session, objects, reads, placement, progress_reporter, .. } = self;
        session.advance_clock(ctx, now);
        let left = ctx.node().id;
        session.on_reattached(ctx, node);
        progress_reporter.on_reattached();
        placement.declare_again(ctx, objects);
        self.tasks.claim_room_again(ctx);
        reads.on_reattached(ctx, objects);
        objects.on_reattached(ctx);
        // `on_death` had to put this off, and the new node may never have heard of the old one.
        if ctx.cluster().status(left) == Some(MemberStatus::Dead) && left != ctx.node().id {
            self.on_death(left.into());
        }
        self.route_component_events();
        self.send_watch_request();
    }

    fn accept(&mut self, inbound: Inbound) {
        if inbound.may_skip_the_queue() {
            return self.on_inbound(inbound);
        }
        self.session.queue_inbound(inbound);
        self.handle_queued_inbound();
    }

    pub(super) fn handle_queued_inbound(&mut self) {
        while let Some(inbound) = self.session.next_inbound() {
            self.on_inbound(inbound);
        }
    }

    pub(super) fn on_inbound(&mut self, inbound: Inbound) {
        match inbound {
            Inbound::Message(from, _) if self.ctx.is_dead(from) => {}
            Inbound::Message(Endpoint::Node(node), Message::NodeToOwner(message)) => {
                self.on_node_message(node, message)
            }
            Inbound::Message(Endpoint::Owner(owner), Message::OwnerToOwner(message)) => {
                self.on_owner_message(owner, message)
            }
            Inbound::Message(from, message) => debug_assert!(false, "{from:?} sent an owner {message:?}"),
            Inbound::OwnerDied(owner) => self.on_death(owner.into()),
            Inbound::HealthReport(report) => self.on_health_report(report),
        }
        self.route_component_events();
    }

    pub(super) fn on_node_message(&mut self, node: NodeId, mut message: NodeToOwner) {
        use NodeToOwner::*;
        self.if_resumable(|it, below| it.on_node_message(below.ctx, below.objects, &mut message));
        let Self {
            ctx, session, objects, reads, inheritance, placement, tasks, worker, recovery, actors, queries, ..
        } = self;
        match message {
            AttemptEnded(report) => self.on_attempt_ended(node, report),
            ResultLeft(result) => self.on_left_result(*result),
            StopLeft(left) => {
                if let Stop::ToOwner(_, stop) = left.stop {
                    self.on_owner_message(left.worker, stop.into());
                }
            }
            Warning(warning) => self.printing.print_warning(ctx, warning),
            TaskBlocked(attempt_id) => tasks.on_slot_released(ctx, placement, attempt_id),
            WorkerFrozen { attempt_id, is_given_up } => {
                tasks.on_worker_frozen(ctx, objects, placement, attempt_id, is_given_up)
            }
            WorkerThawed(attempt_id) => tasks.on_worker_thawed(ctx, objects, placement, attempt_id),
            InputsUnread { attempt_id, positions } => tasks.on_inputs_unread(attempt_id, positions),
            ResultQueued { attempt_id, took } => tasks.on_result_queued(ctx, objects, placement, attempt_id, took),
            ResultStalled(attempt_id) => tasks.on_result_stalled(ctx, objects, placement, attempt_id),
            AttemptRestarted(attempt_id, worker) => tasks.on_attempt_restarted(ctx, attempt_id, worker),
            KilledForMemory { attempt_id, after, reason } => {
                self.progress_reporter.profiler.on_killed_for_memory(tasks, attempt_id.record, after);
                tasks.on_killed_for_memory(ctx, attempt_id, reason);
            }
            LeftResultsSent(id) => self.on_left_results_sent(node, id),
            WorkersStart => placement.readmit(node),
            ResourcesBusy(resources) => placement.on_backpressure(node, &resources, true),
            ResourcesAvailable(resources) => placement.on_backpressure(node, &resources, false),
            QueuedTasksRecalled { resources, constraint, more } => {
                placement.on_tasks_recalled(node, resources, *constraint, more)
            }
            Echo(sent_at) => ctx.send_to_node(node, OwnerToNode::Echoed(sent_at)),
            PreferLocalNode => placement.prefer_own_node(),
            // Only the node that a driver is attached to now speaks for the cluster.
            NodeSet(_) | RoomVerdict(_) | PartitionedNodes(_) if node != ctx.node().id => {}
            NodeSet(set) => placement.on_node_set(ctx, set),
            RoomVerdict(verdict) => tasks.on_room_verdict(ctx, *verdict),
            Room(bytes) => placement.on_room(node, bytes),
            StageResult { shape, late } => {
                tasks.on_result_shape(&shape);
                placement.on_result_shape(ctx, objects, node, &shape, &late);
            }
            PartitionedNodes(nodes) => session.set_partitioned(ctx, nodes),
            Membership(states) => self.on_membership(node, states),

            ActorEnded { actor, epoch, reason, may_restart } => actors.on_instance_ended(
                ctx,
                objects,
                placement,
                tasks,
                actor,
                InstanceEnd { epoch, reason, may_restart },
            ),
            ActorFrozen { actor, epoch, is_frozen } => {
                actors.on_frozen(ctx, objects, placement, tasks, (actor, epoch), is_frozen)
            }
            CallsWillBeAnswered { actor, epoch } => tasks.expect_answers_from(actor, epoch, true),
            CallsMayNotBeAnswered { actor, epoch } => tasks.expect_answers_from(actor, epoch, false),
            AskIfSuperseded(creator) => actors.on_asked_if_superseded(ctx, objects, tasks, node, *creator),
            Group(notice) => self.groups.on_notice(ctx, objects, placement, node, *notice),
            RenewLease { asked } => actors.on_renew_lease(ctx, node, asked),

            Run(reply) => _ = self.if_resumable(|it, below| it.on_reply(below, node, *reply)),
            Subscribe(records) => {
                objects.on_subscribe(ctx, node, records.unfold());
                self.if_resumable(|it, below| records.unfold().into_iter().for_each(|id| it.demand_all(below, id)));
            }
            Outcomes(outcomes) => objects.on_outcomes(ctx, outcomes),
            AskAboutRefs(cached) => objects.on_asked_about_refs(ctx, node, cached),
            Fetch { id, objects: wanted } => objects.on_fetch(ctx, node, id, &wanted),
            BarrierParticipants { id, endpoints } => objects.on_barrier_participants(ctx, node, id, endpoints),
            InvitePut(attempt_id) => objects.on_put_invited(ctx, attempt_id),
            ResultDiscarded(attempt_id) => objects.unpin_result_refs(ctx, attempt_id),

            ReplicaReport { reported_up_to, replicas } => {
                recovery.on_replica_report(ctx, objects, (tasks, inheritance), (node, reported_up_to), replicas);
            }
            ReplicaLost { attempt_id, indices } => recovery.on_replica_lost(ctx, objects, node, attempt_id, indices),
            DamagedPieces { attempt_id, pieces } => recovery.on_damaged_pieces(objects, node, attempt_id, pieces),
            Unreadable(reports) => recovery.on_unreadable(ctx, objects, node, reports),
            CollectGarbage => {
                tasks.on_store_full(ctx);
                objects.request_cycle_collection_of_borrowers_too(ctx);
            }
            SparesMade { id, has_lacked_room } => tasks.on_spares_made(ctx, objects, id, has_lacked_room),
            Spilled { samples, has_overflowed } => {
                self.progress_reporter.profiler.on_spilled(tasks, &samples, has_overflowed)
            }
            DiskFull { is_urgent, is_lasting } => tasks.make_room_on_disk(ctx, objects, node, is_urgent, is_lasting),
            AskAboutAbsentNodes { id, absent } => recovery.on_asked_about_absent_nodes(ctx, objects, node, id, &absent),
            ReportsFlushed(id) => recovery.on_reports_flushed(node, id),

            ReadResult { id, result } => {
                result.iter().for_each(|pieces| worker.count_as_input(pieces));
                if let Some(reread) = reads.on_read_result(ctx, objects, id, result) {
                    worker.on_reread_result(reread);
                }
            }
            InputBatchChosen { id, objects, ids } => reads.on_input_batch_chosen(ctx, id, (objects, ids)),
            ReadChecked { id, is_under_way } => reads.on_read_checked(ctx, id, is_under_way),
            Streamed { stream, positions, pieces } => {
                if let StreamId::Read(_) = stream {
                    worker.count_as_input(&pieces);
                }
                reads.on_streamed(ctx, stream, positions, pieces)
            }
            DropInputs(attempt_id) => reads.drop_inputs(attempt_id),

            DefineJob(job) => session.set_job(ctx, job),
            DefineFunction(function) => worker.define_function(function),
            InstallPackages(settings) => ctx.emit(Effect::InstallPackages(settings)),
            ForgetFunctions => worker.forget_functions(),
            Execute { batch, mut executions } => {
                reads.complete_inputs(&mut executions);
                objects.on_attempts_arrived(ctx, executions.iter().map(|it| it.attempt_id));
                worker.on_execute(ctx, batch, executions);
            }
            Interrupt { attempt_id, children } => {
                let children = worker.on_interrupt(ctx, attempt_id, children);
                self.cancel_children(children);
            }
            CancelChildren(attempt_id) => {
                let children = worker.on_forced_cancellation(attempt_id);
                self.cancel_children(children);
                self.ctx.send_to_own_node(OwnerToNode::ChildrenCancelled);
            }
            LeaseUntil(until) => worker.on_lease(ctx, until),
            ItemsConfirmed(task) => worker.on_items_confirmed(ctx, task),
            CallerSilent(task) => worker.on_caller_silent(ctx, task),
            ResumeCalls(caller) => worker.resume_calls(caller),
            Retire(when) => {
                worker.on_retire(ctx, when);
                self.exit_if_ready();
            }
            Halt => worker.on_halt(ctx),
            ActorKilled => worker.on_actor_killed(),
            GpuGivenOut => worker.on_gpu_given_out(),

            Report(operation, report) => queries.on_report(ctx, operation, *report),
            Explained(operation, explanation) => ctx.answer(operation, Answer::Explanation(*explanation)),
            NodeToOwner::WindingDown(operation, is_any) => ctx.answer(operation, Answer::WindingDown(is_any)),
            History(operation, page) => ctx.answer(operation, Answer::History(page)),
            Listing(operation, listing) => ctx.answer(operation, Answer::Listing(listing)),
        }
    }

    /// A node reports in the same way on a task, on a put, and on a value that was stored for an heir.
    pub(super) fn on_attempt_ended(&mut self, node: NodeId, mut report: AttemptReport) {
        let Self { ctx, objects, inheritance, placement, .. } = self;
        if inheritance.is_storing(report.attempt_id) {
            return inheritance.on_stored(ctx, objects, report.attempt_id, report.result);
        }
        if let AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(locations), .. }) = &mut report.result
            && locations.is_of_stage()
        {
            placement.on_stored_result(ctx, Arc::make_mut(locations));
        }
        if objects.is_storing_put(report.attempt_id) {
            objects.on_put_ended(ctx, report.attempt_id, report.result);
        } else {
            let finished = self.if_resumable(|it, below| it.before_attempt_ends(below, &mut report)).flatten();
            if let Some(resumption) = &mut self.resumption {
                let Some(passed) = resumption.divergences().pass(node, report) else { return };
                report = passed;
            }
            let Self { ctx, objects, placement, tasks, .. } = self;
            if let Some(caveats) = report.caveats.as_ref().filter(|it| !it.left_work.is_empty() && !ctx.is_driver())
                && tasks.get(report.attempt_id.record).is_some_and(|task| task.template.kind == Kind::Function)
            {
                self.worker.descendants().on_child_ended(report.attempt_id.record, &caveats.left_work);
            }
            let (attempt_id, cause) = (report.attempt_id, report.exception().and_then(|it| stored_cause_in(it)));
            self.progress_reporter.profiler.on_report(ctx, tasks, node, &report);
            if report.may_not_repeat()
                && tasks.get(attempt_id.record.task()).is_some_and(|task| task.template.kind == Kind::Function)
            {
                tasks.note_that_it_may_not_repeat(attempt_id);
                // The running task may read the refs that its subtask has made, and will not hear what their own tasks have met.
                self.worker.note_unrepeatable();
            }
            if let Some(caveats) = report.caveats.take() {
                self.worker.note_caveats(&caveats);
                tasks.note_caveats(attempt_id, *caveats);
            }
            let note = RerunNote::take(objects, &mut report);
            tasks.on_attempt_ended(ctx, objects, placement, node, report);
            note.into_iter().for_each(|note| tasks.keep_rerun_note(objects, note));
            cause.into_iter().for_each(|cause| objects.acknowledge_stored_cause(ctx, attempt_id, cause));
            if let Some(finished) = finished {
                self.if_resumable(|it, below| it.after_attempt_ended(below, *finished));
            }
        }
    }

    pub(super) fn on_owner_message(&mut self, from: OwnerId, message: OwnerToOwner) {
        use OwnerToOwner::*;
        let Self { ctx, objects, inheritance, placement, tasks, worker, recovery, actors, printing, .. } = self;
        match message {
            AddBorrows { id, spans } => {
                let spans = spans.unfold();
                objects.add_borrows(ctx, from, &spans);
                if !inheritance.has_handover_begun() {
                    objects.confirm_borrows(ctx, from, id, &spans);
                }
            }
            BorrowsAdded(id) => objects.confirm_request(id),
            RemoveBorrows(spans) => objects.remove_borrows(ctx, from, &spans.unfold()),
            FlushBorrows(attempt_id) => objects.release_arguments(from, attempt_id),
            BorrowsFlushed(attempt_id) => objects.unpin_arguments(ctx, attempt_id),
            ArgumentsReleased(attempt_id) => tasks.on_arguments_released(ctx, objects, attempt_id),
            UnpinResultRefs(attempt_id) => objects.unpin_result_refs(ctx, attempt_id),
            BorrowBarrier(id) => objects.send_once_registered(from, BorrowBarrierReached(id)),
            BorrowBarrierReached(id) => objects.on_barrier_reached(from, id),
            AskWhichAreGone(blocks) => {
                objects.on_asked_which_are_gone(ctx, from, blocks, |it| inheritance.has_heirs_of(it))
            }
            Gone(blocks) => objects.on_gone(blocks),
            LookForActors(questions) => objects.on_actor_questions(questions),
            FoundActors(records) => {
                objects.on_actors_found(&records);
                tasks.let_go_of_actors(ctx, objects);
            }
            CutLineage { up_to } => tasks.on_asked_to_cut(up_to),
            Inheritance(message) => {
                let lineage = inheritance.on_message(ctx, objects, from, message);
                if !lineage.is_empty() {
                    tasks.inherit_lineage(ctx, objects, lineage);
                }
                if inheritance.has_handover_begun() {
                    self.exit_if_ready();
                }
            }

            Locate(object) => recovery.on_locate(ctx, objects, placement, tasks, from, object),
            PieceFreed(object) => objects.on_piece_freed(object),
            Located { record, outcome } => objects.on_located(ctx, record, outcome),
            Lost { record, cause } => objects.on_lost(ctx, record, cause),
            PartlyLost { record, outcome, pieces } => objects.on_partly_lost(ctx, record, outcome, pieces),
            RecordBlocked { record, loss } => objects.on_borrowed_record_blocked(ctx, record, loss),
            RecordDelayed { record, delayed_for } => objects.on_borrowed_record_delayed(ctx, record, delayed_for),
            Cancel { record, force, children } => {
                // A borrower cannot tell a call from a task, so it has not been given the error.
                if tasks.cancel(ctx, objects, placement, record, force, children).is_err() {
                    _ = tasks.cancel(ctx, objects, placement, record, false, children);
                    ctx.warn(format!(
                        "Call {record} was cancelled without force, because an actor's method cannot be cancelled with \
                         force=True. To end the actor, use kill()."
                    ));
                }
            }
            RunsOn(task) => tasks.on_running_on(task),
            SubmittedNothing => tasks.on_submitted_nothing(from),
            TakeTasks(transferred) => self.take_tasks(from, transferred),
            TasksTaken => inheritance.on_tasks_taken(),
            CancelChildrenOf { task, force } => {
                let children = worker.children_left_by(task, force);
                self.cancel_children(children);
            }
            AbandonChildrenOf(task, policy) => {
                worker.abandon_children_of(task, policy);
                self.stop_abandoned_descendants();
            }
            AskAboutAttempts(operation, attempts) => {
                let fates = attempts.into_iter().map(|(it, worker)| tasks.fate_of(objects, it, worker)).collect();
                ctx.send_to_owner(from, AttemptFates(operation, fates));
            }
            AttemptFates(operation, fates) => ctx.answer(operation, Answer::Fates(fates)),

            SubscribeToActor(actor) => actors.on_subscribe(ctx, objects, from, actor),
            ActorState { actor, actor_state } => tasks.on_actor_state(actor, actor_state),
            KillActor { actor, restart } => {
                if actors.is_new_kill(actor, from, restart) {
                    actors.on_kill(ctx, objects, placement, tasks, actor, restart.is_some());
                }
                restart.into_iter().for_each(|request| ctx.send_to_owner(from, KillHeard { actor, request }));
            }
            KillHeard { actor, request } => tasks.on_kill_heard(actor, request),
            ResolveActorName { operation, name, claim } => {
                actors.on_name_request(ctx, NameRequest { asker: from, operation, name, claim })
            }
            ConfirmActorName(actor) => actors.confirm_name(ctx, actor),
            ActorNameResolved { operation, existing } => {
                actors.on_name_resolved(ctx, objects, placement, tasks, operation, existing)
            }
            AskIfActorLives(operation, actor) if actors.will_free_name_for(ctx, actor, from) => {
                ctx.send_to_owner(from, ActorIsEnding(operation))
            }
            ActorIsEnding(operation) => ctx.answer(operation, Answer::ActorIsEnding),
            AskIfActorLives(operation, actor) => ctx.send_to_owner(from, ActorLives(operation, actors.is_alive(actor))),
            ActorLives(operation, does_live) => ctx.answer(operation, Answer::ActorLives(does_live)),
            Group(message) => self.groups.on_message(ctx, objects, placement, from, *message),
            RemoveActorName(actor) => actors.remove_name(actor),
            TakeTurn => worker.last_calls_mut().on_turn_given(),
            TurnTaken => actors.on_turn_taken(from),
            TurnBegun => actors.wind_down_mut().count_turn_of(from),
            Ending(news) => actors.endings_mut().on_news(ctx, from, news),
            EndProgram => worker.on_asked_to_end_program(ctx),
            CutShort { has_ended } => worker.on_asked_to_cut_short(ctx, has_ended),
            DebtsHeard => worker.debtor_mut().on_heard(),
            HasOutput(actor) => actors.list_from_now_on(ctx, actor),
            AdvanceHooksIn(operation, group) => {
                let are_due = actors.advance_hooks_in(ctx, objects, tasks, group);
                ctx.send_to_owner(from, HooksInGroup(operation, are_due, actors.endings().creators_of_hooks_in(group)));
            }
            HooksInGroup(operation, are_due, creators) => {
                ctx.answer(operation, Answer::HooksInGroup(are_due, creators))
            }
            HeldAtRemoval(group, held) => actors.on_held_at_removal(ctx, tasks, group, &held),
            PrintUnreadErrors => self.report_unread_errors(Unread::All),
            MayMakeLastCalls { actor, has_hook } => actors.expect_last_calls(ctx, actor, has_hook),
            ListActorNames(operation) => ctx.send_to_owner(from, ActorNames(operation, actors.names())),
            ActorNames(operation, names) => actors.on_names_listed(ctx, operation, names),
            HasActorOn(node) => actors.wind_down_mut().add_host(ctx, node, from),
            AskIfWindingDown { operation, node, is_last_turn, is_node_given_up } => {
                let question = Question { operation, node, creator: ctx.id(), is_node_given_up };
                actors.queue_question(ctx, objects, question, is_last_turn)
            }
            NothingWindsDown(operation) => ctx.answer(operation, Answer::WindingDown(false)),
            SendReleases => actors.wind_down_mut().on_asked_for_releases(from),
            ReleasesSent(only_called) => {
                actors.judge_removals(ctx, objects, tasks, from, &only_called);
                actors.on_releases_sent(from, only_called);
            }
            AskIfIdle(round) => {
                if let Some(answer) = self.as_idle_process() {
                    self.ctx.send_to_owner(from, IsIdle(round, answer));
                }
            }
            IsIdle(round, answer) => actors.cycle_search().on_answer(from, round, answer),

            SubscribeToReads(task) => tasks.on_subscribe_to_reads(ctx, from, task),
            ItemsRead { task, count } => worker.on_items_read(ctx, task, count),
            CollectGarbage => _ = objects.request_cycle_collection(ctx),

            Explain(operation, target) => {
                let explanation = self.explanation(target).into();
                self.ctx.send_to_owner(from, Explained(operation, explanation));
            }
            Explained(operation, explanation) => ctx.answer(operation, Answer::Explanation(*explanation)),
            HasLeftovers { rerun, has_any } => tasks.on_has_leftovers(from, rerun, has_any),
            CancelLeftovers(rerun) => tasks.on_cancel_leftovers(ctx, objects, placement, rerun),
            TaskRepeated { function, repeat } => tasks.on_repeat(ctx, &function, repeat),
            Measured { measurements, age } => {
                self.progress_reporter.profiler.on_measurements_of_worker(ctx, &measurements, age)
            }
            Printed(printed) => printing.print(ctx, printed),
        }
    }
}

/// These methods take in news of which nodes and processes are answering. Most consequences of such news wait for the
/// next poll, so that one pass serves a whole batch of news.
impl Owner {
    fn on_membership(&mut self, from: NodeId, states: Vec<MemberState>) {
        for state in states {
            let node = state.member.id;
            if state.status == MemberStatus::Dead && state.may_have_left_results() {
                self.expect_left_results(node);
            }
            if self.session.update_member(&mut self.ctx, from, state) {
                self.on_death(node.into());
            }
        }
        self.session.finish_membership_update(&mut self.ctx);
        self.queries.advance(&mut self.ctx);
    }

    fn on_health_report(&mut self, report: HealthReport) {
        for peer in report.iter().filter(|peer| peer.health == Health::Dead) {
            if let (Endpoint::Node(node), true) = (peer.endpoint, peer.may_have_left_results) {
                self.expect_left_results(node);
            }
            self.on_death(peer.endpoint);
        }
        for endpoint in self.session.set_unhealthy(&mut self.ctx, report) {
            self.note_health_change(endpoint);
        }
        self.worker.on_health_report(&mut self.ctx);
    }

    pub(super) fn on_death(&mut self, endpoint: Endpoint) {
        // A node's last message says that it is dead. Until this process has another node, it can talk only to that one.
        if endpoint == self.node().id.into() {
            return self.link_broke();
        }
        if matches!(endpoint, Endpoint::Node(node) if !self.take_left_results(node)) {
            return;
        }
        let Self { ctx, session, objects, tasks, worker, recovery, actors, .. } = self;
        if let Endpoint::Node(node) = endpoint {
            tasks.mark_unacknowledged_attempts(ctx, node, true);
        }
        if session.mark_dead(ctx, endpoint) {
            actors.remove_names_of_dead_owners(ctx);
            actors.wind_down_mut().forget_the_dead(ctx);
            worker.forget_dead_stream_readers(ctx);
            if let Endpoint::Node(node) = endpoint {
                objects.forget_subscriber(node);
                recovery.on_node_died(objects, node);
            }
            self.note_health_change(endpoint);
        }
    }

    fn note_health_change(&mut self, endpoint: Endpoint) {
        let is_driver = |owner| self.job().is_some_and(|job| job.id.driver == owner);
        let changes = match endpoint {
            Endpoint::Node(_) => HealthChanges::of_nodes(Reach::NoLess),
            Endpoint::Owner(owner) if is_driver(owner) || self.objects.borrows_from(owner) => HealthChanges::OWNERS,
            Endpoint::Owner(_) => return,
        };
        self.session.note_health_changes(&mut self.ctx, changes);
    }
}
