//! Keeping copies, in memory and on disk.
//!
//! In the order to read them: `store`, `upkeep`, `compaction`, `audit`, `chores`, `stall`.

pub(super) mod audit;
pub(super) mod chores;
pub(super) mod compaction;
pub(super) mod custody;
pub(super) mod stall;
pub(super) mod store;
pub(super) mod upkeep;
