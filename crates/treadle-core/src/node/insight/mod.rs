//! What people are told of jobs and faults.
//!
//! In the order to read them: `history`, `shares`, `incidents`.

pub(super) mod history;
pub(super) mod incidents;
pub(super) mod shares;
