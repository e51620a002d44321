//! The way to every other party.
//!
//! In the order to read them: `routing`, `layout`, `ways`, `transit`, `batching`, `probes`.

pub(super) mod batching;
pub(super) mod layout;
mod probes;
pub(super) mod routing;
pub(super) mod transit;
pub(super) mod ways;
