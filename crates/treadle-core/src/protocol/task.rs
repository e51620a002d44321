//! What is to be run, and how.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{FunctionId, JobId, NodeId};
use crate::protocol::job::JobOrigin;
use crate::protocol::resources::Resources;
use crate::protocol::wire::Blob;

/// Everything that calls made with the same options have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template {
    pub kind: Kind,
    /// For a method, any id that is the same for each of its calls: run times are remembered under it.
    pub function: FunctionId,
    /// For people.
    pub name: String,
    pub returns: Returns,
    /// Held while the task runs, or for an actor's life. Nothing, for a method.
    pub demand: Resources,
    pub strategy: Strategy,
    /// Further attempts after a crash or a retryable exception; for an actor, restarts. `u32::MAX` is no limit.
    pub retries: u32,
    /// A worker retires after this many calls of the function. Zero is no limit.
    pub max_calls: u32,
    pub timeout: Option<Duration>,
    /// Whether stored results get a second copy.
    pub second_copy: bool,
    /// For a method: later calls go ahead of one whose input has yet to be made.
    pub may_be_passed: bool,
    /// What only Python needs: the method's name, the exceptions to retry, an actor's concurrency.
    pub details: Blob,
    /// Which libraries a worker that is started for this task may be forked with, in terms that only Python reads.
    /// Workers with equal requests are forked from the same zygote. It is empty for most tasks.
    pub preload: Blob,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Function,
    /// A constructor. It returns one piece, and then its worker serves methods.
    Actor,
    Method,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Returns {
    /// At least one: a task that returns nothing returns one piece that nobody holds.
    Fixed(u32),
    /// Any number of items, and then one piece that marks the end.
    Stream,
}

impl Returns {
    /// The number of pieces in the task's own record.
    pub fn pieces(self) -> u32 {
        match self {
            Self::Fixed(count) => count,
            Self::Stream => 1,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Strategy {
    Default,
    Spread,
    /// If `soft`, any node will do when that one is gone or too small.
    OnNode {
        node: NodeId,
        soft: bool,
    },
}

/// A pickled function or class. It crosses to each node, and to each worker, once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Function {
    pub id: FunctionId,
    pub code: Blob,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub origin: JobOrigin,
    /// What a worker needs before its first task, such as the driver's module path. Only Python reads it.
    pub setup: Blob,
}
