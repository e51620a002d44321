//! Scenarios with floods of brief tasks. They check how many nodes and packets a flood uses, and what it costs to
//! mistake long tasks for brief ones.

use std::time::Duration;

use treadle_core::owner::Status;

use super::shuffle::submit;
use super::{LockstepCluster, STEP, TIME_LIMIT};

const NODES: usize = 256;

impl LockstepCluster {
    /// Runs tasks of one function from a driver on the first host, and returns how long they took.
    fn flood(&mut self, tasks: usize, task_takes: Duration) -> Duration {
        self.hosts.iter_mut().for_each(|host| host.task_takes = task_takes);
        self.hosts[0].driver(self.now);
        self.run_for(10 * STEP);
        let started = self.now;
        for task in submit(self.hosts[0].driver(self.now), 1, (0..tasks).map(|_| Vec::new())) {
            while self.hosts[0].driver(self.now).status(task) == Status::Pending {
                assert!(self.now - started < TIME_LIMIT, "the flood has not ended");
                self.step();
            }
            assert_eq!(self.hosts[0].driver(self.now).status(task), Status::Saved);
        }
        self.now - started
    }

    fn nodes_used(&self) -> usize {
        self.hosts.iter().filter(|host| host.node.report().counters.tasks_finished > 0).count()
    }
}

#[test]
fn a_flood_of_brief_tasks_goes_to_few_nodes_in_large_packets() {
    const TASKS: usize = 100_000;
    let mut cluster = LockstepCluster::start(NODES);
    let frames = |cluster: &LockstepCluster| cluster.hosts.iter().map(|host| host.frames).sum::<usize>();
    let before = frames(&cluster);
    cluster.flood(TASKS, Duration::ZERO);
    assert_eq!(cluster.nodes_used(), 32);
    assert!(frames(&cluster) - before < TASKS / 20, "{}", frames(&cluster) - before);
}

#[test]
fn tasks_that_were_taken_for_brief_soon_reach_every_node() {
    let long = Duration::from_secs(2);
    let never_brief = LockstepCluster::start(NODES).flood(4 * NODES, long);
    let mut cluster = LockstepCluster::start(NODES);
    cluster.flood(1, Duration::ZERO);
    let once_brief = cluster.flood(4 * NODES, long);
    assert!(once_brief < never_brief + long, "{once_brief:?}, against {never_brief:?}");
    assert_eq!(cluster.nodes_used(), NODES);
}
