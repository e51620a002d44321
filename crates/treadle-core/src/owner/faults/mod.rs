//! Copies that are lost or out of reach.
//!
//! In the order to read them: `availability`, `stripes`, `recovery`, `blocked`, `repair`, `cuts`, `detours`, `look_ahead`.

pub(super) mod availability;
pub(super) mod blocked;
pub(super) mod cuts;
pub(super) mod detours;
pub(super) mod look_ahead;
pub(super) mod recovery;
pub(super) mod repair;
pub(super) mod stripes;
