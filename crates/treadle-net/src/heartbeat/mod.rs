//! Sends and answers heartbeats, on a thread and a UDP socket of their own, so that no amount of other work can delay
//! them. Judging a peer by its answers is left to the core's failure detector.
//!
//! A node answers only while its core loop makes progress, so a stuck node is as silent as a dead one.

mod datagram;
mod ping_table;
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

use self::datagram::{Datagram, Kind};
use self::ping_table::PingTable;
pub use self::slowest::SlowestRoundTrip;
use self::socket::{Received, TimestampedSocket};
use crate::{ClusterKey, now};

const NICENESS: i32 = -10;
/// Reads are limited so that a flood of datagrams cannot stop this node from sending its own pings.
const MOST_READS_A_TURN: usize = 256;

#[derive(Clone, Debug)]
pub struct Metrics {
    /// The seconds from when a heartbeat was due to be sent until its answer was read.
    pub round_trips: Histogram,
    /// Counts the heartbeats that had no answer when the next one was due.
    pub missed: Counter,
    pub slowest: SlowestRoundTrip,
    /// The seconds from when the kernel received another node's heartbeat until this node had sent the answer.
    pub handling: Histogram,
    /// Counts the datagrams that the socket dropped because it was full, and the heartbeats that were not answered
    /// because the core loop was stuck. A percentile of `handling` should count each of these as later than any limit.
    pub dropped: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        let buckets = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0];
        Self {
            round_trips: Histogram::new(buckets),
            missed: Counter::default(),
            slowest: SlowestRoundTrip::default(),
            handling: Histogram::new(buckets),
            dropped: Counter::default(),
        }
    }
}

/// A handle to the heartbeat thread. The thread ends when the handle is dropped.
#[derive(Debug)]
pub struct Heartbeats(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    new_watch: Mutex<Option<Vec<(NodeId, SocketAddr)>>>,
    notices: Mutex<Map<NodeId, StallNotice>>,
    progress: AtomicU64,
    stopped: AtomicBool,
    wakeup: OwnedFd,
}

impl Heartbeats {
    /// Starts the thread. `report` is called with each batch of nodes that have answered, and with the stall notice of
    /// each datagram that is not a replay. It must not block.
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
            wakeup: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        });
        let heartbeat_thread = HeartbeatThread {
            socket,
            key,
            node,
            ping_table: PingTable::new(metrics.clone()),
            metrics,
            shared: shared.clone(),
        };
        thread::Builder::new().name("heartbeat".into()).spawn(move || heartbeat_thread.run(report))?;
        Ok(Self(shared))
    }

    /// Makes the thread ping exactly these nodes from now on. Newly added nodes are pinged at once.
    pub fn watch(&self, nodes: Vec<(NodeId, SocketAddr)>) {
        *self.0.new_watch.lock().expect("nothing panics with it locked") = Some(nodes);
        self.wake_thread();
    }

    /// From now on, the pings and answers to exactly these nodes carry these notices.
    pub fn set_notices(&self, notices: Vec<(NodeId, StallNotice)>) {
        *self.0.notices.lock().expect("nothing panics with it locked") = notices.into_iter().collect();
    }

    /// Records that the core loop is making progress. The core loop must call this at least once a second.
    pub fn note_progress(&self, now: Time) {
        self.0.progress.store(now.0, Ordering::Relaxed);
    }

    fn wake_thread(&self) {
        rustix::io::write(&self.0.wakeup, &1u64.to_ne_bytes()).expect("the eventfd's count is far from its limit");
    }
}

impl Drop for Heartbeats {
    fn drop(&mut self) {
        self.0.stopped.store(true, Ordering::Release);
        self.wake_thread();
    }
}

struct HeartbeatThread {
    socket: TimestampedSocket,
    key: ClusterKey,
    node: NodeId,
    ping_table: PingTable,
    metrics: Metrics,
    shared: Arc<Shared>,
}

impl HeartbeatThread {
    fn run(mut self, mut report: impl FnMut(Event)) {
        // Raising the priority needs a privilege that most users lack. A thread that mostly sleeps is scheduled
        // promptly even without it.
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        while !self.shared.stopped.load(Ordering::Acquire) {
            for (to, address, stamp) in self.ping_table.take_due(now()) {
                // Only one node of a pair vouches, or each would leave the pinging to the other.
                let vouches = self.node < to && self.ping_table.answered_last_round(to) && !self.core_is_stuck();
                self.send(if vouches { Kind::VouchingPing } else { Kind::Ping }, to, stamp, address);
            }
            self.wait();
            self.receive(&mut report);
            if let Some(answered) = self.ping_table.take_answered(now()) {
                report(Event::Heartbeats(answered));
            }
        }
    }

    fn wait(&mut self) {
        let timeout = self.ping_table.next_turn().and_then(|turn| (turn - now()).try_into().ok());
        let mut sources = [PollFd::new(&self.socket, PollFlags::IN), PollFd::new(&self.shared.wakeup, PollFlags::IN)];
        if poll(&mut sources, timeout.as_ref()).is_ok() && !sources[1].revents().is_empty() {
            let _ = rustix::io::read(&self.shared.wakeup, &mut [0; 8]);
            if let Some(nodes) = self.shared.new_watch.lock().expect("nothing panics with it locked").take() {
                self.ping_table.watch(nodes, now());
            }
        }
    }

    fn receive(&mut self, report: &mut impl FnMut(Event)) {
        let mut bytes = [0; datagram::BYTES + 1];
        for _ in 0..MOST_READS_A_TURN {
            let Some(received) = self.socket.receive(&mut bytes) else { return };
            self.metrics.dropped.inc_by(received.dropped_before.into());
            let Some(datagram) =
                Datagram::decode(&bytes[..received.len], &self.key).filter(|datagram| datagram.to == self.node)
            else {
                continue;
            };
            let is_fresh = match datagram.kind {
                // Even a ping that has been seen is answered, since the first copy may have come from an eavesdropper.
                Kind::Ping | Kind::VouchingPing => {
                    self.answer(&datagram, &received);
                    let is_fresh = self.ping_table.pinged_by(datagram.from, datagram.stamp);
                    if is_fresh && datagram.kind == Kind::VouchingPing {
                        self.ping_table.vouched(datagram.from, now());
                    }
                    is_fresh
                }
                Kind::Answer => self.ping_table.answered(datagram.from, datagram.stamp, now()),
            };
            if let Some(notice) = datagram.notice.filter(|_| is_fresh) {
                report(Event::StallNotice(datagram.from, notice));
            }
        }
    }

    fn answer(&self, ping: &Datagram, received: &Received) {
        if self.core_is_stuck() {
            self.metrics.dropped.inc();
        } else {
            self.send(Kind::Answer, ping.from, ping.stamp, received.from);
            self.metrics.handling.observe(received.at.elapsed().unwrap_or_default().as_secs_f64());
        }
    }

    fn core_is_stuck(&self) -> bool {
        now() - Time(self.shared.progress.load(Ordering::Relaxed)) > SUSPECT_AFTER
    }

    fn send(&self, kind: Kind, to: NodeId, stamp: Time, address: SocketAddr) {
        let notice = self.shared.notices.lock().expect("nothing panics with it locked").get(&to).copied();
        let datagram = Datagram { kind, from: self.node, to, stamp, notice };
        self.socket.send(&datagram.encode(&self.key), address);
    }
}
