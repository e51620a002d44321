//! Tells an owner when its tasks are waiting on this node, and tells it again when there is room.
//!
//! Every `ResourcesBusy` is eventually followed by a `ResourcesAvailable`, once the resources are free or can be freed.
//! What to do with either signal is left to the owner.

use std::collections::VecDeque;
use std::time::Duration;

use super::tasks::{Task, TaskState, TaskTable};
use crate::Map;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::resources::Resources;
use crate::protocol::time::Time;
use crate::protocol::timing::{CHECK_MORE_BUSY_OWNERS_AFTER, SIGNAL_BUSY_AFTER};

const CHECKS_AT_ONCE: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Backpressure {
    /// Tasks whose owners must be told if the tasks are still queued at that time, in about the order of those times.
    waits: VecDeque<(Time, AttemptId)>,
    /// When each owner was told that this node is busy, for each set of resources that has not come free since.
    signalled_busy: Map<(OwnerId, Resources), Time>,
    /// The keys of `signalled_busy`, in the order in which they will be checked.
    check_order: VecDeque<(OwnerId, Resources)>,
    unchecked: usize,
    next_check_at: Option<Time>,
}

impl Backpressure {
    pub fn time_wait_of(&mut self, now: Time, attempt_id: AttemptId) {
        self.look_again_at(now + SIGNAL_BUSY_AFTER, attempt_id);
    }

    pub fn look_again_at(&mut self, time: Time, attempt_id: AttemptId) {
        self.waits.push_back((time, attempt_id));
    }

    pub fn due_at(&self) -> Option<Time> {
        self.waits.front().map(|&(at, _)| at).into_iter().chain(self.next_check_at).min()
    }

    /// Returns a task whose wait has run out. It also discards the waits at the front whose tasks have left the queue,
    /// so that those cause no wake-up.
    pub fn next_overdue<'t>(&mut self, now: Time, tasks: &'t TaskTable) -> Option<(AttemptId, &'t Task)> {
        loop {
            let &(at, attempt_id) = self.waits.front()?;
            let queued = tasks.get(attempt_id).filter(|task| task.state == TaskState::Queued);
            if queued.is_some() && at > now {
                return None;
            }
            self.waits.pop_front();
            if let Some(task) = queued {
                return Some((attempt_id, task));
            }
        }
    }

    pub fn signal_busy(
        &mut self,
        ctx: &mut Context,
        owner: OwnerId,
        resources: &Resources,
        unless_signalled_within: Duration,
    ) {
        let key = (owner, resources.clone());
        if self.signalled_busy.get(&key).is_none_or(|&at| ctx.now() - at >= unless_signalled_within) {
            if self.signalled_busy.insert(key.clone(), ctx.now()).is_none() {
                self.check_order.push_back(key);
            }
            ctx.send_to_owner(owner, NodeToOwner::ResourcesBusy(resources.clone()));
        }
    }

    /// Lets the owner be signalled again at once, because it has recalled all the tasks that the last signal was about.
    pub fn allow_next_signal(&mut self, owner: OwnerId, resources: &Resources) {
        self.signalled_busy.get_mut(&(owner, resources.clone())).into_iter().for_each(|at| *at = Time(0));
    }

    /// Something has changed that may have freed any of the resources that were signalled as busy.
    pub fn check_all_again(&mut self) {
        self.unchecked = self.check_order.len();
    }

    pub fn is_check_due(&self, now: Time) -> bool {
        self.next_check_at.is_some_and(|at| at <= now)
    }

    /// Takes back the signals about these resources, and returns whether there were any.
    pub fn withdraw_signals(&mut self, ctx: &mut Context, is_selected: impl Fn(OwnerId, &Resources) -> bool) -> bool {
        let count = self.signalled_busy.len();
        for ((owner, resources), _) in self.signalled_busy.extract_if(|key, _| is_selected(key.0, &key.1)) {
            ctx.send_to_owner(owner, NodeToOwner::ResourcesAvailable(resources));
        }
        self.check_order.retain(|key| self.signalled_busy.contains_key(key));
        self.unchecked = self.unchecked.min(self.check_order.len());
        self.signalled_busy.len() < count
    }

    /// Checks some of the busy resources, and leaves the rest for a moment later.
    pub fn signal_available(&mut self, ctx: &mut Context, has_room: impl Fn(&Context, OwnerId, &Resources) -> bool) {
        for _ in 0..self.unchecked.min(CHECKS_AT_ONCE) {
            let key = self.check_order.pop_front().expect("no more are unchecked than there are");
            self.unchecked -= 1;
            if has_room(ctx, key.0, &key.1) {
                self.signalled_busy.remove(&key);
                ctx.send_to_owner(key.0, NodeToOwner::ResourcesAvailable(key.1));
            } else {
                self.check_order.push_back(key);
            }
        }
        self.next_check_at = (self.unchecked > 0).then(|| ctx.now() + CHECK_MORE_BUSY_OWNERS_AFTER);
    }
}
