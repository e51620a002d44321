//! The way to every other party.
//!
//! In the order to read them: `routing`, `layout`, `ways`, `transit`, `hush`.

pub(super) mod hush;
pub(super) mod layout;
pub(super) mod routing;
pub(super) mod transit;
pub(super) mod ways;
