//! Tests heartbeat threads that talk to each other on loopback.

use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::link_quality::StallNotice;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::HEARTBEAT_INTERVAL;
use treadle_net::heartbeat::{Heartbeats, Metrics};
use treadle_net::{ClusterKey, now};

/// This time is later than any moment of the test, so the node never looks stuck, however slowly the test runs.
const ALWAYS: Time = Time(u64::MAX);

fn start(key: &ClusterKey, bits: u64) -> (Heartbeats, (NodeId, SocketAddr), Receiver<Vec<NodeId>>) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (node, address) = (NodeId::from_bits(bits), socket.local_addr().unwrap());
    let (answers, answered) = channel();
    let report = move |event| {
        if let Event::Heartbeats(nodes) = event {
            drop(answers.send(nodes.into_iter().map(|(node, _)| node).collect()));
        }
    };
    let heartbeats = Heartbeats::start(socket, key.clone(), node, Metrics::default(), report).unwrap();
    heartbeats.note_progress(ALWAYS);
    (heartbeats, (node, address), answered)
}

#[test]
fn only_the_right_node_with_the_key_and_a_working_core_answers() {
    let key = ClusterKey::generate();
    let (watcher, _, answered) = start(&key, 1);
    let (_healthy, healthy, _) = start(&key, 2);
    let (_stranger, stranger, _) = start(&ClusterKey::generate(), 3);
    let (stuck, wedged, _) = start(&key, 4);
    stuck.note_progress(Time(now().0.saturating_sub(10_000_000)));
    let predecessor = (NodeId::from_bits(5), healthy.1);

    watcher.watch(vec![healthy, stranger, wedged, predecessor]);
    let next = || answered.recv_timeout(Duration::from_secs(30)).unwrap();
    for _ in 0..3 {
        assert!(next().iter().all(|&node| node == healthy.0));
    }
    stuck.note_progress(ALWAYS);
    assert!(
        (0..Duration::from_secs(30).div_duration_f32(HEARTBEAT_INTERVAL) as u32).any(|_| next().contains(&wedged.0))
    );
}

#[test]
fn a_replayed_ping_or_answer_delivers_no_stall_notice() {
    let key = ClusterKey::generate();
    let [socket, eavesdropper] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    eavesdropper.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let (observer_id, observer_address) = (NodeId::from_bits(1), socket.local_addr().unwrap());
    let (notices, noticed) = channel();
    let report = move |event| _ = matches!(event, Event::StallNotice(..)).then(|| notices.send(()));
    let observer = Heartbeats::start(socket, key.clone(), observer_id, Metrics::default(), report).unwrap();
    observer.note_progress(ALWAYS);
    let (victim, (victim_id, victim_address), _) = start(&key, 2);
    victim.set_notices(vec![(observer_id, StallNotice { is_sending_stalled: true, degraded_incarnation: None })]);
    // The first word of a datagram is its kind, and the second is its sender.
    let hear = |kind: u8, from: NodeId| loop {
        let mut bytes = [0; 128];
        let len = eavesdropper.recv(&mut bytes).unwrap();
        if bytes[0] == kind && bytes[8..16] == from.bits().to_le_bytes() {
            return bytes[..len].to_vec();
        }
    };

    victim.watch(vec![(observer_id, eavesdropper.local_addr().unwrap())]);
    let ping = hear(0, victim_id);
    observer.watch(vec![(victim_id, eavesdropper.local_addr().unwrap())]);
    eavesdropper.send_to(&hear(0, observer_id), victim_address).unwrap();
    let answer = hear(1, victim_id);
    for _ in 0..5 {
        eavesdropper.send_to(&answer, observer_address).unwrap();
        eavesdropper.send_to(&ping, observer_address).unwrap();
        hear(1, observer_id);
    }
    // The last ping was answered after all of the earlier datagrams had been dealt with.
    assert!((1..=2).contains(&noticed.try_iter().count()), "each of the two counts once, unless the answer was slow");
}
