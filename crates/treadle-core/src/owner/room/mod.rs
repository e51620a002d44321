//! Holds back the tasks whose results the cluster has no room for yet.
//!
//! The ready tasks of one function are a *stage* here, and its first results show what the rest will take (`stage`). This
//! process tells its node what it holds (`holdings`) and what it will need, and the node rules on that (`node/room`).
//!
//! **Guarantees.** Tasks are sent until the node says otherwise, so nothing waits for an answer while there is room. A held task
//! stays queued: it raises no error and spends no retry. Held tasks are refused only if an impasse has lasted, or if one task
//! needs more of their results at once than the cluster can hold. Either way a sample from the whole stage is run first.
//! A stage that waits still goes on as fast as its results are dropped (`window`).
//!
//! **Left to others.** `tasks` decides which tasks count (`tasks/room_waits.rs`). Reruns, actors, their calls, generators and
//! puts are never held, although what they have stored counts.

mod holdings;
mod stage;
mod window;

use std::mem;
use std::sync::Arc;

use self::holdings::Holdings;
pub use self::holdings::bytes_with_copies;
use self::stage::Stage;
use super::objects::Objects;
use super::session::Context;
use crate::Map;
use crate::protocol::backlog::Waiting;
use crate::protocol::failure::Failure;
use crate::protocol::ids::FunctionId;
use crate::protocol::job::JobOrigin;
use crate::protocol::message::OwnerToNode;
use crate::protocol::room::{Activity, Impasse, RoomNeed, RoomVerdict, Ruling};
use crate::protocol::striping::ResultShape;
use crate::protocol::task::{Strategy, Template};
use crate::protocol::time::Time;
use crate::protocol::timing::{
    HUNG_JOB_IS_IDLE_AFTER, JOB_IS_IDLE_AFTER, MENTION_WAIT_AFTER, MENTION_WAIT_EVERY, TOO_LARGE_AFTER,
    UNUSED_ROOM_LAPSES_AFTER, WAIT_FOR_IDLE_JOBS,
};

/// A process or a stage that needs less than one part in this many of the stores is not worth a message, or a wait.
const NEGLIGIBLE_ONE_IN: u64 = 256;
/// The sample of a job that only waits takes about one part in this many of the cluster's room.
const SAMPLE_ONE_IN: u64 = 128;
/// The node is told at once of a need that has grown by one part in this many. Other changes wait for the tick.
const URGENT_ONE_IN: u64 = 8;

/// What `tasks` knows of the process.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// The stored bytes that are kept only in case of a rerun, and so give way.
    pub yielding_bytes: u64,
    /// A number that changes whenever a task is submitted or ends.
    pub task_changes: u64,
    pub has_attempts: bool,
    /// The attempts that are neither actors' calls nor blocked in `get` or `wait`.
    pub placed_tasks: u64,
}

#[derive(Debug, Default)]
pub struct RoomGate {
    stages: Map<(FunctionId, u32), Stage>,
    holdings: Holdings,
    /// The stage that last returned refs, and how many bytes of such objects have been counted for any stage.
    returner: Option<(FunctionId, u32)>,
    returned_bytes: u64,
    verdict: RoomVerdict,
    reported: Option<RoomNeed>,
    /// Whether a result or a verdict has come that must not wait for the tick.
    has_news: bool,
    /// The latest `task_changes` and bytes held, each with when it last changed.
    last_task_change: (u64, Time),
    last_held: (u64, Time),
    /// When the job was last let go on.
    opened_at: Time,
    /// Since when the node has ruled the job stuck, while it has freed nothing.
    stuck_since: Option<Time>,
    /// Whether a task of a sample or of a window has ended since the latest report, while the job was stuck.
    has_tried: bool,
    /// The job has been stuck, so it counts on the room that its stages free as they read their inputs. That comes in steps
    /// and a little late, so a job that has the choice waits for all of its room instead.
    counts_on_inputs: bool,
    /// The least that one task needs at once, if that is more than the cluster holds, and since when it is.
    too_large: Option<(u64, Time)>,
    /// Since when tasks are held, and when the user is next told of that.
    wait: Option<(Time, Time)>,
}

fn key_of(template: &Template) -> (FunctionId, u32) {
    (template.function, template.returns.pieces())
}

fn negligible_bytes(ctx: &Context) -> u64 {
    ctx.cluster().most_store_bytes().max(ctx.node().store_bytes) / NEGLIGIBLE_ONE_IN
}

/// These methods follow the tasks. They are on the path of every task, however small.
impl RoomGate {
    pub fn on_ready(&mut self, template: &Arc<Template>) {
        self.stages.entry(key_of(template)).or_insert_with(|| Stage::new(template.clone())).add_task();
    }

    /// Call this once for each `on_ready`. `bytes` is what the result takes in the stores, or `None` if the task has failed.
    pub fn on_ended(&mut self, template: &Template, serial: u64, bytes: Option<u64>) {
        let stage = self.stages.get_mut(&key_of(template)).expect("a ready task has a stage");
        self.has_news |= bytes > Some(0) || stage.held_tasks() > 0;
        // Its reader must have the time to drop the result.
        self.has_tried |= self.stuck_since.is_some() && stage.has_pass(serial);
        if !stage.remove_task(serial, bytes) {
            self.stages.remove(&key_of(template));
        }
    }

    /// A shuffle's nodes tell the shape of its first results at once. Saving them may take seconds, in which many more are made.
    pub fn on_result_shape(&mut self, shape: &ResultShape) {
        for (_, stage) in self.stages.iter_mut().filter(|((_, pieces), _)| *pieces == shape.pieces) {
            self.has_news |= stage.foretell(shape.bytes);
        }
    }

    pub fn on_refs_returned(&mut self, template: &Template) {
        (self.returner, self.has_news) = (Some(key_of(template)), true);
    }

    /// If this returns false, the task is held until [`Self::take_released`] or [`Self::take_refused`] returns it.
    pub fn may_send(&mut self, ctx: &Context, template: &Template, serial: u64) -> bool {
        let (is_closed, is_crowded) = (self.is_closed(), self.verdict.is_crowded);
        if !is_closed && !is_crowded {
            return true;
        }
        let stage = self.stages.get_mut(&key_of(template)).expect("a ready task has a stage");
        !must_wait(ctx, stage, is_closed) || stage.pass_or_hold(serial)
    }

    fn is_closed(&self) -> bool {
        self.verdict.ruling != Ruling::Go || self.too_large.is_some()
    }

    pub fn has_held_tasks(&self) -> bool {
        self.stages.values().any(|stage| stage.held_tasks() > 0)
    }

    pub fn smallest_result_of(&self, template: &Template) -> u64 {
        self.stages.get(&key_of(template)).map_or(0, Stage::smallest_result)
    }
}

/// Call this only while the gate is closed or the cluster is crowded.
fn must_wait(ctx: &Context, stage: &Stage, is_closed: bool) -> bool {
    stage.is_blind() || (is_closed && stage.is_larger_than(negligible_bytes(ctx)))
}

/// These methods talk to the node.
impl RoomGate {
    /// Returns the templates of the stages that have just been stopped.
    pub fn on_verdict(&mut self, ctx: &Context, verdict: RoomVerdict) -> Vec<Arc<Template>> {
        // A verdict may cross the withdrawal of its claim, and word of a crowd may cross a claim. Neither is a ruling.
        let verdict = match self.reported {
            None => RoomVerdict { is_crowded: verdict.is_crowded && ctx.is_driver(), ..RoomVerdict::default() },
            Some(_) if verdict.capacity == 0 => RoomVerdict { is_crowded: verdict.is_crowded, ..self.verdict.clone() },
            Some(_) => verdict,
        };
        let was_closed = self.is_closed();
        self.opened_at = if was_closed { ctx.now() } else { self.opened_at };
        let is_stuck = matches!(verdict.ruling, Ruling::Stuck(_));
        self.stuck_since = self.stuck_since.filter(|_| verdict.ruling == self.verdict.ruling).or(Some(ctx.now()));
        (self.stuck_since, self.verdict, self.has_news) = (self.stuck_since.filter(|_| is_stuck), verdict, true);
        let stopped = self.stages.values().filter(|it| !was_closed && self.is_closed() && !it.is_blind());
        stopped.filter(|it| must_wait(ctx, it, true)).map(|stage| stage.template.clone()).collect()
    }

    /// The new node has been told nothing. The old ruling stands until it answers.
    pub fn on_reattached(&mut self, ctx: &mut Context) {
        match &self.reported {
            Some(need) => ctx.send_to_own_node(OwnerToNode::NeedRoom(Some(Box::new(need.clone())))),
            None => (self.verdict, self.has_news) = (RoomVerdict::default(), true),
        }
    }

    pub fn is_crowded(&self) -> bool {
        self.verdict.is_crowded
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn needs_ticks(&self) -> bool {
        self.reported.is_some()
    }

    /// Tells the node of a need that has changed. Between ticks, only of one that has grown much.
    pub fn report(&mut self, ctx: &mut Context, objects: &Objects, workload: Workload, is_tick: bool) {
        self.has_news = false;
        if is_tick {
            let is_large = self.reported.as_ref().is_some_and(|it| it.need > self.verdict.capacity / 2);
            self.holdings.tick(objects, self.verdict.is_crowded || (is_large && self.verdict.capacity > 0));
        }
        let returned = objects.standby().stored_bytes_ever();
        let newly_returned = returned - mem::replace(&mut self.returned_bytes, returned);
        if let Some(stage) = self.returner.and_then(|key| self.stages.get_mut(&key)).filter(|_| ctx.is_driver()) {
            stage.add_returned_objects(newly_returned);
        }
        let held_in_workers = if ctx.is_driver() { objects.standby().stored_bytes() } else { 0 };
        let held = (self.holdings.bytes(objects) + held_in_workers).saturating_sub(workload.yielding_bytes);
        self.stages.values_mut().for_each(|stage| stage.note_held(held));
        let activity = self.activity(ctx.now(), workload, held);
        // The tasks may be waiting for CPUs or GPUs that are held by a job which waits for this one's room.
        let has_lapsed =
            !self.is_closed() && ctx.now() - self.last_held.1.max(self.opened_at) >= UNUSED_ROOM_LAPSES_AFTER;
        let most_tasks = if has_lapsed { workload.placed_tasks } else { u64::MAX };
        let to_come = self.stages.values().map(|it| it.bytes_to_come(held, most_tasks)).fold(0, u64::saturating_add);
        self.counts_on_inputs = to_come > 0 && (self.counts_on_inputs || self.stuck_since.is_some());
        let to_go = if self.counts_on_inputs { self.holdings.bytes_being_read().min(to_come) / 4 * 3 } else { 0 };
        let need = held.saturating_add(to_come - to_go);
        let is_worth_telling = need > negligible_bytes(ctx) || (self.verdict.is_crowded && ctx.is_driver());
        let has_changed = match &self.reported {
            None => is_worth_telling,
            Some(old) if is_tick => (old.held, old.need, old.activity) != (held, need, activity) || !is_worth_telling,
            Some(old) => need > old.need + old.need / URGENT_ONE_IN,
        };
        if !has_changed || !ctx.has_credit(ctx.node().id) {
            return;
        }
        let Some(job) = ctx.job() else { return };
        let (job, user) = (job.id, JobOrigin::truncate_name(&job.origin.user).into());
        self.reported = is_worth_telling.then_some(RoomNeed { job, user, held, held_in_workers, need, activity });
        ctx.send_to_own_node(OwnerToNode::NeedRoom(self.reported.clone().map(Box::new)));
        if self.reported.is_none() {
            (self.verdict, self.stuck_since) = (RoomVerdict::default(), None);
        }
    }

    fn activity(&mut self, now: Time, workload: Workload, held: u64) -> Activity {
        if workload.task_changes != self.last_task_change.0 {
            self.last_task_change = (workload.task_changes, now);
        }
        if mem::take(&mut self.has_tried) || held < self.last_held.0 {
            self.stuck_since = self.stuck_since.map(|_| now);
        }
        if held != self.last_held.0 {
            self.last_held = (held, now);
        }
        // A job that polls an actor, or keeps a service running, ends tasks for ever without coming nearer to its room.
        let may_free_room = workload.placed_tasks > 0 && now - self.last_held.1 < WAIT_FOR_IDLE_JOBS;
        let quiet_for = now - self.last_task_change.1.max(self.last_held.1);
        match self.is_closed() && self.has_held_tasks() {
            true if may_free_room => Activity::Working,
            true => Activity::Blocked,
            false if quiet_for >= if workload.has_attempts { HUNG_JOB_IS_IDLE_AFTER } else { JOB_IS_IDLE_AFTER } => {
                Activity::Idle
            }
            false => Activity::Working,
        }
    }
}

/// These methods end a task's wait.
impl RoomGate {
    /// Whether it is worth finding out what one task needs at once.
    pub fn may_be_too_large(&self) -> bool {
        let need = self.reported.as_ref().map_or(0, |it| it.need);
        self.verdict.is_capacity_final && (need > self.verdict.capacity || self.too_large.is_some())
    }

    /// `bytes` is the least that the inputs of one unfinished task take together.
    pub fn note_needed_at_once(&mut self, now: Time, bytes: Option<u64>) {
        let since = self.too_large.map_or(now, |(_, since)| since);
        self.too_large = bytes.filter(|&bytes| bytes > self.verdict.capacity).map(|bytes| (bytes, since));
    }

    /// Returns the held tasks that are to be queued again. A sample is drawn only at a tick, when the whole stage is held.
    pub fn take_released(&mut self, ctx: &Context, objects: &Objects, is_tick: bool) -> Vec<u64> {
        let (is_closed, is_crowded) = (self.is_closed(), self.verdict.is_crowded);
        let (held, window, is_due) = (self.last_held.0, self.verdict.window, self.is_trial_due(ctx.now()));
        // Many jobs may wait, so the sample of one that is not about to be refused takes little.
        let sample_bytes = if self.is_at_impasse() { u64::MAX } else { self.verdict.capacity / SAMPLE_ONE_IN };
        let mut released = Vec::new();
        for stage in self.stages.values_mut().filter(|stage| stage.held_tasks() > 0) {
            if is_tick {
                stage.add_scouts();
            }
            if !((is_closed || is_crowded) && must_wait(ctx, stage, is_closed)) || stage.has_room_for_scout() {
                released.extend(stage.release_all());
            } else if is_tick && (is_due || stage.is_worth_trying(held)) {
                released.extend(stage.release_sample(held, sample_bytes));
                if self.too_large.is_none() {
                    released.extend(stage.release_wanted(ctx, objects, held, window));
                }
            }
        }
        released
    }

    fn is_at_impasse(&self) -> bool {
        self.stuck_since.is_some() || self.too_large.is_some()
    }

    /// Whether the estimate must be put to the test: the job is about to be refused, has waited for long, or is likely to.
    fn is_trial_due(&self, now: Time) -> bool {
        // A window is given only while the jobs ahead store nothing, and they may be services.
        let may_be_long = self.verdict.need > self.verdict.capacity / 2 || self.verdict.window > 0;
        let after = if may_be_long { MENTION_WAIT_AFTER } else { MENTION_WAIT_EVERY };
        self.is_at_impasse() || self.wait.is_some_and(|(since, _)| now - since >= after)
    }

    /// Returns the held tasks that must fail, with their error.
    pub fn take_refused(&mut self, now: Time, workload: Workload) -> Option<(Vec<u64>, Failure)> {
        let (since, reason) = match (self.too_large, self.verdict.ruling, self.stuck_since) {
            (Some((bytes, since)), ..) if now - since >= TOO_LARGE_AFTER => (since, self.too_large_by(bytes)),
            (_, Ruling::Stuck(impasse), Some(since)) if now - since >= self.verdict.patience(impasse) => {
                (since, self.verdict.refusal(impasse))
            }
            _ => return None,
        };
        // The sample's tasks may themselves be waiting for held ones, whose refs they were given.
        let is_overdue =
            now - since >= if workload.placed_tasks > 0 { HUNG_JOB_IS_IDLE_AFTER } else { WAIT_FOR_IDLE_JOBS };
        let refused = self.stages.values_mut().flat_map(|stage| stage.refuse(is_overdue)).collect();
        Some((refused, Failure::RoomRefused { reason }))
    }

    fn too_large_by(&self, at_least: u64) -> String {
        let need = self.reported.as_ref().map_or(0, |it| it.need).max(at_least);
        RoomVerdict { need, ..self.verdict.clone() }.refusal(Impasse::TooLarge)
    }

    /// A result has found no room. If the job is larger than the cluster, its error says so.
    pub fn explain(&self, failure: Failure) -> Failure {
        let is_explained = matches!(failure, Failure::NoRoom { .. }) && self.may_be_too_large();
        if is_explained { Failure::RoomRefused { reason: self.too_large_by(0) } } else { failure }
    }
}

/// These methods tell people, and the scaler.
impl RoomGate {
    pub fn mention_wait(&mut self, ctx: &mut Context) {
        let now = ctx.now();
        let is_waiting = self.verdict.ruling != Ruling::Go && self.has_held_tasks();
        let (since, mention_at) = self.wait.unwrap_or((now, now + MENTION_WAIT_AFTER));
        let is_due = is_waiting && now >= mention_at;
        self.wait = is_waiting.then_some((since, if is_due { now + MENTION_WAIT_EVERY } else { mention_at }));
        if is_due {
            let end = match self.verdict.ruling {
                Ruling::Stuck(impasse) => {
                    let left = self.verdict.patience(impasse).saturating_sub(now - self.stuck_since.unwrap_or(now));
                    format!("It fails in {} s unless room is freed", left.as_secs())
                }
                _ => "It goes on by itself when there is room".to_owned(),
            };
            ctx.warn(format!("This job waits for {}. {end}.", self.verdict));
        }
    }

    /// If the task is held, returns what it waits for, and since when that is known.
    pub fn wait_of(&self, template: &Template, serial: u64) -> Option<(String, Option<Time>)> {
        self.stages.get(&key_of(template)).filter(|stage| stage.holds(serial))?;
        let what = match self.verdict.ruling {
            Ruling::Go => "a few of its function's results, since room is short and their size is not known".to_owned(),
            _ => self.verdict.to_string(),
        };
        Some((what, self.wait.map(|(since, _)| since)))
    }

    /// Lists the held tasks that a further node could take. That node would bring room too.
    pub fn backlog(&self) -> impl Iterator<Item = Waiting> {
        let is_movable =
            |it: &Template| it.resources.bundle.is_none() && !matches!(it.strategy, Strategy::OnNode { .. });
        self.stages.values().filter(move |it| it.held_tasks() > 0 && is_movable(&it.template)).map(|stage| Waiting {
            resources: stage.template.resources.clone(),
            label_selector: stage.template.label_selector.clone(),
            count: stage.held_tasks() as u64,
            spread: None,
            domain: None,
        })
    }

    pub fn check_invariants(&self, ctx: &Context, counted_tasks: usize) {
        let ready: u64 = self.stages.values().map(Stage::ready_tasks).sum();
        assert_eq!(ready, counted_tasks as u64, "the stages' ready tasks are miscounted");
        assert!(self.reported.is_some() || self.verdict.ruling == Ruling::Go, "{:?} waits with no claim", ctx.id());
        let is_restricted = self.is_closed() || self.verdict.is_crowded;
        for stage in self.stages.values().filter(|stage| stage.held_tasks() > 0 && !self.has_news) {
            assert!(is_restricted, "tasks of {} are held for no reason in {:?}", stage.template.name, ctx.id());
        }
    }
}
