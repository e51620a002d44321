//! Which part of the owner each frame and message is for.

use super::tray::Mail;
use super::{Answer, Effect, Owner};
use crate::protocol::frame::Frame;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::message::{Message, NodeToOwner, OwnerToOwner};
use crate::protocol::time::Time;

impl Owner {
    /// Takes a frame from this process's node.
    pub fn handle(&mut self, now: Time, frame: Frame) {
        self.now = self.clock.advance(now);
        let answer = matches!(frame, Frame::HealthReport(_) | Frame::KeepAlive);
        self.acknowledge_bytes(matches!(frame, Frame::Ping));
        match frame {
            Frame::Packet(packet) => {
                let from = packet.from;
                self.view.heard_from(from);
                for message in self.transport.receive(self.now, packet).messages {
                    self.accept(Mail::Message(from, message));
                }
            }
            Frame::OwnerDied { owner, .. } if owner == self.id => self.on_taken_for_dead(),
            Frame::KeepAlive | Frame::Ping => {}
            Frame::OwnerDied { owner, .. } => self.accept(Mail::OwnerDied(owner)),
            Frame::HealthReport(health_report) | Frame::HealthChanged(health_report) => {
                self.accept(Mail::HealthReport(health_report))
            }
            Frame::NodeIsolated { is_degraded } => self.on_node_cut_off(is_degraded),
            Frame::Goodbye => self.effects.push(Effect::Stopped),
            Frame::WatchRequest { .. }
            | Frame::Relay { .. }
            | Frame::RelayStatus { .. }
            | Frame::UseDirectLink { .. }
            | Frame::Probes(_)
            | Frame::TestTransfer { .. } => {
                debug_assert!(false, "a node sent an owner {frame:?}")
            }
        }
        self.on_sign_of_life(answer);
    }

    fn accept(&mut self, mail: Mail) {
        if mail.is_question() {
            return self.open_mail(mail);
        }
        self.tray.put(mail);
        self.work_off_tray();
    }

    pub(super) fn work_off_tray(&mut self) {
        while let Some(mail) = self.tray.take() {
            self.open_mail(mail);
        }
    }

    fn open_mail(&mut self, mail: Mail) {
        match mail {
            Mail::Message(from, _) if self.transport.is_dead(from) => {}
            Mail::Message(from, message) => self.on_message(from, message),
            Mail::OwnerDied(owner) => self.on_death(owner.into()),
            Mail::HealthReport(health_report) => self.on_health_report(health_report),
        }
    }

    fn on_message(&mut self, from: Endpoint, message: Message) {
        match (from, message) {
            (Endpoint::Node(node), Message::NodeToOwner(message)) => self.on_node_message(node, message),
            (Endpoint::Owner(owner), Message::OwnerToOwner(message)) => self.on_owner_message(owner, message),
            (_, message) => debug_assert!(false, "{from:?} sent an owner {message:?}"),
        }
    }

    fn on_node_message(&mut self, node: NodeId, message: NodeToOwner) {
        use NodeToOwner::*;
        match message {
            AttemptEnded(report) => self.on_attempt_ended(node, report),
            TaskBlocked(attempt_id) => self.on_blocked(attempt_id),
            WorkerFrozen { attempt_id, is_given_up } => self.on_worker_frozen(attempt_id, is_given_up),
            ResourcesBusy(demand) => self.shapes.update_seats(node, &demand, |seat| seat.set_full(true)),
            ResourcesAvailable(demand) => self.shapes.update_seats(node, &demand, |seat| seat.set_full(false)),
            QueuedTasksRecalled { demand, more } => self.shapes.update_seats(node, &demand, |seat| seat.recalled(more)),
            ActorEnded { actor, epoch, reason, may_restart } => self.on_actor_ended(actor, epoch, reason, may_restart),
            ActorFrozen { actor, epoch, is_frozen } => self.on_actor_frozen(actor, epoch, is_frozen),
            RenewLease { asked } => self.on_renew_lease(node, asked),

            Subscribe(records) => self.on_subscribe(node, records.unfold()),
            Fetch { id, objects } => self.on_fetch(node, id, &objects),
            ReplicaReport { stamp, replicas } => self.on_replica_report(node, stamp, replicas),
            CopyLost { attempt_id, indices } => self.on_copy_lost(node, attempt_id, indices),
            DiskStalled { copies, stalled_for } => self.on_disk_stalled(node, stalled_for, copies),
            DiskRecovered => self.forget_stall(node),
            ReportsFlushed(id) => self.on_reports_flushed(node, id),
            BarrierParticipants { id, endpoints } => self.on_barrier_participants(node, id, endpoints),
            Report(operation, report) => self.on_report(operation, *report),
            Explained(operation, explanation) => self.answer(operation, Answer::Finding(*explanation)),
            History(operation, page) => self.answer(operation, Answer::History(page)),

            Outcomes(outcomes) => outcomes.0.into_iter().for_each(|(record, outcome)| self.learn(record, outcome)),
            ReadResult { id, result } => {
                let result = self.streamed.complete_read(id, result);
                self.on_read_result(id, result);
            }
            Streamed { stream, positions, pieces } => self.on_streamed(stream, positions, pieces),
            DropInputs(attempt_id) => self.streamed.drop_inputs(attempt_id),
            PreferLocalNode => self.view.has_node_to_itself = true,
            NodeSet(set) if node == self.node().id => self.on_node_set(set),
            NodeSet(_) => {}
            Membership(member_states) => self.on_membership(member_states),
            StillReachable(_) if node != self.node().id => {}
            StillReachable(nodes) => self.view.set_still_reachable(nodes),
            DefineJob(job) => self.job = Some(job),
            DefineFunction(function) => self.work.define(function),
            ForgetFunctions => self.work.forget_functions(),
            Execute { batch, mut executions } => {
                self.streamed.complete_inputs(&mut executions);
                self.on_execute(batch, executions);
            }
            Interrupt { attempt_id, children } => self.on_interrupt(attempt_id, children),
            ResultDiscarded(attempt_id) => self.end_result_loan(attempt_id),
            LeaseUntil(until) => self.on_lease(until),
            ResumeCalls(caller) => self.work.resume_calls(caller),
            Retire(when) => self.on_retire(when),
        }
    }

    pub(super) fn on_owner_message(&mut self, from: OwnerId, message: OwnerToOwner) {
        use OwnerToOwner::*;
        match message {
            AddBorrows { id, spans } => self.on_add_borrows(from, id, &spans.unfold()),
            BorrowsAdded(id) => self.holds.confirm(id),
            RemoveBorrows(spans) => self.on_remove_borrows(from, &spans.unfold()),
            FlushBorrows(attempt_id) => self.holds.once_registered(from, BorrowsFlushed(attempt_id)),
            BorrowsFlushed(attempt_id) => self.end_argument_loan(attempt_id),
            UnpinResultRefs(attempt_id) => self.end_result_loan(attempt_id),
            BorrowBarrier(id) => self.holds.once_registered(from, BorrowBarrierReached(id)),
            BorrowBarrierReached(id) => _ = self.grace.answered(id, from.into()),
            Inheritance(message) => self.on_inheritance_message(from, message),

            Locate(object) => self.on_locate(from, object),
            PieceFreed(object) => self.on_piece_freed(object),
            Located { record, outcome } => self.on_located(record, outcome),
            Lost { record, cause } => self.on_lost(record, cause),
            PartlyLost { record, outcome, pieces } => self.on_partly_lost(record, outcome, pieces),
            RecordBlocked { record, loss } => self.on_borrowed_record_blocked(record, loss),
            Cancel { record, force, children } => _ = self.stop(record, force, children),

            SubscribeToActor(actor) => self.on_subscribe_to_actor(from, actor),
            ActorState { actor, actor_state } => self.callers.update(actor, actor_state),
            KillActor { actor, restart } => self.on_kill_actor(actor, restart),
            ResolveActorName { operation, name, claim } => self.on_resolve_actor_name(from, operation, name, claim),
            ActorNameResolved { operation, existing } => self.on_actor_name_resolved(operation, existing),
            RemoveActorName(actor) => self.names.remove(actor),

            Explain(operation, target) => self.tell_owner(from, Explained(operation, self.explanation(target).into())),
            Explained(operation, explanation) => self.answer(operation, Answer::Finding(*explanation)),
            Printed(printed) => self.thin(printed),
        }
    }
}
