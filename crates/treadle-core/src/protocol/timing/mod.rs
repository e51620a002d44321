//! Every named duration of the core, with a file for each subject. Compile-time checks show that those on which failure
//! handling depends add up to the promises.

mod actors;
mod detection;
mod executor;
mod job_starts;
mod links;
mod membership;
mod placement;
mod references;
mod repair;
mod reports;
mod routes;
mod sharing;
mod slow_machines;
mod stages;
mod store;
mod tasks;
mod waiters;

use std::time::Duration;

pub use self::actors::*;
pub use self::detection::*;
pub use self::executor::*;
pub use self::job_starts::*;
pub use self::links::*;
pub use self::membership::*;
pub use self::placement::*;
pub use self::references::*;
pub use self::repair::*;
pub use self::reports::*;
pub use self::routes::*;
pub use self::sharing::*;
pub use self::slow_machines::*;
pub use self::stages::*;
pub use self::store::*;
pub use self::tasks::*;
pub use self::waiters::*;

/// The longest that a waiter may be left without its bytes or an error, counted from the fault (promise 4).
pub const PROMISED_LIMIT: Duration = Duration::from_secs(30);

/// Whether these durations, one after another, end before `limit`.
const fn fit_within(durations: &[Duration], limit: Duration) -> bool {
    let (mut total, mut next) = (0, 0);
    while next < durations.len() {
        total += durations[next].as_micros();
        next += 1;
    }
    total < limit.as_micros()
}

// The event loop.

/// How often a busy state machine checks its timers.
pub const TICK: Duration = Duration::from_millis(250);
/// How often heartbeats, watch requests and channels' probes are sent.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// How long the acknowledgement of a reply to bulk data may wait for more bulk data to carry it.
pub const ACKNOWLEDGE_REPLIES_WITHIN: Duration = Duration::from_secs(2);
/// Waking up is nearly all that an idle node costs. An idle node sleeps a little longer than a heartbeat interval, so
/// that it ticks when the answers to its heartbeats have woken it anyway.
pub const IDLE_SLEEP: Duration = Duration::from_millis(580);
/// The most that one reading can advance a `RunningClock`. It is longer than any gap between two turns of a state machine
/// that is waiting for something.
pub const LONGEST_CLOCK_STEP: Duration = Duration::from_millis(600);
