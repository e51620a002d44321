//! Scenarios in which every machine borrows a value from an owner on every other, as when a shuffle's maps `put` their
//! pieces.

use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Hints, Status, Step};
use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::ids::Span;
use treadle_core::protocol::link_quality::StallNotice;
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::timing::{GIVE_UP_AFTER, HARMLESS_PAUSE, SUSPECT_AFTER};

use super::shuffle::submit;
use super::{LockstepCluster, STEP, TIME_LIMIT};

const SIDE: usize = 10;
const NODES: usize = SIDE * SIDE;
/// A node's expected peers: its row and column, and about six gossip neighbours. The first node also keeps the links of
/// the nodes that joined through it, which adds two to the mean.
const GRID_PEERS: f64 = (2 * (SIDE - 1) + 6 + 2) as f64;
/// A value of this size is fetched over a direct link, and not through a relay.
const LARGE_BYTES: usize = 2 << 20;

impl LockstepCluster {
    /// Starts a cluster in which each host's driver has put the host's index.
    fn with_a_value_on_each() -> (Self, Vec<Span>) {
        let mut cluster = Self::start(NODES);
        let put =
            |nth: usize| cluster.hosts[nth].driver(cluster.now).put(vec![nth as u8].into(), Vec::new(), true).span();
        let values = (0..NODES).map(put).collect();
        cluster.run_for(10 * STEP);
        (cluster, values)
    }

    /// Has the host's driver put a value of this size, with no second replica. Every byte is the host's index.
    fn store(&mut self, host: usize, bytes: usize) -> Span {
        let value = self.hosts[host].driver(self.now).put(vec![host as u8; bytes].into(), Vec::new(), false).span();
        self.run_for(10 * STEP);
        value
    }

    /// Has each reader get the values of the owners that `reads` selects. Returns the time taken and the number of
    /// failed gets.
    fn borrow(&mut self, values: &[Span], reads: impl Fn(usize, usize) -> bool) -> (Duration, usize) {
        let (started, mut open, mut failed) = (self.now, Vec::new(), 0);
        for reader in 0..NODES {
            let owners: Vec<usize> = (0..NODES).filter(|&owner| owner != reader && reads(reader, owner)).collect();
            let spans: Vec<Span> = owners.iter().map(|&owner| values[owner]).collect();
            let driver = self.hosts[reader].driver(self.now);
            driver.acquire(&spans, Hints::default());
            if let Step::Pending(operation) = driver.get(&spans, None) {
                open.push((reader, operation, owners));
            }
        }
        while !open.is_empty() {
            assert!(self.now - started < TIME_LIMIT, "a reader has had no answer");
            self.step();
            open.retain(|(reader, operation, owners)| {
                match self.hosts[*reader].driver(self.now).take_answer(*operation) {
                    None => return true,
                    Some(Answer::Pieces(got, ..)) => {
                        assert!(got.iter().map(|it| usize::from(it[0])).eq(owners.clone()))
                    }
                    Some(_) => failed += 1,
                }
                false
            });
        }
        (self.now - started, failed)
    }

    fn peers_given_up(&self) -> u64 {
        self.hosts.iter().map(|host| host.node.report().counters.peers_given_up).sum()
    }

    fn assert_links_are_the_grids(&self) {
        assert!(self.mean(|host| host.linked.len()) <= GRID_PEERS, "{}", self.mean(|host| host.linked.len()));
    }
}

#[test]
fn borrowing_from_everyone_needs_only_the_grids_links_and_heartbeats() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    let (took, failed) = cluster.borrow(&values, |_, _| true);
    assert!(took < 20 * STEP && failed == 0, "{took:?} {failed}");
    cluster.run_for(2 * GIVE_UP_AFTER);
    cluster.assert_links_are_the_grids();
    assert!(cluster.mean(|host| host.watched.len()) <= GRID_PEERS);
    assert!(cluster.hosts.iter().all(|host| host.node.report().counters.peers_suspected == 0));
}

#[test]
fn reading_a_small_stored_value_from_everyone_needs_only_the_grids_links() {
    let mut cluster = LockstepCluster::start(NODES);
    let values: Vec<Span> = (0..NODES).map(|nth| cluster.store(nth, 100_000)).collect();
    let (_, failed) = cluster.borrow(&values, |reader, _| reader == 45);
    assert!(failed == 0 && cluster.hosts[45].node.report().counters.bytes_fetched > 9_000_000);
    assert!(cluster.hosts[45].linked.len() < NODES / 3, "{}", cluster.hosts[45].linked.len());
}

#[test]
fn a_large_value_does_not_pass_through_a_relay() {
    let mut cluster = LockstepCluster::start(NODES);
    let values: Vec<Span> = (0..NODES).map(|nth| cluster.store(nth, if nth == 55 { LARGE_BYTES } else { 1 })).collect();
    let holder = cluster.members[55].id;
    assert!(!cluster.hosts[22].linked.contains(&holder));
    assert_eq!(cluster.borrow(&values, |reader, owner| (reader, owner) == (22, 55)).1, 0);
    assert!(cluster.hosts[22].linked.contains(&holder));
}

#[test]
fn a_silent_relay_is_replaced_by_the_other() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    cluster.partition = Some(|one, _| one == 45);
    let (took, failed) = cluster.borrow(&values, |reader, owner| reader != 45 && owner != 45);
    assert!(took < 2 * SUSPECT_AFTER && failed == 0, "{took:?} {failed}");
    cluster.assert_links_are_the_grids();
}

#[test]
fn an_owner_that_neither_relay_can_reach_is_dialled_and_never_given_up_on() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    // In the grid's terms, the reader is at (2, 2) and the owner at (5, 5).
    cluster.partition = Some(|one, other| one == 55 && [25, 52].contains(&other));
    for _ in 0..20 {
        let (took, failed) = cluster.borrow(&values, |reader, owner| (reader, owner) == (22, 55));
        assert!(took < GIVE_UP_AFTER / 2 && failed == 0, "{took:?} {failed}");
        cluster.run_for(Duration::from_secs(5));
    }
    assert_eq!(cluster.hosts[22].node.report().counters.peers_given_up, 0);
}

#[test]
fn when_half_are_partitioned_from_the_rest_each_side_reads_its_own_and_is_told_of_the_other() {
    const IS_BLACK: fn(usize) -> bool = |host| (host / SIDE + host % SIDE).is_multiple_of(2);
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    cluster.borrow(&values, |_, _| true);
    cluster.partition = Some(|one, other| IS_BLACK(one) != IS_BLACK(other));
    let (own_side, failed) = cluster.borrow(&values, |reader, owner| IS_BLACK(reader) == IS_BLACK(owner));
    assert!(own_side < GIVE_UP_AFTER && failed == 0, "{own_side:?} {failed}");
    let (other_side, failed) = cluster.borrow(&values, |_, _| true);
    assert!(own_side + other_side < GIVE_UP_AFTER + 2 * SUSPECT_AFTER && failed == NODES, "{other_side:?} {failed}");

    cluster.partition = None;
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.borrow(&values, |_, _| true).1, 0);
}

#[test]
fn a_node_that_is_away_for_ten_seconds_is_not_given_up_on() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    cluster.borrow(&values, |_, _| true);
    cluster.run_for(Duration::from_millis(2900));
    cluster.hosts[45].unreachable_until = cluster.now + Duration::from_secs(10);
    assert_eq!(cluster.borrow(&values, |_, _| true).1, 0);
    assert_eq!(cluster.peers_given_up(), 0);
}

#[test]
fn a_node_that_falls_behind_for_a_few_seconds_is_not_then_dialled_by_everyone() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    cluster.borrow(&values, |_, _| true);
    cluster.hosts[45].unreachable_until = cluster.now + Duration::from_secs(5);
    cluster.run_for(GIVE_UP_AFTER);
    assert!(cluster.hosts[45].linked.len() < NODES / 2, "{}", cluster.hosts[45].linked.len());
}

/// Each outage of the reader ends before its relays notice, so no relay tells the reader that its route works again.
#[test]
fn short_outages_do_not_add_up_to_a_reason_to_dial_everyone() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    cluster.borrow(&values, |reader, _| reader == 45);
    for _ in 0..6 {
        cluster.hosts[45].unreachable_until = cluster.now + Duration::from_secs(2);
        cluster.run_for(Duration::from_secs(5));
    }
    assert!(cluster.hosts[45].linked.len() < NODES / 2, "{}", cluster.hosts[45].linked.len());
}

#[test]
fn readers_that_wait_for_one_slow_owner_leave_the_others_alone() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    let frames = |cluster: &LockstepCluster| cluster.mean(|host| host.frames);
    cluster.hosts[45].unreachable_until = cluster.now + Duration::from_secs(12);
    for reader in (0..NODES).filter(|&reader| reader != 45) {
        let worker = cluster.hosts[reader].worker(cluster.now);
        worker.acquire(&values, Hints::default());
        assert!(matches!(worker.get(&values, None), Step::Pending(_)));
    }
    cluster.run_for(Duration::from_secs(1));
    let before = frames(&cluster);
    cluster.run_for(Duration::from_secs(11));
    // Probing an owner once, or registering a borrow with it, takes a request and a reply over two hops each.
    let rounds = (frames(&cluster) - before) / (4 * NODES) as f64;
    assert!(rounds < 2.5, "{rounds}");
}

#[test]
fn one_of_many_owners_is_missed_within_thirty_seconds_though_nobody_waits_for_it() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    cluster.partition = Some(|one, _| one == 55);
    cluster.hosts[22].worker(cluster.now).acquire(&values, Hints::default());
    cluster.run_for(Duration::from_secs(25));
    assert!(matches!(cluster.hosts[22].worker(cluster.now).status(values[55].record), Status::Failed(_)));
}

#[test]
fn one_of_many_owners_is_missed_within_thirty_seconds_while_a_read_waits_for_another() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    cluster.partition = Some(|one, _| one == 55);
    cluster.hosts[77].unreachable_until = cluster.now + Duration::from_secs(14);
    let worker = cluster.hosts[22].worker(cluster.now);
    worker.acquire(&values, Hints::default());
    assert!(matches!(worker.get(&values[77..78], None), Step::Pending(_)));
    cluster.run_for(Duration::from_secs(25));
    assert!(matches!(cluster.hosts[22].worker(cluster.now).status(values[55].record), Status::Failed(_)));
}

#[test]
fn a_waiter_has_many_owners_watched_from_the_start() {
    let (mut cluster, mut values) = LockstepCluster::with_a_value_on_each();
    cluster.partition = Some(|one, _| one == 55);
    cluster.hosts.iter_mut().for_each(|host| host.task_takes = TIME_LIMIT);
    values.push(submit(cluster.hosts[0].driver(cluster.now), 1, [Vec::new()].into_iter())[0].object(0).span());
    let worker = cluster.hosts[22].worker(cluster.now);
    worker.acquire(&values, Hints::default());
    let Step::Pending(operation) = worker.get(&values, None) else { panic!("one is pending") };
    cluster.run_for(GIVE_UP_AFTER + SUSPECT_AFTER);
    let answer = cluster.hosts[22].worker(cluster.now).take_answer(operation);
    assert!(matches!(answer, Some(Answer::Failed(object, _)) if object == values[55].first()), "{answer:?}");
}

/// A reader that fetches from the owner's node has a direct link to it, so no relay reports on that node's health.
#[test]
fn an_owner_whose_node_once_fell_behind_is_not_suspected_ever_after() {
    let (mut cluster, values) = LockstepCluster::with_a_value_on_each();
    let suspicions = |cluster: &LockstepCluster| cluster.hosts[22].node.report().counters.peers_suspected;
    cluster.borrow(&values, |_, _| true);
    cluster.hosts[45].unreachable_until = cluster.now + Duration::from_secs(3);
    cluster.run_for(3 * GIVE_UP_AFTER);

    let (stored, before) = ([cluster.store(45, LARGE_BYTES)], suspicions(&cluster));
    let reader = cluster.hosts[22].driver(cluster.now);
    reader.acquire(&stored, Hints::default());
    assert!(matches!(reader.get(&stored, None), Step::Pending(_)));
    cluster.run_for(GIVE_UP_AFTER);
    assert!(cluster.hosts[22].node.report().counters.bytes_fetched >= LARGE_BYTES as u64);
    assert_eq!(suspicions(&cluster), before);
}

/// Small puts share a record, which lives while any of them does.
#[test]
fn a_small_put_that_was_freed_is_reported_at_once_though_its_neighbour_lives() {
    let (mut cluster, [owner, reader]) = (LockstepCluster::start(2), [0, 1]);
    let driver = cluster.hosts[owner].driver(cluster.now);
    let [dropped, kept] = [1, 2].map(|byte| driver.put(vec![byte].into(), Vec::new(), true));
    driver.release(dropped.span());
    cluster.run_for(SUSPECT_AFTER);

    let driver = cluster.hosts[reader].driver(cluster.now);
    driver.acquire(&[dropped.span(), kept.span()], Hints::default());
    let Step::Pending(operation) = driver.get(&[dropped.span()], None) else { panic!() };
    let task = submit(driver, 1, std::iter::once(vec![dropped]))[0];
    cluster.run_for(2 * SUSPECT_AFTER);
    let driver = cluster.hosts[reader].driver(cluster.now);
    let (freed, answer) = (Failure::Lost { object: dropped, cause: Loss::Freed }, driver.take_answer(operation));
    assert!(matches!(&answer, Some(Answer::Failed(_, failure)) if **failure == freed), "{answer:?}");
    assert_eq!(driver.status(task), Status::Failed(freed.into()));

    let Step::Pending(operation) = driver.get(&[kept.span()], None) else { panic!() };
    cluster.run_for(SUSPECT_AFTER);
    let answer = cluster.hosts[reader].driver(cluster.now).take_answer(operation);
    assert!(matches!(&answer, Some(Answer::Pieces(got, ..)) if got[0][..] == [2]), "{answer:?}");
}

#[test]
fn news_spreads_within_a_partition_that_has_broken_every_gossip_link() {
    let (mut cluster, pairs) = (LockstepCluster::start(20), [(10, 11), (12, 13), (14, 15), (16, 17)]);
    for (first, second) in pairs {
        let value = cluster.hosts[second].driver(cluster.now).put(vec![0].into(), Vec::new(), true).span();
        cluster.hosts[first].driver(cluster.now).acquire(&[value], Hints::default());
    }
    cluster.run_for(SUSPECT_AFTER);
    cluster.partition = Some(|one, other| one >= 10 && one / 2 != other / 2);
    let dead = cluster.members[19].id;
    pairs.iter().for_each(|&(first, _)| cluster.hosts[first].inbox.push(Event::ProvedDead(dead)));
    cluster.run_for(HARMLESS_PAUSE);
    for (_, second) in pairs {
        assert!(
            cluster.hosts[second]
                .node
                .membership()
                .iter()
                .any(|it| it.member.id == dead && it.status == MemberStatus::Dead)
        );
    }
}

#[test]
fn a_second_copy_goes_to_a_degraded_machine_rather_than_stay_on_the_first_copys() {
    let mut cluster = LockstepCluster::start_on_machines_of(3, 4);
    let notice = StallNotice { is_sending_stalled: false, degraded_incarnation: Some(1) };
    cluster.hosts[0].inbox.push(Event::StallNotice(cluster.members[3].id, notice));
    cluster.hosts[0].driver(cluster.now).put(vec![0; LARGE_BYTES].into(), Vec::new(), true);
    cluster.run_for(SUSPECT_AFTER);
    assert_eq!(cluster.hosts[3].node.report().stored_parts, 1);
}
