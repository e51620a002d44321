//! Links to drivers and workers. The node hears that a process has exited only after the last frame that it sent.

use std::pin::pin;

use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use treadle_core::frame::Frame;
use treadle_core::ids::OwnerId;
use treadle_core::node::Event;
use treadle_core::{Map, Set};
use treadle_net::{Error, Link};

use super::inbox::{Inbox, Input};
use super::pump::{self, Outbox, Outgoing, Pump};

pub struct Owners {
    inbox: Inbox,
    handles: Map<OwnerId, Handle>,
    /// Workers that have been asked for, and have neither called nor ended.
    expected: Set<OwnerId>,
}

struct Handle {
    outbox: Outbox,
    moves: u32,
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

    pub fn expect(&mut self, worker: OwnerId) {
        self.expected.insert(worker);
    }

    /// Closes the link of a worker that we did not ask for, or of a driver that has since made a newer one.
    pub fn attach(&mut self, owner: OwnerId, moves: u32, pid: Option<Pid>, link: Link) -> Option<Event> {
        let is_superseded = self.handles.get(&owner).is_some_and(|handle| handle.moves > moves);
        if is_superseded || !owner.is_driver() && !self.expected.remove(&owner) {
            return None;
        }
        let (outbox, outgoing) = pump::outbox();
        let pump = Pump::new(link, owner.into(), self.inbox.clone());
        let attachment = Attachment { owner, moves, pump, outgoing, inbox: self.inbox.clone() };
        let (ended, task) = if owner.is_driver() {
            (None, tokio::spawn(attachment.run(exit_of(pid))))
        } else {
            let (ended, reason) = oneshot::channel();
            (Some(ended), tokio::spawn(attachment.run(async { reason.await.ok() })))
        };
        self.handles.insert(owner, Handle { outbox, moves, ended, task });
        Some(Event::Attached { owner, moves })
    }

    pub fn send(&self, owner: OwnerId, frame: Frame) {
        if let Some(handle) = self.handles.get(&owner) {
            handle.outbox.send(frame);
        }
    }

    pub fn detach(&mut self, owner: OwnerId, moves: u32, closed: bool) -> Option<Event> {
        self.handles.get(&owner).filter(|handle| handle.moves == moves)?;
        self.forget(owner);
        Some(Event::Detached { owner, closed })
    }

    /// If the worker has a link, its task passes the news on once that is empty.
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

    /// Returns when all that was queued has been sent.
    pub async fn close(self) {
        let tasks: Vec<_> = self.handles.into_values().map(|handle| handle.task).collect();
        for task in tasks {
            let _ = task.await;
        }
    }
}

struct Attachment {
    owner: OwnerId,
    moves: u32,
    pump: Pump,
    outgoing: Outgoing,
    inbox: Inbox,
}

impl Attachment {
    /// `exit` says why the process ended, or gives `None` if we shall never know.
    async fn run(self, exit: impl Future<Output = Option<String>>) {
        let Self { owner, moves, mut pump, mut outgoing, inbox } = self;
        let mut exit = pin!(exit);
        let mut reason = None;
        let ending = loop {
            tokio::select! {
                biased;
                ending = pump.run(Some(&mut outgoing)) => break ending,
                exited = &mut exit, if reason.is_none() => {
                    exited.is_some().then(|| pump.read_to_end());
                    reason = Some(exited);
                }
            }
        };
        // Closing the link is what ends a worker that is still running.
        drop((pump, outgoing));
        let Err(error) = ending else { return };
        if owner.is_driver() && !matches!(reason, Some(Some(_))) {
            inbox.send(Input::DriverUnlinked { owner, moves, closed: matches!(error, Error::Closed) }).await;
        }
        let reason = match reason {
            Some(known) => known,
            None => exit.await,
        };
        if let Some(reason) = reason {
            inbox.send(Event::Exited { owner, reason }).await;
        }
    }
}

/// The end of a link is not enough: a child that the driver forked can keep it open.
async fn exit_of(pid: Option<Pid>) -> Option<String> {
    let pid = pid?;
    let process = pidfd_open(pid, PidfdFlags::empty()).ok()?;
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
    let process = unsafe { AsyncFd::register_with_interest(process, Interest::READABLE) }.ok()?;
    process.readable().await.ok()?.retain_ready();
    Some(format!("process {pid} exited"))
}
