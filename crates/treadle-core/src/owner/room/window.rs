//! Lets a stage that waits for room use the job's allowance, which is counted in the bytes that the owner really holds.
//!
//! An estimate assumes that every result is kept, and that the rest are like the sample. So a stopped stage still runs the tasks
//! that its next reader waits for, until the owner has grown by its allowance, and runs more as results are dropped.

use std::collections::BTreeSet;

use crate::owner::objects::{Objects, Watcher};
use crate::owner::session::Context;
use crate::{BUDGET, Set};

#[derive(Debug, Default)]
pub(super) struct Window {
    /// The least that the owner has held since the first step.
    floor: Option<u64>,
    /// The latest step's tasks that have yet to end.
    running: Set<u64>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Sizes {
    pub held: u64,
    /// How much more than its floor the owner may hold.
    pub window: u64,
    /// How many stages share that.
    pub stages: usize,
    /// Whether the job is to be refused unless it gets on.
    pub is_stuck: bool,
}

impl Window {
    pub fn has(&self, serial: u64) -> bool {
        self.running.contains(&serial)
    }

    pub fn is_at_rest(&self) -> bool {
        self.running.is_empty()
    }

    /// Returns whether the task was one of the window's. One that was sent before the stage was stopped raises the floor.
    pub fn on_ended(&mut self, serial: u64, bytes: u64) -> bool {
        let Some(floor) = &mut self.floor else { return false };
        let was_in_window = self.running.remove(&serial);
        *floor += if was_in_window { 0 } else { bytes };
        was_in_window
    }

    /// Chooses the held tasks that are to run now, each of which is expected to store `result` bytes.
    pub fn step(
        &mut self,
        ctx: &Context,
        objects: &Objects,
        held: &BTreeSet<u64>,
        sizes: Sizes,
        result: u64,
    ) -> Vec<u64> {
        let result = result.max(1);
        let floor = self.floor.get_or_insert(sizes.held);
        *floor = sizes.held.min(*floor);
        let growth = sizes.held - *floor;
        let is_at_floor = growth < result.div_ceil(2);
        let fitting_in = |bytes: u64| (bytes.saturating_sub(growth) / result).min(BUDGET as u64) as usize;
        let fitting = fitting_in(sizes.window);
        if !self.running.is_empty() || (fitting == 0 && !is_at_floor) {
            return Vec::new();
        }
        let wanted = match wanted_together(ctx, objects, held, fitting + 1) {
            Some((_, wanted)) if wanted.len() <= fitting / sizes.stages => wanted,
            Some((reader, mut wanted)) => {
                // Some of its inputs are of no use to a task, so they take room only to test an estimate that would fail it.
                let is_task = matches!(reader, Watcher::InputList(_) | Watcher::Task(_));
                let is_futile = is_task && wanted.len() > fitting && !sizes.is_stuck;
                // The results may be larger than expected, so each step leaves half of what is left.
                wanted.truncate(if is_futile { usize::from(is_at_floor) } else { (fitting / sizes.stages / 2).max(1) });
                wanted
            }
            // The program may be polling. Half of the allowance is kept for a reader that starts elsewhere.
            None if sizes.is_stuck => held.iter().take(fitting_in(sizes.window / 2) / sizes.stages).copied().collect(),
            None => Vec::new(),
        };
        self.running.extend(&wanted);
        wanted
    }
}

/// Finds one reader, and the neighbouring tasks that it waits for. A blocked call comes first, and then the earliest task's reader.
fn wanted_together(ctx: &Context, objects: &Objects, held: &BTreeSet<u64>, most: usize) -> Option<(Watcher, Vec<u64>)> {
    let readers = |serial: u64| {
        let watchers = objects.get(ctx.own_record(serial)).map_or(&[][..], |record| record.watchers());
        watchers.iter().map(|&watcher| match watcher {
            Watcher::Operation(operation, _) => Watcher::Operation(operation, 0),
            Watcher::CompletionQueue { queue, .. } => Watcher::CompletionQueue { queue, token: 0 },
            other => other,
        })
    };
    // Programs read from one end or from the other, and a stage may have millions of tasks.
    let ends = || held.iter().take(BUDGET).chain(held.iter().rev().take(BUDGET));
    let first = |test: &dyn Fn(&Watcher) -> bool| ends().find_map(|&it| Some((it, readers(it).find(test)?)));
    let is_blocked = |it: &Watcher| matches!(*it, Watcher::Operation(operation, _) if ctx.is_unanswered(operation));
    let (lead, reader) = first(&is_blocked).or_else(|| first(&|_| true))?;
    let is_wanted = |serial: &&u64| readers(**serial).any(|it| it == reader);
    let (later, earlier) = (held.range(lead..), held.range(..lead).rev());
    Some((reader, later.take_while(is_wanted).chain(earlier.take_while(is_wanted)).take(most).copied().collect()))
}
