//! All that one process has measured of attempts. Unlike a [`Profile`], which has medians, two of these can be added up.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::histogram::Histogram;
use super::node_speeds::NodeSpeeds;
use super::{FunctionProfile, NotableRun, Profile, Timeline, Usage};
use crate::protocol::ids::NodeId;
use crate::protocol::progress::place_by_name;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    functions: Vec<FunctionMeasurements>,
    spilled_bytes: u64,
    overflowed_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct FunctionMeasurements {
    name: Arc<str>,
    is_of_actor: bool,
    attempts: u64,
    running_us: Histogram,
    queued_us: Histogram,
    fetching_us: Histogram,
    saving_us: Histogram,
    input_bytes: Histogram,
    memory_bytes: Histogram,
    memory_kills: u64,
    killed_us: u64,
    spilled_bytes: u64,
    first_start_us: u64,
    last_end_us: u64,
    timeline: Timeline,
    longest: Option<NotableRun<NodeId>>,
    largest: Option<NotableRun<NodeId>>,
    nodes: NodeSpeeds,
}

/// One attempt, as its owner sees it when the report arrives. Times of day count from the owner's start.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub node: NodeId,
    pub is_of_actor: bool,
    pub ready_us: u64,
    pub reported_us: u64,
    pub took_us: u64,
    pub usage: Usage,
}

impl Measurements {
    pub fn is_empty(&self) -> bool {
        self.functions.is_empty() && self.spilled_bytes == 0
    }

    #[inline]
    fn of(&mut self, name: &str) -> &mut FunctionMeasurements {
        let new = |name| FunctionMeasurements { name, first_start_us: u64::MAX, ..Default::default() };
        let place = place_by_name(&mut self.functions, name, |function| &function.name, new);
        &mut self.functions[place]
    }

    /// Returns the name under which a function is counted.
    pub fn listed_name(&mut self, function: &str) -> Arc<str> {
        self.of(function).name.clone()
    }

    #[inline]
    pub fn add_run(&mut self, function: &str, run: Run) {
        self.of(function).add(run);
    }

    pub fn add_memory_kill(&mut self, function: &str, after_us: u64) {
        let function = self.of(function);
        (function.memory_kills, function.killed_us) = (function.memory_kills + 1, function.killed_us + after_us);
    }

    pub fn add_spill(&mut self, function: Option<&str>, bytes: u64, has_overflowed: bool) {
        self.spilled_bytes += bytes;
        self.overflowed_bytes += if has_overflowed { bytes } else { 0 };
        function.into_iter().for_each(|name| self.of(name).spilled_bytes += bytes);
    }

    /// Adds what a process has measured that started `later_us` after this one.
    pub fn merge(&mut self, other: &Self, later_us: u64) {
        other.functions.iter().for_each(|function| self.of(&function.name).merge(function, later_us));
        self.spilled_bytes += other.spilled_bytes;
        self.overflowed_bytes += other.overflowed_bytes;
    }

    pub fn profile(&self, name_of: impl Fn(NodeId) -> String) -> Profile {
        let functions = self.functions.iter().map(|function| function.profile(&name_of)).collect();
        let (spilled_bytes, overflowed_bytes) = (self.spilled_bytes, self.overflowed_bytes);
        Profile { functions, spilled_bytes, overflowed_bytes, ..Profile::default() }
    }
}

impl FunctionMeasurements {
    #[inline]
    fn add(&mut self, Run { node, is_of_actor, ready_us, reported_us, took_us, usage }: Run) {
        let [fetching_us, blocked_us, saving_us] = [usage.fetching, usage.blocked, usage.saving].map(|it| it.0.into());
        let end_us = reported_us.saturating_sub(saving_us);
        let start_us = end_us.saturating_sub(took_us);
        let (running_us, input_bytes) = (took_us.saturating_sub(blocked_us), u64::from(usage.input_kib) << 10);
        (self.is_of_actor, self.attempts) = (is_of_actor, self.attempts + 1);
        self.running_us.add(running_us);
        self.queued_us.add(start_us.saturating_sub(ready_us + fetching_us));
        self.fetching_us.add(fetching_us + blocked_us);
        self.saving_us.add(saving_us);
        self.input_bytes.add(input_bytes);
        self.memory_bytes.add(u64::from(usage.memory_mib) << 20);
        (self.first_start_us, self.last_end_us) = (self.first_start_us.min(start_us), self.last_end_us.max(end_us));
        self.timeline.add(start_us..end_us, running_us);
        self.nodes.add(node, running_us, input_bytes);
        self.consider(NotableRun { node, running_us, fetching_us: fetching_us + blocked_us, input_bytes, end_us });
    }

    #[inline]
    fn consider(&mut self, run: NotableRun<NodeId>) {
        if self.longest.as_ref().is_none_or(|longest| run.running_us > longest.running_us) {
            self.longest = Some(run);
        }
        if self.largest.as_ref().is_none_or(|largest| run.input_bytes > largest.input_bytes) {
            self.largest = Some(run);
        }
    }

    fn merge(&mut self, other: &Self, later_us: u64) {
        self.spilled_bytes += other.spilled_bytes;
        (self.memory_kills, self.killed_us) =
            (self.memory_kills + other.memory_kills, self.killed_us + other.killed_us);
        if other.attempts == 0 {
            return;
        }
        (self.is_of_actor, self.attempts) = (other.is_of_actor, self.attempts + other.attempts);
        self.running_us.merge(&other.running_us);
        self.queued_us.merge(&other.queued_us);
        self.fetching_us.merge(&other.fetching_us);
        self.saving_us.merge(&other.saving_us);
        self.input_bytes.merge(&other.input_bytes);
        self.memory_bytes.merge(&other.memory_bytes);
        self.first_start_us = self.first_start_us.min(other.first_start_us + later_us);
        self.last_end_us = self.last_end_us.max(other.last_end_us + later_us);
        self.timeline.merge(&other.timeline, other.first_start_us..other.last_end_us, |time| time + later_us);
        self.nodes.merge(&other.nodes);
        for run in [other.longest, other.largest].into_iter().flatten() {
            self.consider(NotableRun { end_us: run.end_us + later_us, ..run });
        }
    }

    fn profile(&self, name_of: &impl Fn(NodeId) -> String) -> FunctionProfile {
        let named = |NotableRun { node, running_us, fetching_us, input_bytes, end_us }| NotableRun {
            node: name_of(node),
            running_us,
            fetching_us,
            input_bytes,
            end_us,
        };
        FunctionProfile {
            name: self.name.clone(),
            is_of_actor: self.is_of_actor,
            attempts: self.attempts,
            running_us: self.running_us.spread(self.attempts),
            queued_us: self.queued_us.spread(self.attempts),
            fetching_us: self.fetching_us.spread(self.attempts),
            saving_us: self.saving_us.spread(self.attempts),
            input_bytes: self.input_bytes.spread(self.attempts),
            memory_bytes: self.memory_bytes.spread(self.memory_bytes.count_above_zero()),
            memory_kills: self.memory_kills,
            killed_us: self.killed_us,
            spilled_bytes: self.spilled_bytes,
            first_start_us: self.first_start_us.min(self.last_end_us),
            last_end_us: self.last_end_us,
            timeline: self.timeline.clone(),
            longest: self.longest.map(named),
            largest: self.largest.map(named),
            slow_node: self.nodes.slowest(name_of),
        }
    }
}
