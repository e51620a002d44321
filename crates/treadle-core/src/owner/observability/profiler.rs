//! Measures the attempts at this process's tasks. A worker passes its measurements on to the driver, which has the whole job's.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use crate::Map;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::owner::tasks::Tasks;
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::message::{AttemptReport, AttemptResult, OutputBody, OwnerToOwner, TaskOutput};
use crate::protocol::profile::{DriverTime, Measurements, Profile, Run};
use crate::protocol::task::Kind;
use crate::protocol::time::Time;
use crate::protocol::timing::{SEND_PROFILE_EVERY, SEND_PROFILE_WITH_RESULT_FROM};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Driver,
    Tasks,
    Room,
    Unplaced,
}

#[derive(Debug, Default)]
pub struct Profiler {
    /// By the clock that includes pauses.
    started_at: Time,
    measurements: Measurements,
    /// Rises whenever the measurements change.
    changes: u64,
    /// The function that made each stored result, which may be spilled when its task has long been forgotten.
    makers: Map<RecordId, Arc<str>>,
    prune_makers_at: usize,
    sent_at: Time,
    unsent_run_time: Duration,
    /// The present phase and when it began, and the time of those before it.
    phase: (Phase, u64),
    time: DriverTime,
}

impl Profiler {
    pub fn new(started_at: Time) -> Self {
        Self { started_at, ..Self::default() }
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn profile(&self, ctx: &Context) -> Profile {
        let address_of = |node| Some(ctx.cluster().member_state(node)?.member.address());
        let profile = self.measurements.profile(|node| address_of(node).unwrap_or_else(|| node.to_string()));
        Profile { time: self.time_until(ctx.real_now()), ..profile }
    }

    fn time_until(&self, now: Time) -> DriverTime {
        let mut time = self.time;
        *match self.phase.0 {
            Phase::Driver => &mut time.driver_us,
            Phase::Tasks => &mut time.tasks_us,
            Phase::Room => &mut time.room_us,
            Phase::Unplaced => &mut time.unplaced_us,
        } += self.since_start(now).saturating_sub(self.phase.1);
        time
    }

    /// Call this at the end of each of a driver's polls.
    #[inline]
    pub fn note_phase(&mut self, ctx: &Context, tasks: &Tasks) {
        let phase = match tasks.counter() {
            _ if tasks.in_flight().nodes().next().is_some() => Phase::Tasks,
            _ if tasks.room().has_held_tasks() => Phase::Room,
            counter if counter.has_unended_tasks() => Phase::Unplaced,
            _ => Phase::Driver,
        };
        let now_us = self.since_start(ctx.real_now());
        // Nothing else changes while a job waits, and that is when people look.
        let is_wait_overdue = phase == Phase::Room && now_us - self.phase.1 >= SEND_PROFILE_EVERY.as_micros() as u64;
        if phase != self.phase.0 || is_wait_overdue {
            (self.time, self.phase) = (self.time_until(ctx.real_now()), (phase, now_us));
            self.changes += u64::from(is_wait_overdue);
        }
    }

    fn since_start(&self, time: Time) -> u64 {
        time.0.saturating_sub(self.started_at.0)
    }

    /// Call this before `tasks` has the report.
    #[inline]
    pub fn on_report(&mut self, ctx: &Context, tasks: &Tasks, node: NodeId, report: &AttemptReport) {
        let id = report.attempt_id.record;
        let Some(task) = tasks.get(id.task()) else { return };
        if let Some(took) = report.took {
            let run = Run {
                node,
                is_of_actor: task.template.kind != Kind::Function,
                ready_us: self.since_start(task.ready_at),
                reported_us: self.since_start(ctx.real_now()),
                took_us: took.as_micros() as u64,
                usage: report.usage.as_deref().copied().unwrap_or_default(),
            };
            self.measurements.add_run(&task.template.name, run);
            (self.changes, self.unsent_run_time) = (self.changes + 1, self.unsent_run_time + took);
        }
        if let AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(_), .. }) = report.result {
            self.makers.insert(id, self.measurements.listed_name(&task.template.name));
        }
    }

    pub fn on_killed_for_memory(&mut self, tasks: &Tasks, id: RecordId, after: Duration) {
        if let Some(task) = tasks.get(id) {
            self.measurements.add_memory_kill(&task.template.name, after.as_micros() as u64);
            (self.changes, self.unsent_run_time) = (self.changes + 1, self.unsent_run_time + after);
        }
    }

    pub fn on_spilled(&mut self, tasks: &Tasks, samples: &[(RecordId, u64)], has_overflowed: bool) {
        for &(id, bytes) in samples {
            let of_unreported = || tasks.get(id.task()).map(|task| &*task.template.name);
            let function = self.makers.get(&id).map(|name| &**name).or_else(of_unreported);
            self.measurements.add_spill(function, bytes, has_overflowed);
        }
        self.changes += 1;
    }

    /// `age` is how long the worker had been running when it sent these.
    pub fn on_measurements_of_worker(&mut self, ctx: &Context, measurements: &Measurements, age: Duration) {
        self.measurements.merge(measurements, self.since_start(ctx.real_now().earlier_by(age)));
        self.changes += 1;
    }

    pub fn has_unsent(&self, ctx: &Context) -> bool {
        !ctx.is_driver() && !self.measurements.is_empty()
    }

    #[inline]
    pub fn before_own_result(&mut self, ctx: &mut Context) {
        if self.unsent_run_time >= SEND_PROFILE_WITH_RESULT_FROM {
            self.send_to_driver(ctx);
        }
    }

    pub fn tick(&mut self, ctx: &mut Context, objects: &Objects) {
        if self.makers.len() > self.prune_makers_at {
            self.makers.retain(|&id, _| objects.get(id).is_some());
            self.prune_makers_at = 2 * self.makers.len();
        }
        if self.has_unsent(ctx) && ctx.now() - self.sent_at >= SEND_PROFILE_EVERY {
            self.send_to_driver(ctx);
        }
    }

    fn send_to_driver(&mut self, ctx: &mut Context) {
        if ctx.has_credit(ctx.driver_id()) {
            let (measurements, age) = (mem::take(&mut self.measurements).into(), ctx.real_now() - self.started_at);
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::Measured { measurements, age });
            (self.sent_at, self.unsent_run_time) = (ctx.now(), Duration::ZERO);
        }
    }
}
