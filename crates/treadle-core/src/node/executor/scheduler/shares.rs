//! Puts the jobs that have queued tasks in turn: first their users, and then each user's jobs.
//!
//! The same two rules order users, which have equal weights, and one user's jobs, which are weighted by priority:
//!
//! 1. Whoever is the most whole CPUs short of its share goes first. This divides the CPUs exactly wherever that is possible.
//! 2. Among equals, whoever has had the least CPU time for its weight goes first. This shares out the CPUs that cannot be
//!    divided, whatever the lengths of the tasks.
//!
//! CPU time counts only while there is competition for it. One who has used less than its share is owed at most `MOST_CREDIT`,
//! which lets a burst of short tasks through at once, and is too little to starve anybody.

use std::time::Duration;

use super::extra_slots::ExpectedRunTime;
use crate::protocol::ids::JobId;
use crate::protocol::resources::UNIT;
use crate::protocol::share::{Claim, UserId};
use crate::protocol::time::Time;
use crate::protocol::timing::{LEAST_RATIONED_RUN, LONG_TASK};

/// The bounds of a lead, in seconds of one CPU.
const MOST_CREDIT: f64 = 1.0;
const MOST_LEAD: f64 = 600.0;
/// A job is backlogged once it has run for this many CPU seconds more than it has been idle.
const BACKLOGGED_FROM: f64 = 0.5;
/// Beyond its share, a user's backlogged jobs get extra slots worth one part in this many of the node. They get more
/// where needed to keep the promise that a short task starts within `LONG_TASK`, counted from the end of the user's last one.
const RATION: u64 = 16;

/// What a job is doing on this node.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    /// The CPUs that it is using, in regular and extra slots together.
    pub cpu: u64,
    pub is_waiting: bool,
}

/// A job's place in the order in which jobs get slots. The lowest is next.
#[derive(Clone, Copy, Debug)]
pub(super) struct Turn {
    pub place: usize,
    pub position: Position,
    /// The place that the job would have if nothing were running.
    seniority: [Seniority; 2],
}

type Seniority = (i64, u64);
/// Where a job's user is listed, and where the job is among that user's jobs. It holds until the shares next change.
pub(super) type Position = (usize, usize);

impl Turn {
    /// Whether this job comes after the other, and still would if all running tasks ended.
    pub fn stays_behind(&self, other: &Self) -> bool {
        self.place > other.place && self.seniority >= other.seniority
    }
}

/// What one user, or one job, has had of the node.
#[derive(Debug)]
struct Account<T> {
    of: T,
    weight: u64,
    usage: Usage,
    /// It is waiting or backlogged. Tasks that may not be retried are never queued on a node, so their job seldom waits.
    is_competing: bool,
    /// The CPUs that count under the first rule, and by how many whole CPUs they exceed the share.
    counted_cpu: u64,
    excess: i64,
    /// How many more CPU seconds it has had, for its weight, than the least served of those that compete with it.
    lead: f64,
    last_granted: u64,
}

#[derive(Debug)]
struct User {
    id: UserId,
    jobs: Accounts<Job>,
    /// When a job that is beyond its share may next have an extra slot: for a short task, and for a very short one.
    rations_at: [Time; 2],
}

#[derive(Debug)]
struct Job {
    id: JobId,
    /// The CPU seconds that the job has lately used, less the seconds for which it had nothing here.
    busy: f64,
}

/// Accounts that compete with each other. Those that are waiting come first, in turn.
#[derive(Debug)]
struct Accounts<T>(Vec<Account<T>>);

#[derive(Debug)]
pub(super) struct Shares {
    users: Accounts<User>,
    node_cpu: u64,
    observed_at: Time,
    grants: u64,
}

impl<T> Account<T> {
    fn seniority(&self) -> Seniority {
        ((self.lead * 1e9) as i64, self.last_granted)
    }
}

impl<T> Accounts<T> {
    fn add(&mut self, of: T, weight: u64) {
        let usage = Usage::default();
        self.0.push(Account {
            of,
            weight,
            usage,
            is_competing: false,
            counted_cpu: 0,
            excess: 0,
            lead: -MOST_CREDIT,
            last_granted: 0,
        });
    }

    fn waiting(&self) -> impl Iterator<Item = &Account<T>> + Clone {
        self.0.iter().take_while(|account| account.usage.is_waiting)
    }

    fn competing(&self) -> impl Iterator<Item = &Account<T>> {
        self.0.iter().filter(|account| account.is_competing)
    }

    fn charge(&mut self, seconds: f64) {
        if self.waiting().next().is_none() {
            return;
        }
        let (competing, heaviest) = (self.competing().count(), self.0.iter().map(|it| it.weight).max().unwrap_or(1));
        for it in self.0.iter_mut().filter(|it| it.usage.cpu > 0 && competing > usize::from(it.is_competing)) {
            it.lead = MOST_LEAD.min(it.lead + seconds * cpus(it.usage.cpu) * heaviest as f64 / it.weight as f64);
        }
    }

    /// The shares are of the CPUs that those who wait are using, and of the one that is about to be granted.
    fn put_in_turn(&mut self) {
        let waiting = self.0.iter().filter(|it| it.usage.is_waiting);
        let (cpu, weight) = waiting.fold((UNIT, 0), |(cpu, weight), it| (cpu + it.counted_cpu, weight + it.weight));
        for it in self.0.iter_mut().filter(|it| it.usage.is_waiting) {
            let share = (cpu * it.weight).div_ceil(weight);
            it.excess = (it.counted_cpu as i64 - share as i64).div_euclid(UNIT as i64);
        }
        self.0.sort_by_key(|it| it.usage.is_waiting.then(|| (it.excess, it.seniority())).ok_or(()));
    }

    /// Measures the leads afresh, from the least served of those that could have had this slot. The ones before the winner
    /// could not use it, so they earn no more credit than if they were idle.
    fn rebase(&mut self, winner: usize) {
        let least = self.waiting().skip(winner).fold(self.0[winner].lead, |least, it| least.min(it.lead)).max(0.0);
        self.0.iter_mut().for_each(|it| it.lead = (it.lead - least).max(-MOST_CREDIT));
    }
}

impl Shares {
    pub fn new(node_cpu: u64) -> Self {
        Self { users: Accounts(Vec::new()), node_cpu: node_cpu.max(UNIT), observed_at: Time(0), grants: 0 }
    }

    pub fn add_job(&mut self, id: JobId, claim: Claim) {
        let user = self.users.0.iter().position(|it| it.of.id == claim.user).unwrap_or_else(|| {
            self.users.add(User { id: claim.user, jobs: Accounts(Vec::new()), rations_at: [Time(0); 2] }, 1);
            self.users.0.len() - 1
        });
        self.users.0[user].of.jobs.add(Job { id, busy: 0.0 }, claim.priority.hundredths());
    }

    pub fn remove_job(&mut self, id: JobId) {
        self.users.0.retain_mut(|user| {
            user.of.jobs.0.retain(|job| job.of.id != id);
            !user.of.jobs.0.is_empty()
        });
    }

    /// Charges for the time since the last call, in which no job's use of CPUs may have changed, and puts the jobs in turn.
    /// `in_extra_slots` lists the CPUs that each of those slots counts for. They do not cost a user its turn, or one job's
    /// short tasks would keep the same user's other jobs from ever getting a regular slot.
    pub fn observe(
        &mut self,
        now: Time,
        usage_of: impl Fn(JobId) -> Usage,
        in_extra_slots: impl Iterator<Item = (JobId, u64)> + Clone,
    ) {
        let seconds = (now - self.observed_at).as_secs_f64();
        self.observed_at = now;
        // Tasks in extra slots take their time from the others.
        let in_use: u64 = self.users.0.iter().map(|user| user.usage.cpu).sum();
        let seconds_on_a_core = seconds * self.node_cpu as f64 / in_use.max(self.node_cpu) as f64;
        self.users.charge(seconds_on_a_core);
        for user in &mut self.users.0 {
            user.of.jobs.charge(seconds_on_a_core);
            let had_in_extra_slots = user.usage.cpu - user.counted_cpu;
            (user.usage, user.counted_cpu, user.is_competing) = (Usage::default(), 0, false);
            for job in &mut user.of.jobs.0 {
                let rate = if job.usage.cpu > 0 || job.usage.is_waiting { cpus(job.usage.cpu) } else { -1.0 };
                job.of.busy = (job.of.busy + rate * seconds).clamp(0.0, 2.0 * BACKLOGGED_FROM);
                job.usage = usage_of(job.of.id);
                job.counted_cpu = job.usage.cpu;
                job.is_competing = job.usage.is_waiting || job.of.busy >= BACKLOGGED_FROM;
                user.is_competing |= job.is_competing;
                user.usage.is_waiting |= job.usage.is_waiting;
                if job.usage.cpu > 0 {
                    let extra = in_extra_slots.clone().filter(|&(id, _)| id == job.of.id).map(|(_, cpu)| cpu).sum();
                    user.usage.cpu += job.usage.cpu;
                    user.counted_cpu += job.usage.cpu.saturating_sub(extra);
                }
            }
            if user.usage.cpu - user.counted_cpu < had_in_extra_slots {
                user.of.rations_at = user.of.rations_at.map(|at| at.min(now + LONG_TASK));
            }
            user.of.jobs.put_in_turn();
        }
        self.users.put_in_turn();
    }

    /// Lists the jobs that were waiting when they were last observed, starting with the one whose turn it is.
    pub fn in_turn(&self) -> impl Iterator<Item = (JobId, Turn)> + Clone {
        let jobs = self.users.waiting().enumerate().flat_map(|(nth, user)| {
            user.of.jobs.waiting().enumerate().map(move |(its_nth, job)| ((nth, its_nth), user, job))
        });
        jobs.enumerate().map(|(place, (position, user, job))| {
            (job.of.id, Turn { place, position, seniority: [user.seniority(), job.seniority()] })
        })
    }

    pub fn find(&self, id: JobId) -> Position {
        let position = |user: &Account<User>| user.of.jobs.0.iter().position(|job| job.of.id == id);
        self.users.0.iter().enumerate().find_map(|(nth, user)| Some((nth, position(user)?))).expect("the job is known")
    }

    pub fn user_of(&self, id: JobId) -> UserId {
        self.users.0[self.find(id).0].of.id
    }

    /// Lists the users who hold more than an equal share, among those who hold any CPUs or want some. One who is alone is not.
    pub fn users_over_their_share(&self, cpu_of: impl Fn(JobId) -> u64) -> Vec<UserId> {
        let held = self.users.0.iter().map(|user| (user, user.of.jobs.0.iter().map(|job| cpu_of(job.of.id)).sum()));
        let present: Vec<(_, u64)> = held.filter(|&(user, cpu)| cpu > 0 || user.is_competing).collect();
        let is_over = |cpu: u64| present.len() > 1 && cpu * present.len() as u64 > self.node_cpu;
        present.iter().filter(|&&(_, cpu)| is_over(cpu)).map(|(user, _)| user.of.id).collect()
    }

    pub fn note_grant(&mut self, id: JobId, takes_regular_cpus: bool) {
        let (user, job) = self.find(id);
        self.grants += 1;
        self.users.0[user].last_granted = self.grants;
        self.users.0[user].of.jobs.0[job].last_granted = self.grants;
        if takes_regular_cpus {
            self.users.rebase(user);
            self.users.0[user].of.jobs.rebase(job);
        }
    }
}

/// These methods keep extra slots, which the kernel gives as much of a core as any other, from upsetting the shares.
impl Shares {
    /// Returns when the job's share lets it have an extra slot for such a task, or `None` if not until something changes.
    pub fn extra_slot_from(&self, (user, job): Position, length: ExpectedRunTime) -> Option<Time> {
        let ration_at = self.users.0[user].of.rations_at[usize::from(length == ExpectedRunTime::VeryShort)];
        self.within_share_from(user, job, length).into_iter().chain((!length.may_be_long()).then_some(ration_at)).min()
    }

    /// Whether the job's user has had less of the node than another user who competes for it.
    pub fn is_user_behind(&self, (user, _): Position) -> bool {
        self.users.competing().any(|other| other.lead > self.users.0[user].lead)
    }

    pub fn note_extra_slot(&mut self, id: JobId, length: ExpectedRunTime, estimate: Duration) {
        let (user, job) = self.find(id);
        if !length.may_be_long() && self.within_share_from(user, job, length).is_none_or(|from| from > self.observed_at)
        {
            let pause = estimate.clamp(LEAST_RATIONED_RUN, LONG_TASK).mul_f64(RATION as f64 / cpus(self.node_cpu));
            self.users.0[user].of.rations_at[usize::from(length == ExpectedRunTime::VeryShort)] =
                self.observed_at + pause;
        }
    }

    /// A backlogged job is beyond its share while it is ahead of another user who competes with it, or of a job of its own user that
    /// has a higher priority. Any user may have one very short task running, however far ahead that user is.
    fn within_share_from(&self, user: usize, job: usize, length: ExpectedRunTime) -> Option<Time> {
        let user = &self.users.0[user];
        let job = &user.of.jobs.0[job];
        let mut ahead_by = 0.0_f64;
        if job.of.busy >= BACKLOGGED_FROM && (user.usage.cpu > 0 || length != ExpectedRunTime::VeryShort) {
            for other in self.users.competing().filter(|other| other.of.id != user.of.id) {
                if user.usage.cpu >= other.usage.cpu.max(1) {
                    return None;
                }
                ahead_by = ahead_by.max(user.lead - other.lead);
            }
            let superiors = user.of.jobs.competing().filter(|other| other.weight > job.weight);
            ahead_by = superiors.fold(ahead_by, |most, other| most.max(job.lead - other.lead));
        }
        let caught_up_at = self.observed_at + Duration::from_secs_f64(ahead_by).max(LEAST_RATIONED_RUN);
        Some(if ahead_by > 0.0 { caught_up_at } else { Time(0) })
    }
}

fn cpus(units: u64) -> f64 {
    units as f64 / UNIT as f64
}
