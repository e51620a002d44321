//! A node's disks, its store and its memory.

use std::time::Duration;

use super::{GIVE_UP_AFTER, LONGEST_STALLED_READ, LOSS_DEADLINE, PROMISED_LIMIT, TICK, fit_within};

// Disks and the store.

/// A disk that holds replicas is probed when it has not been read for this long.
pub const DISK_PROBE_EVERY: Duration = Duration::from_secs(2);
/// A read of the disk that makes no progress for this long is failed, so that another copy is tried.
pub const DISK_SUSPECT_AFTER: Duration = Duration::from_secs(3);
/// A disk that makes no progress for this long is not waited for. Reads of its last copies miss, their owners are told,
/// new copies that need it for room are refused, and tasks that wait for a worker to start are handed back.
pub const DISK_UNUSABLE_AFTER: Duration = Duration::from_secs(5);
/// The pause before a read is retried after a transient error. It doubles each time.
pub const FIRST_READ_BACKOFF: Duration = TICK;
/// The pause before a spill, and before a compaction, is retried after a transient error.
pub const RETRY_SPILL_AFTER: Duration = Duration::from_secs(1);
/// How long small spills go by one look at the memory that is left for unwritten pages.
pub const SPILLS_SHARE_A_LOOK_FOR: Duration = Duration::from_secs(1);
pub const RETRY_COMPACTION_AFTER: Duration = Duration::from_secs(10);
/// A piece that could not be read for this long is copied again from another holder. It is not deleted.
pub const REPLACE_UNREADABLE_AFTER: Duration = GIVE_UP_AFTER;
/// A replica that has found no room anywhere waits this long for the objects that are kept only for reruns to be freed.
/// Their keepers are asked twice in this time.
pub const OWNERS_MAKE_ROOM_WITHIN: Duration = RETRY_SPILL_AFTER.saturating_mul(2);
/// Once replicas have been refused for this long, and the keepers have freed nothing, no further replica waits for them.
pub const NO_ROOM_TO_MAKE_AFTER: Duration = OWNERS_MAKE_ROOM_WITHIN.saturating_mul(3);
/// How long a fetch stays with the last holder of a piece, if that holder answers probes while its link is failing.
pub const LAST_HOLDER_WAIT: Duration = Duration::from_secs(7);
/// How long a redirected fetch waits for a piece that is still on its way. Two holders can redirect their readers to each
/// other, and only this ends such a cycle.
pub const REDIRECT_WAIT: Duration = Duration::from_secs(9);
const _: () = assert!(fit_within(&[DISK_SUSPECT_AFTER, TICK, DISK_SUSPECT_AFTER, TICK], LONGEST_STALLED_READ));
const _: () = assert!(fit_within(&[DISK_UNUSABLE_AFTER, TICK], LONGEST_STALLED_READ));
const _: () = assert!(fit_within(&[LAST_HOLDER_WAIT, TICK], LONGEST_STALLED_READ));
// Owners hear of a stalled disk before they would give up on it, even if only a probe meets the stall.
const _: () = assert!(fit_within(&[DISK_PROBE_EVERY, TICK, DISK_SUSPECT_AFTER, TICK], GIVE_UP_AFTER));
const _: () = assert!(fit_within(&[LOSS_DEADLINE, REDIRECT_WAIT, TICK], PROMISED_LIMIT));

// Memory.

/// How long a driver or a worker keeps the pages of freed buffers for reuse.
pub const PROCESS_KEEPS_FREED_PAGES_FOR: Duration = Duration::from_secs(2);
/// How long a node keeps the pages of freed buffers for its next job, and a worker those of its heap. An idle node is small
/// within 10 s.
pub const NODE_KEEPS_FREED_PAGES_FOR: Duration = Duration::from_secs(7);
/// How long it keeps them while it is busy. A job may take this long to fill the store that the last one has left.
pub const BUSY_NODE_KEEPS_FREED_PAGES_FOR: Duration = Duration::from_secs(60);

/// How often a full store may ask for garbage to be collected, and how often a process obeys. A collection holds the
/// GIL for as long as it takes to visit every object of the process.
pub const COLLECT_GARBAGE_EVERY: Duration = Duration::from_secs(10);

// Spill files and the memory gauge.

/// A node that has work is sampled more often than this. An older sample is too old to base a reservation on.
pub const MEMORY_SAMPLE_FRESH_FOR: Duration = Duration::from_secs(2);
/// A request for memory is refused when it has waited this long, unless the store is still spilling.
pub const WAIT_FOR_MEMORY_FOR: Duration = Duration::from_secs(10);
/// Objects that are being freed in order empty their file within this time, and so are never loaded.
pub const PAUSE_BETWEEN_REPACKING_WALKS: Duration = Duration::from_secs(2);
/// In a disk's write rate, older writes count for half each time that the measured time passes this.
pub const WRITE_RATE_HALF_LIFE: Duration = Duration::from_secs(8);

// Pieces that a node has fetched.

/// Mapped pieces are looked at again this often, and the owners of idle ones are asked about them.
pub const REVIEW_SHARED_PIECES_EVERY: Duration = Duration::from_secs(1);
/// An idle piece goes when nobody has read it or vouched for it in this time.
pub const KEEP_CACHED_FOR: Duration = Duration::from_secs(5);
