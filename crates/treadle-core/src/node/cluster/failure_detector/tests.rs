use super::*;
use crate::protocol::timing::HARMLESS_PAUSE;
use crate::protocol::timing::{FORGET_AFTER, GIVE_UP_AFTER, TICK};

fn node(number: u32) -> NodeId {
    NodeId::new(number, 0)
}

/// The failure detector of node 0, and the behaviour of its peers.
struct Fixture {
    detector: FailureDetector,
    now: Time,
    wanted: Vec<Endpoint>,
    sending_heartbeats: Vec<NodeId>,
    replying: Vec<NodeId>,
    /// A frozen process, and the time at which its node last heard from it.
    frozen: Option<(OwnerId, Time)>,
    moved: Option<(OwnerId, NodeId)>,
    probes: usize,
}

impl Fixture {
    /// Nodes 1 and 2 are healthy, and `wanted` has been watched for a while.
    fn watching(wanted: impl IntoIterator<Item = Endpoint>) -> Self {
        let (detector, wanted, peers) = (FailureDetector::new(node(0)), Vec::from_iter(wanted), vec![node(1), node(2)]);
        let (now, frozen, moved, probes) = Default::default();
        let mut fixture =
            Self { detector, now, wanted, sending_heartbeats: peers.clone(), replying: peers, frozen, moved, probes };
        fixture.run_for(2 * PROBE_EVERY);
        fixture
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.wanted.iter().for_each(|&endpoint| self.detector.watch(self.now, endpoint));
            self.now = self.now + TICK;
            let (now, detector) = (self.now, &mut self.detector);
            let node_of = |owner: OwnerId| self.moved.filter(|it| it.0 == owner).map_or(owner.home, |it| it.1);
            detector.locate_processes(now, |_| false, node_of);
            self.sending_heartbeats.iter().for_each(|&node| detector.heartbeat(now, node));
            for (node, owners) in detector.tick(now, now, |_| false, |_| false).probes {
                self.probes += 1;
                if self.replying.contains(&node) {
                    detector.probe_answered(now, node, now);
                    for owner in owners {
                        let frozen_at = self.frozen.filter(|it| it.0 == owner).map(|it| it.1);
                        detector.reported(now, owner, frozen_at.map(|at| now - at));
                    }
                }
            }
        }
    }

    fn time_until(&mut self, endpoint: impl Into<Endpoint>, health: Health) -> Duration {
        let (endpoint, began) = (endpoint.into(), self.now);
        while self.detector.health(endpoint) != health {
            assert!(self.now - began < 4 * GIVE_UP_AFTER, "{endpoint:?} never became {health:?}");
            self.run_for(TICK);
        }
        self.now - began
    }
}

#[test]
fn a_silent_node_is_suspected_then_given_up_on_and_is_never_dead() {
    let (mut fixture, peer) = (Fixture::watching([node(1).into()]), node(1).into());
    (fixture.sending_heartbeats, fixture.replying) = (Vec::new(), Vec::new());
    assert_eq!(fixture.time_until(peer, Health::Suspect), SUSPECT_AFTER);
    assert_eq!(fixture.time_until(peer, Health::GivenUp), GIVE_UP_AFTER - SUSPECT_AFTER);

    fixture.wanted.clear();
    fixture.run_for(2 * FORGET_AFTER);
    assert_eq!(fixture.detector.health(peer), Health::GivenUp);
    assert_eq!(fixture.now - fixture.detector.last_known_good(fixture.now, peer), GIVE_UP_AFTER + 2 * FORGET_AFTER);
    fixture.replying.push(node(1));
    assert!(fixture.time_until(peer, Health::Healthy) <= HEARTBEAT_INTERVAL);
}

#[test]
fn heartbeats_do_not_put_off_giving_up_on_a_node_or_its_worker() {
    let worker = OwnerId::worker(node(1), 1);
    let mut fixture = Fixture::watching([node(1).into(), worker.into()]);
    fixture.replying.clear();
    assert_eq!(fixture.time_until(node(1), Health::Suspect), SUSPECT_AT_THE_LATEST);
    assert_eq!(fixture.time_until(node(1), Health::GivenUp), GIVE_UP_AFTER - SUSPECT_AT_THE_LATEST);
    assert_eq!(fixture.detector.health(worker.into()), Health::GivenUp);
}

#[test]
fn a_node_whose_heartbeats_are_dropped_stays_healthy_on_probes_alone() {
    let mut fixture = Fixture::watching([node(1).into()]);
    fixture.sending_heartbeats.clear();
    fixture.run_for(2 * GIVE_UP_AFTER);
    assert_eq!(fixture.detector.take_changes(), []);
}

#[test]
fn a_thousand_processes_on_a_node_cost_one_probe() {
    let mut fixture = Fixture::watching((0..1000).map(|nth| OwnerId::worker(node(1), nth).into()));
    fixture.probes = 0;
    fixture.run_for(10 * PROBE_EVERY);
    assert_eq!((fixture.probes, fixture.detector.take_changes()), (10, Vec::new()));
}

#[test]
fn a_frozen_process_is_timed_from_when_its_node_last_heard_it() {
    let [frozen, other] = [1, 2].map(|nth| OwnerId::worker(node(1), nth));
    let mut fixture = Fixture::watching([frozen.into(), other.into()]);
    fixture.frozen = Some((frozen, fixture.now));
    assert_eq!(fixture.time_until(frozen, Health::GivenUp), GIVE_UP_AFTER);
    assert_eq!(fixture.detector.unhealthy().collect::<Vec<_>>(), [(frozen.into(), Health::GivenUp)]);
    fixture.frozen = None;
    assert!(fixture.time_until(frozen, Health::Healthy) <= HEARTBEAT_INTERVAL);
}

#[test]
fn a_worker_on_a_silent_node_is_not_timed_afresh_and_has_time_only_for_one_round_trip() {
    let (mut fixture, worker) = (Fixture::watching([node(1).into()]), OwnerId::worker(node(1), 1));
    (fixture.sending_heartbeats, fixture.replying) = (Vec::new(), Vec::new());
    fixture.run_for(GIVE_UP_AFTER);
    fixture.wanted.push(worker.into());
    assert_eq!(fixture.time_until(worker, Health::GivenUp), SUSPECT_AFTER);
}

#[test]
fn a_driver_outlives_a_node_that_refuses_connections_and_is_followed_when_it_moves() {
    let driver = OwnerId::driver(node(1), 0);
    let mut fixture = Fixture::watching([driver.into()]);
    (fixture.sending_heartbeats, fixture.replying) = (vec![node(2)], vec![node(2)]);
    fixture.detector.refused(fixture.now, node(1));
    assert_eq!(fixture.detector.health(node(1).into()), Health::Suspect);
    fixture.run_for(HARMLESS_PAUSE);
    assert_eq!(fixture.detector.health(node(1).into()), Health::Suspect);
    assert_eq!(fixture.detector.health(driver.into()), Health::Suspect);
    fixture.moved = Some((driver, node(2)));
    assert!(fixture.time_until(driver, Health::Healthy) <= HEARTBEAT_INTERVAL + TICK);
}

#[test]
fn many_late_nodes_are_suspected_later_and_given_up_on_no_later() {
    for (nodes, suspect_after) in [(3, SUSPECT_AFTER), (8, 2 * SUSPECT_AFTER)] {
        let mut fixture = Fixture::watching([]);
        fixture.wanted.extend((3..3 + nodes).map(|number| Endpoint::Node(node(number))));
        assert_eq!(fixture.time_until(node(3), Health::Suspect), suspect_after);
        assert_eq!(fixture.time_until(node(3), Health::GivenUp), GIVE_UP_AFTER - suspect_after);
    }
}

#[test]
fn many_late_workers_on_a_few_nodes_do_not_stretch_suspicion() {
    let worker = |nth: u32| OwnerId::worker(node(1 + nth % 2), nth);
    let mut fixture = Fixture::watching((0..20).map(|nth| worker(nth).into()));
    (fixture.sending_heartbeats, fixture.replying) = (Vec::new(), Vec::new());
    assert_eq!(fixture.time_until(worker(0), Health::Suspect), SUSPECT_AFTER);
}

#[test]
fn nodes_that_were_given_up_on_earlier_do_not_stretch_suspicion() {
    let mut fixture = Fixture::watching((1..12).map(|number| node(number).into()));
    fixture.run_for(GIVE_UP_AFTER);
    (fixture.sending_heartbeats, fixture.replying) = (Vec::new(), Vec::new());
    assert_eq!(fixture.time_until(node(1), Health::Suspect), SUSPECT_AFTER);
}

#[test]
fn a_healthy_endpoint_is_dropped_when_nobody_needs_it_and_a_silent_one_when_it_is_forgotten() {
    let mut fixture = Fixture::watching([OwnerId::worker(node(1), 1).into(), node(3).into()]);
    fixture.wanted.clear();
    fixture.run_for(GIVE_UP_AFTER);
    assert_eq!(fixture.detector.take_heartbeat_targets(), Some(vec![node(3)]));
    fixture.detector.forget(node(3).into());
    assert_eq!(fixture.detector.take_heartbeat_targets(), Some(Vec::new()));
    assert_eq!(fixture.detector.unhealthy().count(), 0);
}

#[test]
fn a_process_that_froze_with_its_node_is_not_counted_afresh_when_only_the_node_wakes() {
    let driver = OwnerId::driver(node(1), 0);
    let mut fixture = Fixture::watching([driver.into()]);
    (fixture.sending_heartbeats, fixture.replying) = (Vec::new(), Vec::new());
    fixture.run_for(GIVE_UP_AFTER - PROBE_EVERY - HEARTBEAT_INTERVAL);

    (fixture.sending_heartbeats, fixture.replying) = (vec![node(1)], vec![node(1)]);
    fixture.time_until(driver, Health::Healthy);
    let woke_at = fixture.now;
    fixture.run_for(SUSPECT_AFTER + HEARTBEAT_INTERVAL);
    fixture.frozen = Some((driver, woke_at));
    assert!(fixture.time_until(driver, Health::GivenUp) <= PROBE_EVERY);
}

#[test]
fn a_transfer_that_holds_up_the_probes_keeps_a_node_healthy_only_while_the_node_answers_heartbeats() {
    let mut fixture = Fixture::watching([node(1).into()]);
    let transfer_for = |fixture: &mut Fixture, duration: Duration| {
        for _ in 0..duration.as_micros() / TICK.as_micros() {
            fixture.detector.transfer_progressed(fixture.now, node(1));
            fixture.run_for(TICK);
        }
        fixture.detector.health(node(1).into())
    };
    fixture.replying.clear();
    assert_eq!(transfer_for(&mut fixture, 4 * GIVE_UP_AFTER), Health::Healthy);
    fixture.sending_heartbeats.clear();
    assert_eq!(transfer_for(&mut fixture, GIVE_UP_AFTER), Health::GivenUp);
}

#[test]
fn a_stale_heartbeat_counts_from_when_it_was_sent() {
    let (mut fixture, round_trip) = (Fixture::watching([node(1).into()]), Duration::from_secs(9));
    (fixture.sending_heartbeats, fixture.replying) = (Vec::new(), Vec::new());
    for _ in 0..4 * GIVE_UP_AFTER.as_micros() / TICK.as_micros() {
        fixture.run_for(TICK);
        fixture.detector.stale_heartbeat(fixture.now, node(1), round_trip);
        fixture.detector.transfer_progressed(fixture.now, node(1));
        assert!(fixture.detector.health(node(1).into()) < Health::GivenUp);
    }
    fixture.run_for(GIVE_UP_AFTER - round_trip);
    assert_eq!(fixture.detector.health(node(1).into()), Health::GivenUp);
}

#[test]
fn a_node_that_ends_a_long_silence_is_probed_at_once_so_that_its_next_silence_is_a_new_one() {
    let (mut fixture, peer) = (Fixture::watching([node(1).into()]), node(1).into());
    (fixture.sending_heartbeats, fixture.replying) = (Vec::new(), Vec::new());
    fixture.run_for(HARMLESS_PAUSE);
    fixture.detector.round_trip(fixture.now + TICK / 2, peer);
    (fixture.sending_heartbeats, fixture.replying) = (vec![node(1)], vec![node(1)]);
    fixture.run_for(TICK);
    (fixture.sending_heartbeats, fixture.replying) = (Vec::new(), Vec::new());
    assert_eq!(fixture.time_until(peer, Health::GivenUp), GIVE_UP_AFTER);
}

#[test]
fn a_node_with_hundreds_of_peers_suspects_later_and_gives_up_no_later() {
    let (peers, peer) = (Vec::from_iter((1..=400).map(node)), node(1).into());
    let mut fixture = Fixture::watching(peers.iter().map(|&it| it.into()));
    assert_eq!(fixture.detector.take_heartbeat_targets().map(|it| it.len()), Some(400));
    (fixture.sending_heartbeats, fixture.replying) = (peers.clone(), peers);
    fixture.run_for(2 * PROBE_EVERY);
    fixture.detector.round_trip(fixture.now, peer);
    fixture.sending_heartbeats.remove(0);
    fixture.replying.remove(0);
    let until_suspect = fixture.time_until(peer, Health::Suspect);
    assert!(until_suspect > 2 * heartbeat_interval(400) && until_suspect < SUSPECT_AT_THE_LATEST);
    assert_eq!(until_suspect + fixture.time_until(peer, Health::GivenUp), GIVE_UP_AFTER);
}

/// Has node 0 rely on more peers than it would ping.
fn tick_in_a_crowd(detector: &mut FailureDetector, now: Time) -> Due {
    (10..100).for_each(|number| detector.rely_on(now, node(number), true));
    detector.review_trust(now, Standing { is_cluster_large: true, neighbours_answer: true }, |_| false);
    detector.tick(now, now, |_| false, |_| false)
}

#[test]
fn in_a_crowd_a_prompt_answer_costs_no_probe_but_a_waiter_that_seldom_asks_is_still_told() {
    let (mut detector, mut now) = (FailureDetector::new(node(0)), Time(0) + FORGET_AFTER);
    tick_in_a_crowd(&mut detector, now);
    (10..100).for_each(|number| detector.forget(node(number).into()));
    let began = now;
    for tick in 0..=GIVE_UP_AFTER.as_millis() / TICK.as_millis() {
        if tick % 11 == 0 {
            detector.watch(now, node(1).into());
            detector.round_trip(now, node(1).into());
            detector.watch_for_waiter(now, node(2).into());
        }
        assert!(tick_in_a_crowd(&mut detector, now).probes.iter().all(|&(to, _)| to == node(2)));
        let at_best = if now - began >= Duration::from_secs(5) - TICK { Health::Suspect } else { Health::Healthy };
        assert_eq!(detector.health(node(2).into()), health_after(now - began).max(at_best));
        assert!(detector.take_heartbeat_targets().unwrap_or_default().iter().all(|&it| it == node(2)));
        now = now + TICK;
    }
    assert_eq!(detector.health(node(2).into()), Health::GivenUp);
}
