//! One attempt at a task, in a worker.
//!
//! `execute` decodes its arguments and calls its function, `finish` encodes its results or its error, and `running`
//! tracks which thread is running it. `ancestry` lists the attempts that it descends from.
//! An attempt is finished only once, however many times Python tries.

pub mod ancestry;
mod execute;
pub mod finish;
pub mod running;
pub mod unread_inputs;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use pyo3::prelude::*;
use treadle_core::owner::{Assignment, Target};
use treadle_core::protocol::ids::{Attempt, RecordId};
use treadle_core::protocol::piece::{IdHash, received_len};
use treadle_core::protocol::task::Template;
use treadle_core::protocol::time::Time;

use crate::cancellation::Cancellation;
use crate::heap;
use crate::session::Session;
use crate::values::piece_list;

#[pyclass(frozen, weakref, module = "treadle._native")]
#[derive(Debug)]
pub struct Task {
    session: Arc<Session>,
    record: RecordId,
    attempt: Attempt,
    pub(super) template: Arc<Template>,
    target: Target,
    #[pyo3(get)]
    pub(super) gpus: Vec<u32>,
    #[pyo3(get)]
    restarted: bool,
    cancellation: Arc<Cancellation>,
    /// The row of arguments and the pieces of the inputs, until they are decoded.
    undecoded: Mutex<Option<(Bytes, Vec<Bytes>)>>,
    input_ids: IdHash,
    /// The pages that the inputs will leave in the heap are too many to keep, or of no use to the next such inputs.
    has_long_inputs: bool,
    /// When the task's own work began. Loading its function does not count, since later tasks will not pay for that.
    started: Mutex<Option<Time>>,
    /// The attempts that a function or a call's caller descends from, once its arguments have been decoded.
    ancestors: Mutex<Vec<ancestry::Ancestor>>,
    serves_an_ending: AtomicBool,
    rerun_notes: Mutex<RerunNotes>,
    ended: AtomicBool,
}

#[derive(Debug, Default)]
struct RerunNotes {
    /// What earlier attempts have left, once the arguments have been decoded.
    received: Vec<u8>,
    /// What this attempt's next output will leave.
    unsent: Vec<u8>,
}

impl Task {
    pub(super) fn new(session: &Arc<Session>, assignment: Assignment, cancellation: Arc<Cancellation>) -> Self {
        let Assignment { task, attempt, template, target, arguments, inputs, input_ids, gpus, restarted, .. } =
            assignment;
        Self {
            session: Arc::clone(session),
            record: task,
            attempt,
            template,
            target,
            gpus,
            restarted,
            cancellation,
            has_long_inputs: piece_list::is_long(&inputs)
                || inputs.iter().map(received_len).sum::<usize>() > heap::MOST_KEPT_BYTES,
            undecoded: Mutex::new(Some((arguments, inputs))),
            input_ids,
            started: Mutex::new(None),
            ancestors: Mutex::default(),
            serves_an_ending: AtomicBool::new(false),
            rerun_notes: Mutex::default(),
            ended: AtomicBool::new(false),
        }
    }

    pub fn record(&self) -> RecordId {
        self.record
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        if self.has_long_inputs {
            heap::release_free_pages_beyond(piece_list::SPARE_BYTES);
        }
    }
}
