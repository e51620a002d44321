//! Divides the nodes among the jobs. The division is a pure function of the list of nodes and the list of requests,
//! whatever their order, so all nodes that have the same lists compute the same division.
//!
//! Each job takes its quota of nodes for its tasks, from its own home (`homes`) as far as it can. So a job keeps its workers
//! and its links while others come and go, and no other job's tasks hold up the nodes that it waits for.

use super::homes::{Home, choose_homes, nodes_to_store};
use super::quotas::{FAR_LARGER, LEAST_NODES, Request, YIELDS_BY, nodes_wanted, quotas};
use crate::Set;
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::member::Member;
use crate::protocol::ring::{MOST_SINKS, widen};

const YIELDING_MAKERS_ONE_IN: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Share {
    /// The job's nodes, in ascending order.
    pub nodes: Vec<NodeId>,
    pub home: Vec<NodeId>,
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
    rivals.sort_unstable_by_key(|request| request.place_in_line());
    let (own, quotas) = (rivals.iter().position(|request| request.job == job)?, quotas(ring, &rivals)?);
    let homes = choose_homes(ring, &rivals);
    let mut positions = deal_nodes(ring.len(), &rivals, &homes, &quotas).swap_remove(own);
    let widest = rivals
        .iter()
        .zip(&homes)
        .filter(|(it, home)| it.data.has_stage && home.len() > MOST_SINKS && !is_far_smaller(it));
    let spared = Vec::from_iter(widest.map(|(it, _)| it.job.driver.home));
    positions.retain(|&position| !spared.contains(&ring[position].id));

    let least = nodes_for_stored_bytes(rivals[own], ring, requests);
    let mut others = widen(homes[own].clone(), ring.len(), ring.len()).into_iter();
    while (positions.len() < least || is_in_one_failure_domain(positions.iter().copied(), ring))
        && let Some(other) = others.find(|other| !positions.contains(other))
    {
        positions.push(other);
    }
    let mut home = homes[own].clone();
    while is_in_one_failure_domain(home.iter().copied(), ring) {
        home = widen(home.clone(), home.len() + 1, ring.len());
    }
    let [mut nodes, home] =
        [positions, home].map(|it| Vec::from_iter(it.into_iter().map(|position| ring[position].id)));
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

/// Returns the positions of the nodes on which each job runs its tasks. The jobs with the narrowest homes choose first, and
/// large stages last. On a large cluster those keep to their homes, since each further maker is a peer of every sink.
/// Nodes are shared only if the quotas add up to more than the ring, or such a stage would get under a quarter of its own.
fn deal_nodes(ring_len: usize, jobs: &[&Request], homes: &[Home], quotas: &[usize]) -> Vec<Vec<usize>> {
    let (mut sets, mut users) = (vec![Vec::new(); homes.len()], vec![0; ring_len]);
    let mut deal = |job: usize, from: &[usize], up_to: usize, other_users: usize| {
        let mut candidates = from.iter().copied();
        while sets[job].len() < up_to
            && let Some(position) = candidates.find(|it| users[*it] <= other_users && !sets[job].contains(it))
        {
            users[position] += 1;
            sets[job].push(position);
        }
    };
    let keeps_to_home = |job: usize| jobs[job].data.is_large() && ring_len > MOST_SINKS;
    let most = Vec::from_iter((0..jobs.len()).map(|job| most_makers(job, jobs, homes, ring_len)));
    let mut order = Vec::from_iter(0..homes.len());
    order.sort_by_key(|&job| (jobs[job].data.is_large(), homes[job].len()));
    order.iter().for_each(|&job| deal(job, &homes[job], quotas[job].min(most[job]), 0));
    let reach = |job: usize| if keeps_to_home(job) { homes[job].len() } else { ring_len };
    let within_reach = Vec::from_iter((0..jobs.len()).map(|job| widen(homes[job].clone(), reach(job), ring_len)));
    let least = |job: usize| most[job].min(if keeps_to_home(job) { quotas[job].div_ceil(4) } else { quotas[job] });
    for other_users in 0..=quotas.iter().sum::<usize>().div_ceil(ring_len) {
        order.iter().for_each(|&job| deal(job, &within_reach[job], least(job), other_users));
    }
    // A job that can use no more nodes leaves some over in other homes.
    if (0..jobs.len()).any(|job| jobs[job].data.most_nodes.is_some() || keeps_to_home(job)) {
        let with_stages = order.iter().filter(|&&job| jobs[job].data.has_stage);
        with_stages.for_each(|&job| deal(job, &homes[job], most[job], 0));
    }
    sets
}

/// Every maker of a large stage slows all of its sinks. So until it has settled, it leaves idle nodes idle while its user's
/// far smaller stages are at work on much of its home.
fn most_makers(job: usize, jobs: &[&Request], homes: &[Home], ring_len: usize) -> usize {
    let (own, home) = (jobs[job], &homes[job]);
    if !own.data.is_large() || own.data.is_settled {
        return ring_len;
    }
    let goes_first = |it: &Request| {
        let is_far_smaller = it.data.stage_bytes < own.data.stage_bytes.map(|bytes| bytes / FAR_LARGER);
        let is_as_urgent = it.claim.priority.hundredths() >= own.claim.priority.hundredths();
        it.data.stage_bytes.is_some()
            && !it.data.is_large()
            && is_far_smaller
            && it.claim.user == own.claim.user
            && is_as_urgent
    };
    let at_work = Set::from_iter(jobs.iter().zip(homes).filter(|(it, _)| goes_first(it)).flat_map(|(_, its)| its));
    let shared = home.iter().filter(|position| at_work.contains(position)).count();
    let weights: usize = jobs.iter().map(|it| if goes_first(it) { YIELDS_BY as usize } else { 1 }).sum();
    let while_yielding = home.len().div_ceil(YIELDING_MAKERS_ONE_IN).max(ring_len / weights).max(LEAST_NODES);
    if 4 * shared > home.len() { while_yielding } else { ring_len }
}

/// A job whose objects would overflow its set's stores gets more nodes, if the cluster's stores are mostly empty. A stage's
/// stripes do not depend on the set.
fn nodes_for_stored_bytes(own: &Request, ring: &[&Member], requests: &[Request]) -> usize {
    let all_stored = requests.iter().map(|request| request.data.stored_bytes).sum();
    let may_grow = own.data.stage_bytes.is_none() && 2 * nodes_to_store(all_stored, ring) <= ring.len();
    if may_grow { nodes_to_store(own.data.stored_bytes, ring) } else { 0 }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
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
        let (claim, arrived_at) = Default::default();
        let request = |(nth, &cpu)| Request { job: job(nth), claim, cpu, data: Default::default(), arrived_at };
        (0..).zip(demands).map(request).collect()
    }

    fn ids(machines: std::ops::Range<u32>) -> Vec<NodeId> {
        machines.map(|machine| NodeId::new(machine, 0)).collect()
    }

    fn sorted(nodes: &[NodeId]) -> Vec<NodeId> {
        Vec::from_iter(std::collections::BTreeSet::from_iter(nodes.iter().copied()))
    }

    fn settle(request: &mut Request, sinks: Vec<NodeId>) {
        (request.data.sinks, request.data.is_settled) = (sinks.into(), true);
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
        assert_eq!([0, 1, 39].map(|job| shares[job].home.len()), [400, 48, 13]);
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
        settle(&mut requests[0], ids(60..90));
        settle(&mut requests[1], ids(0..30));
        let shares = shares(nodes, requests);
        assert_eq!([0, 1, 2].map(|job| sorted(&shares[job].home)), [60..90, 0..30, 30..60].map(ids));
        assert!(shares.iter().all(|it| sorted(&it.home) == it.nodes));
    }

    #[test]
    fn jobs_that_have_only_begun_keep_their_own_nodes_but_for_those_that_a_newcomer_needs() {
        let (nodes, mut requests) = (cluster(12, 10), jobs(&[2000; 11]));
        requests.iter_mut().for_each(|request| request.data.has_stage = true);
        let newcomer = requests.remove(4);
        let before = shares(nodes.clone(), requests.clone());
        requests.iter_mut().zip(&before).for_each(|(it, share)| it.data.sinks = share.home.clone().into());
        requests.push(newcomer);
        let mut after = shares(nodes, requests);
        assert_eq!(Set::from_iter(after.iter().flat_map(|it| &it.home)).len(), 120);
        assert!(Set::from_iter(after.remove(4).home.iter().map(|node| node.machine())).len() > 4);
        assert!(before.iter().zip(after).all(|(old, new)| old.home.starts_with(&new.home) && new.home.len() >= 10));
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
        let homes =
            |requests: &[Request]| [1, 4].map(|job| shares(cluster(100, 1), requests.to_vec())[job].home.clone());
        let narrow = homes(&requests);
        [0, 2, 3].into_iter().for_each(|job| requests[job].arrived_at.0 += 1);
        assert_eq!(homes(&requests).map(|home| sorted(&home)), [0..50, 50..100].map(ids));
        assert_eq!(narrow, homes(&requests).map(|wide| wide[..20].to_vec()));
    }

    #[test]
    fn a_job_that_can_use_few_nodes_leaves_the_rest_to_others() {
        let mut requests = jobs(&[2000; 3]);
        requests.iter_mut().for_each(|request| request.data.has_stage = true);
        requests[2].job.driver.home = NodeId::new(399, 0);
        for (job, len) in [(0, 20), (1, 24)] {
            requests[job].data.most_nodes = Some(len as usize);
            settle(&mut requests[job], ids(0..len));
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
        let homes =
            |small| Vec::from_iter(shares(cluster(400, 1), heavy_night(small))[..9].iter().map(|it| it.home.clone()));
        assert_eq!([0, 1].map(|job| homes(31)[job].len()), [223, 22]);
        assert_eq!(Set::from_iter(homes(31).into_iter().flatten()).len(), 400);
        assert!([0, 1, 9].into_iter().all(|small| homes(small) == homes(31)));
    }

    #[test]
    fn the_first_large_stage_to_show_its_size_does_not_take_the_whole_ring() {
        let mut requests = heavy_night(31);
        for Request { data, .. } in &mut requests[1..] {
            (data.stage_bytes, data.large_made_eighths) = (None, None);
        }
        assert_eq!(shares(cluster(400, 1), requests)[0].home.len(), 10);
    }

    #[test]
    fn large_stages_yield_to_small_ones_and_then_make_results_in_their_own_homes() {
        let is_at_home = |it: &Share| it.nodes.iter().all(|node| it.home.contains(node));
        let (with_small, alone) = (shares(cluster(400, 1), heavy_night(31)), shares(cluster(400, 1), heavy_night(0)));
        assert!(with_small[..9].iter().all(|it| is_at_home(it) && it.nodes.len() <= 4));
        assert!(with_small[9..].iter().all(|it| it.nodes.len() >= 11));
        assert_eq!(with_small.iter().map(|it| it.nodes.len()).sum::<usize>(), 399);
        assert!(alone.iter().all(|it| is_at_home(it) && it.nodes.len() + 1 >= it.home.len()));
    }

    #[test]
    fn a_large_stage_that_has_only_begun_leaves_nodes_idle_while_its_users_small_stages_use_its_sinks() {
        let mut requests = heavy_night(8);
        for (nth, request) in (0..).zip(&mut requests[9..]) {
            settle(request, ids(12 * nth..12 * (nth + 1)));
            request.data.most_nodes = Some(12);
        }
        assert!(sizes(cluster(400, 1), requests.clone())[0] <= 28);
        requests[0].claim.user = UserId::of("ann");
        assert!(sizes(cluster(400, 1), requests)[0] > 100);
    }

    #[test]
    fn on_a_small_cluster_large_stages_get_makers_by_what_each_has_left() {
        let mut requests = heavy_night(0).split_off(7);
        assert_eq!(sizes(cluster(100, 1), requests.clone()), [50, 50]);
        requests[1].data.large_made_eighths = Some(3);
        assert!(sizes(cluster(100, 1), requests)[0].abs_diff(59) <= 1);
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
