//! Describes why an object has no value, in plain fields from which Python builds the exception.

use std::time::Duration;

use pyo3::prelude::*;
use treadle_core::protocol::failure::{self, Interruption, Loss};
use treadle_core::protocol::groups::GROUP_REMOVED;
use treadle_core::protocol::ids::ObjectId;
use treadle_core::protocol::wire;

use crate::{clock, hooks};

/// `Failure` in `_native.pyi` says which fields are set for each kind of failure.
#[pyclass(frozen, get_all, module = "treadle._native")]
#[derive(Debug, Default)]
pub struct Failure {
    kind: &'static str,
    object_id: String,
    payload: Option<Vec<u8>>,
    reason: Option<String>,
    node_id: Option<String>,
    task_id: Option<String>,
    actor_id: Option<String>,
    seconds: Option<f64>,
    loss: Option<&'static str>,
    interruption: Option<Vec<u8>>,
}

impl Failure {
    pub fn new(object: ObjectId, failure: &failure::Failure) -> Self {
        use failure::Failure::*;
        let of = |kind| Self { kind, object_id: object.to_string(), ..Self::default() };
        match failure.clone() {
            Raised(error) => Self { payload: Some(error.to_vec()), ..of("raised") },
            WorkerCrashed { reason } => Self { reason: Some(reason), ..of("worker_crashed") },
            OutOfMemory { reason } | TooManyObjects { reason } => Self { reason: Some(reason), ..of("out_of_memory") },
            NodeDied(node) => Self { node_id: Some(node.to_string()), ..of("node_died") },
            Cancelled { task } => Self { task_id: Some(task.to_string()), ..of("cancelled") },
            CancelledWhileRunning { task } => Self { task_id: Some(task.to_string()), ..of("cancelled_while_running") },
            TimedOut(limit) => Self { seconds: Some(limit.as_secs_f64()), ..of("timed_out") },
            Unschedulable { actor, reason } => {
                let kind = if reason == GROUP_REMOVED { "group_removed" } else { "unschedulable" };
                Self { actor_id: actor.map(|id| id.to_string()), reason: Some(reason), ..of(kind) }
            }
            ActorDied { actor, reason, cause } => Self {
                actor_id: Some(actor.to_string()),
                reason: Some(reason),
                payload: cause.map(|error| error.to_vec()),
                ..of("actor_died")
            },
            ActorUnavailable { actor, reason } => {
                Self { actor_id: Some(actor.to_string()), reason: Some(reason), ..of("actor_unavailable") }
            }
            NoRoom { node } => Self { node_id: Some(node.to_string()), ..of("no_room") },
            RoomRefused { reason } => Self { reason: Some(reason), ..of("room_refused") },
            StreamDiverged => of("stream_diverged"),
            ResumeDiverged { function } => Self { reason: Some(function), ..of("resume_diverged") },
            EndOfStream => of("end_of_stream"),
            Lost { object: source, cause } => {
                // The object that stands for an actor is no ref that the program knows.
                let is_actor = matches!(cause, Loss::ActorSilent | Loss::ActorOwnerSilent);
                let interruption = || Interruption { object: source, cause, occurrence: clock::now().0 };
                Self {
                    object_id: if is_actor { object } else { source }.to_string(),
                    loss: Some(name_of(cause)),
                    actor_id: is_actor.then(|| source.record.to_string()),
                    interruption: (!cause.is_final()).then(|| wire::to_bytes(&interruption())),
                    ..of("lost")
                }
            }
        }
    }

    pub fn into_error(self, py: Python<'_>) -> PyErr {
        hooks::error(py, "failure_error", (self,))
    }

    /// A large exception has to be fetched. If that takes longer than `timeout`, the error is a timeout.
    pub fn into_error_within(self, py: Python<'_>, timeout: Option<Duration>) -> PyErr {
        hooks::error(py, "failure_error", (self, timeout.map(|it| it.as_secs_f64())))
    }
}

fn name_of(loss: Loss) -> &'static str {
    match loss {
        Loss::OwnerDied => "owner_died",
        Loss::OwnerSilent => "owner_silent",
        Loss::NoCopy => "no_copy",
        Loss::RerunTooSlow => "rerun_too_slow",
        Loss::Unreachable => "unreachable",
        Loss::Freed => "freed",
        Loss::ActorSilent => "actor_silent",
        Loss::ActorOwnerSilent => "actor_owner_silent",
    }
}
