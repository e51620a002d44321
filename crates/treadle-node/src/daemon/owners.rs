//! The core loop's ends of the links to drivers and workers.

use rustix::process::Pid;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use treadle_core::node::Event;
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::OwnerId;
use treadle_core::{Map, Set};
use treadle_net::Link;

use super::inbox::Inbox;
use super::jobs::Janitor;
use super::link_io::{self, LinkIo, Outbox};
use super::process_link::ProcessLink;
use super::sampler::LinkSampler;

pub struct Owners {
    inbox: Inbox,
    handles: Map<OwnerId, Handle>,
    /// The workers that the zygote has been told to fork, and that have neither connected nor exited.
    expected: Set<OwnerId>,
}

struct Handle {
    outbox: Outbox,
    moves: u32,
    pid: Option<Pid>,
    /// Tells a worker's task why its process ended.
    ended: Option<oneshot::Sender<String>>,
    task: JoinHandle<()>,
}

impl Owners {
    pub fn new(inbox: Inbox) -> Self {
        Self { inbox, handles: Map::default(), expected: Set::default() }
    }

    pub fn has_workers(&self) -> bool {
        self.handles.keys().any(|owner| !owner.is_driver())
    }

    pub fn worker_pids(&self) -> impl Iterator<Item = (OwnerId, Pid)> {
        self.handles
            .iter()
            .filter(|(owner, _)| !owner.is_driver())
            .filter_map(|(&owner, handle)| Some((owner, handle.pid?)))
    }

    pub fn expect(&mut self, worker: OwnerId) {
        self.expected.insert(worker);
    }

    /// Starts serving a new link. The link is closed instead if it is from a worker that this node did not start, or
    /// from a driver that has since made a newer link.
    pub fn attach(
        &mut self,
        owner: OwnerId,
        moves: u32,
        pid: Option<Pid>,
        mut link: Link,
        janitor: &Janitor,
    ) -> Option<Event> {
        let is_wanted = if owner.is_driver() {
            self.handles.get(&owner).is_none_or(|handle| handle.moves <= moves)
        } else {
            self.expected.remove(&owner)
        };
        if !is_wanted {
            return None;
        }
        link.interleave_lanes();
        let (outbox, outgoing) = link_io::outbox();
        let link_io = LinkIo::new(link, owner.into(), self.inbox.clone());
        let link_io = if owner.is_driver() {
            link_io.with_sampler(LinkSampler::new(None))
        } else {
            link_io.of_worker(owner, janitor)
        };
        let process_link = ProcessLink { owner, moves, link_io, outgoing, inbox: self.inbox.clone() };
        let (ended, task) = if owner.is_driver() {
            (None, tokio::spawn(process_link.serve_driver(pid)))
        } else {
            let (ended, reason) = oneshot::channel();
            (Some(ended), tokio::spawn(process_link.serve_worker(reason)))
        };
        self.handles.insert(owner, Handle { outbox, moves, pid, ended, task });
        Some(Event::Attached { owner, moves })
    }

    pub fn send(&self, owner: OwnerId, frame: Frame) {
        if let Some(handle) = self.handles.get(&owner) {
            handle.outbox.send(frame);
        }
    }

    pub fn detach(&mut self, owner: OwnerId, moves: u32) -> Option<Event> {
        self.handles.get(&owner).filter(|handle| handle.moves == moves)?;
        self.forget(owner);
        Some(Event::Detached(owner))
    }

    /// Returns the `Exited` event for a worker that has no link. Otherwise the link's task reports the exit, after it
    /// has read the worker's last frames.
    pub fn worker_ended(&mut self, owner: OwnerId, reason: String) -> Option<Event> {
        let reason = match self.handles.get_mut(&owner).and_then(|handle| handle.ended.take()) {
            Some(ended) => ended.send(reason).err()?,
            None => reason,
        };
        Some(Event::Exited { owner, reason })
    }

    pub fn forget(&mut self, owner: OwnerId) {
        self.handles.remove(&owner);
        self.expected.remove(&owner);
    }

    /// Returns when every queued frame has been sent.
    pub async fn close(self) {
        let tasks: Vec<_> = self.handles.into_values().map(|handle| handle.task).collect();
        for task in tasks {
            let _ = task.await;
        }
    }
}
