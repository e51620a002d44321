//! The task that serves one driver's or worker's link. The node hears that a process has exited only after the last
//! frame that it sent.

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
use super::pump::{Outgoing, Pump};

pub struct Attachment {
    pub owner: OwnerId,
    pub moves: u32,
    pub pump: Pump,
    pub outgoing: Outgoing,
    pub inbox: Inbox,
}

enum Ending {
    /// The node has let go of the link.
    Dropped,
    /// The process exited, for this reason, and the link has been read to its end.
    Exited(String),
    /// The link ended first.
    Broke,
}

impl Attachment {
    /// `pid` is known if the driver is on this machine.
    pub async fn serve_driver(self, pid: Option<Pid>) {
        let (owner, moves, inbox) = (self.owner, self.moves, self.inbox.clone());
        let mut exit = pin!(or_never(exit_of(pid)));
        let reason = match self.carry(exit.as_mut()).await {
            Ending::Dropped => return,
            Ending::Exited(reason) => reason,
            Ending::Broke => {
                inbox.send(Input::DriverUnlinked { owner, moves }).await;
                // A link ends a moment before its process does. A process that lives on may start any number of other
                // jobs, so it is not watched for ever.
                let Ok(reason) = timeout(GIVE_UP_AFTER, exit).await else { return };
                reason
            }
        };
        inbox.send(Event::Exited { owner, reason }).await;
    }

    /// `ended` is the zygote's word. Closing the link is what ends a worker that is still running.
    pub async fn serve_worker(self, mut ended: oneshot::Receiver<String>) {
        let (owner, inbox) = (self.owner, self.inbox.clone());
        let ending = self.carry(pin!(or_never(async { (&mut ended).await.ok() }))).await;
        let reason = match ending {
            Ending::Exited(reason) => Some(reason),
            Ending::Broke if !ended.is_terminated() => ended.await.ok(),
            Ending::Broke | Ending::Dropped => None,
        };
        if let Some(reason) = reason {
            inbox.send(Event::Exited { owner, reason }).await;
        }
    }

    /// Moves frames until the link ends, and closes it.
    async fn carry(mut self, exit: Pin<&mut impl Future<Output = String>>) -> Ending {
        let reason = tokio::select! {
            biased;
            ending = self.pump.run(Some(&mut self.outgoing)) => {
                return ending.map_or(Ending::Broke, |()| Ending::Dropped);
            }
            reason = exit => reason,
        };
        self.pump.read_to_end();
        match self.pump.run(Some(&mut self.outgoing)).await {
            Ok(()) => Ending::Dropped,
            Err(_) => Ending::Exited(reason),
        }
    }
}

async fn or_never<T>(news: impl Future<Output = Option<T>>) -> T {
    match news.await {
        Some(news) => news,
        None => pending().await,
    }
}

/// `None` if we shall never know. The end of a link is not enough: a child that the driver forked can keep it open.
async fn exit_of(pid: Option<Pid>) -> Option<String> {
    let pid = pid?;
    let process = pidfd_open(pid, PidfdFlags::empty()).ok()?;
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
    let process = unsafe { AsyncFd::register_with_interest(process, Interest::READABLE) }.ok()?;
    process.readable().await.ok()?.retain_ready();
    Some(format!("process {pid} exited"))
}
