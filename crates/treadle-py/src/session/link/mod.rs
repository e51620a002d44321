//! The socket to the node, and who is watching it. That is the background thread, except while a blocked Python thread
//! has taken the lead.

mod lead;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{self, EventfdFlags};
use treadle_core::protocol::frame::Frame;
use treadle_net::{Receiver, Sender, Spin};

use super::turnstile::Turnstile;
use crate::clock::Alarm;
use crate::lock;

const SOCKET: EventData = EventData::new_u64(0);
const ALARM: EventData = EventData::new_u64(1);

/// The socket in use, where a forked child can find it without a lock.
static DESCRIPTOR: AtomicI32 = AtomicI32::new(-1);

#[derive(Debug)]
pub struct Link {
    outbound: Turnstile<Outbound>,
    inbound: Mutex<Receiver>,
    watch: Mutex<Watch>,
    /// What the background thread sleeps on.
    epoll: OwnedFd,
    /// Wakes the leader.
    doorbell: OwnedFd,
    /// The leader's.
    spin: Mutex<Spin>,
}

#[derive(Debug)]
pub struct Outbound {
    sender: Sender,
    failed: bool,
}

#[derive(Debug)]
struct Watch {
    /// `None` while the link is broken.
    socket: Option<Arc<UnixStream>>,
    led: bool,
    /// The socket would not take all that was queued.
    stalled: bool,
}

impl Outbound {
    /// A broken link drops frames, which the owner's channels send again. Says whether this one was kept.
    pub fn queue(&mut self, frame: &Frame) -> bool {
        if !self.failed {
            self.sender.queue(frame);
        }
        !self.failed
    }
}

impl Link {
    pub fn new(sender: Sender, receiver: Receiver, alarm: &Alarm) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let socket = receiver.socket();
        epoll::add(&epoll, alarm, ALARM, EventFlags::IN)?;
        epoll::add(&epoll, &socket, SOCKET, EventFlags::IN)?;
        let doorbell = event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        DESCRIPTOR.store(socket.as_raw_fd(), Ordering::SeqCst);
        Ok(Self {
            outbound: Turnstile::new(Outbound { sender, failed: false }),
            inbound: Mutex::new(receiver),
            watch: Mutex::new(Watch { socket: Some(socket), led: false, stalled: false }),
            epoll,
            doorbell,
            spin: Mutex::default(),
        })
    }

    pub fn outbound(&self) -> MutexGuard<'_, Outbound> {
        self.outbound.lock()
    }

    pub fn inbound(&self) -> MutexGuard<'_, Receiver> {
        lock(&self.inbound)
    }

    /// Writes what the socket will take now, and has the background thread write the rest.
    pub fn write(&self, outbound: &mut Outbound) {
        if outbound.failed || outbound.sender.queued_bytes() == 0 {
            return;
        }
        let written = outbound.sender.flush();
        if written.is_err() {
            // Whoever reads next will find the link ended, and deal with it.
            outbound.failed = true;
            outbound.sender.close();
        }
        let mut watch = lock(&self.watch);
        if watch.stalled != matches!(written, Ok(false)) {
            watch.stalled = !watch.stalled;
            self.rewatch(&watch);
        }
    }

    fn rewatch(&self, watch: &Watch) {
        let Some(socket) = &watch.socket else { return };
        let mut interest = EventFlags::empty();
        interest.set(EventFlags::IN, !watch.led);
        interest.set(EventFlags::OUT, watch.stalled);
        epoll::modify(&self.epoll, socket, SOCKET, interest).expect("the socket is being watched");
    }

    /// Stops watching the socket, and returns it unless that was already done.
    fn unwatch(&self, watch: &mut Watch) -> Option<Arc<UnixStream>> {
        let socket = watch.socket.take()?;
        epoll::delete(&self.epoll, &socket).expect("the socket was being watched");
        DESCRIPTOR.store(-1, Ordering::SeqCst);
        self.ring_leader();
        Some(socket)
    }

    /// Says whether this is news.
    pub fn mark_broken(&self) -> bool {
        self.unwatch(&mut lock(&self.watch)).is_some()
    }

    /// Switches to a new socket, and calls `switched` before any frame crosses it. The old one is closed.
    pub fn replace(&self, sender: Sender, receiver: Receiver, switched: impl FnOnce()) {
        let (mut outbound, mut inbound) = (self.outbound(), self.inbound());
        switched();
        let mut watch = lock(&self.watch);
        self.unwatch(&mut watch);
        let socket = receiver.socket();
        (*outbound, *inbound) = (Outbound { sender, failed: false }, receiver);
        epoll::add(&self.epoll, &socket, SOCKET, EventFlags::empty()).expect("there is room to watch one socket");
        DESCRIPTOR.store(socket.as_raw_fd(), Ordering::SeqCst);
        (watch.socket, watch.stalled) = (Some(socket), false);
        self.rewatch(&watch);
        self.ring_leader();
    }

    /// Writes what is queued, unless the node stops taking it.
    pub fn write_by(&self, deadline: Instant) {
        let _the_node_will_see_the_link_end_anyway = self.outbound().sender.flush_by(deadline);
    }

    pub fn close(&self) {
        let mut outbound = self.outbound();
        self.mark_broken();
        outbound.failed = true;
        outbound.sender.close();
    }

    /// For a forked child. A child that kept the socket open would hide the end of its parent's link from the node.
    pub fn close_inherited() {
        let descriptor = DESCRIPTOR.swap(-1, Ordering::SeqCst);
        if descriptor >= 0 {
            // SAFETY: a child never uses its parent's session. Nor does it drop it, as that would take the background
            // thread, which the fork left behind.
            unsafe { rustix::io::close(descriptor) };
        }
    }

    /// The background thread's sleep. Says whether there may be something to read.
    pub fn wait_in_background(&self, events: &mut Vec<epoll::Event>) -> bool {
        events.clear();
        let _interrupted = epoll::wait(&self.epoll, spare_capacity(events), None);
        events.iter().any(|&epoll::Event { data, flags }| data == SOCKET && flags != EventFlags::OUT)
    }

    pub fn ring_leader(&self) {
        rustix::io::write(&self.doorbell, &1_u64.to_ne_bytes()).expect("the count is far from full");
    }
}
