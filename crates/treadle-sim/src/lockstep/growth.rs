//! Measures what nodes cost as they join a large cluster, and as they sit idle in it.

use std::time::Duration;

use serde::Serialize;
use treadle_core::protocol::time::Time;

use super::{Host, LockstepCluster};

const SETTLE_FOR: Duration = Duration::from_secs(5);
const IDLE_FOR: Duration = Duration::from_secs(12);

/// The cost of a cluster of one size. Bytes are those of encoded frames, without the headers of TLS, TCP or IP.
#[derive(Debug, Serialize)]
pub struct Growth {
    pub nodes: usize,
    pub joined_s: f64,
    pub first_node_join_bytes: usize,
    pub idle_frames_a_second: f64,
    pub idle_frame_bytes_a_second: f64,
    pub idle_heartbeats_a_second: f64,
    pub most_idle_heartbeats_a_second: f64,
    pub connections: f64,
    pub most_connections: usize,
}

pub fn grow(nodes: usize) -> Growth {
    let mut cluster = LockstepCluster::start(nodes);
    let joined = cluster.now - Time(0);
    cluster.run_for(SETTLE_FOR);
    let first_node_join_bytes = cluster.hosts[0].bytes;

    cluster.count_all_bytes = true;
    cluster.hosts.iter_mut().for_each(|host| (host.frames, host.bytes, host.heartbeats) = (0, 0, 0));
    cluster.run_for(IDLE_FOR);
    let most = |of: fn(&Host) -> usize| cluster.hosts.iter().map(of).max().unwrap_or(0);
    Growth {
        nodes,
        joined_s: joined.as_secs_f64(),
        first_node_join_bytes,
        idle_frames_a_second: cluster.mean(|host| host.frames) / IDLE_FOR.as_secs_f64(),
        idle_frame_bytes_a_second: cluster.mean(|host| host.bytes) / IDLE_FOR.as_secs_f64(),
        idle_heartbeats_a_second: cluster.mean(|host| host.heartbeats) / IDLE_FOR.as_secs_f64(),
        most_idle_heartbeats_a_second: most(|host| host.heartbeats) as f64 / IDLE_FOR.as_secs_f64(),
        connections: cluster.mean(|host| host.linked.len()),
        most_connections: most(|host| host.linked.len()),
    }
}

#[cfg(test)]
mod tests {
    use treadle_core::protocol::timing::HEARTBEAT_INTERVAL;

    use super::*;

    #[test]
    fn an_idle_nodes_traffic_does_not_grow_with_the_cluster() {
        let (few, many) = (grow(30), grow(300));
        assert!(many.idle_frame_bytes_a_second < 1.25 * few.idle_frame_bytes_a_second, "{few:?} {many:?}");
        assert!(many.idle_heartbeats_a_second < 1.25 * few.idle_heartbeats_a_second, "{few:?} {many:?}");
        assert!(many.most_idle_heartbeats_a_second < 3.0 * few.most_idle_heartbeats_a_second, "{few:?} {many:?}");
    }

    #[test]
    fn the_node_that_all_join_through_pays_the_same_for_each() {
        let [few, many] = [250, 1000].map(|nodes| LockstepCluster::start(nodes).hosts[0].bytes / nodes);
        assert!(many < 3 * few / 2, "{few} bytes a node, and then {many}");
    }

    #[test]
    fn the_first_nodes_of_a_crowd_are_not_everybodys_neighbours() {
        let mut cluster = LockstepCluster::start(600);
        cluster.run_for(IDLE_FOR);
        let most = cluster.hosts.iter().map(|host| host.watched.len()).max();
        assert!(most < Some(20), "{most:?}");
    }

    /// Each join shifts the positions in the grid, so a node that was a relay a moment ago may no longer be in the same
    /// row.
    #[test]
    fn a_cluster_that_grows_slowly_needs_links_only_between_neighbours() {
        let mut cluster = LockstepCluster::start(100);
        for _ in 0..200 {
            cluster.start_node();
            cluster.run_for(HEARTBEAT_INTERVAL / 5);
        }
        assert!(cluster.mean(|host| host.linked.len()) < 10.0, "{}", cluster.mean(|host| host.linked.len()));
    }
}
