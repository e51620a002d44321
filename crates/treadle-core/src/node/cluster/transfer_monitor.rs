//! Judges each peer by the progress of the transfers between that peer and this node, whatever its heartbeats say.
//!
//! A link that has one bad sample is in doubt, and is sent test transfers until it has either proved itself or failed.
//! Each bad sample adds its weight to the link's score. Each good sample takes its weight off, or twice its weight if
//! it was full-size and needed no retransmission. The monitor guarantees five things:
//!
//! - A link whose score reaches [`STALLED_AFTER`] makes its peer suspect at both ends, and the peer is given up on
//!   [`GIVE_UP_AFTER`] after the link was last good. Good samples never cause that, however slow the link is.
//! - It gives up on no peer while heartbeats show a long queue on the way, and leaves that to the failure detector. Such a
//!   queue outlasts TCP's timers and a dial's, and starves single connections, although the path is moving data.
//! - The peer is healthy again only when the score is back at zero and a full-size transfer has got through. Small
//!   messages and new connections are not enough.
//! - A peer that is completely silent is left to the failure detector, so this monitor does not delay its recovery.
//! - Test transfers are bounded. Only an idle or recovered link is sent padding, and the whole node has one budget of
//!   tests.
//!
//! A failing link does not show which end is at fault. So the node also tests a few other peers at random, the control
//! group, and considers itself degraded if most of those fail too. Sending the tests is left to the caller.

use std::mem;
use std::time::Duration;

use crate::protocol::frame::{Lane, TEST_TRANSFER_BYTES};
use crate::protocol::ids::NodeId;
use crate::protocol::link_quality::LinkSample;
use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    CONTROL_TEST_INTERVAL, FIRST_STALL_COUNTS_FOR, GIVE_UP_AFTER, LINK_TEST_INTERVAL, LONGEST_RETRANSMISSION_TIMEOUT,
    MOST_STALL_SCORE, SPOT_CHECK_INTERVAL, STALL_NOTICE_LASTS, STALLED_AFTER, SUSPECT_AT_THE_LATEST,
    UNACKNOWLEDGED_LIMIT,
};
use crate::{Map, Set};

/// The size of a spot check, which is more than one jumbo frame.
const SPOT_CHECK_BYTES: usize = 16 << 10;
const TESTS_PER_TICK: usize = 8;
const CONTROL_GROUP_SIZE: usize = 5;

#[derive(Debug, Default)]
pub(crate) struct TransferMonitor {
    /// Only the peers with a recent problem are listed, so this map is empty on a healthy network.
    peers: Map<NodeId, Peer>,
    control_group: Vec<NodeId>,
    control_group_test_at: Time,
    spot_check_at: Option<Time>,
    tests_left: usize,
    changes: Vec<(NodeId, Health)>,
}

/// A test transfer to send now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkTest {
    pub node: NodeId,
    pub lane: Lane,
    /// A link that has a backlog is already being tested by that backlog. It gets a test with no padding, which only
    /// asks the shell for the link's samples.
    pub padding_bytes: usize,
    /// Whether the peer is to send one back, which tests the other direction.
    pub echo: bool,
}

#[derive(Debug)]
struct Peer {
    health: Health,
    /// This node's links to the peer that are in doubt.
    links: Map<Lane, DoubtedLink>,
    /// The round trip of the peer's latest heartbeat. It is zero until a heartbeat is answered after a link came into
    /// doubt.
    heartbeat_round_trip: Duration,
    /// Since when every heartbeat has taken longer than TCP waits before it retransmits.
    queued_since: Option<Time>,
    /// What the peer has said about its own links to this node.
    notice: Option<Notice>,
    /// After a silence, TCP takes a while to retransmit. Until this time, a lack of progress is blamed on that delay.
    grace_until: Time,
    /// How long the peer had been silent when that was last reported, or zero if it has answered a heartbeat since. A
    /// test of a silent peer would show nothing.
    silent_for: Duration,
    /// The heartbeats to the peer carry a notice until this time. The notice outlasts a failure, so that the peer hears
    /// when the failure is over.
    notify_until: Time,
}

#[derive(Debug)]
struct DoubtedLink {
    last_good: Time,
    /// When the peer last answered a heartbeat, or else when the doubt began.
    heard_at: Time,
    score: Duration,
    delivered_since_bad: u64,
    is_failing: bool,
    next_test_at: Time,
    /// The link's next test should be full-size.
    needs_padding: bool,
}

#[derive(Clone, Copy, Debug)]
struct Notice {
    last_good: Time,
    heard_at: Time,
}

impl DoubtedLink {
    fn new(now: Time, last_good: Time) -> Self {
        let (score, delivered_since_bad, is_failing, next_test_at) = Default::default();
        Self { last_good, heard_at: now, score, delivered_since_bad, is_failing, next_test_at, needs_padding: true }
    }

    /// Raises the link's score for a bad sample, or lowers it for a good one.
    fn add(&mut self, now: Time, sample: &LinkSample, weight: Duration) {
        let score_before = self.score;
        if sample.is_bad() {
            self.score = (self.score + weight).min(MOST_STALL_SCORE);
            self.delivered_since_bad = 0;
        } else if sample.is_good() {
            let is_flawless =
                sample.retransmitted_segments == 0 && sample.delivered_bytes >= TEST_TRANSFER_BYTES as u64;
            self.score = self.score.saturating_sub(if is_flawless { 2 * sample.period } else { weight });
            self.delivered_since_bad += sample.delivered_bytes;
        }
        if self.score.is_zero() {
            self.last_good = now;
        }
        // A link that always has a few small messages under way must get its full-size test too.
        self.needs_padding =
            !sample.has_backlog || (self.score.is_zero() && (self.needs_padding || !score_before.is_zero()));
        if self.needs_padding {
            self.next_test_at = now;
        }
    }

    fn has_proved_itself(&self) -> bool {
        self.score.is_zero() && self.delivered_since_bad >= TEST_TRANSFER_BYTES as u64
    }
}

impl Peer {
    fn new() -> Self {
        Self {
            health: Health::Healthy,
            links: Map::default(),
            heartbeat_round_trip: Duration::ZERO,
            queued_since: None,
            notice: None,
            grace_until: Time(0),
            silent_for: Duration::ZERO,
            notify_until: Time(0),
        }
    }

    /// Returns when transfers with the peer last worked, or `None` if no link to or from the peer is failing.
    fn last_good(&self) -> Option<Time> {
        let ours = self.links.values().filter(|link| link.is_failing).map(|link| link.last_good);
        ours.chain(self.notice.map(|notice| notice.last_good)).min()
    }

    /// Works out the peer's health from its links, and returns the health if that has changed.
    fn judge(&mut self, now: Time) -> Option<Health> {
        self.links.retain(|_, link| !link.has_proved_itself());
        self.notice.take_if(|notice| now - notice.heard_at > STALL_NOTICE_LASTS);
        let health = match self.last_good() {
            None => Health::Healthy,
            Some(at) if now - at < GIVE_UP_AFTER => Health::Suspect,
            Some(_) => Health::GivenUp,
        };
        if health != Health::Healthy {
            self.notify_until = now + STALL_NOTICE_LASTS;
        }
        (mem::replace(&mut self.health, health) != health).then_some(health)
    }

    /// One late heartbeat shows only that a thread was held up, so the queue must have lasted.
    fn excuse_long_queue(&mut self, now: Time) {
        let is_queued = self.heartbeat_round_trip >= LONGEST_RETRANSMISSION_TIMEOUT;
        self.queued_since = is_queued.then(|| self.queued_since.unwrap_or(now));
        if self.queued_since.is_some_and(|since| now - since >= STALLED_AFTER) {
            self.links.values_mut().for_each(|link| link.last_good = now);
            self.notice.iter_mut().for_each(|notice| notice.last_good = now);
        }
    }

    fn is_in_doubt(&self) -> bool {
        !self.links.is_empty() || self.notice.is_some()
    }
}

impl TransferMonitor {
    pub fn on_sample(&mut self, now: Time, node: NodeId, lane: Lane, sample: &LinkSample) {
        if sample.is_bad() {
            let peer = self.peers.entry(node).or_insert_with(Peer::new);
            if now < peer.grace_until && sample.delivered_bytes == 0 {
                return;
            }
            peer.links.entry(lane).or_insert_with(|| DoubtedLink::new(now, now.earlier_by(sample.period)));
        }
        self.update(now, node, |peer| {
            if let Some(link) = peer.links.get_mut(&lane) {
                link.add(now, sample, sample.weight(peer.heartbeat_round_trip));
            }
        });
    }

    /// A link is found to be failing only here, when the peer has just shown that small packets do get through.
    pub fn on_heartbeat(&mut self, now: Time, node: NodeId, round_trip: Duration) {
        let judge = |link: &mut DoubtedLink| link.is_failing |= link.score >= STALLED_AFTER;
        self.update(now, node, |peer| {
            (peer.heartbeat_round_trip, peer.silent_for) = (round_trip, Duration::ZERO);
            // A partition explains these doubts, even if messages got round it so that the peer was never silent.
            peer.links.retain(|_, link| {
                now - mem::replace(&mut link.heard_at, now) < SUSPECT_AT_THE_LATEST || link.is_failing
            });
            peer.links.values_mut().for_each(judge);
            peer.excuse_long_queue(now);
        });
    }

    /// Call this before the first heartbeat of a peer that was not being pinged. Some networks take seconds to open a path
    /// that has not been used lately, so a link that stalled until now says nothing about large packets.
    pub fn on_first_contact(&mut self, now: Time, node: NodeId) {
        self.update(now, node, |peer| {
            for link in peer.links.values_mut().filter(|link| !link.is_failing) {
                link.score = link.score.min(FIRST_STALL_COUNTS_FOR);
            }
        });
    }

    /// A stale answer shows nothing but the length of the queue.
    pub fn on_stale_heartbeat(&mut self, now: Time, node: NodeId, round_trip: Duration) {
        self.update(now, node, |peer| {
            peer.heartbeat_round_trip = round_trip;
            peer.excuse_long_queue(now);
        });
    }

    /// Takes the peer's notice of whether its transfers to this node are failing.
    pub fn on_stall_notice(&mut self, now: Time, node: NodeId, is_stalled: bool) {
        if is_stalled {
            self.peers.entry(node).or_insert_with(Peer::new);
        }
        self.update(now, node, |peer| {
            let last_good = peer.notice.map_or(now.earlier_by(STALLED_AFTER), |notice| notice.last_good);
            peer.notice = is_stalled.then_some(Notice { last_good, heard_at: now });
        });
    }

    /// Call this when the failure detector has not heard from the peer for `silence`, which explains why no transfer
    /// reaches the peer. TCP doubles its retransmission timeout, so it may take as long again to notice the peer's
    /// return.
    pub fn on_silence(&mut self, now: Time, node: NodeId, silence: Duration) {
        self.update(now, node, |peer| {
            peer.links.retain(|_, link| link.is_failing);
            (peer.silent_for, peer.grace_until) = (silence, now + silence.min(UNACKNOWLEDGED_LIMIT / 2));
        });
    }

    fn update(&mut self, now: Time, node: NodeId, change: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.peers.get_mut(&node) {
            change(peer);
            self.changes.extend(peer.judge(now).map(|health| (node, health)));
        }
    }

    pub fn tick(&mut self, now: Time, is_member: impl Fn(NodeId) -> bool) {
        self.tests_left = TESTS_PER_TICK;
        self.peers.retain(|&node, peer| {
            self.changes.extend(peer.judge(now).map(|health| (node, health)));
            is_member(node) && (peer.is_in_doubt() || now < peer.grace_until.max(peer.notify_until))
        });
        let is_needed = self.unhealthy().next().is_some();
        self.control_group.retain(|&node| is_needed && is_member(node));
    }

    pub fn wants_controls(&self) -> bool {
        self.control_group.len() < CONTROL_GROUP_SIZE && self.unhealthy().next().is_some()
    }

    /// Fills the control group from `candidates`, which must be in random order. It takes one node from each machine,
    /// because the nodes of one machine share its faults.
    pub fn add_controls(&mut self, candidates: impl IntoIterator<Item = NodeId>) {
        for node in candidates {
            if self.wants_controls() && self.control_group.iter().all(|known| known.machine() != node.machine()) {
                self.control_group.push(node);
                self.control_group_test_at = Time(0);
            }
        }
    }

    /// Returns the test transfers that are due and within the budget. The monitor assumes that the caller sends them.
    pub fn take_tests(&mut self, now: Time) -> Vec<LinkTest> {
        let mut tests = Vec::new();
        if now >= self.control_group_test_at && self.tests_left >= self.control_group.len() {
            self.control_group_test_at = now + CONTROL_TEST_INTERVAL;
            let untested = self.control_group.iter().filter(|&&node| self.health(node) == Health::Healthy);
            tests.extend(untested.map(|&node| LinkTest {
                node,
                lane: Lane::Bulk,
                padding_bytes: TEST_TRANSFER_BYTES,
                echo: true,
            }));
        }
        let heard = self.peers.iter_mut().filter(|(_, peer)| peer.silent_for.is_zero());
        let links = heard.flat_map(|(&node, peer)| peer.links.iter_mut().map(move |(&lane, link)| (node, lane, link)));
        let mut due: Vec<_> = links.filter(|(.., link)| link.next_test_at <= now).collect();
        due.sort_by_key(|(.., link)| link.next_test_at);
        for (node, lane, link) in due.into_iter().take(self.tests_left - tests.len()) {
            link.next_test_at = now + LINK_TEST_INTERVAL;
            let padding_bytes = if mem::take(&mut link.needs_padding) { TEST_TRANSFER_BYTES } else { 0 };
            tests.push(LinkTest { node, lane, padding_bytes, echo: false });
        }
        self.tests_left -= tests.len();
        tests
    }

    /// Every few seconds this returns a small test of the link to the peer that `choose` picks. Probes and heartbeats
    /// are too small to show a bad link, so without spot checks only the next job would find it.
    pub fn take_spot_check(&mut self, now: Time, choose: impl FnOnce() -> Option<NodeId>) -> Option<LinkTest> {
        if now < *self.spot_check_at.get_or_insert(now + SPOT_CHECK_INTERVAL) {
            return None;
        }
        self.spot_check_at = Some(now + SPOT_CHECK_INTERVAL);
        let node = choose().filter(|node| !self.peers.contains_key(node))?;
        Some(LinkTest { node, lane: Lane::Main, padding_bytes: SPOT_CHECK_BYTES, echo: false })
    }

    pub fn health(&self, node: NodeId) -> Health {
        self.peers.get(&node).map_or(Health::Healthy, |peer| peer.health)
    }

    /// Returns when transfers with an unhealthy peer last worked.
    pub fn last_known_good(&self, node: NodeId) -> Option<Time> {
        self.peers.get(&node).and_then(Peer::last_good)
    }

    pub fn unhealthy(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.health != Health::Healthy).map(|(&node, _)| node)
    }

    /// Lists the peers that are due a notice, each with whether one of this node's own links to that peer is failing.
    pub fn notices(&self, now: Time) -> impl Iterator<Item = (NodeId, bool)> {
        let due = self.peers.iter().filter(move |(_, peer)| now < peer.notify_until);
        due.map(|(&node, peer)| (node, peer.links.values().any(|link| link.is_failing)))
    }

    /// Returns whether the fault is most likely this node's own. One failing control proves nothing, because a link has
    /// two ends. A control that has long been silent altogether proves nothing either, because it may have died.
    pub fn is_degraded(&self) -> bool {
        let heard = || {
            self.control_group
                .iter()
                .filter(|node| self.peers.get(*node).is_none_or(|peer| peer.silent_for < GIVE_UP_AFTER))
        };
        let failing = heard().filter(|&&node| self.health(node) != Health::Healthy).count();
        failing >= 2 && 2 * failing > heard().count()
    }

    /// Lists every peer that the monitor remembers. The caller reports which of those peers are silent.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    /// Lists the peers whose heartbeats the monitor needs.
    pub fn nodes_to_watch(&self) -> impl Iterator<Item = NodeId> {
        let doubted = self.peers.iter().filter(|(_, peer)| peer.is_in_doubt()).map(|(&node, _)| node);
        doubted.chain(self.control_group.iter().copied())
    }

    pub fn is_idle(&self) -> bool {
        self.peers.is_empty()
    }

    pub fn check_invariants(&self) {
        let machines: Set<u32> = self.control_group.iter().map(|node| node.machine()).collect();
        assert_eq!(machines.len(), self.control_group.len(), "two controls share a machine");
        for (node, peer) in &self.peers {
            assert!(
                peer.health == Health::Healthy || peer.last_good().is_some(),
                "a peer is suspect with no failing link: {node:?}"
            );
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn take_changes(&mut self) -> Vec<(NodeId, Health)> {
        mem::take(&mut self.changes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::timing::LINK_SAMPLE_PERIOD;

    const PERIOD: Duration = LINK_SAMPLE_PERIOD;

    fn node(machine: u32) -> NodeId {
        NodeId::new(machine, 0)
    }

    #[derive(Default)]
    struct Fixture {
        monitor: TransferMonitor,
        now: Time,
        tests: Vec<LinkTest>,
        heartbeat_round_trip: Duration,
    }

    impl Fixture {
        /// The links to these peers all give this sample for this long, while the peers answer every heartbeat.
        fn run(&mut self, peers: &[NodeId], sample: LinkSample, duration: Duration) {
            for _ in 0..duration.as_micros() / PERIOD.as_micros() {
                self.now = self.now + PERIOD;
                for &peer in peers {
                    self.monitor.on_sample(self.now, peer, Lane::Bulk, &sample);
                    self.monitor.on_heartbeat(self.now, peer, self.heartbeat_round_trip);
                }
                self.monitor.tick(self.now, |_| true);
                self.tests.extend(self.monitor.take_tests(self.now));
            }
        }

        fn stall(&mut self, peers: &[NodeId], duration: Duration) {
            self.run(peers, LinkSample::stalled(PERIOD), duration);
        }
    }

    #[test]
    fn a_stalled_link_makes_its_peer_suspect_and_then_given_up_on() {
        let mut fixture = Fixture::default();
        fixture.stall(&[node(1)], STALLED_AFTER - PERIOD);
        assert_eq!(fixture.monitor.take_changes(), []);
        fixture.stall(&[node(1)], PERIOD);
        assert_eq!(fixture.monitor.take_changes(), [(node(1), Health::Suspect)]);
        assert_eq!(fixture.monitor.last_known_good(node(1)), Some(Time(0)));
        fixture.stall(&[node(1)], GIVE_UP_AFTER - STALLED_AFTER);
        assert_eq!(fixture.monitor.take_changes(), [(node(1), Health::GivenUp)]);
    }

    #[test]
    fn neither_end_gives_up_behind_a_long_queue_but_one_late_heartbeat_excuses_nothing() {
        for is_receiver in [false, true] {
            let mut fixture = Fixture::default();
            let mut health_after = |round_trip, duration: Duration| {
                fixture.heartbeat_round_trip = round_trip;
                for _ in 0..duration.as_micros() / PERIOD.as_micros() {
                    fixture.monitor.on_stall_notice(fixture.now, node(1), is_receiver);
                    let sample = if is_receiver { LinkSample::default() } else { LinkSample::stalled(PERIOD) };
                    fixture.run(&[node(1)], sample, PERIOD);
                }
                fixture.monitor.health(node(1))
            };
            assert_eq!(health_after(2 * LONGEST_RETRANSMISSION_TIMEOUT, 2 * GIVE_UP_AFTER), Health::Suspect);
            assert_eq!(health_after(Duration::ZERO, GIVE_UP_AFTER / 2), Health::Suspect);
            assert_eq!(health_after(2 * LONGEST_RETRANSMISSION_TIMEOUT, PERIOD), Health::Suspect);
            assert_eq!(health_after(Duration::ZERO, GIVE_UP_AFTER / 2), Health::GivenUp);
        }
    }

    #[test]
    fn a_slow_link_with_hiccups_is_never_suspect() {
        let mut fixture = Fixture::default();
        for _ in 0..100 {
            fixture.stall(&[node(1)], 2 * PERIOD);
            fixture.run(&[node(1)], LinkSample { has_backlog: true, ..LinkSample::clean(PERIOD, 1000) }, 2 * PERIOD);
        }
        assert_eq!(fixture.monitor.take_changes(), []);
    }

    #[test]
    fn only_a_full_size_transfer_clears_the_suspicion() {
        let mut fixture = Fixture::default();
        fixture.stall(&[node(1)], 2 * STALLED_AFTER);
        fixture.run(&[node(1)], LinkSample::clean(PERIOD, 100), 2 * GIVE_UP_AFTER);
        assert_eq!(fixture.monitor.health(node(1)), Health::Suspect);
        fixture.run(&[node(1)], LinkSample::clean(PERIOD, TEST_TRANSFER_BYTES as u64), PERIOD);
        assert_eq!(fixture.monitor.health(node(1)), Health::Healthy);
        assert_eq!(fixture.monitor.notices(fixture.now).collect::<Vec<_>>(), [(node(1), false)]);
        fixture.stall(&[], STALL_NOTICE_LASTS);
        assert!(fixture.monitor.is_idle());
    }

    #[test]
    fn a_link_that_is_never_idle_gets_one_full_size_test_once_it_works_again() {
        let mut fixture = Fixture::default();
        fixture.stall(&[node(1)], 2 * STALLED_AFTER);
        let chatter = LinkSample { has_backlog: true, ..LinkSample::clean(PERIOD, 100) };
        fixture.run(&[node(1)], chatter, 2 * MOST_STALL_SCORE);
        assert_eq!(fixture.tests.iter().filter(|test| test.padding_bytes > 0).count(), 1);
    }

    #[test]
    fn a_partition_is_left_to_the_failure_detector_and_so_is_the_pause_after_it() {
        let mut fixture = Fixture::default();
        for _ in 0..20 {
            fixture.now = fixture.now + PERIOD;
            fixture.monitor.on_sample(fixture.now, node(1), Lane::Bulk, &LinkSample::stalled(PERIOD));
        }
        fixture.monitor.on_silence(fixture.now, node(1), 20 * PERIOD);
        fixture.stall(&[node(1)], UNACKNOWLEDGED_LIMIT / 2);
        assert_eq!(fixture.monitor.take_changes(), []);
        fixture.stall(&[node(1)], STALLED_AFTER);
        assert_eq!(fixture.monitor.health(node(1)), Health::Suspect, "the grace period does not last");
    }

    #[test]
    fn the_first_heartbeat_after_a_bypassed_partition_gives_up_on_nobody() {
        let mut fixture = Fixture::default();
        while fixture.now < Time(0) + 2 * GIVE_UP_AFTER {
            fixture.now = fixture.now + PERIOD;
            fixture.monitor.on_sample(fixture.now, node(1), Lane::Bulk, &LinkSample::stalled(PERIOD));
        }
        fixture.monitor.on_heartbeat(fixture.now, node(1), Duration::ZERO);
        assert_eq!(fixture.monitor.take_changes(), []);
    }

    #[test]
    fn a_failing_link_is_tested_as_soon_as_its_peer_is_back_from_a_silence() {
        let mut fixture = Fixture::default();
        fixture.stall(&[node(1)], 2 * STALLED_AFTER);
        fixture.tests.clear();
        fixture.monitor.on_silence(fixture.now, node(1), GIVE_UP_AFTER);
        fixture.stall(&[], LINK_TEST_INTERVAL);
        assert_eq!(fixture.tests, []);
        fixture.run(&[node(1)], LinkSample::clean(PERIOD, 100), PERIOD);
        assert_eq!(fixture.tests[0].padding_bytes, TEST_TRANSFER_BYTES);
    }

    #[test]
    fn the_receiving_end_shares_the_suspicion_for_as_long_as_it_is_told() {
        let mut fixture = Fixture::default();
        fixture.monitor.on_stall_notice(fixture.now, node(1), true);
        assert_eq!(fixture.monitor.health(node(1)), Health::Suspect);
        assert!(fixture.monitor.notices(fixture.now).all(|(_, is_stalled)| !is_stalled), "a notice must not be echoed");
        fixture.stall(&[], STALL_NOTICE_LASTS + PERIOD);
        assert_eq!(fixture.monitor.health(node(1)), Health::Healthy);
        for (is_stalled, health) in [(true, Health::Suspect), (false, Health::Healthy)] {
            fixture.monitor.on_stall_notice(fixture.now, node(1), is_stalled);
            assert_eq!(fixture.monitor.health(node(1)), health);
        }
    }

    #[test]
    fn a_node_is_degraded_only_if_most_of_its_controls_fail() {
        for (failing, is_degraded) in [(1, false), (2, false), (3, true), (4, true)] {
            let (mut fixture, peers) = (Fixture::default(), [1, 2, 3, 4].map(node));
            fixture.stall(&peers[..failing], STALLED_AFTER);
            fixture.monitor.add_controls(peers);
            assert_eq!(fixture.monitor.is_degraded(), is_degraded, "{failing} of 4");
        }
    }

    #[test]
    fn a_node_does_not_stay_degraded_because_of_controls_that_have_vanished() {
        let (mut fixture, peers) = (Fixture::default(), [1, 2].map(node));
        fixture.stall(&peers, STALLED_AFTER);
        fixture.monitor.add_controls(peers);
        for (silence, is_degraded) in [(GIVE_UP_AFTER / 2, true), (GIVE_UP_AFTER, false)] {
            peers.into_iter().for_each(|peer| fixture.monitor.on_silence(fixture.now, peer, silence));
            assert_eq!(fixture.monitor.is_degraded(), is_degraded);
        }
    }

    #[test]
    fn one_bad_machine_with_many_nodes_does_not_make_its_peers_degraded() {
        let (mut fixture, neighbours) = (Fixture::default(), [1, 2, 3, 4, 5].map(|nth| NodeId::new(1, nth)));
        fixture.stall(&neighbours, STALLED_AFTER);
        fixture.monitor.add_controls(neighbours.into_iter().chain([node(2)]));
        assert!(!fixture.monitor.is_degraded());
    }

    #[test]
    fn tests_add_nothing_to_a_backlog_and_share_one_budget_fairly() {
        let mut fixture = Fixture::default();
        fixture.stall(&[node(1)], 10 * LINK_TEST_INTERVAL);
        assert_eq!(fixture.tests.iter().map(|test| test.padding_bytes).collect::<Vec<_>>(), [0; 10]);
        fixture.run(&[node(1)], LinkSample::clean(PERIOD, 100), PERIOD);
        assert_eq!(fixture.tests[10].padding_bytes, TEST_TRANSFER_BYTES);

        let (mut fixture, peers) = (Fixture::default(), (0..400).map(node).collect::<Vec<_>>());
        fixture.stall(&peers, 50 * PERIOD);
        assert_eq!(fixture.tests.len(), 50 * TESTS_PER_TICK);
        assert!(peers.iter().all(|&peer| fixture.tests.iter().any(|test| test.node == peer)));
    }
}
