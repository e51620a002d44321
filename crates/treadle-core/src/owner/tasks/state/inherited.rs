//! The finished tasks that workers left to the driver as they exited.

use crate::Map;
use crate::protocol::ids::{Attempt, RecordId, Span};
use crate::protocol::message::SavedTask;

/// The results of inherited tasks are stored under attempt numbers from this one on. No worker's attempt had such a number.
const LOWEST_ATTEMPT: u32 = 1 << 30;
const ATTEMPTS_OF_ONE_RERUN: u32 = 1 << 10;

#[derive(Debug, Default)]
pub struct InheritedTasks {
    all: Map<RecordId, Inherited>,
    reruns_begun: u32,
}

#[derive(Debug)]
struct Inherited {
    task: SavedTask,
    /// Whether the driver has the task's record for its own sake, and not only as an input of other tasks.
    is_wanted: bool,
    /// How many inputs of other inherited tasks this task makes.
    readers: usize,
    is_running: bool,
    /// A rerun has failed, or has given other bytes.
    is_spent: bool,
}

impl InheritedTasks {
    /// The task that can make this record again.
    pub fn get(&self, id: RecordId) -> Option<&SavedTask> {
        self.all.get(&id).filter(|it| !it.is_spent).map(|it| &it.task)
    }

    pub fn keeps_any(&self) -> bool {
        !self.all.is_empty()
    }

    pub fn is_running(&self, id: RecordId) -> bool {
        self.all.get(&id).is_some_and(|it| it.is_running)
    }

    /// Keeps a task, which comes after those that make its inputs. Returns the objects that the caller must keep alive.
    pub fn insert(&mut self, task: SavedTask, is_wanted: bool) -> Vec<Span> {
        let kept = self.leaves_of(&task);
        for record in task.inputs.iter().map(|input| input.record).filter(|it| it.owner == task.id.owner) {
            self.all.entry(record).and_modify(|it| it.readers += 1);
        }
        self.all.insert(task.id, Inherited { task, is_wanted, readers: 0, is_running: false, is_spent: false });
        kept
    }

    fn leaves_of(&self, task: &SavedTask) -> Vec<Span> {
        let is_leaf = |record: RecordId| record.owner != task.id.owner || !self.all.contains_key(&record);
        let inputs = task.inputs.iter().filter(|input| is_leaf(input.record));
        inputs.map(|input| input.span()).chain(task.nested.iter().copied()).collect()
    }

    /// The record has been freed. Drops the tasks that no other task needs, and returns the objects to release.
    pub fn on_freed(&mut self, id: RecordId) -> Vec<Span> {
        self.all.entry(id).and_modify(|it| it.is_wanted = false);
        let (mut to_visit, mut released) = (vec![id], Vec::new());
        while let Some(id) = to_visit.pop() {
            if self.all.get(&id).is_some_and(|it| !it.is_wanted && it.readers == 0)
                && let Some(Inherited { task, .. }) = self.all.remove(&id)
            {
                released.extend(self.leaves_of(&task));
                for record in task.inputs.iter().map(|input| input.record).filter(|it| it.owner == id.owner) {
                    self.all.entry(record).and_modify(|it| it.readers -= 1);
                    to_visit.push(record);
                }
            }
        }
        released
    }

    /// Returns the first of the attempt numbers under which this rerun's result may be stored.
    pub fn begin_rerun(&mut self, id: RecordId) -> Attempt {
        self.all.entry(id).and_modify(|it| it.is_running = true);
        self.reruns_begun = (self.reruns_begun + 1) % (LOWEST_ATTEMPT / ATTEMPTS_OF_ONE_RERUN);
        Attempt(LOWEST_ATTEMPT + self.reruns_begun * ATTEMPTS_OF_ONE_RERUN)
    }

    pub fn end_rerun(&mut self, id: RecordId, is_spent: bool) {
        self.all.entry(id).and_modify(|it| (it.is_running, it.is_spent) = (false, is_spent));
    }

    /// The records whose tasks are kept for those records' own sake.
    pub fn wanted(&self) -> impl Iterator<Item = RecordId> {
        self.all.iter().filter(|(_, it)| it.is_wanted).map(|(id, _)| *id)
    }
}
