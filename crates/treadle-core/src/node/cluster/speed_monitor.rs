//! Decides whether this node's machine is far slower than its peers' machines.
//!
//! How long a task takes says nothing about a machine, because tasks differ. So the monitor never looks at tasks. It
//! has the daemon measure the machine's [`Speed`], which is the CPU time that the node and all its processes together
//! can get. A task that is long, sleeps, or keeps every core busy with its own threads does not lower that.
//!
//! A node that has work, and whose timers fire late, tests its speed. If it is starved, it asks a few other nodes, the
//! control group, to test themselves, and if they are far faster it tests itself again. The monitor guarantees that:
//!
//! - The node is slow only if it was starved both before and after most of the control group was over [`SLOWER_BY`] times as
//!   fast. A single pause, a machine of half the speed, and a cluster in which every machine is overloaded, or has just
//!   stopped being so, therefore do not make it so.
//! - A slow node keeps testing itself, and recovers once it is no longer starved, or no longer slower than its peers. A
//!   node that relapses soon stays slow for twice as long each time, since some machines are slow only under load.
//! - Tests take a bounded share of a healthy node's time, and none on one that has neither tasks nor copies.
//!
//! What a slow node is spared is left to those who read its listing in the roster: see `speed`.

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
/// A control must be ahead by this much more. On a machine with ten nodes to a core, chance alone gives that factor.
const MARGIN: u8 = 15;
/// This is far faster than any starved node, so a control need not show more.
const ENOUGH_FOR_A_CONTROL: Speed = Speed::percent(STARVED_BELOW.as_percent() * SLOWER_BY + MARGIN);
pub(super) const CONTROL_GROUP_SIZE: usize = 3;
/// After a test that found nothing, the node rests for this many times the CPU time that the test burned.
const REST_PER_BURN: u32 = 50;

/// What the monitor needs done.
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
    /// What the running test measures up to. There is never more than one.
    running: Option<Speed>,
    /// The node begins no test for its own sake, and no comparison, before these times.
    next_test_at: Time,
    next_comparison_at: Time,
    /// The gap that followed the last comparison.
    backoff: Duration,
    comparison: Option<Comparison>,
    /// Its latest test found it starved, and is believed until then.
    starved_until: Time,
    /// The nodes that wait to hear this node's speed.
    askers: Vec<NodeId>,
    is_slow: bool,
    /// When `is_slow` last changed, and the least time for which it then stays true.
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
    /// The running test began after the controls were found to be far faster, so its result is the verdict.
    is_confirming: bool,
}

impl Comparison {
    /// Whether a node of this speed is starved, and far slower than most controls. One that has not answered is not fast.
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

    /// A test has ended. `burned` is the CPU time that it added to the node's own work.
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
            // A pause that spoiled the first test is no reason to stop looking.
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

    /// Another node has this one in its control group. An old result cannot show that this one is fast, since both may just
    /// have slowed. But one that was lately starved says so at once, which spares an overloaded cluster most of its tests.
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

    /// Ends a comparison that leaves this node starved, whether or not its peers are too.
    fn conclude(&mut self, now: Time, is_slow: bool) {
        // Controls may be slow by chance, so a node that was not found slow asks again soon, and then less and less often.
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
    struct Bench {
        monitor: SpeedMonitor,
        now: Time,
        tests: u32,
        comparisons: u32,
        times_found_slow: u32,
    }

    impl Bench {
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
        let mut bench = Bench::default();
        assert!(bench.run(10, FAST, 2 * SECOND));
        assert!(bench.run(10, FAST, 100 * SECOND));
        assert!(!bench.run(100, FAST, 2 * SECOND));
        assert_eq!(bench.times_found_slow, 1);
    }

    #[test]
    fn a_node_at_half_speed_does_not_even_ask_its_peers() {
        let mut bench = Bench::default();
        bench.run(50, FAST, 100 * SECOND);
        assert_eq!((bench.times_found_slow, bench.comparisons), (0, 0));
    }

    #[test]
    fn nobody_is_slow_unless_most_controls_are_far_faster_and_say_so() {
        for controls in [[Some(10); 3], [Some(25); 3], [Some(60), Some(10), Some(10)], [Some(60), None, None]] {
            let mut bench = Bench::default();
            bench.run(10, controls, 5 * COMPARE_SPEEDS_EVERY);
            assert_eq!(bench.times_found_slow, 0, "{controls:?}");
            assert!(bench.comparisons <= 8 && bench.tests <= 8, "an overloaded cluster must not be loaded further");
        }
        assert!(Bench::default().run(10, [Some(60), Some(60), None], 2 * SECOND));
    }

    #[test]
    fn small_shares_of_a_crowded_machine_differ_by_chance() {
        assert!(!Bench::default().run(4, [Some(20); 3], 2 * COMPARE_SPEEDS_EVERY));
        assert!(Bench::default().run(3, [Some(30); 3], 2 * SECOND));
    }

    #[test]
    fn controls_that_were_slow_by_chance_are_soon_asked_again() {
        let mut bench = Bench::default();
        assert!(!bench.run(10, [Some(30); 3], SECOND));
        assert!(bench.run(10, FAST, 3 * SECOND));
    }

    #[test]
    fn a_pause_that_spoils_one_test_proves_nothing_and_hides_nothing() {
        let mut bench = Bench::default();
        bench.run(0, FAST, 3 * TICK);
        bench.run(100, FAST, SECOND);
        assert_eq!((bench.comparisons, bench.times_found_slow), (1, 0));
        assert!(bench.run(10, FAST, 3 * SECOND));
    }

    #[test]
    fn a_slow_node_recovers_when_its_peers_become_as_slow() {
        let mut bench = Bench::default();
        assert!(bench.run(10, FAST, 2 * SECOND));
        assert!(!bench.run(10, [Some(10); 3], COMPARE_SPEEDS_EVERY + 2 * SECOND));
    }

    #[test]
    fn a_machine_that_is_slow_only_under_load_is_used_less_and_less_often() {
        let mut bench = Bench::default();
        while bench.now < Time(0) + 2 * LONGEST_SLOW_HOLD_DOWN {
            let is_relieved = bench.monitor.is_slow();
            bench.run(if is_relieved { 100 } else { 10 }, FAST, TICK);
        }
        assert!((4..=8).contains(&bench.times_found_slow), "{}", bench.times_found_slow);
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
