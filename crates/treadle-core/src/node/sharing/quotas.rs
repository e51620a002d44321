//! How many nodes each job gets.
//!
//! Quotas are max-min fair: no job is given more than it asks for, and the rest is divided by the jobs' weights. A job that is
//! far larger than most of its user's jobs lets those go first, since they gain much and it loses little. It keeps a part of
//! its weight, so it cannot starve. journal/sharing-by-size.md compares this with least remaining work first.

use crate::Map;
use crate::protocol::ids::JobId;
use crate::protocol::member::Member;
use crate::protocol::message::DataDemand;
use crate::protocol::replica_locations::ONE_ROW_UP_TO;
use crate::protocol::share::{self, Claim, UserId};
use crate::protocol::time::Time;

/// A job needs two nodes, on two machines if there are two, to keep its replicas within its set.
pub(super) const LEAST_NODES: usize = 2;
/// A quota does justice to a job's priority if it is off by no more than its exact share divided by this.
const MOST_ERROR: u64 = 8;
/// One stage is far larger than another if it has this many times the bytes.
pub(super) const FAR_LARGER: u64 = 5;
/// A far larger job's weight is divided by this.
pub(super) const YIELDS_BY: u64 = 4;

/// What all of one job's owners ask for together.
#[derive(Clone, Debug)]
pub(super) struct Request {
    pub job: JobId,
    pub claim: Claim,
    pub cpu: u64,
    pub data: DataDemand,
    /// When this node heard of the job's demand. Nodes differ in this, so it must not decide where a home begins.
    pub arrived_at: Time,
}

impl Request {
    /// Shares are laid round the ring in this order.
    pub fn place_in_line(&self) -> (bool, JobId) {
        (!self.data.is_large(), self.job)
    }

    /// What a large stage costs. A wider home pays more for each byte, since its nodes have more peers.
    pub fn cost(&self) -> f64 {
        let bytes = self.data.stage_bytes.unwrap_or(0) as f64;
        bytes * bytes.sqrt().sqrt().sqrt()
    }
}

fn all_cpu(ring: &[&Member]) -> u64 {
    ring.iter().map(|member| member.resources.cpu).sum()
}

pub(super) fn nodes_wanted(ring: &[&Member], requests: &[&Request]) -> Vec<usize> {
    let all_cpu = all_cpu(ring);
    let by_cpu = |it: &Request| (it.cpu.min(all_cpu) * ring.len() as u64).div_ceil(all_cpu);
    requests.iter().map(|it| it.data.most_nodes.unwrap_or(usize::MAX).min(by_cpu(it) as usize)).collect()
}

/// Returns nothing if the jobs do not compete, or if whole nodes are too coarse for their priorities. Each node then divides itself.
pub(super) fn quotas(ring: &[&Member], requests: &[&Request]) -> Option<Vec<usize>> {
    if requests.len() < 2 || ring.len() <= LEAST_NODES || requests.iter().map(|it| it.cpu).sum::<u64>() <= all_cpu(ring)
    {
        return None;
    }
    let mut quotas = nodes_wanted(ring, requests);
    let (mut capped, mut left): (Vec<usize>, _) = ((0..requests.len()).collect(), ring.len() as u64);
    loop {
        let weights = weights(&Vec::from_iter(capped.iter().map(|&job| requests[job])));
        let total: u64 = weights.iter().sum();
        let jobs = capped.iter().copied().zip(weights);
        let (content, rest): (Vec<_>, Vec<_>) = jobs.partition(|&(job, it)| quotas[job] as u64 * total <= left * it);
        if content.is_empty() {
            // Rounding the ends of the shares, and not their sizes, leaves no node over.
            let mut before = 0;
            for &(job, weight) in &rest {
                quotas[job] = (left * (before + weight) / total - left * before / total) as usize;
                before += weight;
            }
            quotas.iter_mut().for_each(|quota| *quota = LEAST_NODES.max(*quota));
            let do_sets_overlap = quotas.iter().sum::<usize>() > ring.len();
            let is_far_off = |&(job, weight): &(usize, u64)| {
                (quotas[job] as u64 * total).abs_diff(left * weight) > left * weight / MOST_ERROR
            };
            if ring.len() <= ONE_ROW_UP_TO
                && (do_sets_overlap || rest.iter().any(is_far_off))
                && do_priorities_differ(requests, &capped)
            {
                return None;
            }
            if do_sets_overlap {
                level_users(ring, requests, &capped, &mut quotas);
            }
            return Some(quotas);
        }
        left -= content.iter().map(|&(job, _)| quotas[job] as u64).sum::<u64>();
        capped = rest.into_iter().map(|(job, _)| job).collect();
    }
}

fn do_priorities_differ(requests: &[&Request], jobs: &[usize]) -> bool {
    let mut of_users = Map::default();
    jobs.iter().map(|&job| requests[job].claim).any(|it| *of_users.entry(it.user).or_insert(it.priority) != it.priority)
}

/// A user with many jobs gains from the least size of a set. The other users get as many nodes, and each node then shares
/// itself between its users.
fn level_users(ring: &[&Member], requests: &[&Request], capped: &[usize], quotas: &mut [usize]) {
    let (mut totals, wanted) = (Map::<UserId, usize>::default(), nodes_wanted(ring, requests));
    capped.iter().for_each(|&job| *totals.entry(requests[job].claim.user).or_default() += quotas[job]);
    let most = totals.values().copied().max().unwrap_or(0);
    for &job in capped {
        quotas[job] = quotas[job].max((quotas[job] * most / totals[&requests[job].claim.user]).min(wanted[job]));
    }
}

/// What a job yields goes to its own user's other jobs.
fn weights(requests: &[&Request]) -> Vec<u64> {
    let mut weights = share::weights(&Vec::from_iter(requests.iter().map(|request| request.claim)));
    let mut with_stages = Map::<UserId, Vec<(u64, usize)>>::default();
    for (job, request) in requests.iter().enumerate() {
        with_stages.entry(request.claim.user).or_default().extend(request.data.stage_bytes.map(|bytes| (bytes, job)));
    }
    for jobs in with_stages.values_mut().filter(|jobs| jobs.len() > 1) {
        jobs.sort_unstable();
        let large_from = jobs[(jobs.len() - 1) / 2].0.saturating_mul(FAR_LARGER);
        let (others, large) = jobs.split_at(jobs.partition_point(|&(bytes, _)| bytes <= large_from));
        let sum = |jobs: &[(u64, usize)]| jobs.iter().map(|&(_, job)| weights[job]).sum::<u64>();
        let (before, after) = (sum(jobs), sum(others) * YIELDS_BY + sum(large));
        others.iter().for_each(|&(_, job)| weights[job] *= YIELDS_BY);
        jobs.iter().for_each(|&(_, job)| weights[job] = (weights[job] * before / after).max(1));
        if requests[jobs[(jobs.len() - 1) / 2].1].data.is_large() {
            end_together(requests, jobs.iter().map(|&(_, job)| job), &mut weights);
        }
    }
    weights
}

/// Divides what the large stages among these jobs weigh together by what each has left to do, which includes its readers.
fn end_together(requests: &[&Request], jobs: impl Iterator<Item = usize>, weights: &mut [u64]) {
    let work =
        |job: usize| Some((job, requests[job].cost() * f64::from(10 - requests[job].data.large_made_eighths?.min(8))));
    let (jobs, works): (Vec<usize>, Vec<f64>) = jobs.filter_map(work).unzip();
    let priority = |job: usize| requests[job].claim.priority.hundredths() as f64;
    let parts = Vec::from_iter(jobs.iter().zip(at_least_half_the_mean(works)).map(|(&job, it)| it * priority(job)));
    let for_each_part = jobs.iter().map(|&job| weights[job]).sum::<u64>() as f64 / parts.iter().sum::<f64>();
    jobs.iter().zip(parts).for_each(|(&job, part)| weights[job] = ((part * for_each_part) as u64).max(1));
}

/// This bounds how long a large stage is made to wait for a far larger one.
pub(super) fn at_least_half_the_mean(sizes: Vec<f64>) -> Vec<f64> {
    let least = (sizes.iter().sum::<f64>() / sizes.len() as f64 / 2.0).max(1.0);
    sizes.into_iter().map(|size| size.max(least)).collect()
}
