//! Finishes a task: encodes its return values or its exception, and hands them to the owner.

use std::mem;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pyo3::exceptions::asyncio::CancelledError;
use pyo3::exceptions::{PyKeyboardInterrupt, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyList, PyTuple, PyType};
use smallvec::{SmallVec, smallvec};
use treadle_core::owner::{Ending, Output, Owner};
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::task::{Kind, Returns, Template};
use treadle_core::protocol::wire::{self, Blob};

use super::{Task, ancestry};
use crate::interpreter::Cached;
use crate::refs::YieldedItems;
use crate::session::WakeKey;
use crate::sync::lock;
use crate::values::encode::{Encoded, EncodingCache};
use crate::values::partitioned::Partitioned;
use crate::values::{arguments, pack};
use crate::worker::output::drain_output;
use crate::worker::{debts, mapped_files, priority};
use crate::{clock, hooks, threads};

/// The pickled exception, whether the task should be retried, the non-final loss that caused it, if one did, and whether
/// the attempt lacked something that a later run may have.
type EncodedError = (Vec<u8>, bool, Option<Vec<u8>>, bool, bool);
type Values = SmallVec<[Encoded; 1]>;

pub fn yield_item(task: &Task, value: &Bound<'_, PyAny>) -> PyResult<()> {
    check_result_counts(task)?;
    let ended = || PyValueError::new_err("A task that has ended cannot yield.");
    let item = task.session.with(|owner| owner.next_yield_id(task.record))?.ok_or_else(ended)?;
    let item = RecordId { item: item.item, ..record_made_by(task) };
    let mut values = [Encoded::deterministic(value, item)?];
    let output = output(value.py(), task, item, &mut values)?;
    if task.ended.load(Ordering::Relaxed) {
        return Err(ended());
    }
    task.session.with(|owner| owner.yield_item(task.record, output))?;
    task.session.flush_soon();
    Ok(())
}

/// The driver runs a gone worker's task as one of its own, which makes the first task's records.
pub(super) fn record_made_by(task: &Task) -> RecordId {
    task.template.replaces.map_or(task.record, |replaced| replaced.record)
}

pub fn with_value(task: &Bound<'_, Task>, value: Bound<'_, PyAny>) -> PyResult<()> {
    let record = record_made_by(task.get());
    let encoded =
        encode_returns(task.get(), record, value).and_then(|values| check_result_counts(task.get()).map(|()| values));
    match encoded.and_then(|mut values| Ok((output(task.py(), task.get(), record, &mut values)?, values))) {
        Ok((output, _holding_the_nested_refs)) => end(task.py(), task.get(), Ending::Returned(output)),
        Err(error) => with_error(task, error),
    }
}

/// Raises if the task is a cancelled method or generator. Such a task obeys a cancellation by stopping early, so what
/// it returns afterwards is not a valid result. A plain function is interrupted instead, and if it catches the
/// interruption, its result counts.
fn check_result_counts(task: &Task) -> PyResult<()> {
    ancestry::check_not_failed(task)?;
    let stops_itself = task.template.kind == Kind::Method || task.template.returns.yields_items();
    if stops_itself && task.cancellation.is_requested() {
        return Err(task.cancellation.raise_now());
    }
    Ok(())
}

pub fn with_error(task: &Bound<'_, Task>, error: PyErr) -> PyResult<()> {
    let py = task.py();
    let interrupted = || error.is_instance_of::<PyKeyboardInterrupt>(py) || error.is_instance_of::<CancelledError>(py);
    let ending = if task.get().cancellation.is_requested() && interrupted() {
        // Its traceback holds the task's files.
        drop(error);
        Ending::Cancelled
    } else {
        match hooks::call(py, "encode_error", (task, error.into_value(py)))?.extract::<Option<EncodedError>>()? {
            Some((error, retryable, interruption, is_hindered, is_name_taken)) => {
                match interruption.and_then(|it| wire::from_bytes(&it).ok()) {
                    Some(by) => Ending::Blocked { error: error.into(), retryable, by, has_started: true },
                    None if is_hindered => Ending::Hindered { error: error.into(), retryable, is_name_taken },
                    None => Ending::Raised { error: error.into(), retryable },
                }
            }
            None => Ending::ActorExited,
        }
    };
    end(py, task.get(), ending)
}

/// Tells the owner how the task ended. Any later call for the same task does nothing.
pub fn end(py: Python<'_>, task: &Task, ending: Ending) -> PyResult<()> {
    if task.ended.swap(true, Ordering::Relaxed) {
        return Ok(());
    }
    ancestry::note_end(task);
    let now = clock::now();
    let took = lock(&task.started).map_or(Duration::ZERO, |started| now - started);
    if task.template.kind == Kind::Function && !matches!(ending, Ending::Returned(_)) {
        // A retry may write the same paths, so nothing that this attempt has left open may reach them later.
        _ = hooks::call(py, "settle_files", ());
    }
    // Printed lines must reach the driver before the task's result does. In a run of brief tasks, the output is drained
    // only before the last one's result, because draining costs a system call.
    let ends_a_run = !task.session.with(|owner| owner.next_task_is_brief())?;
    if ends_a_run {
        drain_output(py);
    }
    let has_other_threads = task.template.kind == Kind::Function && debts::has_other_threads(py);
    if has_other_threads {
        super::running::note_leftover_threads(py, task.record);
        task.session.with(Owner::announce_leftover_thread)?;
    }
    let ended = debts::EndedTask {
        took,
        has_finished: !matches!(ending, Ending::Cancelled | Ending::Blocked { .. }),
        has_returned: matches!(ending, Ending::Returned(_)),
        is_actors: task.template.kind != Kind::Function,
        has_threads: has_other_threads,
        ends_a_run,
    };
    // A task may leave no descriptor free, and its result must not fail for that.
    _ = debts::on_task_ended(py, &task.session, ended);
    mapped_files::show_writes(py);
    task.session.apply_drops()?;
    let new_peak = crate::worker::peak_memory::new_peak(took);
    let (was_full, more_is_coming) = {
        let mut state = task.session.state()?;
        let was_full = !state.concurrency.has_room_for(&task.template);
        state.concurrency.on_ended(&task.template);
        state.running.remove(&task.record);
        new_peak.into_iter().for_each(|bytes| state.owner.note_peak_memory(task.record, bytes));
        state.owner.finish(now, task.record, ending, took);
        (was_full, state.owner.next_task_is_brief())
    };
    if was_full && !threads::on_main_thread() {
        task.session.wake(WakeKey::WorkerLoop);
    }
    if more_is_coming {
        task.session.flush_soon();
    } else {
        task.session.flush();
    }
    Ok(())
}

fn encode_returns(task: &Task, record: RecordId, value: Bound<'_, PyAny>) -> PyResult<Values> {
    let (py, template) = (value.py(), &task.template);
    match (template.kind, template.returns) {
        (Kind::Actor, _) | (_, Returns::Stream) => Ok(smallvec![Encoded::deterministic(py.None().bind(py), record)?]),
        (_, Returns::Dynamic) => {
            let next = task.session.with(|owner| owner.next_yield_id(task.record))?;
            let items = YieldedItems::new(&task.session, record, next.map_or(0, |next| next.item - 1));
            Ok(smallvec![Encoded::deterministic(Bound::new(py, items)?.as_any(), record)?])
        }
        (_, Returns::Fixed(count)) if let Ok(table) = value.cast::<Partitioned>() => {
            let sliced = || split_returns(template, record, &py.get_type::<PyList>().call1((table,))?, count as usize);
            table.get().cut(py, record, count as usize)?.map_or_else(sliced, |pieces| Ok(pieces.into()))
        }
        (_, Returns::Fixed(1)) if !is_generator(&value)? => Ok(smallvec![Encoded::deterministic(&value, record)?]),
        (Kind::Function, Returns::Fixed(count)) if is_lazy(&value) => {
            task.cancellation.run_interruptibly(|| split_returns(template, record, &value, count as usize))
        }
        (_, Returns::Fixed(count)) => split_returns(template, record, &value, count as usize),
    }
}

/// A generator cannot be stored, so its items become the task's return values even if only one is expected.
fn is_generator(value: &Bound<'_, PyAny>) -> PyResult<bool> {
    static GENERATOR: Cached<Py<PyType>> = Cached::new();
    Ok(value.is_exact_instance(GENERATOR.import(value.py(), "types", "GeneratorType")?))
}

/// Whether iterating over the return values may run the task's own code. That code may take long, so it must be
/// interruptible. It may also refill an array that it has already yielded, so each item must be copied.
fn is_lazy(returns: &Bound<'_, PyAny>) -> bool {
    !returns.is_exact_instance_of::<PyList>() && !returns.is_exact_instance_of::<PyTuple>()
}

fn split_returns(template: &Template, record: RecordId, value: &Bound<'_, PyAny>, count: usize) -> PyResult<Values> {
    let wrong = |found: String| {
        PyValueError::new_err(format!("{} has num_returns={count}, but it returned {found}.", template.name))
    };
    let mut items = value.try_iter().map_err(|_| wrong(format!("one value, of {}", value.get_type())))?;
    let mut values = Values::with_capacity(count);
    let mut cache = if is_lazy(value) {
        EncodingCache::of_results(record)
    } else {
        EncodingCache::of_finished_returns(value.py(), record)
    };
    if is_lazy(value) {
        for item in items.by_ref().take(count) {
            let mut encoded = Encoded::deterministic_with_cache(&item?, &mut cache)?;
            encoded.copy_shared_memory();
            values.push(encoded);
        }
    } else {
        let items = items.by_ref().take(count).collect::<PyResult<Vec<_>>>()?;
        while values.len() < items.len() {
            values.extend(Encoded::of_leading(&items[values.len()..], &mut cache)?);
        }
    }
    if values.len() < count {
        return Err(wrong(format!("{} values", values.len())));
    }
    match items.next().transpose()? {
        Some(_) => Err(wrong(value.len().map_or("more values".to_owned(), |found| format!("{found} values")))),
        None => Ok(values),
    }
}

fn output(py: Python<'_>, task: &Task, record: RecordId, values: &mut [Encoded]) -> PyResult<Output> {
    let (segment, digest) = pack::segment(py, &task.session, record, values)?;
    // An actor's other calls may be urgent, and they would run on the same thread.
    if task.template.kind == Kind::Function {
        priority::lower_if_result_is_large(segment.data.len());
    }
    let nested = (0..).zip(values).map(|(index, value)| (index, mem::take(&mut value.nested.spans)));
    let nested = nested.filter(|(_, spans)| !spans.is_empty()).collect();
    Ok(Output { segment, digest, nested, rerun_note: rerun_note(py, task, record)? })
}

fn rerun_note(py: Python<'_>, task: &Task, record: RecordId) -> PyResult<Option<Box<Blob>>> {
    // A method is never rerun, but its retry must repeat the items that it has streamed.
    let is_repeated = task.template.may_be_rerun() || (task.template.retries > 0 && record.item > 0);
    // Dynamic returns are accepted only with the task's own result, so that one carries the notes of them all.
    if !is_repeated || (task.template.returns == Returns::Dynamic && record.item > 0) {
        return Ok(None);
    }
    let note = mem::take(&mut lock(&task.rerun_notes).unsent);
    (!note.is_empty()).then(|| Ok(Box::new(arguments::encode_rerun_note(py, note)?.into()))).transpose()
}
