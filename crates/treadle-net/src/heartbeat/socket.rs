//! The heartbeat socket, which also reports when the kernel received each datagram and how many it had to drop.
//!
//! With these two figures a node can tell its own delay in answering from the network's. The socket never blocks, and it
//! leaves the meaning of a datagram to its caller.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::SystemTime;

use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;

const RECEIVE_BUFFER_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(super) struct TimestampedSocket {
    socket: UdpSocket,
    control_buffer: Vec<u8>,
    /// The kernel's count of dropped datagrams, as the latest datagram gave it. The count wraps around.
    dropped: u32,
}

#[derive(Debug)]
pub(super) struct Received {
    pub len: usize,
    pub from: SocketAddr,
    /// The kernel gives this timestamp on the wall clock.
    pub at: SystemTime,
    /// How many datagrams the kernel dropped between the previous one and this one, because the buffer was full.
    pub dropped_before: u32,
}

impl TimestampedSocket {
    pub fn new(socket: UdpSocket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES)?;
        // Some sandboxes lack these options. Handling is then timed from the read, and drops are not counted.
        let _ = setsockopt(&socket, sockopt::ReceiveTimestampns, &true);
        let _ = setsockopt(&socket, sockopt::RxqOvfl, &1);
        Ok(Self { socket, control_buffer: nix::cmsg_space!(TimeSpec, u32), dropped: 0 })
    }

    /// Returns `None` if no datagram is waiting.
    pub fn receive(&mut self, datagram: &mut [u8]) -> Option<Received> {
        let (descriptor, mut buffers) = (self.socket.as_raw_fd(), [IoSliceMut::new(datagram)]);
        let control = Some(&mut self.control_buffer[..]);
        let message = recvmsg::<SockaddrStorage>(descriptor, &mut buffers, control, MsgFlags::empty()).ok()?;
        let address = message.address?;
        let from = match address.as_sockaddr_in() {
            Some(&address) => address.into(),
            None => (*address.as_sockaddr_in6()?).into(),
        };
        let mut received = Received { len: message.bytes, from, at: SystemTime::now(), dropped_before: 0 };
        for control in message.cmsgs().into_iter().flatten() {
            match control {
                ControlMessageOwned::ScmTimestampns(at) => received.at = SystemTime::UNIX_EPOCH + at.into(),
                ControlMessageOwned::RxqOvfl(dropped) => {
                    received.dropped_before = dropped.wrapping_sub(self.dropped);
                    self.dropped = dropped;
                }
                _ => {}
            }
        }
        Some(received)
    }

    /// A datagram that cannot be sent is treated like one that the network lost.
    pub fn send(&self, datagram: &[u8], to: SocketAddr) {
        let _ = self.socket.send_to(datagram, to);
    }
}

impl AsFd for TimestampedSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::iter;
    use std::thread::sleep;
    use std::time::Duration;

    use super::*;

    fn pair() -> (UdpSocket, TimestampedSocket) {
        let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        sender.connect(receiver.local_addr().unwrap()).unwrap();
        (sender, TimestampedSocket::new(receiver).unwrap())
    }

    #[test]
    fn the_time_that_a_datagram_waits_in_the_socket_is_counted() {
        let (sender, mut receiver) = pair();
        let wait = Duration::from_millis(50);
        // The kernel turns timestamps on in the background, so the first datagrams may be stamped only when they are read.
        let mut waits = iter::repeat_with(|| {
            sender.send(b"ping").unwrap();
            sleep(wait);
            receiver.receive(&mut [0; 8]).map(|received| received.at.elapsed().unwrap())
        });
        assert!(waits.by_ref().take(100).flatten().any(|waited| waited >= wait));
    }

    #[test]
    fn every_datagram_is_either_received_or_counted_as_dropped() {
        const FLOOD: u32 = 200;
        let (sender, mut receiver) = pair();
        setsockopt(&receiver, sockopt::RcvBuf, &4096).unwrap();
        let (mut read, mut dropped) = (0, 0);
        // The kernel reports a drop with the next datagram that fits.
        for count in [FLOOD, 1, FLOOD, 1] {
            (0..count).for_each(|_| _ = sender.send(b"ping").unwrap());
            sleep(Duration::from_millis(50));
            while let Some(received) = receiver.receive(&mut [0; 8]) {
                (read, dropped) = (read + 1, dropped + received.dropped_before);
            }
        }
        assert!(dropped > 0);
        assert_eq!(read + dropped, 2 * FLOOD + 2);
    }
}
