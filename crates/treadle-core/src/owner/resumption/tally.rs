//! Counts what has been adopted, and tells the user once for each burst.

use std::collections::BTreeMap;
use std::mem;

const MOST_FUNCTIONS_NAMED: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Tally {
    untold: BTreeMap<String, u64>,
    has_grown_since_tick: bool,
}

impl Tally {
    pub fn add(&mut self, function: &str) {
        *self.untold.entry(function.to_owned()).or_default() += 1;
        self.has_grown_since_tick = true;
    }

    pub fn tick(&mut self) -> Option<String> {
        if mem::take(&mut self.has_grown_since_tick) { None } else { self.take_news() }
    }

    pub fn take_news(&mut self) -> Option<String> {
        let untold = Some(mem::take(&mut self.untold)).filter(|it| !it.is_empty())?;
        let named =
            untold.iter().take(MOST_FUNCTIONS_NAMED).map(|(function, count)| format!("{count} of {function}()"));
        let others: u64 = untold.values().skip(MOST_FUNCTIONS_NAMED).sum();
        let parts = Vec::from_iter(named.chain((others > 0).then(|| format!("{others} others"))));
        Some(format!("Adopted finished tasks from an earlier life: {}.", parts.join(", ")))
    }
}
