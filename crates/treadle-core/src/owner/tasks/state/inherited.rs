//! The tasks that workers have left to the driver, for when those workers are gone.
//!
//! A task is kept for as long as its creator keeps it. Once the creator has gone, it is kept for as long as the driver has
//! one of its records, or keeps a task that reads one.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Bound;
use std::sync::Arc;

use crate::protocol::ids::{Attempt, FunctionId, OwnerId, RecordId, Span};
use crate::protocol::message::SavedTask;
use crate::protocol::task::Function;
use crate::{Map, Set};

/// The results of inherited tasks are stored under attempt numbers from this one on. No worker's attempt had such a number.
const LOWEST_ATTEMPT: u32 = 1 << 30;
const ATTEMPTS_OF_ONE_RERUN: u32 = 1 << 10;

#[derive(Debug, Default)]
pub struct InheritedTasks {
    /// Each task's own record, which is followed by its items.
    all: BTreeMap<RecordId, Inherited>,
    /// Each function, with the number of tasks that have it.
    functions: Map<FunctionId, (Arc<Function>, usize)>,
    bytes: usize,
    reruns_begun: u32,
    /// The records that a run in their silent creator's place has failed to repeat. None is tried again during that silence.
    failed_stand_ins: Set<RecordId>,
}

#[derive(Debug, Default)]
struct Inherited {
    /// The task, without its function. An item has none of its own.
    task: Option<Box<SavedTask>>,
    /// It is `None` while a generator has yet to end, and once a rerun of one has failed to repeat its last piece.
    digest: Option<u64>,
    /// The inherited records that the task reads. For an item, its task.
    producers: Vec<RecordId>,
    /// Whether the record is kept for its own sake, and not only for the records that are made from it.
    is_wanted: bool,
    /// How often this record is listed in the `producers` of others.
    readers: usize,
    has_ended: bool,
    is_running: bool,
    /// Whether the latest run began while the creator was only silent.
    is_stand_in: bool,
}

/// These methods take in what workers send, and drop what nobody needs.
impl InheritedTasks {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps a task, which comes after those that make its inputs. Returns the objects that the caller must keep alive.
    pub fn insert_task(&mut self, task: SavedTask, function: &Arc<Function>) -> Vec<Span> {
        if self.all.contains_key(&task.id) {
            return Vec::new();
        }
        let task = SavedTask { function: None, ..task };
        let (_, users) = self.functions.entry(task.template.function).or_insert_with(|| (function.clone(), 0));
        *users += 1;
        self.bytes += task.weight() + if *users == 1 { function.code.len() } else { 0 };
        let inputs = task.inputs.iter().map(|input| input.record).filter(|input| input.owner == task.id.owner);
        let (producers, held) = (inputs.filter(|input| self.all.contains_key(input)).collect(), task.held.clone());
        self.insert(task.id, Inherited { task: Some(task.into()), producers, ..Inherited::default() });
        held
    }

    /// Notes the digest of a task's own record or of one of its items, if the task is kept.
    pub fn insert_result(&mut self, id: RecordId, digest: u64) {
        if self.all.contains_key(&id.task()) && !self.all.contains_key(&id) {
            self.insert(id, Inherited { producers: vec![id.task()], ..Inherited::default() });
        }
        self.all.entry(id).and_modify(|it| (it.digest, it.has_ended) = (Some(digest), true));
    }

    fn insert(&mut self, id: RecordId, inherited: Inherited) {
        inherited.producers.iter().for_each(|&producer| _ = self.all.entry(producer).and_modify(|it| it.readers += 1));
        self.all.insert(id, Inherited { is_wanted: true, ..inherited });
    }

    pub fn mark_wanted(&mut self, id: RecordId) {
        self.all.entry(id).and_modify(|it| it.is_wanted = true);
    }

    /// Nobody wants the record for its own sake any more. Returns the objects to release.
    pub fn mark_unwanted(&mut self, id: RecordId) -> Vec<Span> {
        self.all.entry(id).and_modify(|it| it.is_wanted = false);
        if self.is_needless(id) { self.remove(id) } else { Vec::new() }
    }

    fn is_needless(&self, id: RecordId) -> bool {
        self.all.get(&id).is_some_and(|it| !it.is_wanted && it.readers == 0)
    }

    /// Drops an item, or a task with its items, and whatever was kept only for them. Returns the objects to release.
    pub fn remove(&mut self, id: RecordId) -> Vec<Span> {
        let (mut to_remove, mut released) = (vec![id], Vec::new());
        if id.item == 0 {
            to_remove.extend(self.records_of(id));
        }
        while let Some(id) = to_remove.pop() {
            let Some(Inherited { task, producers, .. }) = self.all.remove(&id) else { continue };
            for producer in producers {
                self.all.entry(producer).and_modify(|it| it.readers -= 1);
                to_remove.extend(self.is_needless(producer).then_some(producer));
            }
            if let Some(mut task) = task {
                self.bytes -= task.weight();
                self.release_function(task.template.function);
                released.extend(mem::take(&mut task.held));
            }
        }
        released
    }

    /// A rerun has not repeated this record. Its generator is kept for its other records. Returns the objects to release.
    pub fn forget_result(&mut self, id: RecordId) -> Vec<Span> {
        self.all.entry(id).and_modify(|it| it.digest = None);
        self.mark_unwanted(id)
    }

    fn release_function(&mut self, id: FunctionId) {
        let (function, users) = self.functions.get_mut(&id).expect("a function is kept as long as its tasks");
        *users -= 1;
        if *users == 0 {
            self.bytes -= function.code.len();
            self.functions.remove(&id);
        }
    }
}

/// These methods look tasks up, and follow their reruns.
impl InheritedTasks {
    /// The task that can make this record again, and its function.
    pub fn get(&self, id: RecordId) -> Option<(&SavedTask, &Arc<Function>)> {
        let task = self.digest_of(id).and(self.all.get(&id.task()))?.task.as_ref()?;
        Some((task, &self.functions[&task.template.function].0))
    }

    pub fn digest_of(&self, id: RecordId) -> Option<u64> {
        self.all.get(&id)?.digest
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn tasks(&self) -> impl Iterator<Item = RecordId> {
        self.all.keys().copied().filter(|id| id.item == 0)
    }

    pub fn next_task_after(&self, task: Option<RecordId>) -> Option<RecordId> {
        let from = task.map_or(Bound::Unbounded, |task| Bound::Excluded(RecordId { item: u32::MAX, ..task }));
        self.all.range((from, Bound::Unbounded)).map(|(id, _)| *id).find(|id| id.item == 0)
    }

    /// A task that is kept, with the memory that is due to it. The tasks of one function count for it equally.
    pub fn task_and_share_of_bytes(&self, id: RecordId) -> (&SavedTask, usize) {
        let task = self.all[&id].task.as_deref().expect("only an item has no task of its own");
        let (function, users) = &self.functions[&task.template.function];
        (task, task.weight() + function.code.len() / users)
    }

    pub fn producers_of(&self, task: RecordId) -> impl Iterator<Item = RecordId> {
        self.all[&task].producers.iter().copied()
    }

    /// The task's own record and its items, in order.
    pub fn records_of(&self, task: RecordId) -> impl DoubleEndedIterator<Item = RecordId> {
        self.all.range(task..=RecordId { item: u32::MAX, ..task }).map(|(id, _)| *id)
    }

    pub fn records_created_by(&self, owner: OwnerId) -> impl Iterator<Item = RecordId> {
        let from = RecordId { owner, serial: 0, item: 0 };
        self.all.range(from..).map(|(id, _)| *id).take_while(move |id| id.owner == owner)
    }

    /// Makes weak the refs of this kind that the tasks hold. Returns them as they were, for the caller to recount.
    pub fn weaken(&mut self, is_such: impl Fn(Span) -> bool) -> Vec<Span> {
        let held = self.all.values_mut().filter_map(|it| it.task.as_mut()).flat_map(|task| &mut task.held);
        held.filter(|span| !span.is_weak() && is_such(**span)).map(|span| mem::replace(span, span.weak())).collect()
    }

    /// The tasks that keep such an object alive, and are not being run.
    pub fn keeping(&self, mut is_such: impl FnMut(&Span) -> bool) -> impl Iterator<Item = RecordId> {
        let idle = self.all.values().filter(|it| !it.is_running).filter_map(|it| it.task.as_ref());
        idle.filter(move |task| task.held.iter().any(&mut is_such)).map(|task| task.id)
    }

    /// Whether the task's first run is known to have ended.
    pub fn has_ended(&self, task: RecordId) -> bool {
        self.all.get(&task).is_some_and(|it| it.has_ended)
    }

    pub fn is_running(&self, task: RecordId) -> bool {
        self.all.get(&task).is_some_and(|it| it.is_running)
    }

    /// Returns the first of the attempt numbers under which this rerun's results may be stored.
    pub fn begin_rerun(&mut self, task: RecordId, is_stand_in: bool) -> Attempt {
        self.all.entry(task).and_modify(|it| (it.is_running, it.is_stand_in) = (true, is_stand_in));
        self.reruns_begun = (self.reruns_begun + 1) % (LOWEST_ATTEMPT / ATTEMPTS_OF_ONE_RERUN);
        Attempt(LOWEST_ATTEMPT + self.reruns_begun * ATTEMPTS_OF_ONE_RERUN)
    }

    pub fn is_standing_in(&self, task: RecordId) -> bool {
        self.all.get(&task).is_some_and(|it| it.is_running && it.is_stand_in)
    }

    pub fn note_failed_stand_in(&mut self, id: RecordId) {
        self.failed_stand_ins.insert(id);
    }

    pub fn has_stand_in_failed(&self, id: RecordId) -> bool {
        self.failed_stand_ins.contains(&id)
    }

    pub fn forget_failed_stand_ins(&mut self, is_silence_over: impl Fn(OwnerId) -> bool) {
        self.failed_stand_ins.retain(|id| !is_silence_over(id.owner));
    }

    pub fn end_rerun(&mut self, task: RecordId) {
        self.all.entry(task).and_modify(|it| it.is_running = false);
    }
}
