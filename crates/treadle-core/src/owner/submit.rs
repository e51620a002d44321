//! A task's life at its owner: what it takes hold of when it is submitted or run again, and lets go of when it ends.

use std::collections::VecDeque;
use std::mem;
use std::sync::{Arc, Weak};

use super::record::State;
use super::task::{Needs, Stage, Task};
use super::tickets::Question;
use super::{Backpressure, Owner, Submission, Target};
use crate::failure::Failure;
use crate::ids::RecordId;
use crate::message::Picks;
use crate::task::{Kind, Returns};

/// Room for well over a million small tasks.
const BACKLOG_BYTES: usize = 768 << 20;
/// Beyond this, finished tasks are forgotten, and their results rely on their copies alone.
const LINEAGE_BYTES: usize = 256 << 20;

#[derive(Debug, Default)]
pub(super) struct Tasks {
    pub to_review: VecDeque<u64>,
    pub active: usize,
    pub backlog_bytes: usize,
    /// The large arguments of unfinished tasks. They are in stores, not here, but a flood of them would fill a disk.
    put_bytes: u64,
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

    fn share(&mut self, needs: Needs) -> Arc<Needs> {
        let shared = self.last_needs.upgrade().filter(|last| **last == needs).unwrap_or_else(|| Arc::new(needs));
        self.last_needs = Arc::downgrade(&shared);
        shared
    }
}

impl Owner {
    /// The caller gets one count on each object that the task returns.
    pub fn submit(&mut self, submission: Submission) -> Result<RecordId, Backpressure> {
        if !self.has_room() {
            let ticket = self.tickets.issue(Question::Room);
            self.tickets.blocked.push(ticket);
            return Err(Backpressure(ticket));
        }
        let id = self.new_record_id();
        self.create(id, submission.template.returns.pieces());
        self.start(id, submission);
        Ok(id)
    }

    fn has_room(&self) -> bool {
        let Tasks { backlog_bytes, put_bytes, active, .. } = self.tasks;
        let all_stores = || self.view.members().iter().map(|member| member.store_bytes).sum();
        let puts_fit = put_bytes < BACKLOG_BYTES as u64 || put_bytes < all_stores();
        (backlog_bytes + self.tables.bytes < BACKLOG_BYTES && puts_fit) || active == 0
    }

    pub(super) fn start(&mut self, id: RecordId, submission: Submission) {
        let Submission { template, target, arguments, inputs, put_bytes, nested, parent } = submission;
        self.follow_roster();
        self.scoring.score.submitted += 1;
        let inputs = (!inputs.is_empty()).then(|| {
            let table = self.mention_table(inputs.iter().map(|input| input.record).collect());
            (table, Picks::of(inputs.iter().map(|input| input.index)))
        });
        let needs = (inputs.is_some() || !nested.is_empty())
            .then(|| self.tasks.share(Needs { inputs, nested, put_bytes, first_miss: None }));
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
        let (weight, needs) = (task.weight(), task.needs.clone());
        self.tasks.active += 1;
        self.tasks.backlog_bytes += weight;
        if let Some(needs) = needs {
            self.tasks.put_bytes += needs.put_bytes;
            self.hold(&needs.nested);
            needs.table().into_iter().for_each(|table| self.join_table(table, id.serial));
        }
        self.review(id);
    }

    /// Runs a finished task again. Inputs that were freed since are made again in their turn.
    pub(super) fn rerun(&mut self, id: RecordId) {
        let task = self.task_mut(id);
        task.needs.iter_mut().for_each(|needs| Arc::make_mut(needs).first_miss = None);
        let (weight, inputs) = (task.weight(), task.needs.as_ref().and_then(|needs| needs.inputs.clone()));
        self.tasks.lineage_bytes -= weight;
        let mut spans = Vec::new();
        if let Some((table, picks)) = &inputs {
            let records = self.tables.records(*table).iter().enumerate();
            spans.extend(records.map(|(position, record)| record.object(picks.at(position)).span()));
        }
        self.hold(&spans);
        spans.iter().for_each(|span| self.doubt_if_freed(span.first()));
        inputs.into_iter().for_each(|(table, _)| self.tables.reconsider(table));
        self.activate(id);
        self.release_all(&spans);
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
        if !self.tickets.blocked.is_empty() && self.has_room() {
            mem::take(&mut self.tickets.blocked).into_iter().for_each(|ticket| self.wake(ticket));
        }
    }

    fn release_needs(&mut self, id: RecordId) {
        if let Some(needs) = self.task_mut(id).needs.clone() {
            self.tasks.put_bytes -= needs.put_bytes;
            self.release_all(&needs.nested);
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
