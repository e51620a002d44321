//! Decides whether this node's machine is far slower than the machines of its peers.
//!
//! How long a task takes says nothing about a machine, because tasks differ. So the monitor never looks at tasks. It
//! has the daemon measure the machine's [`Speed`], which is the CPU time that the node and all its processes together
//! can get. A task that is long, that sleeps, or that keeps every core busy with its own threads does not lower the
//! speed.
//!
//! A node that has work, and whose timers fire late, tests its speed. If the node is starved, it asks a few other
//! nodes, the control group, to test themselves. If they are far faster, the node tests itself again. The monitor
//! guarantees three things:
//!
//! - The node is slow only if it was starved both before and after most of the control group was more than
//!   [`SLOWER_BY`] times as fast. So a node is not slow because of a single pause, or a machine of half the speed, or a
//!   cluster in which every machine is overloaded or has just stopped being overloaded.
//! - A slow node keeps testing itself, and recovers once it is no longer starved or no longer slower than its peers. A
//!   node that soon relapses stays slow for twice as long each time, because some machines are slow only under load.
//! - Tests take a bounded share of a healthy node's time, and none on a node that has neither tasks nor replicas.
//!
//! A slow node lists itself as degraded. What to do about that is left to the owners and the other nodes.

use std::mem;
use std::time::Duration;

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::speed::Speed;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    COMPARE_SPEEDS_EVERY, CONTROLS_ANSWER_WITHIN, LONGEST_SLOW_HOLD_DOWN, RETEST_SPEED_AFTER, SPEED_TEST_LASTS,
    TICK_IS_LATE_AFTER,
};

/// A node that gets less than this is starved.
const STARVED_BELOW: Speed = Speed::percent(16);
/// A slow node that gets this much has recovered, whatever its peers get.
const RECOVERED_FROM: Speed = Speed::percent(40);
const SLOWER_BY: u8 = 3;
/// A control, which is a node that this node compares itself with, must also be ahead by this many percentage points.
/// On a machine with ten nodes for each core, chance alone gives a factor of `SLOWER_BY`.
const MARGIN: u8 = 15;
/// A control stops its test at this speed, because it is far faster than any starved node.
const ENOUGH_FOR_A_CONTROL: Speed = Speed::percent(STARVED_BELOW.as_percent() * SLOWER_BY + MARGIN);
pub(super) const SPEED_CONTROL_GROUP_SIZE: usize = 3;
/// After a test that found nothing, the node rests for this many times the CPU time that the test burned.
const REST_PER_BURN: u32 = 50;

/// Something that the monitor needs its caller to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SpeedMonitorAction {
    /// Measure this node's speed, up to `enough`, and call `on_measured`.
    Test { enough: Speed },
    /// Choose a control group, ask each member for its speed, and call `on_controls_asked`.
    AskControls,
    /// Answer a node that has this one in its control group.
    Answer { node: NodeId, speed: Speed },
}

#[derive(Debug, Default)]
pub(crate) struct SpeedMonitor {
    was_last_tick_late: bool,
    /// The speed at which the running test stops. At most one test runs at a time.
    running: Option<Speed>,
    /// Before these times the node begins no test for its own sake, and no comparison.
    next_test_at: Time,
    next_comparison_at: Time,
    /// The delay that followed the last comparison.
    backoff: Duration,
    comparison: Option<Comparison>,
    /// If the latest test found this node starved, that result is believed until this time.
    starved_until: Time,
    /// The nodes that wait to hear this node's speed.
    askers: Vec<NodeId>,
    is_slow: bool,
    /// The time at which `is_slow` last changed. Once it is true, it stays true for at least `hold_down`.
    changed_at: Time,
    hold_down: Duration,
    actions: Vec<SpeedMonitorAction>,
}

#[derive(Debug)]
struct Comparison {
    began_at: Time,
    /// The result of the test that found this node starved.
    own: Speed,
    /// Each member of the control group, with its answer once that has come.
    controls: Map<NodeId, Option<Speed>>,
    /// The running test began after the controls were found to be far faster, so its result decides the comparison.
    is_confirming: bool,
}

impl Comparison {
    /// Returns whether a node of this speed is starved, and is far slower than most controls. A control that has not
    /// answered does not count as fast.
    fn is_far_behind(&self, own: Speed) -> bool {
        let is_far_faster = |speed: &&Speed| speed.as_percent().saturating_sub(MARGIN) / SLOWER_BY >= own.as_percent();
        own < STARVED_BELOW && 2 * self.controls.values().flatten().filter(is_far_faster).count() > self.controls.len()
    }
}

impl SpeedMonitor {
    pub fn tick(&mut self, now: Time, late_by: Duration, has_work: bool) {
        let is_late = has_work && late_by >= TICK_IS_LATE_AFTER;
        let is_late_again = mem::replace(&mut self.was_last_tick_late, is_late) && is_late;
        self.advance_comparison(now);
        if (self.is_slow || is_late_again) && now >= self.next_test_at && self.comparison.is_none() {
            self.test(if self.is_slow { RECOVERED_FROM } else { STARVED_BELOW });
        }
    }

    fn test(&mut self, enough: Speed) {
        if self.running.is_none() {
            self.running = Some(enough);
            self.actions.push(SpeedMonitorAction::Test { enough });
        }
    }

    /// Call this when a test has ended. `burned` is the CPU time that the test added to the node's own work.
    pub fn on_measured(&mut self, now: Time, speed: Speed, burned: Duration) {
        let Some(enough) = self.running.take() else { return };
        // A test that stopped at a lower target does not show how fast a control is.
        if enough == ENOUGH_FOR_A_CONTROL || speed < enough {
            self.actions.extend(self.askers.drain(..).map(|node| SpeedMonitorAction::Answer { node, speed }));
        }
        self.starved_until = if speed < STARVED_BELOW { now + COMPARE_SPEEDS_EVERY } else { now };
        let rest = if self.is_slow { Duration::ZERO } else { burned.min(SPEED_TEST_LASTS) * REST_PER_BURN };
        self.next_test_at = self.next_test_at.max(now + rest.max(RETEST_SPEED_AFTER));
        if let Some(comparison) = self.comparison.take_if(|comparison| comparison.is_confirming) {
            // If only a pause made the first test look bad, the comparison ends without a backoff, so that the node
            // goes on testing.
            if speed < STARVED_BELOW {
                self.conclude(now, comparison.is_far_behind(speed));
            }
        } else if self.comparison.is_some() {
            self.advance_comparison(now);
        } else if speed >= RECOVERED_FROM {
            self.recover(now);
        } else if speed < STARVED_BELOW && now >= self.next_comparison_at {
            let controls = Map::default();
            self.comparison = Some(Comparison { began_at: now, own: speed, controls, is_confirming: false });
            self.actions.push(SpeedMonitorAction::AskControls);
        }
        if !self.askers.is_empty() {
            self.test(ENOUGH_FOR_A_CONTROL);
        }
    }

    pub fn on_controls_asked(&mut self, nodes: &[NodeId]) {
        if let Some(comparison) = &mut self.comparison {
            comparison.controls.extend(nodes.iter().map(|&node| (node, None)));
        }
    }

    pub fn on_control_answered(&mut self, now: Time, node: NodeId, speed: Speed) {
        if let Some(answer) = self.comparison.as_mut().and_then(|comparison| comparison.controls.get_mut(&node)) {
            *answer = Some(speed);
            self.advance_comparison(now);
        }
    }

    /// Call this when another node has put this node in its control group. An old result cannot show that this node is
    /// fast, because both nodes may have slowed since. A node that was lately starved says so at once, though, which
    /// spares an overloaded cluster most of its tests.
    pub fn on_asked(&mut self, now: Time, node: NodeId) {
        if now < self.starved_until {
            self.actions.push(SpeedMonitorAction::Answer { node, speed: Speed::percent(0) });
        } else if !self.askers.contains(&node) {
            self.askers.push(node);
            self.test(ENOUGH_FOR_A_CONTROL);
        }
    }

    fn advance_comparison(&mut self, now: Time) {
        let Some(comparison) = self.comparison.as_mut().filter(|_| self.running.is_none()) else { return };
        let have_all_answered = !comparison.controls.is_empty() && comparison.controls.values().all(Option::is_some);
        if comparison.is_far_behind(comparison.own) {
            comparison.is_confirming = true;
            self.test(STARVED_BELOW);
        } else if have_all_answered || now - comparison.began_at > CONTROLS_ANSWER_WITHIN {
            self.comparison = None;
            self.conclude(now, false);
        }
    }

    /// Ends a comparison after which this node is still starved, whether or not its peers are starved too.
    fn conclude(&mut self, now: Time, is_slow: bool) {
        // Controls may be slow by chance, so a node that was not found slow asks again soon, and then less and less
        // often.
        let is_repeat = now - self.next_comparison_at < COMPARE_SPEEDS_EVERY;
        let doubled = if is_repeat { 2 * self.backoff } else { Duration::ZERO };
        self.backoff = doubled.clamp(2 * RETEST_SPEED_AFTER, COMPARE_SPEEDS_EVERY);
        self.next_comparison_at = now + if is_slow { COMPARE_SPEEDS_EVERY } else { self.backoff };
        match (self.is_slow, is_slow) {
            (false, true) => {
                let is_relapse = now - self.changed_at < LONGEST_SLOW_HOLD_DOWN;
                let doubled = if is_relapse { 2 * self.hold_down } else { Duration::ZERO };
                self.hold_down = doubled.clamp(2 * RETEST_SPEED_AFTER, LONGEST_SLOW_HOLD_DOWN);
                (self.is_slow, self.changed_at, self.next_test_at) = (true, now, now + RETEST_SPEED_AFTER);
            }
            (true, false) => self.recover(now),
            (false, false) => self.next_test_at = self.next_test_at.max(self.next_comparison_at),
            (true, true) => {}
        }
    }

    fn recover(&mut self, now: Time) {
        if self.is_slow && now - self.changed_at >= self.hold_down {
            (self.is_slow, self.changed_at, self.next_comparison_at) = (false, now, now);
        }
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub fn has_actions(&self) -> bool {
        !self.actions.is_empty()
    }

    pub fn take_actions(&mut self) -> Vec<SpeedMonitorAction> {
        mem::take(&mut self.actions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::timing::TICK;

    const SECOND: Duration = Duration::from_secs(1);

    /// A busy node whose ticks are all late. Each test takes one tick.
    #[derive(Default)]
    struct Fixture {
        monitor: SpeedMonitor,
        now: Time,
        tests: u32,
        comparisons: u32,
        times_found_slow: u32,
    }

    impl Fixture {
        /// Returns whether the node is slow at the end. A control with no speed never answers.
        fn run(&mut self, own: u8, controls: [Option<u8>; 3], duration: Duration) -> bool {
            let nodes = [1, 2, 3].map(NodeId::from_bits);
            for _ in 0..duration.as_micros() / TICK.as_micros() {
                self.now = self.now + TICK;
                let was_slow = self.monitor.is_slow();
                for action in self.monitor.take_actions() {
                    if let SpeedMonitorAction::Test { enough } = action {
                        self.tests += 1;
                        self.monitor.on_measured(self.now, Speed::percent(own).min(enough), Duration::ZERO);
                    } else if action == SpeedMonitorAction::AskControls {
                        self.comparisons += 1;
                        self.monitor.on_controls_asked(&nodes);
                        for (node, speed) in nodes.into_iter().zip(controls) {
                            speed
                                .into_iter()
                                .for_each(|it| self.monitor.on_control_answered(self.now, node, Speed::percent(it)));
                        }
                    }
                }
                self.monitor.tick(self.now, TICK_IS_LATE_AFTER, true);
                self.times_found_slow += u32::from(!was_slow && self.monitor.is_slow());
            }
            self.monitor.is_slow()
        }
    }

    const FAST: [Option<u8>; 3] = [Some(60); 3];

    #[test]
    fn a_node_at_a_tenth_of_its_speed_is_soon_found_slow_and_recovers() {
        let mut fixture = Fixture::default();
        assert!(fixture.run(10, FAST, 2 * SECOND));
        assert!(fixture.run(10, FAST, 100 * SECOND));
        assert!(!fixture.run(100, FAST, 2 * SECOND));
        assert_eq!(fixture.times_found_slow, 1);
    }

    #[test]
    fn a_node_at_half_speed_does_not_even_ask_its_peers() {
        let mut fixture = Fixture::default();
        fixture.run(50, FAST, 100 * SECOND);
        assert_eq!((fixture.times_found_slow, fixture.comparisons), (0, 0));
    }

    #[test]
    fn nobody_is_slow_unless_most_controls_are_far_faster_and_say_so() {
        for controls in [[Some(10); 3], [Some(25); 3], [Some(60), Some(10), Some(10)], [Some(60), None, None]] {
            let mut fixture = Fixture::default();
            fixture.run(10, controls, 5 * COMPARE_SPEEDS_EVERY);
            assert_eq!(fixture.times_found_slow, 0, "{controls:?}");
            assert!(fixture.comparisons <= 8 && fixture.tests <= 8, "an overloaded cluster must not be loaded further");
        }
        assert!(Fixture::default().run(10, [Some(60), Some(60), None], 2 * SECOND));
    }

    #[test]
    fn small_shares_of_a_crowded_machine_differ_by_chance() {
        assert!(!Fixture::default().run(4, [Some(20); 3], 2 * COMPARE_SPEEDS_EVERY));
        assert!(Fixture::default().run(3, [Some(30); 3], 2 * SECOND));
    }

    #[test]
    fn controls_that_were_slow_by_chance_are_soon_asked_again() {
        let mut fixture = Fixture::default();
        assert!(!fixture.run(10, [Some(30); 3], SECOND));
        assert!(fixture.run(10, FAST, 3 * SECOND));
    }

    #[test]
    fn a_pause_that_spoils_one_test_proves_nothing_and_hides_nothing() {
        let mut fixture = Fixture::default();
        fixture.run(0, FAST, 3 * TICK);
        fixture.run(100, FAST, SECOND);
        assert_eq!((fixture.comparisons, fixture.times_found_slow), (1, 0));
        assert!(fixture.run(10, FAST, 3 * SECOND));
    }

    #[test]
    fn a_slow_node_recovers_when_its_peers_become_as_slow() {
        let mut fixture = Fixture::default();
        assert!(fixture.run(10, FAST, 2 * SECOND));
        assert!(!fixture.run(10, [Some(10); 3], COMPARE_SPEEDS_EVERY + 2 * SECOND));
    }

    #[test]
    fn a_machine_that_is_slow_only_under_load_is_used_less_and_less_often() {
        let mut fixture = Fixture::default();
        while fixture.now < Time(0) + 2 * LONGEST_SLOW_HOLD_DOWN {
            let is_relieved = fixture.monitor.is_slow();
            fixture.run(if is_relieved { 100 } else { 10 }, FAST, TICK);
        }
        assert!((4..=8).contains(&fixture.times_found_slow), "{}", fixture.times_found_slow);
    }

    #[test]
    fn an_idle_or_punctual_node_is_never_tested() {
        let mut monitor = SpeedMonitor::default();
        for nth in 0..100 {
            monitor.tick(Time(0) + TICK * nth, SECOND * (nth % 2), true);
        }
        (100..200).for_each(|nth| monitor.tick(Time(0) + TICK * nth, SECOND, false));
        assert_eq!(monitor.take_actions(), []);
    }

    #[test]
    fn a_control_does_not_answer_from_a_test_that_stopped_early() {
        let (mut monitor, node) = (SpeedMonitor::default(), NodeId::from_bits(1));
        (0..2).for_each(|_| monitor.tick(Time(0), SECOND, true));
        monitor.on_asked(Time(0), node);
        monitor.on_measured(Time(1), STARVED_BELOW, Duration::ZERO);
        monitor.on_measured(Time(2), ENOUGH_FOR_A_CONTROL, Duration::ZERO);
        let tests = [STARVED_BELOW, ENOUGH_FOR_A_CONTROL].map(|enough| SpeedMonitorAction::Test { enough });
        assert_eq!(
            monitor.take_actions(),
            [tests[0], tests[1], SpeedMonitorAction::Answer { node, speed: ENOUGH_FOR_A_CONTROL }]
        );
    }
}
