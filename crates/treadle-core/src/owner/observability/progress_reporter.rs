//! Tells this process's node how far the process's tasks have got, because people ask the nodes how a job is going. A
//! driver also reports what its job's workers have printed, and how the job has ended, for the job history.

use std::time::Duration;

use super::profiler::Profiler;
use crate::owner::session::Context;
use crate::owner::tasks::TaskCounter;
use crate::owner::types::Effect;
use crate::protocol::backlog::Waiting;
use crate::protocol::frame::Frame;
use crate::protocol::job::{DriverReport, JobEnding};
use crate::protocol::message::OwnerToNode;
use crate::protocol::output_tail::OutputTail;
use crate::protocol::time::Time;

#[derive(Debug)]
pub struct ProgressReporter {
    /// By the clock that includes pauses.
    started_at: Time,
    /// The number of changes and the end of the output, as the present node was last told them. It is `None`
    /// before the first report to that node.
    reported: Option<(u64, u64)>,
    /// The number of times that the driver has attached to a node since its first.
    moves: u32,
    pub profiler: Profiler,
    /// The queued work, as the present node was last told it.
    backlog: Vec<Waiting>,
}

impl ProgressReporter {
    pub fn new(started_at: Time) -> Self {
        Self { started_at, reported: None, moves: 0, profiler: Profiler::new(started_at), backlog: Vec::new() }
    }

    /// Whether tasks have been submitted or have ended since the last report, or were queued then.
    pub fn has_news(&self, counter: &TaskCounter) -> bool {
        self.changes(counter) != self.reported.map_or(0, |(changes, _)| changes) || !self.backlog.is_empty()
    }

    fn changes(&self, counter: &TaskCounter) -> u64 {
        counter.changes() + self.profiler.changes()
    }

    /// A driver's new node has been told nothing.
    pub fn on_reattached(&mut self) {
        (self.moves, self.reported) = (self.moves + 1, None);
        self.backlog.clear();
    }

    pub fn report_backlog(&mut self, ctx: &mut Context, backlog: Vec<Waiting>) {
        if backlog != self.backlog && ctx.has_credit(ctx.node().id) {
            ctx.send_to_own_node(OwnerToNode::Backlog(backlog.clone()));
            self.backlog = backlog;
        }
    }

    pub fn tick(&mut self, ctx: &mut Context, counter: &TaskCounter, output: &OutputTail) {
        let (node, current) = (ctx.node().id, Some((self.changes(counter), output.end())));
        // A driver's job is listed from the start, whether or not it has any task.
        let is_due = if ctx.is_driver() { self.reported != current } else { self.has_news(counter) };
        if !is_due {
            return;
        }
        ctx.send_job(node);
        if ctx.has_credit(node) {
            let new_output = output.range(self.reported.map_or(0, |(_, end)| end), usize::MAX);
            let message = match self.driver_report(ctx, counter, new_output) {
                Some(report) => OwnerToNode::DriverReport(report),
                None => OwnerToNode::Progress(counter.progress().clone().into()),
            };
            ctx.send_to_node(node, message);
            self.reported = current;
        }
    }

    /// Sends a driver's last report, and returns it. That report repeats all of the output, because it may overtake earlier
    /// reports.
    pub fn report_ending(
        &self,
        ctx: &mut Context,
        counter: &TaskCounter,
        output: &OutputTail,
        ending: Option<JobEnding>,
    ) -> Option<DriverReport> {
        let report = *self.driver_report(ctx, counter, output.clone())?;
        let report = DriverReport { awaits_exit_status: ending.is_none(), ending, ..report };
        ctx.emit(Effect::Send(Frame::FinalReport(report.clone().into())));
        Some(report)
    }

    /// Returns `None` in a worker.
    fn driver_report(&self, ctx: &Context, counter: &TaskCounter, output: OutputTail) -> Option<Box<DriverReport>> {
        let origin = ctx.job().filter(|_| ctx.is_driver())?.origin.clone();
        Some(Box::new(DriverReport {
            origin,
            moves: self.moves,
            progress: counter.progress().clone(),
            profile: self.profiler.profile(ctx),
            output,
            ending: None,
            awaits_exit_status: false,
            age: ctx.real_now() - self.started_at,
            delay: Duration::ZERO,
        }))
    }
}
