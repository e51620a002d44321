//! Tasks that have no table yet. A table costs more than the task itself, so a task with a few inputs that it shares
//! with no neighbour keeps them loose: it pins and watches them itself. It gets its table when it is about to be sent,
//! or as soon as anything is amiss with an input, so only tables ever have to deal with failures.

use std::mem;

use super::gates::Gate;
use super::task::Needs;
use crate::owner::Owner;
use crate::owner::objects::record::Watcher;
use crate::owner::waiting::readiness::Readability;
use crate::protocol::ids::{ObjectId, RecordId};

const MOST_INPUTS: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Loose {
    tasks: usize,
    /// The records below this position have yet to be searched for such tasks.
    unswept: usize,
    sweep_due: bool,
}

impl Loose {
    pub fn has_work(&self) -> bool {
        self.unswept > 0 || self.sweep_due
    }

    /// An input that was readable may no longer be, and nothing watches those.
    pub fn reconsider_all(&mut self) {
        self.sweep_due |= self.tasks > 0;
    }
}

impl Owner {
    /// For a task that is being submitted.
    pub(super) fn may_keep_loose(&self, id: RecordId, inputs: &[ObjectId]) -> bool {
        let records = || inputs.iter().map(|input| input.record);
        let same_as_the_last = || {
            let last = self.task(self.own_record(id.serial - 1));
            last.is_some_and(|last| last.loose.iter().map(|input| input.record).eq(records()))
        };
        let shared = || self.input_lists.latest_if_of(records()).is_some() || same_as_the_last();
        inputs.is_empty() || (inputs.len() <= MOST_INPUTS && !shared())
    }

    pub(super) fn take_hold_of_loose(&mut self, id: RecordId, inputs: &[ObjectId]) {
        self.loose.tasks += usize::from(!inputs.is_empty());
        for input in inputs {
            self.records[&input.record].pins += 1;
            self.watch_if_pending(id, input.record);
        }
    }

    pub(super) fn let_go_of_loose(&mut self, inputs: &[ObjectId]) {
        self.loose.tasks -= usize::from(!inputs.is_empty());
        inputs.iter().for_each(|input| self.unpin(input.record));
    }

    pub(crate) fn is_loose(&self, id: RecordId) -> bool {
        self.task(id).is_some_and(|task| !task.loose.is_empty())
    }

    fn watch_if_pending(&mut self, id: RecordId, input: RecordId) {
        if matches!(self.readability_as_input(input.object(0)), Readability::Pending) {
            self.watch(input, Watcher::Task(id.serial));
        }
    }

    pub(crate) fn on_loose_input_changed(&mut self, id: RecordId, input: RecordId) {
        if self.is_loose(id) {
            // Its owner may have been given up on, and have come back since.
            self.watch_if_pending(id, input);
            self.review(id);
        }
    }

    /// `None` if an input is in doubt or has failed.
    pub(super) fn gate_of_loose(&self, inputs: &[ObjectId]) -> Option<Gate<'static>> {
        inputs.iter().try_fold(Gate::Open, |gate, &input| match self.readability_as_input(input) {
            Readability::Readable => Some(gate),
            Readability::Pending => Some(Gate::Closed),
            Readability::Doubted | Readability::Failed(_) => None,
        })
    }

    /// Gives a task with loose inputs its table, and brings that up to date.
    pub(super) fn tabulate(&mut self, id: RecordId) {
        let task = self.task_mut(id);
        let (before, inputs) = (task.weight(), mem::take(&mut task.loose));
        let (input_list, input_indices) = self.mention_inputs(&inputs);
        let needs = self.tasks.share(Needs { inputs: Some((input_list, input_indices)), ..Needs::default() });
        let task = self.task_mut(id);
        task.needs = Some(needs);
        let after = task.weight();
        self.tasks.backlog_bytes = self.tasks.backlog_bytes + after - before;
        self.join_input_list(input_list, id.serial);
        self.let_go_of_loose(&inputs);
        self.examine_input_list(input_list);
    }

    pub(crate) fn sweep_one_record(&mut self) -> bool {
        if self.loose.unswept == 0 && mem::take(&mut self.loose.sweep_due) {
            self.loose.unswept = self.records.len();
        }
        self.loose.unswept = self.loose.unswept.min(self.records.len());
        let Some(position) = self.loose.unswept.checked_sub(1) else { return false };
        self.loose.unswept = position;
        if let Some(id) = self.records.id_at(position).filter(|&id| self.is_loose(id)) {
            self.review(id);
        }
        true
    }
}
