//! Collects what a scaler must know of this node: the work that waits here, and what the node's loss would cost.

use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::executor::Executor;
use crate::node::store::Store;
use crate::protocol::backlog::{Load, Waiting};
use crate::protocol::ids::OwnerId;
use crate::protocol::member::Health;
use crate::protocol::task::{Kind, Strategy};

#[derive(Debug, Default)]
pub(crate) struct LoadMeter {
    backlogs: Map<OwnerId, Vec<Waiting>>,
}

impl LoadMeter {
    pub fn set_backlog(&mut self, peers: &Peers, owner: OwnerId, backlog: Vec<Waiting>) {
        self.backlogs.insert(owner, backlog);
        self.backlogs.retain(|&owner, backlog| !backlog.is_empty() && peers.processes().is_attached(owner));
    }

    pub fn load(&self, ctx: &Context, peers: &Peers, store: &Store, executor: &Executor) -> Load {
        let mut queued = Map::default();
        for template in executor.queued_templates() {
            let stays_here = matches!(template.strategy, Strategy::OnNode { node, .. } if node == ctx.me());
            if template.kind != Kind::Method && !stays_here {
                *queued.entry((&template.resources, &template.label_selector)).or_default() += 1;
            }
        }
        let mut waiting = Vec::new();
        for ((resources, selector), count) in
            queued.into_iter().filter(|((resources, _), _)| resources.bundle.is_none())
        {
            waiting.push(Waiting {
                resources: resources.clone(),
                label_selector: selector.clone(),
                count,
                spread: None,
                domain: None,
            });
        }
        let processes = peers.processes();
        for (&owner, backlog) in &self.backlogs {
            // A process that is paused would place nothing on a new node, but will still need the nodes that its work names.
            let is_awake = peers.health(ctx, owner) < Health::GivenUp;
            if processes.is_attached(owner) {
                waiting
                    .extend(backlog.iter().filter(|it| is_awake || it.label_selector.named_nodes().is_some()).cloned());
            }
        }
        let has_driver = processes.last_attached_here().any(|it| it.is_driver() && processes.is_attached(it));
        Load {
            waiting,
            tasks: executor.task_templates().count() + ctx.owners_of_undelivered_results().count(),
            replica_bytes: store.parts().memory_bytes() + store.parts().spilled_bytes(),
            parts_of_gpus: executor.free_parts_of_gpus(),
            has_residents: has_driver
                || executor.has_actors()
                || executor.bundles().next().is_some()
                || executor.has_worker_with_dependents()
                || executor.has_worker_with_left_work(),
        }
    }
}
