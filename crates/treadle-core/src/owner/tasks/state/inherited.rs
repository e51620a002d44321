//! The finished tasks that workers have left to the driver, for when those workers are gone.

use std::sync::Arc;

use crate::Map;
use crate::protocol::ids::{Attempt, FunctionId, RecordId, Span};
use crate::protocol::message::SavedTask;
use crate::protocol::task::Function;

/// The results of inherited tasks are stored under attempt numbers from this one on. No worker's attempt had such a number.
const LOWEST_ATTEMPT: u32 = 1 << 30;
const ATTEMPTS_OF_ONE_RERUN: u32 = 1 << 10;
/// Beyond this many bytes no more tasks are kept, and their results rely on their replicas once their workers are gone.
const MOST_BYTES: usize = 256 << 20;

#[derive(Debug, Default)]
pub struct InheritedTasks {
    all: Map<RecordId, Inherited>,
    /// Each function, with the number of tasks that have it.
    functions: Map<FunctionId, (Arc<Function>, usize)>,
    bytes: usize,
    reruns_begun: u32,
}

#[derive(Debug)]
struct Inherited {
    /// The task, without its function.
    task: SavedTask,
    /// For each input that another inherited task makes, that task.
    producers: Vec<RecordId>,
    /// The other inputs, and the refs inside the arguments. The driver keeps these objects alive.
    kept: Vec<Span>,
    /// Whether the driver has the task's record for its own sake, and not only as an input of other tasks.
    is_wanted: bool,
    /// How often this task is listed in the `producers` of others.
    readers: usize,
    is_running: bool,
    /// A rerun has failed, or has given other bytes.
    is_spent: bool,
}

impl InheritedTasks {
    /// The task that can make this record again, and its function.
    pub fn get(&self, id: RecordId) -> Option<(&SavedTask, &Arc<Function>)> {
        let task = &self.all.get(&id).filter(|it| !it.is_spent)?.task;
        Some((task, &self.functions[&task.template.function].0))
    }

    pub fn keeps_any(&self) -> bool {
        !self.all.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.bytes < MOST_BYTES
    }

    pub fn is_running(&self, id: RecordId) -> bool {
        self.all.get(&id).is_some_and(|it| it.is_running)
    }

    /// Keeps a task, which comes after those that make its inputs. Returns the objects that the caller must keep alive.
    pub fn insert(&mut self, task: SavedTask, function: &Arc<Function>, is_wanted: bool) -> Vec<Span> {
        if let Some(known) = self.all.get_mut(&task.id) {
            known.is_wanted |= is_wanted;
            return Vec::new();
        }
        let (task, mut producers, mut kept) = (SavedTask { function: None, ..task }, Vec::new(), Vec::new());
        for input in &task.inputs {
            match self.all.get_mut(&input.record).filter(|_| input.record.owner == task.id.owner) {
                Some(producer) => {
                    producer.readers += 1;
                    producers.push(input.record);
                }
                None => kept.push(input.span()),
            }
        }
        kept.extend(&task.nested);
        let (_, users) = self.functions.entry(task.template.function).or_insert_with(|| (function.clone(), 0));
        *users += 1;
        self.bytes += task.weight() + if *users == 1 { function.code.len() } else { 0 };
        let (id, readers, is_running, is_spent) = (task.id, 0, false, false);
        self.all
            .insert(id, Inherited { task, producers, kept: kept.clone(), is_wanted, readers, is_running, is_spent });
        kept
    }

    /// The record has been freed. Drops the tasks that no other task needs, and returns the objects to release.
    pub fn on_freed(&mut self, id: RecordId) -> Vec<Span> {
        self.all.entry(id).and_modify(|it| it.is_wanted = false);
        let (mut to_visit, mut released) = (vec![id], Vec::new());
        while let Some(id) = to_visit.pop() {
            if self.all.get(&id).is_some_and(|it| !it.is_wanted && it.readers == 0)
                && let Some(Inherited { task, producers, kept, .. }) = self.all.remove(&id)
            {
                self.bytes -= task.weight();
                self.release_function(task.template.function);
                producers.iter().for_each(|&producer| _ = self.all.entry(producer).and_modify(|it| it.readers -= 1));
                to_visit.extend(producers);
                released.extend(kept);
            }
        }
        released
    }

    fn release_function(&mut self, id: FunctionId) {
        let (function, users) = self.functions.get_mut(&id).expect("a function is kept as long as its tasks");
        *users -= 1;
        if *users == 0 {
            self.bytes -= function.code.len();
            self.functions.remove(&id);
        }
    }

    /// Returns the first of the attempt numbers under which this rerun's result may be stored.
    pub fn begin_rerun(&mut self, id: RecordId) -> Attempt {
        self.all.entry(id).and_modify(|it| it.is_running = true);
        self.reruns_begun = (self.reruns_begun + 1) % (LOWEST_ATTEMPT / ATTEMPTS_OF_ONE_RERUN);
        Attempt(LOWEST_ATTEMPT + self.reruns_begun * ATTEMPTS_OF_ONE_RERUN)
    }

    pub fn end_rerun(&mut self, id: RecordId, is_spent: bool) {
        self.all.entry(id).and_modify(|it| (it.is_running, it.is_spent) = (false, it.is_spent || is_spent));
    }

    /// The tasks that keep such an object alive, and are not being run.
    pub fn keeping(&self, mut is_such: impl FnMut(&Span) -> bool) -> impl Iterator<Item = RecordId> {
        self.all.iter().filter(move |(_, it)| !it.is_running && it.kept.iter().any(&mut is_such)).map(|(id, _)| *id)
    }

    /// The task will not be run again. Returns the objects to release.
    pub fn give_up_on(&mut self, id: RecordId) -> Vec<Span> {
        let Some(it) = self.all.get_mut(&id) else { return Vec::new() };
        it.is_spent = true;
        std::mem::take(&mut it.kept)
    }
}
