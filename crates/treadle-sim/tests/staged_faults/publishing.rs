//! Published results, while their jobs end and their nodes are paused, drained and killed.
//!
//! The test plays the extension's part, except that it keeps each version's catalogue itself, and not in the version's root.
//! `PUBLISH_SEEDS=0..2000` runs more of the random scripts.

use std::sync::Arc;
use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Ending, Owner, PinOutcome, Step};
use treadle_core::protocol::ids::{OwnerId, RecordId, Span};
use treadle_core::protocol::message::Catalogue;
use treadle_core::protocol::outcome::Outcome;
use treadle_core::protocol::piece::{self, IdHash};
use treadle_core::protocol::publishing::{Indices, Label, NameEntry, Root, Version};
use treadle_core::protocol::registry::{RegistryCall, RegistryReply};
use treadle_core::protocol::replica_locations::ReplicaLocations;
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::timing::{FORGET_AFTER, PROMISED_LIMIT};

use crate::cluster::{Cluster, Get, LARGE, SMALL, output, seconds};

const MACHINES: usize = 5;
const PIECES: u32 = 8;
const NAME: &str = "table";

/// Some objects as one job knows them, each with the record that it was made as.
type Refs = Vec<(Span, RecordId)>;

struct World {
    cluster: Cluster,
    /// The catalogue of the current version, and what it was published from.
    current: Option<(Catalogue, Refs)>,
}

impl World {
    fn new() -> Self {
        Self { cluster: Cluster::start(MACHINES), current: None }
    }

    fn start_job(&mut self) -> OwnerId {
        self.cluster.start_driver(0);
        self.cluster.run_for(seconds(1));
        self.cluster.driver
    }

    fn ask(&mut self, process: OwnerId, question: impl FnOnce(&mut Owner) -> Step) -> Answer {
        match question(self.cluster.owner(process)) {
            Step::Done(answer) => answer,
            Step::Pending(operation) => self.cluster.answer(Get::Waiting(process, operation)),
        }
    }

    fn call_registry(&mut self, process: OwnerId, call: RegistryCall) -> RegistryReply {
        let Answer::Registry(answer) = self.ask(process, |it| it.call_registry(call)) else { panic!("no answer") };
        let cluster = &self.cluster;
        answer.unwrap_or_else(|error| {
            panic!(
                "{error}: {:?} are paused, and the voters are {:?}",
                cluster.paused,
                cluster.node(0).map(|it| it.registries())
            )
        })
    }

    /// Returns the version that was current before the change.
    fn change(&mut self, process: OwnerId, change: impl FnOnce(&mut NameEntry)) -> Option<Version> {
        let RegistryReply::Entries(found) = self.call_registry(process, NameEntry::call_to_read(NAME)) else {
            panic!("no entries")
        };
        let (before, mut after) = (NameEntry::of(found.first()), NameEntry::of(found.first()));
        change(&mut after);
        if after != before {
            let reply = self.call_registry(process, after.call_to_write(NAME, found.first()));
            assert!(matches!(reply, RegistryReply::Written(_)));
        }
        before.current
    }

    fn make(&mut self, process: OwnerId, machine: usize, second_copy: bool) -> (Span, RecordId) {
        let template = Template { second_copy, retries: 0, ..self.cluster.template(machine, Returns::Fixed(PIECES)) };
        let task = self.cluster.submit(process, template);
        let worker = self.cluster.start_attempt(task);
        self.cluster.finish(worker, task, Ending::Returned(output(task, PIECES, LARGE / 8, &[])));
        self.locations(process, task);
        (task.span(0..PIECES), task)
    }

    fn locations(&mut self, process: OwnerId, id: RecordId) -> Arc<ReplicaLocations> {
        loop {
            let answer = self.ask(process, |it| it.describe_records(it.describer_of(id), vec![id]));
            let Answer::Described(mut description) = answer else { panic!("{answer:?}") };
            match description.records.0.pop() {
                Some((_, Outcome::Stored(locations))) => return locations,
                other => assert!(other.is_none(), "{other:?}"),
            }
        }
    }

    /// Does all of publishing but the last step.
    fn pin(&mut self, process: OwnerId, refs: &Refs, ttl: Option<Duration>) -> (Version, Catalogue) {
        let id = self.cluster.owner(process).new_version_id();
        self.change(process, |entry| entry.announce(id));
        let record = self.cluster.owner(process).next_put_id(0, true).record;
        self.cluster.owner(process).put_in_store(output(record, 1, SMALL, &[]).segment.data.0);
        let (mut catalogue, locations) = (Catalogue::default(), self.locations(process, record));
        let mut pieces = vec![(record, locations.clone(), Indices::from_iter(Some(0..1)))];
        for (span, _) in refs {
            let (locations, indices) = (self.locations(process, span.record), Indices::from([span.indices()]));
            catalogue.records.0.push((span.record, Outcome::Stored(locations.clone())));
            catalogue.contents.push((indices.clone(), Vec::new()));
            pieces.push((span.record, locations, indices));
        }
        let label = Label { name: NAME.to_owned(), user: String::new() };
        let answer = self.ask(process, |it| it.pin_version(id, label, ttl, pieces));
        assert!(matches!(answer, Answer::Pinned(PinOutcome::Pinned)), "{answer:?}");
        self.cluster.owner(process).release(record.span(0..1));
        let root = Root { record, locations, records_inside: refs.len() as u32 };
        (
            Version {
                id,
                number: 0,
                revision: 0,
                user: String::new(),
                published_at: 0,
                ttl,
                objects: 0,
                bytes: 0,
                root,
            },
            catalogue,
        )
    }

    fn publish(&mut self, process: OwnerId, refs: Refs, ttl: Option<Duration>) {
        let (version, catalogue) = self.pin(process, &refs, ttl);
        let mut committed = None;
        let replaced = self.change(process, |entry| {
            entry.commit(&version);
            committed = entry.current.clone();
        });
        self.cluster.owner(process).confirm_version(committed.unwrap());
        if let Some(replaced) = replaced {
            self.cluster.owner(process).withdraw_version(replaced.id);
        }
        self.assert_two_copies(&refs);
        self.current = Some((catalogue, refs));
    }

    fn unpublish(&mut self, process: OwnerId, tells_nodes: bool) {
        if let Some(removed) = self.change(process, |entry| entry.current = None).filter(|_| tells_nodes) {
            self.cluster.owner(process).withdraw_version(removed.id);
        }
        self.current = None;
    }

    fn lookup(&mut self, process: OwnerId) -> Option<Refs> {
        let Version { id, root, .. } = self.change(process, |_| {})?;
        let (catalogue, published) = self.current.clone().unwrap();
        self.ask(process, |it| it.open_version(id, root));
        let Answer::Opened(open) = self.ask(process, |it| it.adopt_version(id, catalogue)) else { panic!("not open") };
        let own = |(nth, (span, made_as))| (Span { record: open.record(nth), ..span }, made_as);
        let refs = Refs::from_iter(published.into_iter().enumerate().map(own));
        refs.iter().for_each(|&(span, _)| self.cluster.owner(process).acquire(&[span], Default::default()));
        (0..2).for_each(|_| self.cluster.owner(process).release(open.root.span(0..1)));
        Some(refs)
    }

    fn drop_refs(&mut self, process: OwnerId, refs: Refs) {
        refs.into_iter().for_each(|(span, _)| self.cluster.owner(process).release(span));
    }

    fn assert_readable(&mut self, process: OwnerId, refs: &Refs) {
        for &(span, made_as) in refs {
            let answer = self.ask(process, |it| it.get(&[span], None));
            let Answer::Pieces(pieces, _, ids) = answer else { panic!("{answer:?}") };
            assert_eq!(ids.unwrap_or(IdHash::of_spans(&[span])), IdHash::of_spans(&[made_as.span(span.indices())]));
            assert!(span.indices().zip(pieces).all(|(index, it)| piece::open(&it, made_as.object(index)).is_some()));
        }
    }

    fn assert_two_copies(&self, refs: &Refs) {
        for object in refs.iter().flat_map(|(span, made_as)| made_as.span(span.indices()).objects()) {
            assert!(self.cluster.replicas(object).len() >= 2, "{object} is on {:?}", self.cluster.replicas(object));
        }
    }

    fn stored_parts(&self) -> usize {
        (0..MACHINES).filter_map(|it| self.cluster.node(it)).map(|node| node.report().stored_parts).sum()
    }

    fn restart(&mut self, machine: usize, is_drained: bool) {
        let node = self.cluster.node_id(machine);
        if is_drained {
            self.cluster.tell(node, Event::Drain);
            self.cluster.run_until(|cluster| cluster.node(machine).is_none().then_some(()));
        }
        self.cluster.kill_node(node);
        self.cluster.prove_dead(node);
        self.cluster.start_node(machine);
        self.cluster.run_for(seconds(1));
        self.cluster.run_until(|cluster| (!cluster.node(machine)?.report().is_catching_up).then_some(()));
    }
}

#[test]
fn a_version_outlives_its_workers_job_every_node_and_all_memory_of_them() {
    let mut world = World::new();
    let worker = world.cluster.start_actor(1);
    let refs = vec![world.make(worker, 2, true), world.make(worker, 3, false)];
    world.publish(world.cluster.driver, refs, None);
    world.cluster.kill_worker(world.cluster.driver);
    for round in 0..2 {
        (0..MACHINES).for_each(|machine| world.restart(machine, machine % 2 == round));
        world.cluster.run_for_long((FORGET_AFTER + seconds(120)) * (1 - round as u32));
    }
    assert!((0..MACHINES).all(|machine| world.cluster.node(machine).unwrap().jobs_with_replicas().is_empty()));
    let reader = world.start_job();
    // Even the name can be had from the holders alone.
    let kept = Vec::from_iter((0..MACHINES).flat_map(|it| world.cluster.node(it).unwrap().listed_versions()));
    world.change(reader, |entry| {
        let current = entry.current.take();
        kept.iter().for_each(|it| entry.restore(it.committed.as_ref().unwrap()));
        assert_eq!(entry.current, current);
    });
    let refs = world.lookup(reader).unwrap();
    world.assert_readable(reader, &refs);
    world.assert_two_copies(&refs);
}

#[test]
fn a_publisher_that_dies_half_way_leaves_the_last_version_and_nothing_else() {
    let mut world = World::new();
    let (first, second) = (world.cluster.driver, world.start_job());
    let (old, new) = (vec![world.make(first, 1, true)], vec![world.make(second, 2, true)]);
    world.publish(first, old, None);
    let (version, _) = world.pin(second, &new, None);
    world.cluster.kill_worker(second);
    world.cluster.run_for(2 * PROMISED_LIMIT);
    assert_eq!(world.cluster.replicas(new[0].0.first()), []);
    // Its last write may still have been on its way.
    world.change(first, |entry| entry.commit(&version));
    let refs = world.lookup(first).unwrap();
    world.assert_readable(first, &refs);
}

#[test]
fn many_unfinished_versions_of_one_name_go_together() {
    let mut world = World::new();
    let publisher = world.cluster.driver;
    let refs = vec![world.make(publisher, 1, true)];
    (0..30).for_each(|_| _ = world.pin(publisher, &refs, None));
    world.cluster.kill_worker(publisher);
    world.cluster.run_for(2 * PROMISED_LIMIT);
    assert_eq!(world.stored_parts(), 0);
}

#[test]
fn a_time_to_live_goes_on_through_restarts_and_spares_a_reader() {
    let mut world = World::new();
    let (publisher, ttl) = (world.cluster.driver, seconds(200));
    let (refs, expires_at) = (vec![world.make(publisher, 1, true)], world.cluster.now + ttl);
    world.publish(publisher, refs, Some(ttl));
    world.cluster.kill_worker(publisher);
    (0..MACHINES).for_each(|machine| world.restart(machine, true));
    let reader = world.start_job();
    world.cluster.run_for(expires_at - world.cluster.now - seconds(2));
    let refs = world.lookup(reader).unwrap();
    world.cluster.run_for(seconds(7));
    assert!(world.lookup(reader).is_none());
    world.cluster.run_for(PROMISED_LIMIT);
    world.assert_readable(reader, &refs);
    world.drop_refs(reader, refs);
    world.cluster.run_for(seconds(1));
    assert_eq!(world.stored_parts(), 0);
}

#[test]
fn a_holder_that_never_hears_of_the_pins_is_not_counted_on() {
    let mut world = World::new();
    let (publisher, deaf) = (world.cluster.driver, world.cluster.node_id(4).into());
    let refs = vec![world.make(publisher, 4, true)];
    world.cluster.loses = Box::new(move |from, to, _| from == deaf || to == deaf);
    world.publish(publisher, refs.clone(), None);
    world.cluster.kill_worker(publisher);
    world.cluster.heal();
    world.cluster.run_for(PROMISED_LIMIT);
    for machine in 0..4 {
        world.restart(machine, false);
        world.assert_two_copies(&refs);
    }
}

#[test]
fn a_push_does_not_bring_back_a_reader_that_has_finished() {
    let mut world = World::new();
    let (job, leaving) = (world.cluster.driver, world.cluster.node_id(4));
    let own = vec![world.make(job, 4, true)];
    world.publish(job, own.clone(), None);
    let read = world.lookup(job).unwrap();
    world.cluster.paused.insert(leaving.into());
    world.drop_refs(job, [own, read].concat());
    world.cluster.run_for_long(seconds(1));
    world.cluster.paused.clear();
    world.restart(4, true);
    world.unpublish(job, true);
    world.cluster.run_for(PROMISED_LIMIT);
    assert_eq!(world.stored_parts(), 0);
}

#[test]
fn random_scripts_read_what_was_published_and_leave_nothing_behind() {
    let seeds = std::env::var("PUBLISH_SEEDS").unwrap_or("0..8".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run_script(&mut fastrand::Rng::with_seed(seed));
    }
}

fn run_script(rng: &mut fastrand::Rng) {
    let cluster = Cluster::with_stores_of(MACHINES, if rng.bool() { 1 << 30 } else { 256 << 10 });
    let mut world = World { cluster, current: None };
    world.cluster.kill_worker(world.cluster.driver);
    // Each job is a driver and an actor on the first machine.
    let (mut jobs, mut held) = (Vec::<[OwnerId; 2]>::new(), Vec::<(OwnerId, Refs)>::new());
    for _ in 0..25 {
        if jobs.len() < 2 {
            jobs.push([world.start_job(), world.cluster.start_actor(0)]);
        }
        let (job, machine) = (jobs[rng.usize(..jobs.len())], rng.usize(1..MACHINES));
        let (process, node) = (job[rng.usize(..2)], world.cluster.node_id(machine));
        if rng.bool() {
            held.push((process, (0..2).map(|_| world.make(process, rng.usize(1..MACHINES), rng.bool())).collect()));
            let some = |&(span, made_as): &(Span, _)| (Span { start: rng.u32(..PIECES), ..span }, made_as);
            let refs = held[held.len() - 1].1.iter().map(some).collect();
            world.publish(job[rng.usize(..2)], refs, None);
        }
        let fault = rng.u8(..5);
        match fault {
            0 => _ = world.cluster.paused.insert(node.into()),
            1 => world.cluster.tell(node, Event::Drain),
            _ => {}
        }
        match (rng.u8(..8), rng.choice(0..held.len())) {
            (0, _) => world.unpublish(process, rng.bool()),
            (1, Some(nth)) => world.publish(held[nth].0, held[nth].1.clone(), None),
            (2 | 3, Some(nth)) => {
                let (process, refs) = held.swap_remove(nth);
                world.drop_refs(process, refs);
            }
            (4, _) => {
                for job in Vec::from_iter(jobs.extract_if(.., |it| *it == job || rng.bool())) {
                    world.cluster.kill_worker(job[0]);
                    held.retain(|(process, _)| !job.contains(process));
                }
            }
            _ => held.extend(world.lookup(process).map(|refs| (process, refs))),
        }
        world.cluster.run_for(seconds(rng.u64(..5).pow(2)));
        world.cluster.paused.clear();
        world.cluster.run_for(seconds(5));
        match fault {
            1 | 2 => world.restart(machine, fault == 1),
            _ if jobs.is_empty() => world.restart(0, rng.bool()),
            _ => {}
        }
        held.iter().for_each(|(process, refs)| world.assert_readable(*process, refs));
        world.current.iter().for_each(|(_, refs)| world.assert_two_copies(refs));
        world.cluster.check_invariants();
    }
    let last = world.start_job();
    world.unpublish(last, rng.bool());
    held.into_iter().for_each(|(process, refs)| world.drop_refs(process, refs));
    world.cluster.run_for(3 * PROMISED_LIMIT);
    assert_eq!(world.stored_parts(), 0);
}
