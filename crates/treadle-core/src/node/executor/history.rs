//! Remembers when a job's latest tasks ran on this node, for timelines.
//!
//! Nodes keep the history and owners do not, because a node sees the tasks of every owner, and a driver is busy enough.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::protocol::ids::OwnerId;
use crate::protocol::message::{HistoryPage, LIST_LIMIT, PastRun};
use crate::protocol::time::Time;

#[derive(Debug, Default)]
pub(super) struct History {
    /// The latest runs, oldest first.
    runs: VecDeque<Run>,
    /// How many older runs have been dropped. Runs are numbered from the job's first run on this node.
    forgotten: u64,
}

#[derive(Debug)]
struct Run {
    name: Arc<str>,
    /// By the clock that includes pauses.
    ended_at: Time,
    micros: u64,
    worker: u32,
    has_failed: bool,
}

impl History {
    pub fn add(
        &mut self,
        capacity: usize,
        name: &str,
        worker: OwnerId,
        has_failed: bool,
        ended_at: Time,
        took: Duration,
    ) {
        // Consecutive runs mostly have the same name, and then share one allocation.
        let name =
            self.runs.back().filter(|last| *last.name == *name).map_or_else(|| name.into(), |last| last.name.clone());
        if self.runs.len() >= capacity {
            self.runs.pop_front();
            self.forgotten += 1;
        }
        self.runs.push_back(Run { name, ended_at, micros: took.as_micros() as u64, worker: worker.number, has_failed });
    }

    pub fn last_end_on(&self, worker: OwnerId) -> Option<Time> {
        self.runs.iter().rfind(|run| run.worker == worker.number).map(|run| run.ended_at)
    }

    /// Returns the latest runs whose numbers are below `before`, newest first.
    pub fn page(&self, real_now: Time, before: u64) -> HistoryPage {
        let end = before.saturating_sub(self.forgotten).min(self.runs.len() as u64) as usize;
        let start = end.saturating_sub(LIST_LIMIT);
        let describe = |run: &Run| PastRun {
            name: run.name.clone(),
            worker: run.worker,
            ended_ago: real_now - run.ended_at,
            took: Duration::from_micros(run.micros),
            failed: run.has_failed,
        };
        let earlier = before.min(self.forgotten + start as u64);
        HistoryPage { runs: self.runs.range(start..end).rev().map(describe).collect(), earlier }
    }
}
