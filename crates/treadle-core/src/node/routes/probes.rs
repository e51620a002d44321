//! How the failure detector's probes travel, and how a node replies to one.
//!
//! A probe takes the route that packets take, directly or through a relay, and so does its reply. So a round trip shows
//! that messages can pass, which a heartbeat on its own socket does not. A probe that is lost is not sent again: the
//! detector sends a new one.

use crate::node::Node;
use crate::protocol::frame::{Frame, Probe, ProbeBody, ProcessReport};
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::member::Health;

impl Node {
    /// Sends these probes, together with the probes and replies that have waited for this tick.
    pub(crate) fn send_probes(&mut self, probes: Vec<(NodeId, Vec<OwnerId>)>) {
        for (to, processes) in probes {
            let link = self.relay_to(to).unwrap_or(to);
            self.batcher.add_probe(link, Probe { from: self.me.id, to, body: ProbeBody::Request(processes) });
        }
        for (link, probes) in self.batcher.take_probes() {
            self.send_directly(link, Frame::Probes(probes));
        }
    }

    pub(super) fn on_probes(&mut self, link: NodeId, probes: Vec<Probe>) {
        for probe in probes {
            match probe.body {
                _ if probe.to != self.me.id => {
                    self.transit.note_sender(self.now, link, probe.to);
                    self.batcher.add_probe(probe.to, probe);
                }
                ProbeBody::Request(processes) => self.reply_to_probe(probe.from, processes),
                ProbeBody::Reply(reports) => {
                    self.liveness.round_trip(self.now, probe.from.into());
                    reports.into_iter().for_each(|(owner, report)| self.on_process_report(probe.from, owner, report));
                }
            }
        }
    }

    fn reply_to_probe(&mut self, to: NodeId, processes: Vec<OwnerId>) {
        let reports = processes.into_iter().filter_map(|owner| Some((owner, self.report_on(owner)?))).collect();
        let reply = Probe { from: self.me.id, to, body: ProbeBody::Reply(reports) };
        match self.relay_to(to) {
            Some(relay) => self.batcher.add_probe(relay, reply),
            None => self.send_directly(to, Frame::Probes(vec![reply])),
        }
    }

    /// Returns `None` for a driver that has moved on. The asker goes on counting its silence until it hears of the move.
    pub(crate) fn report_on(&self, owner: OwnerId) -> Option<ProcessReport> {
        if self.is_gone(owner) {
            return Some(ProcessReport::Dead);
        }
        self.hosts(owner).then(|| match self.liveness.health(owner.into()) {
            Health::Healthy => ProcessReport::Answering,
            _ => ProcessReport::SilentFor(self.liveness.silence(self.now, owner.into())),
        })
    }

    fn on_process_report(&mut self, reporter: NodeId, owner: OwnerId, report: ProcessReport) {
        match report {
            ProcessReport::Dead => self.on_death(owner.into()),
            // The driver has moved since we asked.
            _ if reporter != self.membership.node_of(owner) => {}
            ProcessReport::Answering => self.liveness.reported(self.now, owner, None),
            ProcessReport::SilentFor(silence) => self.liveness.reported(self.now, owner, Some(silence)),
        }
    }
}
