//! Waiting for a table's records. It is walked once, from the start to the first that cannot be read, and on from there
//! when that one can.

use std::mem;
use std::sync::Arc;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::input_lists::InputLists;
use crate::owner::Owner;
use crate::owner::objects::record::Watcher;
use crate::owner::waiting::readiness::Readability;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{InputListId, RecordId};

/// Whether tasks may go on.
pub(crate) enum Gate<'a> {
    Open,
    Closed,
    /// This record has a transient loss, and none has failed for good.
    Blocked(RecordId, &'a Arc<Failure>),
    Failed(RecordId, &'a Arc<Failure>),
}

#[derive(Debug, Default)]
pub(crate) struct Progress {
    /// The records before this one were readable when last seen.
    readable: usize,
    /// Whether the table's tasks have been told that all are readable.
    released: bool,
    /// The first record found to have failed for good, and how.
    failure: Option<(RecordId, Arc<Failure>)>,
}

/// What a table knows of its unreadable records. Unlike its [`Progress`], this is kept when the table is reconsidered.
#[derive(Debug, Default)]
pub(crate) struct Unreadable {
    /// The saved record that the table last watched, until that watcher fires. Every pending record is always watched.
    watched: Option<RecordId>,
    transient_losses: IndexMap<RecordId, Arc<Failure>, FxBuildHasher>,
}

impl InputLists {
    pub fn gate(&self, id: InputListId) -> Gate<'_> {
        let input_list = &self.all[&id];
        match (&input_list.progress, input_list.unreadable.transient_losses.first()) {
            (Progress { failure: Some((record, failure)), .. }, _) => Gate::Failed(*record, failure),
            (_, Some((record, loss))) => Gate::Blocked(*record, loss),
            (Progress { released: true, .. }, None) => Gate::Open,
            _ => Gate::Closed,
        }
    }

    pub fn first_unreadable(&self, id: InputListId) -> Option<RecordId> {
        self.all[&id].records.get(self.all[&id].progress.readable).copied()
    }

    pub fn examine_soon(&mut self, id: InputListId) {
        if !mem::replace(&mut self.input_list(id).examination_due, true) {
            self.to_examine.push_back(id);
        }
    }
}

impl Owner {
    pub(crate) fn on_input_changed(&mut self, id: InputListId, record: RecordId) {
        if !self.input_lists.is_in_use(id) {
            return;
        }
        self.note_input(id, record);
        if self.records[&record].is_pending() {
            return self.watch(record, Watcher::InputList(id));
        }
        self.input_lists.input_list(id).unreadable.watched.take_if(|watched| *watched == record);
        if self.input_lists.first_unreadable(id) == Some(record) {
            self.input_lists.examine_soon(id);
        }
    }

    /// Looks at one of the table's records, and has the table's tasks reviewed if what they would be told has changed.
    /// Returns whether the record is readable.
    fn note_input(&mut self, id: InputListId, record: RecordId) -> bool {
        let readability = self.readability_as_input(record.object(0));
        let is_readable = matches!(readability, Readability::Readable);
        let input_list = self.input_lists.input_list(id);
        let losses = &mut input_list.unreadable.transient_losses;
        let is_news = match readability {
            Readability::Failed(loss) if loss.is_transient() => {
                let (position, before) = losses.insert_full(record, loss.clone());
                position == 0 && before != Some(loss)
            }
            Readability::Failed(failure) => {
                let is_first = input_list.progress.failure.is_none();
                input_list.progress.failure.get_or_insert((record, failure));
                is_first
            }
            _ => losses.swap_remove_full(&record).is_some_and(|(position, _, loss)| {
                position == 0 && losses.first().is_none_or(|(_, next)| *next != loss)
            }),
        };
        if is_news {
            self.tasks.review_all(&input_list.tasks);
        }
        is_readable
    }

    pub(crate) fn examine_one_input_list(&mut self) -> bool {
        self.input_lists.to_examine.pop_front().map(|id| self.examine_input_list(id)).is_some()
    }

    pub(super) fn examine_input_list(&mut self, id: InputListId) {
        let Some(input_list) = self.input_lists.all.get_mut(&id) else { return };
        input_list.examination_due = false;
        if input_list.users == 0 || input_list.progress.released {
            return;
        }
        let (records, from) = (input_list.records.clone(), input_list.progress.readable);
        let has_no_losses = input_list.unreadable.transient_losses.is_empty();
        let mut first_unreadable = None;
        for (position, &record) in records.iter().enumerate().skip(from) {
            let is_unremarkable = has_no_losses
                && match self.readability_as_input(record.object(0)) {
                    Readability::Readable => continue,
                    Readability::Pending | Readability::Doubted => true,
                    Readability::Failed(_) => false,
                };
            if !is_unremarkable && self.note_input(id, record) {
                continue;
            }
            first_unreadable.get_or_insert(position);
            // From the start, every record is looked at for failures. Later, watchers report those.
            if from > 0 {
                break;
            }
        }
        let input_list = self.input_lists.input_list(id);
        input_list.progress.readable = first_unreadable.unwrap_or(records.len());
        match first_unreadable.map(|position| records[position]) {
            Some(record) if self.records[&record].is_pending() => {}
            Some(record) => {
                if input_list.unreadable.watched.replace(record) != Some(record) {
                    self.watch(record, Watcher::InputList(id));
                }
            }
            None => {
                (input_list.progress.released, input_list.progress.failure) = (true, None);
                self.tasks.review_all(&self.input_lists.all[&id].tasks);
            }
        }
    }
}
