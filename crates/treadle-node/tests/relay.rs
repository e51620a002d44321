//! Tests real node processes, which relay frames between stub drivers that consist only of a link.

#![expect(clippy::disallowed_types, reason = "these drivers have no owner to write their packets")]

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use treadle_core::protocol::frame::{Frame, Lane, Packet, PacketFlags};
use treadle_core::protocol::ids::{Endpoint, NodeId};
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::message::{FetchStatus, Message, NodeToNode, RequestId};
use treadle_core::protocol::wire::Blobs;
use treadle_net::discovery::Home;
use treadle_net::framing::Received;
use treadle_net::memory::{Buffer, fill_blocks};
use treadle_net::{ClusterKey, Connection, Hello, connect_tls, connect_unix};
use treadle_node::daemon::admin::{Reply, Request};

const TIMEOUT: Duration = Duration::from_secs(60);
const DRIVER: Hello = Hello::Driver { returning: None };

struct Node {
    process: Child,
    address: String,
    socket: PathBuf,
    key: ClusterKey,
}

impl Node {
    fn start(home: &TempDir, arguments: &[&str]) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_treadle"));
        command.args(["node", "--python=false"]).args(arguments).env("TREADLE_HOME", home.path());
        let mut process = command.env("TREADLE_LOG", "warn").stdout(Stdio::piped()).spawn().unwrap();
        let address = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let entry = Home::at(home.path()).unwrap().find(&address).unwrap().unwrap();
        Self { process, address, socket: entry.socket, key: ClusterKey::load(&entry.key_file).unwrap() }
    }

    /// Starts one node with a single thread, and one with several threads.
    fn pair(home: &TempDir) -> (Self, Self) {
        let small = Self::start(home, &["--cpus=1"]);
        let large = Self::start(home, &["--cpus=16", "--join", &small.address]);
        (small, large)
    }

    fn connect(&self, hello: Hello) -> Connection {
        connect_unix(&self.socket, &self.key, hello, TIMEOUT).unwrap()
    }

    /// Keeps giving this node packets for `node`, and returns whether this node lists `node` as dead within the time.
    fn finds_dead(&self, node: NodeId, within: Duration) -> bool {
        let (mut admin, mut driver, deadline) =
            (self.connect(Hello::Admin), self.connect(DRIVER), Instant::now() + within);
        while Instant::now() < deadline {
            driver.sender.queue(&packet(endpoint(&driver), node.into(), Lane::Main, 0, &Bytes::new()));
            driver.sender.flush_by(Instant::now() + TIMEOUT).unwrap();
            let Reply::Membership(membership) = admin.request(&Request::Membership, TIMEOUT).unwrap() else { panic!() };
            if membership
                .iter()
                .any(|member_state| member_state.member.id == node && member_state.status == MemberStatus::Dead)
            {
                return true;
            }
            thread::sleep(Duration::from_millis(50));
        }
        false
    }

    fn await_status_of(&self, other: &Node, status: MemberStatus) {
        let (mut admin, deadline) = (self.connect(Hello::Admin), Instant::now() + TIMEOUT);
        loop {
            let Reply::Membership(membership) = admin.request(&Request::Membership, TIMEOUT).unwrap() else { panic!() };
            if membership
                .iter()
                .any(|member_state| member_state.member.pid == other.process.id() && member_state.status == status)
            {
                return;
            }
            assert!(Instant::now() < deadline, "{membership:?}");
            thread::sleep(Duration::from_millis(5));
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

fn endpoint(driver: &Connection) -> Endpoint {
    driver.welcome.owner.unwrap().into()
}

fn packet(from: Endpoint, to: Endpoint, lane: Lane, sequence: u64, payload: &Bytes) -> Frame {
    let message = Message::NodeToNode(NodeToNode::Fetched {
        id: RequestId(0),
        pieces: Blobs(vec![payload.clone()]),
        status: FetchStatus::Whole,
    });
    let messages = Some(Arc::new(vec![message]));
    Frame::Packet(Packet { from, to, lane, sequence, acknowledged: 0, flags: PacketFlags::default(), messages })
}

/// Sends `count` payloads on each lane, and checks that as many arrive from the other driver, whole and in order.
fn exchange(driver: &mut Connection, other: Endpoint, payloads: &[Bytes], count: u64) {
    let (us, deadline) = (endpoint(driver), Instant::now() + TIMEOUT);
    let payload = |sequence: u64| &payloads[sequence as usize % payloads.len()];
    for (sequence, lane) in (0..count).flat_map(|sequence| [(sequence, Lane::Main), (sequence, Lane::Bulk)]) {
        driver.sender.queue(&packet(us, other, lane, sequence, payload(sequence)));
    }
    driver.sender.flush_by(deadline).unwrap();
    let (mut next, mut frames) = ([0, 0], Vec::new());
    while next != [count, count] {
        assert!(Instant::now() < deadline, "only {next:?} came");
        if driver.receiver.receive(&mut frames).unwrap() != Received::Part {
            thread::sleep(Duration::from_millis(1));
        }
        for frame in frames.drain(..) {
            let Frame::Packet(Packet { from, lane, sequence, messages: Some(messages), .. }) = frame else { continue };
            let [Message::NodeToNode(NodeToNode::Fetched { pieces, .. })] = &messages[..] else { continue };
            assert_eq!((from, sequence), (other, next[lane as usize]));
            assert!(pieces.0[0] == payload(sequence));
            next[lane as usize] += 1;
        }
    }
}

#[test]
fn frames_cross_two_nodes_both_ways_at_once_whole_and_in_order() {
    let home = tempfile::tempdir().unwrap();
    let (small, large) = Node::pair(&home);
    let mut local = small.connect(DRIVER);
    let mut remote = connect_tls(&large.address, &large.key, DRIVER, TIMEOUT).unwrap();
    for (node, driver) in [(&small, &mut local), (&large, &mut remote)] {
        let answer: Frame =
            driver.request(&Frame::WatchRequest { watching: Vec::new(), lossy_for: None }, TIMEOUT).unwrap();
        assert!(matches!(answer, Frame::HealthReport(_)), "{} answered {answer:?}", node.address);
    }
    let payloads = [10, 9000, 125_000, 3 << 20].map(|len| {
        let mut buffer = Buffer::shared(len).unwrap();
        fill_blocks(&mut buffer, 251, |offset, block| block.fill(offset as u8));
        buffer.freeze()
    });
    let (to_local, to_remote) = (endpoint(&local), endpoint(&remote));
    thread::scope(|scope| {
        scope.spawn(|| exchange(&mut local, to_remote, &payloads, 100));
        exchange(&mut remote, to_local, &payloads, 100);
    });
}

#[test]
fn a_killed_neighbour_is_known_to_be_dead_not_merely_silent() {
    let home = tempfile::tempdir().unwrap();
    let (small, mut large) = Node::pair(&home);
    small.await_status_of(&large, MemberStatus::Alive);
    large.process.kill().unwrap();
    small.await_status_of(&large, MemberStatus::Dead);
}

#[test]
fn a_paused_neighbour_falls_silent_and_comes_back() {
    let home = tempfile::tempdir().unwrap();
    let (small, large) = Node::pair(&home);
    for (signal, status) in [(Signal::STOP, MemberStatus::Silent), (Signal::CONT, MemberStatus::Alive)] {
        kill_process(Pid::from_child(&large.process), signal).unwrap();
        small.await_status_of(&large, status);
    }
}

#[test]
fn whoever_answers_at_a_nodes_address_proves_its_death_only_by_advertising_that_address() {
    // This address leads to loopback but does not look like it. On a recognised loopback address, any refusal would
    // prove a death.
    const AFAR: &str = "--advertise=127.1";
    let home = tempfile::tempdir().unwrap();
    let observer = Node::start(&home, &["--cpus=1"]);
    let victim = Node::start(&home, &["--cpus=1", AFAR, "--join", &observer.address]);
    observer.await_status_of(&victim, MemberStatus::Alive);
    let (id, address) = (victim.connect(Hello::Admin).welcome.member.id, victim.address.clone());
    drop(victim);

    let key = format!("--key-file={}", observer.socket.with_file_name("node.key").display());
    let port = format!("--port={}", address.rsplit_once(':').unwrap().1);
    let bystander = Node::start(&home, &["--cpus=1", &key, &port]);
    assert!(!observer.finds_dead(id, Duration::from_secs(4)));
    drop(bystander);
    let _successor = Node::start(&home, &["--cpus=1", &key, &port, AFAR]);
    assert!(observer.finds_dead(id, TIMEOUT));
}
