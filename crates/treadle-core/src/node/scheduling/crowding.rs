//! Telling owners when their tasks are waiting here and when there is room again, and handing back what they recall.

use std::collections::VecDeque;
use std::time::Duration;

use super::tasks::Stage;
use crate::Map;
use crate::ids::{OwnerId, Version};
use crate::message::{Fate, NodeToOwner};
use crate::node::Node;
use crate::resources::Resources;
use crate::time::Time;
use crate::timing::{EXTRA_SLOT_DELAY, TICK};

const REPORT_FULL_AFTER: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub(crate) struct Crowding {
    /// Tasks whose owners are to be told if they are still waiting at that time, soonest first.
    waits: VecDeque<(Time, Version)>,
    told_full: Map<(OwnerId, Resources), Time>,
}

impl Crowding {
    pub fn time_the_wait_of(&mut self, now: Time, version: Version) {
        self.waits.push_back((now + REPORT_FULL_AFTER, version));
    }

    pub fn next_due(&self) -> Option<Time> {
        self.waits.front().map(|(at, _)| *at)
    }
}

impl Node {
    pub(super) fn report_full(&mut self) {
        while let Some(&(at, version)) = self.crowding.waits.front() {
            let waiting = self.tasks.get(&version).filter(|task| task.stage == Stage::Queued);
            if waiting.is_some() && at > self.now {
                break;
            }
            self.crowding.waits.pop_front();
            let Some(task) = waiting else { continue };
            // A task that is about to get a worker of its own is better off here, where its job may have a warm one.
            if self.is_about_to_get_extra_slot(task) {
                self.crowding.waits.push_back((self.now + EXTRA_SLOT_DELAY, version));
            } else {
                self.tell_full(version, TICK);
            }
        }
    }

    pub(super) fn tell_full(&mut self, version: Version, unless_told_within: Duration) {
        let (owner, demand) = (version.record.owner, self.tasks[&version].batch.template.demand.clone());
        let key = (owner, demand.clone());
        if self.crowding.told_full.get(&key).is_none_or(|&at| self.now - at >= unless_told_within) {
            self.crowding.told_full.insert(key, self.now);
            self.tell_owner(owner, NodeToOwner::Full(demand));
        }
    }

    pub(super) fn report_free(&mut self) {
        let spare = |(owner, demand): &(OwnerId, Resources), _: &mut Time| {
            let job = self.clients.get(owner).and_then(|client| self.jobs.get(&client.job()?));
            job.is_none_or(|job| self.slots.fits(demand) && job.queue(demand).is_none())
        };
        for ((owner, demand), _) in self.crowding.told_full.extract_if(spare).collect::<Vec<_>>() {
            self.tell_owner(owner, NodeToOwner::Free(demand));
        }
    }

    pub(crate) fn on_recall(&mut self, owner: OwnerId, demand: Resources, most: u32) {
        let queue = self.client(owner).job().and_then(|job| self.jobs.get(&job)?.queue(&demand));
        let theirs = queue.into_iter().flat_map(|queue| queue.values().rev().copied());
        let mut theirs: Vec<Version> =
            theirs.filter(|version| version.record.owner == owner).take(most as usize + 1).collect();
        let more = theirs.len() > most as usize;
        theirs.truncate(most as usize);
        theirs.into_iter().for_each(|version| self.end_task(version, Fate::Unstarted));
        if !more && let Some(told_at) = self.crowding.told_full.get_mut(&(owner, demand.clone())) {
            *told_at = Time(0);
        }
        self.tell_owner(owner, NodeToOwner::Recalled { demand, more });
        self.dispatch.stir();
    }
}
