//! The daemon that runs one node. The `treadle` program starts the daemon, and talks to it as [`daemon::admin`]
//! describes.

pub mod daemon;
pub mod drain_summary;
pub mod exact_text;
pub mod job_view;
pub mod logs;
pub mod overview;
pub mod processes;
pub mod profile_view;
pub mod run_view;
pub mod timing;
