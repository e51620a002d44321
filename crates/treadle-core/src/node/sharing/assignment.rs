//! Divides the nodes among the jobs. The division is a pure function of the list of nodes and the list of requests,
//! whatever their order, so all nodes that have the same lists compute the same division.
//!
//! Shares are max-min fair: no job is given more than it asks for, and the rest is divided by the jobs' weights. The shares
//! are laid end to end around the ring of nodes, and each job's set is its share.

use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::member::Member;
use crate::protocol::message::DataDemand;
use crate::protocol::ring::Stretch;
use crate::protocol::share::{Claim, weights};

/// A job needs two nodes, on two machines if there are two, to keep its replicas within its set.
const LEAST_NODES: usize = 2;

/// What all of one job's owners ask for together.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub job: JobId,
    pub claim: Claim,
    pub cpu: u64,
    pub data: DataDemand,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Share {
    /// The job's nodes, in ascending order.
    pub nodes: Vec<NodeId>,
    pub when_read: Stretch,
    /// The job asked for more than it is given, so its share depends on how many other jobs there are.
    pub is_capped: bool,
}

/// Returns nothing if the job competes with no other, in which case it may use every node.
pub(super) fn share_of(job: JobId, ring: &[&Member], requests: &[Request]) -> Option<Share> {
    let own = requests.iter().find(|request| request.job == job)?;
    let mut rivals: Vec<&Request> = requests.iter().filter(|it| it.job == job || !it.data.works_elsewhere).collect();
    rivals.sort_unstable_by_key(|request| request.job);
    let fair = stretch_among(job, ring, &rivals)?;
    let present = Stretch { len: fair.len.max(nodes_for_stored_bytes(own, ring, requests)), ..fair };

    let left = |request: &Request| request.data.bytes_left;
    rivals.retain(|rival| left(rival).zip(left(own)).is_none_or(|(its, ours)| its >= ours / 2));
    let when_read = stretch_among(job, ring, &rivals).unwrap_or(Stretch { len: ring.len(), ..fair });
    let when_read = Stretch { len: when_read.len.max(nodes_for_bytes_left(own, ring, requests)), ..when_read };

    let mut nodes: Vec<NodeId> = on_two_machines(present, ring).of(ring).map(|member| member.id).collect();
    nodes.sort_unstable();
    Some(Share { nodes, when_read: on_two_machines(when_read, ring), is_capped: nodes_wanted(own, ring) > fair.len })
}

/// The job's stretch when the ring is divided among these jobs, in their order, unless there is enough for all of them.
fn stretch_among(job: JobId, ring: &[&Member], rivals: &[&Request]) -> Option<Stretch> {
    if rivals.len() < 2 || ring.len() <= LEAST_NODES || rivals.iter().map(|it| it.cpu).sum::<u64>() <= all_cpu(ring) {
        return None;
    }
    let (quotas, nth) = (fair_quotas(ring, rivals), rivals.iter().position(|request| request.job == job)?);
    Some(Stretch { start: quotas[..nth].iter().sum::<usize>() % ring.len(), len: quotas[nth] })
}

/// Lengthens a stretch until it spans two failure domains, if the ring does. The only failure domain is the machine.
fn on_two_machines(stretch: Stretch, ring: &[&Member]) -> Stretch {
    let mut machines = Stretch { len: ring.len(), ..stretch }.of(ring).map(|member| member.id.machine());
    let first = machines.next();
    let least = machines.position(|machine| Some(machine) != first).map_or(0, |between| between + 2);
    Stretch { len: stretch.len.max(least), ..stretch }
}

fn all_cpu(ring: &[&Member]) -> u64 {
    ring.iter().map(|member| member.resources.cpu).sum()
}

fn nodes_wanted(request: &Request, ring: &[&Member]) -> usize {
    let all_cpu = all_cpu(ring);
    (request.cpu.min(all_cpu) * ring.len() as u64).div_ceil(all_cpu) as usize
}

/// Returns how many nodes each job gets.
fn fair_quotas(ring: &[&Member], requests: &[&Request]) -> Vec<usize> {
    let mut quotas: Vec<usize> = requests.iter().map(|request| nodes_wanted(request, ring)).collect();
    let (mut capped, mut left): (Vec<usize>, _) = ((0..requests.len()).collect(), ring.len() as u64);
    loop {
        let weights = weights(&Vec::from_iter(capped.iter().map(|&job| requests[job].claim)));
        let total: u64 = weights.iter().sum();
        let jobs = capped.iter().copied().zip(weights);
        let (content, rest): (Vec<_>, Vec<_>) = jobs.partition(|&(job, it)| quotas[job] as u64 * total <= left * it);
        if content.is_empty() {
            // Rounding the ends of the shares, and not their sizes, leaves no node over.
            let mut before = 0;
            for (job, weight) in rest {
                quotas[job] = (left * (before + weight) / total - left * before / total) as usize;
                before += weight;
            }
            return quotas.into_iter().map(|quota| quota.max(LEAST_NODES)).collect();
        }
        left -= content.iter().map(|&(job, _)| quotas[job] as u64).sum::<u64>();
        capped = rest.into_iter().map(|(job, _)| job).collect();
    }
}

fn nodes_to_store(bytes: u64, ring: &[&Member]) -> usize {
    let mean_store = ring.iter().map(|member| member.store_bytes).sum::<u64>() / ring.len() as u64;
    (bytes.div_ceil(mean_store.max(1)) as usize).min(ring.len())
}

/// A job whose objects would overflow its set's stores gets more nodes, if the cluster's stores are mostly empty.
fn nodes_for_stored_bytes(own: &Request, ring: &[&Member], requests: &[Request]) -> usize {
    let all_stored = requests.iter().map(|request| request.data.stored_bytes).sum();
    if 2 * nodes_to_store(all_stored, ring) <= ring.len() { nodes_to_store(own.data.stored_bytes, ring) } else { 0 }
}

/// A stage that would overflow its share's stores gets more nodes, up to its part of all the bytes that jobs have yet to make.
fn nodes_for_bytes_left(own: &Request, ring: &[&Member], requests: &[Request]) -> usize {
    let all: f64 = requests.iter().filter_map(|request| request.data.bytes_left).map(|bytes| bytes as f64).sum();
    let left = own.data.bytes_left.unwrap_or(0);
    nodes_to_store(left, ring).min((ring.len() as f64 * left as f64 / all) as usize)
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::Set;
    use crate::protocol::ids::OwnerId;
    use crate::protocol::member::{MemberState, MemberStatus};
    use crate::protocol::ring::ring;
    use crate::protocol::share::UserId;

    const STORE: u64 = 1 << 30;

    pub fn cluster(machines: u32, nodes_a_machine: u64) -> Vec<MemberState> {
        let ids = (0..machines).flat_map(|machine| (0..nodes_a_machine).map(move |nth| NodeId::new(machine, nth)));
        let state = |id| {
            let mut member = Member { store_bytes: STORE, ..Member::clone(&Member::sample(id)) };
            member.resources.cpu = 1;
            MemberState::new(member.into(), 0, MemberStatus::Alive)
        };
        ids.map(state).collect()
    }

    pub fn jobs(demands: &[u64]) -> Vec<Request> {
        let job = |nth| JobId { driver: OwnerId::driver(NodeId::new(0, 0), nth) };
        let (claim, data) = Default::default();
        (0..).zip(demands).map(|(nth, &cpu)| Request { job: job(nth), claim, cpu, data }).collect()
    }

    fn shares(nodes: Vec<MemberState>, requests: Vec<Request>) -> Vec<Share> {
        let mut jobs = Vec::from_iter(requests.iter().map(|request| request.job));
        jobs.sort_unstable();
        jobs.into_iter().filter_map(|job| share_of(job, &ring(nodes.iter()), &requests)).collect()
    }

    fn sets(nodes: Vec<MemberState>, requests: Vec<Request>) -> Vec<Vec<NodeId>> {
        shares(nodes, requests).into_iter().map(|share| share.nodes).collect()
    }

    fn sizes(nodes: Vec<MemberState>, requests: Vec<Request>) -> Vec<usize> {
        sets(nodes, requests).iter().map(Vec::len).collect()
    }

    #[test]
    fn one_users_job_gets_as_many_nodes_as_another_users_ten() {
        let mut requests = jobs(&[2000; 11]);
        requests[0].claim.user = UserId::of("ann");
        assert_eq!(sizes(cluster(100, 1), requests)[..3], [50, 5, 5]);
    }

    #[test]
    fn a_stage_is_read_on_the_share_that_its_job_has_once_much_smaller_jobs_have_ended() {
        let mut requests = jobs(&[2000; 40]);
        for (nth, request) in requests.iter_mut().enumerate() {
            request.data.bytes_left = Some(STORE / 2 * [1000, 131, 8][usize::from(nth > 0) + usize::from(nth > 8)]);
        }
        let shares = shares(cluster(400, 1), requests);
        assert_eq!([0, 1, 39].map(|job| shares[job].when_read.len), [400, 44, 10]);
    }

    #[test]
    fn a_job_whose_readers_run_elsewhere_leaves_its_set_to_the_others() {
        let mut requests = jobs(&[2000; 3]);
        requests[0].data.works_elsewhere = true;
        assert_eq!(sizes(cluster(90, 1), requests), [30, 45, 45]);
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
        assert!(nodes.iter().all(|it| divided.iter().filter(|set| set.contains(&it.member.id)).count() == 1));
        assert_eq!(divided, sets(nodes.into_iter().rev().collect(), requests.into_iter().rev().collect()));
    }

    #[test]
    fn what_a_small_job_does_not_need_goes_to_the_large_ones() {
        assert_eq!(sizes(cluster(100, 1), jobs(&[10, 2000, 2000, 2000])), [10, 30, 30, 30]);
    }

    #[test]
    fn more_jobs_than_nodes_each_get_two_machines_and_load_the_nodes_evenly() {
        let divided = sets(cluster(8, 1), jobs(&[100; 40]));
        let load = |node: &MemberState| divided.iter().filter(|set| set.contains(&node.member.id)).count();
        assert!(cluster(8, 1).iter().all(|node| load(node) == 10));
        for set in sets(cluster(2, 4), jobs(&[100; 40])) {
            assert_eq!(set.iter().map(|node| node.machine()).collect::<Set<_>>().len(), 2);
        }
    }

    #[test]
    fn a_set_grows_when_its_stores_are_full_unless_all_stores_are() {
        let mut requests = jobs(&[2000; 10]);
        requests[0].data.stored_bytes = 30 * STORE;
        assert_eq!(sizes(cluster(100, 1), requests.clone())[..2], [30, 10]);
        requests.iter_mut().for_each(|request| request.data.stored_bytes = 30 * STORE);
        assert_eq!(sizes(cluster(100, 1), requests), [10; 10]);
    }
}
