//! When a probe that has had no answer is sent again.
//!
//! Links seldom drop anything, so a peer that does not answer is most likely behind, and the probes of all who wait for
//! it would keep it there. They are spaced out for as long as that is the likelier reason.

use std::time::Duration;

use crate::time::Time;
use crate::timing::BEAT;

/// Soon enough that one lost probe makes nobody suspect.
const FIRST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_millis(2500);
/// Then they go at every beat: the peer is about to be given up on, and a cut that heals must be noticed at once.
const SPACED_FOR: Duration = Duration::from_secs(10);

/// The probes on one channel since its last round trip.
#[derive(Debug, Default)]
pub(crate) struct Probing(Option<Unanswered>);

#[derive(Clone, Copy, Debug)]
struct Unanswered {
    since: Time,
    next_at: Time,
}

impl Probing {
    /// Whether one may be sent now. If so, it is counted as sent.
    pub fn take_turn(&mut self, now: Time) -> bool {
        let Unanswered { since, next_at } = self.0.unwrap_or(Unanswered { since: now, next_at: now });
        if now < next_at {
            return false;
        }
        let waited = now - since;
        let gap = if waited < SPACED_FOR { (2 * waited).clamp(FIRST_GAP, LONGEST_GAP) } else { BEAT };
        self.0 = Some(Unanswered { since, next_at: now + gap });
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_thin_out_until_the_peer_is_nearly_given_up_on() {
        let mut probing = Probing::default();
        let sent: Vec<u32> = (0..24).filter(|&beat| probing.take_turn(Time(0) + BEAT * beat)).collect();
        assert_eq!(sent, [0, 2, 6, 11, 16, 21, 22, 23]);
    }
}
