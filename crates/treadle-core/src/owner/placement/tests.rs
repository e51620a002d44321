use std::sync::Arc;
use std::time::Duration;

use super::{Placement, ReadyTask, Room};
use crate::Set;
use crate::owner::objects::{Objects, RecordState};
use crate::owner::samples::{sample_node, sample_template, stored_on};
use crate::owner::session::Context;
use crate::protocol::ids::{NodeId, ObjectId};
use crate::protocol::labels::{LabelRequirement, NODE_ID_LABEL};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{NodeSet, OwnerToNode};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::striping::{ResultShape, Striping};
use crate::protocol::task::{Kind, Returns, Strategy, Template};
use crate::protocol::timing::SLOT_WINDOW;

fn room(work: Duration) -> Room {
    Room { work, strategy: Strategy::Default }
}

struct Scheduler {
    ctx: Context,
    objects: Objects,
    placement: Placement,
    template: Arc<Template>,
}

impl Scheduler {
    /// A driver in a cluster of four nodes with one CPU each.
    fn new(strategy: Strategy) -> Self {
        let (ctx, mut template) = (Context::sample_driver(), sample_template(Kind::Function, 1));
        Arc::make_mut(&mut template).strategy = strategy;
        Self { objects: Objects::new(ctx.id()), ctx, placement: Placement::default(), template }
    }

    /// Gives the tasks a label selector, in which each alternative allows the nodes with these numbers.
    fn selecting(mut self, alternatives: &[&[u32]]) -> Self {
        let requirements = |numbers: &&[u32]| {
            let values = numbers.iter().map(|&number| sample_node(number).to_string()).collect();
            vec![LabelRequirement { key: NODE_ID_LABEL.to_owned(), values, is_negated: false }]
        };
        Arc::make_mut(&mut self.template).label_selector.alternatives = alternatives.iter().map(requirements).collect();
        self
    }

    /// Places what is queued, with a gate that opens whatever it is asked for.
    /// Queues this many more tasks, and returns the node of each task that is placed.
    fn place(&mut self, count: u64, inputs: &[ObjectId]) -> Vec<NodeId> {
        let Self { ctx, objects, placement, template } = self;
        let task = |serial| ReadyTask { serial, template, has_been_sent: false, may_retry: true, spillbacks: 0 };
        (0..count).for_each(|serial| placement.enqueue(ctx, objects, task(serial), inputs.len(), |at| inputs[at]));
        let (mut round, mut nodes) =
            (placement.begin_round(ctx, objects, 0).expect("something has changed"), Vec::new());
        while let Some((serial, node)) = placement.next_offer(ctx, &mut round) {
            placement.accept_offer(ctx, &round, task(serial), 0);
            nodes.push(node);
        }
        placement.check_invariants();
        nodes
    }
}

#[test]
fn idle_slots_are_filled_first_and_no_node_is_sent_more_than_its_window() {
    let mut scheduler = Scheduler::new(Strategy::Default);
    let nodes = scheduler.place(100, &[]);
    assert_eq!((nodes[..4].iter().collect::<Set<_>>().len(), nodes.len()), (4, 16));
    scheduler.placement.vacate(&scheduler.ctx, &scheduler.template, sample_node(3), room(SLOT_WINDOW / 4), None);
    assert_eq!(scheduler.place(0, &[]), [sample_node(3)]);
}

#[test]
fn a_task_goes_to_a_holder_of_its_input_unless_that_holder_is_suspect() {
    for (suspect, expected) in [(3, 2), (2, 3)] {
        let mut scheduler = Scheduler::new(Strategy::Default);
        let Scheduler { ctx, objects, .. } = &mut scheduler;
        let input = ctx.own_record(1);
        objects.create(input, 1);
        objects.resolve(ctx, input, RecordState::Stored(stored_on(0, [2, 3])));
        ctx.set_health(&[sample_node(suspect).into()], Health::Suspect);
        assert_eq!(scheduler.place(1, &[input.object(0)]), [sample_node(expected)]);
    }
}

#[test]
fn a_task_that_waits_on_a_full_node_is_recalled_once_another_node_is_idle() {
    let mut scheduler = Scheduler::new(Strategy::Default);
    let nodes = scheduler.place(4, &[]);
    scheduler.placement.on_backpressure(nodes[0], &scheduler.template.resources, true);
    let recalls = |scheduler: &mut Scheduler| {
        scheduler.place(0, &[]);
        let sent = scheduler.ctx.take_sent_to_nodes().into_iter();
        sent.filter(|(_, it)| matches!(it, OwnerToNode::RecallQueuedTasks { .. }))
            .map(|(node, _)| node)
            .collect::<Vec<_>>()
    };
    assert_eq!(recalls(&mut scheduler), []);
    scheduler.placement.vacate(&scheduler.ctx, &scheduler.template, nodes[1], room(SLOT_WINDOW / 4), None);
    assert_eq!(recalls(&mut scheduler), [nodes[0]]);
}

#[test]
fn a_task_that_is_tied_to_a_node_is_unschedulable_after_its_death_but_not_during_its_silence() {
    for health in [Health::GivenUp, Health::Dead] {
        let mut scheduler = Scheduler::new(Strategy::OnNode { node: sample_node(2), soft: false });
        scheduler.ctx.set_health(&[sample_node(2).into()], health);
        assert_eq!(scheduler.place(1, &[]), []);
        scheduler.placement.tick_classes(&mut scheduler.ctx);
        assert_eq!(scheduler.placement.next_unschedulable().is_some(), health == Health::Dead);
    }
}

#[test]
fn a_node_whose_slow_worker_has_started_has_the_next_turn_at_spread_tasks() {
    let mut scheduler = Scheduler::new(Strategy::Spread);
    let cold = scheduler.place(1, &[]);
    let room = Room { work: SLOT_WINDOW / 4, strategy: Strategy::Spread };
    scheduler.placement.vacate(&scheduler.ctx, &scheduler.template, cold[0], room, None);
    scheduler.placement.readmit(cold[0]);
    assert_eq!(scheduler.place(1, &[]), [cold[0]]);
}

#[test]
fn spread_tasks_keep_to_their_jobs_node_set() {
    for kind in [Kind::Function, Kind::Actor] {
        let mut scheduler = Scheduler::new(Strategy::Spread);
        Arc::make_mut(&mut scheduler.template).kind = kind;
        let nodes = [2, 3].map(sample_node);
        scheduler.placement.demand.raise(&mut scheduler.ctx, u32::MAX.into(), Default::default());
        scheduler.placement.on_node_set(
            &mut scheduler.ctx,
            NodeSet::Only { nodes: nodes.into(), home: nodes.into(), spared: [].into() },
        );
        assert_eq!(Set::from_iter(scheduler.place(100, &[])) == Set::from_iter(nodes), kind == Kind::Function);
    }
}

#[test]
fn a_label_selector_outweighs_locality_and_a_soft_affinity() {
    for strategy in [Strategy::Default, Strategy::Spread, Strategy::OnNode { node: sample_node(2), soft: true }] {
        let mut scheduler = Scheduler::new(strategy).selecting(&[&[1, 4]]);
        let Scheduler { ctx, objects, .. } = &mut scheduler;
        let input = ctx.own_record(1);
        objects.create(input, 1);
        objects.resolve(ctx, input, RecordState::Stored(stored_on(0, [2, 3])));
        let used: Set<NodeId> = scheduler.place(100, &[input.object(0)]).into_iter().collect();
        assert_eq!(used, [1, 4].map(sample_node).into_iter().collect());
    }
}

#[test]
fn a_task_that_no_node_matches_is_infeasible_until_a_matching_node_joins() {
    let mut scheduler = Scheduler::new(Strategy::Default).selecting(&[&[5]]);
    assert_eq!(scheduler.place(1, &[]), []);
    let Scheduler { ctx, placement, template, .. } = &mut scheduler;
    assert!(placement.infeasible_for(ctx.now(), template).is_some());
    ctx.set_member(5, MemberStatus::Alive);
    placement.update_candidates(ctx);
    assert_eq!(scheduler.place(0, &[]), [sample_node(5)]);
}

#[test]
fn a_fallback_is_used_only_when_every_better_node_is_busy_or_unusable() {
    for strategy in [Strategy::Default, Strategy::Spread] {
        let mut scheduler = Scheduler::new(strategy).selecting(&[&[9], &[3], &[1], &[4]]);
        assert_eq!(scheduler.place(6, &[]), [3, 1, 4, 3, 3, 3].map(sample_node));

        let mut scheduler = Scheduler::new(strategy).selecting(&[&[3], &[1]]);
        scheduler.ctx.set_health(&[sample_node(3).into()], Health::Suspect);
        assert_eq!(scheduler.place(2, &[]), [sample_node(1); 2]);
    }
}

#[test]
fn a_task_that_selects_nodes_by_id_is_unschedulable_once_all_are_dead_but_not_while_they_are_silent() {
    for (health, selected, fails) in [(Health::Dead, 2, true), (Health::GivenUp, 2, false), (Health::Dead, 3, false)] {
        let mut scheduler = Scheduler::new(Strategy::Default).selecting(&[&[9], &[2, selected]]);
        scheduler.ctx.set_health(&[sample_node(2).into()], health);
        scheduler.place(100, &[]);
        for _ in 0..2 {
            scheduler.placement.tick_classes(&mut scheduler.ctx);
            scheduler.ctx.pass_time(Duration::from_secs(10));
        }
        assert_eq!(scheduler.placement.next_unschedulable().is_some(), fails);
    }
}

#[test]
fn a_drivers_short_tasks_wait_for_their_warm_worker_but_a_workers_do_not() {
    for (ctx, expected_nodes) in [(Context::sample_driver(), 1), (Context::sample_worker(), 4)] {
        let mut scheduler = Scheduler { ctx, ..Scheduler::new(Strategy::Default) };
        let (first, took) = (scheduler.place(1, &[])[0], SLOT_WINDOW / 4);
        scheduler.placement.vacate(&scheduler.ctx, &scheduler.template, first, room(took), Some(took));
        scheduler.placement.note_run_time(scheduler.template.function, took);
        assert_eq!(scheduler.place(4, &[]).iter().collect::<Set<_>>().len(), expected_nodes);
    }
}

#[test]
fn every_owner_fills_the_same_nodes_with_a_lost_nodes_work_and_passes_over_those_that_it_has_filled() {
    let first_choice = |ctx, strategy, busy: &[u32]| {
        let mut scheduler = Scheduler { ctx, ..Scheduler::new(Strategy::Default) };
        scheduler.ctx.set_health(&[sample_node(2).into()], Health::Dead);
        for &node in busy {
            Arc::make_mut(&mut scheduler.template).strategy = Strategy::OnNode { node: sample_node(node), soft: false };
            scheduler.place(100, &[]);
        }
        Arc::make_mut(&mut scheduler.template).strategy = strategy;
        super::quarantine(&mut scheduler.template, sample_node(2), Duration::ZERO);
        scheduler.place(1, &[])[0]
    };
    let chosen = first_choice(Context::sample_driver(), Strategy::Default, &[]);
    assert_eq!(first_choice(Context::sample_worker(), Strategy::Spread, &[]), chosen);
    assert_eq!(first_choice(Context::sample_driver(), Strategy::Default, &[3, 4]), sample_node(1));
    assert_eq!(first_choice(Context::sample_driver(), Strategy::Default, &[1, 4]), sample_node(3));
}

#[test]
fn the_reader_of_a_hot_index_starts_before_the_readers_that_were_submitted_earlier() {
    let Scheduler { mut ctx, mut objects, mut placement, template } = Scheduler::new(Strategy::Default);
    let (map, records) = (Template { returns: Returns::Fixed(40), ..Template::clone(&template) }, 1..=20);
    let striping = Striping::even(&[2, 3].map(sample_node), 40);
    let locations =
        Arc::new(ReplicaLocations { pieces: 40, striping, ..ReplicaLocations::clone(&stored_on(0, [1, 2])) });
    let records = Vec::from_iter(records.map(|serial| ctx.own_record(serial)));
    for &record in &records {
        placement.on_submitted(&mut ctx, record.serial, &map);
        objects.create(record, 40);
        objects.resolve(&mut ctx, record, RecordState::Stored(locations.clone()));
        let shape = ResultShape { pieces: 40, bytes: 1 << 20, large_pieces: [(15, 1 << 19)].into() };
        placement.on_result_shape(&mut ctx, &objects, sample_node(1), &shape, &Default::default());
    }
    for index in 0..20 {
        let task = ReadyTask {
            serial: index.into(),
            template: &template,
            has_been_sent: false,
            may_retry: true,
            spillbacks: 0,
        };
        placement.enqueue(&mut ctx, &objects, task, records.len(), |at| records[at].object(index));
    }
    let mut round = placement.begin_round(&mut ctx, &objects, 0).expect("tasks have been queued");
    assert_eq!(placement.next_offer(&mut ctx, &mut round), Some((15, sample_node(2))));
}

#[test]
fn readers_that_are_dear_to_move_wait_for_a_suspect_node_until_it_is_given_up_on() {
    let sink = sample_node(2);
    for (piece_bytes, is_suspect_first, waits) in
        [(4 << 20, true, true), (4 << 20, false, true), (8 << 10, true, false)]
    {
        let mut scheduler = Scheduler::new(Strategy::Default);
        let Scheduler { ctx, objects, .. } = &mut scheduler;
        let inputs = Vec::from_iter((100..116).map(|serial| ctx.own_record(serial).object(0)));
        for input in &inputs {
            let (striping, sample) = (Striping::of_stage([sink, sample_node(3)]), stored_on(0, [4, 2]));
            let stored =
                Arc::new(ReplicaLocations { pieces: 2, bytes: 2 * piece_bytes, striping, ..(*sample).clone() });
            objects.create(input.record, 2);
            objects.resolve(ctx, input.record, RecordState::Stored(stored));
        }
        let place_at = |scheduler: &mut Scheduler, health, count| {
            scheduler.ctx.set_health(&[sink.into()], health);
            scheduler.placement.update_candidates(&mut scheduler.ctx);
            scheduler.place(count, &inputs)
        };
        let health = if is_suspect_first { Health::Suspect } else { Health::Healthy };
        assert_eq!(place_at(&mut scheduler, health, 40).iter().all(|&node| node == sink), waits);
        if waits {
            assert_eq!(place_at(&mut scheduler, Health::Suspect, 0), []);
            assert!(!place_at(&mut scheduler, Health::GivenUp, 0).is_empty());
        }
    }
}
