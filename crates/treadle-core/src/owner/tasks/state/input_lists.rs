//! Input lists. Tasks that name the same records in the same order share one list, whichever pieces they pick. The work of
//! waiting for those records, pinning them and telling nodes where they are is then done once for all of those tasks.
//!
//! A list is walked once. The walk stops at the first record that cannot be read, and continues when that record can.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::list_copies::ListCopies;
use super::release_timer::ReleaseTimer;
use super::table::{Task, TaskTable};
use crate::owner::objects::{Objects, Readability, Record, Watcher};
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{InputListId, NodeId, ObjectId, RecordId};
use crate::protocol::message::InputIndices;
use crate::protocol::time::Time;
use crate::{Map, Set};

/// Whether the records that a task needs allow it to start.
#[derive(Debug)]
pub enum InputState<'a> {
    Ready,
    Pending,
    /// This record has a transient loss, and no record has failed for good.
    Blocked(RecordId, &'a Arc<Failure>),
    Failed(RecordId, &'a Arc<Failure>),
}

/// The inputs of one task, wherever they are kept.
#[derive(Clone, Copy)]
pub enum Inputs<'a> {
    Inline(&'a [ObjectId]),
    Listed(&'a [RecordId], &'a InputIndices),
}

impl Inputs<'_> {
    pub fn len(self) -> usize {
        match self {
            Self::Inline(inputs) => inputs.len(),
            Self::Listed(records, _) => records.len(),
        }
    }

    pub fn at(self, position: usize) -> ObjectId {
        match self {
            Self::Inline(inputs) => inputs[position],
            Self::Listed(records, indices) => records[position].object(indices.at(position)),
        }
    }

    pub fn iter(self) -> impl Iterator<Item = ObjectId> {
        (0..self.len()).map(move |position| self.at(position))
    }
}

#[derive(Debug, Default)]
pub struct InputLists {
    all: Map<InputListId, InputList>,
    by_records: Map<Arc<[RecordId]>, InputListId>,
    to_examine: VecDeque<InputListId>,
    last_id: u64,
    /// The list that the latest task named, which the next task most likely shares.
    latest: Option<InputListId>,
    bytes: usize,
    release_timer: ReleaseTimer,
}

#[derive(Debug, Default)]
struct InputList {
    records: Arc<[RecordId]>,
    /// The number of unfinished tasks, and of attempts whose arguments are in transit. While there are any, the records
    /// are pinned.
    users: usize,
    /// One ref for each user, and one for each task that names the list, finished or not.
    refs: usize,
    /// The serials of the list's unfinished tasks, and of some that have finished.
    tasks: Vec<u64>,
    progress: Progress,
    /// The saved record that the list watches, until that watcher fires. Every pending record is watched as well.
    watched: Option<RecordId>,
    /// Unlike `progress`, these losses are kept when the walk starts again.
    transient_losses: IndexMap<RecordId, Arc<Failure>, FxBuildHasher>,
    /// The positions of the records that are unavailable, with the version of that set at which they were found.
    unavailable: RefCell<(u64, Arc<[u32]>)>,
    is_examination_due: bool,
    copies: ListCopies,
    /// Some record may have moved since the copies were last reviewed.
    is_doubted: bool,
}

#[derive(Debug, Default)]
struct Progress {
    /// The records before this position were readable when they were last looked at.
    readable: usize,
    /// Whether the list's tasks have been told that every record is readable.
    is_complete: bool,
    /// The first record that was found to have failed for good.
    failure: Option<(RecordId, Arc<Failure>)>,
}

fn bytes_of(records: &[RecordId]) -> usize {
    size_of::<InputList>() + size_of_val(records)
}

/// These methods let tasks share a list, and keep the list's records alive.
impl InputLists {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn records(&self, id: InputListId) -> &[RecordId] {
        &self.all[&id].records
    }

    /// The records of the longest list that unfinished tasks use, and the indices that those read of every record.
    pub fn longest_in_use(&self, ctx: &Context, table: &TaskTable) -> Option<(&[RecordId], Set<u32>)> {
        let (&id, list) = self.all.iter().filter(|(_, it)| it.users > 0).max_by_key(|(_, it)| it.records.len())?;
        let index_of = |&serial: &u64| {
            let task = table.get(ctx.own_record(serial)).filter(|task| task.is_unfinished())?;
            match task.dependencies()?.inputs {
                Some((its_list, InputIndices::Same(index))) if its_list == id => Some(index),
                _ => None,
            }
        };
        Some((&list.records[..], list.tasks.iter().filter_map(index_of).collect()))
    }

    /// The part of a list's memory that is due to each task that names it.
    pub fn share_of_bytes(&self, id: InputListId) -> usize {
        bytes_of(self.records(id)) / self.count_of(id)
    }

    pub fn count_of(&self, id: InputListId) -> usize {
        self.all[&id].refs
    }

    pub fn inputs_of<'a>(&'a self, task: &'a Task) -> Inputs<'a> {
        match task.dependencies().and_then(|dependencies| dependencies.inputs.as_ref()) {
            Some((id, indices)) => Inputs::Listed(self.records(*id), indices),
            None => Inputs::Inline(task.inline_inputs()),
        }
    }

    /// The task's inputs whose records are unavailable, in order. They are found once for all the tasks of a list, each of
    /// which asks whenever a loss changes.
    pub fn unavailable_inputs<'a>(
        &'a self,
        objects: &Objects,
        task: &'a Task,
    ) -> impl Iterator<Item = ObjectId> + use<'a> {
        let (inputs, unavailable) = (self.inputs_of(task), objects.unavailable());
        let find =
            || (0..inputs.len() as u32).filter(|&at| unavailable.contains(inputs.at(at as usize).record)).collect();
        let positions: Arc<[u32]> = task.input_list().map_or_else(find, |id| {
            let mut known = self.all[&id].unavailable.borrow_mut();
            if known.0 != unavailable.version() {
                *known = (unavailable.version(), find());
            }
            known.1.clone()
        });
        (0..positions.len()).map(move |nth| inputs.at(positions[nth] as usize))
    }

    /// The list that the latest task named, if it has exactly the records of these inputs.
    pub fn latest_matching(&self, inputs: &[ObjectId]) -> Option<InputListId> {
        let records = inputs.iter().map(|input| input.record);
        self.latest.filter(|id| self.all.get(id).is_some_and(|list| list.records.iter().copied().eq(records)))
    }

    pub fn is_in_use(&self, id: InputListId) -> bool {
        self.all.get(&id).is_some_and(|list| list.users > 0)
    }

    fn list(&mut self, id: InputListId) -> &mut InputList {
        self.all.get_mut(&id).expect("a list lasts as long as any ref to it")
    }

    /// Finds or makes the list of these inputs, and adds a ref to it.
    pub fn intern(&mut self, ctx: &Context, objects: &mut Objects, inputs: &[ObjectId]) -> (InputListId, InputIndices) {
        let id = self.latest_matching(inputs).unwrap_or_else(|| {
            let records: Vec<RecordId> = inputs.iter().map(|input| input.record).collect();
            self.by_records.get(&records[..]).copied().unwrap_or_else(|| self.insert(ctx, objects, records.into()))
        });
        self.latest = Some(id);
        self.list(id).refs += 1;
        (id, InputIndices::of(inputs.iter().map(|input| input.index)))
    }

    fn insert(&mut self, ctx: &Context, objects: &mut Objects, records: Arc<[RecordId]>) -> InputListId {
        records.iter().filter(|record| record.owner == ctx.id()).for_each(|&record| objects.add_lineage_ref(record));
        self.last_id += 1;
        self.bytes += bytes_of(&records);
        let id = InputListId(self.last_id);
        self.by_records.insert(records.clone(), id);
        self.all.insert(id, InputList { records, ..InputList::default() });
        id
    }

    pub fn release(&mut self, ctx: &Context, objects: &mut Objects, id: InputListId) {
        let list = self.list(id);
        list.refs -= 1;
        if list.refs == 0 {
            let records = self.all.remove(&id).expect("the list was just counted").records;
            self.by_records.remove(&records);
            self.bytes -= bytes_of(&records);
            records.iter().filter(|it| it.owner == ctx.id()).for_each(|&record| objects.release_lineage_ref(record));
        }
    }

    pub fn add_user(&mut self, ctx: &Context, objects: &mut Objects, id: InputListId) {
        let list = self.list(id);
        list.refs += 1;
        list.users += 1;
        if list.users > 1 {
            return;
        }
        for &record in list.records.iter() {
            objects.pin(record);
            if objects[record].is_pending() {
                objects.watch(ctx, record, Watcher::InputList(id));
            }
        }
        self.restart_walk(id);
    }

    pub fn remove_user(&mut self, ctx: &mut Context, objects: &mut Objects, id: InputListId) {
        let list = self.list(id);
        list.users -= 1;
        if list.users == 0 {
            (list.tasks, list.watched, list.transient_losses) = Default::default();
            mem::take(&mut list.copies).forget(ctx, id);
            list.records.iter().for_each(|&record| objects.unpin(record));
            self.release_timer.on_list_unused(id);
        }
        self.release(ctx, objects, id);
    }

    /// Call this before `remove_user` for a task whose result is stored. Other tasks do not add to what the stores hold.
    pub fn on_result_stored(&mut self, id: InputListId, has_second_copy: bool) {
        self.release_timer.on_result_stored(id, has_second_copy);
    }

    pub fn on_store_full(&mut self, now: Time) {
        self.release_timer.on_store_full(now);
    }

    pub fn release_read_inputs_soon(&mut self, now: Time) {
        self.release_timer.make_due(now);
    }

    /// Releases the objects whose readers have finished, although other tasks still pin their records.
    pub fn release_read_inputs(&mut self, ctx: &Context, objects: &mut Objects, table: &TaskTable) {
        let Some(lists) = self.release_timer.lists_if_due(ctx.now()) else { return };
        let (mut pins, mut wanted, mut readers) =
            (IndexMap::<RecordId, u32, FxBuildHasher>::default(), Set::default(), 0);
        for (id, list) in lists.iter().map(|&id| (id, &self.all[&id])) {
            readers += list.users;
            if list.add_wanted_indices(ctx, table, id, &mut wanted) {
                list.records.iter().for_each(|&record| *pins.entry(record).or_default() += 1);
            }
        }
        self.release_timer.on_released(readers);
        objects.release_early(pins.into_iter(), wanted.into_iter());
    }

    /// Adds an unfinished task as a user. The task is advanced whenever the state of the list changes.
    pub fn add_task(&mut self, ctx: &Context, objects: &mut Objects, table: &TaskTable, id: InputListId, serial: u64) {
        self.add_user(ctx, objects, id);
        // An input that was freed may have been computed again since the list last looked at it.
        if matches!(self.state(id), InputState::Failed(_, failure) if failure.is_loss()) {
            self.restart_walk(id);
        }
        let list = self.list(id);
        if list.tasks.len() > 2 * list.users + 16 {
            list.tasks.retain(|&other| table.get(ctx.own_record(other)).is_some_and(Task::is_unfinished));
        }
        list.tasks.push(serial);
    }

    /// The serials of every list's unfinished tasks, and of some that have finished.
    pub fn all_tasks(&self) -> impl Iterator<Item = u64> {
        self.all.values().flat_map(|list| &list.tasks).copied()
    }

    /// Sends a list whose records are all ready to the node that is to run this task, unless the node's copy will do.
    pub fn send(&mut self, ctx: &mut Context, objects: &Objects, id: InputListId, serial: u64, node: NodeId) {
        let InputList { records, copies, .. } = self.list(id);
        copies.send(ctx, objects, (id, records), (serial, node));
    }

    pub fn on_input_missed(&mut self, id: InputListId, serial: u64, node: NodeId) {
        self.list(id).copies.on_miss(serial, node);
    }

    pub fn check_invariants(&self, objects: &Objects, table: &TaskTable) {
        let mut named = Map::<InputListId, (usize, usize)>::default();
        for (id, task) in table.iter().filter_map(|(_, task)| Some((task.input_list()?, task))) {
            let (tasks, unfinished) = named.entry(id).or_default();
            (*tasks, *unfinished) = (*tasks + 1, *unfinished + usize::from(task.is_unfinished()));
        }
        for (id, list) in &self.all {
            let (tasks, unfinished) = named.remove(id).unwrap_or_default();
            assert!(list.users >= unfinished && list.refs == tasks + list.users, "the refs to {id:?} are miscounted");
            let is_pinned = |&record: &RecordId| objects.get(record).is_some_and(Record::is_pinned);
            assert!(list.users == 0 || list.records.iter().all(is_pinned), "an input in {id:?} is not pinned");
        }
        assert!(named.is_empty(), "a task names an input list that is gone");
        assert_eq!(self.by_records.len(), self.all.len(), "an input list cannot be found by its records");
        assert_eq!(self.bytes, self.all.values().map(|list| bytes_of(&list.records)).sum(), "bytes are miscounted");
    }
}

/// These methods wait for a list's records to become readable. The serials of the tasks that a change affects are added
/// to `to_advance`.
impl InputLists {
    pub fn state(&self, id: InputListId) -> InputState<'_> {
        let list = &self.all[&id];
        match (&list.progress, list.transient_losses.first()) {
            (Progress { failure: Some((record, failure)), .. }, _) => InputState::Failed(*record, failure),
            (_, Some((record, loss))) => InputState::Blocked(*record, loss),
            (Progress { is_complete: true, .. }, None) => InputState::Ready,
            _ => InputState::Pending,
        }
    }

    pub fn unread(&self, id: InputListId) -> &[RecordId] {
        let list = &self.all[&id];
        list.records.get(list.progress.readable..).unwrap_or_default()
    }

    /// Makes the list pending until its records have been looked at again, and has the nodes' copies reviewed.
    pub fn restart_walk(&mut self, id: InputListId) {
        self.doubt(id);
        self.list(id).renew_if_doubted();
    }

    fn doubt(&mut self, id: InputListId) {
        let list = self.list(id);
        (list.progress, list.is_doubted) = (Progress::default(), true);
        self.examine_soon(id);
    }

    /// Call this when one of the list's tasks has stopped waiting, since what it waited for may have moved.
    pub fn renew_if_doubted(&mut self, id: InputListId) {
        self.list(id).renew_if_doubted();
    }

    /// While parts of records are missing, this happens at every tick. The lists are then not sent to every node each time, since
    /// the tasks that can run find their inputs where they were.
    pub fn restart_all_walks(&mut self, has_parts_missing: bool) {
        let in_use: Vec<InputListId> = self.all.iter().filter(|(_, list)| list.users > 0).map(|(id, _)| *id).collect();
        for id in in_use {
            if has_parts_missing { self.doubt(id) } else { self.restart_walk(id) }
        }
    }

    fn examine_soon(&mut self, id: InputListId) {
        if !mem::replace(&mut self.list(id).is_examination_due, true) {
            self.to_examine.push_back(id);
        }
    }

    pub fn has_lists_to_examine(&self) -> bool {
        !self.to_examine.is_empty()
    }

    pub fn next_to_examine(&mut self) -> Option<InputListId> {
        self.to_examine.pop_front()
    }

    pub fn on_record_changed(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        id: InputListId,
        record: RecordId,
        to_advance: &mut VecDeque<u64>,
    ) {
        let Some(list) = self.all.get_mut(&id).filter(|list| list.users > 0) else { return };
        list.note(record, objects.readability_as_input(ctx, record.object(0)), to_advance);
        if objects[record].is_pending() {
            return objects.watch(ctx, record, Watcher::InputList(id));
        }
        list.watched.take_if(|watched| *watched == record);
        if list.records.get(list.progress.readable) == Some(&record) {
            self.examine_soon(id);
        }
    }

    /// Continues the walk over a list.
    pub fn examine(&mut self, ctx: &Context, objects: &mut Objects, id: InputListId, to_advance: &mut VecDeque<u64>) {
        let Some(list) = self.all.get_mut(&id) else { return };
        list.is_examination_due = false;
        if list.users == 0 || list.progress.is_complete {
            return;
        }
        let (from, mut first_unreadable) = (list.progress.readable, None);
        for position in from..list.records.len() {
            let record = list.records[position];
            let readability = objects.readability_as_input(ctx, record.object(0));
            let is_readable = match readability {
                Readability::BeingLocated => objects.unavailable().is_partly_sought(record),
                _ => matches!(readability, Readability::Readable),
            };
            if !list.transient_losses.is_empty() || matches!(readability, Readability::Failed(_)) {
                list.note(record, readability, to_advance);
            }
            if !is_readable {
                first_unreadable.get_or_insert(position);
                // A walk from the start looks at every record for failures. Watchers report the later failures.
                if from > 0 {
                    break;
                }
            }
        }
        list.progress.readable = first_unreadable.unwrap_or(list.records.len());
        match first_unreadable.map(|position| list.records[position]) {
            Some(record) if objects[record].is_pending() => {}
            Some(record) => {
                list.renew_if_doubted();
                if list.watched.replace(record) != Some(record) {
                    objects.watch(ctx, record, Watcher::InputList(id));
                }
            }
            None => {
                (list.progress.is_complete, list.progress.failure) = (true, None);
                to_advance.extend(&list.tasks);
                if list.records.iter().any(|&it| objects[it].locations().is_some_and(|it| it.pieces > 1)) {
                    self.release_timer.on_list_ready(id);
                }
            }
        }
    }
}

impl InputList {
    fn renew_if_doubted(&mut self) {
        if mem::take(&mut self.is_doubted) {
            self.copies.review_before_next_use();
        }
    }

    /// Adds the indices that the list's tasks want of any record. Returns false if it has other users, which want all.
    fn add_wanted_indices(&self, ctx: &Context, table: &TaskTable, id: InputListId, wanted: &mut Set<u32>) -> bool {
        let indices_of = |serial| {
            let task = table.get(ctx.own_record(serial)).filter(|task| task.is_unfinished())?;
            task.dependencies()?.inputs.as_ref().filter(|(list, _)| *list == id).map(|(_, indices)| indices)
        };
        let mut users = 0;
        for indices in Set::from_iter(self.tasks.iter().copied()).into_iter().filter_map(indices_of) {
            match indices {
                InputIndices::Same(index) => wanted.extend([*index]),
                InputIndices::Each(indices) => wanted.extend(indices),
            }
            users += 1;
        }
        users == self.users
    }

    /// Takes in the readability of one record, and has the tasks advanced if what they would be told has changed.
    fn note(&mut self, record: RecordId, readability: Readability, to_advance: &mut VecDeque<u64>) {
        let losses = &mut self.transient_losses;
        let is_news = match readability {
            Readability::Failed(loss) if loss.is_transient() => {
                let (position, before) = losses.insert_full(record, loss.clone());
                position == 0 && before != Some(loss)
            }
            Readability::Failed(failure) => {
                let is_first = self.progress.failure.is_none();
                self.progress.failure.get_or_insert((record, failure));
                is_first
            }
            _ => losses.swap_remove_full(&record).is_some_and(|(position, _, loss)| {
                position == 0 && losses.first().is_none_or(|(_, next)| *next != loss)
            }),
        };
        if is_news {
            to_advance.extend(&self.tasks);
        }
    }
}
