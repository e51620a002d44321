//! Measures a TCP link's progress from the kernel's own counters (`TCP_INFO`), which costs the data path nothing.
//!
//! It also tunes the socket: it keeps a link open while bytes arrive, and makes the kernel measure a path again when the
//! kernel holds back data for a path that it remembers as slow.

use std::mem::{self, offset_of};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use rustix::net::sockopt;
use treadle_core::protocol::link_quality::{DriverLinkSample, LinkSample, Segments};
use treadle_core::protocol::timing::{LONGEST_RETRANSMISSION_TIMEOUT, UNACKNOWLEDGED_LIMIT};

use crate::framing::FRAGMENT_BYTES;
use crate::socket;
use crate::timing::{FORGET_RATE_AFTER, LIMIT_DURING_PROGRESS, MEASURE_PATH_AGAIN_AFTER, UNSENT_FOR};

/// The limits on what the kernel may hold for [`UNSENT_FOR`].
const MOST_UNSENT_BYTES: usize = 256 << 10;

/// The retransmission timer is capped, so behind a long queue it expires before any answer could have come. It counts only
/// when nothing has arrived for this many round trips.
const STALLED_AFTER_ROUND_TRIPS: u32 = 4;

/// The counters of one socket as they were at its last sample.
#[derive(Debug, Default)]
pub struct ProgressMeter {
    delivered_bytes: u64,
    sent_segments: u32,
    retransmitted_segments: u32,
    busy_micros: u64,
    /// For how long every sample has found data unsent, although the path lost nothing and the receiver had room.
    held_back_for: Duration,
    /// The bytes that have reached the far end, including those that wait there behind a gap.
    arrived_bytes: u64,
    /// On a link whose lanes take turns, roughly the bytes that have arrived in the last [`UNSENT_FOR`].
    recent_bytes: Option<f64>,
    /// For how long there has been a backlog of which no byte has arrived.
    stalled_for: Duration,
    /// Whether the link has [`LIMIT_DURING_PROGRESS`].
    is_progressing: bool,
    /// The round trip, in whole seconds, for which the kernel's timers have been lengthened.
    long_round_trip: Duration,
}

impl ProgressMeter {
    /// Returns a meter that also fits the kernel's queue to the path, for a link whose lanes take turns.
    pub fn for_interleaved_lanes() -> Self {
        Self { recent_bytes: Some(0.0), ..Self::default() }
    }

    /// Whether the kernel's timers may no longer fit the path: they have been lengthened, or one has expired.
    pub fn needs_sample(&self, socket: BorrowedFd<'_>) -> bool {
        !self.long_round_trip.is_zero()
            || tcp_info(socket).is_some_and(|(info, _)| info.tcpi_retrans > 0 || info.tcpi_retransmits > 0)
    }

    /// Describes what has happened on the socket since the last call, which is taken to have lasted for `period`.
    /// Returns `None` if the socket is not TCP, or the kernel does not keep these counters.
    pub fn sample(&mut self, socket: BorrowedFd<'_>, period: Duration) -> Option<LinkSample> {
        let (info, length) =
            tcp_info(socket).filter(|(_, length)| *length > offset_of!(libc::tcp_info, tcpi_rwnd_limited))?;
        let now = Self {
            delivered_bytes: info.tcpi_bytes_acked,
            sent_segments: info.tcpi_data_segs_out,
            retransmitted_segments: info.tcpi_total_retrans,
            busy_micros: info.tcpi_busy_time.saturating_sub(info.tcpi_rwnd_limited),
            held_back_for: Duration::ZERO,
            arrived_bytes: self
                .arrived_bytes
                .max(info.tcpi_bytes_acked + u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss)),
            recent_bytes: self.recent_bytes,
            stalled_for: Duration::ZERO,
            is_progressing: false,
            // A driver judges its own link, by the retransmissions too.
            long_round_trip: if self.recent_bytes.is_none() { long_round_trip(&info) } else { Duration::ZERO },
        };
        let before = mem::replace(self, now);
        let has_backlog = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0;
        let stall_limit = UNACKNOWLEDGED_LIMIT + self.long_round_trip * STALLED_AFTER_ROUND_TRIPS;
        let has_progressed = self.arrived_bytes > before.arrived_bytes;
        if has_backlog && !has_progressed {
            self.stalled_for = before.stalled_for + period;
        }
        self.is_progressing =
            has_backlog && (has_progressed || before.is_progressing) && self.stalled_for + period < stall_limit;
        if self.long_round_trip != before.long_round_trip {
            // A timer that is shorter than the round trip has every segment sent several times, which keeps the queue full.
            socket::limit_retransmission_backoff(socket, LONGEST_RETRANSMISSION_TIMEOUT + 2 * self.long_round_trip);
        }
        if (self.is_progressing, self.long_round_trip) != (before.is_progressing, before.long_round_trip) {
            let limit = if self.is_progressing { LIMIT_DURING_PROGRESS } else { stall_limit };
            let _ = sockopt::set_tcp_user_timeout(socket, limit.as_millis() as u32);
        }
        if let Some(recent) = &mut self.recent_bytes {
            let kept = *recent * (1.0 - period.div_duration_f64(UNSENT_FOR));
            *recent = if has_backlog { kept + (self.arrived_bytes - before.arrived_bytes) as f64 } else { 0.0 };
            socket::limit_unsent(socket, (*recent as usize).clamp(FRAGMENT_BYTES, MOST_UNSENT_BYTES));
        }
        // A receiver that is paused or behind closes its window, and the kernel's timers then say nothing of the path.
        let reports_window = length > offset_of!(libc::tcp_info, tcpi_snd_wnd);
        let is_window_open =
            if reports_window { info.tcpi_snd_wnd >= info.tcpi_snd_mss } else { info.tcpi_unacked > 0 };
        let is_path_empty = info.tcpi_unacked + info.tcpi_retrans <= info.tcpi_sacked + info.tcpi_lost;
        // Segments that were lost before the path recovered are sent again at the old rate too, and then arrive at once.
        let has_lost_nothing =
            self.retransmitted_segments == before.retransmitted_segments || (has_progressed && is_path_empty);
        if info.tcpi_notsent_bytes > 0 && is_window_open && has_lost_nothing {
            self.held_back_for = before.held_back_for + period;
        }
        // With nothing in flight, it is only the kernel's idea of the path that keeps the data waiting.
        let is_held_back = self.held_back_for >= MEASURE_PATH_AGAIN_AFTER && is_path_empty;
        if is_held_back || (is_window_open && self.stalled_for >= FORGET_RATE_AFTER) {
            self.held_back_for = Duration::ZERO;
            restart_bbr(socket);
        }
        let busy = Duration::from_micros(self.busy_micros.saturating_sub(before.busy_micros));
        Some(LinkSample {
            period,
            busy: if is_window_open { busy.min(period) } else { Duration::ZERO },
            delivered_bytes: self.delivered_bytes.saturating_sub(before.delivered_bytes),
            sent_segments: self.sent_segments.wrapping_sub(before.sent_segments),
            retransmitted_segments: self.retransmitted_segments.wrapping_sub(before.retransmitted_segments),
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            queueing: Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into()),
            // A packet that this machine's own firewall drops is never in flight, so it is the probe timer that sends
            // the packet again.
            is_timing_out: (info.tcpi_retransmits > 0 || info.tcpi_probes > 0)
                && self.stalled_for + period >= Duration::from_micros(info.tcpi_rtt.into()) * STALLED_AFTER_ROUND_TRIPS,
            has_backlog,
        })
    }
}

/// A lost acknowledgement makes one round trip very long, which raises the deviation too. A queue makes all of them long.
fn usual_round_trip(info: &libc::tcp_info) -> Duration {
    Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_rttvar / 2).into())
}

fn long_round_trip(info: &libc::tcp_info) -> Duration {
    Duration::from_secs(usual_round_trip(info).as_secs()).min(UNACKNOWLEDGED_LIMIT)
}

/// Measures both directions of a remote driver's link.
#[derive(Debug, Default)]
pub(crate) struct DriverLinkMeter {
    sending: ProgressMeter,
    received_bytes: u64,
    received_segments: u32,
    out_of_order_segments: u32,
    delivered_segments: u32,
}

impl DriverLinkMeter {
    pub fn new() -> Self {
        Self { sending: ProgressMeter::for_interleaved_lanes(), ..Self::default() }
    }

    /// Works like [`ProgressMeter::sample`]. The counters that an older kernel lacks stay at zero.
    pub fn sample(&mut self, socket: BorrowedFd<'_>, period: Duration) -> Option<DriverLinkSample> {
        let (sending, (info, _)) = (self.sending.sample(socket, period)?, tcp_info(socket)?);
        let growth = |counter: &mut u32, now: u32| now.wrapping_sub(mem::replace(counter, now));
        let round_trip = usual_round_trip(&info);
        let received_bytes = info.tcpi_bytes_received;
        let has_delivered = growth(&mut self.delivered_segments, info.tcpi_delivered) > 0;
        Some(DriverLinkSample {
            period,
            bytes: sending.delivered_bytes
                + received_bytes.saturating_sub(mem::replace(&mut self.received_bytes, received_bytes)),
            sent: Segments { all: sending.sent_segments, after_a_loss: sending.retransmitted_segments, round_trip },
            received: Segments {
                all: growth(&mut self.received_segments, info.tcpi_data_segs_in),
                after_a_loss: growth(&mut self.out_of_order_segments, info.tcpi_rcv_ooopack),
                // The kernel times only full-size segments as they arrive.
                round_trip: match Duration::from_micros(info.tcpi_rcv_rtt.into()) {
                    Duration::ZERO => round_trip,
                    timed => timed,
                },
            },
            shortest_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            is_working_off_a_backlog: has_delivered && (info.tcpi_sacked > 0 || info.tcpi_notsent_bytes > 0),
        })
    }
}

/// BBR takes a path that has dropped many packets for a policed one, and then keeps to that rate for 48 round trips
/// without probing. At a low rate those take over ten seconds. A change of algorithm, and back, makes it start afresh.
fn restart_bbr(socket: BorrowedFd<'_>) {
    if let Ok(algorithm) = sockopt::tcp_congestion(socket)
        && algorithm.starts_with("bbr")
    {
        // Any user may choose Reno, and the machine's default.
        let _ =
            sockopt::set_tcp_congestion(socket, "reno").and_then(|()| sockopt::set_tcp_congestion(socket, &algorithm));
    }
}

/// Returns the socket's `TCP_INFO`, and how many of its bytes the kernel filled in. Older kernels know fewer of the
/// fields.
pub(super) fn tcp_info(socket: BorrowedFd<'_>) -> Option<(libc::tcp_info, usize)> {
    // SAFETY: the structure holds only integers, for which zero is a valid value.
    let mut info: libc::tcp_info = unsafe { mem::zeroed() };
    let (descriptor, mut length) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes, and `info` has the layout that this option gives.
    let status =
        unsafe { libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length) };
    (status == 0).then_some((info, length as usize))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;
    use std::thread::sleep;

    use treadle_core::protocol::timing::LINK_SAMPLE_PERIOD;

    use super::*;

    #[test]
    fn a_link_is_closed_for_a_lack_of_progress_and_not_for_a_long_recovery() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _receiver = listener.accept().unwrap();
        sender.set_nonblocking(true).unwrap();
        while sender.write(&[0; 1 << 16]).is_ok() {}

        let mut meter = ProgressMeter::default();
        let mut limit_after = |period| {
            meter.sample(sender.as_fd(), period).unwrap();
            Duration::from_millis(sockopt::tcp_user_timeout(&sender).unwrap().into())
        };
        assert_eq!(limit_after(LINK_SAMPLE_PERIOD), LIMIT_DURING_PROGRESS);
        assert!((0..1000).any(|_| limit_after(UNACKNOWLEDGED_LIMIT / 4) == UNACKNOWLEDGED_LIMIT));
    }

    #[test]
    fn a_receiver_that_stops_reading_does_not_make_its_link_bad() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _receiver = listener.accept().unwrap();
        sender.set_nonblocking(true).unwrap();
        while sender.write(&[0; 1 << 16]).is_ok() {}

        let mut meter = ProgressMeter::default();
        let mut next_sample = || {
            sleep(LINK_SAMPLE_PERIOD);
            meter.sample(sender.as_fd(), LINK_SAMPLE_PERIOD).unwrap()
        };
        assert!(next_sample().delivered_bytes > 0);
        for sample in (0..6).map(|_| next_sample()) {
            assert!(sample.has_backlog && !sample.is_bad(), "{sample:?}");
        }
    }
}
