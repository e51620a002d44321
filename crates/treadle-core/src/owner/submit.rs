//! A task's life at its owner: what it takes hold of when it is submitted or run again, and lets go of when it ends.

use std::collections::VecDeque;
use std::mem;
use std::sync::{Arc, Weak};

use super::record::State;
use super::task::{Needs, Stage, Task};
use super::{Misses, Owner, Submission, Target};
use crate::failure::Failure;
use crate::ids::RecordId;
use crate::task::{Kind, Returns};

/// Beyond this, finished tasks are forgotten, and their results rely on their copies alone.
const LINEAGE_BYTES: usize = 256 << 20;

#[derive(Debug, Default)]
pub(super) struct Tasks {
    pub to_review: VecDeque<u64>,
    pub active: usize,
    pub backlog_bytes: usize,
    /// The large arguments of unfinished tasks. They are in stores, not here, but a flood of them would fill a disk.
    pub put_bytes: u64,
    lineage_bytes: usize,
    last_needs: Weak<Needs>,
}

impl Tasks {
    pub fn has_work(&self) -> bool {
        !self.to_review.is_empty()
    }

    pub fn review_all(&mut self, serials: &[u64]) {
        self.to_review.extend(serials);
    }

    pub fn share(&mut self, needs: Needs) -> Arc<Needs> {
        let shared = self.last_needs.upgrade().filter(|last| **last == needs).unwrap_or_else(|| Arc::new(needs));
        self.last_needs = Arc::downgrade(&shared);
        shared
    }
}

impl Owner {
    /// Takes a task that a permit has admitted as `id`. The caller gets one count on each object that it returns.
    pub fn submit(&mut self, id: RecordId, submission: Submission) {
        self.create(id, submission.template.returns.pieces());
        self.start(id, submission);
    }

    pub(super) fn start(&mut self, id: RecordId, submission: Submission) {
        let Submission { template, target, arguments, inputs, put_bytes, nested, parent } = submission;
        self.follow_roster();
        self.scoring.score.submitted += 1;
        let (needs, loose) = if nested.is_empty() && put_bytes == 0 && self.may_keep_loose(id, &inputs) {
            (None, inputs.into())
        } else {
            let inputs = (!inputs.is_empty()).then(|| self.mention_inputs(&inputs));
            (Some(self.tasks.share(Needs { inputs, nested, put_bytes, misses: Misses::default() })), Box::default())
        };
        if template.returns == Returns::Stream {
            self.streams.insert(id.serial, Default::default());
        }
        if !template.second_copy {
            self.records[&id].rare().one_copy = true;
        }
        if let Target::Actor(actor) = target {
            self.queue_call(actor, id.serial);
        }
        let (depth, retries_left) = (parent.map_or(0, |parent| self.adopt(parent, id)), template.retries);
        let (digest, attempts, stage, cancelled, bounces) = (0, 0, Stage::Waiting, false, 0);
        let task = Task {
            template,
            target,
            arguments: Vec::from(arguments).into(),
            needs,
            loose,
            digest,
            attempts,
            retries_left,
            depth,
            stage,
            cancelled,
            bounces,
        };
        self.records[&id].task = Some(task.into());
        self.activate(id);
    }

    pub(super) fn task(&self, id: RecordId) -> Option<&Task> {
        self.records.get(&id)?.task.as_deref()
    }

    pub(super) fn task_mut(&mut self, id: RecordId) -> &mut Task {
        self.records[&id].task.as_mut().expect("the caller has seen the task")
    }

    /// Takes hold of all that the task needs, and lets it start.
    fn activate(&mut self, id: RecordId) {
        let task = self.task_mut(id);
        task.stage = Stage::Waiting;
        let (weight, needs, loose) = (task.weight(), task.needs.clone(), task.loose.clone());
        self.take_hold_of_loose(id, &loose);
        self.tasks.active += 1;
        self.tasks.backlog_bytes += weight;
        if let Some(needs) = needs {
            self.tasks.put_bytes += needs.put_bytes;
            self.keep_alive(&needs.nested);
            needs.table().into_iter().for_each(|table| self.join_table(table, id.serial));
        }
        self.review(id);
    }

    /// Runs a finished task again. Inputs that were freed since are made again in their turn.
    pub(super) fn rerun(&mut self, id: RecordId) {
        let task = self.task_mut(id);
        task.needs.iter_mut().for_each(|needs| Arc::make_mut(needs).misses = Misses::default());
        let (weight, Needs { inputs, nested, .. }) =
            (task.weight(), task.needs.as_deref().cloned().unwrap_or_default());
        self.tasks.lineage_bytes -= weight;
        let mut spans = Vec::new();
        if let Some((table, picks)) = &inputs {
            let records = self.tables.records(*table).iter().enumerate();
            spans.extend(records.map(|(position, record)| record.object(picks.at(position)).span()));
        }
        self.hold(&spans);
        spans.iter().for_each(|span| self.doubt_if_freed(span.first()));
        inputs.into_iter().for_each(|(table, _)| self.tables.reconsider(table));
        self.hold(&nested);
        self.activate(id);
        self.release_all(&spans);
        self.release_all(&nested);
    }

    /// Lets go of all that the task needed. Its attempts must have been landed or abandoned.
    fn deactivate(&mut self, id: RecordId) {
        self.release_needs(id);
        let task = self.task_mut(id);
        task.stage = Stage::Lineage;
        let (weight, actor) = (task.weight(), if let Target::Actor(actor) = task.target { Some(actor) } else { None });
        self.tasks.active -= 1;
        self.tasks.backlog_bytes -= weight;
        self.tasks.lineage_bytes += weight;
        actor.into_iter().for_each(|actor| self.end_call(actor));
        if self.records[&id].refs.is_empty() {
            self.lifetimes.unsettle(id);
        }
        self.wake_submitters_if_room();
    }

    fn release_needs(&mut self, id: RecordId) {
        let loose = mem::take(&mut self.task_mut(id).loose);
        self.tasks.backlog_bytes -= size_of_val(&loose[..]);
        self.let_go_of_loose(&loose);
        if let Some(needs) = self.task_mut(id).needs.clone() {
            self.tasks.put_bytes -= needs.put_bytes;
            self.let_go(&needs.nested);
            needs.table().into_iter().for_each(|table| self.stop_using_table(table));
        }
    }

    /// For a constructor that will not run again.
    pub(super) fn shed_arguments(&mut self, id: RecordId) {
        self.release_needs(id);
        let task = self.task_mut(id);
        let (before, table) = (task.weight(), task.table());
        (task.arguments, task.needs) = Default::default();
        let after = task.weight();
        self.tasks.backlog_bytes -= before - after;
        table.into_iter().for_each(|table| self.forget_table(table));
    }

    pub(super) fn forget_task(&mut self, id: RecordId) {
        if let Some(task) = self.records[&id].task.take() {
            debug_assert!(!task.is_active());
            self.tasks.lineage_bytes -= task.weight();
            task.table().into_iter().for_each(|table| self.forget_table(table));
        }
    }

    /// Ends a task whose record has its outcome. It is remembered if `repeatable`, and a rerun could ever be wanted.
    pub(super) fn conclude(&mut self, id: RecordId, repeatable: bool) {
        self.abandon_attempts(id);
        self.deactivate(id);
        let (stored, task) =
            (!matches!(self.records[&id].state, State::Value(_) | State::Pieces(_)), self.task_mut(id));
        let template = &task.template;
        let allowed = template.kind == Kind::Function && template.returns != Returns::Stream && template.retries > 0;
        let is_stream = template.returns == Returns::Stream;
        task.cancelled = false;
        if !(repeatable && stored && allowed && self.tasks.lineage_bytes + self.tables.bytes < LINEAGE_BYTES) {
            self.forget_task(id);
        }
        if is_stream {
            self.end_stream(id);
        }
    }

    pub(super) fn fail(&mut self, id: RecordId, failure: Arc<Failure>) {
        if self.actors.is_alive(id) {
            return self.on_constructor_failed(id, &failure);
        }
        if self.records[&id].is_pending() {
            self.resolve(id, State::Failed(failure));
        } else {
            // A rerun that fails changes nothing that was recorded. It only ends the hope of making the object again.
            self.recovery.examine_soon(id);
        }
        self.conclude(id, false);
    }
}
