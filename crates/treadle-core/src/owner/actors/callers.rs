//! What this process knows of each actor that it calls, its own or another's, and where its calls to it stand.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;

use super::lives::died;
use crate::owner::Owner;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, RecordId};
use crate::protocol::message::{ActorState, OwnerToOwner};
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Callers {
    all: Map<RecordId, Caller>,
    stirred: Set<RecordId>,
    /// Only for the actors that have blocked calls.
    obstacles: Map<RecordId, Obstacle>,
    /// No node has voided this round, or will do so on account of a call that has been withdrawn. A caller that is new,
    /// or that has written off its calls, starts from here.
    fresh_round: u32,
}

/// The transient loss that blocks calls to one actor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Obstacle {
    /// The actor is out of reach, which blocks every call, sent or not.
    Actor(Arc<Failure>),
    /// This call is blocked, and later ones must not pass it.
    Call(u64, Arc<Failure>),
}

#[derive(Debug)]
pub(crate) struct Caller {
    pub actor_state: ActorState,
    /// An instance that we know has ended, though its owner has not said so yet.
    pub ended_epoch: Option<Attempt>,
    /// The instance that the calls that are out were sent to.
    pub sent_to: Option<Attempt>,
    /// See [`ActorCall::round`](crate::protocol::message::Call::round).
    pub round: u32,
    /// While there are any, we hold the actor.
    unfinished: usize,
    /// Serials, as are the rest. Those that have finished are skipped.
    pub queue: VecDeque<u64>,
    /// Out of the queue while they wait for their inputs, so that later calls can pass.
    pub aside: BTreeSet<u64>,
    /// In the order sent.
    pub sent: VecDeque<u64>,
    /// Calls that we have cancelled without waiting for the node. They keep their place in `sent` until it reports on
    /// them, because it may say that it has dropped every call after one of them.
    pub withdrawn: Map<u64, Attempt>,
    pub out: usize,
    /// Came back unanswered, and whether each may have run.
    pub limbo: Vec<(u64, bool)>,
    /// Since when the calls that are out have been waited for, the actor not being where they were sent.
    pub interrupted_at: Option<Time>,
}

impl Callers {
    pub fn has_work(&self) -> bool {
        !self.stirred.is_empty()
    }

    pub fn stir(&mut self, actor: RecordId) {
        self.stirred.insert(actor);
    }

    pub fn stir_all(&mut self) {
        self.stirred.extend(self.all.iter().filter(|(_, caller)| caller.unfinished > 0).map(|(id, _)| id));
    }

    pub fn hosts(&self) -> impl Iterator<Item = NodeId> {
        self.all.values().filter(|caller| caller.unfinished > 0).filter_map(Caller::host)
    }

    pub fn host_of(&self, actor: RecordId) -> Option<NodeId> {
        self.all.get(&actor)?.host()
    }

    /// Our calls to an actor that is running, oldest first. Some may have finished.
    pub fn calls_to_living(&self, actor: RecordId) -> impl Iterator<Item = u64> {
        let caller = self.all.get(&actor).filter(|caller| caller.host().is_some());
        caller.into_iter().flat_map(|caller| caller.sent.iter().chain(&caller.queue)).copied()
    }

    /// The transient loss that blocks this call, apart from any of its own inputs. `is_ready` if it could be sent.
    pub fn loss_for(&self, actor: RecordId, serial: u64, is_ready: bool) -> Option<Arc<Failure>> {
        match self.obstacles.get(&actor)? {
            Obstacle::Actor(loss) => Some(loss.clone()),
            Obstacle::Call(first, loss) => (is_ready && serial > *first).then(|| loss.clone()),
        }
    }

    /// Returns the calls to review: all of them if this is a change, and otherwise none.
    pub(super) fn set_obstacle(&mut self, actor: RecordId, obstacle: Option<Obstacle>) -> Vec<u64> {
        if self.obstacles.get(&actor) == obstacle.as_ref() {
            return Vec::new();
        }
        match obstacle {
            Some(obstacle) => self.obstacles.insert(actor, obstacle),
            None => self.obstacles.remove(&actor),
        };
        let Caller { sent, limbo, aside, queue, .. } = &self.all[&actor];
        sent.iter().chain(limbo.iter().map(|(serial, _)| serial)).chain(aside).chain(queue).copied().collect()
    }

    pub fn forget(&mut self, actor: RecordId) {
        if !self.all.is_empty() {
            self.all.remove(&actor);
        }
    }

    pub fn update(&mut self, actor: RecordId, actor_state: ActorState) {
        if let Some(caller) = self.all.get_mut(&actor).filter(|it| !matches!(it.actor_state, ActorState::Dead(_))) {
            caller.actor_state = actor_state;
            self.stir(actor);
        }
    }

    pub fn get_mut(&mut self, actor: RecordId) -> &mut Caller {
        self.all.get_mut(&actor).expect("an unfinished call holds its actor")
    }

    /// For a change that may let more be sent.
    fn stirred_mut(&mut self, actor: RecordId) -> &mut Caller {
        self.stir(actor);
        self.get_mut(actor)
    }

    pub fn take_stirred(&mut self) -> Set<RecordId> {
        mem::take(&mut self.stirred)
    }

    pub fn with_unfinished_calls(&self, actor: RecordId) -> Option<&Caller> {
        self.all.get(&actor).filter(|caller| caller.unfinished > 0)
    }

    pub fn landed(&mut self, actor: RecordId) {
        self.stirred_mut(actor).out -= 1;
    }

    pub fn withdraw(&mut self, actor: RecordId, call: AttemptId) {
        self.fresh_round += 1;
        self.get_mut(actor).withdrawn.insert(call.record.serial, call.attempt);
    }

    /// Stops waiting for reports on the withdrawn calls. One of those may have said that the node has voided the round.
    pub fn write_off_withdrawn(&mut self, actor: RecordId) {
        let round = self.fresh_round;
        let caller = self.get_mut(actor);
        caller.withdrawn.clear();
        caller.round = round;
    }

    /// The node has reported on a call that is not out. Returns its actor, if it was withdrawn.
    pub fn take_withdrawn(&mut self, call: AttemptId) -> Option<RecordId> {
        let serial = call.record.serial;
        let (&actor, caller) = self.all.iter_mut().find(|(_, it)| it.withdrawn.get(&serial) == Some(&call.attempt))?;
        caller.withdrawn.remove(&serial);
        Some(actor)
    }

    pub fn inputs_came(&mut self, actor: RecordId, serial: u64) {
        if self.stirred_mut(actor).aside.remove(&serial) {
            self.requeue(actor, serial);
        }
    }

    pub fn requeue(&mut self, actor: RecordId, serial: u64) {
        let queue = &mut self.stirred_mut(actor).queue;
        queue.insert(queue.partition_point(|&queued| queued < serial), serial);
    }
}

impl Caller {
    fn host(&self) -> Option<NodeId> {
        if let ActorState::At { node, .. } = self.actor_state { Some(node) } else { None }
    }
}

impl Owner {
    pub(super) fn follow_actor(&mut self, actor: RecordId) -> &mut Caller {
        if !self.callers.all.contains_key(&actor) {
            self.tell_owner(actor.owner, OwnerToOwner::SubscribeToActor(actor));
        }
        self.callers.all.entry(actor).or_insert_with(|| Caller {
            actor_state: ActorState::Starting,
            ended_epoch: None,
            sent_to: None,
            round: self.callers.fresh_round,
            unfinished: 0,
            queue: VecDeque::new(),
            aside: BTreeSet::new(),
            sent: VecDeque::new(),
            withdrawn: Map::default(),
            out: 0,
            limbo: Vec::new(),
            interrupted_at: None,
        })
    }

    pub(crate) fn queue_call(&mut self, actor: RecordId, serial: u64) {
        let caller = self.follow_actor(actor);
        caller.queue.push_back(serial);
        caller.unfinished += 1;
        if caller.unfinished == 1 {
            self.hold(&[actor.span(0..1)]);
        }
    }

    pub(crate) fn end_call(&mut self, actor: RecordId, serial: u64) {
        let caller = self.callers.stirred_mut(actor);
        caller.aside.remove(&serial);
        caller.unfinished -= 1;
        if caller.unfinished == 0 {
            caller.interrupted_at = None;
            self.callers.obstacles.remove(&actor);
            self.release(actor.span(0..1));
        }
    }

    /// We have asked for the actor to be killed, so our later calls must not reach the instance that is running.
    pub(super) fn expect_death(&mut self, actor: RecordId, restart: bool) {
        let caller = self.follow_actor(actor);
        match caller.actor_state {
            ActorState::At { epoch, .. } if restart => caller.ended_epoch = Some(epoch),
            _ if restart => {}
            _ => self.callers.update(actor, ActorState::Dead(died(actor, "it was killed by `kill`"))),
        }
    }

    pub(crate) fn on_actor_gone(&mut self, actor: RecordId, serial: u64, may_have_run: bool) {
        let caller = self.callers.stirred_mut(actor);
        caller.ended_epoch = caller.ended_epoch.max(caller.sent_to);
        caller.limbo.push((serial, may_have_run));
    }

    /// The node has dropped every call that was sent after this one, unrun.
    pub(crate) fn take_back_calls_after(&mut self, actor: RecordId, serial: u64) {
        self.callers.fresh_round += 1;
        let caller = self.callers.stirred_mut(actor);
        caller.round += 1;
        let position = caller.sent.iter().rposition(|&sent| sent == serial).expect("it was out until now");
        for later in caller.sent.split_off(position + 1).into_iter().rev() {
            self.callers.get_mut(actor).withdrawn.remove(&later);
            if let Some(attempt_id) = self.oldest_attempt_out(later) {
                self.land(attempt_id, None);
                self.try_again(attempt_id.record);
            }
        }
    }
}
