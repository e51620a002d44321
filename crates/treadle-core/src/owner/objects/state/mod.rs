//! The data structures that hold the state of the `objects` component. Each keeps its fields private, and can be tested
//! alone. `table` holds the records themselves, and the others are passed the table when they need it.

pub mod arrivals;
pub mod barrier;
pub mod blocked;
pub mod borrowed_refs;
pub mod borrowers;
mod deadlines;
mod deferral;
pub mod delays;
pub mod driver_lookups;
pub mod in_transit;
pub mod kept_arguments;
pub mod known_ready;
pub mod nested_refs;
pub mod puts;
pub mod standby;
pub mod subscriptions;
pub mod table;
pub mod unavailable;
pub mod unread_errors;
