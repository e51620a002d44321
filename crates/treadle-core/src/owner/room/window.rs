//! Lets a stage that waits for room go on as fast as its results are dropped.
//!
//! An estimate assumes that every result is kept. So a stopped stage runs the tasks that its next reader waits for, and runs
//! more once the owner holds no more than it did before them. A stage whose results are kept gains only one task by that.

use std::collections::BTreeSet;

use crate::owner::objects::{Objects, Watcher};
use crate::owner::session::Context;
use crate::{BUDGET, Set};

/// How many readers are served while nothing is dropped. A program may get a batch one by one before it drops it.
const MOST_STEPS: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct Window {
    /// The least that the owner has held since the first step, and the number of steps since it last held that little.
    floor: Option<(u64, u32)>,
    /// The latest step's tasks that have yet to end.
    running: Set<u64>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Sizes {
    pub held: u64,
    /// How much more than its floor the owner may hold.
    pub window: u64,
    pub result: u64,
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
        let Some((floor, _)) = &mut self.floor else { return false };
        let was_in_window = self.running.remove(&serial);
        *floor += if was_in_window { 0 } else { bytes };
        was_in_window
    }

    /// Chooses the held tasks that are to run now. If a reader needs more at once than the window takes, it is given one.
    pub fn step(&mut self, ctx: &Context, objects: &Objects, held: &BTreeSet<u64>, sizes: Sizes) -> Vec<u64> {
        let result = sizes.result.max(1);
        let (floor, steps) = self.floor.get_or_insert((sizes.held, 0));
        *floor = sizes.held.min(*floor);
        let growth = sizes.held - *floor;
        let is_at_floor = growth < result.div_ceil(2);
        *steps = if is_at_floor { 0 } else { *steps };
        let fitting = (sizes.window.saturating_sub(growth) / result).min(BUDGET as u64) as usize;
        if !self.running.is_empty() || *steps >= MOST_STEPS || (fitting == 0 && !is_at_floor) {
            return Vec::new();
        }
        let mut wanted = wanted_together(ctx, objects, held, fitting + 1);
        if wanted.len() > fitting {
            wanted.truncate(usize::from(is_at_floor));
        }
        *steps += u32::from(!wanted.is_empty());
        self.running.extend(&wanted);
        wanted
    }
}

/// Lists the neighbouring tasks that one reader waits for. A blocked call comes first, and then the earliest task's reader.
fn wanted_together(ctx: &Context, objects: &Objects, held: &BTreeSet<u64>, most: usize) -> Vec<u64> {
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
    let Some((lead, reader)) = first(&is_blocked).or_else(|| first(&|_| true)) else { return Vec::new() };
    let is_wanted = |serial: &&u64| readers(**serial).any(|it| it == reader);
    let (later, earlier) = (held.range(lead..), held.range(..lead).rev());
    later.take_while(is_wanted).chain(earlier.take_while(is_wanted)).take(most).copied().collect()
}
