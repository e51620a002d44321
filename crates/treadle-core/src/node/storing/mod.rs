//! Keeping copies, in memory and on disk.
//!
//! In the order to read them: `store`, `upkeep`, `compaction`, `audit`, `io`, `disk_monitor`, `disk_reports`.

pub(super) mod audit;
pub(super) mod compaction;
pub(super) mod custody;
pub(super) mod disk_monitor;
pub(super) mod disk_reports;
pub(super) mod io;
pub(super) mod store;
pub(super) mod upkeep;
