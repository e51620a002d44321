//! What the earlier lives' workers had seen of the file systems, and whether this life would see the same.
//!
//! A worker may keep whatever it has seen, so a result rests on all its worker's sightings so far. This life may change a file at
//! any time, so each candidate needs a *check* that began after its inputs were ready. One check serves all that wait for it.

use std::mem;

use crate::Map;
use crate::owner::session::Context;
use crate::owner::types::Answer;
use crate::protocol::effects::{Horizon, Sighting, Sightings};
use crate::protocol::ids::{OperationId, OwnerId, RecordId};

#[derive(Debug, Default)]
pub(super) struct Checks {
    /// Each worker's sightings, up to the first that the ledgers lack.
    earlier: Map<OwnerId, Vec<Sighting>>,
    waiting: Vec<(RecordId, Horizon)>,
    being_checked: Vec<(RecordId, Horizon)>,
    /// The check under way has the sightings within each of these, in turn.
    asked: Vec<Horizon>,
    idle_checker: Option<OperationId>,
    /// Some task of this life may have changed a node's copy of the shipped files, which the driver cannot look at.
    pub may_have_changed_copies: bool,
}

impl Checks {
    pub fn new(mut reports: Vec<Sightings>) -> Self {
        reports.sort_by_key(|it| it.horizon.count);
        let mut earlier = Map::<OwnerId, Vec<Sighting>>::default();
        for Sightings { horizon, latest } in reports {
            let known = earlier.entry(horizon.worker).or_default();
            if known.len() + latest.len() == horizon.count {
                known.extend(latest);
            }
        }
        Self { earlier, ..Self::default() }
    }

    fn within(&self, horizon: Horizon) -> Option<&[Sighting]> {
        self.earlier.get(&horizon.worker)?.get(..horizon.count)
    }

    /// Returns false if it is not known what the candidate's worker had seen.
    pub fn request(&mut self, ctx: &mut Context, id: RecordId, horizon: Horizon) -> bool {
        let is_known = self.within(horizon).is_some();
        if is_known {
            self.waiting.push((id, horizon));
            self.begin(ctx);
        }
        is_known
    }

    /// Takes whether each sighting of the last check still holds. Returns that check's candidates, and whether each has passed.
    pub fn end(&mut self, ctx: &mut Context, mut holds: &[bool], next: OperationId) -> Vec<(RecordId, bool)> {
        let mut unchanged = Map::<OwnerId, usize>::default();
        let is_in_doubt = |it: &Sighting| self.may_have_changed_copies && *it == Sighting::ShippedFiles;
        for &horizon in &self.asked {
            let of_worker = holds.split_off(..horizon.count).unwrap_or_default();
            let pairs = of_worker.iter().zip(&self.earlier[&horizon.worker]);
            unchanged.insert(horizon.worker, pairs.take_while(|&(&holds, it)| holds && !is_in_doubt(it)).count());
        }
        let checked = mem::take(&mut self.being_checked);
        self.idle_checker = Some(next);
        self.begin(ctx);
        checked.into_iter().map(|(id, horizon)| (id, horizon.count <= unchanged[&horizon.worker])).collect()
    }

    fn begin(&mut self, ctx: &mut Context) {
        let Some(operation) = self.idle_checker.take_if(|_| !self.waiting.is_empty()) else { return };
        self.being_checked = mem::take(&mut self.waiting);
        let mut widest = Map::<OwnerId, usize>::default();
        for (_, horizon) in &self.being_checked {
            let count = widest.entry(horizon.worker).or_default();
            *count = horizon.count.max(*count);
        }
        self.asked = widest.into_iter().map(|(worker, count)| Horizon { worker, count }).collect();
        let sightings = self.asked.iter().filter_map(|&it| self.within(it)).flatten().cloned().collect();
        ctx.answer(operation, Answer::SightingsToCheck(sightings));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_record;

    #[test]
    fn reports_count_in_any_order_and_nothing_counts_after_one_that_was_lost() {
        let horizon = |count| Horizon { worker: sample_record(1).owner, count };
        let report = |count, new| Sightings { horizon: horizon(count), latest: vec![Sighting::ShippedFiles; new] };
        let checks = Checks::new(vec![report(3, 1), report(5, 1), report(2, 2), report(3, 1)]);
        assert_eq!([2, 3, 4, 5].map(|count| checks.within(horizon(count)).is_some()), [true, true, false, false]);
    }
}
