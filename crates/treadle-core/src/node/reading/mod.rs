//! Finding pieces, for tasks, gets and other nodes.
//!
//! In the order to read them: `gather`, `shelves`, `cache`, `errands`, `serve`, `go_between`.

pub(super) mod cache;
pub(super) mod errands;
pub(super) mod gather;
pub(super) mod go_between;
pub(super) mod serve;
pub(super) mod shelves;
