//! Which of an exiting worker's unfinished tasks and living actors are needed by other processes.

use super::Tasks;
use super::state::table::Task;
use crate::Set;
use crate::owner::objects::Objects;
use crate::protocol::ids::RecordId;

impl Tasks {
    pub fn unfinished(&self) -> impl Iterator<Item = (RecordId, &Task)> {
        self.table.iter().filter(|(_, task)| task.is_unfinished())
    }

    /// The records to which other processes may have refs, if only because a task's arguments have carried a ref there.
    pub fn lent_records(&self, objects: &Objects) -> Set<RecordId> {
        let in_arguments = self.unfinished().flat_map(|(_, task)| task.nested_refs());
        objects.lent_records(in_arguments.copied())
    }

    /// Returns these records, and every record without which an unfinished task among them could not finish.
    pub fn with_dependencies(&self, mut to_visit: Vec<RecordId>) -> Set<RecordId> {
        let mut found = Set::default();
        while let Some(id) = to_visit.pop().map(RecordId::task) {
            if found.insert(id)
                && let Some(task) = self.get(id).filter(|task| task.is_unfinished())
            {
                to_visit.extend(self.inputs(task).map(|input| input.record).chain(task.target.actor()));
            }
        }
        found
    }
}
