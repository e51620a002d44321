//! The task that serves the link of one driver or worker. It guarantees that the node hears of a process's exit only
//! after the last frame that the process sent.

use std::future::pending;
use std::pin::{Pin, pin};

use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tokio::time::timeout;
use treadle_core::node::Event;
use treadle_core::protocol::ids::OwnerId;
use treadle_core::protocol::timing::GIVE_UP_AFTER;

use super::inbox::{Inbox, Input};
use super::link_io::{LinkIo, Outgoing};

pub struct ProcessLink {
    pub owner: OwnerId,
    pub moves: u32,
    pub link_io: LinkIo,
    pub outgoing: Outgoing,
    pub inbox: Inbox,
}

enum LinkEnd {
    /// The core loop dropped its end of the link.
    Dropped,
    /// The process exited, for this reason, and the link has been read to its end.
    Exited(String),
    /// The link closed before the process was known to have exited.
    Broke,
}

impl ProcessLink {
    /// Serves a driver's link. `pid` is known only if the driver runs on this machine.
    pub async fn serve_driver(self, pid: Option<Pid>) {
        let (owner, moves, inbox) = (self.owner, self.moves, self.inbox.clone());
        let mut exit = pin!(or_never(exit_of(pid)));
        let reason = match self.carry(exit.as_mut()).await {
            LinkEnd::Dropped => return,
            LinkEnd::Exited(reason) => reason,
            LinkEnd::Broke => {
                inbox.send(Input::DriverUnlinked { owner, moves }).await;
                // A link closes a moment before its process exits. A process that lives on may start any number of
                // other jobs, so its exit is awaited only for a limited time.
                let Ok(reason) = timeout(GIVE_UP_AFTER, exit).await else { return };
                reason
            }
        };
        inbox.send(Event::Exited { owner, reason }).await;
    }

    /// Serves a worker's link. `ended` delivers the zygote's report of why the worker exited. A worker that is still
    /// running exits when this function closes its link.
    pub async fn serve_worker(self, mut ended: oneshot::Receiver<String>) {
        let (owner, inbox) = (self.owner, self.inbox.clone());
        let ending = self.carry(pin!(or_never(async { (&mut ended).await.ok() }))).await;
        let reason = match ending {
            LinkEnd::Exited(reason) => Some(reason),
            LinkEnd::Broke if !ended.is_terminated() => ended.await.ok(),
            LinkEnd::Broke | LinkEnd::Dropped => None,
        };
        if let Some(reason) = reason {
            inbox.send(Event::Exited { owner, reason }).await;
        }
    }

    /// Moves frames until the link ends, and then closes the link.
    async fn carry(mut self, exit: Pin<&mut impl Future<Output = String>>) -> LinkEnd {
        let ending = self.move_frames(exit).await;
        if !self.owner.is_driver()
            && let Some(fingerprint) = self.link_io.last_word().filter(|&word| word != 0)
        {
            self.inbox.send(Event::LastStarted(self.owner, fingerprint)).await;
        }
        ending
    }

    async fn move_frames(&mut self, exit: Pin<&mut impl Future<Output = String>>) -> LinkEnd {
        let reason = tokio::select! {
            biased;
            ending = self.link_io.run(Some(&mut self.outgoing)) => {
                return ending.map_or(LinkEnd::Broke, |()| LinkEnd::Dropped);
            }
            reason = exit => reason,
        };
        self.link_io.read_to_end();
        match self.link_io.run(Some(&mut self.outgoing)).await {
            Ok(()) => LinkEnd::Dropped,
            Err(_) => LinkEnd::Exited(reason),
        }
    }
}

async fn or_never<T>(news: impl Future<Output = Option<T>>) -> T {
    match news.await {
        Some(news) => news,
        None => pending().await,
    }
}

/// Waits for a process to exit, or returns `None` if the exit cannot be observed. Waiting for the link to close is not
/// enough, because a child that the driver forked can keep the link open.
async fn exit_of(pid: Option<Pid>) -> Option<String> {
    let pid = pid?;
    let process = pidfd_open(pid, PidfdFlags::empty()).ok()?;
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
    let process = unsafe { AsyncFd::register_with_interest(process, Interest::READABLE) }.ok()?;
    process.readable().await.ok()?.retain_ready();
    Some(format!("process {pid} exited"))
}
