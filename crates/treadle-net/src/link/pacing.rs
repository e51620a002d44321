//! Makes TCP's acknowledgements few, on a path where each packet is dear. `journal/few-acknowledgements.md` has the measurements.
//!
//! Linux acknowledges every second packet and every read, unless unread bytes are narrowing the window. So a burst is left in the
//! socket until it has ended, and is then read at once. Senders cork, so a burst ends with its only short packet, and a small
//! message never waits.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll, ready};

use rustix::net::sockopt;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};
use treadle_core::protocol::timing::{
    AWAIT_NEXT_PACKET_FOR, LINK_RESTS_AFTER, LONGEST_READ_DELAY, TUNNELS_ROUND_TRIP_FROM,
};

use super::progress::tcp_info;
use crate::socket;

/// No Ethernet carries a packet of this size, so software does.
const LARGE_PACKET_BYTES: usize = 16 << 10;
/// This much is read without waiting for more. It is half of a narrow window, so the sender has not had to stop.
const ENOUGH_BYTES: usize = 1 << 20;
/// A read of this size empties a narrow window.
pub(super) const READ_BYTES: usize = 2 * ENOUGH_BYTES;
/// A link that receives this much without a rest gets its whole window, which a long path needs.
const LONG_TRANSFER_BYTES: usize = 16 << 20;

/// How many of this process's links have had a burst since their last rest.
static BUSY_LINKS: AtomicU32 = AtomicU32::new(0);

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// While the link waits, this ends the wait. After a read, it begins the link's rest.
    timer: Option<Pin<Box<Sleep>>>,
    wait: Option<Wait>,
    busy: Option<Busy>,
    bytes_since_rest: usize,
}

#[derive(Debug)]
struct Wait {
    until: Instant,
    unread_bytes: usize,
}

/// Counts its link among the [`BUSY_LINKS`].
#[derive(Debug)]
struct Busy;

impl Busy {
    fn new() -> Self {
        BUSY_LINKS.fetch_add(1, Ordering::Relaxed);
        Self
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        BUSY_LINKS.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Why a socket is to be read.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Due {
    Readable,
    /// It has bytes although tokio takes it for empty, and one read of [`READ_BYTES`] takes them.
    Overdue,
}

impl Pacer {
    /// Returns a pacer if the socket leads through a tunnel: its packets are large, and its round trip is too long for loopback,
    /// veth or InfiniBand. Elsewhere an acknowledgement costs next to nothing, and a late one would slow the link.
    pub fn if_tunnelled(socket: &TcpStream) -> Option<Self> {
        let (info, _) = tcp_info(socket.as_fd())?;
        let is_far = u128::from(info.tcpi_min_rtt) >= TUNNELS_ROUND_TRIP_FROM.as_micros();
        (is_far && info.tcpi_advmss as usize >= LARGE_PACKET_BYTES).then(|| {
            // A wide window opens slowly, and until it has, unread bytes do not narrow it.
            socket::set_receive_window(socket, Some(ENOUGH_BYTES));
            Self::default()
        })
    }

    pub fn poll_due(&mut self, cx: &mut Context<'_>, socket: &TcpStream) -> Poll<io::Result<Due>> {
        while socket.poll_read_ready(cx)?.is_ready() {
            // `WouldBlock` makes tokio wait for the next packet.
            let look = || if self.keeps_waiting(socket) { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) };
            if socket.try_io(Interest::READABLE, look).is_ok() {
                return Poll::Ready(Ok(Due::Readable));
            }
        }
        let Some(timer) = &mut self.timer else { return Poll::Pending };
        ready!(timer.as_mut().poll(cx));
        self.timer = None;
        if self.wait.is_some() {
            return Poll::Ready(Ok(Due::Overdue));
        }
        if self.bytes_since_rest < LONG_TRANSFER_BYTES {
            self.bytes_since_rest = 0;
        }
        self.busy = None;
        delay_acknowledgements(socket);
        Poll::Pending
    }

    pub fn on_read(&mut self, socket: &TcpStream, bytes: usize) {
        self.wait = None;
        if self.bytes_since_rest < LONG_TRANSFER_BYTES {
            self.bytes_since_rest += bytes;
            if self.bytes_since_rest >= LONG_TRANSFER_BYTES {
                socket::set_receive_window(socket, None);
            }
        }
        delay_acknowledgements(socket);
        self.set_timer(Instant::now() + LINK_RESTS_AFTER);
    }

    fn keeps_waiting(&mut self, socket: &TcpStream) -> bool {
        let unread_bytes = rustix::io::ioctl_fionread(socket).unwrap_or(0) as usize;
        // A socket that is readable although nothing has come has been closed.
        let has_grown = self.wait.as_ref().is_none_or(|wait| unread_bytes > wait.unread_bytes);
        let packet_bytes = || tcp_info(socket.as_fd()).map_or(0, |(info, _)| info.tcpi_rcv_mss as usize);
        if !has_grown || !is_mid_burst(unread_bytes, packet_bytes) {
            return false;
        }
        let now = Instant::now();
        self.busy.get_or_insert_with(Busy::new);
        let wait = self.wait.get_or_insert(Wait { until: now + LONGEST_READ_DELAY, unread_bytes });
        wait.unread_bytes = unread_bytes;
        // The sender may be waiting for an acknowledgement. That costs the less, the more other links keep this node busy.
        let until = wait.until.min(now + AWAIT_NEXT_PACKET_FOR * BUSY_LINKS.load(Ordering::Relaxed));
        self.set_timer(until);
        now < until
    }

    fn set_timer(&mut self, at: Instant) {
        self.timer.get_or_insert_with(|| Box::pin(sleep_until(at))).as_mut().reset(at);
    }
}

/// Whether the unread bytes are large packets that are all full, and too few to be worth a read.
fn is_mid_burst(unread_bytes: usize, packet_bytes: impl FnOnce() -> usize) -> bool {
    (LARGE_PACKET_BYTES..ENOUGH_BYTES).contains(&unread_bytes)
        && Some(packet_bytes()).is_some_and(|full| full >= LARGE_PACKET_BYTES && unread_bytes.is_multiple_of(full))
}

/// Linux acknowledges each of the first 16 packets after a rest, unless it takes the link for interactive. It stops doing that
/// whenever a delayed acknowledgement has had to go alone, as the last one before a rest does.
fn delay_acknowledgements(socket: &TcpStream) {
    let _only_advice = sockopt::set_tcp_quickack(socket, false);
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn only_full_large_packets_wait() {
        let waits = |unread, packet| is_mid_burst(unread, || packet);
        assert!(waits(60_000, 60_000) && waits(600_000, 60_000));
        let (ended, enough, small, on_ethernet) = ((600_100, 60_000), (1_200_000, 60_000), (100, 100), (90_000, 9000));
        assert!(
            [ended, enough, small, on_ethernet, (0, 60_000)].into_iter().all(|(unread, full)| !waits(unread, full))
        );
    }

    #[tokio::test]
    async fn a_burst_that_stops_at_a_full_packet_is_read_and_so_is_the_end_of_the_link() {
        for is_closed in [false, true] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (mut sender, mut pacer) = (listener.accept().unwrap().0, Pacer::default());
            // The first packet that arrives is by definition a full one.
            sender.write_all(&[7; 20_000]).unwrap();
            let _sender = (!is_closed).then_some(sender);
            let due = poll_fn(|cx| pacer.poll_due(cx, &socket)).await.unwrap();
            assert!(is_closed || pacer.wait.is_some(), "{due:?}");
            assert_eq!(rustix::io::read(&socket, &mut vec![0; READ_BYTES][..]), Ok(20_000));
        }
    }
}
