//! Decides which jobs may go on, from the claims alone. Every node that has the same claims decides alike.
//!
//! Nobody knows how far a job will grow, so there is one reserve that any job can grow into: **all jobs but the largest
//! must together fit in half of the room.** The largest can then reach a third of the room even if a tenth of the machines
//! are lost, and when it ends the same holds for the next. This is the banker's algorithm with equal limits for all.

use std::cmp::Reverse;

use crate::protocol::ids::JobId;
use crate::protocol::room::{Activity, Impasse, Place, Ruling};

/// A job is small if it needs no more than one part in this many.
const SMALL_ONE_IN: u64 = 32;
/// A node keeps this part of its room from any one job (`store/job_shares.rs`). It is what the small jobs share.
const RESERVED_ONE_IN: u64 = 16;
/// Jobs are admitted together only if they would still fit after the loss of one machine in this many.
const LOST_ONE_IN: u64 = 10;

/// The windows of all the jobs that wait take no more than one part in this many.
const WINDOWS_ONE_IN: u64 = 8;
/// A job that would not fit the margins even in its turn is given more, since a wrong estimate could fail it.
const WIDE_WINDOWS_ONE_IN: u64 = 3;

/// The sum of one job's claims.
#[derive(Clone, Copy, Debug)]
pub(super) struct Applicant {
    pub job: JobId,
    pub held: u64,
    pub need: u64,
    /// How many of its owners have more to store.
    pub growing_owners: u64,
    pub activity: Activity,
    /// For a job that has no place yet, the one that it would be given.
    pub place: Place,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It asks for nothing, and its room counts as gone.
    Idle,
    /// It goes on without joining the line.
    Small,
    InLine(Ruling),
}

const GO: Standing = Standing::InLine(Ruling::Go);
const WAIT: Standing = Standing::InLine(Ruling::Wait);

/// Returns the standing of each job.
pub(super) fn rule(capacity: u64, jobs: &[Applicant]) -> Vec<Standing> {
    let standing = |job: &Applicant| if job.activity == Activity::Idle { Standing::Idle } else { WAIT };
    let mut court = Court::new(capacity, jobs, jobs.iter().map(standing).collect());
    court.pass_small_jobs();
    let mut line = Vec::from_iter((0..jobs.len()).filter(|&nth| court.standings[nth] == WAIT));
    line.sort_by_key(|&nth| {
        let Applicant { job, place, .. } = jobs[nth];
        (!place.is_admitted, place.turn, place.arrival, job)
    });
    court.admit(&line);
    if court.is_at_standstill() {
        court.break_standstill(&line);
    }
    court.standings
}

/// How much more each owner of a job that waits may store, in case its estimate is too high (`owner/room/window.rs`).
///
/// That is room which nobody else could use: no job that goes on has much left to store, the margins are kept, and every
/// other job that waits will still fit in its turn.
pub(super) fn window(capacity: u64, jobs: &[Applicant], standings: &[Standing], of: usize) -> u64 {
    let court = Court::new(capacity, jobs, standings.to_vec());
    if !court.is_at_standstill() {
        return 0;
    }
    let line = || (0..jobs.len()).filter(|&nth| matches!(standings[nth], Standing::InLine(_)));
    let waiting = || line().filter(|&nth| standings[nth] != GO);
    let taken = || line().map(|nth| if standings[nth] == GO { jobs[nth].need } else { jobs[nth].held });
    let (total, largest) = (taken().sum::<u64>(), taken().max().unwrap_or(0));
    let margins = [court.most().saturating_sub(total), court.half().saturating_sub(total - largest)];
    let left = court.room().saturating_sub(waiting().map(|nth| jobs[nth].held).sum());
    let others = waiting().filter(|&nth| nth != of && standings[nth] == WAIT && jobs[nth].need <= capacity);
    let left_by_others = others.map(|nth| left.saturating_sub(jobs[nth].need - jobs[nth].held));
    let one_in = if jobs[of].need > court.most() { WIDE_WINDOWS_ONE_IN } else { WINDOWS_ONE_IN };
    let spare = left_by_others.chain(margins).fold(capacity / one_in, u64::min);
    spare / waiting().map(|nth| jobs[nth].growing_owners).sum::<u64>().max(1)
}

struct Court<'a> {
    capacity: u64,
    idle_bytes: u64,
    jobs: &'a [Applicant],
    standings: Vec<Standing>,
}

impl<'a> Court<'a> {
    fn new(capacity: u64, jobs: &'a [Applicant], standings: Vec<Standing>) -> Self {
        let idle_bytes = jobs.iter().filter(|job| job.activity == Activity::Idle).map(|job| job.held).sum();
        Self { capacity, idle_bytes, jobs, standings }
    }

    /// What the jobs in the line can have at the very most.
    fn room(&self) -> u64 {
        (self.capacity - self.capacity / RESERVED_ONE_IN).saturating_sub(self.idle_bytes)
    }

    /// What they may have together, within the margins.
    fn most(&self) -> u64 {
        self.room().saturating_sub(self.capacity / LOST_ONE_IN)
    }

    /// What all but the largest may have together.
    fn half(&self) -> u64 {
        self.capacity.saturating_sub(self.idle_bytes) / 2
    }

    fn is_at_standstill(&self) -> bool {
        self.jobs.iter().zip(&self.standings).all(|(job, &it)| it != GO || self.is_little(job.need - job.held))
    }

    fn is_little(&self, bytes: u64) -> bool {
        bytes <= self.capacity / SMALL_ONE_IN
    }

    /// The smallest come first, so a crowd of small jobs holds up only the larger among them.
    fn pass_small_jobs(&mut self) {
        let mut small = Vec::from_iter(
            (0..self.jobs.len()).filter(|&nth| self.standings[nth] == WAIT && self.is_little(self.jobs[nth].need)),
        );
        small.sort_by_key(|&nth| (self.jobs[nth].need, self.jobs[nth].job));
        let mut left = self.capacity / RESERVED_ONE_IN;
        for nth in small {
            let Some(rest) = left.checked_sub(self.jobs[nth].need) else { return };
            (self.standings[nth], left) = (Standing::Small, rest);
        }
    }

    fn admit(&mut self, line: &[usize]) {
        let (most, half) = (self.most(), self.half());
        let mut total: u64 = line.iter().map(|&nth| self.jobs[nth].held).sum();
        let mut largest = line.iter().map(|&nth| self.jobs[nth].held).max().unwrap_or(0);
        let mut first_to_wait: Option<&Applicant> = None;
        for &nth in line {
            let job = &self.jobs[nth];
            let (new_total, new_largest) = (total + job.need - job.held, largest.max(job.need));
            // Estimates waver, and a job that was only just admitted should not be stopped by that.
            let most_for_rest = if job.place.is_admitted { half } else { half - half / RESERVED_ONE_IN };
            let is_safe = new_total <= most && new_total - new_largest <= most_for_rest.max(total - largest);
            // A newcomer may pass a job that waits only if that could still start once the jobs before it have ended.
            let delays = |first: &Applicant| {
                let has_passed =
                    |&&it: &&usize| self.standings[it] == GO && self.jobs[it].place.turn > first.place.turn;
                let passing = job.need + line.iter().filter(has_passed).map(|&it| self.jobs[it].need).sum::<u64>();
                passing + first.need > most || passing > most_for_rest
            };
            let is_newcomer = !job.place.is_admitted && self.is_little(job.held);
            if job.need == job.held || (is_safe && !(is_newcomer && first_to_wait.is_some_and(delays))) {
                (self.standings[nth], total, largest) = (GO, new_total, new_largest);
            } else if !self.is_little(self.idle_bytes) && (self.room() + 1..=self.capacity).contains(&job.need) {
                self.standings[nth] = Standing::InLine(Ruling::Stuck(Impasse::IdleHolders));
            } else {
                first_to_wait.get_or_insert(job);
            }
        }
    }

    /// No job that may go on has much left to store, so one that waits may go on without the margins, or else one gives way.
    ///
    /// Those that go on may be reading, and about to end or to add a stage, or may be services that never end. The margins
    /// are kept for their sake, except from a job of over half of the room, which the margins do not protect anyway.
    /// Beside other jobs, none goes on unless all of its need fits. One that drops its results shows that in its [`window`].
    fn break_standstill(&mut self, line: &[usize]) {
        let jobs = self.jobs;
        let (going, waiting): (Vec<usize>, Vec<usize>) = line.iter().partition(|&&nth| self.standings[nth] == GO);
        let mut holders = Vec::from_iter(waiting.iter().copied().filter(|&nth| !self.is_little(jobs[nth].held)));
        holders.sort_by_key(|&nth| Reverse(jobs[nth].held));
        let mut candidates = Vec::from_iter(holders.iter().copied().filter(|&nth| self.standings[nth] == WAIT));
        if candidates.is_empty() {
            candidates.extend(waiting.iter().find(|&&nth| self.standings[nth] == WAIT));
        }
        let held_by_waiting: u64 = waiting.iter().map(|&nth| jobs[nth].held).sum();
        let is_oversize = |nth: usize| jobs[nth].need > self.capacity;
        let first = |test: &dyn Fn(usize) -> bool| candidates.iter().copied().find(|&nth| test(nth));
        let runner_beside = |taken: u64| {
            let room_for = |nth: usize| self.room().saturating_sub(taken + held_by_waiting - jobs[nth].held);
            // Only the stores can tell whether a job that has the cluster to itself fits.
            let is_alone = |nth: usize| self.is_little(self.idle_bytes + taken) && holders.iter().all(|&it| it == nth);
            first(&|nth| jobs[nth].need <= room_for(nth)).or_else(|| first(&is_alone))
        };
        let runner = runner_beside(going.iter().map(|&nth| jobs[nth].need).sum());
        let decision = match runner.filter(|&nth| going.is_empty() || jobs[nth].need > self.capacity / 2) {
            Some(nth) => Some((nth, Ruling::Go)),
            // The end of the jobs that go on may be worth waiting for, but not for a job that is larger than the cluster.
            None if runner_beside(0).is_some_and(|nth| !is_oversize(nth)) => None,
            None if holders.iter().any(|&nth| jobs[nth].activity != Activity::Blocked) => None,
            None => {
                let newest = holders.iter().copied().max_by_key(|&nth| (jobs[nth].place.arrival, jobs[nth].job));
                let loser = first(&is_oversize).map(|nth| (nth, Impasse::TooLarge)).or(match holders[..] {
                    [_, _, ..] => newest.map(|nth| (nth, Impasse::Deadlock)),
                    // A holder that is no candidate is stuck already.
                    [only] if !candidates.contains(&only) => None,
                    _ => candidates.first().map(|&nth| (nth, Impasse::IdleHolders)),
                });
                loser.map(|(nth, impasse)| (nth, Ruling::Stuck(impasse)))
            }
        };
        if let Some((nth, ruling)) = decision.filter(|&(nth, _)| self.standings[nth] == WAIT) {
            self.standings[nth] = Standing::InLine(ruling);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::{NodeId, OwnerId};

    const CAPACITY: u64 = 1000;

    /// The jobs arrived in this order. Those that hold anything but a sample have been admitted.
    fn jobs(sizes: &[(u64, u64)]) -> Vec<Applicant> {
        let job = |(nth, &(held, need)): (usize, &(u64, u64))| Applicant {
            job: JobId { driver: OwnerId::driver(NodeId::new(0, 0), nth as u32) },
            held,
            need,
            growing_owners: 1,
            activity: if need > held { Activity::Blocked } else { Activity::Working },
            place: Place { arrival: nth as u64, turn: nth as u64, is_admitted: held > 10 },
        };
        sizes.iter().enumerate().map(job).collect()
    }

    fn stuck(impasse: Impasse) -> Standing {
        Standing::InLine(Ruling::Stuck(impasse))
    }

    #[test]
    fn nobody_waits_on_a_night_that_fills_half_of_the_room() {
        let sizes = [vec![(0, 230)], vec![(0, 30); 8], vec![(0, 2); 31]].concat();
        assert!(rule(CAPACITY, &jobs(&sizes)).iter().all(|&it| it == GO || it == Standing::Small));
    }

    #[test]
    fn all_jobs_but_the_largest_keep_to_half_and_a_small_one_passes_those_that_wait() {
        let standings = rule(CAPACITY, &jobs(&[(0, 200), (0, 200), (0, 200), (0, 200), (0, 20)]));
        assert_eq!(standings, [GO, GO, GO, WAIT, Standing::Small]);
        assert_eq!(rule(CAPACITY, &jobs(&[(250, 340), (240, 340), (240, 340)])), [GO, WAIT, WAIT]);
    }

    #[test]
    fn later_jobs_pass_only_as_far_as_they_cannot_delay_the_first_that_waits() {
        assert_eq!(rule(CAPACITY, &jobs(&[(300, 300), (0, 700), (0, 100), (0, 100)])), [GO, WAIT, GO, WAIT]);
    }

    #[test]
    fn a_job_that_has_the_cluster_to_itself_is_never_held_back() {
        for need in [900, 990, 5000] {
            assert_eq!(rule(CAPACITY, &jobs(&[(5, need), (5, 300)])), [GO, WAIT]);
        }
    }

    #[test]
    fn a_job_that_cannot_fit_beside_idle_ones_is_stuck_and_holds_up_nobody() {
        let mut jobs = jobs(&[(600, 600), (0, 500), (0, 200)]);
        jobs[0].activity = Activity::Idle;
        assert_eq!(rule(CAPACITY, &jobs), [Standing::Idle, stuck(Impasse::IdleHolders), GO]);
    }

    #[test]
    fn of_jobs_that_wait_for_each_other_the_newest_gives_way_unless_one_is_too_large_anyway() {
        assert_eq!(rule(CAPACITY, &jobs(&[(400, 700), (400, 700), (0, 100)])), [WAIT, stuck(Impasse::Deadlock), WAIT]);
        assert_eq!(rule(CAPACITY, &jobs(&[(540, 2000), (400, 700)])), [stuck(Impasse::TooLarge), WAIT]);
    }

    #[test]
    fn a_service_that_holds_a_little_for_ever_neither_stops_a_large_job_nor_hides_a_deadlock() {
        assert_eq!(rule(CAPACITY, &jobs(&[(50, 50), (0, 820)])), [GO, GO]);
        assert_eq!(rule(CAPACITY, &jobs(&[(50, 50), (400, 700), (400, 700)])), [GO, WAIT, stuck(Impasse::Deadlock)]);
        assert_eq!(rule(CAPACITY, &jobs(&[(300, 300), (300, 600), (300, 600)])), [GO, WAIT, WAIT]);
    }

    #[test]
    fn a_job_that_is_larger_than_the_cluster_is_not_let_go_beside_another_nor_left_waiting() {
        for held in [5, 200, 880] {
            assert_eq!(rule(CAPACITY, &jobs(&[(50, 50), (held, 3000)])), [GO, stuck(Impasse::TooLarge)]);
        }
        assert_eq!(rule(CAPACITY, &jobs(&[(120, 300), (100, 3000)])), [GO, WAIT]);
    }

    #[test]
    fn windows_take_only_room_that_nobody_else_could_use() {
        let window_of_second = |sizes: &[(u64, u64)]| {
            let jobs = jobs(sizes);
            window(CAPACITY, &jobs, &rule(CAPACITY, &jobs), 1)
        };
        assert_eq!(window_of_second(&[(500, 500), (0, 600)]), 125);
        assert_eq!(window_of_second(&[(50, 50), (0, 3000)]), 333);
        assert_eq!(window_of_second(&[(500, 500), (0, 600), (0, 600)]), 62);
        assert_eq!(window_of_second(&[(100, 500), (0, 600)]), 0);
        assert_eq!(window_of_second(&[(500, 500), (300, 900)]), 38);
        assert_eq!(window_of_second(&[(500, 500), (0, 600), (0, 930)]), 4);
    }

    /// The jobs arrive together, hold every stage until they end, and reveal each stage only when the last is done.
    #[test]
    fn jobs_that_grow_to_a_third_of_the_room_all_finish_although_a_tenth_of_it_is_lost() {
        for seed in 0..300 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut waiting = jobs(&vec![(0, 0); rng.usize(2..30)]);
            let mut totals = Vec::from_iter(waiting.iter().map(|_| rng.u64(1..CAPACITY * 28 / 100)));
            let loss_at = rng.u64(..200);
            for step in 0.. {
                let capacity = if step < loss_at { CAPACITY } else { CAPACITY * 9 / 10 };
                for (job, &total) in waiting.iter_mut().zip(&totals).filter(|(job, _)| job.need == job.held) {
                    (job.need, job.activity) = (rng.u64(job.held + 1..=total), Activity::Blocked);
                }
                let standings = rule(capacity, &waiting);
                waiting.iter_mut().zip(&standings).for_each(|(job, &it)| job.place.is_admitted = it == GO);
                let going = (0..waiting.len()).filter(|&nth| standings[nth] == GO || standings[nth] == Standing::Small);
                let nth = rng.choice(Vec::from_iter(going)).unwrap_or_else(|| panic!("seed {seed}: {waiting:?}"));
                waiting[nth].held = rng.u64(waiting[nth].held + 1..=waiting[nth].need);
                assert!(waiting.iter().map(|job| job.held).sum::<u64>() <= CAPACITY, "seed {seed} overfills");
                if waiting[nth].held == totals[nth] {
                    _ = (waiting.remove(nth), totals.remove(nth));
                }
                if waiting.is_empty() {
                    break;
                }
            }
        }
    }
}
