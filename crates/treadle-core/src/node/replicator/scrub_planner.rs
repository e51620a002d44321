//! Decides which of this node's replicas are read back and checked against their checksums, and when.
//!
//! A replica can be damaged in memory or on disk without anybody reading it. Scrubbing finds that damage while
//! another node still has a good replica to repair it from. The planner guarantees that:
//!
//! - Each request from another holder is answered, and only after every replica in it has been verified, has been
//!   freed or has failed.
//! - In the background, every replica that is older than [`SCRUB_FROM_AGE`] is verified about once in [`SCRUB_EVERY`],
//!   at an average of no more than [`BACKGROUND_BYTES_PER_SECOND`]. A job whose objects are freed sooner pays nothing.
//!   However slow its reads are, the background pass spends no more than a tenth of the time on them.
//! - The requests that joining nodes cause share one pass over the whole store, since together they cover it. A pass leaves out
//!   what has been stored or verified since they joined, so nodes that join together have each replica read about once. A request waits
//!   for at most the pass that is under way, and the next.
//! - While the cluster is busy, that pass too spends only a tenth of the time reading, after its first [`UNPACED_BYTES`]. Machines
//!   join one after another, so a pass that closely follows another has only what that one left of those bytes.
//! - A *sweep*, which follows any damage on the disk, is not paced, and gives way only to the requests of holders.
//! - One batch of replicas is read at a time.
//!
//! The planner leaves it to the `scrubber` to list the replicas and to read them.

use std::collections::VecDeque;
use std::time::Duration;

use crate::BUDGET;
use crate::node::event::FileId;
use crate::node::store::{StripeId, StripeMap, StripeSet};
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{RENEW_UNPACED_BYTES_AFTER, SCRUB_EVERY, SCRUB_FROM_AGE};

const BACKGROUND_BYTES_PER_SECOND: u64 = 8 << 20;
/// After a background batch, the pass rests this many times as long as the batch took.
const REST_FACTOR: u32 = 9;
const UNPACED_BYTES: u64 = 128 << 20;
/// A batch ends with the replica that takes it past this size, unless it is of one run.
const BATCH_BYTES: u64 = 4 << 20;
/// A smaller replica is charged this much, which bounds the number of replicas in a batch.
const LEAST_CHARGE_BYTES: u64 = 8 << 10;

#[derive(Debug, Default)]
pub(super) struct ScrubPlanner {
    /// The requests of draining holders, oldest first. They all go before the shared pass, and that before the background one.
    requests: VecDeque<Request>,
    shared: SharedPass,
    pub is_busy: bool,
    /// The replicas that the sweep has yet to verify.
    sweep: StripeSet,
    /// The replicas that the background pass has yet to verify.
    background: StripeSet,
    next_pass_at: Time,
    /// The background pass starts no batch before this time, which keeps it to its rate.
    next_background_batch_at: Time,
    running: Option<(Batch, Time)>,
    /// When the read began that last found each replica intact. Freed replicas are removed when the next background pass begins.
    verified_at: StripeMap<Time>,
}

#[derive(Debug)]
struct Request {
    holder: NodeId,
    unverified: StripeSet,
    /// False once one of the replicas could not be read.
    is_complete: bool,
}

/// The requests of all the other holders, which are answered together.
#[derive(Debug, Default)]
struct SharedPass {
    holders: Vec<NodeId>,
    /// When the pass has ended, every replica that was here at this time has been read since.
    covers: Option<Time>,
    /// The requests that the pass does not cover, each with the time since which it wants the replicas to have been read.
    later: Vec<(NodeId, Time)>,
    unverified: StripeSet,
    has_failed: bool,
    bytes_read: u64,
    next_batch_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Batch {
    OfOldestRequest,
    Sweep,
    Shared,
    Background,
}

/// Where a replica is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Medium {
    Memory,
    Disk,
    /// It is in this file, and has several pieces, which may be spread over all of the file.
    Run(FileId),
}

/// What reading one replica has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verification {
    Intact,
    /// The replica was freed while it was being read.
    Gone,
    /// Some piece is damaged or could not be read, and the store has yet to find out which.
    Failed,
}

impl ScrubPlanner {
    /// Queues a holder's request to verify these replicas. Each is read again, however lately it was verified, because
    /// a node is about to be stopped on the strength of the answer.
    pub fn request(&mut self, holder: NodeId, replicas: impl IntoIterator<Item = StripeId>) {
        self.requests.push_back(Request { holder, unverified: replicas.into_iter().collect(), is_complete: true });
    }

    /// Queues the request of a holder that is not about to leave, and that wants every replica to have been read `since` then.
    pub fn request_without_haste(&mut self, holder: NodeId, since: Time) {
        // What has failed is read again for the next request.
        if self.shared.covers >= Some(since) && !self.shared.has_failed {
            self.shared.holders.push(holder);
        } else {
            self.shared.later.push((holder, since));
        }
    }

    pub fn has_shared_pass(&self) -> bool {
        !self.shared.holders.is_empty() || !self.shared.later.is_empty()
    }

    pub fn is_shared_pass_wanted(&self) -> bool {
        !self.shared.later.is_empty() && self.shared.holders.is_empty() && self.has_shared_pass_ended()
    }

    fn has_shared_pass_ended(&self) -> bool {
        self.shared.unverified.is_empty() && !matches!(self.running, Some((Batch::Shared, _)))
    }

    /// `replicas` are all that have a co-holder, each with a time before which it was not here.
    pub fn begin_shared_pass(&mut self, now: Time, replicas: impl IntoIterator<Item = (StripeId, Time)>) {
        let since = self.shared.later.iter().map(|&(_, since)| since).max().expect("the pass is wanted");
        let mut covers = now;
        for (stripe, arrived_at) in replicas {
            match self.verified_at.get(&stripe).map_or(arrived_at, |&at| at.max(arrived_at)) {
                at if at > since => covers = covers.min(Time(at.0 - 1)),
                _ => self.shared.unverified.insert(stripe, ()),
            }
        }
        self.shared.holders = self.shared.later.drain(..).map(|(holder, _)| holder).collect();
        (self.shared.covers, self.shared.has_failed) = (Some(covers), false);
    }

    /// Takes these holders out of the shared pass, and returns them. The caller must make their requests again.
    pub fn withdraw(&mut self, is_in_haste: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let mut withdrawn = Vec::from_iter(self.shared.holders.extract_if(.., |holder| is_in_haste(*holder)));
        withdrawn.extend(self.shared.later.extract_if(.., |(holder, _)| is_in_haste(*holder)).map(|it| it.0));
        if self.shared.holders.is_empty() && !self.has_shared_pass_ended() {
            (self.shared.unverified, self.shared.covers) = Default::default();
        }
        withdrawn
    }

    fn shared_pass_due_at(&self) -> Option<Time> {
        let is_paced = self.is_busy && self.shared.bytes_read >= UNPACED_BYTES && !self.shared.unverified.is_empty();
        (!self.shared.holders.is_empty()).then_some(if is_paced { self.shared.next_batch_at } else { Time(0) })
    }

    pub fn is_sweeping(&self) -> bool {
        !self.sweep.is_empty()
    }

    pub fn begin_sweep(&mut self, replicas: impl IntoIterator<Item = StripeId>) {
        self.sweep = replicas.into_iter().collect();
    }

    pub fn is_background_pass_due(&self, now: Time) -> bool {
        self.background.is_empty() && now >= self.next_pass_at
    }

    /// `old_replicas` are those that have been stored for at least [`SCRUB_FROM_AGE`].
    pub fn begin_background_pass(
        &mut self,
        now: Time,
        old_replicas: impl IntoIterator<Item = StripeId>,
        is_stored: impl Fn(&StripeId) -> bool,
    ) {
        let freed: StripeSet = self.verified_at.iter().filter(|stripe| !is_stored(stripe)).collect();
        freed.iter().for_each(|stripe| _ = self.verified_at.remove(&stripe));
        let is_due =
            |stripe: &StripeId| self.verified_at.get(stripe).is_none_or(|&at| at <= now.earlier_by(SCRUB_EVERY));
        (self.background, self.next_pass_at) =
            (old_replicas.into_iter().filter(is_due).collect(), now + SCRUB_FROM_AGE);
    }

    pub fn metadata_bytes(&self) -> u64 {
        let requested: u64 = self.requests.iter().map(|request| request.unverified.bytes()).sum();
        requested
            + self.shared.unverified.bytes()
            + self.sweep.bytes()
            + self.background.bytes()
            + self.verified_at.bytes()
    }

    /// Returns the replicas to read now, if there are any. The caller must then call `finish_batch`. `size_of` gives
    /// `None` for a replica that is no longer stored.
    ///
    /// A batch is all in memory or all on disk. Otherwise reading the memory would count as progress of a failing disk.
    /// Reading one part of a run reads most of the run, so a batch that begins in a run takes that run's other parts too.
    pub fn start_batch(
        &mut self,
        now: Time,
        size_of: impl Fn(&StripeId) -> Option<u64>,
        medium_of: impl Fn(&StripeId) -> Medium,
    ) -> Vec<StripeId> {
        let is_shared_pass_due = self.shared_pass_due_at().map(|at| at <= now);
        let (queue, batch) = match self.requests.front_mut() {
            _ if self.running.is_some() => return Vec::new(),
            Some(request) => (&mut request.unverified, Batch::OfOldestRequest),
            None if is_shared_pass_due == Some(true) => (&mut self.shared.unverified, Batch::Shared),
            None if !self.sweep.is_empty() => (&mut self.sweep, Batch::Sweep),
            None if is_shared_pass_due.is_none()
                && now >= self.next_background_batch_at
                && !self.background.is_empty() =>
            {
                (&mut self.background, Batch::Background)
            }
            None => return Vec::new(),
        };
        let (mut replicas, mut bytes, mut taken) = (Vec::new(), 0, Vec::new());
        let first = queue.iter().next().map(|stripe| medium_of(&stripe));
        let is_of_run = matches!(first, Some(Medium::Run(_)));
        for stripe in queue.iter().take(BUDGET) {
            let is_placed_otherwise = Some(medium_of(&stripe)) != first;
            if !is_of_run && (bytes >= BATCH_BYTES || is_placed_otherwise) {
                break;
            }
            if is_placed_otherwise {
                continue;
            }
            if let Some(size) = size_of(&stripe) {
                bytes += size.max(LEAST_CHARGE_BYTES);
                replicas.push(stripe.clone());
            }
            taken.push(stripe);
        }
        taken.iter().for_each(|stripe| _ = queue.remove(stripe));
        if batch == Batch::Shared {
            if now >= self.shared.next_batch_at + RENEW_UNPACED_BYTES_AFTER {
                self.shared.bytes_read = 0;
            }
            self.shared.bytes_read += bytes;
        } else if batch == Batch::Background {
            self.next_background_batch_at = now + time_to_read(bytes, BACKGROUND_BYTES_PER_SECOND);
        }
        self.running = (!replicas.is_empty()).then_some((batch, now));
        replicas
    }

    pub fn finish_batch(&mut self, now: Time, results: impl IntoIterator<Item = (StripeId, Verification)>) {
        let (batch, started_at) = self.running.take().expect("only a batch that was started finishes");
        if batch == Batch::Shared {
            self.shared.next_batch_at = now + (now - started_at) * REST_FACTOR;
        } else if batch == Batch::Background {
            self.next_background_batch_at = self.next_background_batch_at.max(now + (now - started_at) * REST_FACTOR);
        }
        for (stripe, verification) in results {
            if verification != Verification::Intact {
                self.verified_at.remove(&stripe);
            }
            match verification {
                Verification::Intact => self.verified_at.insert(stripe, started_at),
                Verification::Failed if batch == Batch::OfOldestRequest => self.requests[0].is_complete = false,
                Verification::Failed if batch == Batch::Shared => self.shared.has_failed = true,
                Verification::Failed | Verification::Gone => {}
            }
        }
    }

    /// Returns when `take_answer` or `start_batch` will next have something to do, unless a batch is being read.
    pub fn due_at(&self) -> Option<Time> {
        let background = (!self.background.is_empty()).then_some(self.next_background_batch_at);
        (!self.requests.is_empty() || self.is_sweeping())
            .then_some(Time(0))
            .or(self.shared_pass_due_at())
            .or(background)
            .filter(|_| self.running.is_none())
    }

    /// The holder whose request has been carried out, if there is one, and whether every replica in it could be read.
    pub fn take_answer(&mut self) -> Option<(NodeId, bool)> {
        if self.has_shared_pass_ended()
            && let Some(holder) = self.shared.holders.pop()
        {
            return Some((holder, !self.shared.has_failed));
        }
        let is_reading = matches!(self.running, Some((Batch::OfOldestRequest, _)));
        let request = self.requests.pop_front_if(|request| request.unverified.is_empty() && !is_reading)?;
        Some((request.holder, request.is_complete))
    }
}

fn time_to_read(bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::replicator::replica_table::tests::stripe;
    use crate::protocol::timing::TICK;

    const START: Time = Time(1_000_000_000);

    fn stripes(count: u64) -> Vec<StripeId> {
        (0..count).map(|serial| stripe(serial, 0..1)).collect()
    }

    fn holder() -> NodeId {
        NodeId::from_bits(1)
    }

    fn begin_pass(planner: &mut ScrubPlanner, now: Time, count: u64) {
        planner.request_without_haste(holder(), now);
        planner.begin_shared_pass(now, stripes(count).into_iter().map(|it| (it, Time(0))));
    }

    /// Runs one batch of replicas that are each as large as a batch may be, and returns how many it had.
    fn run_batch(planner: &mut ScrubPlanner, now: Time, verification: Verification) -> usize {
        let batch = planner.start_batch(now, |_| Some(BATCH_BYTES), |_| Medium::Memory);
        let count = batch.len();
        if count > 0 {
            assert_eq!(
                (planner.start_batch(now, |_| Some(1), |_| Medium::Memory), planner.take_answer()),
                (Vec::new(), None)
            );
            planner.finish_batch(now, batch.into_iter().map(|stripe| (stripe, verification)));
        }
        count
    }

    #[test]
    fn a_request_is_answered_after_its_last_replica_and_says_whether_all_could_be_read() {
        for (first, is_complete) in [(Verification::Gone, true), (Verification::Failed, false)] {
            let mut planner = ScrubPlanner::default();
            planner.request(holder(), stripes(2));
            run_batch(&mut planner, START, first);
            assert_eq!(planner.take_answer(), None);
            run_batch(&mut planner, START, Verification::Intact);
            assert_eq!(planner.take_answer(), Some((holder(), is_complete)));
        }
    }

    #[test]
    fn a_request_reads_even_a_replica_that_has_just_been_verified() {
        let mut planner = ScrubPlanner::default();
        for _ in 0..2 {
            planner.request(holder(), stripes(1));
            assert_eq!(run_batch(&mut planner, START, Verification::Intact), 1);
            assert_eq!(planner.take_answer(), Some((holder(), true)));
        }
    }

    #[test]
    fn a_batch_does_not_mix_memory_with_disk() {
        let mut planner = ScrubPlanner::default();
        planner.request(holder(), stripes(5));
        let medium = |it: &StripeId| if it.attempt_id.record.serial < 3 { Medium::Disk } else { Medium::Memory };
        assert_eq!(planner.start_batch(START, |_| Some(1), medium).len(), 3);
    }

    #[test]
    fn a_batch_takes_a_whole_run_and_a_slow_one_is_followed_by_a_rest() {
        let mut planner = ScrubPlanner::default();
        planner.begin_background_pass(START, stripes(10), |_| true);
        let medium = |it: &StripeId| Medium::Run(FileId(it.attempt_id.record.serial % 2));
        let batch = planner.start_batch(START, |_| Some(BATCH_BYTES), medium);
        assert!(batch.iter().map(|it| it.attempt_id.record.serial).eq([0, 2, 4, 6, 8]));
        planner.finish_batch(START + Duration::from_secs(1), batch.into_iter().map(|it| (it, Verification::Intact)));
        assert_eq!(planner.due_at(), Some(START + Duration::from_secs(10)));
    }

    #[test]
    fn the_background_pass_keeps_to_its_rate_and_leaves_out_what_was_verified_lately() {
        let mut planner = ScrubPlanner::default();
        planner.begin_background_pass(START, stripes(1000), |_| true);
        let ticks = (0..40).map(|tick| START + TICK * tick);
        let verified: usize = ticks.map(|now| run_batch(&mut planner, now, Verification::Intact)).sum();
        assert_eq!(verified as u64 * BATCH_BYTES, 10 * BACKGROUND_BYTES_PER_SECOND);

        planner.begin_background_pass(START + SCRUB_FROM_AGE, stripes(1000), |_| true);
        assert_eq!(planner.background.len(), 1000 - verified);
        planner.begin_background_pass(START + 2 * SCRUB_EVERY, stripes(1000), |_| false);
        assert_eq!((planner.background.len(), planner.verified_at.len()), (1000, 0));
    }

    #[test]
    fn a_request_for_a_later_joiner_holds_up_no_earlier_one_and_has_only_what_was_read_before_it_read_again() {
        let (mut planner, later, at) = (ScrubPlanner::default(), NodeId::from_bits(2), |nth| START + TICK * nth);
        begin_pass(&mut planner, START, 10);
        let mut reads = 0;
        for nth in 0..10 {
            if nth == 2 {
                planner.request_without_haste(later, at(2));
            }
            assert!(!planner.is_shared_pass_wanted());
            reads += run_batch(&mut planner, at(nth), Verification::Intact);
        }
        assert_eq!((reads, planner.take_answer(), planner.take_answer()), (10, Some((holder(), true)), None));

        let arrived_at = |it: &StripeId| if it.attempt_id.record.serial < 11 { at(1) } else { at(5) };
        planner.begin_shared_pass(at(10), stripes(20).into_iter().map(|it| (it.clone(), arrived_at(&it))));
        assert!(planner.shared.unverified.iter().map(|it| it.attempt_id.record.serial).eq([0, 1, 2, 10]));
        while run_batch(&mut planner, at(10), Verification::Intact) > 0 {}
        assert_eq!(planner.take_answer(), Some((later, true)));
        for (since, is_covered) in [(at(2), true), (at(3), false)] {
            planner.request_without_haste(holder(), since);
            assert_eq!((planner.take_answer().is_some(), planner.is_shared_pass_wanted()), (is_covered, !is_covered));
        }
    }

    #[test]
    fn a_pass_in_which_a_replica_failed_answers_no_later_request() {
        let mut planner = ScrubPlanner::default();
        begin_pass(&mut planner, START, 1);
        run_batch(&mut planner, START, Verification::Failed);
        assert_eq!(planner.take_answer(), Some((holder(), false)));
        planner.request_without_haste(holder(), START);
        assert!(planner.take_answer().is_none() && planner.is_shared_pass_wanted());
    }

    #[test]
    fn passes_that_follow_each_other_share_one_allowance_of_unpaced_bytes() {
        let mut planner = ScrubPlanner { is_busy: true, ..ScrubPlanner::default() };
        let mut is_served_at_once = |now: Time| {
            begin_pass(&mut planner, now, 1);
            let batch = planner.start_batch(now, |_| Some(UNPACED_BYTES / 2), |_| Medium::Memory);
            if !batch.is_empty() {
                planner.finish_batch(now + TICK, batch.into_iter().map(|it| (it, Verification::Intact)));
            }
            std::iter::from_fn(|| planner.take_answer()).count() > 0
        };
        let served = [0, 1, 2, 100, 101].map(|ticks| is_served_at_once(START + TICK * ticks));
        assert_eq!(served, [true, true, false, true, true]);
    }

    #[test]
    fn the_requests_for_a_joining_node_read_each_run_once_and_slowly_while_there_are_tasks() {
        for (is_busy, expected_s) in [(false, 10), (true, 91)] {
            let (mut planner, mut now, mut reads) = (ScrubPlanner { is_busy, ..Default::default() }, START, 0);
            begin_pass(&mut planner, START, 200);
            (2..21).for_each(|nth| planner.request_without_haste(NodeId::from_bits(nth), START));
            while planner.take_answer().is_none() {
                now = now.max(planner.due_at().unwrap());
                let run_of = |stripe: &StripeId| Medium::Run(FileId(stripe.attempt_id.record.serial / 20));
                let batch = planner.start_batch(now, |_| Some(8 << 20), run_of);
                (now, reads) = (now + Duration::from_secs(1), reads + 1);
                planner.finish_batch(now, batch.into_iter().map(|it| (it, Verification::Intact)));
            }
            assert_eq!((reads, (now - START).as_secs()), (10, expected_s));
            assert_eq!(std::iter::from_fn(|| planner.take_answer()).count(), 19);
        }
    }
}
