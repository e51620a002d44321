//! Finds the peers whose transfers take far longer than those of other peers, so that pushes and fetches can be hedged.
//!
//! This is outlier detection as a load balancer does it. It does not look for a cause, so it covers a slow network
//! card, a slow disk and a starved CPU alike. An ejection is private to this node and only changes which peer the node
//! prefers. It fails no waiter, and runs no task twice. The detector guarantees three things:
//!
//! - A peer is ejected only if, at every tick for [`EJECT_AFTER`], a transfer with it has been under way for
//!   [`SLOWER_BY`] times as long as transfers take with three quarters of the other peers. So no peer is ejected for a
//!   brief delay, or when all peers are slow, or when this node itself is slow. If there are too few other peers to
//!   compare with, only an extremely slow transfer counts.
//! - A transfer is not slow merely for being large, because the other peers' times are scaled up to its size.
//! - An ejection ends by itself. If it is soon repeated, it lasts twice as long each time.

use std::mem;
use std::time::Duration;

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    EJECT_AFTER, FIRST_EJECTION, KEEP_TRANSFER_TIMES_FOR, LEAST_SLOW_TRANSFER, LONGEST_EJECTION, MODEST_TRANSFER_TAKES, STRIPE_STRAGGLES_AFTER,
};

const SLOWER_BY: f64 = 8.0;
/// A mean moves by one part in this many towards each new value, as TCP's smoothed round trip does.
const SMOOTHING: u32 = 8;
/// No more than one peer in this many is ejected at a time. With more outliers than that, the fault may well be here.
const EJECT_ONE_IN: usize = 4;
/// A peer is compared with at least `FEWEST_PEERS` other peers, and at most `MOST_PEERS`.
const FEWEST_PEERS: usize = 2;
const MOST_PEERS: usize = 16;
/// A transfer is compared with this one when too few other peers have been timed lately, as happens to a lone read.
const MODEST: Transfer = Transfer { took: MODEST_TRANSFER_TAKES, bytes: 1 << 20 };

/// A push or a fetch, and how long it took or has taken so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Transfer {
    pub took: Duration,
    pub bytes: u64,
}

impl Transfer {
    fn is_far_slower_than(self, other: Self) -> bool {
        self.took.as_secs_f64() > SLOWER_BY * self.seconds_at_pace_of(other)
    }

    fn is_overdue_beside(self, other: Self) -> bool {
        self.took.saturating_sub(STRIPE_STRAGGLES_AFTER).as_secs_f64() > 2.0 * self.seconds_at_pace_of(other)
    }

    fn seconds_at_pace_of(self, other: Self) -> f64 {
        (self.bytes as f64 / other.bytes.max(1) as f64).max(1.0) * other.took.as_secs_f64()
    }
}

#[derive(Debug, Default)]
pub(crate) struct OutlierDetector {
    /// The smoothed mean of each peer's completed transfers, and when the latest of those transfers ended.
    completed: Map<NodeId, (Transfer, Time)>,
    /// The peers that were outliers at the last tick, each with the first tick of its unbroken series.
    outliers_since: Map<NodeId, Time>,
    /// An ejection is remembered after its end, in case it is repeated.
    ejections: Map<NodeId, Ejection>,
}

#[derive(Clone, Copy, Debug)]
struct Ejection {
    lasts: Duration,
    until: Time,
}

impl OutlierDetector {
    pub fn on_completed(&mut self, now: Time, node: NodeId, transfer: Transfer) {
        let (mean, ended_at) = self.completed.entry(node).or_insert((transfer, now));
        mean.took = (mean.took * (SMOOTHING - 1) + transfer.took) / SMOOTHING;
        mean.bytes = (mean.bytes * u64::from(SMOOTHING - 1) + transfer.bytes) / u64::from(SMOOTHING);
        *ended_at = now;
    }

    /// Call this at each tick, with every transfer that is under way.
    pub fn tick(&mut self, now: Time, under_way: impl Iterator<Item = (NodeId, Transfer)>) {
        self.completed.retain(|_, (_, ended_at)| now - *ended_at < KEEP_TRANSFER_TIMES_FOR);
        self.ejections.retain(|_, ejection| now < ejection.until + LONGEST_EJECTION);
        let mut oldest = Map::<NodeId, Transfer>::default();
        for (node, transfer) in under_way {
            oldest.entry(node).and_modify(|it| *it = transfer.max(*it)).or_insert(transfer);
        }
        let mut outliers: Vec<NodeId> = oldest.keys().copied().collect();
        outliers.retain(|&node| !self.is_ejected(now, node) && self.is_outlier(now, node, &oldest));
        let ejected = self.ejections.values().filter(|ejection| now < ejection.until).count();
        if outliers.len() + ejected > (self.completed.len() / EJECT_ONE_IN).max(1) {
            outliers.clear();
        }
        let before = mem::take(&mut self.outliers_since);
        for node in outliers {
            match before.get(&node).copied().unwrap_or(now) {
                since if now - since >= EJECT_AFTER => self.eject(now, node),
                since => _ = self.outliers_since.insert(node, since),
            }
        }
    }

    fn eject(&mut self, now: Time, node: NodeId) {
        let lasts = self.ejections.get(&node).map_or(FIRST_EJECTION, |last| (2 * last.lasts).min(LONGEST_EJECTION));
        self.ejections.insert(node, Ejection { lasts, until: now + lasts });
    }

    /// A peer that has completed nothing lately is no evidence of how fast a transfer can be.
    fn is_outlier(&self, now: Time, node: NodeId, oldest: &Map<NodeId, Transfer>) -> bool {
        let (transfer, mut peers, mut faster) = (oldest[&node], 0, 0);
        for (peer, &(completed, ended_at)) in self.completed.iter().filter(|(peer, _)| **peer != node).take(MOST_PEERS) {
            let slowest = oldest.get(peer).map_or(completed, |&under_way| under_way.max(completed));
            peers += 1;
            let is_idle = !oldest.contains_key(peer) && now - ended_at >= STRIPE_STRAGGLES_AFTER && !crate::off("O");
            faster += usize::from(transfer.is_far_slower_than(slowest) || (is_idle && transfer.is_overdue_beside(slowest)));
        }
        let is_far_slower =
            if peers < FEWEST_PEERS { transfer.is_far_slower_than(MODEST) } else { 4 * faster >= 3 * peers };
        is_far_slower && transfer.took >= LEAST_SLOW_TRANSFER
    }

    pub fn is_ejected(&self, now: Time, node: NodeId) -> bool {
        self.ejections.get(&node).is_some_and(|ejection| now < ejection.until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::timing::TICK;

    const MIB: u64 = 1 << 20;
    const QUICK: Transfer = Transfer { took: Duration::from_millis(5), bytes: MIB };
    const SLOW: Transfer = Transfer { took: Duration::from_millis(200), bytes: MIB };

    fn node(number: u64) -> NodeId {
        NodeId::from_bits(number)
    }

    fn ticks(count: u32) -> impl Iterator<Item = Time> {
        (0..count).map(|tick| Time(0) + TICK * tick)
    }

    /// Returns how many of nine peers are ejected, if each has completed a `usual` transfer, and at each tick the first
    /// `few` have a transfer `under_way`.
    fn ejected(usual: Transfer, under_way: Transfer, few: impl Fn(Time) -> u64) -> usize {
        let mut detector = OutlierDetector::default();
        (0..9).for_each(|peer| detector.on_completed(Time(0), node(peer), usual));
        ticks(100).for_each(|now| detector.tick(now, (0..few(now)).map(|peer| (node(peer), under_way))));
        detector.ejections.len()
    }

    #[test]
    fn a_few_slow_peers_are_ejected_but_not_half_of_them() {
        assert_eq!([1, 2, 4, 9].map(|few| ejected(QUICK, SLOW, |_| few)), [1, 2, 0, 0]);
    }

    #[test]
    fn a_transfer_that_is_brief_or_large_or_little_slower_than_the_others_is_waited_for() {
        assert_eq!(ejected(QUICK, Transfer { took: LEAST_SLOW_TRANSFER / 2, ..SLOW }, |_| 1), 0);
        assert_eq!(ejected(QUICK, Transfer { bytes: 100 * MIB, ..SLOW }, |_| 1), 0);
        assert_eq!(ejected(Transfer { took: SLOW.took / 4, bytes: 100 * MIB }, SLOW, |_| 1), 0);
    }

    #[test]
    fn a_node_that_is_partitioned_does_not_blame_the_peers_that_it_has_only_just_asked() {
        let mut detector = OutlierDetector::default();
        (0..9).for_each(|peer| detector.on_completed(Time(0), node(peer), QUICK));
        ticks(20).for_each(|now| detector.tick(now, (9..18).map(|peer| (node(peer), SLOW))));
        assert!(detector.ejections.is_empty());
    }

    #[test]
    fn brief_delays_do_not_add_up() {
        assert_eq!(ejected(QUICK, SLOW, |now| u64::from(now.0 % 1_000_000 < 500_000)), 0);
    }

    #[test]
    fn old_times_are_no_evidence() {
        assert_eq!(ejected(QUICK, SLOW, |now| u64::from(now - Time(0) >= KEEP_TRANSFER_TIMES_FOR)), 0);
    }

    #[test]
    fn a_lone_transfer_is_waited_for_unless_it_crawls() {
        let is_ejected = |seconds| {
            let (mut detector, lone) =
                (OutlierDetector::default(), Transfer { took: Duration::from_secs(seconds), bytes: 4 * MIB });
            ticks(8).for_each(|now| detector.tick(now, [(node(0), lone)].into_iter()));
            !detector.ejections.is_empty()
        };
        assert_eq!([4, 8].map(is_ejected), [false, true]);
    }

    #[test]
    fn a_peer_that_stays_slow_is_tried_again_at_growing_gaps() {
        let (mut detector, mut tries) = (OutlierDetector::default(), Vec::new());
        for now in ticks(600) {
            (1..9).for_each(|peer| detector.on_completed(now, node(peer), QUICK));
            let is_tried = !detector.is_ejected(now, node(0));
            tries.extend(is_tried.then_some(now));
            detector.tick(now, is_tried.then_some((node(0), SLOW)).into_iter());
        }
        let gaps: Vec<Duration> = tries.windows(2).map(|pair| pair[1] - pair[0]).filter(|&gap| gap > TICK).collect();
        assert_eq!(gaps[..2], [FIRST_EJECTION, 2 * FIRST_EJECTION]);
        assert_eq!(gaps.last(), Some(&LONGEST_EJECTION));
    }
}
