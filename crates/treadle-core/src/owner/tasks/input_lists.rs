//! The inputs of tasks. Tasks that name the same records in the same order share one table, whichever pieces they
//! pick, so the work of waiting for those records, pinning them and saying where they are is done once for all.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use super::gates::{Gate, Progress, Unreadable};
use crate::owner::Owner;
use crate::owner::objects::record::Watcher;
use crate::protocol::ids::{InputListId, NodeId, ObjectId, RecordId};
use crate::protocol::message::{InputIndices, OwnerToNode, Sources};
use crate::protocol::wire::{self, DeduplicatedBlob};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct InputLists {
    pub all: Map<InputListId, InputList>,
    by_records: Map<Arc<[RecordId]>, InputListId>,
    pub to_examine: VecDeque<InputListId>,
    last_id: u64,
    /// The table that was last mentioned, which the next task most likely shares.
    latest: Option<InputListId>,
    pub bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct InputList {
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
    encoded: Option<DeduplicatedBlob>,
    current_on: Set<NodeId>,
    stale_on: Set<NodeId>,
}

fn weight(records: &[RecordId]) -> usize {
    size_of::<InputList>() + size_of_val(records)
}

impl InputLists {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn has_work(&self) -> bool {
        !self.to_examine.is_empty()
    }

    pub fn records(&self, id: InputListId) -> &[RecordId] {
        &self.all[&id].records
    }

    pub fn latest_if_of(&self, records: impl Iterator<Item = RecordId>) -> Option<InputListId> {
        self.latest
            .filter(|id| self.all.get(id).is_some_and(|input_list| input_list.records.iter().copied().eq(records)))
    }

    pub fn is_in_use(&self, id: InputListId) -> bool {
        self.all.get(&id).is_some_and(|input_list| input_list.users > 0)
    }

    pub fn input_list(&mut self, id: InputListId) -> &mut InputList {
        self.all.get_mut(&id).expect("a table lasts as long as any mention of it")
    }

    /// Closes the table until its records have been looked at again, and has their places sent afresh.
    pub fn reconsider(&mut self, id: InputListId) {
        let input_list = self.input_list(id);
        (input_list.progress, input_list.encoded) = Default::default();
        input_list.stale_on.extend(mem::take(&mut input_list.current_on));
        self.examine_soon(id);
    }

    pub fn reconsider_all(&mut self) {
        let in_use: Vec<InputListId> =
            self.all.iter().filter(|(_, input_list)| input_list.users > 0).map(|(id, _)| *id).collect();
        in_use.into_iter().for_each(|id| self.reconsider(id));
    }
}

impl Owner {
    /// The table of these inputs, mentioned once more.
    pub(super) fn mention_inputs(&mut self, inputs: &[ObjectId]) -> (InputListId, InputIndices) {
        let records = || inputs.iter().map(|input| input.record);
        let id = self.input_lists.latest_if_of(records()).unwrap_or_else(|| self.input_list_of(records().collect()));
        self.input_lists.latest = Some(id);
        self.input_lists.input_list(id).mentions += 1;
        (id, InputIndices::of(inputs.iter().map(|input| input.index)))
    }

    fn input_list_of(&mut self, records: Vec<RecordId>) -> InputListId {
        self.input_lists.by_records.get(&records[..]).copied().unwrap_or_else(|| {
            for &record in records.iter().filter(|record| record.owner == self.id) {
                self.records[&record].mentions += 1;
            }
            self.input_lists.last_id += 1;
            self.input_lists.bytes += weight(&records);
            let (id, records) = (InputListId(self.input_lists.last_id), Arc::<[RecordId]>::from(records));
            self.input_lists.by_records.insert(records.clone(), id);
            self.input_lists.all.insert(id, InputList { records, ..InputList::default() });
            id
        })
    }

    pub(super) fn forget_input_list(&mut self, id: InputListId) {
        let input_list = self.input_lists.input_list(id);
        input_list.mentions -= 1;
        if input_list.mentions > 0 {
            return;
        }
        let input_list = self.input_lists.all.remove(&id).expect("it was just counted");
        self.input_lists.by_records.remove(&input_list.records);
        self.input_lists.bytes -= weight(&input_list.records);
        for &id in input_list.records.iter().filter(|record| record.owner == self.id) {
            let record = &mut self.records[&id];
            record.mentions -= 1;
            if record.mentions == 0 {
                self.lifetimes.unsettle(id);
            }
        }
    }

    pub(crate) fn use_input_list(&mut self, id: InputListId) {
        let input_list = self.input_lists.input_list(id);
        input_list.mentions += 1;
        input_list.users += 1;
        if input_list.users > 1 {
            return;
        }
        let records = input_list.records.clone();
        self.input_lists.reconsider(id);
        for &record in records.iter() {
            self.records[&record].pins += 1;
            if self.records[&record].is_pending() {
                self.watch(record, Watcher::InputList(id));
            }
        }
    }

    pub(crate) fn stop_using_input_list(&mut self, id: InputListId) {
        let input_list = self.input_lists.input_list(id);
        input_list.users -= 1;
        if input_list.users == 0 {
            (input_list.tasks, input_list.encoded, input_list.unreadable) = Default::default();
            input_list.stale_on.extend(mem::take(&mut input_list.current_on));
            let (records, nodes) = (input_list.records.clone(), mem::take(&mut input_list.stale_on));
            // A run that names the table may not have been posted yet.
            self.send_runs();
            nodes.into_iter().for_each(|node| self.tell_node(node, OwnerToNode::ForgetInputList(id)));
            records.iter().for_each(|&record| self.unpin(record));
        }
        self.forget_input_list(id);
    }

    pub(super) fn join_input_list(&mut self, id: InputListId, serial: u64) {
        self.use_input_list(id);
        // A freed input may have been made again since the table last looked.
        if matches!(self.input_lists.gate(id), Gate::Failed(_, failure) if failure.is_loss()) {
            self.input_lists.reconsider(id);
        }
        let mut tasks = mem::take(&mut self.input_lists.input_list(id).tasks);
        if tasks.len() > 2 * self.input_lists.input_list(id).users + 16 {
            tasks.retain(|&other| self.task(self.own_record(other)).is_some_and(|task| task.is_active()));
        }
        tasks.push(serial);
        self.input_lists.input_list(id).tasks = tasks;
    }

    /// Makes sure that the node has the table, which is open.
    pub(crate) fn send_input_list(&mut self, id: InputListId, node: NodeId) {
        if !self.input_lists.input_list(id).current_on.insert(node) {
            return;
        }
        let sources = self.input_lists.all[&id].encoded.clone().unwrap_or_else(|| {
            let sources = self.input_lists.records(id).iter().map(|&record| (record, self.outcome_of(record)));
            DeduplicatedBlob(wire::to_bytes(&Sources(sources.collect())).into())
        });
        self.input_lists.input_list(id).encoded = Some(sources.clone());
        self.tell_node(node, OwnerToNode::DefineInputList { id, sources });
    }
}
