//! The way to every other party.
//!
//! In the order to read them: `routing`, `layout`, `ways`, `transit`, `fan_out`, `batching`, `probes`.

pub(super) mod batching;
pub(super) mod fan_out;
pub(super) mod layout;
mod probes;
pub(super) mod routing;
pub(super) mod transit;
pub(super) mod ways;
