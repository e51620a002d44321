//! Sending calls: in order, unless one that waits for an input may be passed, and straight to the actor's node.
//!
//! A call that may have run is never sent again, unless its options allow it. While the actor is not where we thought,
//! nothing more is sent until every call that is out has come back or been written off, so order survives a restart.
//!
//! Silence fails no call. While the actor's node or owner does not answer, its calls are blocked, whether or not they
//! have been sent, and they go on in order when it does.

use std::mem;
use std::sync::Arc;

use super::callers::{Caller, Obstacle};
use super::lives::died;
use crate::BUDGET;
use crate::owner::tasks::task::Stage;
use crate::owner::{Owner, Status};
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{Attempt, NodeId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ActorCall, ActorState};
use crate::protocol::timing::LATE_ANSWERS_WITHIN;

/// An async actor's calls may wait for each other, so this is far more than a round trip needs.
const MOST_OUT: usize = 1 << 16;

enum Outlook {
    Send(NodeId, Attempt),
    /// It has ended or cannot be reached, and its owner has yet to say what follows.
    AwaitNews,
    AwaitStart,
    /// It is out of reach because of this transient loss.
    Blocked(Arc<Failure>),
    Fail(Arc<Failure>),
}

fn unavailable(actor: RecordId, reason: &str) -> Arc<Failure> {
    Arc::new(Failure::ActorUnavailable { actor, reason: reason.to_owned() })
}

impl Owner {
    fn outlook(&self, actor: RecordId, caller: &Caller) -> Outlook {
        match (&caller.actor_state, self.health(actor.owner)) {
            (ActorState::Dead(failure), _) => Outlook::Fail(failure.clone()),
            (_, Health::Dead) => Outlook::Fail(died(actor, "the process that created it died")),
            (_, Health::GivenUp) => Outlook::Blocked(lost(actor.object(0), Loss::ActorOwnerSilent)),
            (ActorState::Unavailable(loss), _) => Outlook::Blocked(loss.clone()),
            (ActorState::Starting, _) => Outlook::AwaitStart,
            (&ActorState::At { node, .. }, _) if self.health(node) >= Health::GivenUp => {
                let waited = caller.interrupted_at.is_some_and(|at| self.now - at >= LATE_ANSWERS_WITHIN);
                if waited { Outlook::Blocked(lost(actor.object(0), Loss::ActorSilent)) } else { Outlook::AwaitNews }
            }
            (&ActorState::At { epoch, .. }, _) if caller.ended_epoch >= Some(epoch) => Outlook::AwaitNews,
            (&ActorState::At { node, epoch }, _) => Outlook::Send(node, epoch),
        }
    }

    /// Whether a call to this actor, to which we hold a handle, would have to wait for it.
    pub(crate) fn is_actor_out_of_reach(&mut self, actor: RecordId) -> bool {
        let actor_state = self.follow_actor(actor).actor_state.clone();
        match actor_state {
            _ if self.health(actor.owner) == Health::Dead => false,
            ActorState::Starting | ActorState::Unavailable(_) => true,
            ActorState::At { node, .. } => self.health(node) == Health::Suspect || self.is_given_up(node),
            ActorState::Dead(_) => false,
        }
    }

    pub(crate) fn send_calls(&mut self) {
        for actor in self.callers.take_stirred() {
            let Some(caller) = self.callers.with_unfinished_calls(actor) else { continue };
            let outlook = self.outlook(actor, caller);
            // Failing the last call lets go of the actor, which may be the end of the caller.
            self.hold(&[actor.span(0..1)]);
            if self.await_stragglers(actor, &outlook) {
                self.empty_limbo(actor, &outlook);
                self.work_off_queue(actor, &outlook);
            }
            let obstacle = self.obstacle(actor, outlook);
            self.tasks.to_review.extend(self.callers.set_obstacle(actor, obstacle));
            self.release(actor.span(0..1));
        }
    }

    fn obstacle(&self, actor: RecordId, outlook: Outlook) -> Option<Obstacle> {
        let caller = self.callers.with_unfinished_calls(actor)?;
        if let Outlook::Blocked(loss) = outlook {
            return Some(Obstacle::Actor(loss));
        }
        let first = self.own_record(*caller.queue.front()?);
        let loss = self.blocked.loss(first)?;
        let holds_others_up = self.task(first)?.stage == Stage::Waiting && !self.lets_others_pass(first);
        holds_others_up.then(|| Obstacle::Call(first.serial, loss.clone()))
    }

    /// Returns whether nothing is out to an instance that is no longer the one to call.
    fn await_stragglers(&mut self, actor: RecordId, outlook: &Outlook) -> bool {
        let Owner { callers, flights, now, .. } = self;
        let caller = callers.get_mut(actor);
        let is_unanswered = |serial: &u64| flights.has_any(*serial) || caller.withdrawn.contains_key(serial);
        while caller.sent.pop_front_if(|serial| !is_unanswered(serial)).is_some() {}
        if caller.sent.len() > 2 * (caller.out + caller.withdrawn.len()) + BUDGET {
            caller.sent.retain(is_unanswered);
        }
        let is_undisturbed = match *outlook {
            Outlook::Send(_, epoch) => caller.out == 0 || caller.sent_to == Some(epoch),
            Outlook::AwaitStart => caller.out == 0,
            Outlook::AwaitNews | Outlook::Blocked(_) | Outlook::Fail(_) => false,
        };
        if is_undisturbed {
            caller.interrupted_at = None;
            return true;
        }
        let waited = *now - *caller.interrupted_at.get_or_insert(*now) >= LATE_ANSWERS_WITHIN;
        let Some(node) = caller.sent.iter().find_map(|&serial| Some(flights.of(serial).last()?.node)) else {
            return true;
        };
        let may_yet_answer = match outlook {
            Outlook::AwaitNews | Outlook::Blocked(_) => self.health(node) < Health::Dead,
            _ => !waited && self.health(node) < Health::GivenUp,
        };
        if may_yet_answer {
            return false;
        }
        for serial in mem::take(&mut self.callers.get_mut(actor).sent) {
            if let Some(attempt_id) = self.oldest_attempt_out(serial) {
                self.abandon(attempt_id);
                self.callers.get_mut(actor).limbo.push((serial, true));
            }
        }
        self.callers.write_off_withdrawn(actor);
        true
    }

    fn empty_limbo(&mut self, actor: RecordId, outlook: &Outlook) {
        if matches!(outlook, Outlook::AwaitNews | Outlook::Blocked(_)) {
            return;
        }
        let mut limbo = mem::take(&mut self.callers.get_mut(actor).limbo);
        limbo.sort_unstable();
        for (serial, may_have_run) in limbo.into_iter().rev() {
            let id = self.own_record(serial);
            match outlook {
                _ if self.task(id).is_none() => {}
                Outlook::Fail(failure) => self.fail(id, failure.clone()),
                _ if !may_have_run || self.task_mut(id).take_retry() => self.try_again(id),
                _ if self.task_mut(id).cancelled => self.fail(id, Arc::new(Failure::Cancelled { task: id })),
                _ => self.fail(id, unavailable(actor, "it was interrupted with this call outstanding")),
            }
        }
    }

    fn work_off_queue(&mut self, actor: RecordId, outlook: &Outlook) {
        if matches!(outlook, Outlook::Fail(_)) {
            for serial in mem::take(&mut self.callers.get_mut(actor).aside).into_iter().rev() {
                self.callers.requeue(actor, serial);
            }
        }
        for _ in 0..BUDGET {
            let caller = self.callers.get_mut(actor);
            let (Some(&serial), round, has_room) = (caller.queue.front(), caller.round, caller.out < MOST_OUT) else {
                return;
            };
            let id = self.own_record(serial);
            match *outlook {
                _ if self.task(id).is_none() => {}
                Outlook::Fail(ref failure) => self.fail(id, failure.clone()),
                Outlook::Send(node, epoch) if has_room && self.may_launch(id) => {
                    self.send_attempt(id, node, None, false, Some(ActorCall { actor, epoch, round }));
                    let caller = self.callers.get_mut(actor);
                    (caller.sent_to, caller.out) = (Some(epoch), caller.out + 1);
                    caller.sent.push_back(serial);
                    debug_assert_eq!(self.task_mut(id).stage, Stage::Placed);
                }
                Outlook::Send(..) if self.lets_others_pass(id) => _ = self.callers.get_mut(actor).aside.insert(serial),
                _ => return,
            }
            self.callers.get_mut(actor).queue.pop_front();
        }
        self.callers.stir(actor);
    }

    /// Not for a put that is being stored: to its caller that is made already, and it may be only a large argument.
    fn lets_others_pass(&self, id: RecordId) -> bool {
        let is_unmade = |input: RecordId| self.status(input) == Status::Pending && !self.puts.is_on_its_way(input);
        let Some(task) = self.task(id).filter(|task| task.stage == Stage::Waiting) else { return false };
        let has_had_its_turn = self.parked.get(id.serial).is_some_and(|parking| parking.has_run());
        let lacks_input = || self.blocked.loss(id).is_some() || self.inputs(task).any(|input| is_unmade(input.record));
        has_had_its_turn || (task.template.may_be_passed && lacks_input())
    }
}
