//! The history of jobs: one [`JobRecord`] for each driver and for each submitted command.
//!
//! A record has one writer at a time, which is the node that the driver is attached to or that runs the command. Any
//! two copies of a record merge to the one with the greater [`Version`], so nodes may exchange records in any order, and
//! a record from an old disk can do no harm. Every node that has records sends them to the few nodes that
//! [`choose_replicas`] picks. A job is never recorded as lost because its *node* is silent. Readers work that out from
//! the membership, so there is nothing to undo when the node returns.
//!
//! No task, object or start of a job depends on the history. The daemon moves the records, saves them, and supplies the time of day.

mod clock;
mod record;
mod recorder;
mod replicas;
mod table;

pub use self::clock::Stamp;
pub use self::record::{JobRecord, JobState, Life, Version};
pub use self::recorder::{Milestone, Query, Recorder};
pub use self::replicas::{REPLICAS, choose_replicas};
pub use self::table::Table;
