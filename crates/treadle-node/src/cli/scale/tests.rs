use std::time::Duration;

use treadle_core::protocol::backlog::Waiting;
use treadle_core::protocol::ids::{NodeId, OwnerId, RecordId, Zone};
use treadle_core::protocol::member::MemberStatus::{self, Alive, Dead, Draining, Silent};
use treadle_core::protocol::resources::{CPU, GPU, Resources};
use treadle_core::protocol::time::Time;
use treadle_node::timing::RETRY_SCALING_AFTER;

use super::planner::{Action, Listed, Look, Planner, Policy, Pool};
use super::sizing::{Limits, Offer, Origin, Sizing, Usage, WorkingNode, size};

const LIMITS: Limits = Limits { min: 1, max: 5, fill_percent: 80 };

fn offer() -> Offer {
    Offer { resources: Resources::cpus(4), store_bytes: 1000, ..Offer::default() }
}

fn id(number: u64) -> NodeId {
    NodeId::from_bits(number)
}

/// An idle node. Number 0 was not started by a scaler.
fn node(number: u64) -> WorkingNode {
    let origin = if number == 0 { Origin::Unmanaged } else { Origin::ThisPool };
    WorkingNode { id: id(number), origin, offer: offer(), tasks: 0, stored_bytes: 0, has_residents: false }
}

fn work(count: u64, resource: &str, amount: f64) -> Waiting {
    Waiting {
        resources: Resources::from_amounts([(resource, amount)]),
        label_selector: Default::default(),
        count,
        spread: None,
        domain: None,
    }
}

fn sizing(nodes: impl IntoIterator<Item = WorkingNode>, waiting: &[Waiting]) -> Sizing {
    size(LIMITS, &offer(), &Usage { nodes: Vec::from_iter(nodes), waiting: waiting.to_vec(), arriving_bytes: 0 })
}

#[test]
fn waiting_work_fills_the_free_room_first_and_then_as_many_new_nodes_as_are_allowed() {
    let lacking = |waiting: &[Waiting]| sizing([node(0)], waiting).lacking;
    assert_eq!([4, 5, 12, 1 << 40].map(|count| lacking(&[work(count, CPU, 1.0)])), [0, 1, 2, 4]);
    assert_eq!(lacking(&[work(3, CPU, 1.0), work(3, CPU, 3.0)]), 2);
    assert_eq!(lacking(&[work(1000, CPU, 0.0)]), 0);
}

#[test]
fn a_shape_that_no_node_can_run_gets_a_node_only_if_a_new_one_could_run_it() {
    let usage = Usage { nodes: vec![node(0)], waiting: vec![work(3, GPU, 1.0), work(9, CPU, 5.0)], arriving_bytes: 0 };
    assert_eq!(size(LIMITS, &offer(), &usage).lacking, 0);
    assert_eq!(size(LIMITS, &Offer { resources: Resources::from_amounts([(GPU, 2.0)]), ..offer() }, &usage).lacking, 2);
}

#[test]
fn bundles_that_need_a_node_each_get_one_each_however_small() {
    let group = RecordId { owner: OwnerId::driver(id(0), 0), serial: 1, item: 0 };
    let bundles =
        |count, cpus, hosts: &[NodeId]| Waiting { spread: Some((group, hosts.to_vec())), ..work(count, CPU, cpus) };
    assert_eq!(sizing([node(0)], &[bundles(2, 1.0, &[]), bundles(1, 2.0, &[])]).lacking, 2);
    assert_eq!(sizing([node(0)], &[bundles(1, 1.0, &[id(0)])]).lacking, 1);
}

#[test]
fn stored_bytes_add_nodes_and_keep_them_with_a_margin_and_always_keep_two() {
    let with = |stored_bytes| sizing((0..3).map(|it| WorkingNode { stored_bytes, ..node(it) }), &[]);
    let counts = [0, 1, 400, 401, 800, 801, 1100].map(with).map(|it| (it.lacking, it.spare.len()));
    assert_eq!(counts, [(0, 2), (0, 1), (0, 1), (0, 0), (0, 0), (1, 0), (2, 0)]);
}

#[test]
fn only_the_pools_idle_nodes_are_spare_and_the_emptiest_goes_first() {
    let nodes = [
        node(0),
        WorkingNode { stored_bytes: 9, ..node(1) },
        WorkingNode { tasks: 1, ..node(2) },
        WorkingNode { has_residents: true, ..node(3) },
        WorkingNode { origin: Origin::OtherPool, ..node(4) },
        node(5),
    ];
    assert_eq!(sizing(nodes.clone(), &[]).spare, [id(5), id(1)]);
    assert_eq!(sizing(nodes, &[work(5, CPU, 4.0)]).spare, [id(5)]);
}

#[test]
fn stored_objects_keep_a_node_in_a_second_zone() {
    let spare = |stored_bytes| {
        let in_zone = |(number, zone)| WorkingNode {
            id: id(number).in_zone(Some(Zone::named(zone))),
            stored_bytes,
            ..node(number)
        };
        let nodes = (0..).zip(["a", "a", "b", "b"]).map(in_zone);
        let nodes = nodes.map(|it| WorkingNode { has_residents: it.id.zone() == Some(Zone::named("a")), ..it });
        sizing(nodes, &[]).spare.len()
    };
    assert_eq!([0, 1].map(spare), [2, 1]);
}

#[test]
fn beyond_the_greatest_size_the_least_busy_nodes_are_spare() {
    let nodes = (0..7).map(|it| WorkingNode { tasks: 9 - it as usize, ..node(it) });
    assert_eq!(sizing(nodes, &[work(999, CPU, 1.0)]), Sizing { lacking: 0, spare: vec![id(6), id(5)] });
}

fn planner(grow_after: u64) -> Planner {
    let [grow_after, shrink_after, start_timeout] = [grow_after, 60, 600].map(Duration::from_secs);
    Planner::new(Policy { pool: Pool("m".into()), limits: LIMITS, grow_after, shrink_after, start_timeout }, offer())
}

/// A cluster of node 0 and of a machine for each status, in which work for this many whole nodes is waiting.
fn look(statuses: &[MemberStatus], nodes_of_work: u64, listing: Option<&[(&str, Listed)]>) -> Look {
    let members = || (1..).zip(statuses.iter().copied());
    let working = members().filter(|it| it.1 == Alive).map(|it| it.0).chain([0]);
    Look {
        usage: Usage {
            nodes: working.map(node).collect(),
            waiting: vec![work(nodes_of_work, CPU, 4.0)],
            arriving_bytes: 0,
        },
        members: members().map(|(number, status)| (format!("m{number}"), vec![(id(number), status)])).collect(),
        listing: listing.map(|all| all.iter().map(|&(name, listed)| (name.to_owned(), listed)).collect()),
        ..Look::default()
    }
}

fn at(seconds: u64) -> Time {
    Time(0) + Duration::from_secs(seconds)
}

fn plan(planner: &mut Planner, seconds: u64, look: &Look) -> String {
    let describe = |action| match action {
        Action::Start(machine) => format!("start {machine}"),
        Action::Stop(machine, _) => format!("stop {machine}"),
        Action::ReportFailure(machine) => format!("report {machine}"),
        Action::Drain(_) => "drain".to_owned(),
        Action::Forget(_) => "forget".to_owned(),
    };
    Vec::from_iter(planner.plan(at(seconds), look).into_iter().map(describe)).join(", ")
}

#[test]
fn a_need_or_a_surplus_counts_only_once_it_has_lasted() {
    let mut planner = planner(2);
    let growth = [(0, 9), (1, 0), (2, 2), (3, 9), (4, 9), (5, 2)];
    assert_eq!(growth.map(|it| plan(&mut planner, it.0, &look(&[], it.1, None))), ["", "", "", "", "start m1", ""]);
    let decline = [(10, 0), (40, 2), (41, 0), (70, 0)];
    assert_eq!(decline.map(|it| plan(&mut planner, it.0, &look(&[Alive; 2], it.1, None))), ["", "", "", "drain"]);
    assert_eq!([71, 101].map(|it| plan(&mut planner, it, &look(&[Draining, Alive], 0, None))), ["", "drain"]);
}

#[test]
fn a_new_planner_asks_for_the_same_machines_and_finishes_the_stops_of_the_last() {
    for _ in 0..2 {
        let (mut planner, look) = (planner(0), look(&[Dead, Alive], 4, None));
        assert_eq!([0, 100].map(|it| plan(&mut planner, it, &look)), ["stop m1, start m3, start m4", ""]);
    }
    let listing = [("m2", Listed::Running), ("m3", Listed::Queued)];
    assert_eq!(plan(&mut planner(0), 0, &look(&[Dead, Alive], 4, Some(&listing))), "start m4");
}

#[test]
fn silent_and_draining_machines_are_never_stopped_and_count_towards_the_greatest_size() {
    assert_eq!(plan(&mut planner(0), 0, &look(&[Silent, Draining, Alive], 99, None)), "start m4");
}

#[test]
fn a_node_is_forgotten_only_if_it_is_silent_and_its_machine_has_ended() {
    let running: &[_] = &[("m1", Listed::Running)];
    let last = |steps: &[(MemberStatus, &[(&str, Listed)])]| {
        let mut planner = planner(0);
        steps
            .iter()
            .fold(String::new(), |_, &(status, listing)| plan(&mut planner, 0, &look(&[status], 0, Some(listing))))
    };
    assert_eq!(last(&[(Alive, running), (Silent, &[])]), "forget");
    assert_eq!(last(&[(Alive, running), (Alive, &[])]), "");
    assert_eq!(last(&[(Alive, running), (Silent, running)]), "");
    assert_eq!(last(&[(Silent, &[])]), "", "the back end may never have known the machine");
    assert_eq!(last(&[(Alive, running), (Alive, &[]), (Silent, &[])]), "", "it has denied a working machine");
}

#[test]
fn a_machine_that_may_have_joined_unseen_is_stopped_only_once_every_node_has_answered() {
    let (mut planner, whole) = (planner(0), || look(&[Dead, Dead], 2, None));
    let partial = Look { is_partial: true, drained: [id(2)].into(), ..whole() };
    assert_eq!([0, 600].map(|it| plan(&mut planner, it, &partial)), ["stop m2, start m3", ""]);
    assert_eq!(plan(&mut planner, 601, &whole()), "stop m1, stop m3");
}

#[test]
fn machines_whose_stops_must_wait_are_replaced_within_the_greatest_size() {
    let (mut planner, partial) = (planner(0), Look { is_partial: true, ..look(&[Dead, Dead], 2, None) });
    let steps = [0, 600, 700, 1300, 1400].map(|it| plan(&mut planner, it, &partial));
    assert_eq!(steps, ["start m3", "", "start m4", "", ""]);
}

#[test]
fn a_name_is_not_given_out_again_while_its_stop_is_running() {
    let (mut planner, wanting) = (planner(0), look(&[], 2, None));
    assert_eq!([0, 600].map(|it| plan(&mut planner, it, &wanting)), ["start m1", "stop m1"]);
    assert_eq!(plan(&mut planner, 700, &Look { being_stopped: ["m1".to_owned()].into(), ..wanting }), "start m2");
}

#[test]
fn a_machine_whose_start_failed_is_stopped_unless_it_joins_after_all() {
    for (statuses, expected) in [(&[][..], "stop m1"), (&[Silent], "")] {
        let mut planner = planner(0);
        let start = planner.plan(at(0), &look(&[], 2, None)).remove(0);
        planner.on_failed(at(0), &start);
        assert_eq!([599, 600, 601].map(|it| plan(&mut planner, it, &look(statuses, 0, None))), ["", expected, ""]);
    }
}

#[test]
fn the_operators_own_nodes_count_towards_the_greatest_size_while_they_do_not_answer() {
    assert_eq!(plan(&mut planner(0), 0, &Look { absent_unmanaged: 3, ..look(&[], 99, None) }), "start m1");
}

#[test]
fn after_a_failed_start_machines_are_tried_one_at_a_time_until_one_joins() {
    let (mut planner, retry) = (planner(0), 1 + RETRY_SCALING_AFTER.as_secs());
    let steps = [0, 1, 2, retry].map(|it| plan(&mut planner, it, &look(&[], 3, Some(&[]))));
    assert_eq!(steps, ["start m1, start m2", "report m1, report m2", "", "start m1"]);
    let joined = look(&[Alive], 4, Some(&[("m1", Listed::Running)]));
    assert_eq!(plan(&mut planner, retry + 1, &joined), "start m2, start m3");
}

#[test]
fn a_machine_may_stay_queued_while_it_is_needed_but_must_join_in_time_once_it_runs() {
    let (mut planner, listing) = (planner(0), [("m1", Listed::Queued), ("m2", Listed::Running)]);
    assert_eq!([0, 599, 600].map(|it| plan(&mut planner, it, &look(&[], 3, Some(&listing)))), ["", "", "stop m2"]);
    assert_eq!([601, 661].map(|it| plan(&mut planner, it, &look(&[], 0, Some(&listing[..1])))), ["", "stop m1"]);
}

#[test]
fn a_stop_that_failed_is_tried_again() {
    let (mut planner, look) = (planner(0), look(&[Dead], 0, None));
    let stop = planner.plan(at(0), &look).remove(0);
    planner.on_failed(at(0), &stop);
    assert_eq!([1, RETRY_SCALING_AFTER.as_secs(), 99].map(|it| plan(&mut planner, it, &look)), ["", "stop m1", ""]);
}

#[test]
fn a_back_end_that_does_not_list_a_working_nodes_machine_has_no_node_forgotten() {
    let first = |listing| plan(&mut planner(0), 0, &look(&[Silent, Alive], 0, Some(listing)));
    assert_eq!(first(&[]), "");
    assert_eq!(first(&[("m2", Listed::Running)]), "forget");
}
