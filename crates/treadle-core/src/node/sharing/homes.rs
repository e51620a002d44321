//! Chooses each job's *home*: the nodes that take its stage's stripes. See journal/sharing-by-size.md.
//!
//! Moving data is dear, so a job keeps the nodes that it has. While its stage is early it gives some up to jobs that arrive, or
//! takes more. After that its home is *settled*, and later jobs take the nodes that have least to do.
//!
//! Large stages divide the whole ring between them, and so do the other jobs, which go first.

use super::quotas::{FAR_LARGER, LEAST_NODES, Request, at_least_half_the_mean, quotas};
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::member::Member;
use crate::protocol::ring::widen;
use crate::{Map, Set};

/// A job leaves a node only for one that takes this much less, in what one node's tasks make.
const WORTH_MOVING_FOR: f64 = 0.25;

/// Positions in the ring. The last are the first to be given up.
pub(super) type Home = Vec<usize>;

struct Layout<'r> {
    ring: &'r [&'r Member],
    positions: Map<NodeId, usize>,
}

/// A job's home is chosen as if the far smaller jobs had ended, since it will outlast them. Jobs with no stage come and go
/// within seconds, so they never move a stage's home, and only those that were there first make it narrower.
pub(super) fn choose_homes(ring: &[&Member], rivals: &[&Request]) -> Vec<Home> {
    let layout = Layout { ring, positions: ring.iter().enumerate().map(|(nth, member)| (member.id, nth)).collect() };
    let (large_homes, mut layouts) = (layout.of_large_stages(rivals), Map::<(bool, usize), Vec<Home>>::default());
    let home = |own: &&Request| {
        if let Some(home) = large_homes.get(&own.job) {
            return narrowed_for_unknown_stages(home.clone(), own, ring.len(), rivals);
        }
        let lasts = |it: &&Request| {
            it.data.stage_bytes.zip(own.data.stage_bytes).is_none_or(|(its, ours)| its >= ours / FAR_LARGER)
        };
        let is_laid = |it: &&Request| it.data.has_stage || !own.data.has_stage;
        let counts = |it: &&Request| lasts(it) && (is_laid(it) || it.arrived_at <= own.arrived_at);
        let lasting = Vec::from_iter(rivals.iter().copied().filter(counts));
        let laid = Vec::from_iter(lasting.iter().copied().filter(is_laid));
        let place_in = |jobs: &[&Request]| jobs.partition_point(|other| other.place_in_line() < own.place_in_line());
        let homes =
            layouts.entry((own.data.has_stage, laid.len())).or_insert_with(|| layout.by_quotas(&laid, &large_homes));
        let home = homes[place_in(&laid)].clone();
        if own.data.is_settled {
            return home;
        }
        let narrower = (lasting.len() > laid.len()).then(|| quotas(ring, &lasting)).flatten();
        let len = narrower.map_or(home.len(), |quotas| quotas[place_in(&lasting)]);
        widen(home, len.max(nodes_for_stage_bytes(own, ring, rivals)), ring.len())
    };
    rivals.iter().map(home).collect()
}

impl Layout<'_> {
    /// The widths are in proportion to the stages' costs. A stage that is half made will soon be out of the way.
    fn of_large_stages(&self, rivals: &[&Request]) -> Map<JobId, Home> {
        let is_ending = |it: &&Request| it.data.large_made_eighths >= Some(4) && it.data.is_settled;
        let (ending, lasting): (Vec<&Request>, Vec<_>) =
            rivals.iter().copied().filter(|it| it.data.is_large()).partition(is_ending);
        let parts = at_least_half_the_mean(lasting.iter().map(|it| it.cost()).collect());
        let (total, mut before) = (parts.iter().sum::<f64>(), 0.0);
        let end_of = |part: f64| (part / total * self.ring.len() as f64).round() as usize;
        let width = |part: f64| {
            let start = end_of(before);
            before += part;
            (end_of(before) - start).max(LEAST_NODES)
        };
        let homes = self.deal(&lasting, &Vec::from_iter(parts.into_iter().map(width)), &[]);
        let kept = ending.iter().flat_map(|&it| self.deal(&[it], &[1], &[]).pop().map(|home| (it.job, home)));
        lasting.iter().map(|it| it.job).zip(homes).chain(kept).collect()
    }

    /// The large stages among these jobs come first. Each is left a few nodes of its own home for its tasks.
    fn by_quotas(&self, jobs: &[&Request], large_homes: &Map<JobId, Home>) -> Vec<Home> {
        let quotas = quotas(self.ring, jobs).unwrap_or_else(|| vec![self.ring.len(); jobs.len()]);
        let large = jobs.partition_point(|it| it.data.is_large());
        let taken = jobs[..large].iter().zip(&quotas).flat_map(|(it, &quota)| large_homes[&it.job].iter().take(quota));
        let mut homes = vec![Home::new(); large];
        homes.extend(self.deal(&jobs[large..], &quotas[large..], &Vec::from_iter(taken.copied())));
        homes
    }

    /// Jobs that have no home yet lay theirs end to end, around the positions that are taken.
    fn deal(&self, jobs: &[&Request], quotas: &[usize], taken: &[usize]) -> Vec<Home> {
        let ring_len = self.ring.len();
        let (total, mut end) = (ring_len.max(quotas.iter().sum()), 0);
        let mut loads = vec![0.0; ring_len];
        taken.iter().for_each(|&position| loads[position] += 1.0);
        let len_of = |job: usize| if jobs[job].data.is_settled { jobs[job].data.sinks.len() } else { quotas[job] };
        let add = |loads: &mut [f64], job: usize, home: &Home, sign: f64| {
            home.iter().for_each(|&position| loads[position] += sign * quotas[job] as f64 / len_of(job) as f64)
        };
        let present = |job: usize| {
            Vec::from_iter(
                jobs[job].data.sinks.iter().filter_map(|it| self.positions.get(it)).copied().take(len_of(job)),
            )
        };
        let mut homes = Vec::from_iter((0..jobs.len()).map(present));
        homes.iter().enumerate().for_each(|(job, home)| add(&mut loads, job, home, 1.0));
        for (job, home) in homes.iter_mut().enumerate() {
            let (start, len) = (end * ring_len / total, len_of(job).clamp(1, ring_len));
            end += quotas[job];
            add(&mut loads, job, home, -1.0);
            let kept = Set::from_iter(home.iter().copied());
            // If every job gave up the end of its stretch, the nodes that a newcomer gets might all be on one machine.
            let turn = job * (job + 1) / 2;
            let laid = (0..ring_len).map(|nth| (start + if nth < len { (nth + turn) % len } else { nth }) % ring_len);
            let loyalty = if jobs[job].data.is_settled { f64::MAX } else { WORTH_MOVING_FOR };
            let cost = |position: &usize| loads[*position] - if kept.contains(position) { loyalty } else { 0.0 };
            home.extend(laid.filter(|position| !kept.contains(position)));
            home.sort_by(|one, other| cost(one).total_cmp(&cost(other)));
            home.truncate(len);
            add(&mut loads, job, home, 1.0);
        }
        homes
    }
}

/// The first large stage to show its size must not link its makers to every node. So a home grows only as far as it would if the
/// stages that have yet to show theirs were as large.
fn narrowed_for_unknown_stages(mut home: Home, own: &Request, ring_len: usize, rivals: &[&Request]) -> Home {
    let unknown = rivals.iter().filter(|it| it.data.has_stage && it.data.stage_bytes.is_none()).count();
    let len = ring_len * home.len() / (ring_len + unknown * home.len());
    home.truncate(len.max(own.data.sinks.len()).max(LEAST_NODES));
    home
}

pub(super) fn nodes_to_store(bytes: u64, ring: &[&Member]) -> usize {
    let mean_store = ring.iter().map(|member| member.store_bytes).sum::<u64>() / ring.len() as u64;
    (bytes.div_ceil(mean_store.max(1)) as usize).min(ring.len())
}

/// A stage that would overflow its home's stores gets more nodes, up to its part of the bytes of all stages.
fn nodes_for_stage_bytes(own: &Request, ring: &[&Member], rivals: &[&Request]) -> usize {
    let Some(bytes) = own.data.stage_bytes else { return 0 };
    let all: f64 = rivals.iter().filter_map(|request| request.data.stage_bytes).map(|bytes| bytes as f64).sum();
    nodes_to_store(bytes, ring).min((ring.len() as f64 * bytes as f64 / all) as usize)
}
