//! Transfers between nodes, and how their links are judged.

use std::time::Duration;

use super::{GIVE_UP_AFTER, HEARTBEAT_INTERVAL, LONGEST_HEARTBEAT_INTERVAL, PROMISED_LIMIT, TICK, fit_within};

/// A path of large packets is taken for a tunnel if no round trip was shorter than this. Loopback's take a few microseconds.
pub const TUNNELS_ROUND_TRIP_FROM: Duration = Duration::from_micros(100);
/// How long a tunnelled link waits for the next packet of a burst before it reads, for each link of its node that has bursts.
pub const AWAIT_NEXT_PACKET_FOR: Duration = Duration::from_millis(4);
/// The longest that such a link leaves bytes unread. After 40 ms the kernel would acknowledge them anyway.
pub const LONGEST_READ_DELAY: Duration = Duration::from_millis(30);
/// By this time after a link's last read, the kernel has sent its delayed acknowledgement.
pub const LINK_RESTS_AFTER: Duration = Duration::from_millis(100);
/// The time over which a bulk link's speed is judged, to decide whether it uses several connections.
pub const FAST_LINK_PERIOD: Duration = Duration::from_millis(500);
/// How long it goes on using them after it was last found to be fast.
pub const LINK_STAYS_FAST_FOR: Duration = Duration::from_secs(2);
/// How often the progress of a link is sampled while it has data to deliver.
pub const LINK_SAMPLE_PERIOD: Duration = TICK;
/// A link is failing once its bad samples exceed its good ones by this long, while its peer still answers heartbeats.
pub const STALLED_AFTER: Duration = Duration::from_millis(1500);
/// The cap on a link's excess of bad samples over good ones. It is therefore also the longest that a failing link must
/// work again before it is trusted.
pub const MOST_STALL_SCORE: Duration = Duration::from_secs(2);
/// How long the receiving end of a link treats the link as failing, after the last heartbeat that said so.
pub const STALL_NOTICE_LASTS: Duration = Duration::from_millis(2500);
/// The longest gap between two tests of a link that is in doubt.
pub const LINK_TEST_INTERVAL: Duration = Duration::from_secs(1);
/// How often a node sends a few full-size packets to one of its peers, so that even an idle cluster finds a bad link.
pub const SPOT_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// How often a node that has a failing link tests its control group again.
pub const CONTROL_TEST_INTERVAL: Duration = Duration::from_secs(10);
/// The longest gap between two of the probes with which a channel looks for packets that a broken link has lost.
pub const LONGEST_PROBE_BACKOFF: Duration = Duration::from_millis(2500);
/// The longest that TCP waits between two retransmissions, on kernels that let this be set. It bounds how long a link
/// stays stalled after the network has healed.
pub const LONGEST_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// A link that delivers nothing for this long is closed. The kernel's retransmissions grow further and further apart,
/// and past this point a new link notices a healed network sooner than they do.
pub const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(8);
/// How long a dial waits for its TCP connection. This is long enough for the first packet to be sent again twice.
pub const CONNECT_LIMIT: Duration = Duration::from_millis(2500);
const _: () = assert!(fit_within(&[STALLED_AFTER], MOST_STALL_SCORE));
const _: () = assert!(fit_within(&[LONGEST_HEARTBEAT_INTERVAL], STALL_NOTICE_LASTS));
// In the worst case the first sign of trouble is a failed dial, and it is the receiving end that has the waiters.
const _: () = assert!(fit_within(
    &[CONNECT_LIMIT, HEARTBEAT_INTERVAL, TICK, HEARTBEAT_INTERVAL, GIVE_UP_AFTER, TICK],
    PROMISED_LIMIT
));
/// Packets that wait this long in a queue show that the link is full, and that this is why others are dropped.
pub const CONGESTED_FROM_QUEUEING: Duration = Duration::from_millis(25);
