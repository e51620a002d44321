//! `wait`, and completion queues.
//!
//! A `wait` looks at all of its objects each time that it is called. A completion queue is told of each record once, and
//! then reports the records as they stop being pending, at a cost that does not grow with their number.

use std::collections::VecDeque;

use crate::owner::objects::{Objects, Readability, Watcher};
use crate::owner::session::Context;
use crate::owner::types::{Effect, Waited};
use crate::protocol::ids::{ObjectId, OperationId, RecordId, Span};
use crate::{Map, Set};

/// Each tick looks at this many of the records whose losses are being sat out, or at more if a round would otherwise take
/// more than `MOST_TICKS_IN_A_ROUND`.
const REVIEWED_AT_A_TICK: usize = 1024;
const MOST_TICKS_IN_A_ROUND: usize = 64;

fn reviews_at_a_tick(count: usize) -> usize {
    count.min(REVIEWED_AT_A_TICK.max(count / MOST_TICKS_IN_A_ROUND))
}

#[derive(Debug, Default)]
pub(super) struct Waits {
    /// For each pending `wait`, the number of objects that must still become ready.
    missing: Map<OperationId, usize>,
    /// For each completion queue, the tokens that its caller has yet to take.
    queues: Map<OperationId, VecDeque<u64>>,
    /// The watched records whose losses are being sat out, in the order of their next review. No watcher fires by itself
    /// when patience runs out, or when a silent owner answers again.
    to_review: VecDeque<RecordId>,
    sat_out: Set<RecordId>,
    /// The same for the lost pieces of records that are otherwise readable, each with its queue and its token.
    pieces_to_review: VecDeque<(ObjectId, OperationId, u64)>,
    /// The `wait`s that are sitting out a loss, and look again at the next tick.
    sitting_out: Vec<OperationId>,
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
        let has_losses = !losses.is_empty();
        losses.retain(|(_, loss)| !ctx.sits_out(loss));
        if !losses.is_empty() {
            return Waited::Lost(losses);
        }
        let operation = ctx.open_operation();
        self.sitting_out.extend(has_losses.then_some(operation));
        self.missing.insert(operation, needed - ready);
        if has_losses || pending.len() > 1 && pending.iter().map(|span| span.count()).sum::<usize>() > needed - ready {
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
            Readability::Pending => {}
            Readability::Failed(failure) if ctx.sits_out(&failure) => {
                self.to_review.extend(self.sat_out.insert(record).then_some(record))
            }
            _ => return self.push_token(ctx, queue, token),
        }
        objects.watch(ctx, record, Watcher::CompletionQueue { queue: queue.0 as u32, token });
    }

    /// Is like [`Self::follow`], but also holds the token back while the loss of this one piece is being sat out.
    pub fn follow_piece(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        queue: OperationId,
        piece: ObjectId,
        token: u64,
    ) {
        if objects.lost_parts(piece.span()).any(|(_, loss)| ctx.sits_out(&loss)) {
            self.pieces_to_review.push_back((piece, queue, token));
        } else {
            self.follow(ctx, objects, queue, piece.record, token);
        }
    }

    pub fn review_losses(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let waiting = self.sitting_out.drain(..).filter(|operation| self.missing.remove(operation).is_some());
        waiting.for_each(|operation| ctx.wake_and_close(operation));
        for _ in 0..reviews_at_a_tick(self.pieces_to_review.len()) {
            let (piece, queue, token) = self.pieces_to_review.pop_front().expect("they were counted");
            if ctx.is_open(queue) && objects.contains(piece.record) {
                self.follow_piece(ctx, objects, queue, piece, token);
            }
        }
        for _ in 0..reviews_at_a_tick(self.to_review.len()) {
            let record = self.to_review.pop_front().expect("they were counted");
            if matches!(objects.readability(ctx, record.object(0)), Readability::Failed(it) if ctx.sits_out(&it)) {
                self.to_review.push_back(record);
            } else if self.sat_out.remove(&record) && objects.contains(record) {
                objects.fire_local_watchers(record);
            }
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
