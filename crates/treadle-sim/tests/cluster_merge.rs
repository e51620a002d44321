//! Checks that nodes and drivers find the cluster again after every node that they knew has died. Seeds seldom reach
//! this.

mod support;

use std::time::Duration;

use support::{member, ticks};
use treadle_core::node::{self, Event, Node};
use treadle_core::owner::{self, Owner};
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::{JobId, OwnerId};
use treadle_core::protocol::member::{Member, MemberStatus};
use treadle_core::protocol::task::Job;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::GIVE_UP_AFTER;

/// Returns whether nodes 0 and 1, which have never met, become one cluster. Node 1 reaches node 0 while dialling the
/// dead node 2, and only afterwards does node 0 hear of the node `known`.
fn merge_after_a_misdirected_dial(known: u16) -> bool {
    let mut nodes = [0, 1].map(|number| Node::new(Member::clone(&member(number)), 0, Time(0)));
    nodes[0].handle(Time(0), Event::MisdirectedDial { caller: member(1), wanted: member(2).id });
    for now in ticks(Duration::from_secs(3)) {
        if now == Time(0) + Duration::from_secs(1) {
            nodes[0].handle(now, Event::HandshakeCompleted(member(known)));
            nodes[0].handle(now, Event::ProvedDead(member(known).id));
        }
        for (from, to) in [(0_u16, 1_u16), (1, 0)] {
            let mut effects = Vec::new();
            nodes[usize::from(from)].poll(now, &mut effects);
            let frames = effects.into_iter().filter_map(|effect| match effect {
                node::Effect::Send { link, frame } if link == member(to).id.into() => Some(frame),
                _ => None,
            });
            for frame in frames.collect::<Vec<Frame>>() {
                nodes[usize::from(to)].handle(now, Event::Frame { link: member(from).id.into(), frame });
            }
        }
    }
    nodes.iter().all(|node| {
        node.membership().iter().filter(|member_state| member_state.status == MemberStatus::Alive).count() == 2
    })
}

#[test]
fn separate_clusters_that_knew_the_same_dead_node_become_one_cluster() {
    assert!(merge_after_a_misdirected_dial(2));
}

#[test]
fn separate_clusters_with_no_node_in_common_stay_apart() {
    assert!(!merge_after_a_misdirected_dial(3));
}

#[test]
fn a_driver_with_no_node_left_tries_the_address_that_it_began_at() {
    let id = JobId { driver: OwnerId::driver(member(0).id, 0) };
    let mut driver =
        Owner::driver(Job { id, origin: Default::default(), setup: Default::default() }, member(0), 0, Time(0));
    driver.reattached(Time(0), member(1));
    driver.link_broke();
    let mut effects = Vec::new();
    for now in ticks(2 * GIVE_UP_AFTER) {
        driver.poll(now, &mut effects);
    }
    let last_offer = effects.into_iter().rev().find_map(|effect| match effect {
        owner::Effect::Reattach(candidates, _) => Some(candidates),
        _ => None,
    });
    assert!(last_offer.is_some_and(|candidates| candidates.iter().any(|candidate| candidate.id == member(0).id)));
}
