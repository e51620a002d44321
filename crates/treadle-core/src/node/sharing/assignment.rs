//! Divides the nodes among the jobs. It is a pure function of the two lists, whatever their order, so all who have the
//! same lists reach the same division.
//!
//! Shares are max-min fair: no job is given more than it asks for, and the rest is divided equally. Nodes are matched to
//! jobs by rendezvous hashing with bounded loads, so few nodes change hands when a job or a node comes or goes.

use crate::ids::{JobId, NodeId};
use crate::member::Member;
use crate::piece::block_sum;

/// A job needs two nodes, on two machines if there are two, to keep its replicas within its set.
const LEAST_NODES: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Method {
    #[default]
    BoundedRendezvous,
    PlainRendezvous,
    Ranges(usize),
    Off,
}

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
    /// In ascending order.
    pub nodes: Vec<NodeId>,
    /// The job asked for more than it is given, so its share depends on how many other jobs there are.
    pub is_capped: bool,
}

/// Returns nothing if the jobs do not compete, in which case each may use every node.
pub(super) fn assign(method: Method, mut nodes: Vec<Capacity>, mut requests: Vec<Request>) -> Vec<Share> {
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
    let ids: Vec<NodeId> = nodes.iter().map(|capacity| capacity.node).collect();
    let mut sets = match method {
        Method::Off => return Vec::new(),
        Method::BoundedRendezvous => match_by_rendezvous(&ids, &requests, &quotas),
        Method::PlainRendezvous => {
            let best = |(request, &quota): (&Request, &usize)| {
                let mut ranked = ids.clone();
                ranked.sort_by_cached_key(|&node| score(request.job, node));
                ranked.truncate(quota);
                ranked
            };
            requests.iter().zip(&quotas).map(best).collect()
        }
        Method::Ranges(overlap) => {
            let mut order: Vec<usize> = (0..requests.len()).collect();
            order.sort_by_key(|&job| requests[job].job);
            let (mut start, mut sets) = (0, vec![Vec::new(); requests.len()]);
            for job in order {
                let width = (quotas[job] * overlap).min(crate::node::ONE_ROW_UP_TO).max(quotas[job]).min(ids.len());
                sets[job] = ids.iter().copied().cycle().skip(start).take(width).collect();
                start = (start + quotas[job]) % ids.len();
            }
            sets
        }
    };
    let share = |job: usize| {
        let mut set = std::mem::take(&mut sets[job]);
        set.extend(node_on_a_second_machine(requests[job].job, &set, &ids));
        set.sort_unstable();
        Share { job: requests[job].job, nodes: set, is_capped: wanted[job] > quotas[job] }
    };
    (0..requests.len()).map(share).collect()
}

/// How many nodes each job gets. `wanted` is in ascending order.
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

/// Goes through all pairs of a job and a node, best score first, and matches each pair in which both still have room. A
/// node is given a second job only once every node has one, and so on.
fn match_by_rendezvous(nodes: &[NodeId], requests: &[Request], quotas: &[usize]) -> Vec<Vec<NodeId>> {
    let mut pairs: Vec<(u64, u32, u32)> = Vec::with_capacity(nodes.len() * requests.len());
    for (job, request) in (0..).zip(requests) {
        pairs.extend((0..).zip(nodes).map(|(node, &id)| (score(request.job, id), job, node)));
    }
    pairs.sort_unstable();
    let (mut sets, mut loads) = (vec![Vec::new(); requests.len()], vec![0; nodes.len()]);
    for most_jobs_a_node in 1..=requests.len() {
        pairs.retain(|&(_, job, node)| {
            let (set, load) = (&mut sets[job as usize], &mut loads[node as usize]);
            let wants_more = set.len() < quotas[job as usize];
            let is_matched = wants_more && *load < most_jobs_a_node;
            if is_matched {
                set.push(nodes[node as usize]);
                *load += 1;
            }
            wants_more && !is_matched
        });
    }
    sets
}

fn node_on_a_second_machine(job: JobId, set: &[NodeId], nodes: &[NodeId]) -> Option<NodeId> {
    let is_elsewhere = |node: &&NodeId| node.machine() != set[0].machine();
    let lacks_one = !set.iter().any(|node| is_elsewhere(&node));
    nodes.iter().filter(|_| lacks_one).filter(is_elsewhere).copied().min_by_key(|&node| score(job, node))
}

/// Lower is better.
fn score(job: JobId, node: NodeId) -> u64 {
    block_sum([job.driver.home.bits(), job.driver.number.into(), node.bits()].map(u64::to_le_bytes).as_flattened())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Set;
    use crate::ids::OwnerId;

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
        let mut shares = assign(Method::default(), nodes, requests);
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
        assert_eq!(divided.iter().flatten().collect::<Set<_>>().len(), 400);
        assert_eq!(divided, sets(nodes.into_iter().rev().collect(), requests.into_iter().rev().collect()));
    }

    #[test]
    fn what_a_small_job_does_not_need_goes_to_the_large_ones() {
        assert_eq!(sizes(cluster(100, 1), jobs(&[20, 2000, 2000])), [20, 40, 40]);
    }

    #[test]
    fn few_nodes_change_hands_when_a_job_arrives() {
        let (before, after) = (sets(cluster(400, 1), jobs(&[2000; 39])), sets(cluster(400, 1), jobs(&[2000; 40])));
        let kept = before.iter().zip(&after).map(|(old, new)| new.iter().filter(|node| old.contains(node)).count());
        assert!(kept.sum::<usize>() >= 350);
    }

    #[test]
    fn more_jobs_than_nodes_each_get_two_machines_and_load_the_nodes_evenly() {
        let divided = sets(cluster(8, 1), jobs(&[100; 40]));
        let load = |node: &Capacity| divided.iter().filter(|set| set.contains(&node.node)).count();
        assert!(cluster(8, 1).iter().all(|node| (9..=11).contains(&load(node))));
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
