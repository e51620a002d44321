use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Reads;
use crate::owner::objects::{Objects, RecordState, Watcher};
use crate::owner::samples::stored_on;
use crate::owner::session::Context;
use crate::owner::types::{Answer, Step, Waited};
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{OperationId, Span};
use crate::protocol::message::{OwnerToNode, RequestId, StreamId};
use crate::protocol::timing::{IDLE_READ_DEADLINE, LOOK_AHEAD_EVERY, LOSS_DEADLINE, TICK};
use crate::protocol::wire::Blobs;

struct Reader {
    ctx: Context,
    objects: Objects,
    reads: Reads,
}

impl Reader {
    /// A driver that owns the pending records 1 to 3.
    fn new() -> Self {
        let ctx = Context::sample_driver();
        let mut objects = Objects::new(ctx.id());
        (1..=3).for_each(|serial| objects.create(ctx.own_record(serial), 1));
        Self { ctx, objects, reads: Reads::default() }
    }

    fn span(&self, serial: u64) -> Span {
        self.ctx.own_record(serial).span(0..1)
    }

    fn resolve(&mut self, serial: u64, state: RecordState) {
        let Self { ctx, objects, reads } = self;
        objects.resolve(ctx, ctx.own_record(serial), state);
        while let Some((record, watcher)) = objects.next_fired_watcher() {
            match watcher {
                Watcher::Operation(id, count) => reads.on_awaited_record_changed(ctx, objects, id, record, count),
                Watcher::CompletionQueue { queue, token } => {
                    reads.on_followed_record_changed(ctx, objects, queue, record, token)
                }
                other => panic!("no read adds {other:?}"),
            }
        }
        reads.check_invariants(ctx);
    }

    fn start_get(&mut self, spans: &[Span]) -> OperationId {
        let Step::Pending(get) = self.reads.get(&mut self.ctx, &mut self.objects, spans, None) else {
            panic!("it is here")
        };
        get
    }

    fn poll_for_a_tick(&mut self, spans: &[Span]) -> Option<Answer> {
        let get = self.start_get(spans);
        let Self { ctx, objects, reads } = self;
        ctx.pass_time(TICK);
        reads.retry_missed_reads(ctx, objects);
        let answer = ctx.take_answer(get);
        reads.forget(ctx, get);
        ctx.close_operation(get);
        reads.check_invariants(ctx);
        answer
    }

    fn requested_read(&mut self) -> RequestId {
        let read = |(_, message)| if let OwnerToNode::Read { id, .. } = message { Some(id) } else { None };
        self.ctx.take_sent_to_nodes().into_iter().find_map(read).expect("the node was asked to read")
    }
}

#[test]
fn a_wait_is_woken_only_when_enough_objects_are_ready() {
    let mut reader = Reader::new();
    let spans = [1, 2, 3].map(|serial| reader.span(serial));
    let Waited::Pending(wait) = reader.reads.wait(&mut reader.ctx, &mut reader.objects, &spans, 2) else { panic!() };
    reader.resolve(3, RecordState::Value("c".into()));
    assert!(reader.ctx.is_open(wait));
    reader.resolve(1, RecordState::Value("a".into()));
    assert!(!reader.ctx.is_open(wait));
    assert!(matches!(reader.reads.wait(&mut reader.ctx, &mut reader.objects, &spans, 2), Waited::Enough));
    assert_eq!(reader.ctx.open_operations(), 0);
}

#[test]
fn a_get_puts_local_streamed_and_read_pieces_in_the_order_that_was_asked_for() {
    let mut reader = Reader::new();
    let get = reader.start_get(&[1, 2, 3].map(|serial| reader.span(serial)));
    reader.resolve(1, RecordState::Stored(stored_on(0, [2, 3])));
    reader.resolve(2, RecordState::Value("b".into()));
    reader.resolve(3, RecordState::Stored(stored_on(0, [2, 3])));
    let id = reader.requested_read();
    let Reader { ctx, objects, reads } = &mut reader;
    reads.on_streamed(ctx, StreamId::Read(id), vec![1], Blobs(vec!["c".into()]));
    reads.on_read_result(ctx, objects, id, Ok(Blobs(vec!["a".into(), Bytes::new()])));
    assert!(matches!(ctx.take_answer(get), Some(Answer::Pieces(pieces, ..)) if pieces == ["a", "b", "c"]));
}

#[test]
fn a_remote_drivers_next_get_has_what_arrived_between_its_gets() {
    let mut reader = Reader::new();
    reader.ctx.is_remote = true;
    (1..=2).for_each(|serial| reader.resolve(serial, RecordState::Stored(stored_on(0, [2, 3]))));
    let spans = [1, 2].map(|serial| reader.span(serial));
    reader.poll_for_a_tick(&spans);
    let id = reader.requested_read();
    reader.reads.on_streamed(&reader.ctx, StreamId::Read(id), vec![1], Blobs(vec!["b".into()]));
    reader.poll_for_a_tick(&spans);
    reader.reads.on_read_result(&mut reader.ctx, &mut reader.objects, id, Ok(Blobs(vec!["a".into(), Bytes::new()])));
    assert!(matches!(reader.poll_for_a_tick(&spans), Some(Answer::Pieces(pieces, ..)) if pieces == ["a", "b"]));
}

#[test]
fn a_remote_driver_that_polls_does_not_take_a_stuck_read_over_for_ever() {
    let mut reader = Reader::new();
    reader.ctx.is_remote = true;
    reader.resolve(1, RecordState::Stored(stored_on(0, [2, 3])));
    let (spans, started) = ([reader.span(1)], reader.ctx.now());
    reader.poll_for_a_tick(&spans);
    let stuck = reader.requested_read();
    reader.reads.on_read_checked(&reader.ctx, stuck, false);
    while reader.poll_for_a_tick(&spans).is_none() {
        assert!(reader.ctx.now() - started <= IDLE_READ_DEADLINE);
    }
    reader.poll_for_a_tick(&spans);
    assert_ne!(reader.requested_read(), stuck);
}

#[test]
fn a_driver_that_keeps_moving_is_told_of_the_loss_by_the_deadline() {
    let (mut reader, step) = (Reader::new(), Duration::from_secs(3));
    reader.resolve(1, RecordState::Stored(stored_on(0, [2, 3])));
    let (get, started) = (reader.start_get(&[reader.span(1)]), reader.ctx.now());
    while reader.ctx.is_unanswered(get) {
        assert!(reader.ctx.now() - started < LOSS_DEADLINE, "each move restarted the deadline");
        reader.ctx.pass_time(step);
        reader.reads.on_reattached(&mut reader.ctx, &mut reader.objects);
    }
    assert!(matches!(reader.ctx.take_answer(get), Some(Answer::Failed(_, failure)) if failure.is_transient()));
}

#[test]
fn a_failure_in_a_later_chunk_ends_a_long_get_that_is_blocked_on_an_earlier_chunk() {
    let mut reader = Reader::new();
    let chunks = [1, 2, 3].map(|serial| Arc::from([reader.span(serial)])).to_vec();
    let failed = reader.span(3).first();
    reader.resolve(3, RecordState::Failed(lost(failed, Loss::NoCopy)));
    let Reader { ctx, objects, reads } = &mut reader;
    let queue = reads.open_completion_queue(ctx);
    let long_get = reads.begin_long_get(ctx, chunks, queue);
    let Step::Pending(first) = reads.get_chunk(ctx, objects, long_get, 0, None) else { panic!("it is pending") };
    ctx.pass_time(LOOK_AHEAD_EVERY);
    reads.tick_long_gets(ctx);
    while reads.has_chunks_to_scan() {
        reads.scan_one_chunk(ctx, objects);
    }
    assert!(matches!(ctx.take_answer(first), Some(Answer::Failed(object, _)) if object == failed));
    reads.check_invariants(ctx);
}
