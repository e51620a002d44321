//! `wait`, and completion queues.
//!
//! A `wait` looks at all of its objects each time that it is called. A completion queue is told of each record once, and
//! then reports the records as they stop being pending, at a cost that does not grow with their number.

use std::collections::VecDeque;

use crate::Map;
use crate::owner::objects::{Objects, Readability, Watcher};
use crate::owner::session::Context;
use crate::owner::types::{Effect, Waited};
use crate::protocol::ids::{OperationId, RecordId, Span};

#[derive(Debug, Default)]
pub(super) struct Waits {
    /// For each pending `wait`, the number of objects that must still become ready.
    missing: Map<OperationId, usize>,
    /// For each completion queue, the tokens that its caller has yet to take.
    queues: Map<OperationId, VecDeque<u64>>,
}

impl Waits {
    pub fn wait(&mut self, ctx: &mut Context, objects: &mut Objects, spans: &[Span], needed: usize) -> Waited {
        let (mut ready, mut pending, mut losses) = (0, Vec::new(), Vec::new());
        for &span in spans {
            if ready >= needed {
                break;
            }
            match objects.readability(ctx, span.first()) {
                Readability::Pending if !objects.is_known_to_be_ready(span.record) => pending.push(span),
                Readability::Failed(failure) if failure.is_loss() => losses.push((span, failure)),
                _ => {
                    ready += span.count();
                    for (part, loss) in objects.lost_parts(span) {
                        ready -= part.count();
                        losses.push((part, loss));
                    }
                }
            }
        }
        if ready >= needed {
            return Waited::Enough;
        }
        if !losses.is_empty() {
            return Waited::Lost(losses);
        }
        let operation = ctx.open_operation();
        self.missing.insert(operation, needed - ready);
        if pending.len() > 1 && pending.iter().map(|span| span.count()).sum::<usize>() > needed - ready {
            ctx.note_way_out(operation);
        }
        for span in pending {
            objects.watch(ctx, span.record, Watcher::Operation(operation, span.count() as u32));
        }
        Waited::Pending(operation)
    }

    pub fn on_record_changed(
        &mut self,
        ctx: &mut Context,
        operation: OperationId,
        readability: &Readability,
        object_count: u32,
    ) {
        let Some(missing) = self.missing.get_mut(&operation) else { return };
        *missing = missing.saturating_sub(object_count as usize);
        if *missing == 0 || matches!(readability, Readability::Failed(failure) if failure.is_loss()) {
            self.missing.remove(&operation);
            ctx.wake_and_close(operation);
        }
    }

    pub fn wake_all(&mut self, ctx: &mut Context) {
        self.missing.drain().for_each(|(operation, _)| ctx.wake_and_close(operation));
    }

    /// Opens a completion queue. A queue's id fits in 32 bits, so that it and a token fit in a [`Watcher`].
    pub fn open_queue(&mut self, ctx: &mut Context) -> OperationId {
        let queue = ctx.open_small_operation();
        self.queues.insert(queue, VecDeque::new());
        queue
    }

    pub fn follow(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        queue: OperationId,
        record: RecordId,
        token: u64,
    ) {
        match objects.readability(ctx, record.object(0)) {
            Readability::Pending => {
                objects.watch(ctx, record, Watcher::CompletionQueue { queue: queue.0 as u32, token })
            }
            _ => self.push_token(ctx, queue, token),
        }
    }

    pub fn unfollow(objects: &mut Objects, queue: OperationId, record: RecordId, token: u64) {
        objects.retain_watchers(record, |watcher| watcher != Watcher::CompletionQueue { queue: queue.0 as u32, token });
    }

    /// The queue's caller is woken only when the queue stops being empty. A queue that is closed ignores the token.
    pub fn push_token(&mut self, ctx: &mut Context, queue: OperationId, token: u64) {
        if let Some(tokens) = self.queues.get_mut(&queue) {
            if tokens.is_empty() {
                ctx.emit(Effect::Wake(queue));
            }
            tokens.push_back(token);
        }
    }

    pub fn take_tokens(&mut self, queue: OperationId, most: usize) -> Vec<u64> {
        self.queues.get_mut(&queue).map(|tokens| tokens.drain(..most.min(tokens.len())).collect()).unwrap_or_default()
    }

    pub fn forget(&mut self, operation: OperationId) {
        self.missing.remove(&operation);
        self.queues.remove(&operation);
    }

    pub fn check_invariants(&self, ctx: &Context) {
        let mut operations = self.missing.keys().chain(self.queues.keys());
        assert!(operations.all(|&operation| ctx.is_unanswered(operation)), "a wait outlived its operation");
        assert!(self.missing.values().all(|&missing| missing > 0), "a wait that is satisfied has not been woken");
    }
}
