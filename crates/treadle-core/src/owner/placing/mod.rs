//! Choosing a node for a task that is ready.
//!
//! In the order to read them: `backlog`, `seating`, `placement`, `node_set`, `reach`, `locality`, `columns`, `estimates`.

pub(super) mod backlog;
pub(super) mod columns;
pub(super) mod estimates;
pub(super) mod locality;
pub(super) mod node_set;
pub(super) mod placement;
pub(super) mod reach;
pub(super) mod seating;
