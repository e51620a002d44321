//! How far a job's tasks have got, counted by function, with an example of each kind of failure. A [`Progress`] has a
//! bounded size, however many functions a job names and however its tasks fail.

use std::ops::AddAssign;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Functions beyond this number are counted together, under [`OTHER_FUNCTIONS`].
const MOST_FUNCTIONS: usize = 32;
const OTHER_FUNCTIONS: &str = "(other functions)";
const LONGEST_NAME_BYTES: usize = 200;
/// Further kinds of failure are counted in their functions' `failed`, but are not listed.
const MOST_FAILURE_GROUPS: usize = 8;
const LONGEST_MESSAGE_BYTES: usize = 4 << 10;

/// Counts the tasks and actor calls that were submitted, and how they have ended. Retries and reruns count only in `repeated`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskCounts {
    pub submitted: u64,
    pub succeeded: u64,
    pub failed: u64,
    /// The attempts that were made although an earlier attempt at the same task may have started.
    #[serde(default)]
    pub repeated: u64,
}

impl TaskCounts {
    pub fn ended(self) -> u64 {
        self.succeeded + self.failed
    }
}

impl AddAssign for TaskCounts {
    fn add_assign(&mut self, other: Self) {
        self.submitted += other.submitted;
        self.succeeded += other.succeeded;
        self.failed += other.failed;
        self.repeated += other.repeated;
    }
}

/// Why a task that may have started is started again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repeat {
    /// The task raised an exception that its user wants retried.
    Exception,
    LostAttempt,
    Straggler,
    LostResult,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The functions are in the order in which they were first submitted.
    pub functions: Vec<FunctionProgress>,
    pub failures: Vec<FailureGroup>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionProgress {
    pub name: Arc<str>,
    pub tasks: TaskCounts,
}

/// The tasks of one function that failed with the same type of error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureGroup {
    pub function: Arc<str>,
    /// The error of the first of those tasks, with its traceback if it has one.
    pub message: Arc<str>,
    pub count: u64,
}

impl Progress {
    pub fn total(&self) -> TaskCounts {
        let mut total = TaskCounts::default();
        self.functions.iter().for_each(|function| total += function.tasks);
        total
    }

    /// Returns the counts of the function with this name, and lists the function if it is new.
    #[inline]
    pub fn counts_of(&mut self, name: &str) -> &mut TaskCounts {
        let place = self.place_of(name);
        &mut self.functions[place].tasks
    }

    #[inline]
    pub(crate) fn place_of(&mut self, name: &str) -> usize {
        let new = |name| FunctionProgress { name, tasks: TaskCounts::default() };
        place_by_name(&mut self.functions, name, |function| &function.name, new)
    }

    /// Adds `count` tasks to the group for this function and this type of error. It leaves [`TaskCounts`] unchanged.
    pub fn add_failures(&mut self, function: &str, message: &str, count: u64) {
        let place = self.place_of(function);
        let function = &self.functions[place].name;
        let kind = error_type(message);
        let is_same = |group: &FailureGroup| group.function == *function && error_type(&group.message) == kind;
        if let Some(group) = self.failures.iter_mut().find(|group| is_same(group)) {
            group.count += count;
        } else if self.failures.len() < MOST_FAILURE_GROUPS {
            self.failures.push(FailureGroup { function: function.clone(), message: message.into(), count });
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.functions.iter().for_each(|function| *self.counts_of(&function.name) += function.tasks);
        other.failures.iter().for_each(|group| self.add_failures(&group.function, &group.message, group.count));
    }

    /// Shortens a task's error to the length that [`Self::add_failures`] should be given.
    pub fn shorten_message(message: &str) -> String {
        shorten(message, LONGEST_MESSAGE_BYTES)
    }
}

/// Finds a function's entry in a list of bounded length, and adds one if the function is new.
#[inline]
pub(crate) fn place_by_name<T>(
    entries: &mut Vec<T>,
    name: &str,
    name_of: impl Fn(&T) -> &Arc<str>,
    new: impl FnOnce(Arc<str>) -> T,
) -> usize {
    let name = &name[..name.floor_char_boundary(LONGEST_NAME_BYTES)];
    entries.iter().position(|entry| **name_of(entry) == *name).unwrap_or_else(|| {
        if entries.len() <= MOST_FUNCTIONS {
            entries.push(new(if entries.len() < MOST_FUNCTIONS { name } else { OTHER_FUNCTIONS }.into()));
        }
        entries.len() - 1
    })
}

/// Returns the line of a Python traceback that names the exception, such as `ValueError: no rows`. For any other text,
/// it returns the first line.
pub fn exception_line(traceback: &str) -> &str {
    let last_frame = traceback.rfind("\n  File \"").unwrap_or(0);
    let is_outdented = |line: &&str| !line.is_empty() && !line.starts_with(' ');
    let line = traceback[last_frame..].lines().find(is_outdented).or(traceback.lines().next()).unwrap_or_default();
    &line[..line.floor_char_boundary(LONGEST_NAME_BYTES)]
}

fn error_type(message: &str) -> &str {
    exception_line(message).split(':').next().unwrap_or_default()
}

/// Cuts the middle out of a text that is longer than `most_bytes`. Both ends of a traceback matter, because a long
/// message hides the frames before it, and deep recursion hides the message after it.
pub(crate) fn shorten(text: &str, most_bytes: usize) -> String {
    if text.len() <= most_bytes {
        return text.to_owned();
    }
    let (head, tail) = (text.floor_char_boundary(most_bytes / 2), text.ceil_char_boundary(text.len() - most_bytes / 2));
    format!("{}\n  [{} bytes are left out here]\n  {}", &text[..head], tail - head, &text[tail..])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn traceback(exception: &str) -> String {
        format!("Traceback (most recent call last):\n  File \"a.py\", line 1, in f\n    f()\n{exception}\n")
    }

    #[test]
    fn any_number_of_names_is_counted_in_full_in_a_bounded_list() {
        let mut progress = Progress::default();
        (0..1000).for_each(|nth| progress.counts_of(&format!("task {nth}")).submitted += 1);
        progress.merge(&progress.clone());
        assert_eq!((progress.functions.len(), progress.total().submitted), (MOST_FUNCTIONS + 1, 2000));
        assert_eq!(*progress.functions[MOST_FUNCTIONS].name, *OTHER_FUNCTIONS);
    }

    #[test]
    fn failures_are_grouped_by_function_and_type_of_error() {
        let mut progress = Progress::default();
        (0..100).for_each(|row| progress.add_failures("parse", &traceback(&format!("ValueError: row {row}")), 1));
        progress.add_failures("parse", &traceback("KeyError: 'id'"), 1);
        progress.add_failures("load", &traceback("ValueError: empty"), 1);
        let groups: Vec<_> = progress.failures.iter().map(|it| (exception_line(&it.message), it.count)).collect();
        assert_eq!(groups, [("ValueError: row 0", 100), ("KeyError: 'id'", 1), ("ValueError: empty", 1)]);
        (0..100).for_each(|nth| progress.add_failures("load", &format!("Error{nth}: x"), 1));
        assert_eq!(progress.failures.len(), MOST_FAILURE_GROUPS);
    }

    #[test]
    fn the_exception_is_found_in_a_nested_or_shortened_traceback() {
        let nested = traceback(&format!("RayTaskError: f() failed\n{}", traceback("OSError: full\nsecond line")));
        assert_eq!(exception_line(&nested), "OSError: full");
        let long = Progress::shorten_message(&traceback(&format!("ValueError: {}", "é".repeat(100_000))));
        assert!(long.len() < LONGEST_MESSAGE_BYTES + 100 && exception_line(&long).starts_with("ValueError: é"));
        assert_eq!(exception_line("The worker died."), "The worker died.");
    }
}
