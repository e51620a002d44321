//! What an owner keeps of one task.

use std::sync::Arc;

use bytes::Bytes;

use crate::owner::Target;
use crate::protocol::ids::{Attempt, InputListId, ObjectId, Span};
use crate::protocol::message::{InputIndices, TaskSpec};
use crate::protocol::task::Template;

/// What a task costs beyond its arguments: its record, its place in a queue and its ref in Python.
const TASK_BYTES: usize = 400;

#[derive(Debug)]
pub(crate) struct Task {
    pub template: Arc<Template>,
    pub target: Target,
    pub arguments: Box<[u8]>,
    pub needs: Option<Arc<Needs>>,
    /// Its inputs, while it has no table. It then has no other needs.
    pub loose: Box<[ObjectId]>,
    /// Of the result that was acknowledged. A rerun must match it.
    pub digest: u64,
    pub attempts: u32,
    pub retries_left: u32,
    pub depth: u16,
    pub stage: Stage,
    pub cancelled: bool,
    /// How often a node has handed it back unstarted.
    pub bounces: u8,
}

/// Shared by a run of tasks that need the same.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Needs {
    pub inputs: Option<(InputListId, InputIndices)>,
    pub nested: Vec<Span>,
    pub put_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// For its inputs.
    Waiting,
    /// For room on a node, or for its turn with its actor.
    Queued,
    Placed,
    /// A constructor whose actor is running.
    Living,
    /// Kept only so that it can be run again.
    Lineage,
}

impl Needs {
    pub fn input_list(&self) -> Option<InputListId> {
        self.inputs.as_ref().map(|(input_list, _)| *input_list)
    }
}

impl Task {
    /// With no inputs and no other needs.
    pub fn new(template: Arc<Template>, target: Target, arguments: Bytes, depth: u16) -> Self {
        Self {
            retries_left: template.retries,
            template,
            target,
            arguments: Vec::from(arguments).into(),
            needs: None,
            loose: Box::default(),
            digest: 0,
            attempts: 0,
            depth,
            stage: Stage::Waiting,
            cancelled: false,
            bounces: 0,
        }
    }

    pub fn is_active(&self) -> bool {
        self.stage != Stage::Lineage
    }

    pub fn input_list(&self) -> Option<InputListId> {
        self.needs.as_ref()?.input_list()
    }

    /// Uses up one retry, if there is one.
    pub fn has_spent_a_retry(&self) -> bool {
        self.retries_left < self.template.retries
    }

    pub fn take_retry(&mut self) -> bool {
        let may = self.retries_left > 0 && !self.cancelled;
        self.retries_left -= u32::from(may && self.retries_left != u32::MAX);
        may
    }

    /// Begins a new attempt.
    pub fn next_order(&mut self, serial: u64, may_spill_back: bool) -> TaskSpec {
        let attempt = Attempt(self.attempts);
        (self.attempts, self.stage) = (self.attempts + 1, Stage::Placed);
        let inputs = self.needs.as_ref().and_then(|needs| needs.inputs.clone());
        TaskSpec {
            serial,
            attempt,
            depth: self.depth,
            may_spill_back,
            arguments: self.arguments.clone().into(),
            inputs,
        }
    }

    /// The bytes that it counts for in the backlog, or in the lineage.
    pub fn weight(&self) -> usize {
        let needs = self.needs.as_ref().map_or(0, |needs| {
            let input_indices =
                if let Some((_, InputIndices::Each(indices))) = &needs.inputs { size_of_val(&indices[..]) } else { 0 };
            size_of::<Needs>() + size_of_val(&needs.nested[..]) + input_indices
        });
        TASK_BYTES + self.arguments.len() + size_of_val(&self.loose[..]) + needs
    }
}
