//! Whether a record is ready, and those who wait until it is.
//!
//! In the order to read them: `readiness`, `subscriptions`, `tickets`, `wait`, `get`, `streamed`.

pub(super) mod get;
pub(super) mod readiness;
pub(super) mod streamed;
pub(super) mod subscriptions;
pub(super) mod tickets;
pub(super) mod wait;
