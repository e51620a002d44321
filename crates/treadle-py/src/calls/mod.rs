//! The functions and classes with which Python submits tasks, and makes, awaits and reads objects.
//!
//! Drivers and workers use them alike. Each call checks its arguments, encodes or decodes values, and passes the
//! request to the owner through the session. Scheduling and recovery are left to the owner.

pub mod actors;
pub mod cluster;
pub mod completion_queue;
pub mod copies;
pub mod failure;
pub mod get;
pub mod groups;
pub mod input_stream;
pub mod installed_code;
pub mod introspection;
pub mod objects;
pub mod observability;
pub mod printed_lines;
pub mod resuming;
pub mod stream;
pub mod table_batches;
pub mod template;
pub mod trust;
pub mod wait;
pub mod why;
