//! What workers print, on its way to their job's driver. A flood is thinned twice: by each worker, so that it costs the
//! network little, and by the driver, so that a thousand workers cannot bury its terminal. Lines left out are counted.

use std::mem;
use std::time::Duration;

use crate::owner::{Effect, Owner};
use crate::protocol::message::{OwnerToOwner, PrintedLines};
use crate::protocol::time::Time;

const WORKER: Allowance = Allowance { burst: 1000, a_second: 50 };
const DRIVER: Allowance = Allowance { burst: 10_000, a_second: 500 };
/// What the driver keeps while Python is too busy to show it.
const UNSHOWN_BYTES: usize = 8 << 20;
const REFILL_EVERY: Duration = Duration::from_secs(1);

/// In lines.
#[derive(Clone, Copy, Debug)]
struct Allowance {
    burst: u64,
    a_second: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Printing {
    spent: u64,
    refilled_at: Time,
    reported_early: bool,
    /// Has no lines: only the count of those left out since the last that were passed on.
    gap: Option<PrintedLines>,
    unshown: Vec<PrintedLines>,
    unshown_bytes: usize,
}

impl Printing {
    pub fn needs_ticks(&self) -> bool {
        self.gap.is_some()
    }

    /// Returns whether there was a refill.
    fn refill(&mut self, now: Time, allowance: Allowance) -> bool {
        let refills = (now - self.refilled_at).div_duration_f64(REFILL_EVERY) as u64;
        if refills > 0 {
            (self.spent, self.refilled_at) = (self.spent.saturating_sub(refills * allowance.a_second), now);
        }
        refills > 0
    }

    fn widen_gap(&mut self, label: &str, omitted: u64) {
        let empty = || PrintedLines { label: label.to_owned(), is_stderr: true, lines: Vec::new(), omitted: 0 };
        self.gap.get_or_insert_with(empty).omitted += omitted;
    }
}

impl Owner {
    /// In a worker, sends lines to the driver. In the driver, keeps them for `take_printed`.
    pub fn print(&mut self, now: Time, printed: PrintedLines) {
        self.now = self.clock.advance(now);
        self.thin(printed);
    }

    pub fn has_printed(&self) -> bool {
        !self.printing.unshown.is_empty()
    }

    pub fn take_printed(&mut self) -> Vec<PrintedLines> {
        self.printing.unshown_bytes = 0;
        mem::take(&mut self.printing.unshown)
    }

    /// Says now how many lines have been left out, as each refill does. Heeded once between refills.
    pub fn report_omissions(&mut self) {
        if self.printing.gap.is_some() && !mem::replace(&mut self.printing.reported_early, true) {
            self.close_gap();
        }
    }

    fn close_gap(&mut self) {
        if self.can_pass_on()
            && let Some(gap) = self.printing.gap.take()
        {
            self.pass_on(gap);
        }
    }

    /// Nobody watches a worker's own standard error.
    pub(crate) fn warn(&mut self, warning: String) {
        if self.id.is_driver() {
            return self.effects.push(Effect::Warn(warning));
        }
        self.thin(PrintedLines { label: "treadle".to_owned(), is_stderr: true, lines: vec![warning], omitted: 0 });
    }

    pub(crate) fn tend_printing(&mut self) {
        let allowance = self.allowance();
        if self.printing.refill(self.now, allowance) {
            self.printing.reported_early = false;
            self.close_gap();
        }
    }

    pub(crate) fn thin(&mut self, mut printed: PrintedLines) {
        self.tend_printing();
        let room = if self.can_pass_on() { self.allowance().burst.saturating_sub(self.printing.spent) } else { 0 };
        let (given, kept) = (printed.lines.len() as u64, room.min(printed.lines.len() as u64));
        printed.lines.truncate(kept as usize);
        if kept < given || room == 0 {
            let label = if self.id.is_driver() { "treadle" } else { &printed.label };
            self.printing.widen_gap(label, given - kept + mem::take(&mut printed.omitted));
        }
        if room > 0 {
            self.printing.spent += kept.max(1);
            self.pass_on(printed);
        }
    }

    fn allowance(&self) -> Allowance {
        if self.id.is_driver() { DRIVER } else { WORKER }
    }

    fn can_pass_on(&self) -> bool {
        if self.id.is_driver() {
            return self.printing.unshown_bytes < UNSHOWN_BYTES;
        }
        self.job.as_ref().is_some_and(|job| self.transport.has_credit(job.id.driver.into()))
    }

    fn pass_on(&mut self, printed: PrintedLines) {
        if self.id.is_driver() {
            self.printing.unshown_bytes += printed.bytes();
            self.printing.unshown.push(printed);
        } else {
            self.tell_owner(self.driver_id(), OwnerToOwner::Printed(printed));
        }
    }
}
