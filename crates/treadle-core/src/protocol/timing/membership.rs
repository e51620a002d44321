//! Nodes that join, drivers that move, and silences that last.

use std::time::Duration;

use super::{HEARTBEAT_INTERVAL, LATE_AFTER, SUSPECT_AFTER, TICK, UNACKNOWLEDGED_LIMIT, fit_within};

// Joining.

/// When this many nodes have joined within [`crowd_arrives_within`], more are likely to follow.
pub const CROWD: usize = 8;

/// A large cluster takes longer to hear of each newcomer.
pub fn crowd_arrives_within(members: usize) -> Duration {
    (Duration::from_millis(2) * members as u32).clamp(Duration::from_secs(1), Duration::from_secs(2))
}

/// How often a node takes in a few newcomers itself, when a crowd of them joins through it.
pub const TAKE_IN_A_FEW_EVERY: Duration = Duration::from_secs(1);
/// For how long after it has come a newcomer is named as the sponsor of later ones.
pub const OFFER_A_SPONSOR_FOR: Duration = Duration::from_secs(5);

// Drivers, and silences that last.

/// After this much silence, a driver's job ends, a node leaves the membership, and a borrower's references are
/// released.
pub const FORGET_AFTER: Duration = Duration::from_secs(3600);
/// How often a node works out which drivers and nodes are silent, and for how long they have been.
pub const REVIEW_SILENCES_EVERY: Duration = Duration::from_secs(2);
/// A remote driver judges the packet loss of its link over periods of this length.
pub const JUDGE_DRIVER_LINK_OVER: Duration = Duration::from_secs(2);
/// How long that link counts as lossy after the last sign of it. Heavy loss silences a link for seconds, and then gives no sign.
pub const LOSSY_LINK_BELIEVED_FOR: Duration = UNACKNOWLEDGED_LIMIT;
/// A driver on a lossy link tries another node when a health report is this late.
pub const LEAVE_LOSSY_LINK_AFTER: Duration = SUSPECT_AFTER.saturating_mul(2);
/// How often a driver that needs another node is offered candidates.
pub const FAILOVER_RETRY_EVERY: Duration = Duration::from_secs(1);
/// How long a driver stays at an isolated node, after it has found that it fares no better at another node.
pub const STAY_AFTER_FAILED_MOVE: Duration = Duration::from_secs(60);
/// How long a driver waits for each answer of a candidate.
pub const FAILOVER_DIAL_LIMIT: Duration = Duration::from_secs(1);
// A driver whose machine is powered off has moved within 6 s, though it first tries another node of that machine.
const _: () = assert!(fit_within(
    &[HEARTBEAT_INTERVAL, SUSPECT_AFTER, TICK, FAILOVER_DIAL_LIMIT, FAILOVER_DIAL_LIMIT],
    Duration::from_secs(6)
));
/// How long a driver's new node needs to find out afresh whether the driver's old node answers.
pub const JUDGED_AFTER_A_MOVE: Duration = SUSPECT_AFTER.saturating_add(LATE_AFTER);
