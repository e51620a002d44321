//! Tracks the slowest heartbeat round trip of the last few seconds, which a cumulative histogram cannot show.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use treadle_core::protocol::time::Time;

const SECONDS: usize = 5;

/// A ring with one slot for each recent second. A slot has the number of its second and the slowest round trip in that
/// second. Clones share the ring.
#[derive(Clone, Debug, Default)]
pub struct SlowestRoundTrip(Arc<Mutex<[(u64, Duration); SECONDS]>>);

impl SlowestRoundTrip {
    pub(super) fn observe(&self, now: Time, round_trip: Duration) {
        let second = second_of(now);
        let slot = &mut self.0.lock().expect("nothing panics with it locked")[second as usize % SECONDS];
        *slot = (second, round_trip).max(*slot);
    }

    /// Returns `None` if no node has answered lately.
    pub fn get(&self, now: Time) -> Option<Duration> {
        let slots = *self.0.lock().expect("nothing panics with it locked");
        slots.iter().filter(|(second, _)| second + SECONDS as u64 > second_of(now)).map(|(_, slowest)| *slowest).max()
    }
}

fn second_of(time: Time) -> u64 {
    (time - Time(0)).as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_answer_is_forgotten_after_a_while() {
        let (slowest, at) = (SlowestRoundTrip::default(), |second| Time(0) + Duration::from_secs(second));
        let [quick, slow] = [1, 90].map(Duration::from_millis);
        [(10, slow), (10, quick), (12, quick)].into_iter().for_each(|(second, took)| slowest.observe(at(second), took));
        assert_eq!([14, 15, 17].map(|second| slowest.get(at(second))), [Some(slow), Some(quick), None]);
    }
}
