//! Repairing and verifying replicas, and draining a node.

use std::time::Duration;

use super::{
    GIVE_UP_AFTER, HEARTBEAT_INTERVAL, OWNERS_MAKE_ROOM_WITHIN, PROMISED_LIMIT, SUSPECT_AFTER, TICK, fit_within,
};

// Repair and draining.

/// How long a holder waits to try again after a replica could not be read, or no node had room for it.
pub const RETRY_REPAIR_AFTER: Duration = Duration::from_secs(2);
/// A joiner asks everybody again if its last questions took longer than this, since a machine may have vanished meanwhile.
pub const ANSWERS_ARE_OLD_AFTER: Duration = Duration::from_secs(1);
/// A worker's result waits no longer than this for the driver's own copy of a large argument behind it. Nor does
/// the argument's further copy.
pub const ARGUMENT_COPY_LIMIT: Duration = Duration::from_secs(2);
/// How long a replica is offered to one full node after another, before their machines are taken to be full.
pub const SEARCH_FOR_ROOM_FOR: Duration = Duration::from_secs(5);
// A task whose four attempts all find no room has its error within the promised limit of giving up on the disks.
const _: () = assert!(fit_within(
    &[SEARCH_FOR_ROOM_FOR.saturating_mul(4), OWNERS_MAKE_ROOM_WITHIN.saturating_mul(4)],
    PROMISED_LIMIT
));
/// A node gossips the first change at once, and later ones in batches this far apart.
pub const GOSSIP_INTERVAL: Duration = Duration::from_millis(50);
/// News that nodes have arrived can wait for longer, so that a crowd of them does not keep every node awake.
pub fn arrivals_interval(members: usize) -> Duration {
    Duration::from_millis(members.min(1000) as u64)
}
/// For this long after a suspect holder has answered again, no shorter silence starts a repair.
pub const REMEMBER_FALSE_ALARMS_FOR: Duration = Duration::from_secs(60);
/// For this long after one of its holders is lost, an owner keeps every past stage of its chain and takes more checkpoints.
pub const EXPECT_MORE_LOSSES_FOR: Duration = Duration::from_secs(300);
/// The least time between two checkpoints of a chain. A wave repeats a part of each stage that has run since the last.
pub const CHECKPOINT_EVERY: Duration = Duration::from_secs(30);
/// How often a holder is asked again for the copies that a checkpoint still lacks.
pub const ASK_FOR_CHECKPOINT_EVERY: Duration = Duration::from_secs(5);
/// How long a draining co-holder may make no progress with a repair before it is no longer counted on.
pub const REPAIR_STALLED_AFTER: Duration = GIVE_UP_AFTER;
/// How long a node of a large cluster may hold back the news that it has taken a repair of something that can be computed again.
pub const REPORT_REPAIRS_WITHIN: Duration = Duration::from_secs(1);
/// How long an owner waits for the nodes to say whether they have a replica that it has not heard of.
pub const FLUSH_REPORTS_WITHIN: Duration = SUSPECT_AFTER;
/// A node spares its disk for this long after its last task, when it verifies its replicas for a joining node. In the gaps of a
/// shuffle, other nodes still read from it and push to it.
pub const BUSY_AFTER_A_TASK_FOR: Duration = Duration::from_secs(30);
/// A replica is first verified in the background once it is this old. Most replicas are freed sooner.
pub const SCRUB_FROM_AGE: Duration = Duration::from_secs(60);
/// How often a replica is verified in the background from then on, unless its store is too large to read that often.
pub const SCRUB_EVERY: Duration = Duration::from_secs(600);
/// How long a drain waits for tasks, actors and workers, unless it is given a timeout.
pub const DEFAULT_DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// A node leaves a tenth of its notice before its deadline, but no more than this, so that its process has exited by then.
pub const TIME_TO_EXIT: Duration = Duration::from_secs(5);
// A repair is due within the promised limit, even if the first attempt fails.
const _: () = assert!(fit_within(&[GIVE_UP_AFTER, HEARTBEAT_INTERVAL, TICK, RETRY_REPAIR_AFTER, TICK], PROMISED_LIMIT));
// A record may have to wait for the flush that is running, and then for its own.
const _: () = assert!(fit_within(
    &[GIVE_UP_AFTER, HEARTBEAT_INTERVAL, FLUSH_REPORTS_WITHIN, TICK, TICK, FLUSH_REPORTS_WITHIN, TICK],
    PROMISED_LIMIT
));

// The replicator's targets, and the pace of its verifications.

pub const RENEW_UNPACED_BYTES_AFTER: Duration = Duration::from_secs(5);
/// A row of targets that changed in the middle of a job would scatter stripes that belong together. So a change waits until no
/// result has been stored for `IDLE_BEFORE_TARGETS_CHANGE`, but for no longer than `TARGETS_STALE_AT_MOST`.
pub const IDLE_BEFORE_TARGETS_CHANGE: Duration = Duration::from_millis(500);
pub const TARGETS_STALE_AT_MOST: Duration = Duration::from_secs(10);
