//! Tracks which nodes are due a ping and which have answered. It does no I/O, and takes the time as an argument.
//!
//! Two nodes that watch each other need not both ask. So a node that watches many takes a ping that *vouches* for the round trip
//! before it as an answer, and leaves out its own next ping (`journal/packets-for-each-stripe.md`).

use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use treadle_core::Map;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{HEARTBEAT_STALE_AFTER, heartbeat_interval};

use super::Metrics;
use crate::timing::GATHER_HEARTBEATS_FOR;

/// The latest pings of this many nodes are remembered, which is far more than ever watch one node at a time.
const MOST_PINGERS: usize = 1 << 16;
/// A node that watches no more than this many pings them all, since answers that come together wake its core loop only once.
const FEW_NODES: usize = 16;
/// Pings vouch for a node only if it has answered one of this many rounds' pings. So an eavesdropper who hands over old pings one
/// by one cannot keep a dead node alive, and round trips are still measured.
const VOUCHES_FOR_ROUNDS: u32 = 6;

#[derive(Debug)]
pub(super) struct PingTable {
    watched: Map<NodeId, Watched>,
    newcomers: Vec<(NodeId, Time)>,
    /// The stamp of the latest ping from each node, with the number of fresh pings that had arrived before it.
    pingers: Map<NodeId, (Time, u64)>,
    fresh_pings: u64,
    next_round: Time,
    /// The number of watched nodes that have not answered their latest ping.
    awaited: usize,
    answered: Vec<(NodeId, Duration)>,
    report_by: Option<Time>,
    metrics: Metrics,
}

#[derive(Debug)]
struct Watched {
    address: SocketAddr,
    /// The stamp of the latest ping.
    last_pinged: Time,
    /// The stamp of the latest answer. Only answers with later stamps count.
    last_answered: Time,
    round_trip: Option<Duration>,
    /// Whether the node answered the ping of the round before the latest.
    answered_last_round: bool,
    vouched_at: Option<Time>,
}

impl PingTable {
    pub fn new(metrics: Metrics) -> Self {
        let (watched, newcomers, pingers, fresh_pings, answered) = Default::default();
        Self {
            watched,
            newcomers,
            pingers,
            fresh_pings,
            next_round: Time(0),
            awaited: 0,
            answered,
            report_by: None,
            metrics,
        }
    }

    pub fn watch(&mut self, nodes: Vec<(NodeId, SocketAddr)>, now: Time) {
        let mut before = mem::take(&mut self.watched);
        let at_the_latest = now + heartbeat_interval(nodes.len());
        self.next_round = if before.is_empty() { at_the_latest } else { self.next_round.min(at_the_latest) };
        for (node, address) in nodes {
            let watched = before.remove(&node).unwrap_or_else(|| {
                self.newcomers.push((node, now));
                Watched {
                    address,
                    last_pinged: now,
                    last_answered: Time(now.0 - 1),
                    round_trip: None,
                    answered_last_round: false,
                    vouched_at: None,
                }
            });
            self.watched.insert(node, Watched { address, ..watched });
        }
        self.awaited = self.watched.values().filter(|watched| watched.last_answered < watched.last_pinged).count();
    }

    pub fn next_turn(&self) -> Option<Time> {
        let round = (!self.watched.is_empty()).then_some(self.next_round);
        round.into_iter().chain(self.report_by).min()
    }

    /// Returns the pings to send now, with their stamps.
    pub fn take_due(&mut self, now: Time) -> Vec<(NodeId, SocketAddr, Time)> {
        let ping = |(node, stamp)| Some((node, self.watched.get(&node)?.address, stamp));
        let mut pings: Vec<_> = self.newcomers.drain(..).filter_map(ping).collect();
        if now < self.next_round {
            return pings;
        }
        let interval = heartbeat_interval(self.watched.len());
        // After a pause, rounds are skipped rather than sent in a burst.
        let due = if now - self.next_round < interval { self.next_round } else { now };
        self.next_round = due + interval;
        for (&node, watched) in self.watched.iter_mut().filter(|(_, watched)| watched.last_pinged < due) {
            // If the node stops pinging, the next round's answer must still come before the node seems late.
            let is_vouched_for = watched.vouched_at.is_some_and(|at| now - at < interval - 2 * GATHER_HEARTBEATS_FOR);
            if is_vouched_for && self.next_round - watched.last_answered < interval * VOUCHES_FOR_ROUNDS {
                continue;
            }
            watched.answered_last_round = watched.round_trip.is_some() && due - watched.last_answered <= interval;
            if watched.last_answered == watched.last_pinged {
                self.awaited += 1;
            } else if due - watched.last_pinged >= interval {
                self.metrics.missed.inc();
            }
            watched.last_pinged = due;
            pings.push((node, watched.address, due));
        }
        pings
    }

    /// Records another node's ping, and returns whether it is later than all that came from that node before.
    pub fn pinged_by(&mut self, node: NodeId, stamp: Time) -> bool {
        if self.pingers.get(&node).is_some_and(|&(latest, _)| stamp <= latest) {
            return false;
        }
        if self.pingers.len() >= MOST_PINGERS {
            let oldest_kept = self.fresh_pings - MOST_PINGERS as u64 / 2;
            self.pingers.retain(|_, &mut (_, arrival)| arrival >= oldest_kept);
        }
        self.pingers.insert(node, (stamp, self.fresh_pings));
        self.fresh_pings += 1;
        true
    }

    pub fn answered_last_round(&self, node: NodeId) -> bool {
        self.watched.get(&node).is_some_and(|watched| watched.answered_last_round)
    }

    /// Records a fresh ping that vouches for its sender.
    pub fn vouched(&mut self, node: NodeId, now: Time) {
        let vouches_for = heartbeat_interval(self.watched.len()) * VOUCHES_FOR_ROUNDS;
        if self.watched.len() > FEW_NODES
            && let Some(watched) = self.watched.get_mut(&node).filter(|it| now - it.last_answered < vouches_for)
            && let Some(round_trip) = watched.round_trip
        {
            watched.vouched_at = Some(now);
            self.answered.push((node, round_trip));
            self.report_by.get_or_insert(now + GATHER_HEARTBEATS_FOR);
        }
    }

    /// Records an answer, and returns whether it is the first one to a recent ping.
    pub fn answered(&mut self, node: NodeId, stamp: Time, now: Time) -> bool {
        let is_news = |watched: &&mut Watched| watched.last_answered < stamp && stamp <= watched.last_pinged;
        let Some(watched) = self.watched.get_mut(&node).filter(is_news) else { return false };
        (watched.last_answered, watched.round_trip) = (stamp, Some(now - stamp));
        self.awaited -= usize::from(stamp == watched.last_pinged);
        self.metrics.round_trips.observe((now - stamp).as_secs_f64());
        self.metrics.slowest.observe(now, now - stamp);
        self.answered.push((node, now - stamp));
        self.report_by =
            Some(if self.awaited == 0 { now } else { self.report_by.unwrap_or(now + GATHER_HEARTBEATS_FOR) });
        now - stamp < HEARTBEAT_STALE_AFTER
    }

    pub fn take_answered(&mut self, now: Time) -> Option<Vec<(NodeId, Duration)>> {
        self.report_by.take_if(|by| *by <= now).map(|_| mem::take(&mut self.answered))
    }
}

#[cfg(test)]
mod tests {
    use treadle_core::protocol::timing::HEARTBEAT_INTERVAL;

    use super::*;

    const START: Time = Time(1_000_000);

    fn watching<const N: usize>() -> (PingTable, [NodeId; N]) {
        let nodes = std::array::from_fn(|nth| NodeId::from_bits(nth as u64));
        let mut ping_table = PingTable::new(Metrics::default());
        ping_table.watch(nodes.map(|node| (node, ([127, 0, 0, 1], 1).into())).into(), START);
        assert_eq!(ping_table.take_due(START).len(), N, "newcomers are asked at once");
        (ping_table, nodes)
    }

    #[test]
    fn pings_follow_a_node_to_its_new_address() {
        let ((mut ping_table, [node]), address) = (watching(), ([127, 0, 0, 2], 1).into());
        ping_table.watch(vec![(node, address)], START);
        assert_eq!(ping_table.take_due(START + HEARTBEAT_INTERVAL)[0].1, address);
    }

    #[test]
    fn hundreds_of_nodes_are_pinged_less_often_until_they_are_few_again() {
        let (mut ping_table, nodes) = watching::<128>();
        assert_eq!(ping_table.take_due(START + HEARTBEAT_INTERVAL).len(), 0);
        assert_eq!(ping_table.take_due(START + HEARTBEAT_INTERVAL * 2).len(), 128);
        ping_table.watch(vec![(nodes[0], ([127, 0, 0, 1], 1).into())], START + HEARTBEAT_INTERVAL * 2);
        assert_eq!(ping_table.take_due(START + HEARTBEAT_INTERVAL * 3).len(), 1);
    }

    #[test]
    fn an_answer_counts_once() {
        let (mut ping_table, [node]) = watching();
        ping_table.answered(node, START, START);
        assert_eq!(ping_table.take_answered(START), Some(vec![(node, Duration::ZERO)]));
        ping_table.take_due(START + HEARTBEAT_INTERVAL);
        ping_table.answered(node, START, START + HEARTBEAT_INTERVAL);
        assert_eq!(ping_table.take_answered(START + HEARTBEAT_INTERVAL * 2), None);
    }

    #[test]
    fn answers_wait_a_little_for_the_silent_who_are_then_missed() {
        let (mut ping_table, [prompt, _]) = watching();
        ping_table.answered(prompt, START, START);
        assert_eq!(ping_table.take_answered(START), None);
        assert_eq!(ping_table.next_turn(), Some(START + GATHER_HEARTBEATS_FOR));
        assert_eq!(ping_table.take_answered(START + GATHER_HEARTBEATS_FOR), Some(vec![(prompt, Duration::ZERO)]));
        assert_eq!(ping_table.take_due(START + HEARTBEAT_INTERVAL).len(), 2);
        assert_eq!(ping_table.metrics.missed.get(), 1);
    }

    #[test]
    fn pings_that_vouch_replace_most_of_our_own_but_only_while_those_are_answered() {
        for (answers, expected) in [(true, (4, 20)), (false, (16, 6))] {
            let (mut ping_table, [node, ..]) = watching::<{ FEW_NODES + 1 }>();
            ping_table.answered(node, START, START);
            ping_table.take_answered(START + GATHER_HEARTBEATS_FOR);
            let (mut pings, mut signs_of_life) = (0, 0);
            for round in (1..=20).map(|nth| START + HEARTBEAT_INTERVAL * nth) {
                ping_table.vouched(node, round.earlier_by(HEARTBEAT_INTERVAL / 2));
                signs_of_life += usize::from(ping_table.take_answered(round).is_some());
                if ping_table.take_due(round).iter().any(|&(to, ..)| to == node) {
                    pings += 1;
                    if answers {
                        ping_table.answered(node, round, round);
                        ping_table.take_answered(round + GATHER_HEARTBEATS_FOR);
                    }
                }
            }
            assert_eq!((pings, signs_of_life), expected);
        }
    }

    #[test]
    fn a_ping_vouches_only_if_the_one_before_it_was_answered() {
        let (mut ping_table, [node]) = watching();
        ping_table.answered(node, START, START);
        for (nth, vouches) in [(1, true), (2, false)] {
            ping_table.take_due(START + HEARTBEAT_INTERVAL * nth);
            assert_eq!(ping_table.answered_last_round(node), vouches);
        }
    }

    #[test]
    fn a_pause_is_followed_by_one_round() {
        let (mut ping_table, [node]) = watching();
        let later = START + HEARTBEAT_INTERVAL * 20;
        assert_eq!(ping_table.take_due(later).len(), 1);
        assert_eq!(ping_table.take_due(later), []);
        assert!(!ping_table.answered(node, START, later), "that answer is stale");
        assert_eq!(ping_table.take_answered(later + HEARTBEAT_INTERVAL), Some(vec![(node, later - START)]));
    }
}
