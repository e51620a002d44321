//! Records each task's submission, attempts and dependencies, and checks that no task runs more often than it may.

use std::sync::Arc;

use treadle_core::Set;
use treadle_core::protocol::ids::{Attempt, AttemptId, NodeId, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::task::{Kind, Template};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::DEAD_BORROWER_GRACE;

use super::{End, HEALING_TIME, Oracle};
use crate::python::{Call, CallEnd};

#[derive(Debug)]
pub(super) struct Task {
    pub template: Arc<Template>,
    pub inputs: Vec<ObjectId>,
    /// The actor that is called, if the task is a method call.
    pub actor: Option<RecordId>,
    pub parent: Option<RecordId>,
    /// How many tasks were submitted before this one, by any process.
    pub submission_index: usize,
    pub submitted_at: Time,
    pub attempts: Vec<Dispatch>,
    /// One entry for each time that a worker has been given the task with its inputs.
    pub runs: Vec<Run>,
    /// Whether every attempt gives the same bytes. This is known only once a worker has received the task.
    pub is_pure: bool,
    /// Whether there are refs inside the task's arguments.
    pub has_refs: bool,
    /// Whether the task's exception may be retried. This is known only once a worker has received the task.
    pub is_flaky: bool,
    pub starts: u32,
    pub raises: u32,
    /// For each attempt whose code let a transient error escape, the object that the attempt had asked for.
    pub interrupted_by: Vec<ObjectId>,
    /// For each run of a stream that has reached its end or raised, its stamp and how many items it yielded.
    pub ends_of_stream: Vec<(u64, u32)>,
    /// The number and the digest of every item that any run has yielded.
    pub yielded: Set<(u32, u64)>,
    /// The stamp of the run whose items readers have been given.
    pub stamp_read: Option<u64>,
    pub cancel: Option<Cancel>,
    /// The task that the driver has submitted in this one's place.
    pub transferred_to: Option<RecordId>,
    /// Whether a failed rerun of the task has had what it started cancelled.
    pub are_leftovers_cancelled: bool,
}

/// An attempt that a worker has received.
#[derive(Debug)]
pub(super) struct Run {
    pub attempt: Attempt,
    pub worker: OwnerId,
    pub since: Time,
    pub has_started: bool,
    pub has_returned: bool,
    /// When the task's code ended. This is `None` if the code is still running, or if its worker died first.
    pub until: Option<Time>,
    /// If a transient error ended the run, when the task had asked for the object, and which object that was.
    pub interruption: Option<(Time, ObjectId)>,
    /// The object that the error named, which is the one that was asked for or something that it needed.
    pub missing: Option<ObjectId>,
}

impl Task {
    /// Whether two runs of a stream have yielded different bytes, or one has ended short of an item that another yielded.
    pub fn has_runs_that_differ(&self) -> bool {
        let numbers: Set<u32> = self.yielded.iter().map(|&(number, _)| number).collect();
        let is_short = |&(_, items): &(u64, u32)| numbers.contains(&(items + 1));
        numbers.len() < self.yielded.len() || self.ends_of_stream.iter().any(is_short)
    }
}

impl Run {
    /// Whether the run had begun by this time, and had not yet ended.
    pub fn was_open_at(&self, time: Time) -> bool {
        self.since <= time && self.until.is_none_or(|until| time < until)
    }
}

/// An attempt that an owner has sent to a node.
#[derive(Debug)]
pub(super) struct Dispatch {
    pub attempt: Attempt,
    pub node: NodeId,
    pub sent_at: Time,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Cancel {
    pub force: bool,
    pub recursive: bool,
}

impl Oracle {
    pub fn submitted(
        &mut self,
        id: RecordId,
        template: Arc<Template>,
        inputs: Vec<ObjectId>,
        actor: Option<RecordId>,
        parent: Option<RecordId>,
    ) {
        let submission_index = self.tasks.len();
        let task = Task {
            template,
            inputs,
            actor,
            parent,
            submission_index,
            submitted_at: self.now,
            attempts: Vec::new(),
            runs: Vec::new(),
            is_pure: false,
            has_refs: false,
            is_flaky: false,
            starts: 0,
            raises: 0,
            interrupted_by: Vec::new(),
            ends_of_stream: Vec::new(),
            yielded: Set::default(),
            stamp_read: None,
            cancel: None,
            transferred_to: None,
            are_leftovers_cancelled: false,
        };
        assert!(self.tasks.insert(id, task).is_none(), "an id was used twice: {id:?}");
        self.records.entry(id).or_default();
    }

    pub fn transferred(&mut self, old: RecordId, new: RecordId) {
        assert!(self.task_mut(old).transferred_to.replace(new).is_none(), "a task was transferred twice: {old:?}");
        let renamed = |id| self.tasks.get(&id).and_then(|task| task.transferred_to).unwrap_or(id);
        let Task { template, inputs, actor, starts, .. } = &self.tasks[&old];
        assert!(*starts == 0 || template.retries > 0, "a task that may not run twice was transferred: {old:?}");
        let inputs = inputs.iter().map(|&input| ObjectId { record: renamed(input.record), ..input }).collect();
        self.submitted(new, template.clone(), inputs, actor.map(renamed), None);
    }

    /// Records that an attempt was sent. A packet may be retransmitted, so the same attempt may be reported again.
    pub fn dispatched(&mut self, id: RecordId, attempt: Attempt, node: NodeId) {
        let sent_at = self.now;
        let attempts = &mut self.task_mut(id).attempts;
        if !attempts.iter().any(|earlier| earlier.attempt == attempt && earlier.node == node) {
            attempts.push(Dispatch { attempt, node, sent_at });
        }
    }

    /// An attempt that is queued on a stalled channel is in no frame, but cannot be taken back. That is the end of a task with no retry.
    /// This takes the owner's word, so it does not excuse a task that was given to a node which had already ended.
    pub fn given_to_node(&mut self, AttemptId { record, attempt }: AttemptId, node: NodeId) {
        if self.is_alive(node.into())
            && self.tasks.get(&record).is_some_and(|it| it.template.retries == 0 && it.template.kind == Kind::Function)
        {
            self.dispatched(record, attempt, node);
        }
    }

    /// Records that a worker has received an attempt, and returns the inputs that the worker should have been given.
    pub fn attempt_received(&mut self, id: RecordId, attempt: Attempt, worker: OwnerId, call: &Call) -> Vec<ObjectId> {
        assert!(
            !self.interrupted_unasked.contains(&worker),
            "a worker was used after an interrupt that nobody asked for: {worker:?}"
        );
        assert!(
            !self.tasks.get(&id).is_some_and(|task| task.template.is_stopped_by_a_kill())
                || !self.has_created_records(worker),
            "a task with a timeout was given to a worker that owns records: {id:?}"
        );
        let Some(task) = self.tasks.get_mut(&id) else { panic!("a task ran that nobody submitted: {id:?}") };
        assert!(task.transferred_to.is_none(), "a task ran after it had been transferred: {id:?}");
        task.runs.push(Run {
            attempt,
            worker,
            since: self.now,
            has_started: false,
            has_returned: false,
            until: None,
            interruption: None,
            missing: None,
        });
        if task.runs.len() == 1 {
            let uses_no_refs = call.refs.is_empty() || call.steps == 0;
            task.is_pure = call.deterministic && uses_no_refs && call.end == CallEnd::Return;
        }
        task.has_refs = !call.refs.is_empty();
        task.is_flaky = call.end == CallEnd::Flake;
        let inputs = task.inputs.clone();
        match task.template.kind {
            Kind::Function => {}
            Kind::Actor => self.instance_started(id, attempt, worker),
            Kind::Method => self.method_started(id, worker),
        }
        inputs
    }

    /// Records that the task's inputs passed their checksums, and that the user's code is starting.
    pub fn started(&mut self, id: RecordId, worker: OwnerId) {
        self.note_if_repeated(id);
        self.run_mut(id, worker).has_started = true;
        self.stats.tasks_started += 1;
        let task = self.task_mut(id);
        task.starts += 1;
        // Speculative attempts and reruns use up no retries, but only a function that has retries gets either.
        let free = if task.template.retries > 0 { task.interrupted_by.len() as u32 } else { 0 };
        let unlimited = task.template.kind == Kind::Function && task.template.retries > 0;
        assert!(
            unlimited || task.starts <= 1 + task.template.retries + free,
            "a task ran more often than it may: {id:?}"
        );
    }

    /// Whether the task has finished before. Its owner has pinned nothing for it since, so its refs may have been
    /// freed.
    pub fn is_rerun(&self, id: RecordId) -> bool {
        self.made.contains_key(&id.object(0))
    }

    /// Records that a program has got these refs from a source that did not keep their objects alive.
    pub fn possibly_dangling(&mut self, objects: impl IntoIterator<Item = ObjectId>) {
        self.possibly_dangling.extend(objects.into_iter().map(|object| object.record));
    }

    /// Whether the refs inside this value may be dangling. A small value can outlive its owner in a borrower's memory,
    /// but nothing then keeps the objects that it refers to alive.
    pub fn may_hold_dangling_refs(&self, object: ObjectId) -> bool {
        let has_released = |(at, end): (Time, End)| end != End::Fault || self.now - at >= DEAD_BORROWER_GRACE;
        self.is_possibly_dangling(object) || self.lives[&object.record.owner.into()].ended.is_some_and(has_released)
    }

    pub(super) fn is_possibly_dangling(&self, object: ObjectId) -> bool {
        self.possibly_dangling.contains(&object.record)
    }

    pub fn raised(&mut self, id: RecordId) {
        self.task_mut(id).raises += 1;
    }

    pub fn interrupted(&mut self, id: RecordId, worker: OwnerId, asked: Time, by: ObjectId, missing: ObjectId) {
        self.task_mut(id).interrupted_by.push(by);
        self.run_mut(id, worker).interruption = Some((asked, by));
        self.run_mut(id, worker).missing = Some(missing);
        self.changes.insert(asked);
    }

    /// The worker is about to raise an exception in the middle of this task's code.
    pub fn interrupting(&mut self, id: RecordId, worker: OwnerId) {
        if self.is_task(id) && self.cancels_of(id).next().is_none() {
            assert!(self.tasks[&id].template.kind == Kind::Function, "an actor's call was interrupted unasked: {id:?}");
            let has_no_owner = !self.is_alive(id.owner.into()) || self.job_has_ended(worker);
            assert!(has_no_owner, "a task was interrupted unasked, though its owner lives: {id:?}");
            self.interrupted_unasked.insert(worker);
        }
    }

    pub fn finished(&mut self, id: RecordId, worker: OwnerId, has_returned: bool) {
        let run = self.tasks[&id].runs.iter().rfind(|run| run.worker == worker);
        run.into_iter().for_each(|run| self.check_was_not_superseded(id, run));
        self.run_mut(id, worker).has_returned = has_returned;
        self.run_mut(id, worker).until = Some(self.now);
        if self.run_mut(id, worker).interruption.is_some() {
            self.call_interrupted(id, worker);
        }
    }

    pub fn stream_ended(&mut self, id: RecordId, stamp: u64, items: u32) {
        self.task_mut(id).ends_of_stream.push((stamp, items));
    }

    /// Records that a run has yielded an item with these bytes.
    pub fn yielded(&mut self, item: RecordId, digest: u64) {
        self.task_mut(item.task()).yielded.insert((item.item, digest));
    }

    /// Checks that all the items that readers are given come from one run. An item's stamp is its run's plus its number.
    pub(super) fn saw_item(&mut self, item: RecordId, stamp: u64) {
        let run = stamp.wrapping_sub(item.item.into());
        let agreed = *self.task_mut(item.task()).stamp_read.get_or_insert(run);
        assert!(agreed == run, "a stream mixes the items of two runs: {item:?}");
    }

    pub fn cancelled(&mut self, id: RecordId, how: Cancel) {
        let cancel = self.task_mut(id).cancel.get_or_insert_default();
        cancel.force |= how.force;
        cancel.recursive |= how.recursive;
    }

    pub fn note_if_replacement(&mut self, sent: RecordId, made: RecordId) {
        self.replaced.extend((sent != made).then_some((sent, made)));
    }

    pub fn leftovers_cancelled(&mut self, rerun: RecordId) {
        let id = self.replaced.get(&rerun).copied().unwrap_or(rerun);
        assert!(self.tasks[&id].starts > 1, "the children of a task's only run were cancelled unasked: {id:?}");
        self.task_mut(id).are_leftovers_cancelled = true;
    }

    pub fn is_task(&self, record: RecordId) -> bool {
        self.tasks.contains_key(&record)
    }

    pub fn came_before(&self, one: RecordId, other: RecordId) -> bool {
        self.tasks.get(&one.task()).is_some_and(|one| one.submission_index < self.tasks[&other].submission_index)
    }

    /// Returns every request to cancel this task, and every request to cancel the descendants of one of its ancestors.
    pub(super) fn cancels_of(&self, id: RecordId) -> impl Iterator<Item = Cancel> {
        let ancestors = std::iter::successors(self.tasks[&id].parent, |parent| self.tasks[parent].parent);
        let inherited = ancestors.filter_map(move |parent| {
            let Task { cancel, are_leftovers_cancelled, .. } = self.tasks[&parent];
            cancel.filter(|cancel| cancel.recursive).or(are_leftovers_cancelled.then(Cancel::default))
        });
        self.tasks[&id].cancel.into_iter().chain(inherited)
    }

    /// Whether killing this worker may be the way to stop a task. The kill can land just before its task starts or just
    /// after it ends. A timeout excuses only the loss of what the task with that timeout has created itself.
    pub fn may_be_killed_to_stop_a_task(&self, worker: OwnerId) -> bool {
        let runs = self.tasks.values().flat_map(|task| task.runs.iter().map(move |run| (task, run)));
        let latest =
            runs.filter(|(_, run)| run.worker == worker).max_by_key(|(_, run)| (run.since, run.until.is_none()));
        latest.is_some_and(|(task, _)| task.template.timeout.is_some())
    }

    /// Whether a forced cancel may have ended the object's owner, and the object was made since the cancelled task began.
    /// What the worker's earlier tasks had made must be handed over.
    pub(super) fn died_with_a_cancelled_task(&self, object: ObjectId) -> bool {
        let (owner, task) = (object.record.owner, self.tasks.get(&object.record.task()));
        let made_at = self.puts.get(&object).map(|put| put.at).or(task.map(|task| task.submitted_at));
        // A cancel can land just after its task has ended, and then takes what the next task has yet to save.
        let is_hit = |until: Time| {
            self.had_stopped_work(owner.into(), until + HEALING_TIME)
                && (made_at <= Some(until) || !self.was_saved(object.record, self.now))
        };
        let was_made_in = |run: &Run| run.worker == owner && Some(run.since) <= made_at && run.until.is_none_or(is_hit);
        let was_running = |task: &Task| task.runs.iter().any(was_made_in);
        !self.is_alive(owner.into())
            && self.tasks.iter().any(|(&id, task)| {
                was_running(task) && (self.lost_its_group(task) || self.cancels_of(id).any(|it| it.force))
            })
    }

    fn has_created_records(&self, worker: OwnerId) -> bool {
        self.records.keys().any(|record| record.owner == worker)
    }

    /// Returns the object and everything from which it was computed, including actors.
    pub(super) fn ancestry(&self, object: ObjectId) -> Vec<ObjectId> {
        self.ancestry_up_to(object, |_| false)
    }

    /// As `ancestry`, but does not look behind the objects that are `is_leaf`.
    pub(super) fn ancestry_up_to(&self, object: ObjectId, is_leaf: impl Fn(ObjectId) -> bool) -> Vec<ObjectId> {
        let (mut found, mut seen, mut next) = (vec![object], Set::default(), 0);
        while let Some(object) = found.get(next) {
            next += 1;
            if !is_leaf(*object)
                && let Some(task) =
                    self.tasks.get(&object.record.task()).filter(|task| seen.insert(task.submission_index))
            {
                found.extend(task.inputs.iter().copied().chain(task.actor.map(|actor| actor.object(0))));
            }
        }
        found
    }

    /// Returns the object's ancestry, and that of each call that must run first and each object that interrupted a
    /// task.
    pub(super) fn waited_for_by(&self, object: ObjectId) -> Vec<ObjectId> {
        let (mut found, mut next) = (self.ancestry(object), 0);
        while let Some(id) = found.get(next).map(|object| object.record.task()) {
            next += 1;
            let interrupted_by = self.tasks.get(&id).into_iter().flat_map(|task| task.interrupted_by.iter().copied());
            for other in self.earlier_calls(id).map(|call| call.object(0)).chain(interrupted_by) {
                if !found.contains(&other) {
                    found.extend(self.ancestry(other));
                }
            }
        }
        found
    }

    /// Returns the calls that must run before this one, because one caller's calls to one actor keep their order.
    pub(super) fn earlier_calls(&self, id: RecordId) -> impl Iterator<Item = RecordId> {
        let actor = self.tasks.get(&id).and_then(|task| task.actor);
        let calls =
            actor.into_iter().flat_map(|actor| self.tasks.iter().filter(move |(_, it)| it.actor == Some(actor)));
        calls.map(|(&other, _)| other).filter(move |other| other.owner == id.owner && other.serial < id.serial)
    }

    /// Returns every run of every task.
    pub(super) fn runs(&self) -> impl Iterator<Item = &Run> {
        self.tasks.values().flat_map(|task| &task.runs)
    }

    fn run_mut(&mut self, id: RecordId, worker: OwnerId) -> &mut Run {
        self.task_mut(id).runs.iter_mut().rfind(|run| run.worker == worker).expect("this worker has received the task")
    }

    fn task_mut(&mut self, id: RecordId) -> &mut Task {
        self.tasks.get_mut(&id).expect("the task was submitted")
    }
}
