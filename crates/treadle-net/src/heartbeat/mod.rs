//! Heartbeats, on a thread and a socket of their own, so that no amount of other work can delay them.
//!
//! A node answers only while its core loop makes progress, so a wedged node is as silent as a dead one.

mod beat;
mod ledger;
mod slowest;
mod socket;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use treadle_core::Map;
use treadle_core::node::Event;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::link_quality::StallNotice;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::SUSPECT_AFTER;

use self::beat::{Beat, Kind};
use self::ledger::Ledger;
pub use self::slowest::Slowest;
use self::socket::TimestampedSocket;
use crate::{ClusterKey, now};

const NICENESS: i32 = -10;
/// So that a flood of datagrams does not stop us from sending our own.
const MOST_READS_A_TURN: usize = 256;

#[derive(Clone, Debug)]
pub struct Metrics {
    /// Seconds from when a heartbeat was due to be sent until its answer was read.
    pub round_trips: Histogram,
    /// Heartbeats that had no answer when the next was due.
    pub missed: Counter,
    pub slowest: Slowest,
    /// Seconds from when the kernel received another node's heartbeat until this node had sent the answer.
    pub handling: Histogram,
    /// Datagrams that the socket dropped because it was full, and heartbeats that were not answered because the core loop
    /// was stuck. They belong with `handling`, as later than any limit.
    pub dropped: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        let buckets = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0];
        Self {
            round_trips: Histogram::new(buckets),
            missed: Counter::default(),
            slowest: Slowest::default(),
            handling: Histogram::new(buckets),
            dropped: Counter::default(),
        }
    }
}

/// The thread ends when this is dropped.
#[derive(Debug)]
pub struct Heartbeats(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    new_watch: Mutex<Option<Vec<(NodeId, SocketAddr)>>>,
    notices: Mutex<Map<NodeId, StallNotice>>,
    progress: AtomicU64,
    stopped: AtomicBool,
    bell: OwnedFd,
}

impl Heartbeats {
    /// `report` is given the nodes that have answered, a batch at a time, and each stall notice. It must not block.
    pub fn start(
        socket: UdpSocket,
        key: ClusterKey,
        node: NodeId,
        metrics: Metrics,
        report: impl FnMut(Event) + Send + 'static,
    ) -> io::Result<Self> {
        let socket = TimestampedSocket::new(socket)?;
        let shared = Arc::new(Shared {
            new_watch: Mutex::default(),
            notices: Mutex::default(),
            progress: now().0.into(),
            stopped: false.into(),
            bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        });
        let heart = Heart { socket, key, node, ledger: Ledger::new(metrics.clone()), metrics, shared: shared.clone() };
        thread::Builder::new().name("heartbeat".into()).spawn(move || heart.run(report))?;
        Ok(Self(shared))
    }

    /// From now on, sends heartbeats to exactly these nodes: to those that are new, at once.
    pub fn watch(&self, nodes: Vec<(NodeId, SocketAddr)>) {
        *self.0.new_watch.lock().expect("nothing panics with it locked") = Some(nodes);
        self.ring();
    }

    /// From now on, the pings and answers to exactly these nodes carry these notices.
    pub fn set_notices(&self, notices: Vec<(NodeId, StallNotice)>) {
        *self.0.notices.lock().expect("nothing panics with it locked") = notices.into_iter().collect();
    }

    /// The core loop calls this at least once a second.
    pub fn note_progress(&self, now: Time) {
        self.0.progress.store(now.0, Ordering::Relaxed);
    }

    fn ring(&self) {
        rustix::io::write(&self.0.bell, &1u64.to_ne_bytes()).expect("the bell's count is far from its limit");
    }
}

impl Drop for Heartbeats {
    fn drop(&mut self) {
        self.0.stopped.store(true, Ordering::Release);
        self.ring();
    }
}

struct Heart {
    socket: TimestampedSocket,
    key: ClusterKey,
    node: NodeId,
    ledger: Ledger,
    metrics: Metrics,
    shared: Arc<Shared>,
}

impl Heart {
    fn run(mut self, mut report: impl FnMut(Event)) {
        // Most users may not do this. A thread that mostly sleeps is scheduled promptly even so.
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        while !self.shared.stopped.load(Ordering::Acquire) {
            for (to, address, stamp) in self.ledger.take_due(now()) {
                self.send(Kind::Ping, to, stamp, address);
            }
            self.wait();
            self.receive(&mut report);
            if let Some(answered) = self.ledger.take_answered(now()) {
                report(Event::Heartbeats(answered));
            }
        }
    }

    fn wait(&mut self) {
        let timeout = self.ledger.next_turn().and_then(|turn| (turn - now()).try_into().ok());
        let mut sources = [PollFd::new(&self.socket, PollFlags::IN), PollFd::new(&self.shared.bell, PollFlags::IN)];
        if poll(&mut sources, timeout.as_ref()).is_ok() && !sources[1].revents().is_empty() {
            let _ = rustix::io::read(&self.shared.bell, &mut [0; 8]);
            if let Some(nodes) = self.shared.new_watch.lock().expect("nothing panics with it locked").take() {
                self.ledger.watch(nodes, now());
            }
        }
    }

    fn receive(&mut self, report: &mut impl FnMut(Event)) {
        let mut datagram = [0; beat::BYTES + 1];
        for _ in 0..MOST_READS_A_TURN {
            let Some(received) = self.socket.receive(&mut datagram) else { return };
            self.metrics.dropped.inc_by(received.dropped_before.into());
            let Some(beat) = Beat::open(&datagram[..received.len], &self.key).filter(|beat| beat.to == self.node)
            else {
                continue;
            };
            beat.notice.into_iter().for_each(|notice| report(Event::StallNotice(beat.from, notice)));
            match beat.kind {
                Kind::Ping if self.core_is_wedged() => _ = self.metrics.dropped.inc(),
                Kind::Ping => {
                    self.send(Kind::Answer, beat.from, beat.stamp, received.from);
                    self.metrics.handling.observe(received.at.elapsed().unwrap_or_default().as_secs_f64());
                }
                Kind::Answer => self.ledger.answered(beat.from, beat.stamp, now()),
            }
        }
    }

    fn core_is_wedged(&self) -> bool {
        now() - Time(self.shared.progress.load(Ordering::Relaxed)) > SUSPECT_AFTER
    }

    fn send(&self, kind: Kind, to: NodeId, stamp: Time, address: SocketAddr) {
        let notice = self.shared.notices.lock().expect("nothing panics with it locked").get(&to).copied();
        let beat = Beat { kind, from: self.node, to, stamp, notice };
        self.socket.send(&beat.seal(&self.key), address);
    }
}
