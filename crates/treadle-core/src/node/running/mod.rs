//! Workers, and the tasks and actors in them.
//!
//! In the order to read them: `workers`, `grants`, `handfuls`, `execution`, `convoys`, `actors`, `crashes`, `frozen`, `reaping`.

pub(super) mod actors;
pub(super) mod convoys;
pub(super) mod crashes;
pub(super) mod execution;
mod frozen;
pub(super) mod grants;
pub(super) mod handfuls;
pub(super) mod reaping;
pub(super) mod workers;
