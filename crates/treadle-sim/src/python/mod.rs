//! Simulates users' Python programs, which make random calls on an `Owner` and report every result to the oracle.
//!
//! A thread looks at a pending operation only after it is woken, so a lost wake-up is a hang here, as it would be in
//! Python.
//!
//! - `script` is one thread, and chooses its next step.
//! - `calls`, `actors`, `groups` and `reads` are the steps: submissions and puts, actor operations, placement groups, and blocking calls.
//! - `task` is a worker's side of a task.
//! - `refs` and `value` stand in for Python's variables and pickles.

mod actors;
mod calls;
mod groups;
mod observing;
mod reads;
mod refs;
mod script;
mod task;
mod value;

use std::fmt::Arguments;

use treadle_core::Set;
use treadle_core::owner::{Owner, Permit};
use treadle_core::protocol::ids::{ObjectId, OperationId, RecordId};
use treadle_core::protocol::task::{Kind, Template};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::wire::Blob;

pub use self::actors::ACTOR_RESOURCE;
use self::script::{Role, Script};
use self::task::Instance;
pub use self::value::{Call, CallEnd, Value};
use crate::oracle::{Oracle, Waiter};
use crate::plan::Features;
use crate::rng::Rng;
use crate::trace::Trace;

/// Everything that a program can use during one turn.
pub struct Context<'a> {
    pub owner: &'a mut Owner,
    pub permit: &'a mut Permit,
    pub oracle: &'a mut Oracle,
    pub rng: &'a mut Rng,
    pub trace: &'a mut Trace,
    pub features: Features,
    pub now: Time,
    /// The current time on this machine's own clock.
    pub local: Time,
}

impl Context<'_> {
    fn note(&mut self, what: Arguments) {
        self.trace.note(self.now, format_args!("{:?} PY {what}", self.owner.id()));
    }
}

/// The threads of one Python process.
#[derive(Debug, Default)]
pub struct Interpreter {
    threads: Vec<Script>,
    instance: Option<Instance>,
    groups: groups::Groups,
    woken: Set<OperationId>,
    /// The settings of the environment that this worker has installed or has run a task in.
    environment: Option<Blob>,
    /// When the installation that the node has asked for will end.
    installing_until: Option<Time>,
    may_have_task: bool,
    told_to_wind_down: bool,
    told_to_exit: bool,
    left: bool,
}

impl Interpreter {
    pub fn driver(threads: u32, steps: u32, from: Time) -> Self {
        Self {
            threads: (0..threads).map(|_| Script::new(Role::Driver, steps, Some(from))).collect(),
            ..Self::default()
        }
    }

    pub fn run(&mut self, ctx: &mut Context) {
        if self.told_to_exit {
            return self.leave(ctx);
        }
        self.groups.remove_due(ctx);
        if std::mem::take(&mut self.told_to_wind_down) {
            if let Some(mut instance) = self.instance.take() {
                instance.kept.release_all(ctx);
            }
            return ctx.owner.wound_down();
        }
        if self.installing_until.take_if(|until| *until <= ctx.now).is_some() {
            ctx.owner.packages_installed(Ok(()));
        }
        self.take_tasks(ctx);
        for mut thread in std::mem::take(&mut self.threads) {
            thread.resume(ctx, &mut self.woken);
            self.groups.take_from(&mut thread.new_groups);
            match thread.role {
                Role::Task(_) if thread.is_idle() => {
                    thread.finish_task(ctx, &mut self.instance);
                    self.may_have_task = true;
                }
                Role::Driver if ctx.oracle.is_releasing_refs => thread.release_everything(ctx),
                _ => self.threads.push(thread),
            }
        }
        if let Some(instance) = self.instance.as_mut().filter(|_| ctx.oracle.is_releasing_refs) {
            instance.kept.release_all(ctx);
        }
    }

    fn take_tasks(&mut self, ctx: &mut Context) {
        for arrival in ctx.owner.take_arrivals() {
            ctx.owner.replace_arrival(&arrival, arrival.pieces.iter().map(|piece| piece.to_vec().into()).collect());
        }
        while self.wants_task() {
            match ctx.owner.next_task(ctx.local) {
                Some(assignment) => {
                    self.check_environment(&assignment.template);
                    self.threads.push(Script::for_task(ctx, assignment));
                }
                None => self.may_have_task = false,
            }
        }
    }

    fn check_environment(&mut self, template: &Template) {
        assert!(self.installing_until.is_none(), "a worker was sent a task while it was installing packages");
        if template.kind != Kind::Method {
            let settings = &template.environment.settings;
            assert!(self.environment.get_or_insert(settings.clone()) == settings, "a worker was sent two environments");
        }
    }

    pub fn install_packages(&mut self, settings: Blob, until: Time) {
        (self.environment, self.installing_until) = (Some(settings), Some(until));
    }

    fn wants_task(&self) -> bool {
        self.may_have_task && self.threads.len() < self.instance.as_ref().map_or(1, |instance| instance.concurrency)
    }

    fn leave(&mut self, ctx: &mut Context) {
        if !std::mem::replace(&mut self.left, true) {
            ctx.owner.leave();
        }
    }

    /// Returns the earliest time at which a thread can go on without being woken.
    pub fn next_due(&self) -> Option<Time> {
        self.threads
            .iter()
            .filter_map(Script::due)
            .chain(self.installing_until)
            .chain(self.groups.next_due().filter(|_| !self.told_to_exit))
            .chain(self.wants_task().then_some(Time(0)))
            .min()
    }

    pub fn wake(&mut self, operation: OperationId) {
        self.woken.insert(operation);
    }

    pub fn task_arrived(&mut self) {
        self.may_have_task = true;
    }

    pub fn interrupt(&mut self, task: RecordId) {
        self.threads.iter_mut().for_each(|thread| thread.interrupt(task));
    }

    pub fn wind_down(&mut self) {
        self.told_to_wind_down = true;
    }

    /// Stops every thread where it is. The refs that the threads and the actor held are never released.
    pub fn halt(&mut self) {
        *self = Self { groups: std::mem::take(&mut self.groups), ..Self::default() };
    }

    pub fn exit(&mut self) {
        self.told_to_exit = true;
    }

    /// Makes each thread `get` those of its objects for which `wanted` is true.
    pub fn reread(&mut self, wanted: impl Fn(ObjectId) -> bool) {
        self.threads.iter_mut().for_each(|thread| thread.reread(&wanted));
    }

    pub fn held_objects(&self) -> impl Iterator<Item = ObjectId> {
        self.threads.iter().flat_map(Script::held_objects)
    }

    pub fn has_left(&self) -> bool {
        self.left
    }

    pub fn is_idle(&self) -> bool {
        self.threads.iter().all(Script::is_idle)
    }

    /// Returns each running task, with each object for which it is waiting.
    pub fn awaited_by_tasks(&self) -> impl Iterator<Item = (RecordId, ObjectId)> {
        let blocked = self.threads.iter().filter_map(|thread| Some((thread.task()?, thread.waiter()?)));
        blocked.flat_map(|(task, waiter)| waiter.objects.iter().map(move |&object| (task, object)))
    }

    pub fn waiters(&self) -> impl Iterator<Item = &Waiter> {
        self.threads.iter().filter_map(Script::waiter)
    }
}
