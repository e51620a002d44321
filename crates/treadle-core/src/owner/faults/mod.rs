//! Copies that are lost or out of reach.
//!
//! In the order to read them: `recovery`, `blocked`, `repair`, `misses`, `cuts`, `detours`, `stalls`.

pub(super) mod blocked;
pub(super) mod cuts;
pub(super) mod detours;
pub(super) mod misses;
pub(super) mod recovery;
pub(super) mod repair;
pub(super) mod stalls;
