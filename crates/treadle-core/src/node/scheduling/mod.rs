//! A task's wait for its inputs and a slot.
//!
//! In the order to read them: `clients`, `tasks`, `inputs`, `queues`, `slots`, `dispatch`, `extra_slots`, `claims`,
//! `admission`, `crowding`.

pub(super) mod admission;
pub(super) mod claims;
pub(super) mod clients;
pub(super) mod crowding;
pub(super) mod dispatch;
pub(super) mod extra_slots;
pub(super) mod inputs;
pub(super) mod queues;
pub(super) mod slots;
pub(super) mod tasks;
