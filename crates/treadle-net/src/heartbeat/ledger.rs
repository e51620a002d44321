//! Who is due a heartbeat, and who has answered.

use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use treadle_core::Map;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::HEARTBEAT_INTERVAL;

use super::Metrics;

/// How long answers wait for the rest of their round, so that the core is woken once for all of them.
const GATHER_FOR: Duration = Duration::from_millis(50);
/// An answer that was held up for longer says too little about the present.
const STALE_AFTER: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Ledger {
    watched: Map<NodeId, Watched>,
    newcomers: Vec<(NodeId, Time)>,
    next_round: Time,
    /// How many of the watched have not answered their latest ping.
    awaited: usize,
    answered: Vec<(NodeId, Duration)>,
    report_by: Option<Time>,
    metrics: Metrics,
}

#[derive(Debug)]
struct Watched {
    address: SocketAddr,
    /// The stamp of the latest ping.
    asked: Time,
    /// Only answers with later stamps count.
    settled: Time,
}

impl Ledger {
    pub fn new(metrics: Metrics) -> Self {
        let (watched, newcomers, answered) = Default::default();
        Self { watched, newcomers, next_round: Time(0), awaited: 0, answered, report_by: None, metrics }
    }

    pub fn watch(&mut self, nodes: Vec<(NodeId, SocketAddr)>, now: Time) {
        let mut before = mem::take(&mut self.watched);
        if before.is_empty() {
            self.next_round = now + HEARTBEAT_INTERVAL;
        }
        for (node, address) in nodes {
            let watched = before.remove(&node).unwrap_or_else(|| {
                self.newcomers.push((node, now));
                Watched { address, asked: now, settled: Time(now.0 - 1) }
            });
            self.watched.insert(node, watched);
        }
        self.awaited = self.watched.values().filter(|watched| watched.settled < watched.asked).count();
    }

    pub fn next_turn(&self) -> Option<Time> {
        let round = (!self.watched.is_empty()).then_some(self.next_round);
        round.into_iter().chain(self.report_by).min()
    }

    /// The pings to send now, with their stamps.
    pub fn take_due(&mut self, now: Time) -> Vec<(NodeId, SocketAddr, Time)> {
        let ping = |(node, stamp)| Some((node, self.watched.get(&node)?.address, stamp));
        let mut pings: Vec<_> = self.newcomers.drain(..).filter_map(ping).collect();
        if now < self.next_round {
            return pings;
        }
        // After a pause, rounds are skipped rather than sent in a burst.
        let due = if now - self.next_round < HEARTBEAT_INTERVAL { self.next_round } else { now };
        self.next_round = due + HEARTBEAT_INTERVAL;
        for (&node, watched) in self.watched.iter_mut().filter(|(_, watched)| watched.asked < due) {
            if watched.settled == watched.asked {
                self.awaited += 1;
            } else if due - watched.asked >= HEARTBEAT_INTERVAL {
                self.metrics.missed.inc();
            }
            watched.asked = due;
            pings.push((node, watched.address, due));
        }
        pings
    }

    pub fn answered(&mut self, node: NodeId, stamp: Time, now: Time) {
        let is_news = |watched: &&mut Watched| watched.settled < stamp && stamp <= watched.asked;
        let Some(watched) = self.watched.get_mut(&node).filter(is_news) else { return };
        watched.settled = stamp;
        self.awaited -= usize::from(stamp == watched.asked);
        self.metrics.round_trips.observe((now - stamp).as_secs_f64());
        self.metrics.slowest.observe(now, now - stamp);
        if now - stamp < STALE_AFTER {
            self.answered.push((node, now - stamp));
            self.report_by.get_or_insert(now + GATHER_FOR);
        }
    }

    pub fn take_answered(&mut self, now: Time) -> Option<Vec<(NodeId, Duration)>> {
        self.report_by.take_if(|by| self.awaited == 0 || *by <= now).map(|_| mem::take(&mut self.answered))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1_000_000);

    fn watching<const N: usize>() -> (Ledger, [NodeId; N]) {
        let nodes = std::array::from_fn(|nth| NodeId::from_bits(nth as u64));
        let mut ledger = Ledger::new(Metrics::default());
        ledger.watch(nodes.map(|node| (node, ([127, 0, 0, 1], 1).into())).into(), START);
        assert_eq!(ledger.take_due(START).len(), N, "newcomers are asked at once");
        (ledger, nodes)
    }

    #[test]
    fn an_answer_counts_once() {
        let (mut ledger, [node]) = watching();
        ledger.answered(node, START, START);
        assert_eq!(ledger.take_answered(START), Some(vec![(node, Duration::ZERO)]));
        ledger.take_due(START + HEARTBEAT_INTERVAL);
        ledger.answered(node, START, START + HEARTBEAT_INTERVAL);
        assert_eq!(ledger.take_answered(START + HEARTBEAT_INTERVAL * 2), None);
    }

    #[test]
    fn answers_wait_a_little_for_the_silent_who_are_then_missed() {
        let (mut ledger, [prompt, _]) = watching();
        ledger.answered(prompt, START, START);
        assert_eq!(ledger.take_answered(START), None);
        assert_eq!(ledger.next_turn(), Some(START + GATHER_FOR));
        assert_eq!(ledger.take_answered(START + GATHER_FOR), Some(vec![(prompt, Duration::ZERO)]));
        assert_eq!(ledger.take_due(START + HEARTBEAT_INTERVAL).len(), 2);
        assert_eq!(ledger.metrics.missed.get(), 1);
    }

    #[test]
    fn a_pause_is_followed_by_one_round() {
        let (mut ledger, [node]) = watching();
        let later = START + HEARTBEAT_INTERVAL * 20;
        assert_eq!(ledger.take_due(later).len(), 1);
        assert_eq!(ledger.take_due(later), []);
        ledger.answered(node, START, later);
        assert_eq!(ledger.take_answered(later + HEARTBEAT_INTERVAL), None, "that answer is stale");
    }
}
