//! Decides when the command of a job with an `--id` or with retries may start, and for how long it may run.
//!
//! **A start is decided only by facts that are never dropped, and a life runs only under its lease.** The job history and the
//! time of day take no part. A *life* is one start of a job's command.
//!
//! - `facts` are what every node keeps for good: the latest life of each id, the stopped jobs, and the nodes that have joined.
//! - `roster` says which nodes vote, and which are *absent*: they have not come back after a restart of the cluster.
//! - An id's latest life changes as a register does in Paxos. A `claim` has a strict majority promise it a ballot, applies the
//!   `rules` to what they know, and writes its own life. A `lease` writes that again every few seconds, and at last its outcome,
//!   for which half of the voters are enough. A `voter` promises nothing to others while a lease lasts.
//! - The life's workers run under `permits`, which end with its lease.
//! - A new node gets its vote by a `greeting`. A dead one loses it with no agreement, so a `round` also waits for every running node.
//! - `spreading` brings the facts to the nodes that missed them.
//!
//! `arbiter` connects these for one node. journal/submit-once.md has the reasons, and `treadle-sim` runs all of it under faults.

mod arbiter;
mod claim;
mod facts;
mod greeting;
mod lease;
mod messages;
mod permits;
mod roster;
mod round;
mod rules;
mod spreading;
mod voter;

pub use self::arbiter::{Arbiter, Briefing};
pub use self::facts::{Ballot, Fact, LatestLife, Outcome, Presence, Subject, Submitter};
pub use self::messages::{Absence, Effect, Message, News, Refusal};
pub use self::rules::{Duty, Purpose, Request};
