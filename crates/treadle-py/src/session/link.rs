//! The socket to this process's node, and the choice of which thread watches it.
//!
//! This is the leader/follower pattern. The background thread normally watches the socket. When a Python thread blocks,
//! it becomes the leader and watches the socket itself, so that the reply wakes it with no other thread in between.
//! Other blocked threads park. No write blocks: the background thread finishes what the socket would not take.
//!
//! A link that breaks drops its frames. The owner's channels retransmit them over the next link.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{self, EventfdFlags, PollFd, PollFlags};
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::link_quality::DriverLinkSample;
use treadle_net::{Receiver, Sender, Spin};

use crate::clock::{self, Alarm};
use crate::sync::{FairMutex, lock};

const SOCKET: EventData = EventData::new_u64(0);
const ALARM: EventData = EventData::new_u64(1);

/// The descriptor of the socket in use, or -1. It is a static so that a forked child can close it without a lock.
static DESCRIPTOR: AtomicI32 = AtomicI32::new(-1);

#[derive(Debug)]
pub struct Link {
    outbound: FairMutex<Outbound>,
    inbound: Mutex<Receiver>,
    registration: Mutex<Registration>,
    /// The background thread sleeps on this set, which holds the socket and the alarm.
    epoll: OwnedFd,
    /// An eventfd that wakes the leader.
    leader_wakeup: OwnedFd,
    /// Decides how long the leader spins before it sleeps.
    spin: Mutex<Spin>,
}

/// The sending half of the link.
#[derive(Debug)]
pub struct Outbound {
    sender: Sender,
    /// Whether a write has failed or the link has been closed, after which frames are dropped.
    failed: bool,
}

/// What decides the events that the background thread waits for.
#[derive(Debug)]
struct Registration {
    /// `None` while the link is broken.
    socket: Option<Arc<UnixStream>>,
    /// Whether a leader is watching the socket.
    has_leader: bool,
    /// Whether the socket has refused some of the queued bytes, so that the background thread must wait to write them.
    is_write_blocked: bool,
}

impl Outbound {
    pub fn take_sample(&mut self) -> Option<DriverLinkSample> {
        self.sender.take_sample()
    }

    /// Returns the sender, unless the link is broken.
    pub fn sender(&mut self) -> Option<&mut Sender> {
        (!self.failed).then_some(&mut self.sender)
    }

    /// Queues a frame to be written. Returns false if the link is broken, in which case the frame is dropped.
    pub fn queue(&mut self, frame: &Frame) -> bool {
        if !self.failed {
            self.sender.queue_in(frame.ordered_within(), frame);
        }
        !self.failed
    }
}

impl Link {
    pub fn new(sender: Sender, receiver: Receiver, alarm: &Alarm) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let socket = receiver.socket();
        epoll::add(&epoll, alarm, ALARM, EventFlags::IN | EventFlags::ET)?;
        epoll::add(&epoll, &socket, SOCKET, EventFlags::IN)?;
        let leader_wakeup = event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        DESCRIPTOR.store(socket.as_raw_fd(), Ordering::SeqCst);
        Ok(Self {
            outbound: FairMutex::new(Outbound { sender, failed: false }),
            inbound: Mutex::new(receiver),
            registration: Mutex::new(Registration { socket: Some(socket), has_leader: false, is_write_blocked: false }),
            epoll,
            leader_wakeup,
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
        if outbound.failed {
            return;
        }
        let written = outbound.sender.flush();
        if written.is_err() {
            // The next thread that reads will find that the link has ended, and will handle that.
            outbound.failed = true;
            outbound.sender.close();
        }
        let mut registration = lock(&self.registration);
        if registration.is_write_blocked != matches!(written, Ok(false)) {
            registration.is_write_blocked = !registration.is_write_blocked;
            self.update_interest(&registration);
        }
    }

    fn update_interest(&self, registration: &Registration) {
        let Some(socket) = &registration.socket else { return };
        let mut interest = EventFlags::empty();
        interest.set(EventFlags::IN, !registration.has_leader);
        interest.set(EventFlags::OUT, registration.is_write_blocked);
        epoll::modify(&self.epoll, socket, SOCKET, interest).expect("the socket is being watched");
    }

    /// Stops watching the socket and returns it. Returns `None` if that has been done already.
    fn deregister(&self, registration: &mut Registration) -> Option<Arc<UnixStream>> {
        let socket = registration.socket.take()?;
        epoll::delete(&self.epoll, &socket).expect("the socket was being watched");
        DESCRIPTOR.store(-1, Ordering::SeqCst);
        self.wake_leader();
        Some(socket)
    }

    /// Marks the link as broken. Returns false if it was already marked.
    pub fn mark_broken(&self) -> bool {
        self.deregister(&mut lock(&self.registration)).is_some()
    }

    /// Switches to a new socket and closes the old one. `switched` is called before any frame crosses the new socket.
    pub fn replace(&self, sender: Sender, receiver: Receiver, switched: impl FnOnce()) {
        let (mut outbound, mut inbound) = (self.outbound(), self.inbound());
        switched();
        let mut registration = lock(&self.registration);
        self.deregister(&mut registration);
        let socket = receiver.socket();
        (*outbound, *inbound) = (Outbound { sender, failed: false }, receiver);
        epoll::add(&self.epoll, &socket, SOCKET, EventFlags::empty()).expect("there is room to watch one socket");
        DESCRIPTOR.store(socket.as_raw_fd(), Ordering::SeqCst);
        (registration.socket, registration.is_write_blocked) = (Some(socket), false);
        self.update_interest(&registration);
        self.wake_leader();
    }

    /// Writes all that is queued, and blocks until the deadline if the node is not reading.
    pub fn write_by(&self, deadline: Instant) {
        let _the_node_will_see_the_link_end_anyway = self.outbound().sender.flush_by(deadline);
    }

    pub fn close(&self) {
        let mut outbound = self.outbound();
        self.mark_broken();
        outbound.failed = true;
        outbound.sender.close();
    }

    /// Closes the parent's socket in a forked child. If the child kept it open, the node would not notice the parent's
    /// end.
    pub fn close_inherited() {
        let descriptor = DESCRIPTOR.swap(-1, Ordering::SeqCst);
        if descriptor >= 0 {
            // SAFETY: a child never uses its parent's session. It never drops that session either, because the
            // background thread holds a reference to it, and that thread does not exist in the child.
            unsafe { rustix::io::close(descriptor) };
        }
    }

    /// Blocks the background thread until the socket or the alarm is ready. Returns whether there may be data to read.
    pub fn wait_in_background(&self, events: &mut Vec<epoll::Event>) -> bool {
        events.clear();
        let _interrupted = epoll::wait(&self.epoll, spare_capacity(events), None);
        events.iter().any(|&epoll::Event { data, flags }| data == SOCKET && flags != EventFlags::OUT)
    }

    /// Makes this thread the leader. Returns `None` if another thread is the leader already.
    pub fn try_become_leader(&self) -> Option<Leader<'_>> {
        let mut registration = lock(&self.registration);
        (!registration.has_leader).then(|| {
            registration.has_leader = true;
            self.update_interest(&registration);
            Leader(self)
        })
    }

    pub fn wake_leader(&self) {
        rustix::io::write(&self.leader_wakeup, &1_u64.to_ne_bytes()).expect("the count is far from full");
    }
}

/// A blocked Python thread's right to watch the socket. While a leader exists, the background thread does not read.
#[derive(Debug)]
pub struct Leader<'l>(&'l Link);

impl Leader<'_> {
    /// Sleeps until the socket is readable, the leader is woken or the timeout ends. Returns whether there may be
    /// something to read, or `None` if a signal interrupted the sleep.
    pub fn wait(&self, timeout: Duration) -> Option<bool> {
        let socket = lock(&self.0.registration).socket.clone();
        let leader_wakeup = self.0.leader_wakeup.as_fd();
        let mut watched = [leader_wakeup, socket.as_ref().map_or(leader_wakeup, AsFd::as_fd)]
            .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
        self.poll(&mut watched, timeout).ok()?;
        if !watched[0].revents().is_empty() {
            let _already_quiet = rustix::io::read(leader_wakeup, &mut [0; 8]);
        }
        Some(socket.is_some() && !watched[1].revents().is_empty())
    }

    /// Polls the descriptors. It spins briefly before it sleeps, if [`Spin`] expects a reply that soon.
    fn poll(&self, watched: &mut [PollFd<'_>], timeout: Duration) -> io::Result<()> {
        let (mut spin, mut now) = (lock(&self.0.spin), clock::now());
        let (deadline, awake_until) = (now + timeout, spin.begin(now));
        loop {
            let sleeps = now >= awake_until.min(deadline);
            let rest = if sleeps { deadline - now } else { Duration::ZERO };
            let events = event::poll(watched, Some(&clock::timespec(rest)))?;
            now = clock::now();
            if sleeps || events > 0 {
                spin.end(now);
                return Ok(());
            }
        }
    }
}

impl Drop for Leader<'_> {
    fn drop(&mut self) {
        let mut registration = lock(&self.0.registration);
        registration.has_leader = false;
        self.0.update_interest(&registration);
    }
}
