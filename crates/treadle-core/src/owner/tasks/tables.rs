//! The inputs of tasks. Tasks that name the same records in the same order share one table, whichever pieces they
//! pick, so the work of waiting for those records, pinning them and saying where they are is done once for all.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use super::gates::{Gate, Progress, Unreadable};
use crate::ids::{NodeId, ObjectId, RecordId, TableId};
use crate::message::{OwnerToNode, Picks, Sources};
use crate::owner::Owner;
use crate::owner::objects::record::Watcher;
use crate::wire::{self, Recurring};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Tables {
    pub all: Map<TableId, Table>,
    by_records: Map<Arc<[RecordId]>, TableId>,
    pub to_examine: VecDeque<TableId>,
    last_id: u64,
    /// The table that was last mentioned, which the next task most likely shares.
    latest: Option<TableId>,
    pub bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Table {
    pub records: Arc<[RecordId]>,
    /// Unfinished tasks, and loans. While there are any, the records are pinned.
    pub users: usize,
    /// Every task that names it, finished or not.
    mentions: usize,
    /// Its unfinished tasks, and some that have finished.
    pub tasks: Vec<u64>,
    pub progress: Progress,
    pub unreadable: Unreadable,
    pub examination_due: bool,
    /// As last sent, and the nodes that have that, and those that have an older one.
    encoded: Option<Recurring>,
    current_on: Set<NodeId>,
    stale_on: Set<NodeId>,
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

    pub fn table(&mut self, id: TableId) -> &mut Table {
        self.all.get_mut(&id).expect("a table lasts as long as any mention of it")
    }

    /// Closes the table until its records have been looked at again, and has their places sent afresh.
    pub fn reconsider(&mut self, id: TableId) {
        let table = self.table(id);
        (table.progress, table.encoded) = Default::default();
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

    pub(crate) fn use_table(&mut self, id: TableId) {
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
    }

    pub(crate) fn stop_using_table(&mut self, id: TableId) {
        let table = self.tables.table(id);
        table.users -= 1;
        if table.users == 0 {
            (table.tasks, table.encoded, table.unreadable) = Default::default();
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
        // A freed input may have been made again since the table last looked.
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

    /// Makes sure that the node has the table, which is open.
    pub(crate) fn send_table(&mut self, id: TableId, node: NodeId) {
        if !self.tables.table(id).current_on.insert(node) {
            return;
        }
        let sources = self.tables.all[&id].encoded.clone().unwrap_or_else(|| {
            let sources = self.tables.records(id).iter().map(|&record| (record, self.outcome_of(record)));
            Recurring(wire::to_bytes(&Sources(sources.collect())).into())
        });
        self.tables.table(id).encoded = Some(sources.clone());
        self.tell_node(node, OwnerToNode::Table { id, sources });
    }
}
