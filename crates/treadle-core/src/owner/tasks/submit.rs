//! The start of a task at its owner: what it takes hold of when it is submitted, or run again.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use super::task::{Needs, Stage, Task};
use crate::owner::objects::record::State;
use crate::owner::{Owner, Submission, Target};
use crate::protocol::ids::{ObjectId, RecordId, Span};
use crate::protocol::task::Returns;

#[derive(Debug, Default)]
pub(crate) struct Tasks {
    pub to_review: VecDeque<u64>,
    pub active: usize,
    pub backlog_bytes: usize,
    /// The large arguments of unfinished tasks. They are in stores, not here, but a flood of them would fill a disk.
    pub put_bytes: u64,
    pub lineage_bytes: usize,
    last_needs: Weak<Needs>,
}

impl Tasks {
    pub fn has_work(&self) -> bool {
        !self.to_review.is_empty()
    }

    pub fn review_all(&mut self, serials: &[u64]) {
        self.to_review.extend(serials);
    }

    /// The last task's, if they are the same.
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

    pub(crate) fn start(&mut self, id: RecordId, submission: Submission) {
        let Submission { template, target, arguments, inputs, put_bytes, nested, parent } = submission;
        self.subscribe_to_membership();
        self.task_counter.task_counts.submitted += 1;
        let (needs, loose) = if nested.is_empty() && put_bytes == 0 && self.may_keep_loose(id, &inputs) {
            (None, inputs.into())
        } else {
            let inputs = (!inputs.is_empty()).then(|| self.mention_inputs(&inputs));
            (Some(self.tasks.share(Needs { inputs, nested, put_bytes })), Box::default())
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
        let depth = parent.map_or(0, |parent| self.adopt(parent, id));
        self.records[&id].task = Some(Box::new(Task { needs, loose, ..Task::new(template, target, arguments, depth) }));
        self.activate(id);
    }

    pub(crate) fn task(&self, id: RecordId) -> Option<&Task> {
        self.records.get(&id)?.task.as_deref()
    }

    pub(crate) fn task_mut(&mut self, id: RecordId) -> &mut Task {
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
            needs.input_list().into_iter().for_each(|input_list| self.join_input_list(input_list, id.serial));
        }
        self.review(id);
    }

    /// A finished task keeps alive none of the refs inside its arguments. If this process has let go of one since, the
    /// object may no longer exist, and so the task cannot be run again.
    pub(crate) fn forget_task_if_its_refs_are_gone(&mut self, id: RecordId) {
        let Some(needs) = self.task(id).filter(|task| !task.is_active()).and_then(|task| task.needs.as_ref()) else {
            return;
        };
        // Another rerun may hold an object that has been freed, in the hope of making it again.
        let is_held = |span: &Span| {
            let record = self.records.get(&span.record).filter(|record| !matches!(record.state, State::Freed));
            record.is_some_and(|it| it.refs.covers(span.indices()) && !span.indices().any(|index| it.has_let_go(index)))
        };
        if !needs.nested.iter().all(is_held) {
            self.forget_task(id);
        }
    }

    /// Runs a finished task again. Inputs that were freed since are made again in their turn.
    pub(crate) fn rerun(&mut self, id: RecordId) {
        let task = self.task_mut(id);
        let (weight, input_list) = (task.weight(), task.input_list());
        self.tasks.lineage_bytes -= weight;
        let inputs: Vec<Span> = self.inputs(self.task(id).expect("it was just seen")).map(ObjectId::span).collect();
        // Only what is held can be pinned, and the task has held nothing since it ended.
        self.hold(&inputs);
        inputs.iter().for_each(|span| self.doubt_if_freed(span.first()));
        input_list.into_iter().for_each(|input_list| self.input_lists.reconsider(input_list));
        self.activate(id);
        self.release_all(&inputs);
    }
}
