//! Keeps published pieces when their owner frees them, and when their job ends.
//!
//! Every deletion that an owner or a job's end causes passes through here. What is left of a pinned attempt is what its owner
//! still wants together with what is pinned, so the rest goes at once, and a pinned piece goes with its last pin.

use std::sync::Arc;

use super::{LivePieces, PinTable, Store};
use crate::Set;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::publishing::{Label, PinBlock, PushedPins, Tenure, VersionId};
use crate::protocol::task::Job;
use crate::ref_counts::RefCounts;

impl Store {
    pub fn pins(&self) -> &PinTable {
        &self.pins
    }

    /// What a change sets free is deleted at the next tick.
    pub fn pins_mut(&mut self) -> &mut PinTable {
        &mut self.pins
    }

    pub fn pin(&mut self, ctx: &mut Context, tenure: Tenure, blocks: &[PinBlock]) {
        self.pins.add(ctx, tenure, blocks);
    }

    /// Lists, in order, the attempts that a version pins and of which anything is stored here.
    pub fn attempts_of_version(&self, id: VersionId) -> Vec<AttemptId> {
        let mut attempt_ids = Vec::from_iter(self.pins.attempts_of(id).filter(|&it| !self.parts.of(it).is_empty()));
        attempt_ids.sort_unstable();
        attempt_ids
    }

    /// Lists the names of which something is stored here.
    pub fn published_here(&self, ctx: &Context) -> Vec<Arc<Label>> {
        let has_any = |id| self.pins.attempts_of(id).any(|it| !self.parts.of(it).is_empty());
        self.pins.listed(ctx).filter(|it| has_any(it.id)).map(|it| it.label).collect()
    }

    pub fn pins_to_push(&self, ctx: &Context, attempt_id: AttemptId) -> Option<Box<PushedPins>> {
        self.pins.is_pinned(attempt_id).then(|| {
            let has_job_ended = self.job_of(attempt_id).is_some_and(|job| ctx.is_dead(job.driver));
            Box::new(PushedPins { has_job_ended, pins: self.pins.tenures_of(ctx, attempt_id) })
        })
    }

    /// Call this before the replica is stored, and after its job's driver has been marked as dead if it is.
    pub fn on_pins_pushed(&mut self, ctx: &mut Context, attempt_id: AttemptId, job: Option<JobId>, pushed: PushedPins) {
        let ((base, members), creator) = (PinBlock::place_of(attempt_id), attempt_id.record.owner);
        for (tenure, indices) in pushed.pins {
            self.pins.add(ctx, tenure, &[PinBlock { base, members, indices }]);
        }
        job.into_iter().for_each(|job| self.worker_jobs.insert(creator, job));
        if let Some(label) = self.pins.label_of(attempt_id).filter(|_| self.has_no_owner(ctx, creator)) {
            self.job_shares.set_publisher(creator, Some(label.clone()));
        }
    }

    pub fn note_user_of(&mut self, ctx: &Context, job: &Job) {
        if !ctx.is_dead(job.id.driver) {
            self.job_shares.set_user(job.id, Some(&job.origin.user));
        }
    }

    /// Returns whether only a pin could be a reason to keep this process's replicas.
    pub(super) fn has_no_owner(&self, ctx: &Context, creator: OwnerId) -> bool {
        ctx.is_dead(self.worker_jobs.responsible_for(ctx, creator)) && !self.worker_jobs.is_kept(creator)
    }

    /// The owner of a pinned attempt wants only these pieces of it.
    pub(super) fn free_unpinned(&mut self, attempt_id: AttemptId, wanted: Arc<LivePieces>) {
        if self.parts.of(attempt_id).is_empty() {
            return;
        }
        let mut live = RefCounts::default();
        wanted.indices.iter().cloned().chain(self.pins.pinned_pieces(attempt_id)).for_each(|it| live.add(it));
        if live.is_empty() {
            return self.parts.remove(attempt_id);
        }
        let live = LivePieces { indices: live.support(), must_delete: wanted.must_delete };
        self.compactor.request(&self.parts, attempt_id, &live.into());
        self.is_dirty = true;
        if self.pins.is_pinned(attempt_id) {
            self.wanted_by_owners.insert(attempt_id, wanted);
        }
    }

    /// Deletes a process's replicas, except for what is pinned. That counts against its publisher from now on.
    pub(super) fn free_all_of(&mut self, creator: OwnerId) {
        let (nothing, mut publisher) = (Arc::<LivePieces>::default(), None);
        if self.pins.is_empty() {
            self.parts.remove_owner(creator);
        }
        for attempt_id in self.parts.attempts_of(creator) {
            publisher = publisher.or_else(|| self.pins.label_of(attempt_id).cloned());
            self.free_unpinned(attempt_id, nothing.clone());
        }
        self.job_shares.set_publisher(creator, publisher);
    }

    /// Deletes what was kept only for versions that are no longer listed or read.
    pub fn free_unwanted_versions(&mut self, ctx: &Context) {
        let mut creators = Set::default();
        for attempt_id in self.pins.remove_unwanted(ctx) {
            creators.insert(attempt_id.record.owner);
            if let Some(wanted) = self.wanted_by_owners.remove(&attempt_id) {
                self.free_unpinned(attempt_id, wanted);
            }
        }
        creators.retain(|&creator| self.has_no_owner(ctx, creator));
        creators.into_iter().for_each(|creator| self.forget_process(creator));
    }

    /// A process's job has ended. The job is remembered while anything is pinned, since a repair must name it.
    pub(super) fn forget_process(&mut self, creator: OwnerId) {
        self.free_all_of(creator);
        if !self.job_shares.has_only_published(creator) {
            self.worker_jobs.remove(creator);
        }
    }
}
