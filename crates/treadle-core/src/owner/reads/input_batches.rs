//! The batches of streamed inputs that this worker's tasks have asked their node for.
//!
//! The node has each task's input list, so a worker needs no records for those inputs, and their owners hear nothing. Only if a
//! batch misses does the caller borrow its objects and `get` them, which knows how to wait for a repair or a rerun.

use bytes::Bytes;

use crate::Map;
use crate::owner::outage::Outage;
use crate::owner::session::Context;
use crate::owner::types::Answer;
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{AttemptId, ObjectId, OperationId};
use crate::protocol::message::{InputCursor, OwnerToNode, ReadMiss, RequestId};
use crate::protocol::piece::IdHash;
use crate::protocol::wire::Blobs;

#[derive(Debug, Default)]
pub(super) struct InputBatches(Map<RequestId, Batch>);

/// The node's two answers may take different lanes, and so come in either order.
#[derive(Debug)]
struct Batch {
    operation: OperationId,
    last_input: ObjectId,
    objects: Option<(Vec<ObjectId>, IdHash)>,
    pieces: Option<Result<Vec<Bytes>, Outage>>,
}

impl InputBatches {
    pub fn start(
        &mut self,
        ctx: &mut Context,
        (attempt_id, last_input): (AttemptId, ObjectId),
        cursor: InputCursor,
        is_ahead: bool,
    ) -> OperationId {
        let (id, operation) = (ctx.new_request(), ctx.open_operation());
        self.0.insert(id, Batch { operation, last_input, objects: None, pieces: None });
        ctx.send_to_own_node(OwnerToNode::ReadInputBatch { id, attempt_id, cursor, is_ahead });
        if ctx.has_no_node() {
            self.fail_all(ctx);
        }
        operation
    }

    /// This process has given up on its node.
    pub fn fail_all(&mut self, ctx: &mut Context) {
        let failed = self.0.extract_if(|_, batch| !ctx.sits_out(&lost(batch.last_input, Loss::Unreachable)));
        for (_, Batch { operation, last_input, .. }) in failed.collect::<Vec<_>>() {
            ctx.answer(operation, Answer::Failed(last_input, lost(last_input, Loss::Unreachable)));
        }
    }

    pub fn contains(&self, id: RequestId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn forget(&mut self, operation: OperationId) {
        self.0.retain(|_, batch| batch.operation != operation);
    }

    pub fn on_chosen(&mut self, ctx: &mut Context, id: RequestId, objects: (Vec<ObjectId>, IdHash)) {
        self.0.entry(id).and_modify(|batch| batch.objects = Some(objects));
        self.answer_if_complete(ctx, id);
    }

    pub fn on_read_result(&mut self, ctx: &mut Context, id: RequestId, result: Result<Blobs, ReadMiss>) {
        let pieces = result.map(|pieces| pieces.0).map_err(|miss| {
            let mut outage = Outage::default();
            outage.add_miss(ctx.now(), miss.object.record, miss.sought_for);
            outage
        });
        self.0.entry(id).and_modify(|batch| batch.pieces = Some(pieces));
        self.answer_if_complete(ctx, id);
    }

    fn answer_if_complete(&mut self, ctx: &mut Context, id: RequestId) {
        match self.0.remove(&id) {
            Some(Batch { operation, objects: Some((objects, ids)), pieces: Some(pieces), .. }) => {
                ctx.answer(operation, Answer::InputBatch(objects, pieces, ids))
            }
            incomplete => self.0.extend(incomplete.map(|batch| (id, batch))),
        }
    }

    pub fn check_invariants(&self, ctx: &Context) {
        assert!(self.0.values().all(|batch| ctx.is_unanswered(batch.operation)), "a batch outlived its operation");
    }
}
