//! The measurements of a link between two nodes, and what the two ends tell each other about the link.
//!
//! The sender's kernel knows whether the bytes that it was given are being acknowledged, for transfers of any size, and
//! it knows this even when the receiving process is paused or starved. The daemon turns the kernel's counters into
//! [`LinkSample`]s. This module judges one sample, and the node's transfer monitor judges a peer from many.

use std::time::Duration;

use crate::protocol::timing::CONGESTED_FROM_QUEUEING;

/// A link is lossy only if it retransmits at least one segment in this many.
const LOSSY_FROM_ONE_IN: u32 = 6;
/// With fewer segments than this in a round trip, TCP cannot repair a loss without waiting for a timer.
const COLLAPSED_WINDOW_SEGMENTS: u32 = 4;
/// Where round trips are very short, even so few segments can make a link that is faster than this.
const SLOW_BELOW_BYTES_PER_SECOND: f64 = 2e6;
/// It takes this many samples of a link that may be congested to say as much as one sample of another link.
const CONGESTED_SAMPLES_PER_SAMPLE: u32 = 4;

/// What became of the bytes that this node sent over one link during one period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkSample {
    pub period: Duration,
    /// For how much of the period bytes were waiting to be acknowledged, though the receiver had room for them.
    pub busy: Duration,
    pub delivered_bytes: u64,
    /// The number of TCP segments that were sent, including retransmissions.
    pub sent_segments: u32,
    pub retransmitted_segments: u32,
    pub round_trip: Duration,
    /// How much longer `round_trip` is than the shortest round trip on this link.
    pub queueing: Duration,
    /// The retransmission timer has expired, and nothing has been acknowledged since.
    pub is_timing_out: bool,
    /// Bytes are still waiting at the end of the period.
    pub has_backlog: bool,
}

impl LinkSample {
    /// Returns a sample of a period in which nothing got through, such as a dial that timed out.
    pub fn stalled(period: Duration) -> Self {
        Self { period, busy: period, is_timing_out: true, has_backlog: true, ..Self::default() }
    }

    /// Returns a sample of a period in which everything that was sent got through.
    pub fn clean(period: Duration, delivered_bytes: u64) -> Self {
        Self { period, delivered_bytes, ..Self::default() }
    }

    /// Whether packet loss kept the link from making progress. A link that is merely slow or full is not bad. If it
    /// retransmits much, it either has a long queue or still delivers several segments in each round trip.
    pub fn is_bad(&self) -> bool {
        let is_stalled = self.is_timing_out && self.delivered_bytes == 0;
        let delivered_segments = self.sent_segments.saturating_sub(self.retransmitted_segments);
        let has_collapsed = self.round_trip * delivered_segments < self.busy * COLLAPSED_WINDOW_SEGMENTS;
        self.busy >= self.period / 2 && (is_stalled || (self.is_lossy() && has_collapsed))
    }

    /// Whether a transfer that is still under way has moved on.
    pub fn shows_progress(&self) -> bool {
        self.has_backlog && self.delivered_bytes > 0
    }

    /// Whether the link is shown to work. A sample may be neither good nor bad: one in which nothing was due, or in
    /// which many packets were lost but happened to be repaired quickly.
    pub fn is_good(&self) -> bool {
        self.delivered_bytes > 0 && !self.is_lossy()
    }

    /// Returns the amount of time for which this sample counts as evidence. It counts for less if the link may be
    /// congested, because a full queue can starve one connection for seconds. That connection measures no round trips
    /// meanwhile, but the heartbeats to the same peer wait in the same queue.
    pub fn weight(&self, heartbeat_round_trip: Duration) -> Duration {
        let has_lost_packets = self.retransmitted_segments > 0 || self.is_timing_out;
        let may_be_congested = has_lost_packets && heartbeat_round_trip >= CONGESTED_FROM_QUEUEING;
        if may_be_congested { self.period / CONGESTED_SAMPLES_PER_SAMPLE } else { self.period }
    }

    /// Whether many packets were lost, and a full queue does not explain it.
    fn is_lossy(&self) -> bool {
        let retransmitted = self.retransmitted_segments;
        let are_many = retransmitted > 0 && retransmitted.saturating_mul(LOSSY_FROM_ONE_IN) >= self.sent_segments;
        are_many && self.queueing < CONGESTED_FROM_QUEUEING
    }
}

/// What a remote driver's kernel saw of the driver's link during one period. A driver has no heartbeats, and its node may be
/// behind a forwarder, so this one end must judge both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DriverLinkSample {
    pub period: Duration,
    /// The bytes that were delivered, and the TCP segments that were sent or received.
    pub bytes: u64,
    pub sent: Segments,
    pub received: Segments,
    pub shortest_round_trip: Duration,
    /// Segments that were sent have arrived, while later ones are unsent or wait at the far end for one that was lost.
    pub is_working_off_a_backlog: bool,
}

/// The TCP segments of one direction of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Segments {
    pub all: u32,
    /// How many were retransmitted, or arrived behind a gap.
    pub after_a_loss: u32,
    /// The round trip that the segments of this direction have lately had.
    pub round_trip: Duration,
}

impl Segments {
    fn followed_by(self, later: Self) -> Self {
        let (all, after_a_loss) = (self.all + later.all, self.after_a_loss + later.after_a_loss);
        Self { all, after_a_loss, ..later }
    }
}

impl DriverLinkSample {
    pub fn followed_by(self, later: Self) -> Self {
        let (sent, received) = (self.sent.followed_by(later.sent), self.received.followed_by(later.received));
        Self { period: self.period + later.period, bytes: self.bytes + later.bytes, sent, received, ..later }
    }

    /// Whether packet loss has brought the link nearly to a stop. As for a link between nodes, the losses of a full queue
    /// do not count, and neither do those that TCP repairs without slowing down.
    pub fn is_lossy(&self) -> bool {
        let loses_many = |segments: Segments| {
            segments.after_a_loss > 1
                && segments.after_a_loss.saturating_mul(LOSSY_FROM_ONE_IN) >= segments.all
                && segments.round_trip < self.shortest_round_trip + CONGESTED_FROM_QUEUEING
                && segments.round_trip * segments.all < self.period * COLLAPSED_WINDOW_SEGMENTS
        };
        // One loss puts many segments behind a gap, so those count only if the link is slow too.
        let is_slow = (self.bytes as f64) < self.period.as_secs_f64() * SLOW_BELOW_BYTES_PER_SECOND;
        loses_many(self.sent) || (is_slow && loses_many(self.received))
    }
}

/// A notice that the heartbeats to a peer carry while transfers with that peer are failing, and for a little longer.
/// Only the sender can see that a link fails, and it cannot say so over that link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StallNotice {
    /// Whether the sender's own transfers to the addressee are failing.
    pub is_sending_stalled: bool,
    /// The sender's incarnation, if the sender has listed itself as degraded. It is repeated here because the sender's
    /// gossip may be stalled too.
    pub degraded_incarnation: Option<u32>,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A link that was busy for half a second. The figures below were measured on real connections.
    fn measured(kib: u64, retransmitted_segments: u32, sent_segments: u32, round_trip_micros: u64) -> LinkSample {
        let (period, round_trip) = (Duration::from_millis(500), Duration::from_micros(round_trip_micros));
        let clean = LinkSample { queueing: round_trip, ..LinkSample::clean(period, kib << 10) };
        LinkSample { busy: period, sent_segments, retransmitted_segments, round_trip, has_backlog: true, ..clean }
    }

    #[test]
    fn stalled_and_lossy_links_are_bad() {
        assert!(LinkSample::stalled(Duration::from_millis(250)).is_bad());
        assert!(measured(59, 15, 55, 400).is_bad(), "30% of packets are lost");
        assert!(measured(1004, 50, 174, 400).is_bad(), "30% of jumbo frames are lost");
        assert!(measured(1356, 424, 1383, 600).is_bad(), "only single segments get through");
    }

    #[test]
    fn slow_and_congested_links_are_not_bad() {
        assert!(!measured(470, 0, 324, 17_000).is_bad(), "an 8 Mbit link");
        assert!(!measured(5, 0, 4, 220_000).is_bad(), "an 8 Mbit link that is shared 32 ways");
        assert!(!measured(52, 6, 10, 188_000).is_bad(), "a full queue drops packets, but the link is kept full");
    }

    #[test]
    fn a_connection_that_is_starved_by_a_full_queue_is_weak_evidence() {
        let starved = LinkSample { is_timing_out: true, ..measured(0, 1, 1, 15_000) };
        assert!(starved.weight(Duration::from_millis(200)) < starved.weight(Duration::from_millis(1)) / 2);
    }

    #[test]
    fn losses_that_were_repaired_quickly_prove_nothing() {
        let lucky = LinkSample { busy: Duration::from_millis(1), ..measured(128, 6, 21, 400) };
        assert!(!lucky.is_bad() && !lucky.is_good());
    }

    #[test]
    fn a_drivers_link_is_lossy_only_if_losses_and_not_a_queue_make_it_slow() {
        let is_lossy = |kib: u64, after_a_loss, all, round_trip_millis, shortest_micros| {
            let received = Segments { all, after_a_loss, round_trip: Duration::from_millis(round_trip_millis) };
            let (period, shortest_round_trip) = (Duration::from_secs(2), Duration::from_micros(shortest_micros));
            DriverLinkSample { period, bytes: kib << 10, received, shortest_round_trip, ..Default::default() }
                .is_lossy()
        };
        assert!(is_lossy(760, 47, 96, 1, 15), "30% of packets are lost");
        assert!(!is_lossy(7500, 472, 942, 1, 15), "15% are lost, but the link is fast");
        assert!(!is_lossy(260, 22, 30, 919, 15), "the queue of a 1 Mbit link overflows");
        assert!(!is_lossy(2000, 700, 1400, 50, 50_000), "a long path loses a few packets of large windows");
    }

    #[test]
    fn a_receiver_that_does_not_read_is_not_the_links_fault() {
        let period = Duration::from_millis(250);
        assert!(!LinkSample { busy: Duration::ZERO, ..LinkSample::stalled(period) }.is_bad());
    }
}
