//! Waiting for a table's records. It is walked once, from the start to the first that cannot be read, and on from there
//! when that one can.

use std::mem;
use std::sync::Arc;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::tables::Tables;
use crate::failure::Failure;
use crate::ids::{RecordId, TableId};
use crate::owner::Owner;
use crate::owner::objects::record::Watcher;
use crate::owner::waiting::readiness::Readability;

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

impl Tables {
    pub fn gate(&self, id: TableId) -> Gate<'_> {
        let table = &self.all[&id];
        match (&table.progress, table.unreadable.transient_losses.first()) {
            (Progress { failure: Some((record, failure)), .. }, _) => Gate::Failed(*record, failure),
            (_, Some((record, loss))) => Gate::Blocked(*record, loss),
            (Progress { released: true, .. }, None) => Gate::Open,
            _ => Gate::Closed,
        }
    }

    pub fn first_unreadable(&self, id: TableId) -> Option<RecordId> {
        self.all[&id].records.get(self.all[&id].progress.readable).copied()
    }

    pub fn examine_soon(&mut self, id: TableId) {
        if !mem::replace(&mut self.table(id).examination_due, true) {
            self.to_examine.push_back(id);
        }
    }
}

impl Owner {
    pub(crate) fn on_input_changed(&mut self, id: TableId, record: RecordId) {
        if !self.tables.is_in_use(id) {
            return;
        }
        self.note_input(id, record);
        if self.records[&record].is_pending() {
            return self.watch(record, Watcher::Table(id));
        }
        self.tables.table(id).unreadable.watched.take_if(|watched| *watched == record);
        if self.tables.first_unreadable(id) == Some(record) {
            self.tables.examine_soon(id);
        }
    }

    /// Looks at one of the table's records, and has the table's tasks reviewed if what they would be told has changed.
    /// Returns whether the record is readable.
    fn note_input(&mut self, id: TableId, record: RecordId) -> bool {
        let readability = self.readability_as_input(record.object(0));
        let is_readable = matches!(readability, Readability::Readable);
        let table = self.tables.table(id);
        let losses = &mut table.unreadable.transient_losses;
        let is_news = match readability {
            Readability::Failed(loss) if loss.is_transient() => {
                let (position, before) = losses.insert_full(record, loss.clone());
                position == 0 && before != Some(loss)
            }
            Readability::Failed(failure) => {
                let is_first = table.progress.failure.is_none();
                table.progress.failure.get_or_insert((record, failure));
                is_first
            }
            _ => losses.swap_remove_full(&record).is_some_and(|(position, _, loss)| {
                position == 0 && losses.first().is_none_or(|(_, next)| *next != loss)
            }),
        };
        if is_news {
            self.tasks.review_all(&table.tasks);
        }
        is_readable
    }

    pub(crate) fn examine_one_table(&mut self) -> bool {
        self.tables.to_examine.pop_front().map(|id| self.examine_table(id)).is_some()
    }

    pub(super) fn examine_table(&mut self, id: TableId) {
        let Some(table) = self.tables.all.get_mut(&id) else { return };
        table.examination_due = false;
        if table.users == 0 || table.progress.released {
            return;
        }
        let (records, from) = (table.records.clone(), table.progress.readable);
        let has_no_losses = table.unreadable.transient_losses.is_empty();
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
        let table = self.tables.table(id);
        table.progress.readable = first_unreadable.unwrap_or(records.len());
        match first_unreadable.map(|position| records[position]) {
            Some(record) if self.records[&record].is_pending() => {}
            Some(record) => {
                if table.unreadable.watched.replace(record) != Some(record) {
                    self.watch(record, Watcher::Table(id));
                }
            }
            None => {
                (table.progress.released, table.progress.failure) = (true, None);
                self.tasks.review_all(&self.tables.all[&id].tasks);
            }
        }
    }
}
