//! Every named duration of the daemon and the command line, with a file for each subject. Those that the state machines or the promises depend on are in
//! [`treadle_core::protocol::timing`].

mod commands;
mod daemon;
mod jobs;
mod monitoring;
mod peers;

pub use self::commands::*;
pub use self::daemon::*;
pub use self::jobs::*;
pub use self::monitoring::*;
pub use self::peers::*;
