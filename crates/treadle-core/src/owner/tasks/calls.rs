//! Sending calls to actors. Calls go straight to the actor's node, in order, unless a call that waits for an input may be
//! passed.
//!
//! A call that may have run is never sent again, unless its options allow that. When an actor has moved, nothing more is
//! sent until every call in flight has come back or has been abandoned, so the order of calls survives a restart.
//!
//! Silence fails no call. While an actor's node or owner does not answer, its calls are blocked, whether or not they have
//! been sent. They continue in order when the silence ends.

use std::sync::Arc;

use super::Tasks;
use super::launching::Destination;
use super::state::call_queues::{Blocker, DroppedCalls, NextAction};
use super::state::table::TaskState;
use crate::BUDGET;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::types::Status;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ActorCall, ActorState, RequestId};

impl Tasks {
    pub fn on_actor_state(&mut self, actor: RecordId, actor_state: ActorState) {
        self.calls.set_actor_state(actor, actor_state);
    }

    /// This process has asked for the actor to be killed, so its later calls must not reach the running instance. If the
    /// actor may be restarted, they wait until its owner has answered the request `restart`.
    pub fn expect_actor_death(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        actor: RecordId,
        restart: Option<RequestId>,
    ) {
        self.calls.expect_death(ctx, objects, actor, restart);
    }

    pub fn on_kill_heard(&mut self, actor: RecordId, request: RequestId) {
        self.calls.on_kill_heard(actor, request);
    }

    /// This instance of the actor has ended, and its node will report on every call that it was sent.
    pub fn expect_answers_from(&mut self, actor: RecordId, epoch: Attempt, will_come: bool) {
        self.calls.expect_answers_from(actor, epoch, will_come);
    }

    pub fn on_actor_handle_removed(&mut self, objects: &mut Objects, actor: RecordId) {
        // Another handle may have arrived before this event was routed.
        if objects.contains(actor) { objects.report_removal_of_handle(actor) } else { self.calls.forget(actor) }
    }

    /// Has every actor that has unfinished calls looked at again, because time has passed or someone's health has changed.
    pub fn recheck_calls(&mut self) {
        self.calls.mark_all_dirty();
    }

    /// Whether a call to this actor, to which this process has a handle, would have to wait for the actor.
    pub(super) fn is_actor_out_of_reach(&mut self, ctx: &mut Context, objects: &mut Objects, actor: RecordId) -> bool {
        match *self.calls.subscribe(ctx, objects, actor).actor_state() {
            _ if ctx.health(actor.owner) == Health::Dead => false,
            ActorState::Starting | ActorState::Unavailable(_) => true,
            ActorState::At { node, .. } => ctx.health(node) == Health::Suspect || ctx.is_given_up(node),
            ActorState::Dead(_) => false,
        }
    }

    /// Whether a call that was made now would wait for this actor with no error, because it is only being started.
    pub(super) fn is_actor_starting(&self, ctx: &Context, actor: RecordId) -> bool {
        self.calls.get(actor).is_some_and(|queue| matches!(queue.next_action(ctx, actor), NextAction::AwaitStart))
    }

    /// Whether this process knows that the actor, its node or its owner has been given up on.
    pub(super) fn is_actor_given_up(&self, ctx: &Context, actor: RecordId) -> bool {
        self.calls.get(actor).is_some_and(|queue| match *queue.actor_state() {
            ActorState::At { node, .. } if ctx.is_given_up(node) => true,
            _ => matches!(queue.next_action(ctx, actor), NextAction::Block(_)),
        })
    }

    pub fn send_calls(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement) {
        for actor in self.calls.take_dirty() {
            let Some(queue) = self.calls.with_unfinished_calls(actor) else { continue };
            let action = queue.next_action(ctx, actor);
            let may_old_instance_answer =
                self.calls.queue(actor).may_old_instance_answer(ctx, actor, &self.in_flight, &action);
            if may_old_instance_answer == Some(false) {
                self.abandon_calls_in_flight(ctx, objects, placement, actor);
            }
            // The order of calls does not matter once the actor is dead, so the others need not wait for late answers.
            if may_old_instance_answer != Some(true) || matches!(action, NextAction::Fail(_)) {
                self.settle_calls_in_doubt(ctx, objects, placement, actor, &action);
                self.work_off_queue(ctx, objects, placement, actor, &action);
            }
            let blocker = self.blocker(ctx, objects, actor, action);
            self.calls.set_blocker(actor, blocker, &mut self.to_advance);
        }
    }

    /// Returns the transient loss that holds up the calls to an actor, if there is one.
    fn blocker(&self, ctx: &Context, objects: &Objects, actor: RecordId, action: NextAction) -> Option<Blocker> {
        let queue = self.calls.with_unfinished_calls(actor)?;
        if let NextAction::Block(loss) = action {
            return Some(Blocker::Actor(loss));
        }
        let first = ctx.own_record(queue.first_unsent()?);
        let loss = objects.blocked_by(first)?;
        let delays_others =
            self.table.get(first)?.state() == TaskState::Waiting && !self.may_be_passed(ctx, objects, first);
        delays_others.then(|| Blocker::Call(first.serial, loss.clone()))
    }

    fn abandon_calls_in_flight(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        actor: RecordId,
    ) {
        for serial in self.calls.queue(actor).take_sent() {
            if let Some(attempt_id) = self.in_flight.oldest_of(ctx.own_record(serial)) {
                self.abandon(ctx, objects, placement, attempt_id);
                self.calls.queue(actor).add_call_in_doubt(serial, true);
            }
        }
        self.calls.forget_withdrawn(actor);
    }

    fn settle_calls_in_doubt(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        actor: RecordId,
        action: &NextAction,
    ) {
        if matches!(action, NextAction::AwaitNews | NextAction::Block(_)) {
            return;
        }
        for (serial, may_have_run) in self.calls.queue(actor).take_calls_in_doubt() {
            let id = ctx.own_record(serial);
            match action {
                _ if self.table.get(id).is_none() => {}
                NextAction::Fail(failure) => self.fail(ctx, objects, placement, id, failure.clone()),
                _ if !may_have_run || self.table[id].take_retry() => self.try_again(ctx, objects, placement, id),
                _ if self.table[id].is_cancelled => self.fail_as_cancelled(ctx, objects, placement, id),
                _ => {
                    let reason = "it was interrupted with this call outstanding".to_owned();
                    self.fail(ctx, objects, placement, id, Arc::new(Failure::ActorUnavailable { actor, reason }));
                }
            }
        }
    }

    fn work_off_queue(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        actor: RecordId,
        action: &NextAction,
    ) {
        if matches!(action, NextAction::Fail(_)) {
            self.calls.requeue_calls_set_aside(actor);
        }
        for _ in 0..BUDGET {
            let queue = self.calls.queue(actor);
            let Some(id) = queue.next_to_send().map(|serial| ctx.own_record(serial)) else { return };
            match *action {
                _ if self.table.get(id).is_none() => queue.skip_first(),
                NextAction::Fail(ref failure) => {
                    queue.skip_first();
                    self.fail(ctx, objects, placement, id, failure.clone());
                }
                // A call that is sent to a node which turns out to be dead counts as one that may have run.
                NextAction::Send(node, epoch) if ctx.health(node) == Health::Healthy => {
                    let group = self.table[id].template.concurrency_group;
                    if !queue.has_room_in_flight(group) && self.table[id].state() == TaskState::Queued {
                        queue.hold_first_back(group);
                    } else if self.prepare_to_launch(ctx, objects, id) {
                        let round = self.calls.queue(actor).mark_first_sent(epoch);
                        self.send_attempt(
                            ctx,
                            objects,
                            placement,
                            id,
                            node,
                            Destination::Actor(ActorCall { actor, epoch, round }),
                        );
                    } else if self.may_be_passed(ctx, objects, id) {
                        self.calls.queue(actor).set_first_aside();
                    } else {
                        return;
                    }
                }
                _ => return,
            }
        }
        self.calls.mark_dirty(actor);
    }

    /// Whether later calls may pass this one. A put that is being stored does not count as a missing input, because its
    /// caller regards it as made already, and it may be only a large argument.
    fn may_be_passed(&self, ctx: &Context, objects: &Objects, id: RecordId) -> bool {
        let is_missing =
            |input: RecordId| objects.status(ctx, input) == Status::Pending && !objects.is_unstored_put(input);
        let Some(task) = self.table.get(id).filter(|task| task.state() == TaskState::Waiting) else { return false };
        // A call that a transient loss has interrupted keeps its place. One that is retried at its user's wish does not.
        let has_had_its_turn = (self.parked.get(id.serial))
            .is_some_and(|parking| parking.has_run && (parking.source.is_none() || task.template.may_be_passed));
        let lacks_input =
            || objects.blocked_by(id).is_some() || self.inputs(task).any(|input| is_missing(input.record));
        has_had_its_turn || (task.template.may_be_passed && lacks_input())
    }

    /// The node has dropped these calls without running any, so they are queued again.
    pub(super) fn take_back_calls(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        actor: RecordId,
        dropped: DroppedCalls,
    ) {
        for serial in self.calls.void_round(actor, dropped, &self.in_flight).into_iter().rev() {
            if let Some(attempt_id) = self.in_flight.oldest_of(ctx.own_record(serial)) {
                self.remove_attempt(ctx, placement, attempt_id, None);
                self.try_again(ctx, objects, placement, attempt_id.record);
            }
        }
    }
}
