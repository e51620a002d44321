//! Counts a worker's running tasks against the limit of each concurrency group.
//!
//! A task whose group is full stays with the owner, which checks an actor's lease before each task starts, and can
//! return the task to the node unstarted.

use treadle_core::protocol::task::Template;

#[derive(Clone, Copy, Debug)]
struct Group {
    limit: usize,
    running: usize,
}

/// The groups, by number. There is always a group zero, to which functions and constructors belong.
#[derive(Debug)]
pub struct ConcurrencyGroups(Vec<Group>);

impl Default for ConcurrencyGroups {
    fn default() -> Self {
        Self(vec![Group { limit: 1, running: 0 }])
    }
}

impl ConcurrencyGroups {
    pub fn set_limits(&mut self, limits: &[usize]) {
        self.0.resize(self.0.len().max(limits.len()), Group { limit: 0, running: 0 });
        self.0.iter_mut().zip(limits).for_each(|(group, &limit)| group.limit = limit);
    }

    pub fn any_has_room(&self) -> bool {
        self.0.iter().any(|group| group.running < group.limit)
    }

    pub fn has_room_for(&self, task: &Template) -> bool {
        self.0.get(usize::from(task.concurrency_group)).is_some_and(|group| group.running < group.limit)
    }

    pub fn on_started(&mut self, task: &Template) {
        self.0[usize::from(task.concurrency_group)].running += 1;
    }

    pub fn on_ended(&mut self, task: &Template) {
        self.0[usize::from(task.concurrency_group)].running -= 1;
    }
}
