//! Sending an attempt, and what comes of it.
//!
//! In the order to read them: `launch`, `flights`, `results`, `streams`, `retries`, `parking`, `backups`.

pub(super) mod backups;
pub(super) mod flights;
pub(super) mod launch;
pub(super) mod parking;
pub(super) mod results;
pub(super) mod retries;
pub(super) mod streams;
