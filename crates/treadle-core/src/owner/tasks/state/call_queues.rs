//! What this process knows of each actor that it calls, whoever created the actor, and the order of its calls to that actor.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;

use super::in_flight::InFlight;
use super::table::TaskTable;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::failure::{Failure, KILLED, Loss, lost};
use crate::protocol::ids::{Attempt, AttemptId, NodeId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ActorState, OwnerToNode, OwnerToOwner, RequestId};
use crate::protocol::task::Template;
use crate::protocol::time::Time;
use crate::protocol::timing::{LATE_ANSWERS_WITHIN, NEWS_AFTER_A_DEATH_WITHIN};
use crate::{BUDGET, Map, Set};

/// An async actor's calls may wait for each other, so this limit is far more than a round trip needs. Like the next, it is
/// for each concurrency group, because one group's calls may wait for a later call to another.
const MOST_CALLS_IN_FLIGHT: usize = 1 << 16;
/// A node keeps the arguments and the small inputs of queued calls in memory, for every caller of each of its actors. So
/// beyond this much an actor is sent only calls that could run.
const MOST_BYTES_IN_FLIGHT: usize = 2 << 20;

pub fn actor_died(actor: RecordId, reason: &str) -> Arc<Failure> {
    Arc::new(Failure::ActorDied { actor, reason: reason.to_owned(), cause: None })
}

#[derive(Debug, Default)]
pub struct CallQueues {
    by_actor: Map<RecordId, CallQueue>,
    /// The actors whose queues have changed in a way that may let a call be sent or failed.
    dirty: Set<RecordId>,
    /// Only the actors that have blocked calls are listed.
    blockers: Map<RecordId, Blocker>,
    /// No node has voided this round, or will do so because of a call that has been withdrawn. A queue that is new, or that
    /// has abandoned its calls, starts from this round.
    fresh_round: u32,
}

/// The transient loss that blocks calls to one actor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Blocker {
    /// The actor is out of reach, which blocks every call, whether or not it has been sent.
    Actor(Arc<Failure>),
    /// The call with this serial is blocked, and later calls must not pass it.
    Call(u64, Arc<Failure>),
}

/// What can be done with the calls to an actor just now.
#[derive(Debug)]
pub enum NextAction {
    Send(NodeId, Attempt),
    /// The instance has ended or cannot be reached, and the actor's owner has yet to say what follows.
    AwaitNews,
    AwaitStart,
    /// The actor is out of reach because of this transient loss.
    Block(Arc<Failure>),
    Fail(Arc<Failure>),
}

/// The calls that a node has dropped, so that they cannot overtake a call which must be sent again.
#[derive(Clone, Copy, Debug)]
pub struct DroppedCalls<'r> {
    /// The serial of the call after which they were sent, unless earlier calls have been dropped too.
    pub after: Option<u64>,
    /// The exceptions, which have started or are in another concurrency group.
    pub kept: &'r [AttemptId],
}

/// Calls are listed by their serials. A call that has finished may still be listed, and is skipped when its turn comes.
#[derive(Debug)]
pub struct CallQueue {
    actor_state: ActorState,
    /// An instance that is known to have ended, although the actor's owner has not said so yet.
    ended_epoch: Option<Attempt>,
    /// This process's latest request to kill the actor. Until it is answered, `actor_state` may name the killed instance.
    unanswered_kill: Option<RequestId>,
    /// The instance that the calls in flight were sent to.
    sent_to: Option<Attempt>,
    /// An instance that has ended, and whose node has said that it will report on every call.
    answering_epoch: Option<Attempt>,
    /// An instance whose node has been asked for that promise.
    asked_epoch: Option<Attempt>,
    /// An instance whose node has sent all the results that it had, and could not promise the rest.
    unanswering_epoch: Option<Attempt>,
    /// See [`ActorCall::round`].
    round: u32,
    /// While any call is unfinished, this process keeps a ref to the actor.
    unfinished: usize,
    in_flight: usize,
    groups: Map<u16, Group>,
    unsent: VecDeque<u64>,
    /// The calls that have left `unsent` while they wait for their inputs, so that later calls can pass them.
    set_aside: BTreeSet<u64>,
    /// In the order in which the calls were sent.
    sent: VecDeque<u64>,
    /// The calls that were cancelled without waiting for the node. Each keeps its place in `sent` until the node reports on
    /// it, because that report may say that the node has dropped every later call.
    withdrawn: Map<u64, Attempt>,
    /// The calls that came back without an answer, each with whether it may have run.
    in_doubt: Vec<(u64, bool)>,
    /// When the actor was found not to be where the calls in flight were sent.
    interrupted_at: Option<Time>,
}

/// This process's calls to one of an actor's concurrency groups.
#[derive(Debug, Default)]
struct Group {
    /// How many of the group's calls the actor runs at once.
    concurrency: u64,
    in_flight: usize,
    bytes_in_flight: usize,
    /// The calls that have left `unsent` while the group has no room, so that calls to other groups can pass them.
    held_back: BTreeSet<u64>,
}

impl Group {
    fn has_room(&self) -> bool {
        let could_run = (self.in_flight as u64) < self.concurrency;
        self.in_flight < MOST_CALLS_IN_FLIGHT && (could_run || self.bytes_in_flight < MOST_BYTES_IN_FLIGHT)
    }
}

impl CallQueues {
    pub fn has_dirty_queues(&self) -> bool {
        !self.dirty.is_empty()
    }

    pub fn mark_dirty(&mut self, actor: RecordId) {
        self.dirty.insert(actor);
    }

    pub fn mark_all_dirty(&mut self) {
        self.dirty.extend(self.by_actor.iter().filter(|(_, queue)| queue.unfinished > 0).map(|(id, _)| id));
    }

    pub fn take_dirty(&mut self) -> Set<RecordId> {
        mem::take(&mut self.dirty)
    }

    /// The nodes of the actors that have unfinished calls.
    pub fn hosts(&self) -> impl Iterator<Item = NodeId> {
        self.by_actor.values().filter(|queue| queue.unfinished > 0).filter_map(CallQueue::host)
    }

    pub fn host_of(&self, actor: RecordId) -> Option<NodeId> {
        self.by_actor.get(&actor)?.host()
    }

    /// The serials of the calls to an actor that is running, oldest first. Some of those calls may have finished.
    pub fn calls_to_running_actor(&self, actor: RecordId) -> impl Iterator<Item = u64> {
        let queue = self.by_actor.get(&actor).filter(|queue| queue.host().is_some());
        queue.into_iter().flat_map(|queue| queue.sent.iter().chain(queue.held_back()).chain(&queue.unsent)).copied()
    }

    pub fn unfinished_count(&self, actor: RecordId) -> usize {
        self.by_actor.get(&actor).map_or(0, |queue| queue.unfinished)
    }

    /// The actors that have unfinished calls, each with the number of those.
    pub fn unfinished_counts(&self) -> impl Iterator<Item = (RecordId, usize)> {
        self.by_actor.iter().map(|(&actor, queue)| (actor, queue.unfinished)).filter(|&(_, count)| count > 0)
    }

    pub fn with_unfinished_calls(&self, actor: RecordId) -> Option<&CallQueue> {
        self.by_actor.get(&actor).filter(|queue| queue.unfinished > 0)
    }

    pub fn queue(&mut self, actor: RecordId) -> &mut CallQueue {
        self.by_actor.get_mut(&actor).expect("an unfinished call keeps its actor's record")
    }

    fn dirty_queue(&mut self, actor: RecordId) -> &mut CallQueue {
        self.mark_dirty(actor);
        self.queue(actor)
    }

    /// Returns the actor's queue. For a new queue, the actor's owner is asked to report the actor's state from now on.
    pub fn subscribe(&mut self, ctx: &mut Context, objects: &mut Objects, actor: RecordId) -> &mut CallQueue {
        self.by_actor.entry(actor).or_insert_with(|| {
            ctx.send_to_owner(actor.owner, OwnerToOwner::SubscribeToActor(actor));
            objects.report_removal_of_handle(actor);
            CallQueue::new(self.fresh_round)
        })
    }

    pub fn get(&self, actor: RecordId) -> Option<&CallQueue> {
        self.by_actor.get(&actor)
    }

    pub fn forget(&mut self, actor: RecordId) {
        self.by_actor.remove(&actor);
    }

    /// An actor that is dead stays dead, whatever is said of it later.
    pub fn set_actor_state(&mut self, actor: RecordId, actor_state: ActorState) {
        if let Some(queue) = self.by_actor.get_mut(&actor).filter(|it| !matches!(it.actor_state, ActorState::Dead(_))) {
            queue.actor_state = actor_state;
            self.mark_dirty(actor);
        }
    }

    /// This process has asked for the actor to be killed, so its later calls must not reach the running instance.
    pub fn expect_death(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        actor: RecordId,
        restart: Option<RequestId>,
    ) {
        self.subscribe(ctx, objects, actor).unanswered_kill = restart;
        if restart.is_none() {
            self.set_actor_state(actor, ActorState::Dead(actor_died(actor, KILLED)));
        }
    }

    pub fn on_kill_heard(&mut self, actor: RecordId, request: RequestId) {
        if let Some(queue) = self.by_actor.get_mut(&actor).filter(|queue| queue.unanswered_kill == Some(request)) {
            queue.unanswered_kill = None;
            self.mark_dirty(actor);
        }
    }

    pub fn expect_answers_from(&mut self, actor: RecordId, epoch: Attempt, will_come: bool) {
        if let Some(queue) = self.by_actor.get_mut(&actor) {
            let latest = if will_come { &mut queue.answering_epoch } else { &mut queue.unanswering_epoch };
            *latest = (*latest).max(Some(epoch));
        }
    }

    /// The transient loss that blocks a call, apart from any loss of its own inputs. `is_ready` says whether those inputs
    /// would let the call be sent.
    pub fn loss_for(&self, actor: RecordId, serial: u64, is_ready: bool) -> Option<Arc<Failure>> {
        match self.blockers.get(&actor)? {
            Blocker::Actor(loss) => Some(loss.clone()),
            Blocker::Call(first, loss) => (is_ready && serial > *first).then(|| loss.clone()),
        }
    }

    /// If this is a change, every call to the actor is added to `to_advance`.
    pub fn set_blocker(&mut self, actor: RecordId, blocker: Option<Blocker>, to_advance: &mut VecDeque<u64>) {
        if self.blockers.get(&actor) == blocker.as_ref() {
            return;
        }
        match blocker {
            Some(blocker) => self.blockers.insert(actor, blocker),
            None => self.blockers.remove(&actor),
        };
        let queue @ CallQueue { sent, in_doubt, set_aside, unsent, .. } = &self.by_actor[&actor];
        to_advance.extend(sent.iter().chain(in_doubt.iter().map(|(serial, _)| serial)).chain(set_aside));
        to_advance.extend(queue.held_back().chain(unsent));
    }

    pub fn add_call(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        actor: RecordId,
        serial: u64,
        template: &Template,
    ) {
        let queue = self.subscribe(ctx, objects, actor);
        queue.groups.entry(template.concurrency_group).or_default().concurrency = template.concurrency;
        queue.unsent.push_back(serial);
        queue.unfinished += 1;
        if queue.unfinished == 1 {
            objects.add_refs(ctx, &[actor.span(0..1)]);
        }
    }

    pub fn on_call_finished(&mut self, ctx: &Context, objects: &mut Objects, actor: RecordId, serial: u64) {
        let queue = self.dirty_queue(actor);
        queue.set_aside.remove(&serial);
        queue.groups.values_mut().for_each(|group| _ = group.held_back.remove(&serial));
        queue.unfinished -= 1;
        if queue.unfinished == 0 {
            queue.interrupted_at = None;
            self.blockers.remove(&actor);
            objects.release(ctx, actor.span(0..1));
        }
    }

    pub fn on_inputs_ready(&mut self, actor: RecordId, serial: u64) {
        if self.dirty_queue(actor).set_aside.remove(&serial) {
            self.requeue(actor, serial);
        }
    }

    /// Puts a call back among the unsent calls, in the order of submission.
    pub fn requeue(&mut self, actor: RecordId, serial: u64) {
        let unsent = &mut self.dirty_queue(actor).unsent;
        unsent.insert(unsent.partition_point(|&queued| queued < serial), serial);
    }

    /// Returns every call that is set aside or held back to the unsent calls.
    pub fn requeue_calls_set_aside(&mut self, actor: RecordId) {
        let queue = self.queue(actor);
        let mut calls = mem::take(&mut queue.set_aside);
        queue.groups.values_mut().for_each(|group| calls.append(&mut group.held_back));
        calls.into_iter().rev().for_each(|serial| self.requeue(actor, serial));
    }

    /// `bytes` is what the attempt's node has to keep in memory for it.
    pub fn on_attempt_sent(&mut self, actor: RecordId, group: u16, bytes: usize) {
        let queue = self.queue(actor);
        queue.in_flight += 1;
        let group = queue.group(group);
        (group.in_flight, group.bytes_in_flight) = (group.in_flight + 1, group.bytes_in_flight + bytes);
    }

    pub fn on_attempt_removed(&mut self, actor: RecordId, group: u16, bytes: usize) {
        let queue = self.dirty_queue(actor);
        queue.in_flight -= 1;
        let group = queue.group(group);
        (group.in_flight, group.bytes_in_flight) = (group.in_flight - 1, group.bytes_in_flight - bytes);
    }

    /// The node says that the instance which this call was sent to has ended.
    pub fn on_instance_gone(&mut self, actor: RecordId, serial: u64, may_have_run: bool) {
        let queue = self.dirty_queue(actor);
        queue.ended_epoch = queue.ended_epoch.max(queue.sent_to);
        queue.add_call_in_doubt(serial, may_have_run);
    }

    pub fn withdraw(&mut self, actor: RecordId, call: AttemptId) {
        self.fresh_round += 1;
        self.queue(actor).withdrawn.insert(call.record.serial, call.attempt);
    }

    /// The node has reported on a call that is not in flight. Returns the call's actor, if the call was withdrawn.
    pub fn take_withdrawn(&mut self, call: AttemptId) -> Option<RecordId> {
        let serial = call.record.serial;
        let (&actor, queue) =
            self.by_actor.iter_mut().find(|(_, it)| it.withdrawn.get(&serial) == Some(&call.attempt))?;
        queue.withdrawn.remove(&serial);
        Some(actor)
    }

    /// Stops waiting for reports on the withdrawn calls. One of those reports may have said that the node has voided the
    /// round, so a fresh round begins.
    pub fn forget_withdrawn(&mut self, actor: RecordId) {
        let round = self.fresh_round;
        let queue = self.queue(actor);
        queue.withdrawn.clear();
        queue.round = round;
    }

    /// Begins a new round, and returns the calls that the node has dropped.
    pub fn void_round(&mut self, actor: RecordId, dropped: DroppedCalls, in_flight: &InFlight) -> VecDeque<u64> {
        self.fresh_round += 1;
        let queue = self.dirty_queue(actor);
        queue.round += 1;
        let position_of = |serial| queue.sent.iter().rposition(|&sent| sent == serial);
        let first =
            dropped.after.map_or(0, |serial| position_of(serial).expect("the call was in flight until now") + 1);
        let is_unanswered = |call: &&AttemptId| {
            in_flight.contains(**call) || queue.withdrawn.get(&call.record.serial) == Some(&call.attempt)
        };
        let kept: Set<u64> = dropped.kept.iter().filter(is_unanswered).map(|call| call.record.serial).collect();
        let (kept, dropped): (VecDeque<_>, _) = queue.sent.drain(first..).partition(|serial| kept.contains(serial));
        queue.sent.extend(kept);
        dropped.iter().for_each(|serial| _ = queue.withdrawn.remove(serial));
        dropped
    }

    pub fn check_invariants(&self, ctx: &Context, table: &TaskTable, in_flight: &InFlight) {
        let mut counts = Map::<RecordId, (usize, usize)>::default();
        for (id, actor) in table.iter().filter_map(|(id, task)| Some((id, task.target.actor()?))) {
            let (unfinished, sent) = counts.entry(actor).or_default();
            (*unfinished, *sent) = (*unfinished + 1, *sent + in_flight.of(id.serial).len());
        }
        for (actor, queue) in &self.by_actor {
            let expected = counts.remove(actor).unwrap_or_default();
            assert_eq!((queue.unfinished, queue.in_flight), expected, "the calls to {actor:?} are miscounted");
            assert!(queue.unsent.iter().is_sorted(), "the calls to {actor:?} are out of order");
            let mut passed = queue.set_aside.iter().chain(queue.held_back());
            assert!(passed.all(|&it| table.get(ctx.own_record(it)).is_some()), "a finished call waits");
        }
        assert!(counts.is_empty(), "a call has no queue");
    }
}

impl CallQueue {
    fn new(round: u32) -> Self {
        Self {
            actor_state: ActorState::Starting,
            ended_epoch: None,
            unanswered_kill: None,
            sent_to: None,
            answering_epoch: None,
            asked_epoch: None,
            unanswering_epoch: None,
            round,
            unfinished: 0,
            in_flight: 0,
            groups: Map::default(),
            unsent: VecDeque::new(),
            set_aside: BTreeSet::new(),
            sent: VecDeque::new(),
            withdrawn: Map::default(),
            in_doubt: Vec::new(),
            interrupted_at: None,
        }
    }

    pub fn actor_state(&self) -> &ActorState {
        &self.actor_state
    }

    fn host(&self) -> Option<NodeId> {
        if let ActorState::At { node, .. } = self.actor_state { Some(node) } else { None }
    }

    pub fn next_action(&self, ctx: &Context, actor: RecordId) -> NextAction {
        let block = |cause| NextAction::Block(lost(actor.object(0), cause));
        match (&self.actor_state, ctx.health(actor.owner)) {
            (ActorState::Dead(failure), _) => NextAction::Fail(failure.clone()),
            (_, Health::Dead) => NextAction::Fail(actor_died(actor, "the process that created it died")),
            (_, Health::GivenUp) => block(Loss::ActorOwnerSilent),
            (ActorState::Unavailable(loss), _) => NextAction::Block(loss.clone()),
            (ActorState::Starting, _) => NextAction::AwaitStart,
            (&ActorState::At { node, .. }, _) if ctx.health(node) >= Health::GivenUp => {
                let limit =
                    if ctx.health(node) == Health::Dead { NEWS_AFTER_A_DEATH_WITHIN } else { LATE_ANSWERS_WITHIN };
                let has_waited = self.interrupted_at.is_some_and(|at| ctx.now() - at >= limit);
                if has_waited { block(Loss::ActorSilent) } else { NextAction::AwaitNews }
            }
            (ActorState::At { .. }, _) if self.unanswered_kill.is_some() => NextAction::AwaitNews,
            (&ActorState::At { epoch, .. }, _) if self.ended_epoch >= Some(epoch) => NextAction::AwaitNews,
            (&ActorState::At { node, epoch }, _) => NextAction::Send(node, epoch),
        }
    }

    /// If calls are in flight to an instance that is no longer the one to call, returns whether they may yet be answered.
    pub fn may_old_instance_answer(
        &mut self,
        ctx: &mut Context,
        actor: RecordId,
        in_flight: &InFlight,
        action: &NextAction,
    ) -> Option<bool> {
        let is_unanswered = |serial: &u64| in_flight.has_any(*serial) || self.withdrawn.contains_key(serial);
        while self.sent.pop_front_if(|serial| !is_unanswered(serial)).is_some() {}
        if self.sent.len() > 2 * (self.in_flight + self.withdrawn.len()) + BUDGET {
            self.sent.retain(is_unanswered);
        }
        let is_undisturbed = match *action {
            NextAction::Send(_, epoch) => self.in_flight == 0 || self.sent_to == Some(epoch),
            NextAction::AwaitStart => self.in_flight == 0,
            NextAction::AwaitNews | NextAction::Block(_) | NextAction::Fail(_) => false,
        };
        if is_undisturbed {
            self.interrupted_at = None;
            return None;
        }
        let has_waited = ctx.now() - *self.interrupted_at.get_or_insert(ctx.now()) >= LATE_ANSWERS_WITHIN;
        let node = self.sent.iter().find_map(|&serial| Some(in_flight.of(serial).last()?.node))?;
        if matches!(action, NextAction::AwaitNews | NextAction::Block(_)) {
            return Some(ctx.health(node) < Health::Dead);
        }
        // No length of time shows that results are not on their way, but the answer to a question comes behind them.
        let will_answer = self.answering_epoch == self.sent_to;
        if let Some(epoch) = self.sent_to.filter(|_| has_waited && !will_answer)
            && self.asked_epoch.replace(epoch) != Some(epoch)
        {
            ctx.send_to_node(node, OwnerToNode::AskAboutCalls { actor, epoch });
        }
        Some((will_answer || self.unanswering_epoch != self.sent_to) && ctx.health(node) < Health::GivenUp)
    }

    pub fn take_sent(&mut self) -> VecDeque<u64> {
        mem::take(&mut self.sent)
    }

    pub fn add_call_in_doubt(&mut self, serial: u64, may_have_run: bool) {
        self.in_doubt.push((serial, may_have_run));
    }

    /// Returns the latest call first.
    pub fn take_calls_in_doubt(&mut self) -> Vec<(u64, bool)> {
        self.in_doubt.sort_unstable_by_key(|&call| Reverse(call));
        mem::take(&mut self.in_doubt)
    }

    pub fn first_unsent(&self) -> Option<u64> {
        self.unsent.front().copied()
    }

    /// Returns the first unsent call, after putting back in front of it an earlier call whose group has room again.
    pub fn next_to_send(&mut self) -> Option<u64> {
        let first_unsent = self.first_unsent().unwrap_or(u64::MAX);
        let with_room = self.groups.values_mut().filter(|group| group.has_room());
        let earlier = with_room.filter(|group| group.held_back.first().is_some_and(|&first| first < first_unsent));
        let earliest = earlier.min_by_key(|group| group.held_back.first().copied());
        earliest.and_then(|group| group.held_back.pop_first()).into_iter().for_each(|it| self.unsent.push_front(it));
        self.first_unsent()
    }

    fn group(&mut self, group: u16) -> &mut Group {
        self.groups.get_mut(&group).expect("a call has been added to the group")
    }

    fn held_back(&self) -> impl Iterator<Item = &u64> {
        self.groups.values().flat_map(|group| &group.held_back)
    }

    pub fn has_room_in_flight(&self, group: u16) -> bool {
        self.groups[&group].has_room()
    }

    pub fn hold_first_back(&mut self, group: u16) {
        let first = self.unsent.pop_front();
        self.group(group).held_back.extend(first);
    }

    pub fn skip_first(&mut self) {
        self.unsent.pop_front();
    }

    pub fn set_first_aside(&mut self) {
        self.set_aside.extend(self.unsent.pop_front());
    }

    /// Notes that the first unsent call is being sent to this instance, and returns the round that it belongs to.
    pub fn mark_first_sent(&mut self, epoch: Attempt) -> u32 {
        self.sent_to = Some(epoch);
        self.sent.extend(self.unsent.pop_front());
        self.round
    }
}
