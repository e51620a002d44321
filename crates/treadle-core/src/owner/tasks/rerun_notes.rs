//! What an accepted result leaves for the task's reruns, so that they can give the same bytes.
//!
//! A result may hold something that no rerun could derive, such as the id of a class that a subtask has defined. Its worker
//! then adds a note, which joins the task's arguments. The owner reads neither.

use super::Tasks;
use crate::owner::objects::{Objects, Record};
use crate::protocol::ids::RecordId;
use crate::protocol::message::{AttemptReport, AttemptResult};
use crate::protocol::wire::Blob;

#[derive(Debug)]
pub struct RerunNote {
    record: RecordId,
    note: Box<Blob>,
}

impl RerunNote {
    /// Takes the note out of a report that may be the first to give its record a value.
    pub fn take(objects: &Objects, report: &mut AttemptReport) -> Option<Self> {
        let (record, AttemptResult::Succeeded(output)) = (report.attempt_id.record, &mut report.result) else {
            return None;
        };
        let note = output.rerun_note.take()?;
        (!objects.get(record).is_some_and(Record::is_ready)).then_some(Self { record, note })
    }
}

impl Tasks {
    /// Call this once the note's report has been acted on. The note of a result that did not count is dropped.
    pub fn keep_rerun_note(&mut self, objects: &Objects, RerunNote { record, note }: RerunNote) {
        if objects.get(record).is_some_and(Record::is_ready) && self.table.get(record.task()).is_some() {
            self.table.extend_arguments(record.task(), &note);
        }
    }
}
