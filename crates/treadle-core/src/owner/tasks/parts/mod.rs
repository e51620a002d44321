//! The parts of the `tasks` component. Each keeps its state private. `table` is the lowest, and the others are given it when
//! they need it.

pub mod call_queues;
pub mod counter;
pub mod functions;
pub mod in_flight;
pub mod input_lists;
pub mod parked;
pub mod partitions;
pub mod permit;
pub mod streams;
pub mod table;
