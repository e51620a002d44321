//! The inputs of tasks. Tasks that name the same records in the same order share one table, whichever pieces they
//! pick, so the work of waiting for those records, pinning them and saying where they are is done once for all.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use super::Owner;
use super::readiness::Readability;
use super::record::Watcher;
use crate::failure::{Failure, Loss};
use crate::ids::{NodeId, ObjectId, RecordId, TableId};
use crate::message::{OwnerToNode, Picks, Sources};
use crate::wire::{self, Blob};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct Tables {
    all: Map<TableId, Table>,
    by_records: Map<Arc<[RecordId]>, TableId>,
    to_examine: VecDeque<TableId>,
    last_id: u64,
    /// The table that was last mentioned, which the next task most likely shares.
    latest: Option<TableId>,
    pub bytes: usize,
}

#[derive(Debug, Default)]
struct Table {
    records: Arc<[RecordId]>,
    /// Unfinished tasks, and loans. While there are any, the records are pinned.
    users: usize,
    /// Every task that names it, finished or not.
    mentions: usize,
    /// Its unfinished tasks, and some that have finished.
    tasks: Vec<u64>,
    /// The records before this one were readable when last seen.
    readable: usize,
    /// Whether a watcher is known to be on the record at `readable`.
    watching: bool,
    /// Whether its tasks have been told that all are readable.
    released: bool,
    /// The first record found to have failed, and how.
    failure: Option<(RecordId, Arc<Failure>)>,
    examination_due: bool,
    /// As last sent, and the nodes that have that, and those that have an older one.
    encoded: Option<Blob>,
    current_on: Set<NodeId>,
    stale_on: Set<NodeId>,
}

pub(super) enum Gate<'a> {
    Open,
    Closed,
    Failed(RecordId, &'a Arc<Failure>),
}

fn weight(records: &[RecordId]) -> usize {
    size_of::<Table>() + size_of_val(records)
}

impl Tables {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn has_work(&self) -> bool {
        !self.to_examine.is_empty()
    }

    pub fn records(&self, id: TableId) -> &[RecordId] {
        &self.all[&id].records
    }

    pub fn latest_if_of(&self, records: impl Iterator<Item = RecordId>) -> Option<TableId> {
        self.latest.filter(|id| self.all.get(id).is_some_and(|table| table.records.iter().copied().eq(records)))
    }

    pub fn is_in_use(&self, id: TableId) -> bool {
        self.all.get(&id).is_some_and(|table| table.users > 0)
    }

    pub fn gate(&self, id: TableId) -> Gate<'_> {
        match &self.all[&id] {
            Table { failure: Some((record, failure)), .. } => Gate::Failed(*record, failure),
            Table { released: true, .. } => Gate::Open,
            _ => Gate::Closed,
        }
    }

    pub fn first_unreadable(&self, id: TableId) -> Option<RecordId> {
        self.all[&id].records.get(self.all[&id].readable).copied()
    }

    fn table(&mut self, id: TableId) -> &mut Table {
        self.all.get_mut(&id).expect("a table lasts as long as any mention of it")
    }

    fn examine_soon(&mut self, id: TableId) {
        if !mem::replace(&mut self.table(id).examination_due, true) {
            self.to_examine.push_back(id);
        }
    }

    /// Closes the table until its records have been looked at again, and has their places sent afresh.
    pub fn reconsider(&mut self, id: TableId) {
        let table = self.table(id);
        (table.readable, table.watching, table.released, table.failure, table.encoded) = (0, false, false, None, None);
        table.stale_on.extend(mem::take(&mut table.current_on));
        self.examine_soon(id);
    }

    pub fn reconsider_all(&mut self) {
        let in_use: Vec<TableId> = self.all.iter().filter(|(_, table)| table.users > 0).map(|(id, _)| *id).collect();
        in_use.into_iter().for_each(|id| self.reconsider(id));
    }
}

impl Owner {
    /// The table of these inputs, mentioned once more.
    pub(super) fn mention_inputs(&mut self, inputs: &[ObjectId]) -> (TableId, Picks) {
        let records = || inputs.iter().map(|input| input.record);
        let id = self.tables.latest_if_of(records()).unwrap_or_else(|| self.table_of(records().collect()));
        self.tables.latest = Some(id);
        self.tables.table(id).mentions += 1;
        (id, Picks::of(inputs.iter().map(|input| input.index)))
    }

    fn table_of(&mut self, records: Vec<RecordId>) -> TableId {
        self.tables.by_records.get(&records[..]).copied().unwrap_or_else(|| {
            for &record in records.iter().filter(|record| record.owner == self.id) {
                self.records[&record].mentions += 1;
            }
            self.tables.last_id += 1;
            self.tables.bytes += weight(&records);
            let (id, records) = (TableId(self.tables.last_id), Arc::<[RecordId]>::from(records));
            self.tables.by_records.insert(records.clone(), id);
            self.tables.all.insert(id, Table { records, ..Table::default() });
            id
        })
    }

    pub(super) fn forget_table(&mut self, id: TableId) {
        let table = self.tables.table(id);
        table.mentions -= 1;
        if table.mentions > 0 {
            return;
        }
        let table = self.tables.all.remove(&id).expect("it was just counted");
        self.tables.by_records.remove(&table.records);
        self.tables.bytes -= weight(&table.records);
        for &id in table.records.iter().filter(|record| record.owner == self.id) {
            let record = &mut self.records[&id];
            record.mentions -= 1;
            if record.mentions == 0 {
                self.lifetimes.unsettle(id);
            }
        }
    }

    pub(super) fn use_table(&mut self, id: TableId) {
        let table = self.tables.table(id);
        table.mentions += 1;
        table.users += 1;
        if table.users > 1 {
            return;
        }
        let records = table.records.clone();
        self.tables.reconsider(id);
        for &record in records.iter() {
            self.records[&record].pins += 1;
            if self.records[&record].is_pending() {
                self.watch(record, Watcher::Table(id));
            }
        }
        self.tables.table(id).watching = self.records[&records[0]].is_pending();
    }

    pub(super) fn stop_using_table(&mut self, id: TableId) {
        let table = self.tables.table(id);
        table.users -= 1;
        if table.users == 0 {
            (table.tasks, table.encoded) = Default::default();
            table.stale_on.extend(mem::take(&mut table.current_on));
            let (records, nodes) = (table.records.clone(), mem::take(&mut table.stale_on));
            // A run that names the table may not have been posted yet.
            self.send_runs();
            nodes.into_iter().for_each(|node| self.tell_node(node, OwnerToNode::ForgetTable(id)));
            records.iter().for_each(|&record| self.unpin(record));
        }
        self.forget_table(id);
    }

    pub(super) fn join_table(&mut self, id: TableId, serial: u64) {
        self.use_table(id);
        // A loss may have passed since the table last looked.
        if matches!(self.tables.gate(id), Gate::Failed(_, failure) if failure.is_loss()) {
            self.tables.reconsider(id);
        }
        let mut tasks = mem::take(&mut self.tables.table(id).tasks);
        if tasks.len() > 2 * self.tables.table(id).users + 16 {
            tasks.retain(|&other| self.task(self.own_record(other)).is_some_and(|task| task.is_active()));
        }
        tasks.push(serial);
        self.tables.table(id).tasks = tasks;
    }

    pub(super) fn on_input_changed(&mut self, id: TableId, record: RecordId) {
        if !self.tables.is_in_use(id) {
            return;
        }
        if let Readability::Failed(failure) = self.readability_as_input(record.object(0)) {
            self.fail_table(id, record, failure);
        }
        if self.tables.first_unreadable(id) == Some(record) {
            self.tables.table(id).watching = false;
            self.tables.examine_soon(id);
        }
    }

    fn fail_table(&mut self, id: TableId, record: RecordId, failure: Arc<Failure>) {
        let table = self.tables.table(id);
        // A rerun outlasts a slow rerun of its input, but no other failure, so any other takes that one's place.
        if table.failure.as_ref().is_none_or(|(_, known)| may_pass(known) && !may_pass(&failure)) {
            table.failure = Some((record, failure));
            self.tasks.review_all(&table.tasks);
        }
    }

    pub(super) fn examine_one_table(&mut self) -> bool {
        self.tables.to_examine.pop_front().map(|id| self.examine_table(id)).is_some()
    }

    pub(super) fn examine_table(&mut self, id: TableId) {
        let Some(table) = self.tables.all.get_mut(&id) else { return };
        table.examination_due = false;
        if table.users == 0 || table.released {
            return;
        }
        let (records, from, watching) = (table.records.clone(), table.readable, table.watching);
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
        table.readable = first_unreadable.unwrap_or(records.len());
        match first_unreadable {
            Some(position) if position == from && watching => {}
            Some(position) => {
                table.watching = true;
                self.watch(records[position], Watcher::Table(id));
            }
            None => {
                (table.released, table.failure) = (true, None);
                self.tasks.review_all(&self.tables.all[&id].tasks);
            }
        }
    }

    /// Makes sure that the node has the table, which is open.
    pub(super) fn send_table(&mut self, id: TableId, node: NodeId) {
        if !self.tables.table(id).current_on.insert(node) {
            return;
        }
        let sources = self.tables.all[&id].encoded.clone().unwrap_or_else(|| {
            let sources = self.tables.records(id).iter().map(|&record| (record, self.outcome_of(record)));
            wire::to_bytes(&Sources(sources.collect())).into()
        });
        self.tables.table(id).encoded = Some(sources.clone());
        self.tell_node(node, OwnerToNode::Table { id, sources });
    }
}

/// Whether the input is still being made again.
pub(super) fn may_pass(failure: &Failure) -> bool {
    matches!(failure, Failure::Lost { cause: Loss::RerunTooSlow, .. })
}
