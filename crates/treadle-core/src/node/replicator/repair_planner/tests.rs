use std::time::Duration;

use super::super::replica_table::tests::stripe;
use super::super::spare_requests::SpareRequests;
use super::*;
use crate::node::testing::{context, driver, sent_to_owners, wait};
use crate::protocol::timing::SHORTAGE_LASTS_AFTER;

const MIB: u64 = 1 << 20;

fn node(machine: u32, nth: u64) -> NodeId {
    NodeId::new(machine, nth)
}

/// A holder on machine 1, whose usual co-holder is on machine 2 and whose usual target is on machine 3.
struct Holder {
    planner: RepairPlanner,
    table: ReplicaTable,
    view: ClusterView,
    now: Time,
    /// The stripes with a serial below this are on disk.
    spilled_below: u64,
}

impl Holder {
    fn with_stripes(count: u64, bytes: u64, co_holders: &[NodeId], second_copy: bool) -> Self {
        let view = ClusterView {
            me: node(1, 5),
            is_draining: false,
            co_holders: Map::default(),
            targets: vec![node(3, 0)],
            checkpoint_targets: Set::default(),
            spans_machines: true,
            reaches_another_machine: true,
            reaches_another_zone: false,
        };
        let (planner, table) = Default::default();
        let mut holder = Self { planner, table, view, now: Time(0), spilled_below: 0 };
        for serial in 0..count {
            holder.table.insert(stripe(serial, 0..1), bytes, ReplicaSet::new(co_holders.iter().copied(), second_copy));
        }
        co_holders.iter().for_each(|&co_holder| holder.set_co_holder(co_holder, Health::Healthy, false));
        holder
    }

    fn with_dead_co_holder(count: u64, bytes: u64) -> Self {
        let mut holder = Self::with_stripes(count, bytes, &[node(2, 0)], true);
        holder.view.co_holders.clear();
        holder
    }

    fn set_co_holder(&mut self, co_holder: NodeId, health: Health, is_draining: bool) {
        self.view.co_holders.insert(
            co_holder,
            CoHolder { health, is_silent: health != Health::Healthy, is_unconfirmed: false, is_draining },
        );
    }

    fn tick_after(&mut self, wait: Duration) -> Vec<(StripeId, Goal)> {
        self.now = self.now + wait;
        self.planner.assess(self.now, &self.table, &self.view);
        self.start()
    }

    fn tick(&mut self) -> Vec<(StripeId, Goal)> {
        self.tick_after(Duration::from_millis(1))
    }

    fn start(&mut self) -> Vec<(StripeId, Goal)> {
        self.planner.start(
            self.now,
            &self.table,
            |stripe| stripe.attempt_id.record.serial < self.spilled_below,
            |_| Vec::new(),
        )
    }

    fn succeed(&mut self, stripe: &StripeId, target: NodeId) {
        self.set_co_holder(target, Health::Healthy, false);
        self.table.update_co_holders(stripe, Some(target), |_| true);
        self.planner.finished(self.now, stripe, false);
    }

    /// Lets every copy succeed, and returns how many there were.
    fn copy_all(&mut self, mut running: Vec<(StripeId, Goal)>) -> usize {
        let mut copies = 0;
        while let Some((stripe, _)) = running.pop() {
            self.succeed(&stripe, node(3, 0));
            copies += 1;
            running.extend(self.start());
            assert!(self.planner.charged_from_memory.max(self.planner.charged_from_disk) <= BUDGET_BYTES);
        }
        copies
    }

    fn is_settled(&self) -> bool {
        self.planner.shortfall().to_replace == 0
    }
}

#[test]
fn a_stripe_is_copied_as_soon_as_its_co_holder_is_suspect_but_may_make_room_only_once_that_is_given_up_on() {
    use {Goal::*, Health::*};
    for (health, goal, at_risk) in
        [(Healthy, None, 0), (Suspect, Some(EarlyReplica), MIB), (GivenUp, Some(AnotherReplica), MIB)]
    {
        let mut holder = Holder::with_stripes(1, MIB, &[node(2, 0)], true);
        holder.set_co_holder(node(2, 0), health, false);
        assert_eq!(holder.tick(), Vec::from_iter(goal.map(|goal| (stripe(0, 0..1), goal))));
        assert_eq!(holder.planner.shortfall().under_replicated, at_risk);
    }
}

#[test]
fn early_copies_double_each_second_for_one_machine_and_stay_few_for_several() {
    for (other, copies) in [(node(2, 1), [8, 8, 16, 32]), (node(4, 0), [8, 0, 0, 0])] {
        let mut holder = Holder::with_stripes(100, MIB, &[node(2, 0), other], true);
        [node(2, 0), other].into_iter().for_each(|it| holder.set_co_holder(it, Health::Suspect, false));
        for expected in copies {
            let running = holder.tick_after(Duration::from_secs(1));
            assert_eq!(holder.copy_all(running), expected);
        }
        [node(2, 0), other].into_iter().for_each(|it| holder.set_co_holder(it, Health::GivenUp, false));
        let running = holder.tick();
        assert_eq!(holder.copy_all(running), 100 - copies.iter().sum::<usize>());
    }
}

#[test]
fn after_a_false_alarm_only_a_longer_silence_starts_a_repair() {
    let mut holder = Holder::with_stripes(1000, MIB, &[node(2, 0)], true);
    let mut copies_in_a_second = |health| {
        holder.set_co_holder(node(2, 0), health, false);
        let running = holder.tick_after(Duration::from_secs(1));
        holder.copy_all(running)
    };
    assert_eq!([Health::Suspect, Health::Suspect, Health::Healthy].map(&mut copies_in_a_second), [8, 8, 0]);
    assert_eq!([Health::Suspect; 4].map(&mut copies_in_a_second), [0, 0, 8, 8]);
}

#[test]
fn last_copies_go_first_and_among_them_those_that_cannot_be_computed_again() {
    let mut holder = Holder::with_stripes(0, MIB, &[node(2, 0)], true);
    holder.view.is_draining = true;
    for serial in 0..8 {
        let set = ReplicaSet::new((serial < 4).then_some(node(2, 0)), serial < 4).recomputable_if(serial % 4 < 2);
        holder.table.insert(stripe(serial, 0..1), BUDGET_BYTES, set);
    }
    let mut running = holder.tick();
    for kind in [3, 3, 2, 2, 1, 1, 0, 0] {
        let [(stripe, _)] = &running[..] else { panic!("{running:?}") };
        assert_eq!(stripe.attempt_id.record.serial / 2, kind);
        holder.succeed(stripe, node(3, 0));
        running = holder.start();
    }
}

#[test]
fn every_stripe_is_copied_exactly_once_and_within_the_budget() {
    let mut holder = Holder::with_dead_co_holder(5000, MIB);
    holder.spilled_below = 2000;
    let running = holder.tick();
    assert!(!holder.is_settled());
    assert_eq!(holder.copy_all(running), 5000);
    assert!(holder.tick().is_empty() && holder.is_settled());
    assert_eq!(holder.planner.shortfall(), Shortfall::default());
}

#[test]
fn a_stripe_that_is_larger_than_the_budget_goes_alone() {
    assert_eq!(Holder::with_dead_co_holder(3, 2 * BUDGET_BYTES).tick().len(), 1);
}

#[test]
fn a_stalled_disk_does_not_hold_up_the_stripes_in_memory_and_its_own_stay_short() {
    let mut holder = Holder::with_dead_co_holder(200, MIB);
    holder.spilled_below = 100;
    let in_memory = holder.tick().into_iter().filter(|(stripe, _)| stripe.attempt_id.record.serial >= 100).collect();
    assert_eq!(holder.copy_all(in_memory), 100);
    assert!(holder.tick().is_empty() && !holder.is_settled());
    assert!(holder.tick_after(REPAIR_STALLED_AFTER).is_empty() && !holder.is_settled());
}

#[test]
fn a_stripe_with_nowhere_to_go_is_counted_and_is_copied_when_a_node_joins() {
    let mut holder = Holder::with_stripes(1, MIB, &[], true);
    holder.view.targets.clear();
    assert!(holder.tick().is_empty() && !holder.is_settled());
    assert_eq!(holder.planner.shortfall().under_replicated, MIB);
    holder.view.targets.push(node(3, 0));
    assert_eq!(holder.tick().len(), 1);
}

#[test]
fn after_a_failure_one_stripe_at_a_time_is_tried_until_one_succeeds() {
    let mut holder = Holder::with_dead_co_holder(10, MIB);
    for (stripe, _) in holder.tick() {
        holder.planner.finished(holder.now, &stripe, true);
    }
    assert!(holder.tick().is_empty() && !holder.is_settled());
    let running = holder.tick_after(RETRY_REPAIR_AFTER);
    assert_eq!(running.len(), 1);
    assert_eq!(holder.copy_all(running), 10);
}

#[test]
fn unreadable_stripes_hold_up_no_others_and_are_tried_again_in_turn() {
    let mut holder = Holder::with_dead_co_holder(110, MIB);
    let (mut running, mut failures) = (holder.tick(), 0);
    while let Some((stripe, _)) = running.pop() {
        if stripe.attempt_id.record.serial < 100 {
            holder.planner.failed_to_read(holder.now, &stripe);
            failures += 1;
            assert!(failures <= 100);
        } else {
            holder.succeed(&stripe, node(3, 0));
        }
        running.extend(holder.start());
    }
    assert!(holder.tick().is_empty());
    assert_eq!(holder.planner.shortfall().to_replace, 100 * MIB);
    let first = holder.tick_after(RETRY_REPAIR_AFTER);
    holder.planner.failed_to_read(holder.now, &first[0].0);
    let second = holder.tick_after(RETRY_REPAIR_AFTER);
    assert!(first.len() == 1 && second.len() == 1 && first != second);
    assert_eq!(holder.copy_all(second), 100);
}

#[test]
fn of_two_holders_on_one_machine_only_one_copies_and_only_to_another_machine() {
    for (co_holder, targets, goals) in [
        (node(1, 9), vec![node(3, 0)], vec![Goal::AnotherMachine { than: 1 }]),
        (node(1, 1), vec![node(3, 0)], vec![]),
        (node(1, 9), vec![node(1, 7)], vec![]),
    ] {
        let mut holder = Holder::with_stripes(1, MIB, &[co_holder], true);
        holder.view.targets = targets;
        assert_eq!(holder.tick().into_iter().map(|(_, goal)| goal).collect::<Vec<_>>(), goals);
        let Shortfall { under_replicated, to_replace, .. } = holder.planner.shortfall();
        assert_eq!([under_replicated, to_replace], [if co_holder > holder.view.me { MIB } else { 0 }; 2]);
    }
}

#[test]
fn a_single_copy_by_choice_is_left_alone_until_its_node_drains() {
    let mut holder = Holder::with_stripes(1, MIB, &[], false);
    assert!(holder.tick().is_empty());
    holder.view.is_draining = true;
    let running = holder.tick();
    assert_eq!(
        holder.planner.shortfall(),
        Shortfall { under_replicated: 0, to_replace: 0, to_move: MIB, last_copies: MIB }
    );
    assert_eq!(holder.copy_all(running), 1);
    assert!(holder.tick().is_empty());
    assert_eq!(holder.planner.shortfall(), Shortfall::default());
}

#[test]
fn a_draining_node_counts_on_no_co_holder_that_is_suspect_or_draining_too() {
    for (health, is_draining, to_move) in
        [(Health::Healthy, false, 0), (Health::Suspect, false, MIB), (Health::Healthy, true, MIB)]
    {
        let mut holder = Holder::with_stripes(1, MIB, &[node(2, 0)], true);
        (holder.view.is_draining, holder.view.targets) = (true, Vec::new());
        holder.set_co_holder(node(2, 0), health, is_draining);
        holder.tick();
        assert_eq!(holder.planner.shortfall().to_move, to_move);
    }
}

#[test]
fn the_staying_holder_takes_over_from_a_draining_one_only_if_that_makes_no_progress() {
    let mut holder = Holder::with_stripes(3, MIB, &[node(2, 0)], true);
    holder.set_co_holder(node(2, 0), Health::Healthy, true);
    assert!(holder.tick().is_empty());
    holder.set_co_holder(node(3, 0), Health::Healthy, false);
    holder.table.update_co_holders(&stripe(0, 0..1), Some(node(3, 0)), |_| true);
    assert!(holder.tick_after(REPAIR_STALLED_AFTER / 2).is_empty());
    assert!(holder.tick_after(REPAIR_STALLED_AFTER / 2).is_empty());
    assert_eq!(holder.tick_after(REPAIR_STALLED_AFTER / 2).len(), 2);
}

#[test]
fn a_draining_node_does_not_leave_two_replicas_on_one_machine_if_another_machine_can_take_one() {
    for (target, to_move) in [(node(3, 0), MIB), (node(2, 2), 0)] {
        let mut holder = Holder::with_stripes(1, MIB, &[node(2, 0), node(2, 1)], true);
        (holder.view.is_draining, holder.view.targets) = (true, vec![target]);
        holder.tick();
        assert_eq!(holder.planner.shortfall().to_move, to_move);
    }
}

#[test]
fn stripes_that_share_a_run_are_copied_together() {
    let Holder { mut planner, table, view, now, .. } = Holder::with_dead_co_holder(100, MIB);
    planner.assess(now, &table, &view);
    let run_of =
        |it: &StripeId| Vec::from_iter((it.attempt_id.record.serial % 3..100).step_by(3).map(|it| stripe(it, 0..1)));
    let started = Vec::from_iter(planner.start(now, &table, |_| true, run_of).into_iter().map(|(stripe, _)| stripe));
    assert_eq!(started, run_of(&started[0])[..32]);
    planner.finished(now, &started[0], false);
    assert!(planner.start(now, &table, |_| true, run_of).is_empty(), "the next copies wait for room for several");
}

#[test]
fn replicas_that_are_all_in_one_zone_are_copied_to_another_by_a_holder_that_stays_or_leaves() {
    let in_zone = |machine, name| node(machine, 0).in_zone(Some(Zone::named(name)));
    for (me, is_draining) in [(in_zone(1, "a"), false), (in_zone(1, "b"), true)] {
        let mut holder = Holder::with_stripes(1, MIB, &[in_zone(2, "a"), in_zone(3, "a")], true);
        holder.view =
            ClusterView { me, is_draining, reaches_another_zone: true, targets: vec![in_zone(4, "a")], ..holder.view };
        assert!(holder.tick().is_empty());
        holder.view.targets.push(in_zone(5, "c"));
        assert_eq!(holder.tick(), [(stripe(0, 0..1), Goal::AnotherZone { than: Zone::named("a") })]);
    }
}

#[test]
fn a_refusal_says_nothing_to_a_later_request_for_copies() {
    let mut holder = Holder::with_stripes(1, MIB, &[], true);
    let [(stripe, _)] = &holder.tick()[..] else { panic!("the stripe is copied") };
    holder.planner.note_room(holder.now, stripe, false);
    let is_expected = |since| holder.planner.expects_to_copy(&ReplicaSet::new([], true), since);
    assert_eq!([Time(0), holder.now + RETRY_REPAIR_AFTER].map(is_expected), [false, true]);
}

#[test]
fn a_request_for_copies_waits_out_a_passing_lack_of_room_if_it_asks_to() {
    let (mut holder, mut ctx, mut requests) =
        (Holder::with_dead_co_holder(1, MIB), context(), SpareRequests::default());
    for (waits_for_room, expected) in [(true, SHORTAGE_LASTS_AFTER), (false, RETRY_REPAIR_AFTER)] {
        let (asked_at, id) = (ctx.now(), ctx.new_request_id());
        requests.add(asked_at, driver(), id, vec![stripe(0, 0..1)], waits_for_room);
        while !requests.is_empty() {
            wait(&mut ctx, RETRY_REPAIR_AFTER);
            holder.now = ctx.now();
            for (stripe, _) in holder.tick_after(Duration::ZERO) {
                holder.planner.note_room(holder.now, &stripe, false);
                holder.planner.finished(holder.now, &stripe, true);
            }
            requests.answer_if_done(&mut ctx, &holder.table, &holder.planner);
        }
        assert_eq!((ctx.now() - asked_at, sent_to_owners(&mut ctx).len()), (expected, 1));
    }
}
