//! Starting a submitted job once.

use std::time::Duration;

use super::{GIVE_UP_AFTER, fit_within};

/// A life may run for this long after it asked the voters, if half of them agree.
pub const LIFE_LEASE: Duration = Duration::from_secs(10);
pub const ASK_VOTERS_EVERY: Duration = Duration::from_secs(2);
/// A voter lets no other life begin for this long. The rest is for suspending the command, and for clocks that run unevenly.
pub const LEASE_IS_HONOURED_FOR: Duration = Duration::from_secs(12);
const _: () = assert!(fit_within(&[LIFE_LEASE, ASK_VOTERS_EVERY], GIVE_UP_AFTER));
/// A runner gives its command three seconds between SIGTERM and SIGKILL, so it has exited by then unless it is stuck.
pub const COMMAND_ENDS_WITHIN: Duration = Duration::from_millis(3500);
/// A refusal may be due only to news that is on its way, such as that of a node's restart, until it has lasted this long.
pub const REFUSAL_IS_FIRM_AFTER: Duration = Duration::from_secs(4);
/// The longest pause of a claim that has been outbid.
pub const CLAIM_PAUSES_FOR: Duration = Duration::from_millis(300);
pub const WAKE_CLAIMS_EVERY: Duration = Duration::from_millis(50);
/// An usher's greetings go out in batches, and no more often than this on average.
pub const GREET_A_MEMBER_EVERY: Duration = Duration::from_millis(2);
pub const ASK_FOR_PERMIT_EVERY: Duration = Duration::from_secs(1);
/// A round waits [`GIVE_UP_AFTER`] for a node, so one that has had an answer from the asker within this time was not left out.
pub const IN_TOUCH_FOR: Duration = Duration::from_secs(12);
const _: () = assert!(fit_within(&[IN_TOUCH_FOR, ASK_VOTERS_EVERY], GIVE_UP_AFTER));
/// A node says that it has started only once it has its vote, so it looks for that often.
pub const LOOK_FOR_VOTE_EVERY: Duration = Duration::from_millis(10);
/// While facts keep changing, this is how often they are compared with each partner's. The membership is read as often.
pub const COMPARE_FACTS_EVERY: Duration = Duration::from_millis(500);
/// Nobody waits longer than this for the history's disk, so a stalled one costs only its own copy.
pub const LONGEST_WAIT_FOR_HISTORY_DISK: Duration = Duration::from_secs(1);
