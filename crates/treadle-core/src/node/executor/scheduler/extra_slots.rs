//! Extra slots are the few workers that a node may run beyond its CPUs, so that one job's long tasks do not block
//! another job's short tasks.
//!
//! This module guarantees three things, however many jobs there are:
//!
//! - There is at most one extra slot for every two CPUs, or four on a small node.
//! - Tasks that are not expected to end soon occupy at most half of the extra slots, so the rest stay open to short
//!   functions.
//! - The last extra slot goes only to a very short function that occupies no other. Run times are estimates and a
//!   running task is never preempted, so this keeps one wrong estimate, repeated by many jobs, from taking every slot.
//!
//! A job gets one extra slot at a time for its short tasks. It gets one for any other task only if it has nothing
//! running on this node. The scheduler decides which job is next, and keeps each job within the node's CPUs.

use std::sync::Arc;
use std::time::Duration;

use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::task::Template;
use crate::protocol::time::Time;
use crate::protocol::timing::{EXTRA_SLOT_DELAY, LONG_TASK};

const FEWEST_EXTRA_SLOTS: usize = 4;

/// How long a task is expected to hold its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ExpectedRunTime {
    /// The task takes less time than starting a worker for it would.
    VeryShort,
    Estimated(Duration),
    /// The task's function has never run.
    Unknown,
    /// The task is an actor, which holds its slot for life.
    Unlimited,
}

impl ExpectedRunTime {
    pub fn may_be_long(self) -> bool {
        match self {
            Self::VeryShort => false,
            Self::Estimated(estimate) => estimate >= LONG_TASK,
            Self::Unknown | Self::Unlimited => true,
        }
    }
}

/// A task that asks for an extra slot.
#[derive(Debug)]
pub(super) struct ExtraSlotRequest<'t> {
    pub job: JobId,
    pub template: &'t Arc<Template>,
    pub length: ExpectedRunTime,
    pub arrived_at: Time,
    /// The task could start without the cost of starting a worker.
    pub has_idle_worker: bool,
    /// The task's job is using some of the node's CPUs.
    pub job_is_running: bool,
}

#[derive(Debug)]
struct ExtraSlotTask {
    worker: OwnerId,
    job: JobId,
    template: Arc<Template>,
    length: ExpectedRunTime,
    since: Time,
}

#[derive(Debug)]
pub(super) struct ExtraSlots {
    limit: usize,
    /// The occupants, oldest first.
    occupants: Vec<ExtraSlotTask>,
    regular_slot_granted_at: Time,
}

impl ExtraSlots {
    pub fn new(cpus: usize) -> Self {
        Self { limit: (cpus / 2).max(FEWEST_EXTRA_SLOTS), occupants: Vec::new(), regular_slot_granted_at: Time(0) }
    }

    /// Returns when the task may take an extra slot, or `None` if there is none for it until an occupant leaves.
    /// `overcommitted_cpus` are in use beyond the node's total, by tasks that have woken from a `get` or a `wait`.
    pub fn available_from(&self, request: &ExtraSlotRequest, overcommitted_cpus: usize) -> Option<Time> {
        let after_delay = request.arrived_at + EXTRA_SLOT_DELAY;
        // While regular slots change hands more often than the task would take to run, the task waits for its turn at a
        // regular slot.
        let after_last_grant = |estimate| after_delay.max(self.regular_slot_granted_at + estimate);
        (self.is_fair(request) && self.has_room_for(request, overcommitted_cpus)).then(|| match request.length {
            // The task would be over before the delay is, so nothing is gained by making it wait.
            ExpectedRunTime::VeryShort if request.has_idle_worker => request.arrived_at,
            ExpectedRunTime::Estimated(estimate) if request.length.may_be_long() => after_last_grant(estimate),
            ExpectedRunTime::Estimated(estimate) => after_last_grant(estimate).min(request.arrived_at + LONG_TASK),
            ExpectedRunTime::VeryShort | ExpectedRunTime::Unknown | ExpectedRunTime::Unlimited => after_delay,
        })
    }

    fn is_fair(&self, request: &ExtraSlotRequest) -> bool {
        match request.length.may_be_long() {
            true => !request.job_is_running,
            false => !self.occupants.iter().any(|it| it.job == request.job && !it.length.may_be_long()),
        }
    }

    fn has_room_for(&self, request: &ExtraSlotRequest, overcommitted_cpus: usize) -> bool {
        let count =
            |is_counted: fn(ExpectedRunTime) -> bool| self.occupants.iter().filter(|it| is_counted(it.length)).count();
        match (self.limit - self.occupants.len(), request.length) {
            (0, _) => false,
            // Jobs that run the same script give the same function different ids, so names are compared.
            (1, ExpectedRunTime::VeryShort) => {
                self.occupants.iter().all(|it| it.template.name != request.template.name)
            }
            (1, _) => false,
            // An actor's slot never comes free, so actors leave room for tasks.
            (_, ExpectedRunTime::Unlimited)
                if count(|length| length == ExpectedRunTime::Unlimited) >= self.limit / 4 =>
            {
                false
            }
            (_, length) => {
                !length.may_be_long() || count(ExpectedRunTime::may_be_long) + overcommitted_cpus < self.limit / 2
            }
        }
    }

    pub fn take(&mut self, now: Time, worker: OwnerId, job: JobId, template: Arc<Template>, length: ExpectedRunTime) {
        assert!(self.occupants.len() < self.limit, "the caller checked that an extra slot is available");
        self.occupants.push(ExtraSlotTask { worker, job, template, length, since: now });
    }

    pub fn release(&mut self, worker: OwnerId) {
        self.occupants.retain(|occupant| occupant.worker != worker);
    }

    /// Returns the oldest occupant if it has turned out to be long. That occupant gets the next regular slot that comes
    /// free. A younger occupant is not moved, because a stream of short tasks would then take every regular slot out of
    /// turn.
    pub fn overdue_occupant(&self, now: Time) -> Option<OwnerId> {
        self.occupants.first().filter(|occupant| now - occupant.since >= LONG_TASK).map(|occupant| occupant.worker)
    }

    pub fn occupants(&self) -> impl Iterator<Item = OwnerId> {
        self.occupants.iter().map(|occupant| occupant.worker)
    }

    pub fn cpus_by_job(&self) -> impl Iterator<Item = (JobId, u64)> + Clone {
        self.occupants.iter().map(|occupant| (occupant.job, occupant.template.resources.cpu))
    }

    pub fn note_regular_grant(&mut self, now: Time) {
        self.regular_slot_granted_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::testing;
    use crate::protocol::ids::NodeId;

    const START: Time = Time(1_000_000_000);
    const SECOND: Duration = Duration::from_secs(1);

    fn template(name: &str) -> Arc<Template> {
        testing::template(name).into()
    }

    fn worker(number: usize) -> OwnerId {
        OwnerId::worker(NodeId::from_bits(1), number as u32 + 1)
    }

    fn job(number: usize) -> JobId {
        JobId { driver: OwnerId::driver(NodeId::from_bits(1), number as u32) }
    }

    fn request(job: JobId, template: &Arc<Template>, length: ExpectedRunTime) -> ExtraSlotRequest<'_> {
        ExtraSlotRequest { job, template, length, arrived_at: START, has_idle_worker: true, job_is_running: false }
    }

    /// Returns when a job that holds no slot could have one.
    fn available_from(slots: &ExtraSlots, name: &str, length: ExpectedRunTime) -> Option<Time> {
        slots.available_from(&request(job(slots.occupants.len()), &template(name), length), 0)
    }

    /// Forty jobs each ask for a slot. Returns how many get one.
    fn fill(slots: &mut ExtraSlots, name: &str, length: ExpectedRunTime) -> usize {
        let before = slots.occupants.len();
        for _ in 0..40 {
            if available_from(slots, name, length).is_some() {
                slots.take(START, worker(slots.occupants.len()), job(slots.occupants.len()), template(name), length);
            }
        }
        slots.occupants.len() - before
    }

    #[test]
    fn eight_cpus_have_four_extra_slots_and_neither_long_tasks_nor_one_function_can_take_them_all() {
        let mut slots = ExtraSlots::new(8);
        assert_eq!(fill(&mut slots, "actor", ExpectedRunTime::Unlimited), 1);
        assert_eq!(fill(&mut slots, "untried", ExpectedRunTime::Unknown), 1);
        assert_eq!(fill(&mut slots, "long", ExpectedRunTime::Estimated(SECOND)), 0);
        assert_eq!(fill(&mut slots, "misjudged", ExpectedRunTime::VeryShort), 1);
        assert_eq!(fill(&mut slots, "middling", ExpectedRunTime::Estimated(LONG_TASK / 2)), 0);
        assert_eq!(fill(&mut slots, "short", ExpectedRunTime::VeryShort), 1);
        assert_eq!(fill(&mut slots, "another", ExpectedRunTime::VeryShort), 0);
    }

    #[test]
    fn a_long_task_gets_an_extra_slot_only_when_no_regular_one_has_changed_hands_for_as_long_as_it_takes() {
        let mut slots = ExtraSlots::new(8);
        slots.note_regular_grant(START + SECOND);
        assert_eq!(available_from(&slots, "long", ExpectedRunTime::Estimated(3 * SECOND)), Some(START + 4 * SECOND));
        assert_eq!(
            available_from(&slots, "middling", ExpectedRunTime::Estimated(LONG_TASK / 2)),
            Some(START + LONG_TASK)
        );
        assert_eq!(available_from(&slots, "untried", ExpectedRunTime::Unknown), Some(START + EXTRA_SLOT_DELAY));
        assert_eq!(available_from(&slots, "short", ExpectedRunTime::VeryShort), Some(START));
    }

    #[test]
    fn a_job_that_is_running_here_gets_one_extra_slot_and_only_for_a_short_task() {
        let (mut slots, template) = (ExtraSlots::new(8), template("any"));
        let asks = |length| ExtraSlotRequest { job_is_running: true, ..request(job(0), &template, length) };
        assert_eq!(slots.available_from(&asks(ExpectedRunTime::Unknown), 0), None);
        assert_eq!(slots.available_from(&asks(ExpectedRunTime::VeryShort), 0), Some(START));
        slots.take(START, worker(0), job(0), template.clone(), ExpectedRunTime::VeryShort);
        assert_eq!(slots.available_from(&asks(ExpectedRunTime::VeryShort), 0), None);
    }

    #[test]
    fn an_occupant_that_turns_out_long_is_due_a_regular_slot() {
        let mut slots = ExtraSlots::new(1);
        assert_eq!(fill(&mut slots, "untried", ExpectedRunTime::Unknown), 2);
        assert_eq!(slots.overdue_occupant(START + LONG_TASK / 2), None);
        assert_eq!(slots.overdue_occupant(START + LONG_TASK), Some(worker(0)));
        slots.release(worker(0));
        assert_eq!(fill(&mut slots, "untried", ExpectedRunTime::Unknown), 1);
    }
}
