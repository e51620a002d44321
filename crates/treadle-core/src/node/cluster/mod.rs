//! Who is in the cluster, and who is answering.
//!
//! In the order to read them: `roster`, `gossip`, `reunion`, `liveness`, `verdicts`, `witness`, `drain`.

pub(super) mod drain;
pub(super) mod gossip;
pub(super) mod liveness;
pub(super) mod local_health;
pub(super) mod reunion;
pub(super) mod roster;
pub(super) mod verdicts;
pub(super) mod witness;
