//! This process's calls to one actor, its own or another's: sent in order, straight to the actor's node.
//!
//! A call that may have run is never sent again, unless its options allow it. While the actor is not where we thought,
//! nothing more is sent until every call that is out has come back or been written off, so order survives a restart.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::Owner;
use super::actors::died;
use super::task::Stage;
use crate::failure::Failure;
use crate::ids::{Attempt, NodeId, RecordId, Version};
use crate::member::Health;
use crate::message::{Call, OwnerToOwner, Whereabouts};
use crate::time::Time;
use crate::{BUDGET, Map, Set};

/// An async actor's calls may wait for each other, so this is far more than a round trip needs.
const MOST_OUT: usize = 1 << 16;
/// How long answers, or news from the actor's owner, are waited for once the actor is not where it was.
const STRAGGLERS_TAKE: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(super) struct Callers {
    all: Map<RecordId, Caller>,
    stirred: Set<RecordId>,
    /// Shared, so that a caller that is dropped and made again does not go back to a round that has been voided.
    round: u32,
}

#[derive(Debug)]
struct Caller {
    whereabouts: Whereabouts,
    /// An instance that we know has ended, though its owner has not said so yet.
    ended_epoch: Option<Attempt>,
    /// The instance that the calls that are out were sent to.
    sent_to: Option<Attempt>,
    round: u32,
    /// While there are any, we hold the actor.
    unfinished: usize,
    /// Serials, as are the rest. Those that have finished are skipped.
    queue: VecDeque<u64>,
    /// In the order sent.
    sent: VecDeque<u64>,
    out: usize,
    /// Came back unanswered, and whether each may have run.
    limbo: Vec<(u64, bool)>,
    interrupted_at: Option<Time>,
}

enum Outlook {
    Send(NodeId, Attempt),
    /// It has ended or cannot be reached, and its owner has yet to say what follows.
    AwaitNews,
    AwaitStart,
    Fail(Arc<Failure>),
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

    pub fn forget(&mut self, actor: RecordId) {
        if !self.all.is_empty() {
            self.all.remove(&actor);
        }
    }

    pub fn update(&mut self, actor: RecordId, whereabouts: Whereabouts) {
        if let Some(caller) = self.all.get_mut(&actor).filter(|it| !matches!(it.whereabouts, Whereabouts::Dead(_))) {
            caller.whereabouts = whereabouts;
            self.stir(actor);
        }
    }

    fn caller(&mut self, actor: RecordId) -> &mut Caller {
        self.stirred.insert(actor);
        self.all.get_mut(&actor).expect("an unfinished call holds its actor")
    }

    pub fn landed(&mut self, actor: RecordId) {
        self.caller(actor).out -= 1;
    }

    pub fn requeue(&mut self, actor: RecordId, serial: u64) {
        let queue = &mut self.caller(actor).queue;
        queue.insert(queue.partition_point(|&queued| queued < serial), serial);
    }
}

impl Caller {
    fn host(&self) -> Option<NodeId> {
        if let Whereabouts::At { node, .. } = self.whereabouts { Some(node) } else { None }
    }
}

fn unavailable(actor: RecordId, reason: &str) -> Arc<Failure> {
    Arc::new(Failure::ActorUnavailable { actor, reason: reason.to_owned() })
}

impl Owner {
    fn follow_actor(&mut self, actor: RecordId) -> &mut Caller {
        if !self.callers.all.contains_key(&actor) {
            self.tell_owner(actor.owner, OwnerToOwner::FollowActor(actor));
        }
        self.callers.all.entry(actor).or_insert_with(|| Caller {
            whereabouts: Whereabouts::Starting,
            ended_epoch: None,
            sent_to: None,
            round: self.callers.round,
            unfinished: 0,
            queue: VecDeque::new(),
            sent: VecDeque::new(),
            out: 0,
            limbo: Vec::new(),
            interrupted_at: None,
        })
    }

    pub(super) fn queue_call(&mut self, actor: RecordId, serial: u64) {
        let caller = self.follow_actor(actor);
        caller.queue.push_back(serial);
        caller.unfinished += 1;
        if caller.unfinished == 1 {
            self.hold(&[actor.span(0..1)]);
        }
    }

    pub(super) fn end_call(&mut self, actor: RecordId) {
        let caller = self.callers.caller(actor);
        caller.unfinished -= 1;
        if caller.unfinished == 0 {
            caller.interrupted_at = None;
            self.release(actor.span(0..1));
        }
    }

    /// We have asked for the actor to be killed, so our later calls must not reach the instance that is running.
    pub(super) fn expect_death(&mut self, actor: RecordId, restart: bool) {
        let caller = self.follow_actor(actor);
        match caller.whereabouts {
            Whereabouts::At { epoch, .. } if restart => caller.ended_epoch = Some(epoch),
            _ if restart => {}
            _ => self.callers.update(actor, Whereabouts::Dead(died(actor, "it was killed by `kill`"))),
        }
    }

    pub(super) fn on_actor_gone(&mut self, actor: RecordId, serial: u64, may_have_run: bool) {
        let caller = self.callers.caller(actor);
        caller.ended_epoch = caller.ended_epoch.max(caller.sent_to);
        caller.limbo.push((serial, may_have_run));
    }

    /// The node has dropped every call that was sent after this one, unrun.
    pub(super) fn take_back_calls_after(&mut self, actor: RecordId, serial: u64) {
        self.callers.round += 1;
        let round = self.callers.round;
        let caller = self.callers.caller(actor);
        caller.round = round;
        let position = caller.sent.iter().rposition(|&sent| sent == serial).expect("it was out until now");
        for later in caller.sent.split_off(position + 1).into_iter().rev() {
            if let Some(version) = self.attempt_out(later) {
                self.land(version);
                self.try_again(version.record);
            }
        }
    }

    fn attempt_out(&self, serial: u64) -> Option<Version> {
        Some(Version { record: self.own_record(serial), attempt: self.launches.flights.get(&serial)?[0].attempt })
    }

    fn outlook(&self, actor: RecordId, caller: &Caller) -> Outlook {
        match (&caller.whereabouts, self.health(actor.owner)) {
            (Whereabouts::Dead(failure), _) => Outlook::Fail(failure.clone()),
            (_, Health::Dead) => Outlook::Fail(died(actor, "the process that created it died")),
            (_, Health::GivenUp) => Outlook::Fail(unavailable(actor, "the process that created it does not answer")),
            (Whereabouts::Unavailable, _) => Outlook::Fail(unavailable(actor, "its node does not answer")),
            (Whereabouts::Starting, _) => Outlook::AwaitStart,
            (&Whereabouts::At { node, .. }, _) if self.health(node) >= Health::GivenUp => {
                let waited = caller.interrupted_at.is_some_and(|at| self.now - at >= STRAGGLERS_TAKE);
                if waited { Outlook::Fail(unavailable(actor, "its node does not answer")) } else { Outlook::AwaitNews }
            }
            (&Whereabouts::At { epoch, .. }, _) if caller.ended_epoch >= Some(epoch) => Outlook::AwaitNews,
            (&Whereabouts::At { node, epoch }, _) => Outlook::Send(node, epoch),
        }
    }

    pub(super) fn send_calls(&mut self) {
        for actor in mem::take(&mut self.callers.stirred) {
            let Some(caller) = self.callers.all.get(&actor).filter(|caller| caller.unfinished > 0) else { continue };
            let outlook = self.outlook(actor, caller);
            // Failing the last call lets go of the actor, which may be the end of the caller.
            self.hold(&[actor.span(0..1)]);
            if self.await_stragglers(actor, &outlook) {
                self.empty_limbo(actor, &outlook);
                self.work_off_queue(actor, &outlook);
            }
            self.release(actor.span(0..1));
        }
    }

    fn quiet_caller(&mut self, actor: RecordId) -> &mut Caller {
        self.callers.all.get_mut(&actor).expect("we hold the actor")
    }

    /// Returns whether nothing is out to an instance that is no longer the one to call.
    fn await_stragglers(&mut self, actor: RecordId, outlook: &Outlook) -> bool {
        let Owner { callers, launches, now, .. } = self;
        let caller = callers.all.get_mut(&actor).expect("we hold the actor");
        while caller.sent.pop_front_if(|serial| !launches.has_attempts(*serial)).is_some() {}
        if caller.sent.len() > 2 * caller.out + BUDGET {
            caller.sent.retain(|&serial| launches.has_attempts(serial));
        }
        if matches!(*outlook, Outlook::Send(_, epoch) if caller.out == 0 || caller.sent_to == Some(epoch)) {
            caller.interrupted_at = None;
            return true;
        }
        if caller.out == 0 && matches!(outlook, Outlook::AwaitStart) {
            caller.interrupted_at = None;
            return true;
        }
        let waited = *now - *caller.interrupted_at.get_or_insert(*now) >= STRAGGLERS_TAKE;
        let Some(node) = caller.sent.front().and_then(|&serial| launches.node_of(serial)) else { return true };
        let awaiting_news = matches!(outlook, Outlook::AwaitNews);
        if (!waited || awaiting_news) && self.health(node) < Health::GivenUp {
            return false;
        }
        for serial in mem::take(&mut self.quiet_caller(actor).sent) {
            if let Some(version) = self.attempt_out(serial) {
                self.abandon(version);
                self.quiet_caller(actor).limbo.push((serial, true));
            }
        }
        true
    }

    fn empty_limbo(&mut self, actor: RecordId, outlook: &Outlook) {
        if matches!(outlook, Outlook::AwaitNews) {
            return;
        }
        let mut limbo = mem::take(&mut self.quiet_caller(actor).limbo);
        limbo.sort_unstable();
        for (serial, may_have_run) in limbo.into_iter().rev() {
            let id = self.own_record(serial);
            match outlook {
                _ if self.task(id).is_none() => {}
                Outlook::Fail(failure) => self.fail(id, failure.clone()),
                _ if !may_have_run || self.task_mut(id).take_retry() => self.try_again(id),
                _ => self.fail(id, unavailable(actor, "it was interrupted with this call outstanding")),
            }
        }
    }

    fn work_off_queue(&mut self, actor: RecordId, outlook: &Outlook) {
        for _ in 0..BUDGET {
            let caller = self.quiet_caller(actor);
            let (Some(&serial), round, has_room) = (caller.queue.front(), caller.round, caller.out < MOST_OUT) else {
                return;
            };
            let id = self.own_record(serial);
            match *outlook {
                _ if self.task(id).is_none() => {}
                Outlook::Fail(ref failure) => self.fail(id, failure.clone()),
                Outlook::Send(node, epoch) if has_room && self.may_launch(id) => {
                    self.send_attempt(id, node, None, false, Some(Call { actor, epoch, round }));
                    let caller = self.quiet_caller(actor);
                    (caller.sent_to, caller.out) = (Some(epoch), caller.out + 1);
                    caller.sent.push_back(serial);
                    debug_assert_eq!(self.task_mut(id).stage, Stage::Placed);
                }
                _ => return,
            }
            self.quiet_caller(actor).queue.pop_front();
        }
        self.callers.stir(actor);
    }
}
