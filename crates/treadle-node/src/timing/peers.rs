//! The daemon's connections to other nodes.

use std::time::Duration;

// Accepting and dialling.

/// The timeout is generous, because abandoning a handshake that is merely slow makes the caller start another, which
/// adds to the load.
pub const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Accepting fails when descriptors or memory have run out, and without a pause it would fail again at once.
pub const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);
/// Warnings about refused callers are rate-limited, so that an attacker cannot push everything else out of the log.
pub const BETWEEN_REFUSAL_WARNINGS: Duration = Duration::from_secs(10);
/// The pauses before the dials of the first attempt to reach a node. The dials follow each other quickly, because a
/// process that is being killed still accepts connections for a moment after its links have closed.
pub const FIRST_DIAL_PAUSES_MS: [u64; 5] = [0, 5, 50, 250, 500];
/// Each later attempt is a single dial after this pause. A longer pause would delay noticing that a partition has
/// healed.
pub const LATER_DIAL_PAUSE_MS: u64 = 1500;
/// If a peer begins to dial when the current link is older than this, the peer must have given that link up, and the
/// new link replaces it. The age is taken at the start of the handshake, which can itself take longer on a starved
/// machine.
pub const LINK_ESTABLISHED_AFTER: Duration = Duration::from_secs(3);
pub const PAUSE_AFTER_FAILED_LOOKUP: Duration = Duration::from_secs(1);
/// A name can lead to a new node's predecessor until the caches of DNS expire, so no answer is kept for good.
pub const LOOK_UP_AGAIN_AFTER: Duration = Duration::from_secs(5);

// Joining a cluster.

/// Joining is retried for long enough that machines which were all started at the same moment find each other.
pub const KEEP_JOINING_FOR: Duration = Duration::from_secs(10);
pub const PAUSE_BETWEEN_JOINS: Duration = Duration::from_millis(200);
pub const MEMBERSHIP_LIMIT: Duration = Duration::from_secs(30);
/// A sponsor that has not sent the membership by then may have died, so the listed node is asked too.
pub const SPONSOR_LIMIT: Duration = Duration::from_secs(10);
pub const BETWEEN_GREETINGS: Duration = Duration::from_secs(5);
