//! Runs the main job, an all-to-all shuffle, on a lockstep cluster, and counts its messages and each node's peers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use treadle_core::owner::{Answer, Assignment, Ending, Output, Owner, Permit, Status, Step, Submission, Target};
use treadle_core::protocol::ids::{FunctionId, ObjectId, RecordId};
use treadle_core::protocol::piece;
use treadle_core::protocol::resources::{CPU, Resources};
use treadle_core::protocol::segment::Segment;
use treadle_core::protocol::task::{Function, Kind, Returns, Strategy, Template};

use super::{LockstepCluster, STEP, TIME_LIMIT};

/// Pieces are small to save memory, but large enough that a reducer is placed by where its inputs are.
const PIECE_BYTES: usize = 128;
/// For nearly this long, the driver's node uses direct links to the nodes that joined through it, instead of relays.
pub const SETTLE_FOR: Duration = Duration::from_secs(31);

#[derive(Debug, Serialize)]
pub struct Shuffled {
    pub nodes: usize,
    pub size: u32,
    pub simulated_s: f64,
    pub owner_messages: u64,
    pub speculative_attempts: u64,
    pub peers: f64,
    /// The most peers of any node but the first, which keeps the links of all the nodes that joined through it.
    pub most_peers: usize,
    /// The most nodes to which the driver's node was sending heartbeats at any time.
    pub drivers_heartbeats: usize,
}

pub fn shuffle(nodes: usize, size: u32) -> Shuffled {
    let mut cluster = LockstepCluster::start(nodes);
    cluster.run_for(SETTLE_FOR);
    cluster.shuffle(size, |_| {})
}

/// Runs a task. A map makes each piece from its index, and a reducer adds up its inputs. Arguments are added as
/// padding.
pub fn perform(task: &Assignment) -> Ending {
    let numbers: Vec<u64> = match task.template.returns.pieces() {
        1 => vec![task.inputs.iter().map(number_in).sum()],
        pieces => (0..pieces.into()).collect(),
    };
    let (mut data, mut body) = (Vec::new(), vec![0; PIECE_BYTES + task.arguments.len()]);
    let write = |(index, number): (u32, u64)| {
        let start = data.len();
        body[..8].copy_from_slice(&number.to_le_bytes());
        piece::write(&mut data, 0, &body);
        piece::bind(&mut data[start..], piece::IdHash::of(task.task.object(index)));
        data.len() as u64
    };
    let ends: Vec<u64> = (0..).zip(numbers).map(write).collect();
    let segment = Segment::new(ends, data.into());
    Ending::Returned(Output { digest: segment.digest(), segment, nested: Vec::new(), rerun_note: None })
}

pub fn number_in(piece: &Bytes) -> u64 {
    let (_, body) = piece::Header::split(piece).expect("nothing corrupts a piece here");
    u64::from_le_bytes(*body.first_chunk().expect("every piece is as long"))
}

/// Submits one task for each list of inputs.
#[cfg(test)]
pub fn submit(driver: &mut Owner, returns: u32, inputs: impl Iterator<Item = Vec<ObjectId>>) -> Vec<RecordId> {
    submit_as(driver, template(returns), &Bytes::new(), inputs)
}

pub fn template(returns: u32) -> Template {
    Template {
        kind: Kind::Function,
        function: FunctionId(u128::from(returns).to_le_bytes()),
        name: String::new(),
        returns: Returns::Fixed(returns),
        resources: Resources::from_amounts([(CPU, 1.0)]),
        strategy: Strategy::Default,
        label_selector: Default::default(),
        retries: 3,
        is_idempotent: false,
        max_calls: 0,
        timeout: None,
        second_copy: true,
        may_be_passed: false,
        concurrency: 1,
        replaces: None,
        serves_rerun: None,
        refused_nodes: Default::default(),
        suspect_parent: None,
        left_bundle: None,
        tenure: None,
        streams_inputs_from: None,
        concurrency_group: 0,
        details: Default::default(),
        folder: Default::default(),
        preload: Default::default(),
        environment: Default::default(),
    }
}

pub fn submit_as(
    driver: &mut Owner,
    template: Template,
    arguments: &Bytes,
    inputs: impl Iterator<Item = Vec<ObjectId>>,
) -> Vec<RecordId> {
    let target = Target::Function(Arc::new(Function { id: template.function, code: Default::default() }));
    let template = Arc::new(template);
    let mut permit = Permit::new(driver.id());
    let submit_one = |inputs| {
        let (template, target, arguments) = (template.clone(), target.clone(), arguments.clone());
        let submission = Submission {
            template,
            target,
            arguments,
            inputs,
            put_bytes: 0,
            nested: Vec::new(),
            parent: None,
            call: None,
        };
        driver.renew(&mut permit).expect("the backlog has room");
        let task = permit.admit(&submission).expect("it was just renewed");
        driver.submit(task, submission);
        task
    };
    inputs.map(submit_one).collect()
}

impl LockstepCluster {
    /// Runs the shuffle from a driver on the first host, and calls `before_step` before each step.
    fn shuffle(&mut self, size: u32, before_step: impl Fn(&mut Self)) -> Shuffled {
        self.shuffle_as(false, size, before_step)
    }

    fn shuffle_as(&mut self, is_idempotent: bool, size: u32, before_step: impl Fn(&mut Self)) -> Shuffled {
        self.hosts[0].driver(self.now);
        self.run_for(10 * STEP);
        let (started, driver) = (self.now, self.hosts[0].driver(self.now));
        let returning = |returns| Template { is_idempotent, ..template(returns) };
        let maps = submit_as(driver, returning(size), &Bytes::new(), (0..size).map(|_| Vec::new()));
        let columns = (0..size).map(|index| maps.iter().map(|map| map.object(index)).collect());
        let reducers = submit_as(driver, returning(1), &Bytes::new(), columns);
        let mut drivers_heartbeats = 0;
        for (index, reducer) in (0..).zip(reducers) {
            while self.hosts[0].driver(self.now).status(reducer) == Status::Pending {
                assert!(self.now - started < TIME_LIMIT, "the job has not ended");
                before_step(self);
                self.step();
                drivers_heartbeats = drivers_heartbeats.max(self.hosts[0].watched.len());
            }
            match self.hosts[0].driver(self.now).get(&[reducer.object(0).span()], None) {
                Step::Done(Answer::Pieces(sums, ..)) => assert_eq!(number_in(&sums[0]), index * u64::from(size)),
                other => panic!("a reducer failed: {other:?}"),
            }
        }
        let census = self.hosts[0].driver(self.now).census();
        Shuffled {
            nodes: self.hosts.len(),
            size,
            simulated_s: (self.now - started).as_secs_f64(),
            owner_messages: census.messages_sent,
            speculative_attempts: census.speculative_attempts,
            peers: self.mean(|host| host.linked.len()),
            most_peers: self.hosts[1..].iter().map(|host| host.linked.len()).max().unwrap_or(0),
            drivers_heartbeats,
        }
    }
}

#[cfg(test)]
mod tests {
    use treadle_core::protocol::time::Time;
    use treadle_core::protocol::timing::{GIVE_UP_AFTER, HEARTBEAT_INTERVAL, SUSPECT_AFTER};

    use super::*;

    const NODES: usize = 256;
    const SIZE: u32 = 1280;
    /// A node's expected peers: its row and column, about six gossip neighbours, and the driver's node. The links of
    /// the driver's node add one more to the mean.
    const GRID_PEERS: f64 = 2.0 * 15.0 + 6.0 + 2.0;

    /// Whether host 100 has asked all of its column for their pieces.
    fn has_begun_to_read(cluster: &LockstepCluster) -> bool {
        cluster.members[96..112].iter().filter(|mate| cluster.hosts[100].linked.contains(&mate.id)).count() == 15
    }

    #[test]
    fn a_node_talks_only_to_its_row_and_column() {
        let shuffled = shuffle(NODES, SIZE);
        assert!(shuffled.peers <= GRID_PEERS + 1.0, "{shuffled:?}");
        assert!(shuffled.drivers_heartbeats < NODES / 4, "{shuffled:?}");
    }

    #[test]
    fn the_drivers_node_gets_no_tasks_and_no_stripes_of_a_job_that_uses_the_whole_grid() {
        let mut cluster = LockstepCluster::start(100);
        cluster.shuffle(1000, |_| {});
        let report = cluster.hosts[0].node.report();
        assert_eq!((report.workers, report.stored_parts), (0, 0));
    }

    #[test]
    fn the_packets_of_a_driver_that_feeds_the_whole_grid_share_writes() {
        let mut cluster = LockstepCluster::start(NODES);
        cluster.run_for(SETTLE_FOR);
        (0..)
            .zip(&mut cluster.hosts)
            .for_each(|(nth, host)| host.task_takes = Duration::from_millis(20 + nth * 7 % 40));
        cluster.first_hosts_writes = 0;
        let shuffled = cluster.shuffle(SIZE, |_| {});
        assert!(
            cluster.first_hosts_writes < 3 * SIZE as usize / 2,
            "{} writes: {shuffled:?}",
            cluster.first_hosts_writes
        );
    }

    #[test]
    fn the_drivers_node_takes_its_share_of_long_tasks() {
        let mut cluster = LockstepCluster::start(100);
        cluster.hosts.iter_mut().for_each(|host| host.task_takes = TIME_LIMIT);
        let now = cluster.now;
        submit(cluster.hosts[0].driver(now), 1, (0..100).map(|_| Vec::new()));
        cluster.run_for(SUSPECT_AFTER);
        assert!(cluster.hosts.iter().all(|host| host.node.report().tasks_running == 1));
    }

    #[test]
    fn nodes_that_are_heard_only_now_and_then_cost_few_links_and_no_error() {
        for is_idempotent in [true, false] {
            let shuffled = LockstepCluster::start(NODES).shuffle_as(is_idempotent, SIZE, |cluster| {
                for host in
                    cluster.hosts[100..108].iter_mut().filter(|host| host.unreachable_until + 20 * STEP < cluster.now)
                {
                    host.unreachable_until = cluster.now + Duration::from_secs(6);
                }
            });
            assert!(
                (shuffled.speculative_attempts > 0) == is_idempotent && shuffled.peers <= GRID_PEERS * 1.25,
                "{shuffled:?}"
            );
        }
    }

    #[test]
    fn a_driver_that_suspects_everyone_now_and_then_keeps_its_readers_in_their_columns() {
        for is_idempotent in [true, false] {
            let shuffled = LockstepCluster::start(NODES).shuffle_as(is_idempotent, SIZE, |cluster| {
                if cluster.hosts[0].unreachable_until + 50 * STEP < cluster.now {
                    cluster.hosts[0].unreachable_until = cluster.now + Duration::from_secs(6);
                }
            });
            assert!(
                (shuffled.speculative_attempts > 0) == is_idempotent && shuffled.peers <= GRID_PEERS * 1.25,
                "{shuffled:?}"
            );
        }
    }

    /// The driver's node starts with a link to every node, because all joined through it. Those links may be why it is
    /// slow.
    #[test]
    fn a_driver_that_is_slow_now_and_then_still_goes_over_to_the_relays() {
        let mut cluster = LockstepCluster::start(100);
        cluster.shuffle(400, |_| {});
        for _ in 0..2 {
            cluster.run_for(HEARTBEAT_INTERVAL);
            cluster.hosts[0].unreachable_until = cluster.now + Duration::from_secs(5);
            cluster.run_for(Duration::from_secs(22));
        }
        assert!(cluster.hosts[0].watched.len() < 50, "{}", cluster.hosts[0].watched.len());
    }

    /// Writers wait for the machine once, and readers once. A writer must not wait again for another node of that
    /// machine.
    #[test]
    fn a_machine_that_is_isolated_is_waited_for_twice_at_the_most() {
        for is_idempotent in [true, false] {
            let mut cluster = LockstepCluster::start_on_machines_of(4, NODES);
            let partitioned_at = cluster.now + 18 * STEP;
            let shuffled = cluster.shuffle_as(is_idempotent, SIZE, |cluster| {
                if cluster.now == partitioned_at {
                    cluster.hosts[100..104]
                        .iter_mut()
                        .for_each(|host| host.unreachable_until = partitioned_at + TIME_LIMIT);
                }
            });
            let limit = 3 * SUSPECT_AFTER + if is_idempotent { Duration::ZERO } else { GIVE_UP_AFTER - SUSPECT_AFTER };
            assert!(
                (shuffled.speculative_attempts > 0) == is_idempotent && shuffled.simulated_s < limit.as_secs_f64(),
                "{shuffled:?}"
            );
        }
    }

    #[test]
    fn the_readers_of_a_column_that_is_one_isolated_machine_do_not_wait_until_it_is_given_up_on() {
        let mut cluster = LockstepCluster::start_on_machines_of(8, 96);
        let partitioned_at = cluster.now + 18 * STEP;
        let shuffled = cluster.shuffle_as(true, 480, |cluster| {
            if cluster.now == partitioned_at {
                cluster.hosts[40..48].iter_mut().for_each(|host| host.unreachable_until = partitioned_at + TIME_LIMIT);
            }
        });
        assert!(
            shuffled.speculative_attempts > 0 && shuffled.simulated_s < GIVE_UP_AFTER.as_secs_f64(),
            "{shuffled:?}"
        );
    }

    #[test]
    fn a_reader_that_is_isolated_does_not_turn_to_every_first_copy() {
        for is_idempotent in [true, false] {
            let shuffled = LockstepCluster::start(NODES).shuffle_as(is_idempotent, SIZE, |cluster| {
                if has_begun_to_read(cluster) && cluster.hosts[100].unreachable_until == Time(0) {
                    cluster.hosts[100].unreachable_until = cluster.now + GIVE_UP_AFTER;
                    cluster.run_for(GIVE_UP_AFTER - HEARTBEAT_INTERVAL);
                    assert!(cluster.hosts[100].linked.len() < NODES / 4, "{}", cluster.hosts[100].linked.len());
                }
            });
            assert!((shuffled.speculative_attempts > 0) == is_idempotent, "{shuffled:?}");
        }
    }

    /// The four nodes are in one row and one column, so some stripes have both replicas on them, and some readers run
    /// there.
    #[test]
    fn nodes_that_only_the_driver_and_a_few_others_can_reach_cost_no_error() {
        let shuffled = LockstepCluster::start(NODES).shuffle(SIZE, |cluster| {
            if has_begun_to_read(cluster) {
                cluster.partly_isolated = vec![100, 101, 116, 132];
            }
        });
        assert!(shuffled.simulated_s < GIVE_UP_AFTER.as_secs_f64(), "{shuffled:?}");
    }

    #[test]
    fn a_node_that_is_isolated_asks_a_few_others_before_it_settles_for_one_copy() {
        let mut cluster = LockstepCluster::start(NODES);
        let (now, host) = (cluster.now, &mut cluster.hosts[7]);
        host.unreachable_until = now + TIME_LIMIT;
        let put = host.driver(now).put(vec![0; 1 << 19].into(), Vec::new(), true).record;
        cluster.run_for(GIVE_UP_AFTER);
        assert_eq!(cluster.hosts[7].driver(now).status(put), Status::Pending);
        cluster.run_for(Duration::from_secs(22) - GIVE_UP_AFTER);
        assert_eq!(cluster.hosts[7].driver(now).status(put), Status::Saved);
        assert!(cluster.hosts[7].linked.len() < 40, "{}", cluster.hosts[7].linked.len());
    }
}
