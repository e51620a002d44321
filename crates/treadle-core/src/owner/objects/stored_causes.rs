//! Keeps a large exception alive for as long as any failure names it.
//!
//! Such an exception is put by its worker, and is then treated as a ref inside the task's result would be. A failure is
//! also the outcome of each task that needed the failed one, so each of those records keeps the exception too.

use super::Objects;
use super::state::borrowed_refs::register_with_result_worker;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, ObjectId, RecordId};
use crate::protocol::message::OwnerToOwner;

impl Objects {
    /// Counts the cause as a ref inside each of a failed record's objects, since any of them may be the last to go.
    pub(super) fn keep_stored_cause(&mut self, ctx: &mut Context, id: RecordId, cause: ObjectId) {
        let wanted = self.table[id].refs().support();
        for index in wanted.iter().flat_map(|indices| indices.clone()) {
            self.add_refs(ctx, &[cause.span()]);
            self.request_standby_record(ctx, cause.record);
            self.table[id].add_nested_refs(index, vec![cause.span()]);
        }
    }

    /// Lets the worker stop keeping the cause for this process. Call this once the attempt's failure has been acted on.
    pub fn acknowledge_stored_cause(&mut self, ctx: &mut Context, attempt_id: AttemptId, cause: ObjectId) {
        let worker = cause.record.owner;
        if self.table.contains(cause.record) {
            register_with_result_worker(ctx, &mut self.table, worker, &[cause.span()]);
        }
        self.borrowed.send_once_registered(worker, OwnerToOwner::UnpinResultRefs(attempt_id));
    }
}
