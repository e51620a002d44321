//! Routes what comes from outside the node: the shell's events, the frames on its links and the messages in those
//! frames.

use std::time::Duration;

use super::Node;
use super::borrow_barrier;
use super::event::{Effect, Event, JobEvent, MemorySample};
use super::invitations::Offer;
use super::left_stops;
use super::replicator::{Replica, StepsHeader};
use super::router::Arrival;
use super::store::{LivePieces, PartId, StripeId};
use crate::protocol::frame::{Frame, Packet};
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::message::{
    FetchStatus, GossipUpdate, LeftStop, Message, NodeToNode, NodeToOwner, OwnerToNode, PushBody, PushResult,
    RetirePolicy, Stop,
};
use crate::protocol::timing::TICK;

impl Node {
    pub(super) fn on_event(&mut self, event: Event) {
        let Self { ctx, cluster, store, reader, replicator, executor, drain, .. } = self;
        match event {
            Event::Frame { link: Endpoint::Owner(worker), .. } if drain.has_killed(worker) => {}
            Event::Frame { link, frame } => self.on_frame(link, frame),
            Event::HandshakeCompleted(member) => cluster.on_handshake_completed(ctx, member),
            Event::JoinThrough(member) => cluster.join_through(ctx, member),
            Event::Refused(node) => cluster.on_connection_refused(ctx, node),
            Event::ProvedDead(node) => cluster.publish_death(ctx, node),
            Event::Replaced { node, by } => cluster.on_replaced(ctx, node, by),
            Event::MisdirectedDial { caller, wanted } => cluster.on_misdirected_dial(caller, wanted),
            Event::Heartbeats(round_trips) => cluster.on_heartbeats(ctx, round_trips),
            Event::StallNotice(node, notice) => cluster.on_stall_notice(ctx, node, notice),
            Event::LinkSample { node, lane, sample } => cluster.on_link_sample(ctx, node, lane, &sample),
            Event::TransferProgress(node) => cluster.on_transfer_progress(ctx, node),
            Event::SpeedMeasured { speed, burned } => cluster.on_speed_measured(ctx, speed, burned),
            Event::Attached { owner, moves } => cluster.on_attached(ctx, owner, moves),
            Event::MidFrame(owner) => cluster.on_partial_frame(ctx, owner),
            Event::Detached(owner) => cluster.on_detached(owner),
            Event::WorkerSuspended(worker) => cluster.on_worker_suspended(ctx, worker),
            Event::WorkerStopped(worker) => {
                executor.on_worker_stopped(ctx, worker);
                cluster.on_worker_stopped(ctx, worker)
            }
            Event::Exited { owner, reason } => self.on_exited(owner, &reason),
            Event::DriverLeft(driver) if ctx.is_dead(driver) => {}
            Event::DriverLeft(driver) if cluster.peers().processes().is_hosted(driver) => {
                self.on_exited(driver, "it shut down")
            }
            Event::DriverLeft(driver) => cluster.end_job(ctx, JobId { driver }),
            Event::IoProgress(id) => store.on_io_progress(ctx, id),
            Event::IoDone { id, results } => store.on_io_done(ctx, id, results),
            Event::MemoryPressure => {
                executor.retire_idle_workers(ctx);
                reader.shrink_cache(ctx.now(), TICK);
            }
            Event::DiskMeasured(bytes) => store.on_disk_measured(ctx, bytes),
            Event::DiskSurveyed(size) => self.room.on_disk_surveyed(ctx, size, store.parts().spilled_bytes()),
            Event::ScalerSeen => self.room.on_scaler_seen(ctx),
            Event::FilesFailing(files) => store.doubt_files(ctx, &files),
            Event::MemorySampled(sample) => self.on_memory_sampled(&sample),
            Event::KilledForMemory(worker) => executor.on_killed_by_kernel(worker),
            Event::LastStarted(worker, fingerprint) => executor.on_last_started(worker, fingerprint),
            Event::DriverSucceeded(driver) => self.runs.forget(ctx, cluster, store, driver),
            Event::StopJob(job) => {
                cluster.stop_job(ctx, job);
                self.runs.forget(ctx, cluster, store, job.driver);
            }
            Event::StopJobAgain(job) => cluster.stop_job(ctx, job),
            Event::CommandReplaced(command) => cluster.end_job(ctx, command),
            Event::WarnDriver(job, _) if ctx.is_dead(job.driver) => {}
            Event::WarnDriver(job, warning) => ctx.send_to_owner(job.driver, NodeToOwner::Warning(warning)),
            Event::SubmittedJobs(count) => drain.set_submitted_jobs(count),
            Event::JobRecordCopies(copies) => replicator.on_job_record_copies(ctx, cluster.peers_mut(), copies),
            Event::SendJobHistory { to, message } => ctx.send_to_node(to, NodeToNode::JobHistory(message)),
            Event::Drain => drain.begin_for_shutdown(ctx, cluster, replicator, executor),
            Event::DrainWithin(timeout) => drain.begin(ctx, cluster, replicator, executor, timeout),
            Event::LeaveWithin(notice) => drain.set_deadline(ctx, notice),
            Event::Forget(nodes) => cluster.forget(ctx, nodes),
            Event::Leave => drain.leave(ctx, cluster, executor),
        }
    }

    fn on_memory_sampled(&mut self, sample: &MemorySample) {
        let Self { ctx, cluster, invitations, store, reader, executor, .. } = self;
        let now = ctx.now();
        ctx.memory.on_sample(now, sample.limit, sample.available);
        // The cache gives way well before a worker has to, since its pages take a moment to come free.
        if sample.available < sample.limit / 5 {
            reader.drop_idle_shared_pieces(now);
        }
        executor.on_memory_sampled(ctx, sample, store.spillable_bytes(now));
        invitations.on_memory_sampled(ctx, cluster.peers());
        reader.on_memory_sampled();
        if ctx.memory.shortfall() > 0 {
            reader.shrink_cache(now, Duration::ZERO);
        }
        store.on_memory_sampled(ctx);
    }

    fn on_exited(&mut self, owner: OwnerId, reason: &str) {
        self.executor.on_worker_exited(&mut self.ctx, owner, reason);
        self.kept_stops.take(owner).for_each(|left| self.on_stop_left(left));
        self.cluster.on_exited(&mut self.ctx, owner);
    }

    fn on_stop_left(&mut self, left: LeftStop) {
        match left.stop {
            _ if self.ctx.is_dead(left.job.driver) => {}
            Stop::ToNode { node, attempt_id, force, children } if node == self.ctx.me() => {
                self.executor.cancel(&mut self.ctx, attempt_id, force, children)
            }
            _ => left_stops::send_on(&mut self.ctx, left),
        }
    }

    fn on_frame(&mut self, link: Endpoint, frame: Frame) {
        let Self { ctx, cluster, router, .. } = self;
        // A worker's socket cannot fail in only one direction, so any frame counts as a round trip. The worker's answer
        // to a ping may be far behind its other frames.
        if matches!(link, Endpoint::Owner(owner) if !owner.is_driver()) {
            cluster.on_round_trip(ctx, link);
        }
        if let Endpoint::Node(node) = link {
            cluster.on_heard(ctx, node);
            router.note_heard(ctx, node);
        }
        match (frame, link) {
            // A driver that was declared dead may have attached to a node that has not heard so. It must not wait for
            // this node for ever.
            (Frame::Packet(Packet { from: Endpoint::Owner(owner), .. }), _)
                if owner.is_driver() && ctx.is_dead(owner) =>
            {
                cluster.fence(ctx, owner, link);
            }
            (Frame::Packet(packet), _) if packet.to == ctx.me().into() => self.on_packet(link, packet),
            (Frame::Packet(packet), _) => router.forward(ctx, cluster.peers_mut(), packet),
            (Frame::OwnerDied { owner, to }, _) => {
                router.send_death_notice(ctx, cluster.peers_mut(), owner, to);
                cluster.mark_dead(ctx, owner.into());
            }
            (Frame::Relay { node, routed_frame, interval }, Endpoint::Node(sender)) => {
                router.relay(ctx, cluster.peers(), sender, node, routed_frame, interval);
            }
            (Frame::RelayStatus { node, status }, Endpoint::Node(relay)) => {
                router.on_relay_status(ctx, relay, node, status)
            }
            (Frame::SourceRouted(frame), Endpoint::Node(_)) => {
                match router.on_source_routed(ctx, cluster.peers_mut(), *frame) {
                    Some(Arrival::Frame(routed_frame)) => self.on_frame(link, routed_frame.into()),
                    Some(Arrival::Probe(probe)) => self.on_frame(link, Frame::Probes(vec![probe])),
                    None => {}
                }
            }
            (Frame::TestTransfer { lane, echo, .. }, Endpoint::Node(node)) => {
                cluster.on_test_transfer(node, lane, echo)
            }
            (Frame::WatchRequest { watching, lossy_for }, Endpoint::Owner(owner)) => {
                cluster.set_link_lossy(ctx, owner, lossy_for);
                cluster.on_watch_request(ctx, owner, watching)
            }
            (Frame::KeepAlive, Endpoint::Owner(_)) => cluster.on_round_trip(ctx, link),
            (Frame::Probes(probes), Endpoint::Node(link)) => {
                for probe in probes {
                    if probe.to != ctx.me() {
                        router.relay_probe(ctx, link, probe);
                    } else if let Some(reply) = cluster.on_probe(ctx, probe) {
                        router.send_probe_reply(ctx, cluster.peers_mut(), link, reply);
                    }
                }
            }
            (Frame::OvertakingProbe(probe), Endpoint::Node(_)) => cluster.on_overtaking_probe(ctx, *probe),
            (Frame::FinalReport(report), Endpoint::Owner(driver)) => {
                if report.shows_success() {
                    self.runs.forget(ctx, cluster, &mut self.store, driver);
                }
                ctx.emit(Effect::Job { job: JobId { driver }, event: JobEvent::Reported(report) });
            }
            (Frame::HasEstate(has_any), Endpoint::Owner(worker)) => self.executor.on_worker_has_estate(worker, has_any),
            (Frame::Goodbye, Endpoint::Owner(owner)) => self.on_exited(owner, "it shut down"),
            (Frame::Goodbye, Endpoint::Node(node)) => {
                if cluster.on_declared_dead(ctx, node) {
                    self.on_event(Event::Leave);
                }
            }
            (frame, _) => debug_assert!(false, "{link:?} sent a node {frame:?}"),
        }
    }

    fn on_packet(&mut self, link: Endpoint, packet: Packet) {
        let (from, now) = (packet.from, self.ctx.now());
        self.router.note_received(&self.ctx, link, &packet);
        if let Endpoint::Owner(owner) = from {
            self.executor.on_heard_from(now, owner);
        }
        let delivery = self.ctx.transport.receive(now, packet);
        if delivery.round_trip {
            self.cluster.on_round_trip(&self.ctx, from);
        }
        for message in delivery.messages {
            match (from, message) {
                (Endpoint::Owner(owner), Message::OwnerToNode(message)) => self.on_owner_message(owner, message),
                (Endpoint::Node(node), Message::NodeToNode(message)) => self.on_node_message(node, message),
                (_, message) => debug_assert!(false, "{from:?} sent a node {message:?}"),
            }
            self.route_component_events();
        }
    }

    fn on_owner_message(&mut self, owner: OwnerId, message: OwnerToNode) {
        let Self { ctx, cluster, subscriptions, sharing, store, reader, replicator, executor, .. } = self;
        match message {
            OwnerToNode::DefineJob(job) => executor.define_job(ctx, owner, job),
            OwnerToNode::DefineFunction(id, code) => executor.client(owner).define_function(id, code.0),
            OwnerToNode::ForgetFunction(id) => executor.client(owner).forget_function(id),
            OwnerToNode::DefineInputList { id, sources } => executor.client(owner).define_input_list(id, &sources.0),
            OwnerToNode::ForgetInputList(id) => executor.client(owner).forget_input_list(id),
            OwnerToNode::RunTasks { batch, specs } => executor.accept_tasks(ctx, store.parts(), owner, batch, specs),
            OwnerToNode::RecallIfUnstarted(attempt_id) => executor.recall_if_unstarted(ctx, attempt_id),
            OwnerToNode::RecallAttempt(attempt_id) => {
                executor.recall_attempt(ctx, attempt_id);
                executor.report_unread_inputs(ctx, attempt_id);
            }
            OwnerToNode::RecallQueuedTasks { resources, constraint, most } => {
                executor.recall_queued_tasks(ctx, owner, resources, constraint, most)
            }
            OwnerToNode::Cancel { attempt_id, force, children } => executor.cancel(ctx, attempt_id, force, children),
            OwnerToNode::HaltActor { actor, epoch } => executor.halt_actor(ctx, actor, epoch, RetirePolicy::Replaced),
            OwnerToNode::AskAboutCalls { actor, epoch } => executor.on_asked_about_calls(ctx, owner, actor, epoch),
            OwnerToNode::AskForLeftResults(id) => ctx.send_to_owner(owner, NodeToOwner::LeftResultsSent(id)),
            OwnerToNode::StopActor { actor, epoch, force } => executor.stop_actor(ctx, actor, epoch, force),
            OwnerToNode::CrashActor { actor, epoch } => executor.crash_actor(ctx, actor, epoch),
            OwnerToNode::ActorUnreferenced { actor, epoch, is_unreferenced } => {
                executor.on_actor_unreferenced(actor, epoch, is_unreferenced)
            }
            OwnerToNode::ChildrenCancelled => executor.kill_if_nothing_is_awaited(ctx, owner),
            OwnerToNode::CallStarted(attempt_id) => executor.on_call_started(ctx, attempt_id),
            OwnerToNode::GrantLease { asked } => executor.on_lease_granted(ctx, owner, asked),
            OwnerToNode::AttemptEnded(report) => executor.on_worker_report(ctx, cluster.peers(), owner, report),
            OwnerToNode::StandbyRecords { attempt_id, records } => {
                executor.on_standby_records(ctx, attempt_id, records)
            }
            OwnerToNode::WorkerBlocked(is_blocked) => executor.on_worker_blocked(ctx, owner, is_blocked),
            OwnerToNode::CallStalled(call) => executor.on_call_stalled(call),
            OwnerToNode::ReaderSilent(is_silent) => executor.on_reader_silent(ctx, owner, is_silent),
            OwnerToNode::ConfirmItems(item) => executor.confirm_items(ctx, owner, item),
            OwnerToNode::PackagesInstalled(result) => executor.on_packages_installed(ctx, owner, result),
            OwnerToNode::Reread { id, attempt_id } => {
                executor.reread_inputs(ctx, cluster.peers(), owner, id, attempt_id)
            }
            OwnerToNode::ReadInputBatch { id, attempt_id, cursor, is_ahead } => {
                executor.read_input_batch(ctx, store.parts(), (owner, id), attempt_id, cursor, is_ahead)
            }
            OwnerToNode::InputsRead { attempt_id, positions } => executor.on_inputs_read(ctx, attempt_id, positions),
            OwnerToNode::ExitActor => executor.on_exit_actor(ctx, owner),
            OwnerToNode::ProgramStopped { is_halted, last_started } => {
                last_started.into_iter().for_each(|it| executor.on_last_started(owner, it));
                executor.on_program_stopped(ctx, owner, is_halted);
            }
            OwnerToNode::Group(request) => executor.on_group_request(ctx, owner, *request),
            OwnerToNode::Superseded(creator) => executor.on_creator_superseded(*creator),
            OwnerToNode::WorkerTainted => executor.on_worker_tainted(ctx, owner),
            OwnerToNode::WorkerOccupied => executor.on_worker_occupied(ctx, owner),
            OwnerToNode::WorkerOwnsRecords => executor.on_worker_owns_records(owner),
            OwnerToNode::WorkerHasLeftWork(has_any) => executor.on_worker_has_left_work(owner, has_any),
            OwnerToNode::WorkerYieldsGpus => executor.on_worker_yields_gpus(owner),
            OwnerToNode::WorkerHasDependents(has_any) => executor.on_worker_has_dependents(owner, has_any),
            OwnerToNode::OfferPut { attempt_id, bytes } => {
                self.invitations.on_offer(ctx, Offer::Put(attempt_id), bytes)
            }
            OwnerToNode::Put { attempt_id, segment, second_copy } => {
                self.invitations.close(Offer::Put(attempt_id));
                executor.on_put(ctx, attempt_id, segment, second_copy, false)
            }
            OwnerToNode::PutForHeir { attempt_id, segment } => executor.on_put(ctx, attempt_id, segment, true, true),
            OwnerToNode::Backlog(backlog) => self.load_meter.set_backlog(cluster.peers(), owner, backlog),
            OwnerToNode::Progress(progress) => executor.on_progress(owner, *progress),
            OwnerToNode::DriverReport(report) => {
                executor.on_progress(owner, report.progress.clone());
                ctx.emit(Effect::Job { job: JobId { driver: owner }, event: JobEvent::Reported(report) });
            }

            OwnerToNode::AskForRoom => {
                store.room(ctx).into_iter().for_each(|bytes| ctx.send_to_owner(owner, NodeToOwner::Room(bytes)))
            }
            OwnerToNode::DeleteReplicas(attempt_ids) => attempt_ids.iter().for_each(|&it| store.remove(it)),
            OwnerToNode::CompactReplicas { attempt_ids, live, must_delete } => {
                store.compact(&attempt_ids, LivePieces { indices: live, must_delete });
            }
            OwnerToNode::DeleteOrphans { reported_up_to, attempt_ids } => {
                store.remove_orphans(PartId(reported_up_to), &attempt_ids)
            }
            OwnerToNode::Run(request) => self.runs.on_request(ctx, cluster, store, owner, *request),
            OwnerToNode::KeepStop(stop) => {
                executor.job_of_worker(owner).into_iter().for_each(|job| self.kept_stops.keep(job, owner, *stop))
            }
            OwnerToNode::StopsHeard(receiver) => self.kept_stops.on_heard(owner, receiver),
            OwnerToNode::KeepsLineage => store.add_lineage_keeper(ctx, owner),
            OwnerToNode::MakeSpares { id, stripes, waits_for_room } => {
                replicator.make_spares(ctx, cluster.peers_mut(), owner, id, stripes, waits_for_room)
            }
            OwnerToNode::BackUpSpares(stripes) => replicator.back_up_spares(stripes),
            OwnerToNode::CopyForCheckpoint { stripes, to } => replicator.copy_for_checkpoint(stripes, &to),
            OwnerToNode::WantSpares(job) => replicator.want_spares(ctx, store, job),
            OwnerToNode::FindReplicas(attempt_ids) => store.report_replicas_of(ctx, owner, &attempt_ids),
            OwnerToNode::FlushReports(id) => store.flush_reports(ctx, owner, id),
            OwnerToNode::DependsOnAbsentNodes { id, answer } => replicator.on_owner_answered(ctx, owner, id, answer),
            OwnerToNode::KeepReplicasOn(nodes) => {
                executor.job_of(owner).into_iter().for_each(|job| replicator.set_node_set(job, nodes.clone()));
            }
            OwnerToNode::FlushResult(attempt_id) => replicator.flush_result(attempt_id),
            OwnerToNode::PlanStage { pieces, plan } => {
                replicator.plan_stage(ctx, cluster.peers_mut(), store, (owner, pieces), plan)
            }

            // This read was sent before its driver moved, and has been repeated at the new node.
            OwnerToNode::Read { .. } if owner.is_driver() && !cluster.peers().processes().is_hosted(owner) => {}
            OwnerToNode::Read { id, sources, input_indices, verify } => {
                reader.read(ctx, cluster.peers(), store, (owner, id), &sources.into(), &input_indices, verify);
            }
            OwnerToNode::CheckRead(id) => {
                ctx.send_to_owner(owner, NodeToOwner::ReadChecked { id, is_under_way: reader.is_reading(owner, id) });
            }
            OwnerToNode::VerifyPieces(pieces) => {
                pieces.into_iter().for_each(|(attempt_id, indices)| store.verify_if_spilled(ctx, attempt_id, indices));
            }
            OwnerToNode::HasRefs(objects) => reader.on_refs_reported(ctx.now(), objects),
            OwnerToNode::Fetched { id, pieces } => {
                reader.on_fetched(ctx, cluster.peers_mut(), store, id, pieces, FetchStatus::Whole);
            }

            OwnerToNode::WatchRecords(records) => subscriptions.watch(ctx, owner, records.unfold()),
            OwnerToNode::Outcomes(outcomes) => subscriptions.on_outcomes(ctx, owner, outcomes.0),
            OwnerToNode::ListBarrierParticipants { id, job, first } => {
                let workers = executor.attached_workers_of(job);
                if let Some(endpoints) = borrow_barrier::participants(ctx, cluster.peers(), job, workers, first)
                    && !executor.has_undelivered_refs_of_dead_workers(ctx, job)
                {
                    ctx.send_to_owner(owner, NodeToOwner::BarrierParticipants { id, endpoints });
                }
            }
            OwnerToNode::NeedRoom(need) => self.room.on_need(ctx, cluster.peers(), owner, need.map(|it| *it)),
            OwnerToNode::Demand(demand) => sharing.declare_demand(ctx, cluster, demand),
            OwnerToNode::Echoed(sent_at) => cluster.on_echoed(ctx, owner, sent_at),
            OwnerToNode::RecallMember(member) => cluster.on_member_recalled(ctx, member),
            OwnerToNode::SubscribeToMembership => cluster.subscribe_to_membership(ctx, owner),

            OwnerToNode::AskReport(operation) => {
                let report = self.report();
                self.ctx.send_to_owner(owner, NodeToOwner::Report(operation, report.into()));
            }
            OwnerToNode::Explain(operation, attempt_id) => {
                ctx.send_to_owner(owner, NodeToOwner::Explained(operation, executor.explain(ctx, attempt_id).into()));
            }
            OwnerToNode::AskIfWindingDown { operation, job, is_last_turn, awaited_creator } => {
                let may_have_any = executor.may_have_actor_winding_down(ctx, job, is_last_turn)
                    || awaited_creator.is_some_and(|creator| executor.has_actor_of(creator));
                ctx.send_to_owner(job.driver, NodeToOwner::WindingDown(operation, may_have_any));
            }
            OwnerToNode::Metrics(job, changes) => ctx.emit(Effect::Metrics { job, changes }),
            OwnerToNode::AskListing { operation, job, what } => {
                ctx.send_to_owner(owner, NodeToOwner::Listing(operation, executor.list(job, what)));
            }
            OwnerToNode::AskHistory { operation, job, before } => {
                ctx.send_to_owner(owner, NodeToOwner::History(operation, executor.history(ctx, job, before)));
            }
        }
    }

    fn on_node_message(&mut self, node: NodeId, message: NodeToNode) {
        let Self { ctx, cluster, store, reader, replicator, drain, .. } = self;
        if let NodeToNode::Push { is_amid_batch, .. } = message {
            replicator.follow_batch(ctx, node, is_amid_batch);
        }
        match message {
            NodeToNode::Join(state) => cluster.on_join(ctx, state),
            NodeToNode::Welcome(updates) => cluster.on_welcome(ctx, node, updates),
            NodeToNode::Introduction(updates) => cluster.on_introduction(ctx, node, updates),
            NodeToNode::AddNeighbour => cluster.set_chosen_by(node, true),
            NodeToNode::AddNeighbourUnlessCrowded => cluster.on_chosen_at_random(ctx, node),
            NodeToNode::ChooseInstead(state) => cluster.choose_instead(ctx, node, state),
            NodeToNode::RemoveNeighbour => cluster.set_chosen_by(node, false),
            NodeToNode::Gossip(updates) => cluster.on_gossip(ctx, node, updates),
            NodeToNode::Run { state, expires_in } => self.runs.merge(ctx, cluster, store, &state, expires_in),
            NodeToNode::KeepLedger(life, pages) => self.runs.on_keep_ledger(ctx, node, life, &pages),
            NodeToNode::LedgerKept(life) => self.runs.on_ledger_kept(node, life),
            NodeToNode::AskSpeed => cluster.on_speed_asked(ctx, node),
            NodeToNode::Speed(speed) => cluster.on_speed_answered(ctx, node, speed),

            NodeToNode::OfferPush { id, bytes } => self.invitations.on_offer(ctx, Offer::Push(node, id), bytes),
            NodeToNode::MakeRoom(attempt_id) => store.on_no_room_anywhere(ctx, attempt_id),
            NodeToNode::OfferSpares(stripes) => {
                replicator.on_spares_offered(ctx, cluster.peers(), store, node, stripes)
            }
            NodeToNode::SparesAnswered { agreed, refused } => {
                replicator.on_spares_answered(ctx, store, agreed, refused)
            }
            NodeToNode::InvitePush(id) => replicator.on_push_invited(ctx, cluster.peers_mut(), store, (node, id), 0),
            NodeToNode::StepTaken { id, up_to } => {
                replicator.on_push_invited(ctx, cluster.peers_mut(), store, (node, id), up_to)
            }
            NodeToNode::PushStep { id, size, from, data } => {
                self.invitations.close(Offer::Push(node, id));
                replicator.steps.add(ctx, store, (node, id), size, from, data.0);
            }
            NodeToNode::WithdrawPush(id) => {
                replicator.steps.forget(ctx, (node, id));
                self.invitations.close(Offer::Push(node, id));
            }
            NodeToNode::Push { id, attempt_id, ref indices, seeks_refuge: true, .. }
                if replicator.is_no_refuge_for(&StripeId { attempt_id, indices: indices.clone() }) =>
            {
                self.invitations.close(Offer::Push(node, id));
                replicator.turn_away(ctx, (node, id));
            }
            NodeToNode::Push { id, attempt_id, job, indices, body: PushBody::InSteps(contents), origin, .. } => {
                let header = StepsHeader { stripe: StripeId { attempt_id, indices }, job, contents, origin };
                replicator.steps.verify(ctx, store, (node, id), header);
            }
            NodeToNode::Push {
                id,
                attempt_id,
                job,
                indices,
                body: PushBody::Whole(segment),
                origin,
                needs_room,
                ..
            } => {
                if !self.invitations.admits(ctx, Offer::Push(node, id), segment.contents.bytes()) {
                    return;
                }
                if !store.expect_replica(ctx, attempt_id, job) {
                    return ctx.send_to_node(node, NodeToNode::Pushed { id, push_result: PushResult::Declined });
                }
                if needs_room {
                    store.on_no_room_anywhere(ctx, attempt_id);
                }
                let replica = Replica { stripe: StripeId { attempt_id, indices }, segment };
                replicator.on_push(ctx, cluster.peers_mut(), store, (node, id), replica, origin);
            }
            NodeToNode::Pushed { id, push_result } => {
                replicator.on_pushed(ctx, cluster.peers_mut(), store, id, push_result)
            }
            NodeToNode::ReplicaAdded { attempt_id, indices, replaces, gaps } => {
                let stripe = StripeId { attempt_id, indices };
                replicator.on_replica_added(ctx, cluster.peers(), store, (node, stripe), replaces, gaps);
            }
            NodeToNode::ReplicaGaps { attempt_id, indices, gaps } => {
                replicator.on_replica_gaps(ctx, store, node, &StripeId { attempt_id, indices }, gaps);
            }
            NodeToNode::ReplicaLost { attempt_id, indices } => {
                replicator.on_replica_lost(ctx, store, node, &StripeId { attempt_id, indices });
            }
            NodeToNode::VerifyReplicas { within } => replicator.on_verify_replicas(ctx, cluster.peers(), node, within),
            NodeToNode::ReplicasVerified { is_complete } => replicator.on_replicas_verified(ctx, node, is_complete),
            NodeToNode::AwaitRepairs { id, state, absent } => {
                // The joining node's state is merged first, so that the next assessment counts it as a target.
                cluster.merge(ctx, GossipUpdate::Node(state), Some(node));
                replicator.on_await_repairs(ctx, cluster.peers(), node, id, absent);
            }
            NodeToNode::RepairStatus { id, obstacle } => replicator.on_repair_status(node, id, obstacle),
            NodeToNode::Leaving(state) => drain.on_co_holder_leaving(ctx, cluster, node, state),
            NodeToNode::LeavingNoted(state) => drain.on_leaving_noted(ctx, cluster, node, state),
            NodeToNode::KeepResult(left) => {
                ctx.send_to_owner(left.report.attempt_id.record.owner, NodeToOwner::ResultLeft(left))
            }
            NodeToNode::Refuge(message) => replicator.on_refuge_message(ctx, node, message),
            NodeToNode::Sibling(message) => self.ward.on_message(node, message),
            NodeToNode::StopLeft(left) => self.on_stop_left(*left),
            NodeToNode::JobHistory(message) => ctx.emit(Effect::JobHistory { from: node, message }),

            NodeToNode::Fetch { id, pieces, options } => {
                reader.serve(ctx, cluster.peers(), store, (node, id), &pieces, options)
            }
            NodeToNode::Fetched { id, pieces, status } => {
                reader.on_fetched(ctx, cluster.peers_mut(), store, id, pieces, status)
            }
            NodeToNode::Redirect { id, to } => reader.on_redirect(ctx, cluster.peers(), store, id, to),
        }
    }
}
