//! Keeping copies, in memory and on disk.
//!
//! In the order to read them: `store`, `upkeep`, `compaction`, `audit`, `io`, `stall`.

pub(super) mod audit;
pub(super) mod compaction;
pub(super) mod custody;
pub(super) mod io;
pub(super) mod stall;
pub(super) mod store;
pub(super) mod upkeep;
