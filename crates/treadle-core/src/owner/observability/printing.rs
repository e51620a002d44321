//! What workers print, on its way to their job's driver.
//!
//! The lines pass two rate limits. Each worker has one, so that a flood costs the network little. The driver has the other,
//! so that a thousand workers cannot bury its terminal. The lines that are left out are counted, and the count is shown.

use std::mem;
use std::sync::Arc;

use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::message::{OwnerToOwner, PrintedLines};
use crate::protocol::output_tail::{KEPT_OUTPUT_BYTES, OutputTail};
use crate::protocol::time::Time;
use crate::protocol::timing::REFILL_PRINTING_EVERY;

const WORKER_LIMIT: LineRateLimit = LineRateLimit { burst: 1000, per_second: 50 };
const DRIVER_LIMIT: LineRateLimit = LineRateLimit { burst: 10_000, per_second: 500 };
/// The most that the driver keeps while Python is too busy to show it.
const MOST_UNSHOWN_BYTES: usize = 8 << 20;
const MOST_ERRORS_AT_ONCE: usize = 3;
/// An exception's message may quote a whole value, so each of its lines is cut to this many characters.
const LONGEST_ERROR_LINE: usize = 2000;

/// The parameters of a token bucket, in lines.
#[derive(Clone, Copy, Debug)]
struct LineRateLimit {
    burst: u64,
    per_second: u64,
}

#[derive(Debug, Default)]
pub struct Printing {
    /// The tokens that have been taken from the bucket and not refilled.
    spent: u64,
    refilled_at: Time,
    /// Whether [`Self::report_omissions`] has been heeded since the last refill.
    has_reported_early: bool,
    /// The count of the lines that were left out since the last report. This has no lines of its own.
    omitted: Option<PrintedLines>,
    /// In the driver, the lines that Python has yet to take.
    unshown: Vec<PrintedLines>,
    unshown_bytes: usize,
    /// In the driver, the latest lines, for the job history. This stays empty in a submitted job, whose node captures the
    /// lines when the driver prints them.
    tail: OutputTail,
}

fn rate_limit(ctx: &Context) -> LineRateLimit {
    if ctx.is_driver() { DRIVER_LIMIT } else { WORKER_LIMIT }
}

fn shortened_lines(text: &str) -> impl Iterator<Item = String> {
    text.lines().map(|line| line.chars().take(LONGEST_ERROR_LINE).collect())
}

impl Printing {
    /// A worker sends the lines to the driver. The driver keeps them for [`Self::take_unshown`].
    pub fn print(&mut self, ctx: &mut Context, mut printed: PrintedLines) {
        self.tick(ctx);
        let room = if self.can_pass_on(ctx) { rate_limit(ctx).burst.saturating_sub(self.spent) } else { 0 };
        let (given, kept) = (printed.lines.len() as u64, room.min(printed.lines.len() as u64));
        printed.lines.truncate(kept as usize);
        if kept < given || room == 0 {
            let label = if ctx.is_driver() { "treadle" } else { &printed.label };
            let empty = || PrintedLines { label: label.to_owned(), is_stderr: true, lines: Vec::new(), omitted: 0 };
            self.omitted.get_or_insert_with(empty).omitted += given - kept + printed.omitted;
            printed.omitted = 0;
        }
        if room > 0 {
            self.spent += kept.max(1);
            self.pass_on(ctx, printed);
        }
    }

    /// Sends one of a worker's own warnings to the driver.
    pub fn print_warning(&mut self, ctx: &mut Context, warning: String) {
        self.print(
            ctx,
            PrintedLines { label: "treadle".to_owned(), is_stderr: true, lines: vec![warning], omitted: 0 },
        );
    }

    pub fn print_text(&mut self, ctx: &mut Context, text: &str) {
        let lines = shortened_lines(text).collect();
        self.print(ctx, PrintedLines { label: "treadle".to_owned(), is_stderr: true, lines, omitted: 0 });
    }

    /// Shows the first few of the errors that were dropped unread, and counts the rest.
    pub fn print_errors(&mut self, ctx: &mut Context, errors: &[Arc<Failure>]) {
        let mut lines = Vec::new();
        for error in errors.iter().take(MOST_ERRORS_AT_ONCE) {
            let text = match &**error {
                Failure::OutOfMemory { reason } | Failure::TooManyObjects { reason } => {
                    format!("memory ran out: {reason}").into()
                }
                Failure::WorkerCrashed { reason } => format!("a task's worker died: {reason}").into(),
                error => error.describe(),
            };
            let text = format!("Unhandled error (suppress with TREADLE_IGNORE_UNHANDLED_ERRORS=1): {text}");
            lines.extend(shortened_lines(&text));
        }
        if errors.len() > MOST_ERRORS_AT_ONCE {
            lines.push(format!("... {} more tasks' errors were dropped unread", errors.len() - MOST_ERRORS_AT_ONCE));
        }
        if !lines.is_empty() {
            self.print(ctx, PrintedLines { label: "treadle".to_owned(), is_stderr: true, lines, omitted: 0 });
        }
    }

    pub fn has_unshown(&self) -> bool {
        !self.unshown.is_empty()
    }

    pub fn take_unshown(&mut self) -> Vec<PrintedLines> {
        self.unshown_bytes = 0;
        mem::take(&mut self.unshown)
    }

    /// Reports now how many lines have been left out, as each refill does. This is heeded only once between two refills.
    pub fn report_omissions(&mut self, ctx: &mut Context) {
        if self.omitted.is_some() && !mem::replace(&mut self.has_reported_early, true) {
            self.pass_on_omissions(ctx);
        }
    }

    pub fn needs_ticks(&self) -> bool {
        self.omitted.is_some()
    }

    pub fn tick(&mut self, ctx: &mut Context) {
        let refills = (ctx.now() - self.refilled_at).div_duration_f64(REFILL_PRINTING_EVERY) as u64;
        if refills > 0 {
            self.spent = self.spent.saturating_sub(refills * rate_limit(ctx).per_second);
            (self.refilled_at, self.has_reported_early) = (ctx.now(), false);
            self.pass_on_omissions(ctx);
        }
    }

    fn pass_on_omissions(&mut self, ctx: &mut Context) {
        if self.can_pass_on(ctx)
            && let Some(omitted) = self.omitted.take()
        {
            self.pass_on(ctx, omitted);
        }
    }

    fn can_pass_on(&self, ctx: &Context) -> bool {
        if ctx.is_driver() {
            return self.unshown_bytes < MOST_UNSHOWN_BYTES;
        }
        ctx.job().is_some_and(|job| ctx.has_credit(job.id.driver))
    }

    /// Keeps the lines for Python to show if this process is the driver, and otherwise sends them to the driver.
    fn pass_on(&mut self, ctx: &mut Context, printed: PrintedLines) {
        if ctx.is_driver() {
            if ctx.job().is_some_and(|job| job.origin.submission.is_none()) {
                self.add_to_tail(&printed);
            }
            self.unshown_bytes += printed.bytes();
            self.unshown.push(printed);
        } else {
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::Printed(printed));
        }
    }

    fn add_to_tail(&mut self, printed: &PrintedLines) {
        let omission = (printed.omitted > 0).then(|| format!("... {} more lines are left out", printed.omitted));
        for line in printed.lines.iter().chain(&omission) {
            self.tail.push(&format!("({}) {line}\n", printed.label), KEPT_OUTPUT_BYTES);
        }
    }

    pub fn tail(&self) -> &OutputTail {
        &self.tail
    }

    pub fn check_invariants(&self) {
        let bytes: usize = self.unshown.iter().map(PrintedLines::bytes).sum();
        assert_eq!(self.unshown_bytes, bytes, "the unshown lines are miscounted");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_of_a_flood_is_either_shown_or_counted() {
        let (mut ctx, mut printing, flood) = (Context::sample_driver(), Printing::default(), 3 * DRIVER_LIMIT.burst);
        let lines = vec![String::new(); flood as usize];
        printing.print(&mut ctx, PrintedLines { label: "task".to_owned(), is_stderr: false, lines, omitted: 7 });
        assert!(printing.needs_ticks());
        ctx.pass_time(REFILL_PRINTING_EVERY);
        printing.tick(&mut ctx);
        printing.check_invariants();
        let shown: Vec<_> = printing.take_unshown().iter().map(|it| (it.lines.len() as u64, it.omitted)).collect();
        assert_eq!(shown, [(DRIVER_LIMIT.burst, 0), (0, flood - DRIVER_LIMIT.burst + 7)]);
    }
}
