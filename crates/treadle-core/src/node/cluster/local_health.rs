//! Estimates whether this node itself is the cause of the silence that it sees, as Lifeguard's local health does.
//!
//! When many peers fall silent together, or the node's own event loop runs late, the likeliest cause is the observer.
//! Suspecting everyone at the usual speed would then start speculative attempts and dial more nodes, which adds load to
//! a machine or a network that has too much already. Local health only delays suspicion and steers work. It never
//! delays giving up.

use std::time::Duration;

use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::protocol::timing::{IGNORE_IN_LOCAL_HEALTH_AFTER, LATE_AFTER, SUSPECT_AFTER, SUSPECT_AT_THE_LATEST};

/// Fewer silent nodes than this may be just the holders of one object, and say nothing about the observer.
const SEVERAL: usize = 3;
/// When this many nodes are late, suspicion is delayed. When twice as many are silent, the observer may be isolated.
const MANY: usize = 8;
/// How many nodes on other machines a node asks before it concludes that it can reach none of them.
pub(crate) const ISOLATION_SAMPLE: usize = 24;

/// How well a node seems to be connected, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LocalHealth {
    #[default]
    Good,
    /// A quarter of the watched nodes are late, so a node that is not watched cannot be assumed to be reachable.
    Degraded,
    /// Two thirds of a large sample have lately fallen silent, so trying more nodes is futile.
    Isolated,
    /// A whole sample of nodes on other machines has been given up on, and no node on another machine answers.
    LongIsolated,
}

/// What the failure detector knows of one watched node.
#[derive(Clone, Copy, Debug)]
pub(super) struct Observation {
    pub health: Health,
    pub unheard_for: Duration,
    pub is_on_another_machine: bool,
    /// The node has made a round trip with this node, and has not been given up on since.
    pub may_answer: bool,
}

/// A node's local health, as of its latest tick.
#[derive(Debug, Default)]
pub(super) struct LocalHealthScore {
    pub level: LocalHealth,
    /// So many nodes are late together that more traffic would only make things worse.
    pub is_congested: bool,
    /// The lag rises by one with each tick that comes late, and falls by one for each `SUSPECT_AFTER` of punctual
    /// ticks.
    lag: u32,
    lag_changed_at: Time,
    ticked_at: Option<Time>,
}

impl LocalHealthScore {
    /// Judges this node's local health afresh. `real_now` is by the clock that counts pauses, because a starved process
    /// is one that is paused again and again.
    pub fn update(&mut self, real_now: Time, nodes: &[Observation]) {
        if self.ticked_at.replace(real_now).is_some_and(|last| real_now - last > LATE_AFTER) {
            let most = SUSPECT_AT_THE_LATEST.div_duration_f32(SUSPECT_AFTER) as u32;
            (self.lag, self.lag_changed_at) = (most.min(self.lag + 1), real_now);
        } else if real_now - self.lag_changed_at >= SUSPECT_AFTER {
            (self.lag, self.lag_changed_at) = (self.lag.saturating_sub(1), real_now);
        }

        // When a whole machine is partitioned, its nodes still answer each other. So the nodes on other machines are
        // also judged by themselves.
        let remote = nodes.iter().filter(|node| node.is_on_another_machine);
        let given_up = remote.clone().filter(|node| node.health >= Health::GivenUp).count();
        self.level = if given_up >= ISOLATION_SAMPLE && !remote.clone().any(|node| node.may_answer) {
            LocalHealth::LongIsolated
        } else {
            level_among(nodes.iter()).max(level_among(remote))
        };

        let newly_late = nodes.iter().filter(|node| node.is_late() && node.health < Health::GivenUp).count();
        self.is_congested = newly_late >= MANY.max(nodes.len() / 4);
    }

    pub fn is_lagging(&self) -> bool {
        self.lag > 0
    }

    /// Returns how long a healthy peer may be silent before it is suspect. `many_are_late` refers to peers of the same
    /// kind, which are either nodes or local processes.
    pub fn suspect_after(&self, many_are_late: bool) -> Duration {
        (SUSPECT_AFTER * (1 + self.lag + u32::from(many_are_late))).min(SUSPECT_AT_THE_LATEST)
    }
}

impl Observation {
    fn is_late(&self) -> bool {
        self.unheard_for > LATE_AFTER || self.health != Health::Healthy
    }

    /// A node that vanished long ago stays watched, but says nothing about the observer's present state.
    fn is_recently_late(&self) -> bool {
        self.is_late() && self.unheard_for < IGNORE_IN_LOCAL_HEALTH_AFTER
    }
}

/// Returns the local health that these watched nodes suggest, from how many of them are late or silent.
fn level_among<'a>(nodes: impl Iterator<Item = &'a Observation> + Clone) -> LocalHealth {
    let watched = nodes.clone().count();
    let late = nodes.clone().filter(|node| node.is_late()).count();
    let silent = nodes.filter(|node| node.is_recently_late() && node.health != Health::Healthy).count();
    if silent >= (2 * MANY).max(watched * 2 / 3) {
        LocalHealth::Isolated
    } else if late >= SEVERAL && 4 * late >= watched {
        LocalHealth::Degraded
    } else {
        LocalHealth::Good
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;
    use crate::protocol::timing::{GIVE_UP_AFTER, TICK};

    const ANSWERING: Observation = Observation {
        health: Health::Healthy,
        unheard_for: Duration::ZERO,
        is_on_another_machine: true,
        may_answer: true,
    };
    const SUSPECT: Observation = Observation { health: Health::Suspect, unheard_for: SUSPECT_AFTER, ..ANSWERING };
    const GIVEN_UP: Observation =
        Observation { health: Health::GivenUp, unheard_for: GIVE_UP_AFTER, may_answer: false, ..ANSWERING };
    const VANISHED: Observation = Observation { unheard_for: IGNORE_IN_LOCAL_HEALTH_AFTER, ..GIVEN_UP };
    const ON_THIS_MACHINE: Observation = Observation { is_on_another_machine: false, ..ANSWERING };

    fn score_of(groups: &[(Observation, usize)]) -> LocalHealthScore {
        let mut score = LocalHealthScore::default();
        score.update(Time(0), &groups.iter().flat_map(|&(node, count)| repeat_n(node, count)).collect::<Vec<_>>());
        score
    }

    #[test]
    fn the_level_falls_as_more_peers_fall_silent() {
        assert_eq!(score_of(&[(SUSPECT, 2), (ANSWERING, 1)]).level, LocalHealth::Good);
        assert_eq!(score_of(&[(SUSPECT, 4), (ANSWERING, 30)]).level, LocalHealth::Good);
        assert_eq!(score_of(&[(SUSPECT, 3), (ANSWERING, 1)]).level, LocalHealth::Degraded);
        assert_eq!(score_of(&[(GIVEN_UP, 24), (ANSWERING, 1)]).level, LocalHealth::Isolated);
        assert_eq!(score_of(&[(GIVEN_UP, 24), (ON_THIS_MACHINE, 60)]).level, LocalHealth::LongIsolated);
    }

    #[test]
    fn nodes_that_vanished_long_ago_show_neither_congestion_nor_isolation() {
        let score = score_of(&[(VANISHED, 30), (SUSPECT, 2), (ANSWERING, 2)]);
        assert!(score.level < LocalHealth::Isolated && !score.is_congested);
    }

    #[test]
    fn late_ticks_stretch_suspicion_up_to_a_cap_and_punctual_ones_restore_it() {
        let (mut score, mut now) = (score_of(&[]), Time(0));
        let mut tick_after = |gap: Duration, ticks: u32| {
            for _ in 0..ticks {
                now = now + gap;
                score.update(now, &[]);
            }
            score.suspect_after(false)
        };
        assert_eq!(tick_after(2 * LATE_AFTER, 1), 2 * SUSPECT_AFTER);
        assert_eq!(tick_after(2 * LATE_AFTER, 100), SUSPECT_AT_THE_LATEST);
        assert_eq!(tick_after(TICK, 40), SUSPECT_AFTER);
    }
}
