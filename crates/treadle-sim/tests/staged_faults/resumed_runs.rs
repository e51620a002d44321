//! Scripts that are started again under the name of their run, after their drivers have died, vanished or paused.
//!
//! Each value lists every execution that it descends from. A life has seen a mixture if two of its values, or of its tasks'
//! inputs, disagree about one task. `RESUME_SEEDS=0..2000` tries more random scripts.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use treadle_core::node::Event;
use treadle_core::owner::{Answer, Assignment, Call, Ending, Output, Status, Step, Submission, Target};
use treadle_core::protocol::failure::Failure;
use treadle_core::protocol::ids::{RecordId, Span};
use treadle_core::protocol::piece::{self, Header, IdHash};
use treadle_core::protocol::segment::Segment;
use treadle_core::protocol::task::{Function, Returns, Strategy, Template};
use treadle_core::protocol::timing::{FORGET_AFTER, TICK};
use treadle_core::protocol::wire;

use crate::cluster::{Cluster, LARGE, seconds};

const NODES: usize = 7;
const WIDTH: u32 = 4;

#[derive(Clone, Copy, Debug, Default)]
struct Stage {
    /// Each task has a piece for every task of the next stage.
    is_shuffled: bool,
    is_random: bool,
    is_small: bool,
    is_unmarked: bool,
    /// How often each task's arguments have been edited.
    versions: [u64; WIDTH as usize],
}

/// A stage and a position in it.
type Place = (usize, u32);
/// The version and the random number of each execution.
type Ancestry = BTreeMap<Place, (u64, u64)>;

struct Run {
    cluster: Cluster,
    stages: Vec<Stage>,
    places: BTreeMap<RecordId, Place>,
    /// What the present life has seen.
    seen: Ancestry,
    draws: u64,
    executions: Vec<Place>,
    /// The tasks from this place on never end.
    stuck_from: Place,
}

fn verified(pieces: &[Bytes], ids: IdHash) -> Vec<Ancestry> {
    let split = || pieces.iter().map(|piece| Header::split(piece).unwrap());
    let found = split().map(|(header, body)| header.id_hash(Header::of(header.tag, body)));
    assert_eq!(found.fold(IdHash::default(), IdHash::followed_by), ids, "a piece fails its checksum");
    split().map(|(_, body)| wire::from_bytes::<(Ancestry, Vec<u8>)>(body).unwrap().0).collect()
}

impl Run {
    fn new(stages: Vec<Stage>) -> Self {
        let (places, seen, draws, executions) = Default::default();
        Self { cluster: Cluster::start(NODES), stages, places, seen, draws, executions, stuck_from: (usize::MAX, 0) }
    }

    /// Returns how many tasks the earlier lives have recorded.
    fn begin_life(&mut self, machine: usize) -> usize {
        self.cluster.start_driver(machine);
        (self.seen, self.executions, self.places) = Default::default();
        self.cluster.run_for(seconds(1));
        let step = self.cluster.owner(self.cluster.driver).open_run("nightly".to_owned());
        let Answer::RunOpened { finished_tasks, .. } = self.answer(step) else { panic!("the run did not open") };
        finished_tasks
    }

    fn pieces(&self, stage: usize) -> u32 {
        if self.stages[stage].is_shuffled { WIDTH } else { 1 }
    }

    fn submit(&mut self, (stage, position): Place, before: &[Span]) -> Span {
        let inputs = match before.get(position as usize) {
            Some(own) if own.count() == 1 => vec![own.first()],
            _ => before.iter().map(|span| span.record.object(position)).collect(),
        };
        let (Stage { versions, is_unmarked, .. }, pieces) = (self.stages[stage], self.pieces(stage));
        let template = Template { strategy: Strategy::Spread, ..self.cluster.template(0, Returns::Fixed(pieces)) };
        let (template, version) = (Arc::new(template), versions[position as usize]);
        let fingerprint = Ok(u128::from(version) << 64 | (stage as u128) << 32 | u128::from(position));
        let submission = Submission {
            target: Target::Function(Arc::new(Function { id: template.function, code: Default::default() })),
            template,
            arguments: Bytes::new(),
            inputs,
            put_bytes: 0,
            nested: Vec::new(),
            parent: None,
            call: Some(Call { fingerprint, is_marked: !is_unmarked, nested_inputs: 0 }.into()),
        };
        let task = self.cluster.submit_as_is(self.cluster.driver, submission);
        self.places.insert(task, (stage, position));
        task.span(0..pieces)
    }

    /// Submits a whole stage, and drops the refs to the stage before it.
    fn next_stage(&mut self, stage: usize, before: Vec<Span>) -> Vec<Span> {
        let refs = (0..WIDTH).map(|position| self.submit((stage, position), &before)).collect();
        self.release(&before);
        refs
    }

    fn release(&mut self, refs: &[Span]) {
        refs.iter().for_each(|&span| self.cluster.owner(self.cluster.driver).release(span));
    }

    fn see(&mut self, values: Vec<Ancestry>) -> Ancestry {
        for (&place, &execution) in values.iter().flatten() {
            assert_eq!(
                *self.seen.entry(place).or_insert(execution),
                execution,
                "two executions of {place:?} are mixed"
            );
            assert_eq!(execution.0, self.stages[place.0].versions[place.1 as usize], "{place:?} had older arguments");
        }
        values.into_iter().flatten().collect()
    }

    fn execute(&mut self, place: Place, task: &Assignment) -> Output {
        let (stage, pieces) = (self.stages[place.0], self.pieces(place.0));
        let mut ancestry = self.see(verified(&task.inputs, task.input_ids));
        self.executions.push(place);
        self.draws += 1;
        ancestry.insert(place, (stage.versions[place.1 as usize], if stage.is_random { self.draws } else { 0 }));
        let body = wire::to_bytes(&(ancestry, vec![0_u8; if stage.is_small { 0 } else { LARGE / pieces as usize }]));
        let (mut data, mut ends) = (Vec::new(), Vec::new());
        for index in 0..pieces {
            let start = data.len();
            piece::write(&mut data, 0, &body);
            piece::bind(&mut data[start..], IdHash::of(task.task.object(index)));
            ends.push(data.len() as u64);
        }
        let segment = Segment::new(ends, data.into());
        Output { digest: piece::block_sum(&body), segment, ..crate::cluster::output(task.task, 1, 0, &[]) }
    }

    fn step(&mut self) {
        while let Some((worker, task)) = self.cluster.try_to_start_an_attempt() {
            if let Some(&place) = self.places.get(&task.task).filter(|&&place| place < self.stuck_from) {
                let (output, now) = (self.execute(place, &task), self.cluster.now);
                self.cluster.owner(worker).finish(now, task.task, Ending::Returned(output), TICK);
            }
        }
        self.cluster.run_for(TICK);
        self.cluster.check_invariants();
    }

    fn run_until<T>(&mut self, mut find: impl FnMut(&mut Cluster) -> Option<T>) -> T {
        let started_at = self.cluster.now;
        loop {
            if let Some(found) = find(&mut self.cluster) {
                return found;
            }
            let (waited, driver) = (self.cluster.now - started_at, self.cluster.owner(self.cluster.driver));
            assert!(waited < seconds(120), "the script hangs: {driver:?}");
            self.step();
        }
    }

    fn answer(&mut self, step: Step) -> Answer {
        match step {
            Step::Done(answer) => answer,
            Step::Pending(operation) => self.run_until(|cluster| cluster.owner(cluster.driver).take_answer(operation)),
        }
    }

    fn wait(&mut self, refs: &[Span]) {
        self.run_until(|cluster| {
            let driver = cluster.owner(cluster.driver);
            let has_ended = |it: &Span| driver.is_ready(it.record) || driver.status(it.record) != Status::Pending;
            refs.iter().all(has_ended).then_some(())
        });
    }

    fn get(&mut self, refs: &[Span]) -> Result<(), Arc<Failure>> {
        let step = self.cluster.owner(self.cluster.driver).get(refs, None);
        match self.answer(step) {
            Answer::Pieces(pieces, _, ids) => _ = self.see(verified(&pieces, ids.unwrap_or(IdHash::of_spans(refs)))),
            Answer::Failed(_, failure) => return Err(failure),
            answer => panic!("a get was answered with {answer:?}"),
        }
        Ok(())
    }

    fn stored_pieces(&self) -> usize {
        (0..NODES).filter_map(|machine| self.cluster.node(machine)).map(|node| node.stored_pieces().count()).sum()
    }

    fn end_well(&mut self) {
        self.cluster.tell(self.cluster.driver.home, Event::DriverSucceeded(self.cluster.driver));
        self.cluster.kill_worker(self.cluster.driver);
        self.cluster.run_for(seconds(30));
        assert_eq!(self.stored_pieces(), 0, "a run that has ended well has left results");
    }

    fn lose_drivers_machine(&mut self) {
        self.cluster.kill_node(self.cluster.driver.home);
        self.cluster.kill_worker(self.cluster.driver);
    }

    /// Runs a script that waits, reads and dawdles at random. It stops short if it is to end after `crash_at` submissions.
    fn live_at_random(&mut self, rng: &mut fastrand::Rng, crash_at: usize) -> Result<(), Arc<Failure>> {
        let mut before = Vec::new();
        for stage in 0..self.stages.len() {
            let mut refs = Vec::new();
            for position in 0..WIDTH {
                refs.push(self.submit((stage, position), &before));
                match rng.u8(..12) {
                    0 => self.get(&refs[position as usize..])?,
                    1 => self.get(&before[..before.len().min(1)])?,
                    2..6 => self.wait(&refs),
                    6..8 => self.step(),
                    _ => {}
                }
                if self.places.len() == crash_at {
                    (0..rng.u8(..6)).for_each(|_| self.step());
                    return Ok(());
                }
            }
            // Keeping one piece has the others trimmed.
            let start = u32::from(rng.u8(..4) == 0);
            self.release(&Vec::from_iter(before.iter().map(|&it| Span { start, ..it }).filter(|it| it.count() > 0)));
            before = refs;
        }
        self.get(&before)
    }
}

#[test]
fn a_driver_that_vanishes_in_the_third_of_four_stages_costs_no_finished_task() {
    for is_shuffled in [false, true] {
        let mut run = Run::new(vec![Stage { is_shuffled, is_random: true, ..Stage::default() }; 4]);
        run.stuck_from = (2, 2);
        run.begin_life(1);
        (0..4).fold(Vec::new(), |before, stage| run.next_stage(stage, before));
        (0..40).for_each(|_| run.step());
        assert_eq!(run.stored_pieces(), if is_shuffled { 48 } else { 8 }, "the first stage has been freed");
        run.lose_drivers_machine();

        run.stuck_from = (4, 0);
        assert_eq!(run.begin_life(2), 10);
        let last = (0..4).fold(Vec::new(), |before, stage| {
            let refs = run.next_stage(stage, before);
            run.wait(&refs);
            refs
        });
        run.get(&last).unwrap();
        run.executions.sort_unstable();
        assert_eq!(run.executions, [(2, 2), (2, 3), (3, 0), (3, 1), (3, 2), (3, 3)]);
        run.end_well();
    }
}

/// A run whose first life has finished these stages and died.
fn after_one_life(stages: usize) -> Run {
    let mut run = Run::new(vec![Stage::default(); stages]);
    run.begin_life(0);
    let last = (0..stages).fold(Vec::new(), |before, stage| run.next_stage(stage, before));
    run.wait(&last);
    run.step();
    run.cluster.kill_worker(run.cluster.driver);
    run.step();
    run
}

#[test]
fn an_adopted_result_that_loses_every_copy_is_computed_again_from_inputs_that_an_earlier_life_freed() {
    [false, true].into_iter().for_each(lose_every_copy_of_adopted_results);
}

fn lose_every_copy_of_adopted_results(holds_inputs: bool) {
    let mut run = after_one_life(2);
    run.cluster.start_node(NODES);
    run.begin_life(NODES);
    let first = run.next_stage(0, Vec::new());
    if holds_inputs {
        run.cluster.owner(run.cluster.driver).acquire(&first, Default::default());
    }
    let last = run.next_stage(1, first);
    run.get(&last).unwrap();
    assert_eq!(run.executions, []);
    run.cluster.run_for(seconds(120));
    for node in Vec::from_iter((0..NODES).map(|machine| run.cluster.node_id(machine))) {
        run.cluster.kill_node(node);
        run.cluster.prove_dead(node);
    }
    run.get(&last).unwrap();
    assert_eq!(run.executions.len(), 8);
}

#[test]
fn a_run_with_no_driver_loses_nothing_when_every_node_that_it_ran_on_is_drained() {
    let mut run = after_one_life(1);
    run.cluster.start_node(NODES);
    run.cluster.run_for(seconds(5));
    (0..NODES).for_each(|machine| run.cluster.tell(run.cluster.node_id(machine), Event::Drain));
    run.cluster.run_for(seconds(30));
    assert!((0..NODES).all(|machine| run.cluster.node(machine).is_none()), "a node is still up");
    assert_eq!(run.begin_life(NODES), WIDTH as usize);
    let results = run.next_stage(0, Vec::new());
    run.get(&results).unwrap();
    assert_eq!(run.executions, []);
}

#[test]
fn results_are_repaired_while_their_run_has_no_driver_and_expire_after_an_hour() {
    let mut run = after_one_life(1);
    for node in Vec::from_iter((0..4).map(|machine| run.cluster.node_id(machine))) {
        run.cluster.kill_node(node);
        run.cluster.prove_dead(node);
        run.cluster.run_for(seconds(10));
    }
    run.cluster.run_for(FORGET_AFTER - seconds(60));
    assert_eq!(run.stored_pieces(), 2 * WIDTH as usize);
    run.cluster.run_for(seconds(30));
    assert_eq!((run.stored_pieces(), run.begin_life(4)), (0, 0));
}

#[test]
fn no_life_of_a_random_script_sees_a_mixture() {
    live_random_scripts(false);
}

#[test]
fn no_life_of_a_random_script_whose_marks_change_sees_a_mixture() {
    live_random_scripts(true);
}

fn live_random_scripts(do_marks_change: bool) {
    let (mut spared, seeds) = (0, std::env::var("RESUME_SEEDS").unwrap_or("0..60".to_owned()));
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let rng = &mut fastrand::Rng::with_seed(seed);
        let stage = |_| {
            let [is_shuffled, is_random, is_small, is_unmarked] = [2, 3, 6, 6].map(|one_in| rng.u8(..one_in) == 0);
            Stage { is_shuffled, is_random, is_small, is_unmarked, ..Stage::default() }
        };
        let mut run = Run::new((0..4).map(stage).collect());
        let (is_random, mut is_spoilt) = (run.stages.iter().any(|it| it.is_random), false);
        for life in 0.. {
            let on_record = run.begin_life(life.min(3));
            assert!(!is_spoilt || on_record == 0, "a life was given the ledger of one that had diverged");
            run.cluster.paused.clear();
            let crash_at = if life < 3 { rng.usize(1..=4 * WIDTH as usize) } else { usize::MAX };
            let outcome = run.live_at_random(rng, crash_at);
            is_spoilt = outcome.as_ref().is_err_and(|it| matches!(**it, Failure::ResumeDiverged { .. }));
            match outcome {
                Ok(()) if life >= 3 => break,
                Ok(()) => {}
                Err(failure) => assert!(is_random && on_record > 0 && life < 4, "life {life} failed with {failure:?}"),
            }
            match rng.u8(..4) {
                0 if life < 3 => run.lose_drivers_machine(),
                1 => _ = run.cluster.paused.insert(run.cluster.driver.into()),
                _ => run.cluster.kill_worker(run.cluster.driver),
            }
            run.cluster.run_for(seconds([0, 0, 3, 20][rng.usize(..4)]));
            run.stages[rng.usize(..4)].versions[rng.usize(..=4)..].iter_mut().for_each(|version| *version += 1);
            if do_marks_change {
                run.stages[rng.usize(..4)].is_unmarked ^= true;
            }
        }
        for place in run.places.values().filter(|place| run.stages[place.0].is_unmarked) {
            assert!(run.executions.contains(place), "{place:?} has no mark, and was not run");
        }
        spared += run.places.len().saturating_sub(run.executions.len());
        run.end_well();
    }
    assert!(spared > 0, "no script was spared any task");
}
