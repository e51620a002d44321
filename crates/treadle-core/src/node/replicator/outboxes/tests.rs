use super::*;
use crate::node::testing::{MIB, attempt, context, driver, node, wait};

const STRIPE: u64 = MIB / 4;
/// The node under test has two CPUs.
const PLACES: usize = 2 * PLACES_FOR_A_CPU;

struct Fixture {
    ctx: Context,
    outboxes: Outboxes,
    results: u64,
}

type Taken = (BatchId, NodeId, Vec<RequestId>);

impl Fixture {
    /// Outboxes with this many results, each of which has a stripe for each of 400 sinks.
    fn with_results(count: u64) -> Self {
        let mut fixture = Self { ctx: context(), outboxes: Outboxes::default(), results: 0 };
        (0..count).for_each(|_| fixture.add(stage(), 1..=400));
        fixture
    }

    fn add(&mut self, stage: StageId, sinks: impl IntoIterator<Item = u32>) {
        let (attempt_id, since) = (attempt(self.results), self.ctx.now());
        self.results += 1;
        for sink in sinks {
            let push =
                Queued { id: self.ctx.new_request_id(), attempt_id, bytes: STRIPE, waits_for: Some(stage), since };
            self.outboxes.add(node(sink), push);
        }
    }

    fn take(&mut self, is_open: bool) -> Vec<Taken> {
        self.outboxes.take_batches(&self.ctx, is_open)
    }

    fn answer(&mut self, (batch, _, ids): &Taken) {
        ids.iter().for_each(|_| self.outboxes.on_answered(self.ctx.now(), *batch));
    }

    fn tick_after(&mut self, time: Duration) {
        wait(&mut self.ctx, time);
        self.outboxes.tick(self.ctx.now());
    }

    fn telling(&self) -> Set<NodeId> {
        self.outboxes.telling_transfers(self.ctx.now()).map(|(sink, _)| sink).collect()
    }
}

fn stage() -> StageId {
    (driver(), 400)
}

fn sinks(taken: &[Taken]) -> Vec<u32> {
    taken.iter().map(|(_, sink, _)| sink.machine()).collect()
}

#[test]
fn stripes_wait_until_their_batch_is_whole_or_the_outboxes_open_or_time_is_up() {
    let ends: [fn(&mut Fixture) -> bool; 3] = [
        |fixture| {
            fixture.add(stage(), 1..=400);
            false
        },
        |_| true,
        |fixture| {
            fixture.tick_after(HOLD_STRIPES_FOR);
            false
        },
    ];
    for (end, stripes) in ends.into_iter().zip([4, 3, 3]) {
        let mut fixture = Fixture::with_results(3);
        assert!(fixture.take(false).is_empty());
        let is_open = end(&mut fixture);
        let taken = fixture.take(is_open);
        assert!(taken.len() >= PLACES && sinks(&taken).into_iter().eq(1..=taken.len() as u32));
        assert!(taken.iter().all(|(.., ids)| ids.len() == stripes));
    }
}

#[test]
fn a_flushed_result_goes_first_and_takes_its_outboxes_with_it() {
    let mut fixture = Fixture::with_results(4);
    fixture.add((driver(), 2), [300, 301]);
    fixture.outboxes.flush(|push| push.attempt_id == attempt(4));
    let taken = fixture.take(true);
    assert_eq!(sinks(&taken)[..3], [300, 301, 1]);
    assert!(taken[0].2.len() == 5 && taken[0].2[0] > taken[0].2[1]);
}

#[test]
fn a_stage_is_flushed_when_it_has_no_task_left_but_beside_another_it_may_pause() {
    let (mut fixture, other) = (Fixture::with_results(1), (driver(), 2));
    fixture.add(other, [401]);
    let mut sinks_after = |time, has_tasks: &dyn Fn(StageId) -> bool| {
        fixture.tick_after(time);
        fixture.outboxes.flush_ended_stages(fixture.ctx.now(), has_tasks);
        sinks(&fixture.take(false))
    };
    assert_eq!(sinks_after(STAGE_PAUSES_FOR / 2, &|it| it != other), []);
    assert_eq!(sinks_after(STAGE_PAUSES_FOR / 2, &|it| it != other), [401]);

    let mut fixture = Fixture::with_results(1);
    fixture.outboxes.flush_ended_stages(fixture.ctx.now(), |_| false);
    assert_eq!(fixture.take(false).len(), PLACES * (WHOLE_BYTES / STRIPE) as usize);
}

#[test]
fn sinks_that_never_answer_keep_no_other_waiting_and_alone_are_judged() {
    let (mut fixture, is_slow) = (Fixture::with_results(4), |sink: &NodeId| sink.machine() % 10 == 1);
    let (mut under_way, mut answered) = (VecDeque::from(fixture.take(true)), 0);
    while let Some(batch) = under_way.pop_front() {
        if !is_slow(&batch.1) {
            fixture.answer(&batch);
            answered += 1;
            under_way.extend(fixture.take(true));
            assert!(answered > 300 || under_way.len() >= PLACES / 2);
        }
    }
    assert_eq!(answered, 360);
    assert!(fixture.telling().len() == 40 && fixture.telling().iter().all(is_slow));
}

#[test]
fn a_late_sink_is_borne_with_while_there_is_other_work() {
    let mut fixture = Fixture::with_results(4);
    let mut under_way = VecDeque::from(fixture.take(true));
    let (_, late, _) = under_way.pop_front().unwrap();
    for time in [Duration::ZERO, BEAR_WITH_SINK_FOR] {
        wait(&mut fixture.ctx, time);
        for _ in 0..100 {
            fixture.answer(&under_way.pop_front().unwrap());
            under_way.extend(fixture.take(true));
        }
        assert_eq!(Vec::from_iter(fixture.telling()), Vec::from_iter((!time.is_zero()).then_some(late)));
    }
}

#[test]
fn the_outboxes_are_full_when_most_sinks_have_a_whole_batch_and_never_for_one_slow_sink() {
    let mut fixture = Fixture::with_results(0);
    for _ in 0..100 {
        (0..4).for_each(|_| fixture.add(stage(), 1..=5));
        let taken = fixture.take(false);
        assert!(fixture.outboxes.are_full(&fixture.ctx));
        taken.iter().filter(|(_, sink, _)| *sink != node(1)).for_each(|batch| fixture.answer(batch));
        assert!(!fixture.outboxes.are_full(&fixture.ctx));
    }
}

#[test]
fn when_nothing_is_answered_more_is_sent_and_no_sink_is_blamed() {
    let mut fixture = Fixture::with_results(4);
    let first = fixture.take(true);
    for times in [2, 4] {
        fixture.tick_after(BATCH_STALLS_AFTER);
        assert_eq!((fixture.take(true).len(), fixture.telling().len()), (times * PLACES, 0));
    }
    fixture.answer(&first[0]);
    assert!(fixture.take(true).is_empty());
}

#[test]
fn a_sink_has_several_batches_in_flight_only_if_the_sinks_are_few() {
    for (count, batches) in [(2, PLACES / 2), (400, 1)] {
        let mut fixture = Fixture::with_results(0);
        (0..100).for_each(|_| fixture.add(stage(), 1..=count));
        assert_eq!(sinks(&fixture.take(true)).into_iter().filter(|&sink| sink == 1).count(), batches);
    }
}
