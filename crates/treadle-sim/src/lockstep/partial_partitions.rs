//! Scenarios in which readers are partitioned from every holder of an object, while other nodes reach both sides.

use std::iter;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use treadle_core::owner::{Answer, Hints, Permit, Status, Step, Target};
use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::ids::{RecordId, Span};
use treadle_core::protocol::task::{Function, Kind, Strategy, Template};
use treadle_core::protocol::timing::{GIVE_UP_AFTER, PROMISED_LIMIT, SUSPECT_AFTER};
use treadle_core::protocol::wire::SHARE_FROM_BYTES;

use super::blocked_tasks::submission;
use super::shuffle::{number_in, submit_as, template};
use super::{LockstepCluster, STEP, TIME_LIMIT};

const OWNER: usize = 0;
const MAKER: usize = 1;
/// The readers join after the object is saved, so none of them has a replica.
const READERS: Range<usize> = 3..24;
const SUBMITTER: usize = READERS.end - 1;
/// Partitions the readers from the two nodes that are neither the owner's nor a reader's.
const PARTITIONED: fn(usize, usize) -> bool = |one, other| READERS.contains(&one) && [MAKER, 2].contains(&other);
/// In a grid of ten by ten, no two of the three `FAR_` hosts share a row or a column.
const FAR_OWNER: usize = 45;
const FAR_READER: usize = 22;
const FAR_MAKER: usize = 68;

impl LockstepCluster {
    /// Starts a cluster in which each reader's driver has borrowed every piece of one task's result.
    fn with_a_borrowed_result(template: Template, padding: usize) -> (Self, Span) {
        let (mut cluster, pieces) = (Self::start(READERS.start), template.returns.pieces());
        let template = cluster.pin_to(template, MAKER);
        let driver = cluster.hosts[OWNER].driver(cluster.now);
        let record = submit_as(driver, template, &vec![0; padding].into(), iter::once(Vec::new()))[0];
        assert_eq!(cluster.await_task(OWNER, record), Status::Saved);
        READERS.for_each(|_| cluster.start_node());
        cluster.run_for(SUSPECT_AFTER);
        let span = Span { record, start: 0, end: pieces };
        for reader in READERS {
            let hints = cluster.hosts[OWNER].driver(cluster.now).hints(&[span]);
            cluster.hosts[reader].driver(cluster.now).acquire(&[span], hints);
        }
        cluster.run_for(SUSPECT_AFTER);
        (cluster, span)
    }

    fn with_a_large_borrowed_result() -> (Self, Span) {
        Self::with_a_borrowed_result(Template { second_copy: false, ..template(1) }, SHARE_FROM_BYTES)
    }

    fn with_a_far_borrowed_result() -> (Self, [Span; 1]) {
        let mut cluster = Self::start(100);
        let making = cluster.pin_to(template(1), FAR_MAKER);
        let driver = cluster.hosts[FAR_OWNER].driver(cluster.now);
        let record = submit_as(driver, making, &vec![0; 2 << 20].into(), iter::once(Vec::new()))[0];
        assert_eq!(cluster.await_task(FAR_OWNER, record), Status::Saved);
        let spans = [record.span(0..1)];
        let hints = cluster.hosts[FAR_OWNER].driver(cluster.now).hints(&spans);
        cluster.hosts[FAR_READER].driver(cluster.now).acquire(&spans, hints);
        (cluster, spans)
    }

    fn read_around_the_partition(&mut self, spans: &[Span]) {
        let Step::Pending(operation) = self.hosts[FAR_READER].driver(self.now).get(spans, None) else { panic!() };
        self.run_for(GIVE_UP_AFTER);
        let answer = self.hosts[FAR_READER].driver(self.now).take_answer(operation);
        assert!(matches!(answer, Some(Answer::Pieces(..))), "{answer:?}");
        assert!(self.bytes_relayed() >= 2 << 20, "the read has met no partition");
    }

    fn pin_to(&self, template: Template, host: usize) -> Template {
        Template { strategy: Strategy::OnNode { node: self.members[host].id, soft: false }, ..template }
    }

    fn await_task(&mut self, host: usize, task: RecordId) -> Status {
        let started = self.now;
        while self.hosts[host].driver(self.now).status(task) == Status::Pending {
            assert!(self.now - started < TIME_LIMIT, "a task has not ended");
            self.step();
        }
        self.hosts[host].driver(self.now).status(task)
    }

    /// Has every reader get every piece, and returns how long that took. `before_step` is called before each step.
    fn read_everywhere(&mut self, span: Span, mut before_step: impl FnMut(&mut Self)) -> Duration {
        let ask = |reader: usize| match self.hosts[reader].driver(self.now).get(&[span], None) {
            Step::Pending(operation) => (reader, operation),
            Step::Done(answer) => panic!("a stored object was not read: {answer:?}"),
        };
        let (mut open, started): (Vec<_>, _) = (READERS.map(ask).collect(), self.now);
        while !open.is_empty() {
            assert!(self.now - started < TIME_LIMIT, "a reader has had no answer");
            before_step(self);
            self.step();
            open.retain(|&(reader, operation)| {
                match self.hosts[reader].driver(self.now).take_answer(operation) {
                    None => return true,
                    Some(Answer::Pieces(got, ..)) => assert!(got.iter().map(number_in).eq(0..span.end.into())),
                    Some(other) => panic!("a reader was told {other:?} after {:?}", self.now - started),
                }
                false
            });
        }
        self.now - started
    }

    /// Has the last reader's driver pass the object to tasks on the first reader's node. Returns their common status.
    fn pass_to_tasks(&mut self, span: Span, tasks: usize) -> Status {
        let (submitter, template) = (SUBMITTER, self.pin_to(template(1), READERS.start));
        self.hosts[READERS.start].task_takes = Duration::ZERO;
        let inputs = iter::repeat_n(vec![span.first()], tasks);
        let tasks = submit_as(self.hosts[submitter].driver(self.now), template, &Default::default(), inputs);
        let mut statuses: Vec<Status> = tasks.into_iter().map(|task| self.await_task(submitter, task)).collect();
        statuses.dedup();
        assert_eq!(statuses.len(), 1, "{statuses:?}");
        statuses.remove(0)
    }

    /// Returns what all the nodes together have passed on for fallback paths.
    fn bytes_relayed(&self) -> u64 {
        self.hosts.iter().map(|host| host.node.report().counters.bytes_relayed).sum()
    }

    /// Returns how many times over a large borrowed result has passed through a relay.
    fn times_relayed(&self) -> u64 {
        self.bytes_relayed() / SHARE_FROM_BYTES as u64
    }
}

#[test]
fn a_get_goes_around_a_partition_from_both_holders_and_the_next_does_so_at_once() {
    let (mut cluster, span) = LockstepCluster::with_a_borrowed_result(template(3000), 0);
    cluster.partition = Some(PARTITIONED);
    let first = cluster.read_everywhere(span, |_| {});
    assert!(SUSPECT_AFTER < first && first < 3 * SUSPECT_AFTER, "{first:?}");
    cluster.run_for(2 * GIVE_UP_AFTER);
    assert!(cluster.read_everywhere(span, |_| {}) < 20 * STEP);
}

#[test]
fn a_large_object_crosses_a_partition_twice_and_its_readers_pass_it_on() {
    let (mut cluster, span) = LockstepCluster::with_a_large_borrowed_result();
    cluster.partition = Some(PARTITIONED);
    cluster.read_everywhere(span, |_| {});
    assert_eq!(cluster.times_relayed(), 2);
}

#[test]
fn a_holder_that_falls_behind_for_a_few_seconds_brings_no_reads_to_any_relay() {
    for seconds in [3, 8, 12] {
        let (mut cluster, span) = LockstepCluster::with_a_large_borrowed_result();
        cluster.hosts[MAKER].unreachable_until = cluster.now + Duration::from_secs(seconds);
        cluster.read_everywhere(span, |_| {});
        assert_eq!(cluster.bytes_relayed(), 0);
    }
}

#[test]
fn fifty_thousand_tasks_share_one_read_around_a_partition() {
    let (mut cluster, span) = LockstepCluster::with_a_large_borrowed_result();
    cluster.partition = Some(PARTITIONED);
    assert_eq!(cluster.pass_to_tasks(span, 50_000), Status::Saved);
    assert_eq!(cluster.times_relayed(), 1);
}

#[test]
fn tasks_read_their_input_although_their_node_is_partitioned_from_the_owners_node_too() {
    let (mut cluster, span) = LockstepCluster::with_a_large_borrowed_result();
    // The tasks' node reaches only their submitter's, which reaches only the owner's besides.
    cluster.partition = Some(|one, other| match one {
        SUBMITTER => ![OWNER, READERS.start].contains(&other),
        _ => one == READERS.start && other != SUBMITTER,
    });
    assert_eq!(cluster.pass_to_tasks(span, 50_000), Status::Saved);
    assert!(cluster.hosts.iter().all(|host| host.node.report().counters.peers_given_up == 0));
}

#[test]
fn tasks_are_told_in_time_if_no_path_can_be_found() {
    let (mut cluster, span) = LockstepCluster::with_a_large_borrowed_result();
    cluster.unroutable = Some(READERS.start);
    cluster.partition = Some(|one, other| one == READERS.start && other < READERS.start);
    let partitioned_at = cluster.now;
    let failure = Failure::Lost { object: span.first(), cause: Loss::Unreachable };
    assert_eq!(cluster.pass_to_tasks(span, 50_000), Status::Failed(failure.into()));
    assert!(cluster.now - partitioned_at < Duration::from_secs(25), "{:?}", cluster.now - partitioned_at);
}

#[test]
fn calls_and_a_long_get_are_told_in_time_if_no_path_can_be_found() {
    const READER: usize = READERS.start;
    let (mut cluster, span) =
        LockstepCluster::with_a_borrowed_result(Template { second_copy: false, ..template(300) }, 1000);
    let constructor = cluster.pin_to(Template { kind: Kind::Actor, retries: 0, ..template(1) }, READER);
    let function = Target::Function(Arc::new(Function { id: constructor.function, code: Default::default() }));
    let driver = cluster.hosts[SUBMITTER].driver(cluster.now);
    let actor = driver.reserve_actor();
    driver.create_actor(actor, submission(constructor, function, Vec::new()), false);
    cluster.run_for(SUSPECT_AFTER);

    (cluster.unroutable, cluster.partition) = (Some(READER), Some(PARTITIONED));
    let driver = cluster.hosts[SUBMITTER].driver(cluster.now);
    let mut permit = Permit::new(driver.id());
    let call_with = |input| {
        driver.renew(&mut permit).expect("the backlog has room");
        let call = submission(Template { kind: Kind::Method, ..template(1) }, Target::Actor(actor), vec![input]);
        let id = permit.admit(&call).expect("it has just been renewed");
        driver.submit(id, call);
        id
    };
    let calls: Vec<RecordId> = span.objects().map(call_with).collect();
    // The get never comes to its first chunk, so only reading ahead can show that the chunk is out of reach.
    let reader = cluster.hosts[READER].driver(cluster.now);
    let queue = reader.open_completion_queue();
    let long_get = reader.begin_long_get(vec![[span].into()], queue);
    cluster.run_for(PROMISED_LIMIT);

    let answer = cluster.hosts[READER].driver(cluster.now).take_answer(long_get);
    assert!(matches!(&answer, Some(Answer::Failed(_, failure)) if failure.is_transient()), "{answer:?}");
    for call in calls {
        let status = cluster.hosts[SUBMITTER].driver(cluster.now).status(call);
        assert!(matches!(&status, Status::Failed(failure) if failure.is_transient()), "{status:?}");
    }
}

/// A node that has many late peers waits 8 s for a read, so its tasks miss nothing for that long.
#[test]
fn a_slow_try_at_the_way_around_does_not_start_the_wait_of_queued_tasks_again() {
    const RUNNER: usize = READERS.end;
    const LATE: Range<usize> = READERS.start..READERS.end - 3;
    let (mut cluster, span) = LockstepCluster::with_a_large_borrowed_result();
    cluster.start_node();
    let put = |host: usize| cluster.hosts[host].driver(cluster.now).put(vec![0].into(), Vec::new(), true).span();
    let watched: Vec<Span> = LATE.map(put).collect();
    cluster.run_for(GIVE_UP_AFTER);
    cluster.hosts[RUNNER].driver(cluster.now).acquire(&watched, Hints::default());
    assert!(
        !cluster.hosts[RUNNER].watched.contains(&cluster.members[OWNER].id),
        "only the try may show this partition"
    );

    cluster.unroutable = Some(RUNNER);
    cluster.partition = Some(|one, other| one == RUNNER && other < READERS.start);
    let (partitioned_at, submitter, template) = (cluster.now, READERS.end - 1, cluster.pin_to(template(1), RUNNER));
    let inputs = iter::repeat_n(vec![span.first()], 5000);
    let tasks = submit_as(cluster.hosts[submitter].driver(cluster.now), template, &Default::default(), inputs);
    cluster.run_for(Duration::from_secs(9));
    cluster.partition = Some(|one, other| one == RUNNER && other < LATE.end);
    let failure = Status::Failed(Failure::Lost { object: span.first(), cause: Loss::Unreachable }.into());
    for task in tasks {
        assert_eq!(cluster.await_task(submitter, task), failure, "after {:?}", cluster.now - partitioned_at);
    }
    assert!(cluster.now - partitioned_at < Duration::from_secs(25), "{:?}", cluster.now - partitioned_at);
}

#[test]
fn the_way_around_serves_every_task_though_the_owners_node_once_fell_behind() {
    const PIECES: u32 = 300;
    let (mut cluster, [owner, submitter, runner, holder]) = (LockstepCluster::start(100), [45, 33, 22, 77]);
    let making = cluster.pin_to(Template { second_copy: false, ..template(PIECES) }, holder);
    let driver = cluster.hosts[owner].driver(cluster.now);
    let record = submit_as(driver, making, &vec![0; 1000].into(), iter::once(Vec::new()))[0];
    assert_eq!(cluster.await_task(owner, record), Status::Saved);
    let span = record.span(0..PIECES);
    for borrower in (0..100).filter(|&host| host != owner) {
        let hints = cluster.hosts[owner].driver(cluster.now).hints(&[span]);
        cluster.hosts[borrower].driver(cluster.now).acquire(&[span], hints);
    }
    cluster.run_for(SUSPECT_AFTER);
    cluster.hosts[owner].unreachable_until = cluster.now + Duration::from_secs(3);
    cluster.run_for(3 * GIVE_UP_AFTER);

    cluster.partition = Some(|one, other| (one, other) == (22, 77));
    let (reading, mut tasks) = (cluster.pin_to(template(1), runner), Vec::new());
    for object in span.objects() {
        let driver = cluster.hosts[submitter].driver(cluster.now);
        tasks.extend(submit_as(driver, reading.clone(), &Default::default(), iter::once(vec![object])));
        cluster.run_for(Duration::from_millis(100));
    }
    let failed: Vec<_> =
        tasks.into_iter().map(|task| cluster.await_task(submitter, task)).filter(|it| *it != Status::Saved).collect();
    assert!(failed.is_empty(), "{} failed: {:?}", failed.len(), failed[0]);
}

#[test]
fn a_relay_is_sent_a_little_at_a_time() {
    const PIECES: u32 = 64;
    const HEADER_BYTES: u64 = 64 << 10;
    for piece_bytes in [SHARE_FROM_BYTES / 2, SHARE_FROM_BYTES] {
        let (mut cluster, span) =
            LockstepCluster::with_a_borrowed_result(Template { second_copy: false, ..template(PIECES) }, piece_bytes);
        cluster.partition = Some(PARTITIONED);
        let Step::Pending(operation) = cluster.hosts[READERS.start].driver(cluster.now).get(&[span], None) else {
            panic!()
        };
        let fetched = |cluster: &LockstepCluster| cluster.hosts[READERS.start].node.report().counters.bytes_fetched;
        let (started, mut most_in_flight) = (cluster.now, 0);
        let answer = loop {
            assert!(cluster.now - started < GIVE_UP_AFTER, "the reader has had no answer");
            cluster.step();
            most_in_flight = most_in_flight.max(cluster.bytes_relayed().saturating_sub(fetched(&cluster)));
            if let Some(answer) = cluster.hosts[READERS.start].driver(cluster.now).take_answer(operation) {
                break answer;
            }
        };
        assert!(matches!(answer, Answer::Pieces(got, ..) if got.iter().map(number_in).eq(0..PIECES.into())));
        // The relay counts the headers of messages too, and the reader counts only the pieces.
        assert!((piece_bytes as u64..=(4 << 20) + HEADER_BYTES).contains(&most_in_flight), "{most_in_flight}");
    }
}

/// The relays reach both sides, but a holder sends a large object over a direct link.
#[test]
fn a_large_read_goes_around_a_partition_from_far_holders_as_soon_as_from_near_ones() {
    let (mut cluster, spans) = LockstepCluster::with_a_far_borrowed_result();
    cluster.run_for(3 * GIVE_UP_AFTER);
    // The reader is partitioned from every node except the owner's, and those of its own row and column.
    cluster.partition =
        Some(|one, other| one == FAR_READER && other != FAR_OWNER && other / 10 != 2 && other % 10 != 2);
    cluster.read_around_the_partition(&spans);
}

/// The owner's own node is busy, so the owner tries one node after another that it has never reached.
#[test]
fn an_owner_whose_node_is_isolated_does_not_spend_its_retries_on_nodes_that_it_never_reached() {
    let (mut cluster, owner) = (LockstepCluster::start(72), 58);
    cluster.hosts.iter_mut().for_each(|host| host.task_takes = Duration::from_secs(1));
    cluster.hosts[owner].task_takes = 4 * GIVE_UP_AFTER;
    cluster.hosts[owner].driver(cluster.now);
    cluster.run_for(3 * GIVE_UP_AFTER);
    let inputs = iter::repeat_n(Vec::new(), 6);
    let tasks = submit_as(cluster.hosts[owner].driver(cluster.now), template(1), &Default::default(), inputs);
    cluster.run_for(20 * STEP);
    cluster.partition = Some(|one, _| one == 58);
    cluster.run_for(3 * GIVE_UP_AFTER);
    cluster.partition = None;
    cluster.hosts[owner].task_takes = Duration::ZERO;
    for task in tasks {
        assert_eq!(cluster.await_task(owner, task), Status::Saved);
    }
}

/// So many peers are late at once that the reader waits long for the first holder, and does not dial the second.
#[test]
fn a_reader_that_is_partitioned_from_nearly_all_does_not_time_each_holder_afresh() {
    let (mut cluster, spans) = LockstepCluster::with_a_far_borrowed_result();
    for host in 80..100 {
        cluster.hosts[host].task_takes = TIME_LIMIT;
        let busy = cluster.pin_to(template(1), host);
        submit_as(cluster.hosts[FAR_READER].driver(cluster.now), busy, &Default::default(), iter::once(Vec::new()));
    }
    cluster.run_for(3 * GIVE_UP_AFTER);
    cluster.partition = Some(|one, other| one == FAR_READER && other != FAR_OWNER);
    cluster.read_around_the_partition(&spans);
}

/// The nodes that vanished stay watched for an hour, and so outnumber the few peers that are in use.
#[test]
fn a_holder_that_falls_behind_brings_no_reads_to_any_relay_though_many_vanished_earlier() {
    const READER: usize = READERS.start;
    const VANISHED: Range<usize> = READERS.end - 12..READERS.end;
    let (mut cluster, span) =
        LockstepCluster::with_a_borrowed_result(Template { second_copy: false, ..template(64) }, SHARE_FROM_BYTES / 2);
    for host in VANISHED {
        cluster.hosts[host].task_takes = TIME_LIMIT;
        let busy = cluster.pin_to(template(1), host);
        submit_as(cluster.hosts[READER].driver(cluster.now), busy, &Default::default(), iter::once(Vec::new()));
    }
    cluster.run_for(SUSPECT_AFTER);
    cluster.partition = Some(|one, _| VANISHED.contains(&one));
    cluster.run_for(TIME_LIMIT);

    cluster.hosts[MAKER].unreachable_until = cluster.now + Duration::from_secs(4);
    let Step::Pending(operation) = cluster.hosts[READER].driver(cluster.now).get(&[span], None) else { panic!() };
    cluster.run_for(Duration::from_secs(4));
    cluster.run_for(GIVE_UP_AFTER);
    assert!(matches!(cluster.hosts[READER].driver(cluster.now).take_answer(operation), Some(Answer::Pieces(..))));
    assert_eq!(cluster.bytes_relayed(), 0);
}

/// Only the nodes that depend on it meet the partition, so the others must learn of it from the membership.
#[test]
fn a_nearly_isolated_node_is_given_no_work_but_runs_what_is_tied_to_it() {
    const ISOLATED: usize = 150;
    let mut cluster = LockstepCluster::start(200);
    let value = cluster.hosts[ISOLATED].driver(cluster.now).put(vec![0].into(), Vec::new(), true).span();
    cluster.hosts[FAR_OWNER].driver(cluster.now).acquire(&[value], Hints::default());
    cluster.run_for(3 * GIVE_UP_AFTER);
    cluster.partition = Some(|one, other| one == ISOLATED && other != FAR_OWNER);
    cluster.run_for(2 * GIVE_UP_AFTER);

    let once = Template { retries: 0, ..template(1) };
    for submitter in [FAR_READER, FAR_MAKER, 199] {
        let (started, inputs) = (cluster.now, iter::repeat_n(Vec::new(), 600));
        let spread = Template { strategy: Strategy::Spread, ..once.clone() };
        for task in submit_as(cluster.hosts[submitter].driver(cluster.now), spread, &Default::default(), inputs) {
            assert_eq!(cluster.await_task(submitter, task), Status::Saved);
        }
        assert!(cluster.now - started < SUSPECT_AFTER, "{:?}", cluster.now - started);
    }
    assert_eq!(cluster.hosts[ISOLATED].node.report().counters.tasks_finished, 0);

    for submitter in [FAR_READER, FAR_MAKER, 199] {
        let (tied, inputs) = (cluster.pin_to(once.clone(), ISOLATED), iter::once(Vec::new()));
        let task = submit_as(cluster.hosts[submitter].driver(cluster.now), tied, &Default::default(), inputs)[0];
        assert_eq!(cluster.await_task(submitter, task), Status::Saved);
    }
    cluster.partition = None;
    cluster.run_for(2 * SUSPECT_AFTER);
    assert!(cluster.hosts[OWNER].node.membership().iter().all(|state| state.gateway.is_none()));
}
