//! Every named duration of this crate. Those that the state machines or the promises depend on are in
//! [`treadle_core::protocol::timing`].

use std::time::Duration;

// Connecting.

/// For the address "auto", each node gets this long at first.
pub const FIRST_TRY_OF_LOCAL_NODE: Duration = Duration::from_secs(2);
/// A handshake takes this long only with a node that is in trouble or very far away.
pub const HEAD_START_OF_A_DIAL: Duration = Duration::from_secs(1);

// Links and heartbeats.

/// A sender that is not reading gets no receipts, so a writer that has no room for a step also looks again this often.
pub const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(20);
pub const PAUSE_WITHOUT_DESCRIPTORS: Duration = Duration::from_millis(100);
/// Answers wait this long for the rest of their round, so that the core loop is woken once for all of them.
pub const GATHER_HEARTBEATS_FOR: Duration = Duration::from_millis(50);

// The progress of a TCP link.

/// A path is measured again once it has had data waiting for this long, and has lost none. A link that has recovered
/// must be back at full speed well within the five seconds that are promised.
pub const MEASURE_PATH_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A path is also measured again while it has delivered nothing for this long. BBR counts each timeout as a round trip, so it
/// can otherwise settle on a rate of one segment in many seconds. A pause that it has begun at such a rate cannot be undone.
pub const FORGET_RATE_AFTER: Duration = Duration::from_millis(500);
/// On a link whose lanes take turns, the kernel may hold what the path carries in this time, within limits in bytes. With
/// more, short frames wait too long. With much less, the kernel runs dry between two writes. BBR then takes the sender for
/// the bottleneck, never learns that the path is slow, and overflows its queue for as long as the transfer lasts.
pub const UNSENT_FOR: Duration = Duration::from_secs(2);
/// The kernel closes a link whose recovery from losses has lasted for `UNACKNOWLEDGED_LIMIT`, even if bytes arrive throughout,
/// as they do behind a queue that stays full. So a link that makes progress has this limit instead.
pub const LIMIT_DURING_PROGRESS: Duration = Duration::from_secs(600);

// Carrying a driver's last report.

/// A node waits this long for a report to be copied before it answers.
pub const TIME_TO_COPY_REPORT: Duration = Duration::from_secs(1);
pub const PAUSE_AFTER_COURIER_ROUND: Duration = Duration::from_millis(200);
pub const PAUSE_AFTER_LATE_COURIER_ROUND: Duration = Duration::from_secs(2);

// Shared memory that is not in use.

pub const KEEP_ARENA_WARM_FOR: Duration = Duration::from_secs(1);
pub const KEEP_MEMORY_FILES_FOR: Duration = Duration::from_secs(1);
pub const SWEEP_MEMORY_EVERY: Duration = Duration::from_millis(250);

// Busy-waiting for a reply.

pub const LONGEST_SPIN: Duration = Duration::from_micros(250);
/// A wait shorter than this counts as brief. The limit is longer than a spin, because an exchange is slower while all
/// its threads still sleep.
pub const BRIEF_WAIT: Duration = Duration::from_millis(1);
pub const LOOK_AT_LOAD_EVERY: Duration = Duration::from_millis(5);
