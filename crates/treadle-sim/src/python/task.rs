//! Simulates a worker's side of a task: reading its inputs, making its results and, for an actor, keeping its state.

use std::sync::Arc;

use bytes::Bytes;
use treadle_core::owner::{Assignment, Backpressure, Ending, Output, Status, Target};
use treadle_core::protocol::failure::{Failure, Interruption};
use treadle_core::protocol::ids::{AttemptId, ObjectId, RecordId};
use treadle_core::protocol::message::InputCursor;
use treadle_core::protocol::segment::Segment;
use treadle_core::protocol::task::{Kind, Returns, Template};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::TICK;
use treadle_core::protocol::{piece, wire};

use super::Context;
use super::reads::Request;
use super::refs::Refs;
use super::script::{MOST_DRAWN_REFS, Role, Script};
use super::value::{Call, CallEnd, Ref, Value, spans_of};

#[derive(Debug)]
pub struct Running {
    /// The record that the task makes.
    pub id: RecordId,
    /// The task as its owner knows it. It differs from `id` only if the driver is making an inherited record again.
    pub task: RecordId,
    pub template: Arc<Template>,
    pub call: Call,
    /// The records that this attempt has made.
    pub created: Vec<RecordId>,
    pub interrupted: bool,
    has_started: bool,
    /// A transient error that the task's code did not catch.
    uncaught: Option<Interruption>,
    actor: Option<RecordId>,
    inputs: Vec<ObjectId>,
    /// The inputs that have yet to be read, and the stamps of the others.
    pub cursor: InputCursor,
    stamps: Vec<u64>,
    began: Time,
    /// The stamp that this attempt puts on every value that it makes. It is `None` until the inputs have been read.
    stamp: Option<u64>,
    yielded: u32,
}

impl Running {
    pub fn has_items_left(&self) -> bool {
        let streams = self.template.returns.yields_items();
        streams
            && self.yielded < self.call.items
            && self.stamp.is_some()
            && !self.interrupted
            && self.uncaught.is_none()
    }
}

/// An actor's state.
#[derive(Debug)]
pub struct Instance {
    pub concurrency: usize,
    pub kept: Refs,
}

impl Script {
    pub fn for_task(ctx: &mut Context, assignment: Assignment) -> Self {
        let Assignment { task, attempt, template, target, arguments, inputs: pieces, input_ids, .. } = assignment;
        let AttemptId { record: id, attempt } = template.stored_as(AttemptId { record: task, attempt });
        let call: Call = wire::from_bytes(&arguments).expect("arguments arrive as they were sent");
        ctx.note(format_args!("starts {id:?} {attempt:?} {call:?}"));
        let actor = match target {
            Target::Actor(actor) => Some(actor),
            Target::Function(function) => {
                assert!(function.code[..] == template.function.0, "a task came with another's function: {id:?}");
                None
            }
        };
        let job = ctx.owner.job().expect("a worker knows its job before its first task").id;
        ctx.oracle.works_for(ctx.owner.id(), job.driver);
        let inputs = ctx.oracle.attempt_received(id, attempt, ctx.owner.id(), &call);
        let expected_ids = piece::IdHash::of_spans(&super::value::spans(inputs[..pieces.len()].iter().copied()));
        let least_given = template.streams_inputs_from.map_or(inputs.len(), |from| from as usize);
        assert!(pieces.len() >= least_given, "a task came without an input that it does not stream: {id:?}");
        assert!(input_ids == expected_ids, "a task was told to expect other inputs than it was given: {id:?}");
        let (steps, refs, hints) = (call.steps, call.refs.clone(), call.hints.clone());
        let (created, began) = (Vec::new(), ctx.now);
        let running = Running {
            id,
            task,
            template,
            call,
            created,
            interrupted: false,
            has_started: false,
            uncaught: None,
            actor,
            cursor: InputCursor::over(0..inputs.len() as u32),
            stamps: Vec::new(),
            inputs,
            began,
            stamp: None,
            yielded: 0,
        };
        let mut script = Self::new(Role::Task(Box::new(running)), steps, None);
        if ctx.oracle.is_rerun(id) {
            ctx.oracle.possibly_dangling(refs.iter().map(|held| held.object()).chain(script.inputs()));
        }
        script.refs.unpickle(ctx, &refs, hints);
        if refs.len() > MOST_DRAWN_REFS {
            script.to_get_in_order = refs.iter().map(|held| held.object()).collect();
        }
        script.open_inputs(ctx, &pieces);
        script
    }

    fn inputs(&self) -> Vec<ObjectId> {
        self.running().expect("only a task has inputs").inputs.clone()
    }

    pub(super) fn open_inputs(&mut self, ctx: &mut Context, pieces: &[Bytes]) {
        let inputs = self.inputs()[..pieces.len()].to_vec();
        let Some(stamps) = self.open(ctx, &inputs, pieces) else {
            return self.ask(ctx, Request::Inputs, inputs, None);
        };
        ctx.oracle.started(self.running().expect("only a task has inputs").id, ctx.owner.id());
        self.running_mut().expect("only a task has inputs").has_started = true;
        self.on_inputs_read(ctx, stamps);
    }

    /// Reads the next batch of the task's streamed inputs, or begins its work if there is none.
    pub(super) fn on_inputs_read(&mut self, ctx: &mut Context, stamps: Vec<u64>) {
        let running = self.running_mut().expect("only a task has inputs");
        let start = running.cursor.next;
        running.cursor.advance(stamps.len(), 0);
        if stamps.len() < running.inputs.len() {
            ctx.owner.note_inputs_read(running.task, start..running.cursor.next);
        }
        running.stamps.extend(stamps);
        if !running.cursor.is_at_end() {
            let unread = running.inputs[running.stamps.len()..].to_vec();
            return self.ask(ctx, Request::InputBatch { is_ahead: true }, unread, None);
        }
        let stamps = &running.stamps;
        let noise = if running.call.deterministic { 0 } else { ctx.rng.bits() };
        running.stamp = Some(piece::block_sum(&wire::to_bytes(&(running.id, stamps, noise))));
        // The runs of a nondeterministic generator differ in length as well as in their bytes.
        running.call.items = running.call.items.saturating_sub((noise % 3) as u32);
        let until = ctx.now + running.call.sleep;
        ctx.oracle.active_until(until);
        self.asleep_until = Some(until);
    }

    /// Lets a transient error end the task. Half of all tasks do not catch such an error, as most users' code does not.
    pub(super) fn may_raise(&mut self, ctx: &mut Context, asked: Time, asked_for: ObjectId, failure: &Failure) {
        let Failure::Lost { object, cause } = *failure else { return };
        if let Some(running) =
            self.running_mut().filter(|it| failure.is_transient() && (it.id.serial % 2 == 0 || !it.cursor.is_at_end()))
        {
            ctx.oracle.interrupted(running.id, ctx.owner.id(), asked, asked_for, object);
            running.uncaught = Some(Interruption { object, cause, occurrence: ctx.rng.bits() });
            self.unwind(ctx);
        }
    }

    pub fn interrupt(&mut self, task: RecordId) {
        if let Some(running) = self.running_mut().filter(|running| running.task == task) {
            running.interrupted = true;
        }
    }

    pub(super) fn yield_next_item(&mut self, ctx: &mut Context) -> bool {
        let Some(running) = self.running_mut().filter(|running| running.has_items_left()) else { return false };
        if let Err(Backpressure(operation)) = ctx.owner.check_item_window(running.task) {
            ctx.owner.forget(operation);
            self.asleep_until = Some(ctx.now + TICK);
            return true;
        }
        running.yielded += 1;
        let (task, item) = (running.task, RecordId { item: running.yielded, ..running.id });
        self.asleep_until = Some(ctx.now + running.call.sleep / 4);
        let output = self.make_output(ctx, item, 1, Vec::new());
        ctx.oracle.yielded(item, output.segment.digest());
        ctx.owner.yield_item(task, output);
        true
    }

    pub fn finish_task(mut self, ctx: &mut Context, instance: &mut Option<Instance>) {
        let ending = self.draw_ending(ctx, instance);
        let running = self.running().expect("only a task finishes");
        let (id, task, took) = (running.id, running.task, ctx.now - running.began);
        if running.template.kind == Kind::Actor && matches!(ending, Ending::Returned(_)) {
            *instance = Some(Instance { concurrency: ctx.rng.of([1, 1, 3]), kept: Refs::default() });
        }
        let returned: Vec<RecordId> = match &ending {
            Ending::Returned(output) => {
                output.nested.iter().flat_map(|(_, spans)| spans).map(|span| span.record).collect()
            }
            _ => Vec::new(),
        };
        if let Some(instance) = instance.as_mut().filter(|_| !ctx.oracle.is_releasing_refs) {
            instance.kept.release_if(ctx, |ctx, _| ctx.rng.one_in(6));
            let kept = ctx.rng.some(self.refs.all(), 2);
            instance.kept.unpickle(ctx, &kept, Default::default());
        }
        self.refs.release_if(ctx, |_, held| !returned.contains(&held.object().record));
        ctx.note(format_args!("finishes {id:?}: {ending:?}"));
        ctx.oracle.active_until(ctx.now);
        ctx.oracle.finished(id, ctx.owner.id(), matches!(ending, Ending::Returned(_)));
        ctx.owner.finish(ctx.local, task, ending, took);
        self.release_everything(ctx);
    }

    fn draw_ending(&mut self, ctx: &mut Context, instance: &Option<Instance>) -> Ending {
        let running = self.running().expect("only a task finishes");
        let (id, pieces) = (running.id, running.template.returns.pieces());
        if running.interrupted {
            return Ending::Cancelled;
        }
        if !running.has_started {
            return Ending::Unreadable;
        }
        running.stamp.into_iter().for_each(|stamp| ctx.oracle.stream_ended(id, stamp, running.yielded));
        if let Some(by) = running.uncaught {
            return Ending::Blocked { error: wire::to_bytes(&id).into(), retryable: false, by, has_started: true };
        }
        match (running.call.end, running.actor) {
            _ if running.stamp.is_none() => {
                ctx.oracle.raised(id);
                Ending::Raised { error: wire::to_bytes(&id).into(), retryable: false }
            }
            (CallEnd::ExitActor, Some(actor)) => {
                ctx.oracle.exited(actor);
                Ending::ActorExited
            }
            (end, _) if end == CallEnd::Raise || end == CallEnd::Flake && ctx.rng.one_in(2) => {
                ctx.oracle.raised(id);
                Ending::Raised { error: wire::to_bytes(&id).into(), retryable: end == CallEnd::Flake }
            }
            _ => {
                let kept = instance.as_ref().map_or(Vec::new(), |instance| safe_to_return(ctx, id, instance));
                self.refs.unpickle(ctx, &kept, Default::default());
                Ending::Returned(self.make_output(ctx, id, pieces, kept))
            }
        }
    }

    fn make_output(&self, ctx: &mut Context, record: RecordId, count: u32, kept: Vec<Ref>) -> Output {
        let running = self.running().expect("only a task has results");
        let stamp = running.stamp.expect("it has read its inputs").wrapping_add(record.item.into());
        let marker =
            record.item == 0 && (running.template.kind == Kind::Actor || running.template.returns.yields_items());
        let (mut data, mut ends, mut nested) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..count {
            let refs = match running.call.deterministic {
                _ if marker || !ctx.features.nested_refs => Vec::new(),
                true => running.call.refs.iter().copied().filter(|held| self.refs.all().contains(held)).collect(),
                false => [self.draw_refs(ctx), kept.clone()].concat(),
            };
            if !refs.is_empty() {
                nested.push((index, spans_of(&refs)));
            }
            let mut value = Value { stamp, index, refs, hints: Default::default() };
            // It is the task's owner that keeps these refs alive, so they are not among the output's nested refs.
            let items = (marker && running.template.returns == Returns::Dynamic).then_some(1..=running.yielded);
            value
                .refs
                .extend(items.into_iter().flatten().map(|item| Ref::Object(RecordId { item, ..record }.object(0))));
            ctx.oracle.made(record.object(index), &value);
            for object in value.refs.iter().filter_map(|held| held.unless_actor()).filter(|_| !marker) {
                let was_saved = ctx.owner.status(object.record) == Status::Saved;
                ctx.oracle.returned(ctx.owner.id(), record.object(index), stamp, object, was_saved);
            }
            let padding = if marker { 0 } else { running.call.result_bytes / count as usize };
            data.extend_from_slice(&value.to_piece(padding, |_| record.object(index)));
            ends.push(data.len() as u64);
        }
        let segment = Segment::new(ends, data.into());
        Output { digest: segment.digest(), segment, nested, rerun_note: None }
    }
}

/// Draws some of the refs that an actor keeps, leaving out any whose object could be waiting for the caller.
fn safe_to_return(ctx: &mut Context, call: RecordId, instance: &Instance) -> Vec<Ref> {
    let mut kept = ctx.rng.some(instance.kept.all(), 2);
    kept.retain(|held| {
        let older = call.owner.is_driver() && ctx.oracle.came_before(held.object().record, call);
        older || matches!(*held, Ref::Object(object) if ctx.oracle.is_settled(object))
    });
    kept
}
