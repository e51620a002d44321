//! Telling owners when their tasks are waiting here and when there is room again, and handing back what they recall.

use std::collections::VecDeque;
use std::time::Duration;

use super::tasks::Stage;
use crate::Map;
use crate::node::Node;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::{AttemptResult, NodeToOwner};
use crate::protocol::resources::Resources;
use crate::protocol::time::Time;
use crate::protocol::timing::{EXTRA_SLOT_DELAY, TICK};

const REPORT_FULL_AFTER: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub(crate) struct Crowding {
    /// Tasks whose owners are to be told if they are still waiting at that time, soonest first.
    waits: VecDeque<(Time, AttemptId)>,
    told_full: Map<(OwnerId, Resources), Time>,
}

impl Crowding {
    pub fn time_the_wait_of(&mut self, now: Time, attempt_id: AttemptId) {
        self.waits.push_back((now + REPORT_FULL_AFTER, attempt_id));
    }

    pub fn next_due(&self) -> Option<Time> {
        self.waits.front().map(|(at, _)| *at)
    }
}

impl Node {
    pub(super) fn report_full(&mut self) {
        while let Some(&(at, attempt_id)) = self.crowding.waits.front() {
            let waiting = self.tasks.get(&attempt_id).filter(|task| task.stage == Stage::Queued);
            if waiting.is_some() && at > self.now {
                break;
            }
            self.crowding.waits.pop_front();
            let Some(task) = waiting else { continue };
            // A task that is about to get a worker of its own is better off here, where its job may have a warm one.
            if self.is_about_to_get_extra_slot(task) {
                self.crowding.waits.push_back((self.now + EXTRA_SLOT_DELAY, attempt_id));
            } else {
                self.tell_full(attempt_id, TICK);
            }
        }
    }

    pub(super) fn tell_full(&mut self, attempt_id: AttemptId, unless_told_within: Duration) {
        let (owner, demand) = (attempt_id.record.owner, self.tasks[&attempt_id].batch.template.demand.clone());
        let key = (owner, demand.clone());
        if self.crowding.told_full.get(&key).is_none_or(|&at| self.now - at >= unless_told_within) {
            self.crowding.told_full.insert(key, self.now);
            self.tell_owner(owner, NodeToOwner::ResourcesBusy(demand));
        }
    }

    pub(super) fn report_free(&mut self) {
        let spare = |(owner, demand): &(OwnerId, Resources), _: &mut Time| {
            let job = self.clients.get(owner).and_then(|client| self.jobs.get(&client.job()?));
            job.is_none_or(|job| self.slots.fits(demand) && job.queue(demand).is_none())
        };
        for ((owner, demand), _) in self.crowding.told_full.extract_if(spare).collect::<Vec<_>>() {
            self.tell_owner(owner, NodeToOwner::ResourcesAvailable(demand));
        }
    }

    pub(crate) fn on_recall_queued_tasks(&mut self, owner: OwnerId, demand: Resources, most: u32) {
        let queue = self.client(owner).job().and_then(|job| self.jobs.get(&job)?.queue(&demand));
        let theirs = queue.into_iter().flat_map(|queue| queue.values().rev().copied());
        let mut theirs: Vec<AttemptId> =
            theirs.filter(|attempt_id| attempt_id.record.owner == owner).take(most as usize + 1).collect();
        let more = theirs.len() > most as usize;
        theirs.truncate(most as usize);
        theirs.into_iter().for_each(|attempt_id| self.end_task(attempt_id, AttemptResult::NotStarted));
        if !more && let Some(told_at) = self.crowding.told_full.get_mut(&(owner, demand.clone())) {
            *told_at = Time(0);
        }
        self.tell_owner(owner, NodeToOwner::QueuedTasksRecalled { demand, more });
        self.dispatch.stir();
    }
}
