//! Keeps one job from filling the node under the others. Beyond the store's size, a job may hold at most fifteen times the room
//! that is left. So a job that is alone gets all but a sixteenth of the disks, and the largest of several is refused first. See
//! journal/disk-shares.md.
//!
//! What a user's ended jobs have left published counts as one job, and also against each of that user's living jobs.

use std::sync::Arc;

use super::parts::PartTable;
use super::worker_jobs::WorkerJobs;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::publishing::Label;
use crate::protocol::time::Time;
use crate::protocol::timing::DISK_UNUSABLE_AFTER;
use crate::{Map, Set};

const HELD_OVER_LEFT: u64 = 15;

#[derive(Debug, Default)]
pub(super) struct JobShares {
    /// What all the spill files together may take, and when that was measured. The probes of a working disk keep it recent.
    disk_size: Option<(u64, Time)>,
    /// The processes of which only published pieces are left, each with a label that names their publisher.
    publishers: Map<OwnerId, Arc<Label>>,
    /// The user of each job that has given this node work.
    users: Map<JobId, String>,
}

impl JobShares {
    pub fn on_disk_measured(&mut self, now: Time, bytes: u64) {
        self.disk_size = Some((bytes, now));
    }

    pub fn disk_bytes(&self) -> Option<u64> {
        self.disk_size.map(|(bytes, _)| bytes)
    }

    pub fn set_publisher(&mut self, creator: OwnerId, label: Option<Arc<Label>>) {
        self.publishers.remove(&creator);
        self.publishers.extend(label.map(|label| (creator, label)));
    }

    pub fn has_only_published(&self, creator: OwnerId) -> bool {
        self.publishers.contains_key(&creator)
    }

    pub fn set_user(&mut self, job: JobId, user: Option<&str>) {
        self.users.remove(&job);
        self.users.extend(user.map(|user| (job, user.to_owned())));
    }

    /// Returns the processes whose jobs hold more than they may, with the parts that wait for room.
    pub fn owners_beyond(&self, now: Time, capacity: u64, parts: &PartTable, jobs: &WorkerJobs) -> Set<OwnerId> {
        let disk_size = self.disk_size.filter(|&(_, measured_at)| now - measured_at < DISK_UNUSABLE_AFTER);
        let Some((disk_bytes, _)) = disk_size else { return Set::default() };
        let stored = parts.memory_bytes() + parts.spilled_bytes();
        let left = capacity.saturating_add(disk_bytes).saturating_sub(stored);
        let most = left.saturating_mul(HELD_OVER_LEFT).saturating_add(capacity);
        if stored <= most {
            return Set::default();
        }
        let (mut held, driver_of) = (Map::<OwnerId, u64>::default(), |it| jobs.job_of(it).map_or(it, |job| job.driver));
        let mut published = Map::<&str, u64>::default();
        for (owner, bytes) in parts.bytes_by_owner() {
            match self.publishers.get(&owner) {
                Some(label) => *published.entry(&label.user).or_default() += bytes,
                None => *held.entry(driver_of(owner)).or_default() += bytes,
            }
        }
        let charged = |owner| match self.publishers.get(&owner) {
            Some(label) => published[&*label.user],
            None => {
                let driver = driver_of(owner);
                held[&driver] + self.users.get(&JobId { driver }).and_then(|it| published.get(&**it)).unwrap_or(&0)
            }
        };
        parts.owners().filter(|&owner| charged(owner) > most).collect()
    }
}
