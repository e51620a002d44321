//! The data structures that hold the state of the `tasks` component. Each keeps its fields private, and can be tested
//! alone. `table` holds the tasks themselves, and the others are passed the table when they need it.

mod abridging;
pub mod bequeathed;
pub mod call_queues;
pub mod checkpoint;
pub mod circles;
pub mod counter;
pub mod cut;
pub mod early_readers;
pub mod former_workers;
pub mod functions;
pub mod held;
pub mod in_flight;
pub mod inherited;
pub mod input_lists;
pub mod kept_stages;
pub mod lineage;
mod list_copies;
pub mod losers;
pub mod parked;
pub mod partitions;
pub mod permit;
mod release_timer;
pub mod streams;
pub mod table;
pub mod unwanted;
