//! Whether a record is ready, and those who wait until it is.
//!
//! In the order to read them: `readiness`, `subscriptions`, `operations`, `wait`, `get`, `streamed`.

pub(super) mod get;
pub(super) mod operations;
pub(super) mod readiness;
pub(super) mod streamed;
pub(super) mod subscriptions;
pub(super) mod wait;
