//! The actors that this process created, and its calls to any.
//!
//! In the order to read them: `lives`, `names`, `callers`, `calls`.

pub(super) mod callers;
pub(super) mod calls;
pub(super) mod lives;
pub(super) mod names;
