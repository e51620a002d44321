//! Relays, and the paths round a partition.

use std::time::Duration;

use super::{
    CONNECT_LIMIT, GIVE_UP_AFTER, HARMLESS_PAUSE, HEARTBEAT_INTERVAL, LONGEST_GAP_BETWEEN_READ_MISSES, SUSPECT_AFTER,
    TICK, fit_within,
};

// Relays.

/// How long a relayed packet with no messages is held on each hop, so that those of many channels share one write.
pub const HOLD_ACKNOWLEDGEMENTS_FOR: Duration = Duration::from_millis(100);
/// The approximate CPU time that one small packet and its answer cost a virtual machine, from its network to the
/// process.
pub const PACKET_COST: Duration = Duration::from_micros(200);
/// The longest that a packet with messages is held on one hop, for a process that deals with many endpoints at once.
pub const LONGEST_WRITE_INTERVAL: Duration = Duration::from_millis(50);
/// How long a link stays in use after the last reason for it, and a relay is avoided after it has failed.
pub const KEEP_ROUTE_FOR: Duration = Duration::from_secs(30);
/// How long a node with no working relay in the grid waits before it searches for another path, which begins with a dial.
/// One end is most likely slow, and will soon catch up.
pub const DIAL_DIRECTLY_AFTER: Duration = Duration::from_secs(3);
/// Replaces [`DIAL_DIRECTLY_AFTER`] when many peers have no working relay, since a link to every peer would make a slow
/// node slower still.
pub const DIAL_MANY_DIRECTLY_AFTER: Duration = Duration::from_secs(7);

// Fallback paths round a partition.

/// A check that takes longer than this over a path does not count, because a peer on so slow a path would be suspect.
/// That changes once the peer has been silent for `SUSPECT_AT_THE_LATEST`, since any path is then better than none.
pub const PATH_ANSWERS_WITHIN: Duration = SUSPECT_AFTER;
/// The gap between two rounds of a search for a path doubles from one heartbeat interval up to this limit.
pub const LONGEST_SEARCH_BACKOFF: Duration = Duration::from_secs(2);
/// The gap between two rounds of a search that has long found nothing, and that no reader is waiting for.
pub const SEARCH_FOR_LOST_NODES_EVERY: Duration = Duration::from_secs(10);
/// How long a node is tried as a relay after a read last named it. A reader that keeps missing keeps its hint alive.
pub const KEEP_SUGGESTION_FOR: Duration = LONGEST_GAP_BETWEEN_READ_MISSES;
/// How long after a search has begun both ends use the path that a hint leads to: two rounds, then each end's wait for
/// its preferred path, and the next probe.
pub(super) const SEARCH_TAKES: Duration = HEARTBEAT_INTERVAL.saturating_mul(4).saturating_add(TICK.saturating_mul(2));
// A node that a relay can reach is not given up on, whether the search follows a failed grid or a long lack of progress.
const _: () =
    assert!(fit_within(&[SUSPECT_AFTER, DIAL_MANY_DIRECTLY_AFTER, CONNECT_LIMIT, SEARCH_TAKES], GIVE_UP_AFTER));
const _: () = assert!(fit_within(&[HARMLESS_PAUSE, TICK, SEARCH_TAKES], GIVE_UP_AFTER));
