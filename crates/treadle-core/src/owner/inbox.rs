//! Which part of the owner each frame and message is for.

use super::tray::Mail;
use super::{Answer, Effect, Owner};
use crate::frame::Frame;
use crate::ids::{NodeId, OwnerId, Party};
use crate::message::{Message, NodeToOwner, OwnerToOwner};
use crate::time::Time;

impl Owner {
    /// Takes a frame from this process's node.
    pub fn handle(&mut self, now: Time, frame: Frame) {
        self.now = self.clock.advance(now);
        let answer = matches!(frame, Frame::Verdicts(_) | Frame::Receiving);
        self.acknowledge_bytes(matches!(frame, Frame::Ping));
        match frame {
            Frame::Packet(packet) => {
                let from = packet.from;
                self.view.heard_from(from);
                for message in self.transport.receive(self.now, packet).messages {
                    self.accept(Mail::Message(from, message));
                }
            }
            Frame::Gone { owner, .. } if owner == self.id => self.on_taken_for_dead(),
            Frame::Receiving | Frame::Ping => {}
            Frame::Gone { owner, .. } => self.accept(Mail::Gone(owner)),
            Frame::Verdicts(verdicts) | Frame::Alert(verdicts) => self.accept(Mail::Verdicts(verdicts)),
            Frame::CutOff { is_degraded } => self.on_node_cut_off(is_degraded),
            Frame::Goodbye => self.effects.push(Effect::Stopped),
            Frame::Pulse { .. }
            | Frame::Via { .. }
            | Frame::Way { .. }
            | Frame::Direct { .. }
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
            Mail::Gone(owner) => self.on_death(owner.into()),
            Mail::Verdicts(verdicts) => self.on_verdicts(verdicts),
        }
    }

    fn on_message(&mut self, from: Party, message: Message) {
        match (from, message) {
            (Party::Node(node), Message::NodeToOwner(message)) => self.on_node_message(node, message),
            (Party::Owner(owner), Message::OwnerToOwner(message)) => self.on_owner_message(owner, message),
            (_, message) => debug_assert!(false, "{from:?} sent an owner {message:?}"),
        }
    }

    fn on_node_message(&mut self, node: NodeId, message: NodeToOwner) {
        use NodeToOwner::*;
        match message {
            Ended(ended) => self.on_ended(node, ended),
            Blocked(version) => self.on_blocked(version),
            WorkerFrozen { version, is_given_up } => self.on_worker_frozen(version, is_given_up),
            Full(demand) => self.shapes.update_seats(node, &demand, |seat| seat.set_full(true)),
            Free(demand) => self.shapes.update_seats(node, &demand, |seat| seat.set_full(false)),
            Recalled { demand, more } => self.shapes.update_seats(node, &demand, |seat| seat.recalled(more)),
            ActorEnded { actor, epoch, reason, may_restart } => self.on_actor_ended(actor, epoch, reason, may_restart),
            ActorFrozen { actor, epoch, is_frozen } => self.on_actor_frozen(actor, epoch, is_frozen),
            RenewLease { asked } => self.on_renew_lease(node, asked),

            Subscribe(records) => self.on_subscribe(node, records.unfold()),
            Fetch { id, objects } => self.on_fetch(node, id, &objects),
            Replicas { stamp, replicas } => self.on_replicas(node, stamp, replicas),
            CopyLost { version, indices } => self.on_copy_lost(node, version, indices),
            DiskStalled { copies, stalled_for } => self.on_disk_stalled(node, stalled_for, copies),
            DiskStirred => self.forget_stall(node),
            ReportsFlushed(id) => self.on_reports_flushed(node, id),
            Roll { id, parties } => self.on_roll(node, id, parties),
            Report(ticket, report) => self.on_report(ticket, *report),
            Explained(ticket, finding) => self.answer(ticket, Answer::Finding(*finding)),
            History(ticket, page) => self.answer(ticket, Answer::History(page)),

            Outcomes(outcomes) => outcomes.0.into_iter().for_each(|(record, outcome)| self.learn(record, outcome)),
            Gathered { id, result } => {
                let result = self.streamed.complete_read(id, result);
                self.on_gathered(id, result);
            }
            Streamed { stream, positions, pieces } => self.on_streamed(stream, positions, pieces),
            DropInputs(version) => self.streamed.drop_inputs(version),
            Uncrowded => self.view.has_node_to_itself = true,
            NodeSet(set) if node == self.node().id => self.on_node_set(set),
            NodeSet(_) => {}
            Roster(listings) => self.on_roster(listings),
            StillHeard(_) if node != self.node().id => {}
            StillHeard(nodes) => self.view.set_still_heard(nodes),
            Job(job) => self.job = Some(job),
            Define(function) => self.work.define(function),
            ForgetFunctions => self.work.forget_functions(),
            Execute { batch, mut executions } => {
                self.streamed.complete_inputs(&mut executions);
                self.on_execute(batch, executions);
            }
            Interrupt { version, children } => self.on_interrupt(version, children),
            Discarded(version) => self.end_result_loan(version),
            LeaseUntil(until) => self.on_lease(until),
            ResumeCalls(caller) => self.work.resume_calls(caller),
            Retire(when) => self.on_retire(when),
        }
    }

    pub(super) fn on_owner_message(&mut self, from: OwnerId, message: OwnerToOwner) {
        use OwnerToOwner::*;
        match message {
            Hold { id, spans } => self.on_hold(from, id, &spans.unfold()),
            Held(id) => self.holds.confirm(id),
            Release(spans) => self.on_release(from, &spans.unfold()),
            Settle(version) => self.holds.once_registered(from, Settled(version)),
            Settled(version) => self.end_argument_loan(version),
            Unpin(version) => self.end_result_loan(version),
            Call(id) => self.holds.once_registered(from, Present(id)),
            Present(id) => _ = self.grace.answered(id, from.into()),
            Inheritance(message) => self.on_inheritance_message(from, message),

            Locate(object) => self.on_locate(from, object),
            Gone(object) => self.on_gone(object),
            Located { record, outcome } => self.on_located(record, outcome),
            Lost { record, cause } => self.on_lost(record, cause),
            PartlyLost { record, outcome, pieces } => self.on_partly_lost(record, outcome, pieces),
            Blocked { record, loss } => self.on_borrowed_record_blocked(record, loss),
            Cancel { record, force, children } => _ = self.stop(record, force, children),

            FollowActor(actor) => self.on_follow_actor(from, actor),
            Actor { actor, whereabouts } => self.callers.update(actor, whereabouts),
            KillActor { actor, restart } => self.on_kill_actor(actor, restart),
            Name { ticket, name, claim } => self.on_name(from, ticket, name, claim),
            Named { ticket, holder } => self.on_named(ticket, holder),
            Unname(actor) => self.names.remove(actor),

            Explain(ticket, lead) => self.tell_owner(from, Explained(ticket, self.finding(lead).into())),
            Explained(ticket, finding) => self.answer(ticket, Answer::Finding(*finding)),
            Printed(printed) => self.thin(printed),
        }
    }
}
