//! Divides the nodes among the jobs. The division is a pure function of the list of nodes and the list of requests,
//! whatever their order, so all nodes that have the same lists compute the same division.
//!
//! Shares are max-min fair: no job is given more than it asks for, and the rest is divided equally. The shares are laid
//! end to end around the ring of nodes, and each job's set is its share.

use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::member::Member;

/// A job needs two nodes, on two machines if there are two, to keep its replicas within its set.
const LEAST_NODES: usize = 2;

#[derive(Clone, Copy, Debug)]
pub(super) struct Capacity {
    pub node: NodeId,
    pub cpu: u64,
    pub store_bytes: u64,
}

impl Capacity {
    pub fn of(member: &Member) -> Self {
        Self { node: member.id, cpu: member.resources.cpu, store_bytes: member.store_bytes }
    }
}

/// What all of one job's owners ask for together.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub job: JobId,
    pub cpu: u64,
    pub stored_bytes: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Share {
    pub job: JobId,
    /// The job's nodes, in ascending order.
    pub nodes: Vec<NodeId>,
    /// The job asked for more than it is given, so its share depends on how many other jobs there are.
    pub is_capped: bool,
}

/// Returns nothing if the jobs do not compete, in which case each may use every node.
pub(super) fn assign(mut nodes: Vec<Capacity>, mut requests: Vec<Request>) -> Vec<Share> {
    let all_cpu: u64 = nodes.iter().map(|node| node.cpu).sum();
    if requests.len() < 2 || nodes.len() <= LEAST_NODES || requests.iter().map(|it| it.cpu).sum::<u64>() <= all_cpu {
        return Vec::new();
    }
    nodes.sort_unstable_by_key(|capacity| capacity.node);
    requests.sort_unstable_by_key(|request| (request.cpu.min(all_cpu), request.job));
    let wanted: Vec<usize> =
        requests.iter().map(|it| (it.cpu.min(all_cpu) * nodes.len() as u64).div_ceil(all_cpu) as usize).collect();
    let mut quotas = fair_quotas(nodes.len(), &wanted);
    raise_quotas_for_storage(&nodes, &requests, &mut quotas);
    let ids = interleave_machines(&nodes);
    let mut jobs: Vec<usize> = (0..requests.len()).collect();
    jobs.sort_unstable_by_key(|&job| requests[job].job);
    let mut start = 0;
    let share = |job: usize| {
        let mut ring = ids[start..].iter().chain(&ids[..start]).copied();
        let mut set: Vec<NodeId> = ring.by_ref().take(quotas[job]).collect();
        if set.iter().all(|node| node.machine() == set[0].machine()) {
            set.extend(ring.find(|node| node.machine() != set[0].machine()));
        }
        start = (start + quotas[job]) % ids.len();
        set.sort_unstable();
        Share { job: requests[job].job, nodes: set, is_capped: wanted[job] > quotas[job] }
    };
    jobs.into_iter().map(share).collect()
}

/// Returns the ring of nodes. Each machine's nodes are evenly spaced in it, so that any stretch of the ring spans as
/// many machines as it can. `nodes` must be in ascending order.
fn interleave_machines(nodes: &[Capacity]) -> Vec<NodeId> {
    let machines = nodes.chunk_by(|one, next| one.node.machine() == next.node.machine());
    let mut ring: Vec<(usize, NodeId)> = Vec::with_capacity(nodes.len());
    for machine in machines {
        ring.extend(machine.iter().enumerate().map(|(nth, it)| (nth * nodes.len() / machine.len(), it.node)));
    }
    ring.sort_unstable();
    ring.into_iter().map(|(_, node)| node).collect()
}

/// Returns how many nodes each job gets. `wanted` must be in ascending order.
fn fair_quotas(nodes: usize, wanted: &[usize]) -> Vec<usize> {
    let mut left = nodes;
    let mut quotas = Vec::with_capacity(wanted.len());
    for (nth, &want) in wanted.iter().enumerate() {
        let quota = want.min(left / (wanted.len() - nth));
        left -= quota;
        quotas.push(quota.max(LEAST_NODES));
    }
    quotas
}

/// A job whose objects would overflow its set's stores gets more nodes, if the cluster's stores are mostly empty.
fn raise_quotas_for_storage(nodes: &[Capacity], requests: &[Request], quotas: &mut [usize]) {
    let all_stores: u64 = nodes.iter().map(|node| node.store_bytes).sum();
    if requests.iter().map(|request| request.stored_bytes).sum::<u64>() < all_stores / 2 {
        let mean_store = all_stores / nodes.len() as u64;
        for (request, quota) in requests.iter().zip(quotas) {
            *quota = (request.stored_bytes.div_ceil(mean_store.max(1)) as usize).clamp(*quota, nodes.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Set;
    use crate::protocol::ids::OwnerId;

    const STORE: u64 = 1 << 30;

    fn cluster(machines: u32, nodes_a_machine: u64) -> Vec<Capacity> {
        let ids = (0..machines).flat_map(|machine| (0..nodes_a_machine).map(move |nth| NodeId::new(machine, nth)));
        ids.map(|node| Capacity { node, cpu: 1, store_bytes: STORE }).collect()
    }

    fn jobs(demands: &[u64]) -> Vec<Request> {
        let job = |nth| JobId { driver: OwnerId::driver(NodeId::new(0, 0), nth) };
        (0..).zip(demands).map(|(nth, &cpu)| Request { job: job(nth), cpu, stored_bytes: 0 }).collect()
    }

    fn sets(nodes: Vec<Capacity>, requests: Vec<Request>) -> Vec<Vec<NodeId>> {
        let mut shares = assign(nodes, requests);
        shares.sort_by_key(|share| share.job);
        shares.into_iter().map(|share| share.nodes).collect()
    }

    fn sizes(nodes: Vec<Capacity>, requests: Vec<Request>) -> Vec<usize> {
        sets(nodes, requests).iter().map(Vec::len).collect()
    }

    #[test]
    fn jobs_that_do_not_compete_are_not_confined() {
        assert_eq!(sizes(cluster(400, 1), jobs(&[5000])), []);
        assert_eq!(sizes(cluster(400, 1), jobs(&[200, 200])), []);
    }

    #[test]
    fn equal_jobs_divide_the_cluster_whatever_the_order_of_the_lists() {
        let (nodes, requests) = (cluster(400, 1), jobs(&[2000; 40]));
        let divided = sets(nodes.clone(), requests.clone());
        assert!(divided.iter().all(|set| set.len() == 10));
        assert!(nodes.iter().all(|it| divided.iter().filter(|set| set.contains(&it.node)).count() == 1));
        assert_eq!(divided, sets(nodes.into_iter().rev().collect(), requests.into_iter().rev().collect()));
    }

    #[test]
    fn what_a_small_job_does_not_need_goes_to_the_large_ones() {
        assert_eq!(sizes(cluster(100, 1), jobs(&[10, 2000, 2000, 2000])), [10, 30, 30, 30]);
    }

    #[test]
    fn more_jobs_than_nodes_each_get_two_machines_and_load_the_nodes_evenly() {
        let divided = sets(cluster(8, 1), jobs(&[100; 40]));
        let load = |node: &Capacity| divided.iter().filter(|set| set.contains(&node.node)).count();
        assert!(cluster(8, 1).iter().all(|node| load(node) == 10));
        for set in sets(cluster(2, 4), jobs(&[100; 40])) {
            assert_eq!(set.iter().map(|node| node.machine()).collect::<Set<_>>().len(), 2);
        }
    }

    #[test]
    fn a_set_grows_when_its_stores_are_full_unless_all_stores_are() {
        let mut requests = jobs(&[2000; 10]);
        requests[0].stored_bytes = 30 * STORE;
        assert_eq!(sizes(cluster(100, 1), requests.clone())[..2], [30, 10]);
        requests.iter_mut().for_each(|request| request.stored_bytes = 30 * STORE);
        assert_eq!(sizes(cluster(100, 1), requests), [10; 10]);
    }
}
