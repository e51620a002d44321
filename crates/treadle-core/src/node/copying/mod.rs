//! Giving each stored result two replicas, and keeping it that way.
//!
//! In the order to read them: `commit`, `grid` and `replicate` make the first two replicas. `replica_table`,
//! `replicator` and `repairs` replace those that are lost, and `catch_up` lets a restarted node wait for that.

pub(super) mod catch_up;
pub(super) mod commit;
pub(super) mod grid;
pub(super) mod repairs;
pub(super) mod replica_table;
pub(super) mod replicate;
pub(super) mod replicator;
