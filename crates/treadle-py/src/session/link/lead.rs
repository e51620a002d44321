//! A blocked Python thread that watches the socket itself, so that what it waits for wakes it directly.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{self, PollFd, PollFlags};

use super::Link;
use crate::{clock, lock};

impl Link {
    /// `None` if another thread has the lead.
    pub fn take_lead(&self) -> Option<Lead<'_>> {
        let mut watch = lock(&self.watch);
        (!watch.led).then(|| {
            watch.led = true;
            self.rewatch(&watch);
            Lead(self)
        })
    }
}

/// While this exists, the background thread does not read.
#[derive(Debug)]
pub struct Lead<'l>(&'l Link);

impl Lead<'_> {
    /// Sleeps, and says whether there may be something to read. `None` if a signal came.
    pub fn wait(&self, timeout: Duration) -> Option<bool> {
        let socket = lock(&self.0.watch).socket.clone();
        let doorbell = self.0.doorbell.as_fd();
        let mut watched = [doorbell, socket.as_ref().map_or(doorbell, AsFd::as_fd)]
            .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
        self.poll(&mut watched, timeout).ok()?;
        if !watched[0].revents().is_empty() {
            let _already_quiet = rustix::io::read(doorbell, &mut [0; 8]);
        }
        Some(socket.is_some() && !watched[1].revents().is_empty())
    }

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

impl Drop for Lead<'_> {
    fn drop(&mut self) {
        let mut watch = lock(&self.0.watch);
        watch.led = false;
        self.0.rewatch(&watch);
    }
}
