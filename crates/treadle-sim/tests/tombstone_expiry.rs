//! Checks what a node still keeps about dead nodes and processes after hours. No seed runs for so long with so many
//! deaths.

mod support;

use std::time::Duration;

use support::{member, ticks};
use treadle_core::node::{Effect, Event, Node};
use treadle_core::protocol::frame::{Frame, Lane, Packet, PacketFlags};
use treadle_core::protocol::ids::{Endpoint, OwnerId};
use treadle_core::protocol::member::Member;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::FORGET_AFTER;

const HOURS: Duration = FORGET_AFTER.saturating_mul(2);

/// Returns node 0 as it is hours after these events.
fn long_after(events: impl IntoIterator<Item = Event>) -> Node {
    let mut node = Node::new(Member::clone(&member(0)), 0, Time(0));
    events.into_iter().for_each(|event| node.handle(Time(0), event));
    ticks(HOURS).for_each(|now| _ = node.poll(now, &mut Vec::new()));
    node
}

fn mentions(node: &Node, name: impl std::fmt::Debug) -> usize {
    format!("{node:?}").matches(&format!("{name:?}")).count()
}

fn packet(from: Endpoint, to: Endpoint) -> Frame {
    let flags = PacketFlags::default();
    Frame::Packet(Packet { from, to, lane: Lane::Main, sequence: 0, acknowledged: 0, flags, messages: None })
}

#[test]
fn nothing_is_left_of_dead_workers() {
    let (home, me) = (member(1).id, member(0).id.into());
    let gone = |nth| Frame::OwnerDied { owner: OwnerId::worker(home, nth), to: me };
    let node = long_after((0..1000).map(|nth| Event::Frame { link: home.into(), frame: gone(nth) }));
    assert_eq!(mentions(&node, home), 0);
}

#[test]
fn only_its_tombstone_is_left_of_a_dead_node_that_a_living_driver_dealt_with() {
    let (driver, other) = (OwnerId::driver(member(0).id, 0), member(1).id);
    let node = long_after([
        Event::Attached { owner: driver, moves: 0 },
        Event::HandshakeCompleted(member(1)),
        Event::Frame { link: other.into(), frame: packet(other.into(), driver.into()) },
        Event::Frame { link: other.into(), frame: packet(OwnerId::worker(other, 1).into(), driver.into()) },
        Event::ProvedDead(other),
    ]);
    assert_eq!(mentions(&node, other), 1);
}

/// If the driver were taken back, its channels would continue their sequence numbers while the node's restarted at
/// zero, and the driver would hang.
#[test]
fn a_driver_that_slept_for_hours_is_still_told_that_its_job_has_ended() {
    let driver = OwnerId::driver(member(0).id, 0);
    let mut node = long_after([Event::Attached { owner: driver, moves: 0 }, Event::Detached(driver)]);
    let mut effects = Vec::new();
    node.handle(Time(0) + HOURS, Event::Attached { owner: driver, moves: 1 });
    node.poll(Time(0) + HOURS, &mut effects);
    assert!(
        effects
            .iter()
            .any(|it| matches!(it, Effect::Send { frame: Frame::OwnerDied { owner, .. }, .. } if *owner == driver))
    );
}
