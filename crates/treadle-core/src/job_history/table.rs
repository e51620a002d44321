//! A bounded set of job records, which keeps the greatest version of each.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::clock::Stamp;
use super::record::{JobRecord, Version};
use crate::protocol::ids::JobId;

const MOST_RECORDS: usize = 2000;
const MOST_BYTES: usize = 32 << 20;

/// When the table is full, it drops the jobs that were last seen longest ago.
#[derive(Debug, Default)]
pub struct Table {
    records: BTreeMap<JobId, Arc<JobRecord>>,
    /// The sum of the records' sizes.
    bytes: usize,
    generation: u64,
    /// The recency of the latest record that has been dropped for lack of room.
    horizon: Option<(Stamp, u64)>,
}

impl Table {
    /// Returns a number that rises whenever the table changes.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn records(&self) -> impl Iterator<Item = &Arc<JobRecord>> {
        self.records.values()
    }

    pub fn get(&self, job: JobId) -> Option<&Arc<JobRecord>> {
        self.records.get(&job)
    }

    /// Whether this version of the job's record is later than the one in the table.
    pub fn lacks(&self, job: JobId, version: Version) -> bool {
        self.get(job).is_none_or(|known| known.version() < version)
    }

    pub fn merge(&mut self, record: Arc<JobRecord>) {
        // A record from before the horizon may be a stale copy of one whose outcome has been dropped.
        let may_be_stale = || self.get(record.id).is_none() && Some(record.recency()) <= self.horizon;
        if !self.lacks(record.id, record.version()) || (!record.state.is_final() && may_be_stale()) {
            return;
        }
        self.generation += 1;
        self.bytes += record.bytes();
        self.bytes -= self.records.insert(record.id, record).map_or(0, |earlier| earlier.bytes());
        while (self.records.len() > MOST_RECORDS || self.bytes > MOST_BYTES)
            && let Some(oldest) = self.records().min_by_key(|record| record.recency()).cloned()
        {
            self.records.remove(&oldest.id);
            self.bytes -= oldest.bytes();
            self.horizon = self.horizon.max(Some(oldest.recency()));
        }
    }

    pub fn remove(&mut self, job: JobId) {
        if let Some(record) = self.records.remove(&job) {
            self.generation += 1;
            self.bytes -= record.bytes();
        }
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.records().map(|record| record.bytes()).sum::<usize>());
        assert!(self.records.len() <= MOST_RECORDS && self.bytes <= MOST_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::record::JobState;
    use super::*;
    use crate::protocol::ids::{NodeId, OwnerId};

    fn record(nth: u32) -> JobRecord {
        let node = NodeId::from_bits(1);
        let job = JobId { driver: OwnerId::driver(node, nth) };
        JobRecord { last_seen_ms: nth.into(), ..JobRecord::new(job, Default::default(), node) }
    }

    fn merged(records: impl IntoIterator<Item = JobRecord>) -> Vec<Arc<JobRecord>> {
        let mut table = Table::default();
        records.into_iter().for_each(|record| table.merge(record.into()));
        table.check_invariants();
        table.records().cloned().collect()
    }

    proptest! {
        #[test]
        fn the_order_in_which_versions_arrive_does_not_matter(
            versions in prop::collection::vec((0..3u32, 0..3u32, 0..3u64, any::<bool>()), 0..30),
        ) {
            let records = versions.iter().map(|&(nth, moves, revision, is_final)| {
                let state = if is_final { JobState::Failed } else { JobState::Running };
                JobRecord { moves, revision, state, ..record(nth) }
            });
            prop_assert_eq!(merged(records.clone()), merged(records.clone().rev().chain(records)));
        }
    }

    #[test]
    fn a_full_table_keeps_the_latest_jobs_even_if_an_old_disk_offers_earlier_ones() {
        let kept = merged((0..3000).chain(0..10).map(record));
        assert_eq!((kept.len(), kept[0].last_seen_ms), (MOST_RECORDS, 1000));

        let with_output = |mut record: JobRecord| {
            record.output.text = "x".repeat(1 << 20);
            record
        };
        let kept = merged((0..100).map(record).map(with_output));
        assert_eq!((kept.len(), kept[0].last_seen_ms), (31, 69));

        // There is room for this small record, but the job's outcome may be among what was dropped.
        assert_eq!(merged((0..100).map(record).map(with_output).chain([record(5)])), kept);
    }
}
