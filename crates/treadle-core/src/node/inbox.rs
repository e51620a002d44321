//! Which part of the node each message is for.

use super::Node;
use super::copying::replica_table::StripeId;
use super::reading::gather::Purpose;
use super::storing::compaction::LivePieces;
use crate::ids::{NodeId, OwnerId, Party};
use crate::message::{FetchStatus, Message, NodeToNode, NodeToOwner, OwnerToNode};

impl Node {
    pub(super) fn on_message(&mut self, from: Party, message: Message) {
        match (from, message) {
            (Party::Owner(owner), Message::OwnerToNode(message)) => self.on_owner_message(owner, message),
            (Party::Node(node), Message::NodeToNode(message)) => self.on_node_message(node, message),
            (_, message) => debug_assert!(false, "{from:?} sent a node {message:?}"),
        }
    }

    fn on_owner_message(&mut self, owner: OwnerId, message: OwnerToNode) {
        use OwnerToNode::*;
        match message {
            Job(job) => self.on_job(owner, job),
            Define(id, code) => self.client(owner).define(id, code.0),
            Undefine(id) => self.client(owner).undefine(id),
            Table { id, sources } => self.client(owner).set_table(id, &sources.0),
            ForgetTable(id) => self.client(owner).forget_table(id),
            Run { batch, orders } => self.on_run(owner, batch, orders),
            Reclaim(version) => self.on_reclaim(version),
            Recall { demand, most } => self.on_recall(owner, demand, most),
            Cancel { version, force, children } => self.on_cancel(version, force, children),
            StopActor { actor, epoch, force } => self.stop_actor(actor, epoch, force),
            CrashActor { actor, epoch } => self.crash_actor(actor, epoch),
            Lease { asked } => self.on_lease(owner, asked),

            Drop(version) => self.store.remove(version),
            Keep { version, live, must_delete } => self.compact(version, LivePieces { indices: live, must_delete }),
            Unwanted { stamp, versions } => self.store.remove_older(stamp, &versions),
            Copy { version, indices } => self.on_copy(version, indices),
            FindReplicas(versions) => self.report_sought_replicas(owner, &versions),
            FlushReports(id) => self.tell_owner(owner, NodeToOwner::ReportsFlushed(id)),
            Outcomes(outcomes) => self.on_outcomes(owner, outcomes.0),
            Fetched { id, pieces } => self.on_fetched(id, pieces, FetchStatus::Whole),
            CallRoll { id, job, first } => self.on_call_roll(owner, id, job, first),
            AskReport(ticket) => self.tell_owner(owner, NodeToOwner::Report(ticket, self.report().into())),
            Explain(ticket, version) => {
                self.tell_owner(owner, NodeToOwner::Explained(ticket, self.explain(version).into()))
            }
            AskHistory { ticket, job, before } => {
                self.tell_owner(owner, NodeToOwner::History(ticket, self.history(job, before)))
            }

            Watch(records) => self.on_watch(owner, records.unfold()),
            Read { id, sources, picks, verify } => {
                self.gather(Purpose::Read(owner, id), &sources.into(), &picks, verify)
            }
            Put { version, segment, second_copy } => self.on_put(version, segment, second_copy),
            Demand(demand) => self.on_demand(demand),
            StripeOver(row) => self.on_stripe_over(owner, row),
            FollowRoster => self.on_follow_roster(owner),
            Score(score) => self.on_score(owner, score),
            Ended(ended) => self.on_worker_report(owner, ended),
            Bequest { version, records } => self.on_bequest(version, records),
            Blocked(blocked) => self.on_blocked(owner, blocked),
            Reread { id, version } => self.on_reread(owner, id, version),
            ExitActor => self.on_exit_actor(owner),
        }
    }

    fn on_node_message(&mut self, node: NodeId, message: NodeToNode) {
        use NodeToNode::*;
        match message {
            Join(listing) => self.on_join(listing),
            Welcome(rumours) => self.on_welcome(node, rumours),
            Introduction(rumours) => self.on_introduction(node, rumours),
            Befriend => self.gossip.befriended_by(node),
            Unfriend => self.gossip.unfriended_by(node),
            Rumours(rumours) => self.on_rumours(node, rumours),
            AskSpeed => self.speed.on_asked(self.now, node),
            Speed(speed) => self.speed.on_control_answered(self.now, node, speed),

            Push { id, version, job, indices, segment, origin } => {
                self.note_job_of(version, job);
                self.on_push(node, id, StripeId { version, indices }, segment, origin);
            }
            Pushed { id, reception } => self.on_pushed(id, reception),
            ReplicaAdded { version, indices, replaces } => {
                self.on_replica_added(node, StripeId { version, indices }, replaces);
            }
            ReplicaLost { version, indices } => self.on_replica_lost(node, StripeId { version, indices }),
            AwaitRepairs(listing) => self.on_await_repairs(listing),
            RepairsDone => self.catch_up.answered(node),
            Leaving(listing) => self.on_sibling_leaving(node, listing),
            LeavingNoted(listing) => self.on_leaving_noted(node, listing),
            Fetch { id, pieces, options } => self.serve(node, id, &pieces, options),
            ProxyFetch { id, pieces, options, expected_bytes } => {
                self.on_proxy_fetch(node, id, pieces, options, expected_bytes)
            }
            Fetched { id, pieces, status } => self.on_fetched(id, pieces, status),
            Redirect { id, to } => self.on_redirect(id, to),
        }
    }
}
