//! What has become of an attempt. A process asks this if it gives attempts something that cannot be given twice, as a queue
//! does. The question changes nothing.

use super::Tasks;
use crate::owner::objects::{Objects, Record};
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::task::{Fate, Prospect};

impl Tasks {
    /// An attempt of a task that has its outcome is taken to have counted unless it is known to have lost.
    pub fn fate_of(&self, objects: &Objects, attempt_id: AttemptId, worker: OwnerId) -> (Fate, Prospect) {
        let task = self.table.get(attempt_id.record);
        let prospect = match task {
            None => Prospect::Over,
            Some(task) if task.template.replaces.is_some() => Prospect::MayRerun,
            Some(_) if objects.get(attempt_id.record).is_some_and(Record::is_pending) => Prospect::Undecided,
            Some(_) => Prospect::MayRerun,
        };
        let fate = match (self.in_flight.contains(attempt_id), prospect) {
            _ if self.losers.has_run(attempt_id, worker) => Fate::Lost,
            (true, Prospect::Undecided) => Fate::Running,
            (true, _) => Fate::Repeating,
            (false, Prospect::Undecided) => self.losers.fate_of(attempt_id).unwrap_or(Fate::Lost),
            (false, _) => self.losers.fate_of(attempt_id).unwrap_or(Fate::Counted),
        };
        (fate, prospect)
    }
}
