//! Decides when to release the inputs that a running stage has read. That costs their holders some work, so it is done in a few
//! steps, and only while a store is full and the stage is adding to it. See journal/trimmed-runs.md.

use crate::Set;
use crate::protocol::ids::InputListId;
use crate::protocol::time::Time;
use crate::protocol::timing::COLLECT_GARBAGE_EVERY;

const STEPS: usize = 8;

#[derive(Debug, Default)]
pub struct ReleaseTimer {
    stores_full_until: Time,
    running: RunningStages,
}

#[derive(Debug, Default)]
struct RunningStages {
    /// The lists that are ready and in use, and that name stored results of several pieces.
    lists: Set<InputListId>,
    most_readers: usize,
    /// How many readers have stored a result since the last release, and after how many the next is due.
    results: usize,
    step: usize,
    /// Some reader's result has only one replica. One failure would have that task run again, and if its inputs had been
    /// freed, every task that made them.
    has_fragile_result: bool,
}

impl ReleaseTimer {
    pub fn on_store_full(&mut self, now: Time) {
        self.stores_full_until = now + 2 * COLLECT_GARBAGE_EVERY;
    }

    /// The releases so far have passed over some records. On a full disk, no further result can come to make the next one due.
    pub fn make_due(&mut self, now: Time) {
        self.on_store_full(now);
        self.running.results = self.running.step + 1;
    }

    pub fn on_list_ready(&mut self, id: InputListId) {
        self.running.lists.insert(id);
    }

    pub fn on_list_unused(&mut self, id: InputListId) {
        if self.running.lists.remove(&id) && self.running.lists.is_empty() {
            self.running = RunningStages::default();
        }
    }

    pub fn on_result_stored(&mut self, list: InputListId, has_second_copy: bool) {
        if self.running.lists.contains(&list) {
            self.running.results += 1;
            self.running.has_fragile_result |= !has_second_copy;
        }
    }

    pub fn lists_if_due(&self, now: Time) -> Option<&Set<InputListId>> {
        let RunningStages { lists, results, step, has_fragile_result, .. } = &self.running;
        (now < self.stores_full_until && results > step && !has_fragile_result).then_some(lists)
    }

    pub fn on_released(&mut self, readers_left: usize) {
        let RunningStages { most_readers, results, step, .. } = &mut self.running;
        *most_readers = readers_left.max(*most_readers);
        (*results, *step) = (0, (*most_readers / STEPS).min(readers_left / 2));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_are_released_in_a_few_steps_and_only_for_results_with_two_replicas_in_full_stores() {
        let releases = |is_full: bool, has_second_copy| {
            let (mut timer, list) = (ReleaseTimer::default(), InputListId(1));
            timer.on_list_ready(list);
            is_full.then(|| timer.on_store_full(Time(0)));
            let is_released_with = |&left: &usize| {
                timer.on_result_stored(list, has_second_copy);
                timer.lists_if_due(Time(0)).is_some().then(|| timer.on_released(left)).is_some()
            };
            (0..1000).rev().filter(is_released_with).count()
        };
        assert!((STEPS..2 * STEPS).contains(&releases(true, true)));
        assert_eq!([releases(false, true), releases(true, false)], [0, 0]);
    }
}
