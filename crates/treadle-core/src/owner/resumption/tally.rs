//! Tells the user what has been adopted, once for each burst, and at the end what has run again for want of a mark.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

const MOST_FUNCTIONS_NAMED: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Tally {
    untold: BTreeMap<String, u64>,
    has_grown_since_tick: bool,
    repeated: BTreeMap<String, (u64, Duration)>,
}

impl Tally {
    pub fn add(&mut self, function: &str) {
        *self.untold.entry(function.to_owned()).or_default() += 1;
        self.has_grown_since_tick = true;
    }

    pub fn add_repeat(&mut self, function: &str, took: Duration) {
        let (count, total) = self.repeated.entry(function.to_owned()).or_default();
        (*count, *total) = (*count + 1, total.saturating_add(took));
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

    /// Names the costliest functions first.
    pub fn take_repeats(&mut self) -> Option<String> {
        let mut repeated = Vec::from_iter(Some(mem::take(&mut self.repeated)).filter(|it| !it.is_empty())?);
        repeated.sort_by_key(|(_, (_, took))| Reverse(*took));
        let others = repeated.split_off(repeated.len().min(MOST_FUNCTIONS_NAMED));
        let others = others.into_iter().map(|it| it.1).reduce(|a, b| (a.0 + b.0, a.1.saturating_add(b.1)));
        let named = repeated.into_iter().map(|(function, total)| (format!("of {function}()"), total));
        let parts = named.chain(others.map(|total| ("others".to_owned(), total)));
        let parts = parts.map(|(what, (count, took))| format!("{count} {what} in {:.1} s", took.as_secs_f64()));
        Some(format!(
            "These tasks had finished in an earlier life, and ran again for want of a mark: {}. If a function's result \
             can stand in for running it, give it resume=True, or name it in TREADLE_RESUME_TASKS.",
            Vec::from_iter(parts).join(", ")
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_costliest_repeats_are_named_and_the_rest_are_summed() {
        let mut tally = Tally::default();
        (0..=9).chain([9]).for_each(|nth| tally.add_repeat(&format!("f{nth}"), Duration::from_secs(nth)));
        let told = tally.take_repeats().unwrap();
        assert!(told.contains(": 2 of f9() in 18.0 s, 1 of f8() in 8.0 s, "), "{told}");
        assert!(told.contains(", 1 of f2() in 2.0 s, 2 others in 1.0 s. "), "{told}");
        assert_eq!(tally.take_repeats(), None);
    }
}
