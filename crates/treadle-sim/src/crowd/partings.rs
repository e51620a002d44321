//! Readers are cut from every holder of an object, while its owner's node reaches both sides.

use std::iter;
use std::ops::Range;
use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Hints, Status, Step};
use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::{RecordId, Span};
use treadle_core::protocol::message::{Message, NodeToNode};
use treadle_core::protocol::task::{Strategy, Template};
use treadle_core::protocol::timing::{GIVE_UP_AFTER, SUSPECT_AFTER};
use treadle_core::protocol::wire::SHARE_FROM_BYTES;

use super::shuffle::{number_in, submit_as, template};
use super::{Crowd, PATIENCE, STEP};

const OWNER: usize = 0;
const MAKER: usize = 1;
/// These join once the object is saved, so none of them holds it.
const READERS: Range<usize> = 3..24;
/// From the two nodes that are neither the owner's nor a reader's.
const PARTED: fn(usize, usize) -> bool = |one, other| READERS.contains(&one) && [MAKER, 2].contains(&other);
/// In a grid of ten by ten, no two of these share a row or a column.
const FAR_OWNER: usize = 45;
const FAR_READER: usize = 22;
const FAR_MAKER: usize = 68;

impl Crowd {
    /// Each reader's driver has borrowed all of the result.
    fn with_a_loan(template: Template, padding: usize) -> (Self, Span) {
        let (mut crowd, pieces) = (Self::gather(READERS.start), template.returns.pieces());
        let template = crowd.tie(template, MAKER);
        let driver = crowd.hosts[OWNER].driver(crowd.now);
        let record = submit_as(driver, template, &vec![0; padding].into(), iter::once(Vec::new()))[0];
        assert_eq!(crowd.await_task(OWNER, record), Status::Saved);
        READERS.for_each(|_| crowd.start_node());
        crowd.run_for(SUSPECT_AFTER);
        let span = Span { record, start: 0, end: pieces };
        for reader in READERS {
            let hints = crowd.hosts[OWNER].driver(crowd.now).hints(&[span]);
            crowd.hosts[reader].driver(crowd.now).acquire(&[span], hints);
        }
        crowd.run_for(SUSPECT_AFTER);
        (crowd, span)
    }

    fn with_a_large_loan() -> (Self, Span) {
        Self::with_a_loan(Template { second_copy: false, ..template(1) }, SHARE_FROM_BYTES)
    }

    fn with_a_far_loan() -> (Self, [Span; 1]) {
        let mut crowd = Self::gather(100);
        let making = crowd.tie(template(1), FAR_MAKER);
        let driver = crowd.hosts[FAR_OWNER].driver(crowd.now);
        let record = submit_as(driver, making, &vec![0; 2 << 20].into(), iter::once(Vec::new()))[0];
        assert_eq!(crowd.await_task(FAR_OWNER, record), Status::Saved);
        let spans = [record.span(0..1)];
        let hints = crowd.hosts[FAR_OWNER].driver(crowd.now).hints(&spans);
        crowd.hosts[FAR_READER].driver(crowd.now).acquire(&spans, hints);
        (crowd, spans)
    }

    fn read_round_the_cut(&mut self, spans: &[Span]) {
        let Step::Pending(operation) = self.hosts[FAR_READER].driver(self.now).get(spans, None) else { panic!() };
        self.run_for(GIVE_UP_AFTER);
        let answer = self.hosts[FAR_READER].driver(self.now).take_answer(operation);
        assert!(matches!(answer, Some(Answer::Pieces(..))), "{answer:?}");
        assert!(self.hosts[FAR_OWNER].node.report().counters.bytes_fetched >= 2 << 20, "it has met no cut");
    }

    fn tie(&self, template: Template, host: usize) -> Template {
        Template { strategy: Strategy::OnNode { node: self.members[host].id, soft: false }, ..template }
    }

    fn await_task(&mut self, host: usize, task: RecordId) -> Status {
        let started = self.now;
        while self.hosts[host].driver(self.now).status(task) == Status::Pending {
            assert!(self.now - started < PATIENCE, "a task has not ended");
            self.step();
        }
        self.hosts[host].driver(self.now).status(task)
    }

    /// Every reader must get every piece. Returns how long that took. `meddle` is called before each step.
    fn read_everywhere(&mut self, span: Span, mut meddle: impl FnMut(&mut Self)) -> Duration {
        let ask = |reader: usize| match self.hosts[reader].driver(self.now).get(&[span], None) {
            Step::Pending(operation) => (reader, operation),
            Step::Done(answer) => panic!("a stored object was not read: {answer:?}"),
        };
        let (mut open, started): (Vec<_>, _) = (READERS.map(ask).collect(), self.now);
        while !open.is_empty() {
            assert!(self.now - started < PATIENCE, "a reader has had no answer");
            meddle(self);
            self.step();
            open.retain(|&(reader, operation)| {
                match self.hosts[reader].driver(self.now).take_answer(operation) {
                    None => return true,
                    Some(Answer::Pieces(got, _)) => assert!(got.iter().map(number_in).eq(0..span.end.into())),
                    Some(other) => panic!("a reader was told {other:?} after {:?}", self.now - started),
                }
                false
            });
        }
        self.now - started
    }

    /// The last reader's driver gives the object to tasks on the first reader's node. All must end alike.
    fn pass_to_tasks(&mut self, span: Span, tasks: usize) -> Status {
        let (submitter, template) = (READERS.end - 1, self.tie(template(1), READERS.start));
        self.hosts[READERS.start].task_takes = Duration::ZERO;
        let inputs = iter::repeat_n(vec![span.first()], tasks);
        let tasks = submit_as(self.hosts[submitter].driver(self.now), template, &Default::default(), inputs);
        let mut statuses: Vec<Status> = tasks.into_iter().map(|task| self.await_task(submitter, task)).collect();
        statuses.dedup();
        assert_eq!(statuses.len(), 1, "{statuses:?}");
        statuses.remove(0)
    }

    /// How many times over the owner's node has fetched a large loan.
    fn fetches_by_the_owners_node(&self) -> u64 {
        self.hosts[OWNER].node.report().counters.bytes_fetched / SHARE_FROM_BYTES as u64
    }

    /// The answers to fetches that the owner's node sent in the last step.
    fn answers_from_the_owners_node(&self) -> usize {
        let messages = self.hosts.iter().flat_map(|host| &host.inbox).filter_map(|event| match event {
            Event::Frame { link, frame: Frame::Packet(packet) } if *link == self.members[OWNER].id.into() => {
                packet.messages.as_deref()
            }
            _ => None,
        });
        messages.flatten().filter(|it| matches!(it, Message::NodeToNode(NodeToNode::Fetched { .. }))).count()
    }
}

#[test]
fn a_get_goes_round_a_cut_from_both_holders_and_the_next_does_so_at_once() {
    let (mut crowd, span) = Crowd::with_a_loan(template(3000), 0);
    crowd.cut = Some(PARTED);
    let first = crowd.read_everywhere(span, |_| {});
    assert!(SUSPECT_AFTER < first && first < GIVE_UP_AFTER, "{first:?}");
    crowd.run_for(2 * GIVE_UP_AFTER);
    assert!(crowd.read_everywhere(span, |_| {}) < 20 * STEP);
}

#[test]
fn the_owners_node_fetches_a_large_object_once_and_its_readers_pass_it_on() {
    let ((mut crowd, span), mut answers) = (Crowd::with_a_large_loan(), 0);
    crowd.cut = Some(PARTED);
    crowd.read_everywhere(span, |crowd| answers += crowd.answers_from_the_owners_node());
    assert_eq!((crowd.fetches_by_the_owners_node(), answers), (1, 2));
}

#[test]
fn a_cut_of_a_few_seconds_brings_no_reads_to_the_owners_node() {
    let (mut crowd, span) = Crowd::with_a_large_loan();
    let heals_at = crowd.now + Duration::from_secs(8);
    crowd.read_everywhere(span, |crowd| crowd.cut = (crowd.now < heals_at).then_some(PARTED));
    assert_eq!(crowd.fetches_by_the_owners_node(), 0);
}

#[test]
fn fifty_thousand_tasks_share_one_read_round_a_cut() {
    let (mut crowd, span) = Crowd::with_a_large_loan();
    crowd.cut = Some(PARTED);
    assert_eq!(crowd.pass_to_tasks(span, 50_000), Status::Saved);
    assert_eq!(crowd.fetches_by_the_owners_node(), 1);
}

#[test]
fn tasks_are_told_in_time_if_the_way_round_is_cut_too() {
    let (mut crowd, span) = Crowd::with_a_large_loan();
    crowd.cut = Some(|one, other| one == READERS.start && other < READERS.start);
    let cut_at = crowd.now;
    let failure = Failure::Lost { object: span.first(), cause: Loss::Unreachable };
    assert_eq!(crowd.pass_to_tasks(span, 50_000), Status::Failed(failure.into()));
    assert!(crowd.now - cut_at < Duration::from_secs(25), "{:?}", crowd.now - cut_at);
}

/// A node that has many late peers waits 8 s for a read, so its tasks miss nothing for that long.
#[test]
fn a_slow_try_at_the_way_round_does_not_start_the_wait_of_queued_tasks_again() {
    const RUNNER: usize = READERS.end;
    const LATE: Range<usize> = READERS.start..READERS.end - 3;
    let (mut crowd, span) = Crowd::with_a_large_loan();
    crowd.start_node();
    let put = |host: usize| crowd.hosts[host].driver(crowd.now).put(vec![0].into(), Vec::new(), true).span();
    let watched: Vec<Span> = LATE.map(put).collect();
    crowd.run_for(GIVE_UP_AFTER);
    crowd.hosts[RUNNER].driver(crowd.now).acquire(&watched, Hints::default());
    assert!(!crowd.hosts[RUNNER].watched.contains(&crowd.members[OWNER].id), "only the try may show this cut");

    crowd.cut = Some(|one, other| one == RUNNER && other < READERS.start);
    let (cut_at, submitter, template) = (crowd.now, READERS.end - 1, crowd.tie(template(1), RUNNER));
    let inputs = iter::repeat_n(vec![span.first()], 5000);
    let tasks = submit_as(crowd.hosts[submitter].driver(crowd.now), template, &Default::default(), inputs);
    crowd.run_for(Duration::from_secs(9));
    crowd.cut = Some(|one, other| one == RUNNER && other < LATE.end);
    let failure = Status::Failed(Failure::Lost { object: span.first(), cause: Loss::Unreachable }.into());
    for task in tasks {
        assert_eq!(crowd.await_task(submitter, task), failure, "after {:?}", crowd.now - cut_at);
    }
    assert!(crowd.now - cut_at < Duration::from_secs(25), "{:?}", crowd.now - cut_at);
}

#[test]
fn the_way_round_serves_every_task_though_the_owners_node_once_fell_behind() {
    const PIECES: u32 = 300;
    let (mut crowd, [owner, submitter, runner, holder]) = (Crowd::gather(100), [45, 33, 22, 77]);
    let making = crowd.tie(Template { second_copy: false, ..template(PIECES) }, holder);
    let driver = crowd.hosts[owner].driver(crowd.now);
    let record = submit_as(driver, making, &vec![0; 1000].into(), iter::once(Vec::new()))[0];
    assert_eq!(crowd.await_task(owner, record), Status::Saved);
    let span = record.span(0..PIECES);
    for borrower in (0..100).filter(|&host| host != owner) {
        let hints = crowd.hosts[owner].driver(crowd.now).hints(&[span]);
        crowd.hosts[borrower].driver(crowd.now).acquire(&[span], hints);
    }
    crowd.run_for(SUSPECT_AFTER);
    crowd.hosts[owner].away_until = crowd.now + Duration::from_secs(3);
    crowd.run_for(3 * GIVE_UP_AFTER);

    crowd.cut = Some(|one, other| (one, other) == (22, 77));
    let (reading, mut tasks) = (crowd.tie(template(1), runner), Vec::new());
    for object in span.objects() {
        let driver = crowd.hosts[submitter].driver(crowd.now);
        tasks.extend(submit_as(driver, reading.clone(), &Default::default(), iter::once(vec![object])));
        crowd.run_for(Duration::from_millis(100));
    }
    let failed: Vec<_> =
        tasks.into_iter().map(|task| crowd.await_task(submitter, task)).filter(|it| *it != Status::Saved).collect();
    assert!(failed.is_empty(), "{} failed: {:?}", failed.len(), failed[0]);
}

#[test]
fn the_owners_node_is_asked_for_a_little_at_a_time() {
    const PIECES: u32 = 64;
    for piece_bytes in [SHARE_FROM_BYTES / 2, SHARE_FROM_BYTES] {
        let (mut crowd, span) = Crowd::with_a_loan(Template { second_copy: false, ..template(PIECES) }, piece_bytes);
        crowd.cut = Some(PARTED);
        let Step::Pending(operation) = crowd.hosts[READERS.start].driver(crowd.now).get(&[span], None) else {
            panic!()
        };
        let fetched = |crowd: &Crowd, host: usize| crowd.hosts[host].node.report().counters.bytes_fetched;
        let (started, mut most_in_hand) = (crowd.now, 0);
        let answer = loop {
            assert!(crowd.now - started < GIVE_UP_AFTER, "the reader has had no answer");
            crowd.step();
            most_in_hand = most_in_hand.max(fetched(&crowd, OWNER) - fetched(&crowd, READERS.start));
            if let Some(answer) = crowd.hosts[READERS.start].driver(crowd.now).take_answer(operation) {
                break answer;
            }
        };
        assert!(matches!(answer, Answer::Pieces(got, _) if got.iter().map(number_in).eq(0..PIECES.into())));
        assert!((piece_bytes as u64..=4 << 20).contains(&most_in_hand), "{most_in_hand}");
    }
}

/// The crossings reach both sides, but a holder sends what is large over a link of its own.
#[test]
fn a_large_read_goes_round_a_cut_from_far_holders_as_soon_as_from_near_ones() {
    let (mut crowd, spans) = Crowd::with_a_far_loan();
    crowd.run_for(3 * GIVE_UP_AFTER);
    // From all but the owner's node, and its own row and column.
    crowd.cut = Some(|one, other| one == FAR_READER && other != FAR_OWNER && other / 10 != 2 && other % 10 != 2);
    crowd.read_round_the_cut(&spans);
}

/// Its own node is busy, so it tries one stranger after another.
#[test]
fn an_owner_whose_node_is_cut_off_does_not_spend_its_retries_on_nodes_that_it_never_reached() {
    let (mut crowd, owner) = (Crowd::gather(72), 58);
    crowd.hosts.iter_mut().for_each(|host| host.task_takes = Duration::from_secs(1));
    crowd.hosts[owner].task_takes = 4 * GIVE_UP_AFTER;
    crowd.hosts[owner].driver(crowd.now);
    crowd.run_for(3 * GIVE_UP_AFTER);
    let inputs = iter::repeat_n(Vec::new(), 6);
    let tasks = submit_as(crowd.hosts[owner].driver(crowd.now), template(1), &Default::default(), inputs);
    crowd.run_for(20 * STEP);
    crowd.cut = Some(|one, _| one == 58);
    crowd.run_for(3 * GIVE_UP_AFTER);
    crowd.cut = None;
    crowd.hosts[owner].task_takes = Duration::ZERO;
    for task in tasks {
        assert_eq!(crowd.await_task(owner, task), Status::Saved);
    }
}

/// So many are late together that it waits long for the first holder, and will not even dial the second.
#[test]
fn a_reader_that_is_cut_from_nearly_all_does_not_time_each_holder_afresh() {
    let (mut crowd, spans) = Crowd::with_a_far_loan();
    for host in 80..100 {
        crowd.hosts[host].task_takes = PATIENCE;
        let busy = crowd.tie(template(1), host);
        submit_as(crowd.hosts[FAR_READER].driver(crowd.now), busy, &Default::default(), iter::once(Vec::new()));
    }
    crowd.run_for(3 * GIVE_UP_AFTER);
    crowd.cut = Some(|one, other| one == FAR_READER && other != FAR_OWNER);
    crowd.read_round_the_cut(&spans);
}

/// Those that vanished stay watched for an hour, and so outnumber the few that are in use.
#[test]
fn a_short_cut_brings_no_reads_to_the_owners_node_though_many_vanished_earlier() {
    const READER: usize = READERS.start;
    const VANISHED: Range<usize> = READERS.end - 12..READERS.end;
    let (mut crowd, span) = Crowd::with_a_loan(Template { second_copy: false, ..template(64) }, SHARE_FROM_BYTES / 2);
    for host in VANISHED {
        crowd.hosts[host].task_takes = PATIENCE;
        let busy = crowd.tie(template(1), host);
        submit_as(crowd.hosts[READER].driver(crowd.now), busy, &Default::default(), iter::once(Vec::new()));
    }
    crowd.run_for(SUSPECT_AFTER);
    crowd.cut = Some(|one, _| VANISHED.contains(&one));
    crowd.run_for(PATIENCE);

    crowd.cut = Some(|one, other| VANISHED.contains(&one) || (one, other) == (READER, MAKER));
    let Step::Pending(operation) = crowd.hosts[READER].driver(crowd.now).get(&[span], None) else { panic!() };
    crowd.run_for(Duration::from_secs(4));
    crowd.cut = Some(|one, _| VANISHED.contains(&one));
    crowd.run_for(GIVE_UP_AFTER);
    assert!(matches!(crowd.hosts[READER].driver(crowd.now).take_answer(operation), Some(Answer::Pieces(..))));
    assert_eq!(crowd.fetches_by_the_owners_node(), 0);
}
