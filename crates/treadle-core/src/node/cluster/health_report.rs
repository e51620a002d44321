//! Tells this node's processes which endpoints are unhealthy. A process has no failure detector of its own for other
//! endpoints, and relies on these reports.
//!
//! A report lists every unhealthy endpoint, so each report replaces the one before it.

use std::time::Duration;

use super::peers::Peers;
use crate::Set;
use crate::node::context::Context;
use crate::protocol::frame::{Frame, HealthReport, PeerHealth};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, Isolation, MemberState, MemberStatus};
use crate::protocol::timing::SUSPECT_AFTER;

/// Watches the endpoints on which a process depends, and sends the process a report.
pub(super) fn answer_watch_request(ctx: &mut Context, peers: &mut Peers, owner: OwnerId, watching: Vec<Endpoint>) {
    let mut report = current_report(ctx, peers);
    for endpoint in watching {
        if ctx.is_dead(endpoint) {
            let may_have_left_results = matches!(endpoint, Endpoint::Node(node) if may_have_left_results(peers, node));
            report.push(PeerHealth {
                endpoint,
                health: Health::Dead,
                silent_for: Duration::ZERO,
                may_have_left_results,
            });
        } else {
            peers.detector.watch_for_waiter(ctx.now(), endpoint);
        }
    }
    send(ctx, peers, owner, report, Frame::HealthReport);
}

/// Sends a report to the subscribers to the membership, and to every process that believes some endpoint to be
/// unhealthy.
pub(super) fn report_changes(ctx: &mut Context, peers: &mut Peers, subscribers: impl Iterator<Item = OwnerId>) {
    let interested = subscribers.chain(peers.processes.with_unhealthy_peers().map(|(owner, _)| owner));
    for owner in interested.collect::<Set<_>>() {
        send(ctx, peers, owner, current_report(ctx, peers), Frame::HealthChanged);
    }
}

/// An endpoint's health can improve without a change in any monitor, for example when a driver moves to a healthier
/// node.
pub(super) fn correct_stale_reports(ctx: &mut Context, peers: &mut Peers) {
    let is_stale = |&(endpoint, health): &(Endpoint, Health)| peers.health(ctx, endpoint) < health;
    let misinformed = peers.processes.with_unhealthy_peers().filter(|(_, report)| report.iter().any(is_stale));
    for owner in misinformed.map(|(owner, _)| owner).collect::<Vec<_>>() {
        send(ctx, peers, owner, current_report(ctx, peers), Frame::HealthChanged);
    }
}

fn send(ctx: &mut Context, peers: &mut Peers, owner: OwnerId, report: HealthReport, frame: fn(HealthReport) -> Frame) {
    peers.processes.note_report_sent(owner, &report);
    peers.processes.send(ctx, owner, frame(report));
}

fn may_have_left_results(peers: &Peers, node: NodeId) -> bool {
    peers.membership.member_state(node).is_some_and(MemberState::may_have_left_results)
}

fn current_report(ctx: &Context, peers: &Peers) -> HealthReport {
    let describe = |endpoint| PeerHealth {
        endpoint,
        health: peers.health(ctx, endpoint),
        silent_for: ctx.now() - peers.last_known_good(ctx, endpoint),
        may_have_left_results: matches!(endpoint, Endpoint::Node(node) if may_have_left_results(peers, node)),
    };
    peers.detector.unhealthy().map(|(endpoint, _)| endpoint).chain(stalled_endpoints(peers)).map(describe).collect()
}

/// Lists the nodes and the watched processes that are unhealthy only because transfers with them fail.
fn stalled_endpoints(peers: &Peers) -> Vec<Endpoint> {
    if peers.transfer_monitor.is_idle() {
        return Vec::new();
    }
    let nodes = peers.transfer_monitor.unhealthy().map(Endpoint::Node);
    let endpoints = nodes.chain(peers.detector.watched_processes().map(Endpoint::Owner));
    let is_stalled = |&endpoint: &Endpoint| peers.health_of_transfers(peers.node_of(endpoint)) != Health::Healthy;
    endpoints.filter(is_stalled).filter(|&endpoint| peers.detector.health(endpoint) == Health::Healthy).collect()
}

/// A driver can reach the cluster only through its node, so the node says when the driver should move to another.
pub(super) fn warn_drivers_if_isolated(ctx: &mut Context, peers: &Peers) {
    if peers.processes.attached_drivers() > 0
        && let Some(isolation) = isolation(ctx, peers)
    {
        // Failing links can make this node seem partitioned a moment before it lists itself as degraded.
        let is_degraded = peers.transfer_monitor.unhealthy().next().is_some();
        for (driver, _) in peers.processes.drivers() {
            peers.processes.send(ctx, driver, Frame::NodeIsolated { isolation, is_degraded });
        }
    }
}

/// Returns how isolated this node is, or `None` if it reaches the rest of the cluster properly.
pub(super) fn isolation(ctx: &Context, peers: &Peers) -> Option<Isolation> {
    // A node that is degraded only for being slow still relays, so its drivers would gain nothing by moving.
    // A node that is draining is never listed as degraded, whatever its links do.
    let has_failing_links = matches!(peers.membership.own().status, MemberStatus::Degraded | MemberStatus::Draining)
        && peers.transfer_monitor.is_degraded();
    let judge = |node| if ctx.is_on_this_machine(node) { Isolation::OwnMachine } else { Isolation::Partial };
    let reached = peers.detector.answering_nodes().filter(|&node| answers(ctx, peers, node));
    (has_failing_links || is_in_minority_partition(ctx, peers))
        .then(|| reached.map(judge).min().unwrap_or(Isolation::Total))
}

fn answers(ctx: &Context, peers: &Peers, node: NodeId) -> bool {
    peers.is_healthy(ctx, node) && peers.silence(ctx, node) < SUSPECT_AFTER
}

/// Returns whether most members are on other machines, and none of those that this node watches is answering. In a
/// cluster on a single machine, each node counts as a machine, and so does a node of this machine that is silent.
fn is_in_minority_partition(ctx: &Context, peers: &Peers) -> bool {
    let answers = |node: NodeId| answers(ctx, peers, node);
    if peers.detector.watched_nodes().all(answers) {
        return false;
    }
    let spans_machines = !peers.membership.others().all(|node| ctx.is_on_this_machine(node));
    let is_elsewhere = |&node: &NodeId| !(spans_machines && ctx.is_on_this_machine(node) && answers(node));
    let (elsewhere, here): (Vec<NodeId>, Vec<NodeId>) = peers.membership.others().partition(is_elsewhere);
    elsewhere.len() > here.len() + 1
        && !peers.detector.watched_nodes().filter(is_elsewhere).all(answers)
        && !peers.detector.answering_nodes().filter(is_elsewhere).any(answers)
}
