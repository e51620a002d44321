//! Every duration that failure handling depends on, with compile-time checks that they add up to the promises.

use std::time::Duration;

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

// The failure detector.

/// A node that has direct links to more peers than this sends each of them fewer heartbeats.
const PEERS_AT_FULL_RATE: u32 = 64;
const LONGEST_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);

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
/// Replaces [`ACKNOWLEDGE_REPLIES_WITHIN`] there, because a node has bulk data for each of its peers only that often.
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
/// That changes once the peer has been silent for [`SUSPECT_AT_THE_LATEST`], since any path is then better than none.
pub const PATH_ANSWERS_WITHIN: Duration = SUSPECT_AFTER;
/// The gap between two rounds of a search for a path doubles from one heartbeat interval up to this limit.
pub const LONGEST_SEARCH_BACKOFF: Duration = Duration::from_secs(2);
/// The gap between two rounds of a search that has long found nothing, and that no reader is waiting for.
pub const SEARCH_FOR_LOST_NODES_EVERY: Duration = Duration::from_secs(10);
/// How long a node is tried as a relay after a read last named it. A reader that keeps missing keeps its hint alive.
pub const KEEP_SUGGESTION_FOR: Duration = LONGEST_GAP_BETWEEN_READ_MISSES;
/// How long after a search has begun both ends use the path that a hint leads to: two rounds, then each end's wait for
/// its preferred path, and the next probe.
const SEARCH_TAKES: Duration = HEARTBEAT_INTERVAL.saturating_mul(4).saturating_add(TICK.saturating_mul(2));
// A node that a relay can reach is not given up on, whether the search follows a failed grid or a long lack of progress.
const _: () =
    assert!(fit_within(&[SUSPECT_AFTER, DIAL_MANY_DIRECTLY_AFTER, CONNECT_LIMIT, SEARCH_TAKES], GIVE_UP_AFTER));
const _: () = assert!(fit_within(&[HARMLESS_PAUSE, TICK, SEARCH_TAKES], GIVE_UP_AFTER));

// Transfers between nodes.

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

// Slow machines. Nothing but speed depends on these.

/// A busy node tests its speed once two ticks in a row have come this late.
pub const TICK_IS_LATE_AFTER: Duration = Duration::from_millis(5);
/// A speed test first watches the node's own work for this long, which is the usual period of a CPU quota.
pub const SPEED_TEST_WATCHES_FOR: Duration = Duration::from_millis(100);
/// If the node's own work used little CPU time, a speed test then adds load of its own for up to this long.
pub const SPEED_TEST_LOADS_FOR: Duration = Duration::from_millis(200);
pub const SPEED_TEST_LASTS: Duration = SPEED_TEST_WATCHES_FOR.saturating_add(SPEED_TEST_LOADS_FOR);
/// The least time between two tests that a node begins for its own sake.
pub const RETEST_SPEED_AFTER: Duration = Duration::from_millis(500);
/// How long a starved node waits for its control group, whose members may first have to finish a test of their own.
pub const CONTROLS_ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// How often a node that stays starved compares itself with its peers again.
pub const COMPARE_SPEEDS_EVERY: Duration = Duration::from_secs(10);
/// The longest that a node which keeps relapsing stays listed as slow, though its tests find nothing.
pub const LONGEST_SLOW_HOLD_DOWN: Duration = Duration::from_secs(60);
const _: () = assert!(fit_within(&[SPEED_TEST_LASTS, SPEED_TEST_LASTS, TICK, TICK], CONTROLS_ANSWER_WITHIN));
// A slow machine is found sooner than a silent one.
const _: () = assert!(fit_within(&[TICK, TICK, SPEED_TEST_LASTS, SPEED_TEST_LASTS, SPEED_TEST_LASTS], SUSPECT_AFTER));
/// A push or a fetch that has taken less than this is not slow, however much faster those with other peers are.
pub const LEAST_SLOW_TRANSFER: Duration = Duration::from_millis(100);
/// How long a mebibyte takes on the slowest network that a node assumes until it has timed some transfers.
pub const MODEST_TRANSFER_TAKES: Duration = Duration::from_millis(200);
/// A peer is passed over once its transfers have been far slower than the others' for this long.
pub const EJECT_AFTER: Duration = Duration::from_millis(750);
/// How long the time that a transfer took is used to judge other peers' transfers.
pub const KEEP_TRANSFER_TIMES_FOR: Duration = Duration::from_secs(10);
/// How long a peer with far slower transfers is passed over at first, and at the most if that keeps happening.
pub const FIRST_EJECTION: Duration = Duration::from_secs(4);
pub const LONGEST_EJECTION: Duration = Duration::from_secs(60);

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

// The deadline for waiters.

/// How long a task avoids a node that could not read its input.
pub const AVOID_AFTER_MISS_FOR: Duration = Duration::from_secs(1);
/// How long a task avoids a node that had no room for its result, or is otherwise unfit to run it.
pub const AVOID_UNFIT_NODE_FOR: Duration = Duration::from_secs(20);
/// How long after a source was last known to be good its waiters are given a transient loss, whatever the cause. They are
/// told sooner, when its holders are given up on, if there is no rerun and no other way to the object left to wait for.
pub const LOSS_DEADLINE: Duration = Duration::from_secs(20);
/// The same while the source is being computed again. That may not begin until `GIVE_UP_AFTER`, so it is given what can be spared.
pub const RERUN_DEADLINE: Duration = Duration::from_secs(24);
/// The same for a borrower whose owner answers, and so may be computing the source again.
pub const BORROWED_RERUN_DEADLINE: Duration = Duration::from_secs(25);
const _: () = assert!(fit_within(&[RERUN_DEADLINE, TICK, TICK], BORROWED_RERUN_DEADLINE));
const _: () = assert!(fit_within(&[BORROWED_RERUN_DEADLINE, TICK, TICK], DELAY_DEADLINE));
const _: () = assert!(fit_within(&[BORROWED_RERUN_DEADLINE, TICK, LOOK_AHEAD_EVERY, TICK], SMALL_READ_DEADLINE));
/// The longest that a node lets a read go without progress before it reports a miss.
pub const LONGEST_STALLED_READ: Duration = SUSPECT_AT_THE_LATEST;
/// The least time that an owner has to say where an object is, or to make it again, however old the outage is.
pub const TIME_TO_LOCATE: Duration = SUSPECT_AFTER;
/// A reader's misses belong to one outage if no two are further apart than this.
pub const LONGEST_GAP_BETWEEN_READ_MISSES: Duration = Duration::from_secs(10);
/// A partition between a reader and a holder is assumed to last for this long after a read has met it.
pub const PARTITION_BELIEVED_FOR: Duration = Duration::from_secs(2);
// A waiter that is not reading is told by the owner's timers: one tick finds that `LOSS_DEADLINE` has passed, and the
// next wakes every waiter.
const _: () = assert!(fit_within(&[LOSS_DEADLINE, TIME_TO_LOCATE, TICK, TICK], Duration::from_secs(25)));
/// How long after its source was last good a small read that has met a fault fails, though it may still be moving.
pub const SMALL_READ_DEADLINE: Duration = LOSS_DEADLINE.saturating_add(LONGEST_STALLED_READ);
/// A process asks its node about a read that has shown no progress for this long.
pub const CHECK_READ_AFTER: Duration = PROBE_EVERY;
/// A read of any size fails when it has shown no progress for this long, even if no fault is known.
pub const IDLE_READ_DEADLINE: Duration = Duration::from_secs(25);
const _: () = assert!(fit_within(&[CHECK_READ_AFTER, GIVE_UP_AFTER], IDLE_READ_DEADLINE));
// The question about a read counts as progress until it is acknowledged.
const _: () = assert!(fit_within(&[CHECK_READ_AFTER, TICK, TICK, IDLE_READ_DEADLINE, TICK], SMALL_READ_DEADLINE));
/// What a link of 1 Mbit/s carries within `SMALL_READ_DEADLINE`. On a link that lags, only a larger transfer may take longer.
pub const BYTES_WITHIN_DEADLINE: u64 = 125_000 * SMALL_READ_DEADLINE.as_secs();
// A waiter whose read began just before `LOSS_DEADLINE` is told when that read misses.
const _: () = assert!(fit_within(&[LOSS_DEADLINE, LONGEST_STALLED_READ, TICK, TICK], Duration::from_secs(29)));
const _: () = assert!(fit_within(&[Duration::from_secs(29)], PROMISED_LIMIT));
// A reader that keeps retrying stays within one outage, and a parked task that keeps retrying keeps a known partition
// from expiring.
const _: () = assert!(fit_within(&[RETRY_PAUSE, TICK, LONGEST_STALLED_READ, TICK], LONGEST_GAP_BETWEEN_READ_MISSES));
const _: () = assert!(fit_within(&[RETRY_PAUSE, TICK, TICK], PARTITION_BELIEVED_FOR));
// A source that is only suspect, as in a harmless pause, is never overdue.
const _: () = assert!(fit_within(&[GIVE_UP_AFTER, PARTITION_BELIEVED_FOR], LOSS_DEADLINE));

/// How often an owner looks for tasks that are delayed by a fault, while there is one.
pub const REVIEW_DELAYS_EVERY: Duration = Duration::from_secs(1);
/// How long after the input of a delayed task was last good its borrowers give up, if its owner has fallen silent too.
pub const DELAY_DEADLINE: Duration = Duration::from_secs(26);
// An owner that answers has blocked the task by then. A harmless pause of the input and another of the owner are over.
const _: () = assert!(fit_within(&[LOSS_DEADLINE, TIME_TO_LOCATE, TICK, TICK], DELAY_DEADLINE));
const _: () = assert!(fit_within(&[PROBE_EVERY, HARMLESS_PAUSE, REVIEW_DELAYS_EVERY, HARMLESS_PAUSE], DELAY_DEADLINE));
const _: () = assert!(fit_within(&[DELAY_DEADLINE, SUSPECT_AFTER, TICK, TICK], PROMISED_LIMIT));

/// How often a long get checks the objects that it has yet to read.
pub const LOOK_AHEAD_EVERY: Duration = Duration::from_secs(2);
const _: () =
    assert!(fit_within(&[LOSS_DEADLINE, TIME_TO_LOCATE, TICK, LOOK_AHEAD_EVERY, TICK], Duration::from_secs(25)));

/// A get that has waited this long for a task has the holders verify its other objects.
pub const VERIFY_AWAITED_AFTER: Duration = Duration::from_secs(20);

/// How long a task is parked after an attempt that met a transient loss.
pub const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The pause before a retry doubles each time that the task's own code is interrupted by a transient loss, up to this
/// limit.
pub const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(8);
/// How long a rerun that must be tried again waits for the tasks that its last try started, before it cancels them.
pub const LEFTOVERS_LIMIT: Duration = Duration::from_secs(300);
/// Work that was lost with a node waits this long at most for its next node to copy results that can probably be computed again.
pub const GUARD_RECOMPUTABLE_FOR: Duration = Duration::from_secs(2);
/// It waits for the copies of those that cannot, unless copying has made no headway for this long.
pub const REFUGE_STALLED_AFTER: Duration = Duration::from_secs(15);
/// An actor that was lost with a node is suspected of having brought it down for at least this long after its restart.
pub const LEAST_PROBATION: Duration = Duration::from_secs(512);
/// Until a shortage of room has lasted this long, new objects wait, and nothing that protects a saved result is given up.
pub const SHORTAGE_LASTS_AFTER: Duration = HARMLESS_PAUSE;
/// A shortage that has cost nothing is over once no object has lacked room for this long.
pub const BRIEF_SHORTAGE_ENDS_AFTER: Duration = Duration::from_secs(15);
/// The same for one that has lasted, so that a job which keeps the disks full does not wait again and again.
pub const SHORTAGE_ENDS_AFTER: Duration = Duration::from_secs(60);
/// How long a rerun waits for the machine or the bundle that its task is tied to, before it tries elsewhere.
pub const UNTIE_RERUN_AFTER: Duration = Duration::from_secs(5);
/// A process that hears that its own silence blocks a borrowed record waits this long for the report to be withdrawn.
pub const OWN_SILENCE_WITHDRAWN_WITHIN: Duration = Duration::from_secs(5);
const _: () = assert!(fit_within(&[DETECTION_LIMIT, OWN_SILENCE_WITHDRAWN_WITHIN, TICK], Duration::from_secs(25)));
/// How often an owner looks for tasks that have been blocked for [`FORGET_AFTER`] and that nobody wants any more.
pub const EXPIRE_BLOCKED_TASKS_EVERY: Duration = Duration::from_secs(15);

// Repair and draining.

/// How long a holder waits to try again after a replica could not be read, or no node had room for it.
pub const RETRY_REPAIR_AFTER: Duration = Duration::from_secs(2);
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

// Actors.

/// How often an actor's node asks its owner for a new lease.
pub const RENEW_LEASE_EVERY: Duration = Duration::from_secs(2);
/// How long past the end of a lease an owner waits before a restart, since clocks run at slightly different rates.
pub const LEASE_SLACK: Duration = Duration::from_secs(1);
/// How long an exiting worker's user code may take before it is halted. An actor's running calls get this long, and then
/// the clean-up of the program gets this long.
pub const WIND_DOWN_LIMIT: Duration = Duration::from_secs(25);
const _: () = assert!(fit_within(&[WIND_DOWN_LIMIT, TICK, TICK], PROMISED_LIMIT));
/// How long after an actor's orderly end its running calls are halted, if it has also been killed. Programs kill an actor
/// right after its end is reported, in case it is stuck, and a halt at that moment would lose its clean-up.
pub const KILLED_CALLS_LIMIT: Duration = Duration::from_secs(5);
/// How long a dropped actor's call has, at the end of its job, to close the files that it is writing.
pub const CLOSE_OUTPUTS_WITHIN: Duration = Duration::from_secs(4);
/// How long a call that is being cut short has to let go of the GIL.
pub const GIL_RELEASED_WITHIN: Duration = Duration::from_secs(1);
const _: () = assert!(fit_within(&[WIND_DOWN_LIMIT, GIL_RELEASED_WITHIN, TICK, TICK], PROMISED_LIMIT));
/// How long a result waits for the driver to hear what its worker would take with it in a crash.
pub const DEBTS_HEARD_WITHIN: Duration = Duration::from_secs(5);
/// `atexit` functions that have run for this long fail the job unless they return.
pub const EXIT_HANDLERS_OWED_AFTER: Duration = Duration::from_secs(1);
/// How often a worker checks whether what its tasks have left has ended.
pub const LOOK_AT_DEBTS_EVERY: Duration = Duration::from_millis(200);
/// How often a worker checks whether its idle threads and processes have begun any work.
pub const LOOK_FOR_DEBTS_EVERY: Duration = Duration::from_secs(1);
/// How long after an actor's orderly end its process is waited for, by its creator's end and by its job's, and how long a
/// turn to run a hook is. That covers its
/// running calls and its clean-up. The process itself stays for as long as its own tasks and calls take.
pub const ENDED_ACTOR_AWAITED_FOR: Duration = WIND_DOWN_LIMIT.saturating_mul(2);
/// How long a job's end waits, after [`WIND_DOWN_LIMIT`], for the actors that were still waiting for their turn to end.
pub const LAST_TURN_LIMIT: Duration = Duration::from_secs(10);
/// How long answers, or news from the actor's owner, are waited for once an actor is not where it was.
pub const LATE_ANSWERS_WITHIN: Duration = Duration::from_secs(4);
/// How long that news is waited for if the actor's node is proved dead, which can be at once. The owner may be paused just then.
pub const NEWS_AFTER_A_DEATH_WITHIN: Duration = HARMLESS_PAUSE.saturating_add(SUSPECT_AFTER);
const _: () = assert!(fit_within(&[GIVE_UP_AFTER, NEWS_AFTER_A_DEATH_WITHIN, TICK], PROMISED_LIMIT));
/// How long an actor may run after its node asked for a lease that was then granted.
pub const LEASE: Duration = Duration::from_secs(13);
// A lease outlasts a harmless pause, and has run out by the time that its node is given up on.
const _: () = assert!(fit_within(&[RENEW_LEASE_EVERY, TICK, HARMLESS_PAUSE], LEASE));
const _: () = assert!(fit_within(&[LEASE, LEASE_SLACK], GIVE_UP_AFTER));

// Borrowed and inherited references.

/// How long a worker that borrows from many owners waits before it registers its borrows.
pub const DEFER_BORROWS_FOR: Duration = Duration::from_secs(10);
/// How long every process has to answer a borrow barrier, which shows that no ref that a dead process passed on is
/// still unregistered.
pub const BORROW_BARRIER_LASTS: Duration = Duration::from_secs(5);
/// The time from a process's death to the first borrow barrier that counts for that death.
pub const BORROW_BARRIER_AFTER: Duration = Duration::from_secs(14);
/// The pause after a borrow barrier that some process did not answer.
pub const RETRY_BORROW_BARRIER_AFTER: Duration = Duration::from_secs(15);
/// The least time for which a dead process's borrows are kept, so that any process to which it passed a ref can
/// register its own.
pub const DEAD_BORROWER_GRACE: Duration = Duration::from_secs(30);
// Two barriers fit in the grace period, even if another barrier is under way when the first is due.
const _: () = assert!(fit_within(&[BORROW_BARRIER_AFTER, BORROW_BARRIER_LASTS.saturating_mul(3)], DEAD_BORROWER_GRACE));
/// An actor lends its CPUs once only dead or silent processes have had handles to it for this long. Unless some node
/// is silent, a dead process's handles have been released by then.
pub const LEND_UNREFERENCED_ACTOR_AFTER: Duration = DEAD_BORROWER_GRACE.saturating_add(SUSPECT_AFTER);
/// How long a worker remembers where the driver said that other workers' objects are, after it last needed to know.
pub const KEEP_LOCATIONS_FOR: Duration = Duration::from_secs(10);
/// How long after a worker's death the driver waits for heirs to send their standby copies, before it tells borrowers
/// that a record has none. An heir sends them once it suspects the worker, and a death may be proved only at the end of
/// a silence.
pub const HEIRS_REPORT_WITHIN: Duration = Duration::from_secs(4);
const _: () = assert!(fit_within(&[SUSPECT_AFTER, HEARTBEAT_INTERVAL, TICK], HEIRS_REPORT_WITHIN));
/// How long the driver waits for a silent heir that it knows of. Borrowers are then given an error that is not final.
pub const SILENT_HEIR_LIMIT: Duration = Duration::from_secs(12);
const _: () = assert!(fit_within(&[HARMLESS_PAUSE, HEARTBEAT_INTERVAL, TICK], SILENT_HEIR_LIMIT));
const _: () = assert!(fit_within(&[GIVE_UP_AFTER, HEARTBEAT_INTERVAL, TICK, SILENT_HEIR_LIMIT, TICK], PROMISED_LIMIT));

// Sharing the cluster between jobs. Nothing but speed depends on these.

/// An actor that has had no call for this long may have its CPUs lent to other users.
pub const ACTOR_IS_IDLE_AFTER: Duration = Duration::from_millis(500);

/// A node works out which jobs have room at most this often.
pub const RULE_ON_ROOM_AT_MOST_EVERY: Duration = Duration::from_millis(10);
/// How often a node asks how much its disks have free, whether it spills or not.
pub const SURVEY_DISK_EVERY: Duration = Duration::from_secs(15);
/// For this long after a scaler has looked at a node, the cluster is expected to grow if it must.
pub const SCALER_COUNTS_FOR: Duration = Duration::from_secs(60);
/// A job is idle once it has run no task and freed nothing for this long. Other jobs then stop counting on its room.
pub const JOB_IS_IDLE_AFTER: Duration = Duration::from_secs(15);
/// So is a job whose tasks are running, if none has ended for this long.
pub const HUNG_JOB_IS_IDLE_AFTER: Duration = Duration::from_secs(3600);
/// A job that may go on, and has stored nothing for this long, claims room only for the tasks that it has sent.
pub const UNUSED_ROOM_LAPSES_AFTER: Duration = Duration::from_secs(60);
/// How long a job waits for room that idle jobs hold, or that only silent or further nodes could give.
pub const WAIT_FOR_IDLE_JOBS: Duration = Duration::from_secs(180);
/// How long jobs wait for each other's room before the newest gives way. Any stale claim has been corrected by then.
pub const WAIT_IN_DEADLOCK: Duration = Duration::from_secs(20);
/// A job fails once it has been known for this long to be larger than the cluster.
pub const TOO_LARGE_AFTER: Duration = Duration::from_secs(2);
/// When the user is first told that a job waits for room, and how often after that.
pub const MENTION_WAIT_AFTER: Duration = Duration::from_secs(2);
pub const MENTION_WAIT_EVERY: Duration = Duration::from_secs(60);

/// How often an owner repeats its demand, and how long a demand counts if it is not repeated.
pub const RENEW_DEMAND_EVERY: Duration = Duration::from_secs(3);
pub const DEMAND_LASTS: Duration = Duration::from_secs(8);
const _: () = assert!(fit_within(&[RENEW_DEMAND_EVERY, TICK, RENEW_DEMAND_EVERY, TICK], DEMAND_LASTS));
/// How often a node divides the cluster afresh while demands keep changing.
pub const REASSIGN_AT_MOST_EVERY: Duration = Duration::from_millis(40);
/// Jobs are taken to have stopped arriving when none has for this long.
pub const ARRIVALS_SETTLE_IN: Duration = Duration::from_millis(200);
/// The longest that a new job waits for other jobs to stop arriving.
pub const LONGEST_WAIT_FOR_ARRIVALS: Duration = Duration::from_secs(1);
/// After a stage's first result, its owner waits this long for a few more before it maps the stage.
pub const WAIT_FOR_MORE_SHAPES: Duration = Duration::from_millis(100);
/// A stage's home is taken to be final when no other job has made it move for this long.
pub const HOME_SETTLES_IN: Duration = Duration::from_secs(1);
/// A stage that has not grown for this long has all its tasks.
pub const LONGEST_PAUSE_IN_A_STAGE: Duration = Duration::from_secs(2);
/// The longest that a node holds a result back for its stage to be mapped.
pub const WAIT_FOR_STAGE_PLAN: Duration = Duration::from_millis(1500);
const _: () = assert!(fit_within(&[LONGEST_WAIT_FOR_ARRIVALS, WAIT_FOR_MORE_SHAPES, TICK], WAIT_FOR_STAGE_PLAN));
const _: () = assert!(fit_within(&[LONGEST_WAIT_FOR_ARRIVALS, ARRIVALS_SETTLE_IN, TICK], WAIT_FOR_STAGE_PLAN));
/// The longest that a busy node holds a stripe back, for later results to fill its batch.
pub const HOLD_STRIPES_FOR: Duration = Duration::from_secs(5);
/// A stage that has had no task on a node for this long is taken to have ended there, although other stages go on.
pub const STAGE_PAUSES_FOR: Duration = Duration::from_millis(500);
/// A batch that is answered within this time costs no heartbeat. If none is, they all give up their places in flight.
pub const BATCH_STALLS_AFTER: Duration = Duration::from_millis(500);
/// A node waits this long for the answer to a batch before it passes that sink over, or this long if it has nothing else to do.
pub const BEAR_WITH_SINK_FOR: Duration = Duration::from_secs(6);
pub const BEAR_WITH_LAST_SINK_FOR: Duration = Duration::from_millis(1500);
/// An outbox that has not been empty for this long shows what part of its stripes its sink takes.
pub const JUDGE_BACKLOG_AFTER: Duration = Duration::from_millis(2500);
/// A stage's pieces are fetched from their makers if their sink has not sent them in this time.
pub const ASK_MAKERS_AFTER: Duration = Duration::from_secs(3);
/// A fetch that has had no answer in this time no longer keeps other holders from being asked.
pub const FETCH_HOLDS_ITS_PLACE_FOR: Duration = Duration::from_secs(2);
/// A node whose outboxes have had a result for this long makes few more until it has caught up.
pub const OUTBOXES_ARE_BEHIND_AFTER: Duration = HOLD_STRIPES_FOR.saturating_mul(2);
/// A node that takes a stripe within this time of most others is not late.
pub const STRIPE_IS_LATE_AFTER: Duration = Duration::from_millis(20);
/// A node that is this late with a stripe holds up the stripe's maker.
pub const STRIPE_STRAGGLES_AFTER: Duration = Duration::from_millis(500);
/// A straggler that has had no new tasks for this long, and has not caught up, loses some of its indices.
pub const RELIEVE_STRAGGLER_AFTER: Duration = Duration::from_secs(6);
/// How long a node that does not take its stripes is left out of a stage's map.
pub const AVOID_SINK_FOR: Duration = Duration::from_secs(5);
/// How long the first few such nodes are left out. The stage hardly misses them, and each trial of a slow one stalls every maker.
pub const DISMISS_SINK_FOR: Duration = Duration::from_secs(30);

// Starting a submitted job once.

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

// Sharing a node's CPUs between jobs.

/// The longest that a function which is known to be short may take to get past other jobs' long tasks.
const SHORT_TASK_LIMIT: Duration = Duration::from_millis(250);
/// How long a task waits for a regular slot before it may take an extra one, which may cost starting a worker.
pub const EXTRA_SLOT_DELAY: Duration = Duration::from_millis(10);
/// A task that takes this long counts as long: it is kept out of the extra slots that are reserved for short tasks.
pub const LONG_TASK: Duration = Duration::from_millis(100);
// A task that is not long waits for a regular slot for at most that long, and then it runs in an extra one.
const _: () = assert!(fit_within(&[LONG_TASK, LONG_TASK], SHORT_TASK_LIMIT));
/// How long an idle worker is kept if the node has room for it, and how long it is kept otherwise.
pub const KEEP_IDLE_WORKER: Duration = Duration::from_secs(60);
pub const KEEP_SURPLUS_WORKER: Duration = Duration::from_secs(2);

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
