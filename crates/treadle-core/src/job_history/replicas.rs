//! Chooses the nodes that keep the whole job history.

use std::sync::Arc;

use twox_hash::XxHash3_64;

use crate::protocol::member::{Member, MemberState, MemberStatus};

pub const REPLICAS: usize = 3;

/// Returns up to three nodes, on different machines and in different zones if there are enough. Nodes that have the same membership choose the
/// same replicas, and any other node's arrival or departure leaves the choice as it was.
///
/// Nodes are ranked by their addresses and not by their ids, so a restarted node is chosen again, and finds most of the
/// history on its disk.
pub fn choose_replicas(membership: &[MemberState]) -> Vec<Arc<Member>> {
    let is_staying = |state: &&MemberState| matches!(state.status, MemberStatus::Alive | MemberStatus::Degraded);
    let mut ranked: Vec<&Arc<Member>> = membership.iter().filter(is_staying).map(|state| &state.member).collect();
    ranked.sort_by_cached_key(|it| (XxHash3_64::oneshot_with_seed(it.port.into(), it.host.as_bytes()), it.id));
    let mut chosen: Vec<Arc<Member>> = Vec::new();
    while chosen.len() < REPLICAS && !ranked.is_empty() {
        let is_on_new_machine = |member: &&Arc<Member>| chosen.iter().all(|it| it.id.machine() != member.id.machine());
        let is_in_new_zone = |member: &&Arc<Member>| chosen.iter().all(|it| !it.id.shares_zone_with(member.id));
        let place = ranked.iter().position(|it| is_on_new_machine(it) && is_in_new_zone(it));
        let place = place.or_else(|| ranked.iter().position(is_on_new_machine)).unwrap_or(0);
        chosen.push(ranked.remove(place).clone());
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Set;
    use crate::protocol::ids::NodeId;

    fn cluster(machines: u32, nodes_on_each: u16) -> Vec<MemberState> {
        let state = |machine: u32, port: u16| {
            let sample = Member::sample(NodeId::new(machine, port.into()));
            let member = Member { host: format!("host{machine}"), port, ..Member::clone(&sample) }.into();
            MemberState::new(member, 0, MemberStatus::Alive)
        };
        (0..machines).flat_map(|machine| (0..nodes_on_each).map(move |port| state(machine, port))).collect()
    }

    #[test]
    fn replicas_are_on_as_many_machines_as_possible() {
        for (machines, nodes_on_each, expected) in [(1, 1, (1, 1)), (1, 9, (3, 1)), (2, 50, (3, 2)), (3, 50, (3, 3))] {
            let replicas = choose_replicas(&cluster(machines, nodes_on_each));
            let used: Set<u32> = replicas.iter().map(|member| member.id.machine()).collect();
            assert_eq!((replicas.len(), used.len()), expected);
        }
    }

    #[test]
    fn a_replica_that_drains_is_replaced_and_the_others_stay() {
        let mut membership = cluster(400, 1);
        let before = choose_replicas(&membership);
        membership.reverse();
        membership.iter_mut().find(|state| state.member == before[0]).unwrap().status = MemberStatus::Draining;
        let after = choose_replicas(&membership);
        assert!(after[..2] == before[1..] && !before.contains(&after[2]));
    }
}
