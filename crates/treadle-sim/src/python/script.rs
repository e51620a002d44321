//! One simulated thread, which takes a fixed number of random steps. Any step may block.

use std::collections::VecDeque;

use treadle_core::Set;
use treadle_core::protocol::ids::{ObjectId, OperationId, RecordId};
use treadle_core::protocol::time::Time;

use super::Context;
use super::groups::Groups;
use super::reads::{Blocked, Request};
use super::refs::Refs;
use super::task::Running;
use super::value::Ref;
use crate::oracle::{Cancel, Waiter};

#[derive(Debug)]
pub enum Role {
    Driver,
    Task(Box<Running>),
}

/// Only a reducer that gets its column itself is given more refs than this.
pub(super) const MOST_DRAWN_REFS: usize = 3;

#[derive(Debug)]
pub struct Script {
    pub role: Role,
    pub(super) refs: Refs,
    /// The generators that the thread is reading.
    pub(super) streams: Vec<RecordId>,
    /// The next item of each generator whose `next` raised a transient error. The program has not seen these refs.
    pub(super) upcoming: Vec<ObjectId>,
    pub(super) blocked: Option<Blocked>,
    pub(super) asleep_until: Option<Time>,
    /// The refs that the current step has pickled into a value or a task's arguments.
    pub(super) passed_on: Vec<Ref>,
    pub(super) new_groups: Groups,
    steps_left: u32,
    to_reread: Vec<ObjectId>,
    /// The objects of a list that the task gets one at a time, before its other steps.
    pub(super) to_get_in_order: VecDeque<ObjectId>,
}

impl Script {
    pub fn new(role: Role, steps: u32, asleep_until: Option<Time>) -> Self {
        let (refs, streams, passed_on, to_reread) = Default::default();
        Self {
            role,
            refs,
            streams,
            upcoming: Vec::new(),
            blocked: None,
            asleep_until,
            passed_on,
            new_groups: Groups::default(),
            steps_left: steps,
            to_reread,
            to_get_in_order: VecDeque::new(),
        }
    }

    /// Lets the thread run until it blocks, sleeps or has taken a few steps.
    pub fn resume(&mut self, ctx: &mut Context, woken: &mut Set<OperationId>) {
        self.refs.check_still_ready(ctx);
        if self.running().is_some_and(|running| running.interrupted) {
            return self.unwind(ctx);
        }
        self.asleep_until.take_if(|until| *until <= ctx.now);
        self.look_again(ctx, woken);
        for _ in 0..ctx.rng.of([1, 1, 3, 20]) {
            if self.blocked.is_some() || self.asleep_until.is_some() || !self.advance(ctx) {
                break;
            }
            ctx.oracle.active_until(self.asleep_until.unwrap_or(ctx.now));
            ctx.oracle.stats.steps += 1;
        }
    }

    /// Takes the thread's next action, and returns false if it has none left.
    fn advance(&mut self, ctx: &mut Context) -> bool {
        if let Some(object) = self.to_get_in_order.pop_front() {
            self.ask(ctx, Request::Get { retry: None }, vec![object], None);
        } else if self.steps_left > 0 {
            self.steps_left -= 1;
            self.step(ctx);
            self.hand_over(ctx);
        } else if let Some(object) = self.to_reread.pop() {
            self.ask(ctx, Request::Get { retry: None }, vec![object], None);
        } else {
            return self.yield_next_item(ctx);
        }
        true
    }

    fn step(&mut self, ctx: &mut Context) {
        let (features, driver) = (ctx.features, matches!(self.role, Role::Driver));
        let may_submit = driver || features.nested_tasks && self.depth() < 3;
        let forwards_refs = features.forwards_refs && may_submit && !driver && self.steps_left == 0;
        match ctx.rng.within(0..24) {
            _ if forwards_refs => self.call_function(ctx),
            5..=11 if features.forwards_refs && driver && ctx.rng.one_in(2) => self.follow_a_borrowed_ref(ctx),
            2 | 3 | 23 if may_submit && features.groups => self.use_group(ctx),
            0..=3 if may_submit => self.call_function(ctx),
            4 if may_submit && self.depth() < 2 => self.shuffle(ctx),
            5 if may_submit && features.streams => self.start_stream(ctx),
            6 if may_submit && features.actors && !self.is_in_actor() => self.create_actor(ctx),
            7..=9 if !self.actors().is_empty() => self.call_methods(ctx),
            10 if features.actors && !self.is_in_actor() => self.kill_or_look_up_actor(ctx),
            11 if features.cancels => self.cancel(ctx),
            12 | 13 => self.put(ctx),
            14 | 15 if !self.streams.is_empty() => self.read_stream(ctx),
            16 => self.refs.release_if(ctx, |ctx, _| ctx.rng.one_in(3)),
            17 if driver => {
                let nap = ctx.rng.millis(1..if features.long_tasks { 40_000 } else { 3_000 });
                self.asleep_until = Some(ctx.now + nap);
            }
            20 if may_submit && features.fan_outs && self.depth() < 2 => self.fan_out(ctx),
            21 if ctx.rng.one_in(4) => {
                let request = ctx.rng.of([Request::Membership, Request::Reports]);
                self.ask(ctx, request, Vec::new(), None);
            }
            18 | 19 => self.wait_for_some(ctx),
            _ if self.objects(ctx).is_empty() && may_submit => self.call_function(ctx),
            _ => self.get_some(ctx),
        }
    }

    fn cancel(&mut self, ctx: &mut Context) {
        let Some(object) = ctx.rng.pick(&self.objects(ctx)) else { return };
        let how = Cancel { force: ctx.rng.one_in(3), recursive: ctx.rng.one_in(2) };
        if ctx.oracle.is_task(object.record) && ctx.owner.cancel(object.record, how.force, how.recursive).is_ok() {
            ctx.note(format_args!("cancels {:?} {how:?}", object.record));
            ctx.oracle.cancelled(object.record, how);
        }
    }

    /// Returns the refs that the thread may wait on or pass on. Code under an actor uses only the refs that cannot
    /// themselves be waiting for the actor, so that no program deadlocks by its own fault.
    pub(super) fn usable(&self, ctx: &Context) -> Vec<Ref> {
        let mut refs = self.refs.all();
        if self.is_in_actor() {
            let own = |object: ObjectId| self.running().is_some_and(|running| running.created.contains(&object.record));
            refs.retain(|held| matches!(*held, Ref::Object(object) if own(object) || ctx.oracle.is_settled(object)));
        }
        refs
    }

    pub(super) fn objects(&self, ctx: &Context) -> Vec<ObjectId> {
        self.usable(ctx).into_iter().filter_map(Ref::unless_actor).collect()
    }

    pub(super) fn actors(&self) -> Vec<RecordId> {
        let actor = |held| if let Ref::Actor(actor) = held { Some(actor) } else { None };
        self.refs.all().into_iter().filter_map(actor).filter(|_| !self.is_in_actor()).collect()
    }

    /// Stops the thread where it is, as an exception would.
    pub(super) fn unwind(&mut self, ctx: &mut Context) {
        if let Some(Blocked { request: Request::Name { claim: Some(actor) }, .. }) = self.stop_waiting(ctx) {
            ctx.oracle.named_handle_dropped(actor);
        }
        (self.steps_left, self.asleep_until) = (0, None);
        self.to_get_in_order.clear();
    }

    pub fn release_everything(&mut self, ctx: &mut Context) {
        self.refs.release_all(ctx);
        self.upcoming.drain(..).for_each(|item| ctx.owner.release(item.span()));
        for stream in self.streams.drain(..) {
            ctx.owner.close_stream(stream);
            ctx.owner.release(stream.span(0..1));
        }
    }

    pub fn reread(&mut self, wanted: impl Fn(ObjectId) -> bool) {
        self.to_reread = self.held_objects().filter(|&it| wanted(it)).collect();
    }

    pub fn held_objects(&self) -> impl Iterator<Item = ObjectId> + use<> {
        self.refs.all().into_iter().filter_map(Ref::unless_actor)
    }

    pub fn is_idle(&self) -> bool {
        let more_to_yield = self.running().is_some_and(Running::has_items_left);
        let resting = self.blocked.is_none() && self.asleep_until.is_none();
        resting
            && self.steps_left == 0
            && self.to_reread.is_empty()
            && self.to_get_in_order.is_empty()
            && !more_to_yield
    }

    pub fn due(&self) -> Option<Time> {
        match &self.blocked {
            Some(blocked) => blocked.timeout,
            None => self.asleep_until.or((!self.is_idle()).then_some(Time(0))),
        }
    }

    pub fn waiter(&self) -> Option<&Waiter> {
        self.blocked.as_ref().map(|blocked| &blocked.waiter)
    }

    pub fn task(&self) -> Option<RecordId> {
        self.running().map(|running| running.id)
    }

    pub(super) fn running(&self) -> Option<&Running> {
        if let Role::Task(running) = &self.role { Some(running) } else { None }
    }

    pub(super) fn running_mut(&mut self) -> Option<&mut Running> {
        if let Role::Task(running) = &mut self.role { Some(running) } else { None }
    }

    pub(super) fn depth(&self) -> u32 {
        self.running().map_or(0, |running| running.call.depth)
    }

    /// Whether an actor may be waiting for this thread, which is so if it runs a constructor, a method or a descendant
    /// of one.
    pub(super) fn is_in_actor(&self) -> bool {
        self.running().is_some_and(|running| running.call.under_actor)
    }
}
