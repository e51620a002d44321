//! What people are told of a job: why a future is pending, what has run, what was printed, and what the cluster has.
//!
//! **Guarantees.** Nothing here changes a decision about a task or an object, and a job that nobody watches pays almost
//! nothing. Printed lines are rate limited, and the lines that are left out are counted.
//!
//! **Left to others.** Each node keeps its own history and its own report. Python formats the answers.
//!
//! **Where a new rule goes.** Each kind of question has a module of its own, and the `Owner` calls those modules
//! directly.

mod cluster_queries;
mod explain;
mod metrics;
mod printing;
mod profiler;
mod progress_reporter;

pub use self::cluster_queries::ClusterQueries;
pub use self::explain::{ask_for_explanation, ask_for_history, ask_for_listing, explain_as_owner, explain_as_worker};
pub use self::metrics::Metrics;
pub use self::printing::Printing;
pub use self::progress_reporter::ProgressReporter;
