//! The table of tasks, and the totals of the memory that they take.
//!
//! Every field that a total depends on is private to this module, and changes only inside [`TaskTable::update`], so the
//! totals are always right.

use std::mem;
use std::ops::{AddAssign, Index, IndexMut, SubAssign};
use std::sync::{Arc, Weak};

use bytes::Bytes;

use crate::Map;
use crate::owner::objects::{Objects, Record};
use crate::owner::types::Target;
use crate::protocol::ids::{Attempt, FunctionId, InputListId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::message::{InputIndices, TaskSpec};
use crate::protocol::progress::Repeat;
use crate::protocol::task::{Returns, Template};
use crate::protocol::time::Time;
use crate::serial_map::SerialMap;

/// What a task costs beyond its arguments: its record, its place in a queue and its ref in Python.
const TASK_BYTES: usize = 400;
/// Arguments and functions of more bytes than this are long. They are put instead if the lineage has too many of them.
pub const LONG_ARGUMENT_BYTES: usize = 1 << 10;
const LEAST_CAPACITY: usize = 1024;

#[derive(Debug)]
pub struct Task {
    pub template: Arc<Template>,
    pub target: Target,
    arguments: Box<[u8]>,
    dependencies: Option<Arc<Dependencies>>,
    /// The task's inputs, for as long as it has no input list. Such a task has no other dependencies.
    inline_inputs: Box<[ObjectId]>,
    state: TaskState,
    /// The digest of the result that became the outcome. A rerun is accepted only if its result has the same digest.
    pub digest: u64,
    /// The size of that result, if it was stored.
    pub result_kib: u32,
    /// How many attempts have been sent.
    pub attempts: u32,
    pub retries_left: u32,
    depth: u16,
    pub is_cancelled: bool,
    /// It was cancelled unless it had started, and it had.
    pub runs_on: bool,
    /// The task must not start, since it may yet be adopted from an earlier life.
    pub is_held: bool,
    /// The task has been ready and has not ended, and `room` expects its result.
    pub counts_for_room: bool,
    was_cut_short: bool,
    /// How often a node has handed the task back without starting it.
    pub spillbacks: u8,
    /// Whether the task is a constructor that has succeeded before.
    has_constructed: bool,
    /// Why the next attempt that is sent would repeat an earlier one, if it would.
    pub repeat: Option<Repeat>,
    /// Whether making this finished task's inputs again could repeat a task that is not idempotent. Only set if this one is.
    pub rests_on_effects: bool,
    pub prospect: Prospect,
    /// When the task was last queued, by the clock that includes pauses.
    pub ready_at: Time,
}

/// How far a rerun can be counted on, given that its task is deterministic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Prospect {
    Good,
    /// It may fail without this process's hearing of it beforehand, as when it needs another process's actor.
    Doubtful,
    /// It may need an actor that has ended.
    Bad,
}

/// What a task needs in order to run. Consecutive tasks that need the same share one of these.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dependencies {
    pub inputs: Option<(InputListId, InputIndices)>,
    /// The refs inside the task's arguments and inside its function.
    pub nested: Vec<Span>,
    /// The total size of the inputs that were large arguments.
    pub put_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskState {
    /// The task waits for its inputs, or is blocked or parked.
    Waiting,
    /// The task waits for room on a node, or for its turn with its actor.
    Queued,
    /// An attempt has been sent.
    Placed,
    /// The task is a constructor whose actor is running. It runs again if the actor is restarted.
    ActorRunning,
    /// The task has finished, and is kept only so that it can be run again.
    Lineage,
}

impl Dependencies {
    pub fn input_list(&self) -> Option<InputListId> {
        self.inputs.as_ref().map(|(input_list, _)| *input_list)
    }
}

impl Task {
    /// Makes a waiting task. It has either `dependencies` or `inline_inputs`, but not both.
    pub fn new(
        template: Arc<Template>,
        target: Target,
        arguments: Bytes,
        depth: u16,
        (dependencies, inline_inputs): (Option<Arc<Dependencies>>, Box<[ObjectId]>),
    ) -> Self {
        Self {
            retries_left: template.retries,
            repeat: template.replaces.map(|_| Repeat::LostResult),
            template,
            target,
            arguments: Vec::from(arguments).into(),
            dependencies,
            inline_inputs,
            state: TaskState::Waiting,
            digest: 0,
            result_kib: 0,
            attempts: 0,
            depth,
            is_cancelled: false,
            runs_on: false,
            is_held: false,
            counts_for_room: false,
            rests_on_effects: false,
            prospect: Prospect::Good,
            was_cut_short: false,
            spillbacks: 0,
            has_constructed: false,
            ready_at: Time::default(),
        }
    }

    pub fn state(&self) -> TaskState {
        self.state
    }

    /// Moves an unfinished task to another unfinished state.
    pub fn set_state(&mut self, state: TaskState) {
        debug_assert!(self.is_unfinished() && state != TaskState::Lineage, "only the table finishes or reopens a task");
        self.state = state;
    }

    pub fn is_unfinished(&self) -> bool {
        self.state != TaskState::Lineage
    }

    /// Whether the task is a generator that neither returned nor raised, so that a rerun may have no end of its own.
    pub fn is_generator_cut_short(&self) -> bool {
        self.was_cut_short && self.template.returns == Returns::Stream
    }

    pub fn has_constructed(&self) -> bool {
        self.has_constructed
    }

    pub fn dependencies(&self) -> Option<&Arc<Dependencies>> {
        self.dependencies.as_ref()
    }

    pub fn arguments(&self) -> &[u8] {
        &self.arguments
    }

    pub fn inline_inputs(&self) -> &[ObjectId] {
        &self.inline_inputs
    }

    pub fn input_list(&self) -> Option<InputListId> {
        self.dependencies.as_ref()?.input_list()
    }

    pub fn nested_refs(&self) -> &[Span] {
        self.dependencies.as_ref().map_or(&[], |dependencies| &dependencies.nested)
    }

    pub fn has_spent_a_retry(&self) -> bool {
        self.retries_left < self.template.retries
    }

    pub fn may_retry(&self) -> bool {
        self.retries_left > 0 && !self.is_cancelled
    }

    /// Spends one retry, and returns whether there was one to spend.
    pub fn take_retry(&mut self) -> bool {
        let may_retry = self.may_retry();
        // Of unlimited retries only the first is counted, which shows that there has been one.
        let is_counted = self.template.retries != u32::MAX || !self.has_spent_a_retry();
        self.retries_left -= u32::from(may_retry && is_counted);
        may_retry
    }

    pub fn argument_bytes(&self) -> usize {
        self.arguments.len()
    }

    pub fn begin_attempt(&mut self, serial: u64, may_spill_back: bool) -> TaskSpec {
        let attempt = Attempt(self.attempts);
        self.attempts += 1;
        self.set_state(TaskState::Placed);
        let inputs = self.dependencies.as_ref().and_then(|dependencies| dependencies.inputs.clone());
        let arguments = self.arguments.clone().into();
        TaskSpec {
            serial,
            attempt,
            depth: self.depth,
            may_spill_back,
            is_list_ready: false,
            given_actors: Box::default(),
            must_run_alone: self.has_spent_a_retry(),
            arguments,
            inputs,
        }
    }

    /// The bytes that the task counts for in the backlog, or in the lineage.
    fn bytes(&self) -> usize {
        let dependencies = self.dependencies.as_ref().map_or(0, |dependencies| {
            let indices = match &dependencies.inputs {
                Some((_, InputIndices::Each(indices))) => size_of_val(&indices[..]),
                _ => 0,
            };
            // Finished tasks count the refs inside their arguments together, if they share them.
            let nested = if self.is_unfinished() { size_of_val(&dependencies.nested[..]) } else { 0 };
            size_of::<Dependencies>() + nested + indices
        });
        TASK_BYTES + self.arguments.len() + size_of_val(&self.inline_inputs[..]) + dependencies
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub unfinished: usize,
    pub with_inline_inputs: usize,
    /// The memory that the unfinished tasks take in this process.
    pub backlog_bytes: usize,
    /// The large arguments of the unfinished tasks. They are in the nodes' stores, but a flood of them would fill a disk.
    pub put_bytes: usize,
    /// The memory that the finished tasks take in this process.
    pub lineage_bytes: usize,
    /// The part of `lineage_bytes` that is long arguments and long functions.
    pub long_argument_bytes: usize,
}

impl Totals {
    /// Adds the task to the totals, or subtracts it.
    #[inline]
    fn apply(&mut self, task: &Task, operation: impl Fn(&mut usize, usize)) {
        if task.is_unfinished() {
            operation(&mut self.unfinished, 1);
            operation(&mut self.with_inline_inputs, usize::from(!task.inline_inputs.is_empty()));
            // Waiting would never make room in a backlog that held the arguments of living actors.
            if !task.has_constructed {
                operation(&mut self.backlog_bytes, task.bytes());
                operation(&mut self.put_bytes, task.dependencies.as_ref().map_or(0, |it| it.put_bytes as usize));
            }
        } else {
            operation(&mut self.lineage_bytes, task.bytes());
            if task.arguments.len() > LONG_ARGUMENT_BYTES {
                operation(&mut self.long_argument_bytes, task.arguments.len());
            }
        }
    }
}

/// How many tasks share each thing that counts only once in a total.
#[derive(Debug, Default)]
struct Sharers {
    /// The unfinished tasks and the finished ones are counted apart.
    functions: Map<(FunctionId, bool), usize>,
    /// The finished tasks that have each list of nested refs, by the list's address.
    nested_refs: Map<usize, usize>,
}

impl Sharers {
    /// Adds a task or subtracts it. A function's code counts once in a total, however many of its tasks do.
    fn apply(&mut self, totals: &mut Totals, task: &Task, operation: impl Fn(&mut usize, usize)) {
        let nested = task.nested_refs();
        if !task.is_unfinished() && !nested.is_empty() {
            let users = self.nested_refs.entry(nested.as_ptr().addr()).or_default();
            let was_unused = *users == 0;
            operation(users, 1);
            if was_unused || *users == 0 {
                operation(&mut totals.lineage_bytes, size_of_val(nested));
            }
            if *users == 0 {
                self.nested_refs.remove(&nested.as_ptr().addr());
            }
        }
        let Target::Function(function) = &task.target else { return };
        if task.has_constructed {
            return;
        }
        let key = (function.id, task.is_unfinished());
        let users = self.functions.entry(key).or_default();
        let was_unused = *users == 0;
        operation(users, 1);
        if was_unused || *users == 0 {
            let total = if task.is_unfinished() { &mut totals.backlog_bytes } else { &mut totals.lineage_bytes };
            operation(total, function.code.len());
            if !task.is_unfinished() && function.code.len() > LONG_ARGUMENT_BYTES {
                operation(&mut totals.long_argument_bytes, function.code.len());
            }
        }
        if *users == 0 {
            self.functions.remove(&key);
        }
    }
}

#[derive(Debug)]
pub struct TaskTable {
    me: OwnerId,
    by_serial: SerialMap<u64, Box<Task>>,
    totals: Totals,
    sharers: Sharers,
    latest_dependencies: Weak<Dependencies>,
}

impl TaskTable {
    pub fn new(me: OwnerId) -> Self {
        let (by_serial, totals, sharers, latest_dependencies) = Default::default();
        Self { me, by_serial, totals, sharers, latest_dependencies }
    }

    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    #[inline]
    pub fn get(&self, id: RecordId) -> Option<&Task> {
        if id.owner == self.me && id.item == 0 { self.by_serial.get(&id.serial).map(Box::as_ref) } else { None }
    }

    pub fn iter(&self) -> impl Iterator<Item = (RecordId, &Task)> {
        self.by_serial.iter().map(|(&serial, task)| (RecordId { owner: self.me, serial, item: 0 }, &**task))
    }

    /// The part of the lineage's memory that is due to a finished task. Tasks that share something count for it equally.
    pub fn share_of_bytes(&self, task: &Task) -> usize {
        let nested = task.nested_refs();
        let of_nested = self.sharers.nested_refs.get(&nested.as_ptr().addr()).map_or(0, |n| size_of_val(nested) / n);
        let Target::Function(function) = &task.target else { return task.bytes() + of_nested };
        task.bytes() + of_nested + function.code.len() / self.sharers.functions[&(function.id, false)]
    }

    /// Returns the previous task's dependencies if they are the same as these.
    pub fn share(&mut self, dependencies: Dependencies) -> Arc<Dependencies> {
        let latest = self.latest_dependencies.upgrade().filter(|latest| **latest == dependencies);
        let shared = latest.unwrap_or_else(|| Arc::new(dependencies));
        self.latest_dependencies = Arc::downgrade(&shared);
        shared
    }

    pub fn insert(&mut self, id: RecordId, task: Task) {
        self.totals.apply(&task, usize::add_assign);
        self.sharers.apply(&mut self.totals, &task, usize::add_assign);
        self.by_serial.insert(id.serial, Box::new(task));
    }

    pub fn remove(&mut self, id: RecordId) -> Option<Box<Task>> {
        let task = (id.owner == self.me && id.item == 0).then(|| self.by_serial.remove(&id.serial)).flatten()?;
        self.totals.apply(&task, usize::sub_assign);
        self.sharers.apply(&mut self.totals, &task, usize::sub_assign);
        if self.by_serial.len() < self.by_serial.capacity() / 8 && self.by_serial.capacity() > 2 * LEAST_CAPACITY {
            self.by_serial.shrink_to((2 * self.by_serial.len()).max(LEAST_CAPACITY));
        }
        Some(task)
    }

    fn update<T>(&mut self, id: RecordId, change: impl FnOnce(&mut Task) -> T) -> T {
        let task = self.by_serial.get_mut(&id.serial).expect("the caller has seen the task");
        self.totals.apply(task, usize::sub_assign);
        self.sharers.apply(&mut self.totals, task, usize::sub_assign);
        let result = change(task);
        self.totals.apply(task, usize::add_assign);
        self.sharers.apply(&mut self.totals, task, usize::add_assign);
        result
    }

    /// Moves the task from the backlog to the lineage. Returns its inline inputs, which the caller unpins.
    pub fn finish(&mut self, id: RecordId, is_cut_short: bool) -> Box<[ObjectId]> {
        self.update(id, |task| {
            (task.state, task.is_held) = (TaskState::Lineage, false);
            task.was_cut_short |= mem::take(&mut task.is_cancelled) || is_cut_short;
            mem::take(&mut task.inline_inputs)
        })
    }

    /// Moves a finished task back to the backlog. Each rerun has all the retries that the first run had.
    pub fn reopen(&mut self, id: RecordId) {
        self.update(id, |task| (task.state, task.retries_left) = (TaskState::Waiting, task.template.retries));
    }

    /// Gives a task an input list. Returns the inline inputs that the list replaces.
    pub fn set_input_list(&mut self, id: RecordId, inputs: (InputListId, InputIndices)) -> Box<[ObjectId]> {
        let dependencies = self.share(Dependencies { inputs: Some(inputs), ..Dependencies::default() });
        self.update(id, |task| {
            task.dependencies = Some(dependencies);
            mem::take(&mut task.inline_inputs)
        })
    }

    /// Takes a constructor that has succeeded out of the backlog, although it stays unfinished while its actor lives.
    pub fn mark_constructed(&mut self, id: RecordId) {
        self.update(id, |task| (task.state, task.has_constructed) = (TaskState::ActorRunning, true));
    }

    /// Drops the arguments of a constructor that will not run again, and returns what they depended on.
    pub fn drop_arguments(&mut self, id: RecordId) -> Option<Arc<Dependencies>> {
        self.update(id, |task| {
            task.arguments = Box::default();
            task.dependencies.take()
        })
    }

    pub fn extend_arguments(&mut self, id: RecordId, more: &[u8]) {
        self.update(id, |task| task.arguments = [&task.arguments, more].concat().into());
    }

    pub fn check_invariants(&self, objects: &Objects) {
        let (mut totals, mut sharers) = (Totals::default(), Sharers::default());
        for (id, task) in self.iter() {
            totals.apply(task, usize::add_assign);
            sharers.apply(&mut totals, task, usize::add_assign);
            assert!(objects.get(id).is_some_and(Record::has_task), "a task's record does not know of it: {id:?}");
            assert!(task.is_unfinished() || !objects[id].is_pending(), "a finished task has no outcome: {id:?}");
            assert!(task.inline_inputs.is_empty() || task.dependencies.is_none(), "a task has two lists of inputs");
            let is_pinned = |input: &ObjectId| objects.get(input.record).is_some_and(Record::is_pinned);
            assert!(task.inline_inputs.iter().all(is_pinned), "an inline input is not pinned: {id:?}");
        }
        assert_eq!(self.totals, totals, "the tasks are miscounted");
    }
}

impl Index<RecordId> for TaskTable {
    type Output = Task;

    #[inline]
    fn index(&self, id: RecordId) -> &Task {
        self.by_serial.get(&id.serial).expect("the caller has seen the task")
    }
}

impl IndexMut<RecordId> for TaskTable {
    #[inline]
    fn index_mut(&mut self, id: RecordId) -> &mut Task {
        self.by_serial.get_mut(&id.serial).expect("the caller has seen the task")
    }
}
