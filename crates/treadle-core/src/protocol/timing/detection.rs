//! When a silent peer is probed, suspected and given up on.

use std::time::Duration;

use super::{
    CONNECT_LIMIT, HEARTBEAT_INTERVAL, LINK_SAMPLE_PERIOD, LOSS_DEADLINE, PROMISED_LIMIT, RETRY_REPAIR_AFTER,
    SEARCH_TAKES, TICK, fit_within,
};

// The failure detector.

/// A node that has direct links to more peers than this sends each of them fewer heartbeats.
const PEERS_AT_FULL_RATE: u32 = 64;
pub(super) const LONGEST_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);

/// How often a node pings each of this many peers. Hundreds of them, pinged at the full rate, would take a fifth of a small
/// machine's core (`journal/wide-stages.md`).
pub fn heartbeat_interval(peers: usize) -> Duration {
    (HEARTBEAT_INTERVAL * peers as u32 / PEERS_AT_FULL_RATE).clamp(HEARTBEAT_INTERVAL, LONGEST_HEARTBEAT_INTERVAL)
}

/// An answer to a heartbeat that took this long shows only that its node was running when the heartbeat was sent.
pub const HEARTBEAT_STALE_AFTER: Duration = Duration::from_secs(5);
/// How often a healthy node is probed, and an idle local process pinged, when no other traffic shows that it answers.
pub const PROBE_EVERY: Duration = Duration::from_secs(2);
/// The longest that a probe and its reply are held for batching: a tick at the relay each way, and one at the far node.
const PROBE_HELD_FOR: Duration = TICK.saturating_mul(3);
/// How long a healthy endpoint stays watched after the last sign that anything depends on it.
pub const WATCH_FOR: Duration = Duration::from_secs(3);
/// A peer is late after this much silence, which is longer than the gap between two heartbeats but is not yet suspect.
pub const LATE_AFTER: Duration = Duration::from_secs(1);
/// After this much silence a peer is suspect, as long as local health is good. It gets no new work, and its idempotent
/// tasks are also started elsewhere.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(2);
/// A peer is suspect after this long without a round trip, whatever local health and its heartbeats say.
pub const SUSPECT_AT_THE_LATEST: Duration = Duration::from_secs(8);
/// A pause or a partition of up to this long causes no error.
pub const HARMLESS_PAUSE: Duration = Duration::from_secs(10);
/// After this long without a round trip, a peer is given up on. Its tasks are started elsewhere, and the waiters that nothing
/// else can help are failed. Nothing is deleted.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(15);
/// A node that has been silent for this long no longer counts against the observer's local health.
pub const IGNORE_IN_LOCAL_HEALTH_AFTER: Duration = Duration::from_secs(60);
/// A node that is listed as silent, and has made no round trip for this long, is looked for only in its turn. Every waiter has its error by then.
pub const VANISHED_AFTER: Duration = PROMISED_LIMIT;
/// How long such a turn lasts, which is enough to find a fallback path and to probe over it.
pub const LOOK_FOR_A_VANISHED_NODE_FOR: Duration = Duration::from_secs(2);
/// The longest time from an endpoint's falling silent until a process that depends on it hears that it is given up on,
/// whichever packets are dropped. It adds up the process's next watch request, its node's next tick, the fixed wait,
/// and the tick that ends the wait.
pub const DETECTION_LIMIT: Duration =
    HEARTBEAT_INTERVAL.saturating_add(GIVE_UP_AFTER).saturating_add(TICK.saturating_mul(2));
const _: () = assert!(fit_within(&[DETECTION_LIMIT], LOSS_DEADLINE));
// A pause that begins just before a probe is due ends in time for the next probe's reply.
const _: () =
    assert!(fit_within(&[PROBE_EVERY, TICK, HARMLESS_PAUSE, HEARTBEAT_INTERVAL, PROBE_HELD_FOR], GIVE_UP_AFTER));
// A frozen worker's idempotent task is started again within 6 s, even if the worker froze while it was idle.
const _: () = assert!(fit_within(&[PROBE_EVERY, TICK, SUSPECT_AFTER, TICK], Duration::from_secs(6)));
const _: () = assert!(fit_within(&[PROBE_EVERY, TICK], WATCH_FOR));

// A node with a crowd of peers. Whatever a process waits for is probed and given up on as above, so no deadline changes.

/// A peer that is sent no heartbeats is expected to be heard this long after it last was, when it has answered a probe.
pub const NEXT_PROBE_WITHIN: Duration = PROBE_EVERY.saturating_add(TICK);
/// However long a link has stalled before its peer's first heartbeat, only this much counts against it.
pub const FIRST_STALL_COUNTS_FOR: Duration = LINK_SAMPLE_PERIOD;
/// Nodes that were lost within this time of each other may have been each other's only neighbours.
pub const LOSSES_ARE_ONE_WAVE_WITHIN: Duration = SUSPECT_AT_THE_LATEST;
/// However many losses a node hears of, it calls its three successors no more often than this.
pub const CALL_THE_ROLL_AT_MOST_EVERY: Duration = SUSPECT_AFTER;
/// A node asks all whom it relies on once three of its wards have been silent for this long, which no harmless pause does.
pub const WARD_IS_GONE_AFTER: Duration = HARMLESS_PAUSE.saturating_add(PROBE_EVERY);
/// How far apart the silences of wards that were lost together can seem to begin, since some were chosen after the loss.
pub const WARDS_GO_TOGETHER_WITHIN: Duration = Duration::from_secs(5);
/// A node lists whoever has been silent for this long, however unwell it seems itself. It may be the only survivor.
pub const ANYBODY_LISTS_AFTER: Duration = IGNORE_IN_LOCAL_HEALTH_AFTER;
/// What is allowed for urgent news to reach every node: ten hops, each behind the batch before it.
const GOSSIP_SPREADS_WITHIN: Duration = Duration::from_millis(500);
/// How long a node of a large cluster holds an acknowledgement, in case a reply can carry it.
pub const ACKNOWLEDGE_IN_A_CROWD_WITHIN: Duration = HEARTBEAT_INTERVAL;
/// Replaces `ACKNOWLEDGE_REPLIES_WITHIN` there, because a node has bulk data for each of its peers only that often.
pub const ACKNOWLEDGE_REPLIES_IN_A_CROWD_WITHIN: Duration = Duration::from_secs(15);
// A held acknowledgement provokes no probe, and makes no deadline late.
const _: () = assert!(fit_within(&[TICK, ACKNOWLEDGE_IN_A_CROWD_WITHIN, TICK, TICK], PROBE_EVERY));
const _: () = assert!(fit_within(&[Duration::from_secs(29), ACKNOWLEDGE_IN_A_CROWD_WITHIN, TICK], PROMISED_LIMIT));
// A peer that only this node cannot reach is pinged before it is suspect, and is then found through a relay in time.
const _: () = assert!(fit_within(&[NEXT_PROBE_WITHIN, LATE_AFTER, TICK, SUSPECT_AFTER], SUSPECT_AT_THE_LATEST));
const _: () = assert!(fit_within(&[SUSPECT_AT_THE_LATEST, TICK, CONNECT_LIMIT, SEARCH_TAKES], GIVE_UP_AFTER));
// The repair for a trusted holder is due in time even if no doubt is passed on: its neighbours list it as silent, and it is
// then suspect here, which together count as giving up.
const _: () = assert!(fit_within(
    &[GIVE_UP_AFTER, TICK, GOSSIP_SPREADS_WITHIN, TICK, SUSPECT_AT_THE_LATEST, TICK, RETRY_REPAIR_AFTER, TICK],
    PROMISED_LIMIT
));
// If its neighbours were lost with it, they are put in doubt. It is then called as if its probe were due, and listed by its caller.
const GIVE_UP_ON_THE_TRUSTED_AFTER: Duration = GIVE_UP_AFTER.saturating_sub(PROBE_EVERY).saturating_add(TICK);
const _: () = assert!(fit_within(
    &[
        SUSPECT_AT_THE_LATEST,
        TICK,
        GOSSIP_SPREADS_WITHIN,
        CALL_THE_ROLL_AT_MOST_EVERY,
        GIVE_UP_ON_THE_TRUSTED_AFTER,
        GOSSIP_SPREADS_WITHIN,
        RETRY_REPAIR_AFTER,
        TICK
    ],
    PROMISED_LIMIT
));
// If most of the cluster was lost, each survivor finds three of its wards gone, and asks for itself.
const _: () = assert!(fit_within(
    &[SUSPECT_AFTER, TICK, WARD_IS_GONE_AFTER, TICK, TICK, GIVE_UP_ON_THE_TRUSTED_AFTER, TICK],
    PROMISED_LIMIT
));
