//! Fetches the driver's own copies of the arguments that `objects` wants.
//!
//! An argument that is not fetched gets a further replica instead, so a read that fails is not tried again, and only a few run at once.

use bytes::Bytes;

use super::get::Gets;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::owner::types::{Answer, Step};
use crate::protocol::ids::{ObjectId, OperationId, RecordId};
use crate::protocol::piece;
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;

/// No further read starts while this many bytes are being read.
const MOST_BYTES_AT_ONCE: u64 = 16 << 20;
/// A copy is verified and copied within one poll, which must stay far shorter than a suspicion takes.
const LARGEST_COPY_BYTES: u64 = 64 << 20;
/// This replaces both in a remote driver, whose program's reads share a link that may be slow.
const MOST_REMOTE_BYTES: u64 = 1 << 20;
const MOST_READS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct ArgumentCopies {
    under_way: Vec<Read>,
}

/// Each has one ref to its object.
#[derive(Debug)]
struct Read {
    operation: OperationId,
    object: ObjectId,
    bytes: u64,
    began_at: Time,
}

impl ArgumentCopies {
    pub fn is_idle(&self) -> bool {
        self.under_way.is_empty()
    }

    pub fn is_reading(&self, id: RecordId) -> bool {
        self.under_way.iter().any(|read| read.object.record == id)
    }

    pub fn advance(&mut self, ctx: &mut Context, objects: &mut Objects, gets: &mut Gets) {
        self.under_way.retain(|read| {
            let answer = ctx.take_answer(read.operation);
            let is_over = answer.is_some() || ctx.now() - read.began_at >= GIVE_UP_AFTER;
            if is_over {
                gets.forget(ctx, read.operation);
                ctx.close_operation(read.operation);
                end(ctx, objects, read.object, answer);
            }
            !is_over
        });
        let (at_once, largest) = if ctx.is_remote {
            (MOST_REMOTE_BYTES, MOST_REMOTE_BYTES)
        } else {
            (MOST_BYTES_AT_ONCE, LARGEST_COPY_BYTES)
        };
        while self.under_way.len() < MOST_READS {
            let asked_for: u64 = self.under_way.iter().map(|read| read.bytes).sum();
            let Some(id) = (asked_for < at_once).then(|| objects.next_wanted_argument()).flatten() else {
                break;
            };
            let room = objects.room_for_arguments(ctx).saturating_sub(asked_for).min(largest);
            let record = objects.get(id).filter(|it| it.keeps_alive(0..1));
            let locations = record.and_then(|it| it.locations()).filter(|it| it.pieces == 1 && it.bytes <= room);
            let Some(bytes) = locations.map(|it| it.bytes) else {
                objects.arguments_mut().review_at(ctx.now(), id);
                continue;
            };
            let object = id.object(0);
            objects.add_refs_for_worker(ctx, &[object.span()]);
            match gets.start(ctx, objects, &[object.span()], None) {
                Step::Pending(operation) => self.under_way.push(Read { operation, object, bytes, began_at: ctx.now() }),
                Step::Done(answer) => end(ctx, objects, object, Some(answer)),
            }
        }
    }
}

fn end(ctx: &Context, objects: &mut Objects, object: ObjectId, answer: Option<Answer>) {
    if let Some(Answer::Pieces(pieces, ..)) = answer
        && let [piece] = &pieces[..]
        && piece::open(piece, object).is_some()
    {
        // The piece may lie in the node's memory.
        objects.keep_fetched_argument(ctx, object.record, Bytes::copy_from_slice(piece));
    }
    objects.release(ctx, object.span());
}
