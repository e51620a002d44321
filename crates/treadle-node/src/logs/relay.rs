//! Copies what workers print to the output log, in such a way that a stalled disk never holds up a task.

use std::io::{self, Read, Write};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;
use std::{mem, thread};

const CHUNK_BYTES: usize = 4096;
const MOST_WAITING_BYTES: usize = 1 << 20;
/// A disk that takes longer than this to make room counts as stalled, and output is dropped until it has made room.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const NEVER_POISONED: &str = "a panic ends the node";

#[derive(Debug, Default)]
struct Queue {
    bytes: Vec<u8>,
    /// The number of bytes that were dropped after `bytes`.
    dropped: usize,
}

/// Starts one thread that empties `pipe`, and one that writes to `log`.
pub fn relay(mut pipe: impl Read + Send + 'static, mut log: impl Write + Send + 'static) -> io::Result<()> {
    let for_reader = Arc::new((Mutex::new(Queue::default()), Condvar::new()));
    let for_writer = for_reader.clone();
    thread::Builder::new().name("output".into()).spawn(move || {
        let ((queue, changed), mut buffer) = (&*for_reader, [0; CHUNK_BYTES]);
        let is_full = |queue: &Queue| queue.bytes.len() >= MOST_WAITING_BYTES;
        while let Ok(count @ 1..) = pipe.read(&mut buffer) {
            let is_worth_waiting = |queue: &mut Queue| is_full(queue) && queue.dropped == 0;
            let queue = queue.lock().expect(NEVER_POISONED);
            let (mut queue, _) =
                changed.wait_timeout_while(queue, LONGEST_WAIT, is_worth_waiting).expect(NEVER_POISONED);
            if is_full(&queue) {
                queue.dropped += count;
            } else {
                queue.bytes.extend_from_slice(&buffer[..count]);
                changed.notify_all();
            }
        }
    })?;
    thread::Builder::new().name("output-log".into()).spawn(move || {
        let (queue, changed) = &*for_writer;
        loop {
            let waiting = changed.wait_while(queue.lock().expect(NEVER_POISONED), |queue| queue.bytes.is_empty());
            let Queue { mut bytes, dropped } = mem::take(&mut *waiting.expect(NEVER_POISONED));
            changed.notify_all();
            if dropped > 0 {
                bytes.extend(
                    format!("\n(treadle) {dropped} bytes were dropped here, because the disk had stalled\n").bytes(),
                );
            }
            // When the disk is full, the output is lost.
            bytes.chunks(CHUNK_BYTES).for_each(|chunk| _ = log.write(chunk));
        }
    })?;
    Ok(())
}
