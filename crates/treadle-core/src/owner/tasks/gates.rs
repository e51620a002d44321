//! Waiting for a table's records. It is walked once, from the start to the first that cannot be read, and on from there
//! when that one can.

use std::mem;
use std::sync::Arc;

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
    Failed(RecordId, &'a Arc<Failure>),
}

#[derive(Debug, Default)]
pub(crate) struct Progress {
    /// The records before this one were readable when last seen.
    readable: usize,
    /// Whether a watcher is known to be on the record at `readable`.
    pub watching: bool,
    /// Whether the table's tasks have been told that all are readable.
    released: bool,
    /// The first record found to have failed, and how.
    failure: Option<(RecordId, Arc<Failure>)>,
}

impl Tables {
    pub fn gate(&self, id: TableId) -> Gate<'_> {
        match &self.all[&id].progress {
            Progress { failure: Some((record, failure)), .. } => Gate::Failed(*record, failure),
            Progress { released: true, .. } => Gate::Open,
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
        if let Readability::Failed(failure) = self.readability_as_input(record.object(0)) {
            self.fail_table(id, record, failure);
        }
        if self.tables.first_unreadable(id) == Some(record) {
            self.tables.table(id).progress.watching = false;
            self.tables.examine_soon(id);
        }
    }

    fn fail_table(&mut self, id: TableId, record: RecordId, failure: Arc<Failure>) {
        let table = self.tables.table(id);
        // A rerun outlasts a slow rerun of its input, but no other failure, so any other takes that one's place.
        if table.progress.failure.as_ref().is_none_or(|(_, known)| known.is_slow_rerun() && !failure.is_slow_rerun()) {
            table.progress.failure = Some((record, failure));
            self.tasks.review_all(&table.tasks);
        }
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
        let (records, from, watching) = (table.records.clone(), table.progress.readable, table.progress.watching);
        let mut first_unreadable = None;
        for (position, &record) in records.iter().enumerate().skip(from) {
            match self.readability_as_input(record.object(0)) {
                Readability::Readable => continue,
                Readability::Failed(failure) => self.fail_table(id, record, failure),
                Readability::Pending | Readability::Doubted => {}
            }
            first_unreadable.get_or_insert(position);
            // From the start, every record is looked at for failures. Later, watchers report those.
            if from > 0 {
                break;
            }
        }
        let table = self.tables.table(id);
        table.progress.readable = first_unreadable.unwrap_or(records.len());
        match first_unreadable {
            Some(position) if position == from && watching => {}
            Some(position) => {
                table.progress.watching = true;
                self.watch(records[position], Watcher::Table(id));
            }
            None => {
                (table.progress.released, table.progress.failure) = (true, None);
                self.tasks.review_all(&self.tables.all[&id].tasks);
            }
        }
    }
}
