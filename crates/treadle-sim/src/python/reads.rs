//! The steps of a program that block: `get`, `wait`, `as_completed`, reading a stream and looking up a name. Each
//! answer is reported to the oracle.

use std::sync::Arc;

use treadle_core::Set;
use treadle_core::owner::{Answer, Outage, Status, Step, Waited};
use treadle_core::protocol::failure::Failure;
use treadle_core::protocol::ids::{ObjectId, OperationId, RecordId};
use treadle_core::protocol::task::Kind;
use treadle_core::protocol::time::Time;

use super::Context;
use super::script::Script;
use super::value::{Ref, Value, spans};
use crate::oracle::Waiter;

/// The kind of call in which a thread is blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Get {
        retry: Option<Outage>,
    },
    Wait {
        needed: usize,
    },
    /// Waits until this stream has the item that the thread last asked for.
    Item {
        stream: RecordId,
    },
    /// Waits for each object in the order of completion, as `as_completed` does.
    AsCompleted,
    Name {
        claim: Option<RecordId>,
    },
    /// Reads a task's inputs again, after one of them failed its checksum.
    Inputs,
    /// Reads the next of a task's streamed inputs.
    InputBatch {
        is_ahead: bool,
    },
    /// Gets a batch that has missed, or has failed a checksum.
    MissedBatch {
        outage: Outage,
        is_corrupt: bool,
    },
    Membership,
    Reports,
}

impl Request {
    fn keeps_slot(self) -> bool {
        matches!(self, Self::Inputs | Self::InputBatch { .. })
    }
}

#[derive(Debug)]
pub struct Blocked {
    pub request: Request,
    operation: OperationId,
    pub waiter: Waiter,
    pub timeout: Option<Time>,
}

impl Script {
    pub(super) fn get_some(&mut self, ctx: &mut Context) {
        let most = ctx.rng.of([2, 2, 12]);
        let objects = ctx.rng.some(self.objects(ctx), most);
        let timeout = draw_timeout(ctx);
        self.ask(ctx, Request::Get { retry: None }, objects, timeout);
    }

    pub(super) fn follow_a_borrowed_ref(&mut self, ctx: &mut Context) {
        let objects = self.objects(ctx);
        let borrowed = objects.iter().rfind(|object| object.record.owner != ctx.owner.id());
        self.ask(ctx, Request::Get { retry: None }, borrowed.or(objects.last()).into_iter().copied().collect(), None);
    }

    pub(super) fn wait_for_some(&mut self, ctx: &mut Context) {
        let mut objects = ctx.rng.some(self.objects(ctx), 6);
        objects.sort_unstable();
        objects.dedup();
        let Some(index) = ctx.rng.index(objects.len()) else { return };
        let request = if ctx.rng.one_in(3) { Request::AsCompleted } else { Request::Wait { needed: index + 1 } };
        let timeout = draw_timeout(ctx);
        self.ask(ctx, request, objects, timeout);
    }

    pub(super) fn read_stream(&mut self, ctx: &mut Context) {
        let Some(stream) = ctx.rng.pick(&self.streams) else { return };
        let again = self.upcoming.iter().position(|item| item.record.task() == stream);
        let item = again.map_or_else(|| ctx.owner.next_item(stream), |place| self.upcoming.remove(place));
        self.refs.adopt(Ref::Object(item));
        self.ask(ctx, Request::Item { stream }, vec![item], None);
    }

    pub(super) fn ask(&mut self, ctx: &mut Context, request: Request, objects: Vec<ObjectId>, timeout: Option<Time>) {
        // A wait that cannot return enough objects raises the loss of any one, however few it needs.
        let needs_all = !request.keeps_slot();
        self.ask_since(ctx, request, Waiter { since: ctx.now, objects, needs_all }, timeout);
    }

    /// Makes a blocking call on the owner, for a waiter that may already have been waiting for some time.
    fn ask_since(&mut self, ctx: &mut Context, request: Request, waiter: Waiter, timeout: Option<Time>) {
        ctx.note(format_args!("asks {request:?} of {:?}", waiter.objects));
        let spans = spans(waiter.objects.iter().copied());
        let step = match request {
            Request::Get { retry } => ctx.owner.get(&spans, retry),
            Request::Inputs => ctx.owner.reread_inputs(self.running().expect("only a task has inputs").task),
            Request::InputBatch { is_ahead } => {
                let running = self.running().expect("only a task has inputs");
                Step::Pending(ctx.owner.read_input_batch(running.task, running.cursor, is_ahead))
            }
            Request::MissedBatch { outage, is_corrupt } => ctx.owner.get_after_miss(&spans, outage, is_corrupt),
            Request::Name { claim } => {
                ctx.owner.resolve_name(ctx.rng.of(["a", "b"]).to_owned(), claim.map(Self::claim_for))
            }
            Request::Membership => ctx.owner.membership(),
            Request::Reports => {
                super::observing::look_around(ctx.owner);
                ctx.owner.reports()
            }
            Request::AsCompleted => {
                let queue = ctx.owner.open_completion_queue();
                waiter.objects.iter().for_each(|object| ctx.owner.follow(queue, *object, token(*object)));
                Step::Pending(queue)
            }
            Request::Wait { .. } | Request::Item { .. } => match self.wait(ctx, request, &waiter) {
                Some(operation) => Step::Pending(operation),
                None => return,
            },
        };
        match step {
            Step::Done(answer) => self.take(ctx, request, waiter, answer),
            Step::Pending(operation) => {
                self.blocked = Some(Blocked { request, operation, waiter, timeout });
                self.set_blocked(ctx, request, true);
            }
        }
    }

    /// Continues the call in which the thread is blocked, if that call has been woken or has timed out.
    pub(super) fn look_again(&mut self, ctx: &mut Context, woken: &mut Set<OperationId>) {
        let Some(blocked) = &mut self.blocked else { return };
        if !woken.remove(&blocked.operation) {
            if blocked.timeout.is_some_and(|timeout| timeout <= ctx.now) {
                self.stop_waiting(ctx);
            }
            return;
        }
        let answer = match blocked.request {
            Request::AsCompleted => return self.read_completion_queue(ctx),
            Request::Wait { .. } | Request::Item { .. } => None,
            _ => Some(ctx.owner.take_answer(blocked.operation).expect("an operation is woken when it has its answer")),
        };
        let Blocked { request, waiter, timeout, .. } = self.stop_waiting(ctx).expect("the thread was blocked");
        ctx.oracle.active_until(ctx.now);
        match answer {
            Some(answer) => self.take(ctx, request, waiter, answer),
            None => self.ask_since(ctx, request, waiter, timeout),
        }
    }

    pub(super) fn stop_waiting(&mut self, ctx: &mut Context) -> Option<Blocked> {
        let blocked = self.blocked.take()?;
        ctx.owner.forget(blocked.operation);
        self.set_blocked(ctx, blocked.request, false);
        Some(blocked)
    }

    fn set_blocked(&self, ctx: &mut Context, request: Request, blocked: bool) {
        if !request.keeps_slot() && self.running().is_some_and(|running| running.template.kind == Kind::Function) {
            ctx.owner.set_blocked(blocked);
        }
    }

    /// Acts on the answer to a blocking call, and reports the answer to the oracle.
    fn take(&mut self, ctx: &mut Context, request: Request, waiter: Waiter, answer: Answer) {
        match &answer {
            Answer::Pieces(pieces, ..) => ctx.note(format_args!("is given {} pieces", pieces.len())),
            other => ctx.note(format_args!("is answered {other:?}")),
        }
        match (request, answer) {
            (Request::Inputs, Answer::Pieces(pieces, ..)) => self.open_inputs(ctx, &pieces),
            (Request::Inputs, Answer::Failed(..)) => self.unwind(ctx),
            (Request::InputBatch { is_ahead }, Answer::InputBatch(objects, ..)) if objects.is_empty() => {
                if is_ahead {
                    self.ask(ctx, Request::InputBatch { is_ahead: false }, waiter.objects, None)
                } else {
                    self.unwind(ctx)
                }
            }
            (Request::InputBatch { .. }, Answer::InputBatch(objects, pieces, _)) => {
                assert!(waiter.objects.starts_with(&objects), "a batch is not the next of its stream: {objects:?}");
                if let Some(stamps) = pieces.as_ref().ok().and_then(|pieces| self.open(ctx, &objects, pieces)) {
                    return self.on_inputs_read(ctx, stamps);
                }
                self.refs.unpickle(ctx, &Vec::from_iter(objects.iter().copied().map(Ref::Object)), Default::default());
                let request =
                    Request::MissedBatch { is_corrupt: pieces.is_ok(), outage: pieces.err().unwrap_or_default() };
                self.ask(ctx, request, objects, None);
            }
            (Request::MissedBatch { .. }, Answer::Pieces(pieces, outage, _)) => {
                match self.open(ctx, &waiter.objects, &pieces) {
                    Some(stamps) => self.on_inputs_read(ctx, stamps),
                    None => self.ask_since(ctx, Request::MissedBatch { outage, is_corrupt: true }, waiter, None),
                }
            }
            (Request::InputBatch { .. } | Request::MissedBatch { .. }, Answer::Failed(object, failure)) => {
                ctx.saw_failure(&waiter, object, &failure);
                self.may_raise(ctx, waiter.since, object, &failure);
                self.unwind(ctx);
            }
            (Request::Name { claim }, Answer::Name(holder)) => self.name_resolved(ctx, claim, holder),
            (Request::Name { claim }, Answer::Failed(..)) => {
                claim.into_iter().for_each(|it| ctx.oracle.named_handle_dropped(it))
            }
            (Request::Membership, Answer::Membership(_)) | (Request::Reports, Answer::Reports(_)) => {}
            (Request::Get { .. }, Answer::Pieces(pieces, outage, _)) => {
                match self.open(ctx, &waiter.objects, &pieces) {
                    Some(_) => waiter.objects.iter().for_each(|&object| self.refs.mark_ready(object)),
                    None => self.ask_since(ctx, Request::Get { retry: Some(outage) }, waiter, None),
                }
            }
            (Request::Get { .. }, Answer::Failed(object, failure)) => {
                assert!(waiter.objects.contains(&object), "get blamed an object that was not asked for: {object:?}");
                ctx.saw_failure(&waiter, object, &failure);
                self.may_raise(ctx, waiter.since, object, &failure);
            }
            (request, answer) => panic!("an answer does not fit its request: {request:?} {answer:?}"),
        }
    }

    /// Unpickles the pieces of these objects, and returns their stamps, unless a checksum fails.
    pub(super) fn open(
        &mut self,
        ctx: &mut Context,
        objects: &[ObjectId],
        pieces: &[bytes::Bytes],
    ) -> Option<Vec<u64>> {
        assert!(objects.len() == pieces.len(), "a reader got the wrong number of pieces: {objects:?}");
        let values: Vec<Value> = pieces
            .iter()
            .zip(objects)
            .map(|(piece, &object)| Value::from_piece(piece, object))
            .collect::<Option<_>>()?;
        let unpickle = |(&object, value): (&ObjectId, Value)| {
            ctx.oracle.saw_value(object, &value);
            if ctx.oracle.may_hold_dangling_refs(object) {
                ctx.oracle.possibly_dangling(value.refs.iter().map(|held| held.object()));
            }
            self.refs.unpickle(ctx, &value.refs, value.hints);
            value.stamp
        };
        Some(objects.iter().zip(values).map(unpickle).collect())
    }

    /// Calls `wait`, and returns the pending operation unless the wait is already over.
    fn wait(&mut self, ctx: &mut Context, request: Request, waiter: &Waiter) -> Option<OperationId> {
        let needed = if let Request::Wait { needed } = request { needed } else { 1 };
        match ctx.owner.wait(&spans(waiter.objects.iter().copied()), needed) {
            Waited::Pending(operation) => return Some(operation),
            Waited::Enough => {
                let ready = waiter.objects.iter().filter(|&&object| self.observe(ctx, waiter, object)).count();
                assert!(ready >= needed, "wait returned with too few ready: {ready} of {waiter:?}");
            }
            Waited::Lost(lost) => {
                assert!(!lost.is_empty(), "wait reported a loss and named nothing: {waiter:?}");
                for (span, failure) in lost {
                    assert!(failure.is_loss(), "wait raised what is not a loss: {failure:?}");
                    ctx.saw_failure(waiter, span.first(), &failure);
                }
            }
        }
        if let Request::Item { stream } = request {
            self.close_if_ended(ctx, stream, waiter.objects[0]);
        }
        None
    }

    fn close_if_ended(&mut self, ctx: &mut Context, stream: RecordId, item: ObjectId) {
        if !ctx.owner.is_item_decided(item.record) {
            self.refs.give_away(Ref::Object(item));
            return self.upcoming.push(item);
        }
        let status = ctx.owner.status(item.record);
        if matches!(&status, Status::Failed(failure) if **failure == Failure::EndOfStream) {
            self.refs.release_if(ctx, |_, held| held == Ref::Object(item));
        } else if let Some(running) = self.running_mut() {
            running.created.push(item.record);
        }
        if status != Status::Saved {
            self.streams.retain(|&open| open != stream);
            ctx.owner.close_stream(stream);
            ctx.owner.release(stream.span(0..1));
        }
    }

    fn read_completion_queue(&mut self, ctx: &mut Context) {
        let mut blocked = self.blocked.take().expect("it is reading a completion queue");
        for reported in ctx.owner.take_tokens(blocked.operation, usize::MAX) {
            let place = blocked.waiter.objects.iter().position(|&object| token(object) == reported);
            let object = blocked.waiter.objects.remove(place.expect("a completion queue reports each token once"));
            self.observe(ctx, &blocked.waiter, object);
        }

        let finished = blocked.waiter.objects.is_empty();
        self.blocked = Some(blocked);
        if finished {
            self.stop_waiting(ctx);
        }
    }

    /// Whether the owner says that this object is ready.
    fn observe(&mut self, ctx: &mut Context, waiter: &Waiter, object: ObjectId) -> bool {
        let status = ctx.owner.status_of(object);
        ctx.note(format_args!("sees {object:?} {status:?}"));
        match &status {
            Status::Pending if !ctx.owner.is_ready(object.record) => return false,
            Status::Pending => ctx.oracle.saw_ready(object),
            Status::Saved => ctx.oracle.saw_saved(object),
            Status::Failed(failure) => ctx.saw_failure(waiter, object, failure),
        }
        let ready = !matches!(status, Status::Failed(failure) if failure.is_loss());
        if ready {
            self.refs.mark_ready(object);
        }
        ready
    }
}

impl Context<'_> {
    fn saw_failure(&mut self, waiter: &Waiter, object: ObjectId, failure: &Arc<Failure>) {
        // The program may free the object before the world next inspects this owner, so the outcome is reported now.
        let is_ours = object.record.owner == self.owner.id();
        if let Some(outcome) = self.owner.recorded_outcome(object.record).filter(|_| is_ours) {
            self.oracle.owner_has_recorded(object.record, &outcome);
        }
        self.oracle.saw_failure(self.owner.id(), waiter, object, failure);
    }
}

fn draw_timeout(ctx: &mut Context) -> Option<Time> {
    ctx.rng.one_in(5).then(|| ctx.now + ctx.rng.micros(10..3_000_000))
}

fn token(object: ObjectId) -> u64 {
    treadle_core::protocol::piece::block_sum(&treadle_core::protocol::wire::to_bytes(&object))
}
