//! Which part of the node each message is for.

use super::Node;
use super::copying::replica_table::StripeId;
use super::reading::gather::Purpose;
use super::storing::compaction::LivePieces;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::message::{FetchStatus, Message, NodeToNode, NodeToOwner, OwnerToNode};

impl Node {
    pub(super) fn on_message(&mut self, from: Endpoint, message: Message) {
        match (from, message) {
            (Endpoint::Owner(owner), Message::OwnerToNode(message)) => self.on_owner_message(owner, message),
            (Endpoint::Node(node), Message::NodeToNode(message)) => self.on_node_message(node, message),
            (_, message) => debug_assert!(false, "{from:?} sent a node {message:?}"),
        }
    }

    fn on_owner_message(&mut self, owner: OwnerId, message: OwnerToNode) {
        use OwnerToNode::*;
        match message {
            DefineJob(job) => self.on_job(owner, job),
            DefineFunction(id, code) => self.client(owner).define(id, code.0),
            ForgetFunction(id) => self.client(owner).undefine(id),
            DefineInputList { id, sources } => self.client(owner).set_input_list(id, &sources.0),
            ForgetInputList(id) => self.client(owner).forget_input_list(id),
            RunTasks { batch, specs } => self.on_run_tasks(owner, batch, specs),
            RecallAttempt(attempt_id) => self.on_recall_attempt(attempt_id),
            RecallQueuedTasks { demand, most } => self.on_recall_queued_tasks(owner, demand, most),
            Cancel { attempt_id, force, children } => self.on_cancel(attempt_id, force, children),
            StopActor { actor, epoch, force } => self.stop_actor(actor, epoch, force),
            CrashActor { actor, epoch } => self.crash_actor(actor, epoch),
            GrantLease { asked } => self.on_lease(owner, asked),

            DeleteReplicas(attempt_id) => self.store.remove(attempt_id),
            CompactReplicas { attempt_id, live, must_delete } => {
                self.compact(attempt_id, LivePieces { indices: live, must_delete })
            }
            DeleteOrphans { stamp, attempt_ids } => self.store.remove_older(stamp, &attempt_ids),
            AddReplica { attempt_id, indices } => self.on_add_replica(attempt_id, indices),
            FindReplicas(attempt_ids) => self.report_sought_replicas(owner, &attempt_ids),
            FlushReports(id) => self.tell_owner(owner, NodeToOwner::ReportsFlushed(id)),
            Outcomes(outcomes) => self.on_outcomes(owner, outcomes.0),
            Fetched { id, pieces } => self.on_fetched(id, pieces, FetchStatus::Whole),
            ListBarrierParticipants { id, job, first } => self.on_list_barrier_participants(owner, id, job, first),
            AskReport(operation) => self.tell_owner(owner, NodeToOwner::Report(operation, self.report().into())),
            Explain(operation, attempt_id) => {
                self.tell_owner(owner, NodeToOwner::Explained(operation, self.explain(attempt_id).into()))
            }
            AskHistory { operation, job, before } => {
                self.tell_owner(owner, NodeToOwner::History(operation, self.history(job, before)))
            }

            WatchRecords(records) => self.on_watch(owner, records.unfold()),
            Read { id, sources, input_indices, verify } => {
                self.gather(Purpose::Read(owner, id), &sources.into(), &input_indices, verify)
            }
            Put { attempt_id, segment, second_copy } => self.on_put(attempt_id, segment, second_copy),
            Demand(demand) => self.on_demand(demand),
            SetStripeRow(row) => self.on_set_stripe_row(owner, row),
            SubscribeToMembership => self.on_subscribe_to_membership(owner),
            TaskCounts(task_counts) => self.on_task_counts(owner, task_counts),
            AttemptEnded(report) => self.on_worker_report(owner, report),
            StandbyRecords { attempt_id, records } => self.on_standby_records(attempt_id, records),
            WorkerBlocked(blocked) => self.on_blocked(owner, blocked),
            Reread { id, attempt_id } => self.on_reread(owner, id, attempt_id),
            ExitActor => self.on_exit_actor(owner),
        }
    }

    fn on_node_message(&mut self, node: NodeId, message: NodeToNode) {
        use NodeToNode::*;
        match message {
            Join(member_state) => self.on_join(member_state),
            Welcome(updates) => self.on_welcome(node, updates),
            Introduction(updates) => self.on_introduction(node, updates),
            AddNeighbour => self.gossip.on_add_neighbour(node),
            RemoveNeighbour => self.gossip.on_remove_neighbour(node),
            Gossip(updates) => self.on_gossip(node, updates),
            AskSpeed => self.speed.on_asked(self.now, node),
            Speed(speed) => self.speed.on_control_answered(self.now, node, speed),

            Push { id, attempt_id, job, indices, segment, origin } => {
                self.note_job_of(attempt_id, job);
                self.on_push(node, id, StripeId { attempt_id, indices }, segment, origin);
            }
            Pushed { id, push_result } => self.on_pushed(id, push_result),
            ReplicaAdded { attempt_id, indices, replaces } => {
                self.on_replica_added(node, StripeId { attempt_id, indices }, replaces);
            }
            ReplicaLost { attempt_id, indices } => self.on_replica_lost(node, StripeId { attempt_id, indices }),
            AwaitRepairs(member_state) => self.on_await_repairs(member_state),
            RepairsDone => self.catch_up.answered(node),
            Leaving(member_state) => self.on_sibling_leaving(node, member_state),
            LeavingNoted(member_state) => self.on_leaving_noted(node, member_state),
            Fetch { id, pieces, options } => self.serve(node, id, &pieces, options),
            ProxyFetch { id, pieces, options, expected_bytes } => {
                self.on_proxy_fetch(node, id, pieces, options, expected_bytes)
            }
            Fetched { id, pieces, status } => self.on_fetched(id, pieces, status),
            Redirect { id, to } => self.on_redirect(id, to),
        }
    }
}
