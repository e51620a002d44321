//! The ready tasks of one function, and what their results will take.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use super::window::{Sizes, Window};
use crate::Set;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::striping::STRIPE_FROM_PIECES;
use crate::protocol::task::Template;

/// While jobs wait for room, a shuffle runs only this many tasks until the first has shown the size of a result. The tasks may
/// be slow, or wait for each other, so that number about doubles each second.
const SCOUTS: usize = 2;
/// Before a stage is refused or kept waiting for long, up to this many of its tasks are run, from all over it. Its first results
/// may be its largest, and its results may be dropped or take the place of its inputs.
const SAMPLE: usize = 8;

#[derive(Debug)]
pub(super) struct Stage {
    pub template: Arc<Template>,
    /// The tasks that have been ready, and have not ended.
    ready: u64,
    /// What all of the stage's results have taken, and the least that one has.
    made: u64,
    smallest: Option<u64>,
    /// The number and the total size of the results by which the others are estimated.
    measured: (u64, u64),
    /// The size of a result that was heard of before any had been saved.
    foretold: Option<u64>,
    held: BTreeSet<u64>,
    /// The scouts, or the tasks of the sample, that have yet to end. They are never held.
    passes: Set<u64>,
    /// The number and the total size of the sample's results so far. It is forgotten when the stage goes on.
    sample: Option<(u64, u64)>,
    /// What the owner held when the first sample was drawn, and what the stage had made.
    before_sample: Option<(u64, u64)>,
    /// What the owner held apart from the stage's first results.
    held_at_start: Option<u64>,
    scouts: usize,
    window: Window,
}

impl Stage {
    pub fn new(template: Arc<Template>) -> Self {
        let (ready, made, smallest, measured, foretold, held, passes, sample) = Default::default();
        Self {
            template,
            ready,
            made,
            smallest,
            measured,
            foretold,
            held,
            passes,
            sample,
            before_sample: None,
            held_at_start: None,
            scouts: SCOUTS,
            window: Window::default(),
        }
    }

    pub fn add_task(&mut self) {
        self.ready += 1;
    }

    /// `bytes` is `None` for a task that has failed. Returns whether any task is left.
    pub fn remove_task(&mut self, serial: u64, bytes: Option<u64>) -> bool {
        self.ready -= 1;
        let had_pass = !self.passes.is_empty() && self.passes.remove(&serial);
        let was_in_window = self.window.on_ended(serial, bytes.unwrap_or(0));
        if !self.held.is_empty() {
            self.held.remove(&serial);
        }
        if let Some(bytes) = bytes {
            (self.made, self.smallest) = (self.made + bytes, Some(self.smallest.map_or(bytes, |it| it.min(bytes))));
            let tally = self.sample.as_mut().filter(|_| had_pass).unwrap_or(&mut self.measured);
            // The window's tasks are neighbours, and would undo what the sample has shown.
            if !was_in_window {
                *tally = (tally.0 + 1, tally.1 + bytes);
            }
        }
        if had_pass && self.has_been_sampled() {
            self.measured = self.sample.unwrap_or(self.measured);
        }
        self.ready > 0
    }

    /// Counts objects that the tasks have put, and have returned refs to. Those are heard of a little after the results.
    pub fn add_returned_objects(&mut self, bytes: u64) {
        (self.made, self.measured.1) = (self.made + bytes, self.measured.1 + bytes);
    }

    /// Returns whether that is news.
    pub fn foretell(&mut self, result_bytes: u64) -> bool {
        let is_news = self.is_blind();
        if is_news {
            self.foretold = Some(if self.template.second_copy { 2 * result_bytes } else { result_bytes });
        }
        is_news
    }

    pub fn smallest_result(&self) -> u64 {
        self.smallest.unwrap_or(0)
    }

    fn mean_result(&self) -> u64 {
        let (results, bytes) = self.measured;
        bytes.checked_div(results).or(self.foretold).unwrap_or(self.smallest_result())
    }

    fn expected_bytes(&self) -> u64 {
        self.mean_result().saturating_mul(self.ready)
    }

    /// What the remaining tasks will add to an owner that holds this much. If the owner has grown by much less than the stage
    /// has made, since it began or since its first sample, the stage is part of a pipeline, and the rest will not pile up either.
    pub fn bytes_to_come(&self, held: u64, most_tasks: u64) -> u64 {
        let growth_in_pipeline = |(held_before, made_before): (u64, u64)| {
            Some(held.saturating_sub(held_before)).filter(|&growth| growth < (self.made - made_before) / 2)
        };
        let growth = self.before_sample.into_iter().chain([(0, 0)]).find_map(growth_in_pipeline);
        self.mean_result().saturating_mul(self.ready.min(most_tasks)).min(growth.unwrap_or(u64::MAX))
    }

    pub fn note_held(&mut self, held: u64) {
        if self.made > 0 {
            self.held_at_start.get_or_insert(held.saturating_sub(self.made));
        }
    }

    /// Whether a trial has begun before, or the owner has dropped much since the stage began, which may have been its results.
    pub fn is_worth_trying(&self, held: u64) -> bool {
        self.before_sample.is_some() || self.held_at_start.is_some_and(|at_start| held < at_start + self.made / 2)
    }

    pub fn is_larger_than(&self, bytes: u64) -> bool {
        self.made.saturating_add(self.expected_bytes()) > bytes
    }

    /// Whether this may be a large shuffle, of which nothing is known yet.
    pub fn is_blind(&self) -> bool {
        self.smallest.is_none() && self.foretold.is_none() && self.template.returns.pieces() >= STRIPE_FROM_PIECES
    }

    pub fn has_room_for_scout(&self) -> bool {
        self.is_blind() && self.passes.len() < self.scouts
    }

    /// Call this at each tick at which tasks are held.
    pub fn add_scouts(&mut self) {
        if self.is_blind() {
            self.scouts = self.scouts.saturating_add(self.scouts.div_ceil(5));
        }
    }

    /// Holds the task, unless it has a pass or can be a scout. Returns whether it may be sent.
    pub fn pass_or_hold(&mut self, serial: u64) -> bool {
        if self.has_room_for_scout() {
            self.passes.insert(serial);
        }
        let has_pass = self.has_pass(serial);
        if !has_pass {
            self.held.insert(serial);
        }
        has_pass
    }

    pub fn has_pass(&self, serial: u64) -> bool {
        self.passes.contains(&serial) || self.window.has(serial)
    }

    pub fn held_tasks(&self) -> usize {
        self.held.len()
    }

    pub fn holds(&self, serial: u64) -> bool {
        self.held.contains(&serial)
    }

    pub fn release_all(&mut self) -> BTreeSet<u64> {
        (self.sample, self.window) = (None, Window::default());
        mem::take(&mut self.held)
    }

    /// Takes the held tasks, if the sample has been run or is overdue. Any that are held later follow them with no further sample.
    pub fn refuse(&mut self, is_overdue: bool) -> BTreeSet<u64> {
        let has_been_tried = self.has_been_sampled() && self.window.is_at_rest();
        if has_been_tried || is_overdue { mem::take(&mut self.held) } else { BTreeSet::new() }
    }

    /// Releases tasks from all over the stage, unless that has been done. The estimate then rests on them and on later ones.
    /// They are expected to take no more than `most_bytes`, unless a single one does.
    pub fn release_sample(&mut self, held_bytes: u64, most_bytes: u64) -> Vec<u64> {
        if self.held.is_empty() || self.is_blind() || self.sample.is_some() {
            return Vec::new();
        }
        self.before_sample.get_or_insert((held_bytes, self.made));
        let count = (most_bytes / self.mean_result().max(1)).clamp(1, SAMPLE as u64) as usize;
        let sample = Vec::from_iter(self.held.iter().rev().step_by(self.held.len().div_ceil(count)).copied());
        sample.iter().for_each(|serial| _ = self.held.remove(serial));
        (self.passes, self.sample) = (sample.iter().copied().collect(), Some((0, 0)));
        sample
    }

    /// Once the sample has been drawn, releases the tasks that the stage's next reader waits for, if there is room for them.
    pub fn release_wanted(&mut self, ctx: &Context, objects: &Objects, held_bytes: u64, window: u64) -> Vec<u64> {
        if self.sample.is_none() {
            return Vec::new();
        }
        let sizes = Sizes { held: held_bytes, window, result: self.mean_result() };
        let wanted = self.window.step(ctx, objects, &self.held, sizes);
        wanted.iter().for_each(|serial| _ = self.held.remove(serial));
        wanted
    }

    fn has_been_sampled(&self) -> bool {
        self.sample.is_some() && self.passes.is_empty()
    }

    pub fn ready_tasks(&self) -> u64 {
        self.ready
    }
}
