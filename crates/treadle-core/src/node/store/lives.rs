//! Keeps the results of a named run's drivers after those have died, for a later life to adopt.
//!
//! While a run has no living driver its results are repaired like any others. But they are the first to be spilled, and they
//! are deleted if a replica finds no other room.

use std::ops::Range;

use super::{Part, Store};
use crate::Set;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, JobId, OwnerId, RecordId};
use crate::protocol::resume::Holding;
use crate::ref_counts::RefCounts;

impl Store {
    /// Keeps these drivers' results until each is forgotten, and makes the latest of them responsible for all.
    pub fn keep_lives(&mut self, ctx: &Context, drivers: impl Iterator<Item = OwnerId>, latest: OwnerId) {
        for driver in drivers {
            self.worker_jobs.keep(driver, JobId { driver: latest });
            // The new life then hears soon of the copies that its ledgers do not name, and deletes the orphans.
            self.parts.reset_ages_of(ctx.now(), driver);
            // It may also adopt a result that an earlier life had freed, and that only a pin has kept.
            self.wanted_by_owners.retain(|attempt_id, _| attempt_id.record.owner != driver);
        }
        self.review_lives(ctx);
    }

    /// The driver's results are deleted, unless a living driver is responsible for them.
    pub fn forget_life(&mut self, ctx: &Context, driver: OwnerId) {
        self.worker_jobs.stop_keeping(driver);
        self.review_lives(ctx);
        let responsible = self.worker_jobs.responsible_for(ctx, driver);
        if ctx.is_dead(responsible) {
            self.end_job(JobId { driver: responsible });
        }
    }

    pub fn is_kept_for_a_run(&self, attempt_id: AttemptId) -> bool {
        self.worker_jobs.is_kept(attempt_id.record.owner)
    }

    /// Call this when a run may have lost its driver, or have got a new one.
    pub(super) fn review_lives(&mut self, ctx: &Context) {
        let is_dormant = |it: &OwnerId| ctx.is_dead(self.worker_jobs.responsible_for(ctx, *it));
        let dormant: Set<_> = self.worker_jobs.kept().filter(is_dormant).collect();
        if dormant != self.dormant_lives {
            self.spill_manager.has_dormant_runs = !dormant.is_empty();
            self.dormant_lives = dormant;
            self.rank_for_spilling();
        }
    }

    pub(super) fn delete_dormant_results(&mut self) {
        self.dormant_lives.clone().into_iter().for_each(|driver| self.free_all_of(driver));
    }

    /// Lists the undamaged pieces of these drivers' tasks.
    pub fn holdings_of(&self, drivers: &Set<OwnerId>) -> Vec<Holding> {
        if drivers.iter().all(|&driver| self.parts.bytes_of_owner(driver) == 0) {
            return Vec::new();
        }
        let is_wanted = |it: &AttemptId| it.record.item == 0 && drivers.contains(&it.record.owner);
        let mut attempt_ids = Vec::from_iter(self.parts.iter().map(|(it, _)| it).filter(is_wanted));
        attempt_ids.dedup();
        self.list_holdings(attempt_ids)
    }

    /// Lists the undamaged pieces that the store has admitted of these attempts, which are in order.
    pub fn list_holdings(&self, attempt_ids: Vec<AttemptId>) -> Vec<Holding> {
        let mut holdings: Vec<Holding> = Vec::new();
        for attempt_id in attempt_ids {
            let parts = self.parts.of(attempt_id).iter();
            let indices = undamaged_pieces(parts.filter(|part| !self.spill_manager.is_awaiting_room(part.id)));
            let next = |Holding { first, count, .. }: &Holding| AttemptId {
                record: RecordId { serial: first.record.serial + u64::from(*count), ..first.record },
                ..*first
            };
            match holdings.last_mut() {
                Some(last) if next(last) == attempt_id && last.indices == indices => last.count += 1,
                _ => holdings.push(Holding { first: attempt_id, count: 1, indices }),
            }
        }
        holdings
    }
}

fn undamaged_pieces<'a>(parts: impl Iterator<Item = &'a Part>) -> Vec<Range<u32>> {
    let mut pieces = RefCounts::default();
    for part in parts {
        if part.flaws.is_empty() && part.contents.count() == part.indices.len() {
            pieces.add(part.indices.clone());
        } else {
            let indices = Vec::from_iter(part.contents.iter().map(|(index, _)| index).filter(|&it| part.has(it)));
            indices.chunk_by(|a, b| a + 1 == *b).for_each(|run| pieces.add(run[0]..run[0] + run.len() as u32));
        }
    }
    pieces.support()
}
