//! Divides the nodes among the jobs. The division is a pure function of the list of nodes and the list of requests,
//! whatever their order, so all nodes that have the same lists compute the same division.
//!
//! Each job has a *home*, which is the stretch of the ring that takes its stages' stripes. Jobs that start together lay their
//! homes end to end. A home that is settled stays where it is, because moving data is dear, and later jobs take the stretches
//! that have least to do. Then each job takes its quota of nodes for its tasks, from its own home as far as it can. So a job
//! keeps its workers and its links while others come and go, and no other job's tasks hold up the nodes that it waits for.

use super::quotas::{FAR_LARGER, LEAST_NODES, Request, at_least_half_the_mean, nodes_wanted, quotas};
use crate::Map;
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::member::Member;
use crate::protocol::ring::{MOST_SINKS, Stretch};

/// A job leaves its place in the ring only for nodes that take this much less, in what one node's tasks make.
const WORTH_MOVING_FOR: f64 = 0.25;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Share {
    /// The job's nodes, in ascending order.
    pub nodes: Vec<NodeId>,
    pub home: Stretch,
    pub spared: Vec<NodeId>,
    /// The job asked for more than it is given, so its share depends on how many other jobs there are.
    pub is_capped: bool,
}

/// Returns nothing if the job competes with no other, in which case it may use every node.
pub(super) fn share_of(job: JobId, ring: &[&Member], requests: &[Request]) -> Option<Share> {
    // A job that only reads lends its nodes to the others, unless they include one that should let it go first.
    let largest = requests.iter().filter(|it| !it.data.is_reading).filter_map(|it| it.data.stage_bytes).max();
    let is_far_smaller =
        |it: &Request| it.data.stage_bytes.zip(largest).is_some_and(|(its, most)| its < most / FAR_LARGER);
    let goes_first = |it: &Request| !it.data.is_large() && is_far_smaller(it);
    let mut rivals =
        Vec::from_iter(requests.iter().filter(|it| it.job == job || !it.data.is_reading || goes_first(it)));
    rivals.sort_unstable_by_key(|request| request.job);
    let (own, quotas) = (rivals.iter().position(|request| request.job == job)?, quotas(ring, &rivals)?);
    let homes = choose_homes(ring, &rivals);
    let mut positions = deal_nodes(ring.len(), &rivals, &homes, &quotas).swap_remove(own);
    let widest = rivals
        .iter()
        .zip(&homes)
        .filter(|(it, home)| it.data.has_stage && home.len > MOST_SINKS && !is_far_smaller(it));
    let spared = Vec::from_iter(widest.map(|(it, _)| it.job.driver.home));
    positions.retain(|&position| !spared.contains(&ring[position].id));

    let (least, mut others) =
        (nodes_for_stored_bytes(rivals[own], ring, requests), whole_ring_from(homes[own], ring.len()));
    while (positions.len() < least || is_in_one_failure_domain(positions.iter().copied(), ring))
        && let Some(other) = others.find(|other| !positions.contains(other))
    {
        positions.push(other);
    }
    let mut home = homes[own];
    while is_in_one_failure_domain(home.positions(ring.len()), ring) {
        home.len += 1;
    }
    let mut nodes: Vec<NodeId> = positions.into_iter().map(|position| ring[position].id).collect();
    nodes.sort_unstable();
    Some(Share { nodes, home, spared, is_capped: nodes_wanted(ring, &rivals)[own] > quotas[own] })
}

/// Whether these nodes could not keep two replicas on two machines or in two zones, although the ring could.
fn is_in_one_failure_domain(positions: impl Iterator<Item = usize> + Clone, ring: &[&Member]) -> bool {
    let first = positions.clone().next().map(|position| ring[position].id);
    let domains: [fn(NodeId, NodeId) -> bool; 2] =
        [|one, other| one.machine() == other.machine(), NodeId::shares_zone_with];
    domains.into_iter().any(|are_together| {
        let is_with_first = |member: &&Member| first.is_some_and(|first| are_together(first, member.id));
        positions.clone().all(|position| is_with_first(&ring[position])) && !ring.iter().all(is_with_first)
    })
}

fn whole_ring_from(home: Stretch, ring_len: usize) -> impl Iterator<Item = usize> {
    Stretch { len: ring_len, ..home }.positions(ring_len)
}

/// A job's home is chosen as if the far smaller jobs had ended, since it will outlast them. Jobs with no stage come and go
/// within seconds, so they never move a stage's home, and only those that were there first make it narrower.
fn choose_homes(ring: &[&Member], rivals: &[&Request]) -> Vec<Stretch> {
    let mut layouts = Map::<(bool, usize), Vec<Stretch>>::default();
    let large_homes = homes_of_large_stages(ring.len(), rivals);
    let home = |own: &&Request| {
        if let Some(&home) = large_homes.get(&own.job) {
            return if super::is_trial_b() && own.data.sinks.is_none() {
                Stretch { len: ring.len(), ..home }
            } else {
                home
            };
        }
        let lasts = |it: &&Request| {
            it.data.stage_bytes.zip(own.data.stage_bytes).is_none_or(|(its, ours)| its >= ours / FAR_LARGER)
        };
        let is_laid = |it: &&Request| it.data.has_stage || !own.data.has_stage;
        let counts = |it: &&Request| lasts(it) && (is_laid(it) || it.arrived_at <= own.arrived_at);
        let lasting = Vec::from_iter(rivals.iter().copied().filter(counts));
        let laid = Vec::from_iter(lasting.iter().copied().filter(is_laid));
        let place_in = |jobs: &[&Request]| jobs.partition_point(|other| other.job < own.job);
        let layout = layouts.entry((own.data.has_stage, laid.len())).or_insert_with(|| homes_among(ring, &laid));
        let mut home = layout[place_in(&laid)];
        if own.data.sinks.is_none() {
            let narrower = (lasting.len() > laid.len()).then(|| quotas(ring, &lasting)).flatten();
            let len = narrower.map_or(home.len, |quotas| quotas[place_in(&lasting)]);
            home.len = len.max(nodes_for_stage_bytes(own, ring, rivals));
        }
        home
    };
    rivals.iter().map(home).collect()
}

/// Large stages divide the whole ring between them, by their bytes. One that is half made will soon be out of the way.
fn homes_of_large_stages(ring_len: usize, rivals: &[&Request]) -> Map<JobId, Stretch> {
    let (lasting, ending): (Vec<&Request>, Vec<&Request>) =
        rivals.iter().filter(|it| it.data.is_large()).partition(|it| it.data.large_made_eighths < Some(4));
    let parts = at_least_half_the_mean(lasting.iter().map(|it| it.data.stage_bytes.unwrap_or(0) as f64).collect());
    let (total, mut before) = (parts.iter().sum::<f64>(), 0.0);
    let end_of = |part: f64| (part / total * ring_len as f64).round() as usize;
    let width = |part: f64| {
        let start = end_of(before);
        before += part;
        (end_of(before) - start).max(LEAST_NODES)
    };
    let homes = lay_homes(ring_len, &lasting, &Vec::from_iter(parts.into_iter().map(width)));
    let kept = ending.iter().filter_map(|it| Some((it.job, it.data.sinks?)));
    lasting.iter().map(|it| it.job).zip(homes).chain(kept).collect()
}

fn homes_among(ring: &[&Member], jobs: &[&Request]) -> Vec<Stretch> {
    lay_homes(ring.len(), jobs, &quotas(ring, jobs).unwrap_or_else(|| vec![ring.len(); jobs.len()]))
}

/// Lays the shares end to end, and then moves those that are not settled out of the way of those that are.
fn lay_homes(ring_len: usize, jobs: &[&Request], quotas: &[usize]) -> Vec<Stretch> {
    let (total, mut end) = (ring_len.max(quotas.iter().sum()), 0);
    let home = |(job, &quota): (&&Request, &usize)| {
        let laid = Stretch { start: end * ring_len / total, len: quota };
        end += quota;
        job.data.sinks.unwrap_or(laid)
    };
    let (mut homes, mut loads) = (Vec::from_iter(jobs.iter().zip(quotas).map(home)), vec![0.0; ring_len]);
    let add = |loads: &mut [f64], home: Stretch, makers: f64| {
        home.positions(ring_len).for_each(|position| loads[position] += makers / home.len as f64)
    };
    homes.iter().zip(quotas).for_each(|(&home, &quota)| add(&mut loads, home, quota as f64));
    for (job, home) in homes.iter_mut().enumerate().filter(|(job, _)| jobs[*job].data.sinks.is_none()) {
        add(&mut loads, *home, -(quotas[job] as f64));
        *home = least_loaded(&loads, *home);
        add(&mut loads, *home, quotas[job] as f64);
    }
    homes
}

/// Returns the stretch of the same length that has the least load, unless that is hardly better.
fn least_loaded(loads: &[f64], stretch: Stretch) -> Stretch {
    let (mut excess, mut least, mut best) = (0.0, -WORTH_MOVING_FOR * stretch.len as f64, stretch);
    for left in whole_ring_from(stretch, loads.len()) {
        excess += loads[(left + stretch.len) % loads.len()] - loads[left];
        if excess < least {
            (least, best.start) = (excess, (left + 1) % loads.len());
        }
    }
    best
}

/// Returns the positions of the nodes on which each job runs its tasks. The jobs with the narrowest homes choose first, and
/// large stages last. Nodes are shared only if the quotas add up to more than the ring.
fn deal_nodes(ring_len: usize, jobs: &[&Request], homes: &[Stretch], quotas: &[usize]) -> Vec<Vec<usize>> {
    let (mut sets, mut users) = (vec![Vec::new(); homes.len()], vec![0; ring_len]);
    let mut deal = |job: usize, len: usize, up_to: usize, other_users: usize| {
        let mut candidates = Stretch { len, ..homes[job] }.positions(ring_len);
        while sets[job].len() < up_to
            && let Some(position) = candidates.find(|it| users[*it] <= other_users && !sets[job].contains(it))
        {
            users[position] += 1;
            sets[job].push(position);
        }
    };
    let mut order = Vec::from_iter(0..homes.len());
    order.sort_by_key(|&job| (jobs[job].data.is_large(), homes[job].len));
    order.iter().for_each(|&job| deal(job, homes[job].len, quotas[job], 0));
    for other_users in 0..=quotas.iter().sum::<usize>().div_ceil(ring_len) {
        order.iter().for_each(|&job| deal(job, ring_len, quotas[job], other_users));
    }
    // A job that could use no more nodes leaves some over in other homes.
    if jobs.iter().any(|job| job.data.most_nodes.is_some()) {
        let with_stages = order.iter().filter(|&&job| jobs[job].data.has_stage);
        with_stages.for_each(|&job| deal(job, homes[job].len, ring_len, 0));
    }
    sets
}

fn nodes_to_store(bytes: u64, ring: &[&Member]) -> usize {
    let mean_store = ring.iter().map(|member| member.store_bytes).sum::<u64>() / ring.len() as u64;
    (bytes.div_ceil(mean_store.max(1)) as usize).min(ring.len())
}

/// A job whose objects would overflow its set's stores gets more nodes, if the cluster's stores are mostly empty. A stage's
/// stripes do not depend on the set.
fn nodes_for_stored_bytes(own: &Request, ring: &[&Member], requests: &[Request]) -> usize {
    let all_stored = requests.iter().map(|request| request.data.stored_bytes).sum();
    let may_grow = own.data.stage_bytes.is_none() && 2 * nodes_to_store(all_stored, ring) <= ring.len();
    if may_grow { nodes_to_store(own.data.stored_bytes, ring) } else { 0 }
}

/// A stage that would overflow its home's stores gets more nodes, up to its part of the bytes of all stages.
fn nodes_for_stage_bytes(own: &Request, ring: &[&Member], rivals: &[&Request]) -> usize {
    let Some(bytes) = own.data.stage_bytes else { return 0 };
    let all: f64 = rivals.iter().filter_map(|request| request.data.stage_bytes).map(|bytes| bytes as f64).sum();
    nodes_to_store(bytes, ring).min((ring.len() as f64 * bytes as f64 / all) as usize)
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
        let (claim, data, arrived_at) = Default::default();
        (0..).zip(demands).map(|(nth, &cpu)| Request { job: job(nth), claim, cpu, data, arrived_at }).collect()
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
        assert_eq!(sizes(cluster(100, 1), requests.clone())[..3], [50, 5, 5]);
        assert_eq!(sizes(cluster(24, 1), requests)[..3], [20, 2, 2]);
    }

    #[test]
    fn jobs_get_no_sets_on_a_cluster_whose_nodes_are_too_few_for_their_priorities() {
        let mut requests = jobs(&[2000; 3]);
        requests[1].claim.user = UserId::of("bob");
        requests[2].claim.priority = "3".parse().unwrap();
        assert!(sizes(cluster(5, 1), requests.clone()).is_empty());
        assert_eq!(sizes(cluster(16, 1), requests), [2, 8, 6]);
    }

    #[test]
    fn a_stage_is_read_on_the_share_that_its_job_has_once_much_smaller_jobs_have_ended() {
        let mut requests = jobs(&[2000; 40]);
        for (nth, request) in requests.iter_mut().enumerate() {
            request.data.stage_bytes = Some(STORE / 2 * [1000, 131, 8][usize::from(nth > 0) + usize::from(nth > 8)]);
        }
        let shares = shares(cluster(400, 1), requests);
        assert_eq!([0, 1, 39].map(|job| shares[job].home.len), [400, 48, 13]);
    }

    #[test]
    fn a_far_larger_job_yields_to_its_own_users_jobs_but_does_not_starve() {
        let mut requests = jobs(&[2000; 4]);
        requests.iter_mut().zip([100, 100, 1, 1]).for_each(|(it, bytes)| it.data.stage_bytes = Some(bytes));
        requests[0].claim.user = UserId::of("ann");
        assert!(
            sizes(cluster(180, 1), requests).iter().zip([90, 10, 40, 40]).all(|(size, due)| size.abs_diff(due) <= 1)
        );
    }

    #[test]
    fn a_job_keeps_its_settled_home_and_a_newcomer_takes_the_nodes_that_have_least_to_do() {
        let (nodes, mut requests) = (cluster(90, 1), jobs(&[2000; 3]));
        requests[0].data.sinks = Some(Stretch { start: 60, len: 30 });
        requests[1].data.sinks = Some(Stretch { start: 0, len: 30 });
        let shares = shares(nodes.clone(), requests);
        assert_eq!([0, 1, 2].map(|job| shares[job].home.start), [60, 0, 30]);
        assert!(shares.iter().all(|it| it.home.of(&nodes).map(|state| state.member.id).eq(it.nodes.iter().copied())));
    }

    #[test]
    fn a_job_that_has_only_readers_left_leaves_its_set_to_others_that_are_not_far_larger() {
        let mut requests = jobs(&[2000; 3]);
        requests[0].data.is_reading = true;
        assert_eq!(sizes(cluster(90, 1), requests.clone()), [30, 45, 45]);
        requests.iter_mut().zip([1, 100, 100]).for_each(|(it, bytes)| it.data.stage_bytes = Some(bytes));
        assert_eq!(sizes(cluster(90, 1), requests), [30, 30, 30]);
    }

    #[test]
    fn jobs_with_no_stage_move_no_home_and_only_earlier_ones_narrow_it() {
        let mut requests = jobs(&[2000; 5]);
        [1, 4].into_iter().for_each(|job| requests[job].data.has_stage = true);
        let homes = |requests: &[Request]| [1, 4].map(|job| shares(cluster(100, 1), requests.to_vec())[job].home);
        assert_eq!(homes(&requests), [0, 50].map(|start| Stretch { start, len: 20 }));
        [0, 2, 3].into_iter().for_each(|job| requests[job].arrived_at.0 += 1);
        assert_eq!(homes(&requests), [0, 50].map(|start| Stretch { start, len: 50 }));
    }

    #[test]
    fn a_job_that_can_use_few_nodes_leaves_the_rest_to_others() {
        let mut requests = jobs(&[2000; 3]);
        requests.iter_mut().for_each(|request| request.data.has_stage = true);
        requests[2].job.driver.home = NodeId::new(399, 0);
        for (job, len) in [(0, 20), (1, 24)] {
            (requests[job].data.most_nodes, requests[job].data.sinks) = (Some(len), Some(Stretch { start: 0, len }));
        }
        let sets = sets(cluster(400, 1), requests);
        assert_eq!([0, 1].map(|job| sets[job].len()), [20, 24]);
        assert!(sets[2].len() >= 399 - 44 && sets[2].iter().all(|it| !sets[0].contains(it) && !sets[1].contains(it)));
    }

    /// One stage of 1 TB and eight of 131 GB, and so many of 8 GB.
    fn heavy_night(small: usize) -> Vec<Request> {
        let mut requests = jobs(&vec![2000; 9 + small]);
        for (nth, Request { job, data, .. }) in requests.iter_mut().enumerate() {
            let bytes = [1024, 131, 8][usize::from(nth > 0) + usize::from(nth > 8)] * 1_000_000_000;
            (data.has_stage, data.stage_bytes, data.large_made_eighths) = (true, Some(bytes), (nth < 9).then_some(0));
            job.driver.home = NodeId::new(nth as u32, 0);
        }
        requests
    }

    #[test]
    fn large_stages_divide_the_ring_by_their_bytes_whatever_the_small_ones_do() {
        let homes = |small| Vec::from_iter(shares(cluster(400, 1), heavy_night(small))[..9].iter().map(|it| it.home));
        assert_eq!([0, 1].map(|job| homes(31)[job].len), [198, 25]);
        assert_eq!(Set::from_iter(homes(31).iter().flat_map(|home| home.positions(400))).len(), 400);
        assert!([0, 1, 9].into_iter().all(|small| homes(small) == homes(31)));
    }

    #[test]
    fn large_stages_yield_to_small_ones_and_then_make_results_by_what_each_has_left() {
        let with_small = sizes(cluster(400, 1), heavy_night(31));
        assert!(with_small[..9].iter().sum::<usize>() < 30 && with_small[9..].iter().all(|&size| size >= 11));
        let mut requests = heavy_night(0);
        assert!(sizes(cluster(400, 1), requests.clone())[0].abs_diff(198) <= 2);
        requests[1..].iter_mut().for_each(|it| it.data.large_made_eighths = Some(3));
        assert!(sizes(cluster(400, 1), requests)[0] > 220);
    }

    #[test]
    fn no_job_uses_the_node_of_a_driver_that_feeds_the_whole_cluster() {
        let mut requests = jobs(&[2000; 9]);
        for (nth, request) in (0..).zip(&mut requests) {
            request.job.driver.home = NodeId::new(nth, 0);
            (request.data.has_stage, request.data.stage_bytes) = (true, Some(if nth == 3 { 100 } else { 1 }));
        }
        let is_spared = |it: &Share| it.spared == [NodeId::new(3, 0)] && !it.nodes.contains(&it.spared[0]);
        assert!(shares(cluster(400, 1), requests).iter().all(is_spared));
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
