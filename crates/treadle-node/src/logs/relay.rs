//! Copies what workers print to the output log or to standard output, in such a way that a stalled disk or reader
//! never holds up a task.

use std::io::{self, Read, Write};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Condvar, Mutex};
use std::{iter, mem, thread};

use crate::timing::LONGEST_WAIT_FOR_LOG_DISK;

/// A read takes all that the pipe holds, so that it ends where a worker's write ended.
const READ_BYTES: usize = 64 << 10;
/// A write of this size is not mixed with those of other nodes that have the same standard output.
const WRITE_BYTES: usize = libc::PIPE_BUF;
const MOST_WAITING_BYTES: usize = 1 << 20;
const NEVER_POISONED: &str = "a panic ends the node";

#[derive(Debug, Default)]
struct Queue {
    bytes: Vec<u8>,
    /// The number of bytes that were dropped after `bytes`.
    dropped: usize,
    has_pipe_closed: bool,
}

/// Two threads, of which one empties a pipe and the other writes to a log. They go on if this handle is dropped.
#[derive(Debug)]
pub struct Relay {
    /// A message comes after each write, and the channel closes after the last.
    progress: Receiver<()>,
}

impl Relay {
    pub fn start(mut pipe: impl Read + Send + 'static, mut log: impl Write + Send + 'static) -> io::Result<Self> {
        let for_reader = Arc::new((Mutex::new(Queue::default()), Condvar::new()));
        let (for_writer, (has_written, progress)) = (for_reader.clone(), mpsc::sync_channel(1));
        thread::Builder::new().name("output".into()).spawn(move || {
            let ((queue, changed), mut buffer) = (&*for_reader, vec![0; READ_BYTES]);
            let is_full = |queue: &Queue| queue.bytes.len() >= MOST_WAITING_BYTES;
            while let Ok(count @ 1..) = pipe.read(&mut buffer) {
                let is_worth_waiting = |queue: &mut Queue| is_full(queue) && queue.dropped == 0;
                let queue = queue.lock().expect(NEVER_POISONED);
                let (mut queue, _) = changed
                    .wait_timeout_while(queue, LONGEST_WAIT_FOR_LOG_DISK, is_worth_waiting)
                    .expect(NEVER_POISONED);
                if is_full(&queue) {
                    queue.dropped += count;
                } else {
                    queue.bytes.extend_from_slice(&buffer[..count]);
                    changed.notify_all();
                }
            }
            queue.lock().expect(NEVER_POISONED).has_pipe_closed = true;
            changed.notify_all();
        })?;
        thread::Builder::new().name("output-log".into()).spawn(move || {
            let (queue, changed) = &*for_writer;
            loop {
                let is_idle = |queue: &mut Queue| queue.bytes.is_empty() && !queue.has_pipe_closed;
                let waiting = changed.wait_while(queue.lock().expect(NEVER_POISONED), is_idle);
                let Queue { mut bytes, dropped, has_pipe_closed } = mem::take(&mut *waiting.expect(NEVER_POISONED));
                changed.notify_all();
                if dropped > 0 {
                    let notice =
                        format!("\n(treadle) {dropped} bytes were dropped here, because the log had stalled\n");
                    bytes.extend(notice.bytes());
                }
                for lines in in_writes(&bytes) {
                    // When the disk is full, the output is lost.
                    let _ = log.write_all(lines);
                    let _ = has_written.try_send(());
                }
                if has_pipe_closed {
                    return;
                }
            }
        })?;
        Ok(Self { progress })
    }

    /// Waits until the pipe has closed and all of it has been written, or until the log has stalled.
    pub fn finish(&self) {
        while self.progress.recv_timeout(LONGEST_WAIT_FOR_LOG_DISK).is_ok() {}
    }
}

/// Divides the bytes between lines where it can.
fn in_writes(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> {
    iter::from_fn(move || {
        let most = &rest[..rest.len().min(WRITE_BYTES)];
        let length = most.iter().rposition(|&byte| byte == b'\n').map_or(most.len(), |last| last + 1);
        rest.split_off(..length).filter(|lines| !lines.is_empty())
    })
}
