//! Simulates a worker's side of a task: reading its inputs, making its results and, for an actor, keeping its state.

use std::sync::Arc;

use bytes::Bytes;
use treadle_core::owner::{Assignment, Ending, Output, Status, Target};
use treadle_core::protocol::failure::{Failure, Interruption};
use treadle_core::protocol::ids::{ObjectId, RecordId};
use treadle_core::protocol::segment::Segment;
use treadle_core::protocol::task::{Kind, Returns, Template};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::{piece, wire};

use super::Context;
use super::reads::Request;
use super::refs::Refs;
use super::script::{Role, Script};
use super::value::{Call, CallEnd, Ref, Value, spans_of};

#[derive(Debug)]
pub struct Running {
    pub id: RecordId,
    pub template: Arc<Template>,
    pub call: Call,
    /// The records that this attempt has made.
    pub created: Vec<RecordId>,
    pub interrupted: bool,
    /// A transient error that the task's code did not catch.
    uncaught: Option<Interruption>,
    actor: Option<RecordId>,
    inputs: Vec<ObjectId>,
    began: Time,
    /// The stamp that this attempt puts on every value that it makes. It is `None` until the inputs have been read.
    stamp: Option<u64>,
    yielded: u32,
}

impl Running {
    pub fn has_items_left(&self) -> bool {
        let streams = self.template.returns == Returns::Stream;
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
    pub fn for_task(cx: &mut Context, assignment: Assignment) -> Self {
        let Assignment { task: id, attempt, template, target, arguments, inputs: pieces, input_ids, .. } = assignment;
        let call: Call = wire::from_bytes(&arguments).expect("arguments arrive as they were sent");
        cx.note(format_args!("starts {id:?} {attempt:?} {call:?}"));
        let actor = match target {
            Target::Actor(actor) => Some(actor),
            Target::Function(function) => {
                assert!(function.code[..] == template.function.0, "a task came with another's function: {id:?}");
                None
            }
        };
        let job = cx.owner.job().expect("a worker knows its job before its first task").id;
        cx.oracle.works_for(cx.owner.id(), job.driver);
        let inputs = cx.oracle.attempt_received(id, attempt, cx.owner.id(), &call);
        let expected_ids = piece::IdHash::of_spans(&super::value::spans(inputs.iter().copied()));
        assert!(input_ids == expected_ids, "a task was told to expect other inputs than it was given: {id:?}");
        let (steps, refs, hints) = (call.steps, call.refs.clone(), call.hints.clone());
        let (created, began) = (Vec::new(), cx.now);
        let running = Running {
            id,
            template,
            call,
            created,
            interrupted: false,
            uncaught: None,
            actor,
            inputs,
            began,
            stamp: None,
            yielded: 0,
        };
        let mut script = Self::new(Role::Task(Box::new(running)), steps, None);
        if cx.oracle.is_rerun(id) {
            cx.oracle.possibly_dangling(refs.iter().map(|held| held.object()).chain(script.inputs()));
        }
        script.refs.unpickle(cx, &refs, hints);
        script.open_inputs(cx, &pieces);
        script
    }

    fn inputs(&self) -> Vec<ObjectId> {
        self.running().expect("only a task has inputs").inputs.clone()
    }

    pub(super) fn open_inputs(&mut self, cx: &mut Context, pieces: &[Bytes]) {
        let inputs = self.inputs();
        let Some(stamps) = self.open(cx, &inputs, pieces) else {
            return self.ask(cx, Request::Inputs, inputs, None);
        };
        let running = self.running_mut().expect("only a task has inputs");
        cx.oracle.started(running.id);
        let noise = if running.call.deterministic { 0 } else { cx.rng.bits() };
        running.stamp = Some(piece::block_sum(&wire::to_bytes(&(running.id, stamps, noise))));
        let until = cx.now + running.call.sleep;
        cx.oracle.active_until(until);
        self.asleep_until = Some(until);
    }

    /// Lets a transient error end the task. Half of all tasks do not catch such an error, as most users' code does not.
    pub(super) fn may_raise(&mut self, cx: &mut Context, asked: Time, asked_for: ObjectId, failure: &Failure) {
        let Failure::Lost { object, cause } = *failure else { return };
        if let Some(running) = self.running_mut().filter(|it| failure.is_transient() && it.id.serial % 2 == 0) {
            cx.oracle.interrupted(running.id, cx.owner.id(), asked, asked_for);
            running.uncaught = Some(Interruption { object, cause, occurrence: cx.rng.bits() });
            self.unwind(cx);
        }
    }

    pub fn interrupt(&mut self, task: RecordId) {
        if let Some(running) = self.running_mut().filter(|running| running.id == task) {
            running.interrupted = true;
        }
    }

    pub(super) fn yield_next_item(&mut self, cx: &mut Context) -> bool {
        let Some(running) = self.running_mut().filter(|running| running.has_items_left()) else { return false };
        running.yielded += 1;
        let (task, item) = (running.id, RecordId { item: running.yielded, ..running.id });
        self.asleep_until = Some(cx.now + running.call.sleep / 4);
        let output = self.make_output(cx, item, 1, Vec::new());
        cx.owner.yield_item(task, output);
        true
    }

    pub fn finish_task(mut self, cx: &mut Context, instance: &mut Option<Instance>) {
        let ending = self.draw_ending(cx, instance);
        let running = self.running().expect("only a task finishes");
        let (id, took) = (running.id, cx.now - running.began);
        if running.template.kind == Kind::Actor && matches!(ending, Ending::Returned(_)) {
            *instance = Some(Instance { concurrency: cx.rng.of([1, 1, 3]), kept: Refs::default() });
        }
        let returned: Vec<RecordId> = match &ending {
            Ending::Returned(output) => {
                output.nested.iter().flat_map(|(_, spans)| spans).map(|span| span.record).collect()
            }
            _ => Vec::new(),
        };
        if let Some(instance) = instance.as_mut().filter(|_| !cx.oracle.is_releasing_refs) {
            instance.kept.release_if(cx, |cx, _| cx.rng.one_in(6));
            let kept = cx.rng.some(self.refs.all(), 2);
            instance.kept.unpickle(cx, &kept, Default::default());
        }
        self.refs.release_if(cx, |_, held| !returned.contains(&held.object().record));
        cx.note(format_args!("finishes {id:?}: {ending:?}"));
        cx.oracle.active_until(cx.now);
        cx.oracle.finished(id, cx.owner.id());
        cx.owner.finish(cx.local, id, ending, took);
        self.release_everything(cx);
    }

    fn draw_ending(&mut self, cx: &mut Context, instance: &Option<Instance>) -> Ending {
        let running = self.running().expect("only a task finishes");
        let (id, pieces) = (running.id, running.template.returns.pieces());
        if running.interrupted {
            return Ending::Cancelled;
        } else if running.stamp.is_none() {
            return Ending::Unreadable;
        }
        cx.oracle.stream_ended(id, running.yielded);
        if let Some(by) = running.uncaught {
            return Ending::Blocked { error: wire::to_bytes(&id).into(), retryable: false, by };
        }
        match (running.call.end, running.actor) {
            (CallEnd::ExitActor, Some(actor)) => {
                cx.oracle.killed_by_program(actor);
                Ending::ActorExited
            }
            (end, _) if end == CallEnd::Raise || end == CallEnd::Flake && cx.rng.one_in(2) => {
                cx.oracle.raised(id);
                Ending::Raised { error: wire::to_bytes(&id).into(), retryable: end == CallEnd::Flake }
            }
            _ => {
                let kept = instance.as_ref().map_or(Vec::new(), |instance| safe_to_return(cx, id, instance));
                self.refs.unpickle(cx, &kept, Default::default());
                Ending::Returned(self.make_output(cx, id, pieces, kept))
            }
        }
    }

    fn make_output(&self, cx: &mut Context, record: RecordId, count: u32, kept: Vec<Ref>) -> Output {
        let running = self.running().expect("only a task has results");
        let stamp = running.stamp.expect("it has read its inputs").wrapping_add(record.item.into());
        let marker =
            record.item == 0 && (running.template.kind == Kind::Actor || running.template.returns == Returns::Stream);
        let (mut data, mut ends, mut nested) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..count {
            let refs = match running.call.deterministic {
                _ if marker || !cx.features.nested_refs => Vec::new(),
                true => running.call.refs.iter().copied().filter(|held| self.refs.all().contains(held)).collect(),
                false => [self.draw_refs(cx), kept.clone()].concat(),
            };
            if !refs.is_empty() {
                nested.push((index, spans_of(&refs)));
            }
            let value = Value { stamp, index, refs, hints: Default::default() };
            cx.oracle.made(record.object(index), &value);
            for object in value.refs.iter().filter_map(|held| held.unless_actor()) {
                let was_saved = cx.owner.status(object.record) == Status::Saved;
                cx.oracle.returned(cx.owner.id(), record.object(index), stamp, object, was_saved);
            }
            let padding = if marker { 0 } else { running.call.result_bytes / count as usize };
            data.extend_from_slice(&value.to_piece(padding, |_| record.object(index)));
            ends.push(data.len() as u64);
        }
        Output { segment: Segment::new(ends, data.into()), nested }
    }
}

/// Draws some of the refs that an actor keeps, leaving out any whose object could be waiting for the caller.
fn safe_to_return(cx: &mut Context, call: RecordId, instance: &Instance) -> Vec<Ref> {
    let mut kept = cx.rng.some(instance.kept.all(), 2);
    kept.retain(|held| {
        let older = call.owner.is_driver() && cx.oracle.came_before(held.object().record, call);
        older || matches!(*held, Ref::Object(object) if cx.oracle.is_settled(object))
    });
    kept
}
