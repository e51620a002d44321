//! Relays what a worker prints, to its node's log and to its job's driver.
//!
//! Standard output and standard error are pipes, so the output of C code and of child processes is captured too. A
//! thread that never takes the GIL reads the pipes, logs each line and hands it to the owner. The owner limits how many
//! lines go to the driver.

mod lines;
mod pipe_peeker;

use std::fs::File;
use std::os::fd::{FromRawFd, RawFd};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use rustix::event::{self, PollFd, PollFlags};
use treadle_core::protocol::message::PrintedLines;

use self::lines::PartialLine;
use self::pipe_peeker::PipePeeker;
use crate::session::{self, Session};
use crate::sync::lock;
use crate::timing::PARTIAL_LINE_TIMEOUT;
use crate::{clock, threads};

/// The most chunks that one drain reads. This empties a pipe of the largest usual size, and still lets the drain return
/// while another thread floods the pipe.
const MOST_CHUNKS_PER_DRAIN: usize = 16;
const STDOUT: usize = 0;
const STDERR: usize = 1;

static RELAY: OnceLock<Relay> = OnceLock::new();

struct Relay {
    session: Arc<Session>,
    pipes: [File; 2],
    /// The `flush` methods of Python's own two streams.
    flushes: [Py<PyAny>; 2],
    copier: Mutex<Copier>,
}

/// The state that the relay's thread shares with the threads that drain the pipes.
struct Copier {
    peeker: PipePeeker,
    partial_lines: [PartialLine; 2],
    destination: Destination,
}

/// Where lines are logged, and under which label.
struct Destination {
    log: File,
    label: String,
    /// Whether any line has been handed to the owner since the last drain.
    has_printed: bool,
}

#[pyfunction]
pub fn relay_output(py: Python<'_>, descriptors: [RawFd; 3], label: String) -> PyResult<()> {
    let flush = |stream| Ok::<_, PyErr>(py.import("sys")?.getattr(stream)?.getattr("flush")?.unbind());
    let (session, flushes) = (session::connect::current(py)?, [flush("stdout")?, flush("stderr")?]);
    // SAFETY: the caller gives these up, and they are never closed, since a static is never dropped.
    let [stdout, stderr, log] = descriptors.map(|descriptor| unsafe { File::from_raw_fd(descriptor) });
    let destination = Destination { log, label, has_printed: false };
    let copier = Mutex::new(Copier { peeker: PipePeeker::default(), partial_lines: Default::default(), destination });
    let relay = Relay { session, pipes: [stdout, stderr], flushes, copier };
    RELAY.set(relay).map_err(|_| PyRuntimeError::new_err("This worker's output is already being relayed."))?;
    buffer_c_output_by_line();
    thread::Builder::new().name("treadle-output".into()).spawn(|| RELAY.get().map(Relay::serve))?;
    Ok(())
}

#[pyfunction]
pub fn label_output(label: String) {
    if let Some(relay) = RELAY.get() {
        relay.drain();
        lock(&relay.copier).destination.label = label;
    }
}

/// Passes on all that has been printed, so that it reaches the driver ahead of the task's result.
#[pyfunction]
pub fn drain_output(py: Python<'_>) {
    // A forked child skips this. It has none of its parent's threads, and one of them may have held the copier's lock.
    if let Some(relay) = RELAY.get().filter(|relay| relay.session.is_connected()) {
        relay.flushes.iter().for_each(|flush| drop(flush.call0(py))); // A task may have closed its stream.
        relay.drain();
    }
}

#[pyfunction]
pub fn flush_c_streams(py: Python<'_>) -> std::io::Result<()> {
    py.detach(|| {
        // SAFETY: a null pointer stands for all the open streams, each of which is locked while it is flushed.
        let status = unsafe { libc::fflush(std::ptr::null_mut()) };
        if status == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
    })
}

#[pyfunction]
pub fn print_at_driver(label: String, line: String) {
    let printed = PrintedLines { label, is_stderr: true, lines: vec![line], omitted: 0 };
    if let Some(session) = session::connect::existing()
        && session.with(|owner| owner.print(clock::now(), printed)).is_ok()
    {
        session.flush();
    }
}

/// Makes the C library flush its standard output after each line. On a pipe it would otherwise wait for a full page.
fn buffer_c_output_by_line() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    // SAFETY: this is the C library's own stream, and given no buffer it makes its own.
    unsafe { libc::setvbuf(stdout, ptr::null_mut(), libc::_IOLBF, 0) };
}

impl Relay {
    /// Copies output until both pipes are closed, which happens only if a task closes both of its streams.
    fn serve(&self) {
        threads::block_signals();
        let mut open = vec![STDOUT, STDERR];
        while !open.is_empty() {
            let has_partial_line = lock(&self.copier).partial_lines.iter().any(|line| !line.is_empty());
            let mut watched: Vec<_> = open.iter().map(|&at| PollFd::new(&self.pipes[at], PollFlags::IN)).collect();
            if event::poll(&mut watched, has_partial_line.then(|| clock::timespec(PARTIAL_LINE_TIMEOUT)).as_ref())
                == Ok(0)
            {
                self.finish_lines(&mut lock(&self.copier));
            }
            open.retain(|&stream| self.copy_chunk(&mut lock(&self.copier), stream).is_ok());
        }
    }

    /// Passes on everything that is in the pipes now. This costs one system call if nothing was printed.
    fn drain(&self) {
        let mut watched = self.pipes.each_ref().map(|pipe| PollFd::new(pipe, PollFlags::IN));
        let is_quiet = event::poll(&mut watched, Some(&clock::timespec(Duration::ZERO))) == Ok(0);
        let mut copier = lock(&self.copier);
        if !is_quiet {
            [STDOUT, STDERR].into_iter().for_each(|stream| self.copy_all(&mut copier, stream));
        }
        self.finish_lines(&mut copier);
        if mem::take(&mut copier.destination.has_printed) {
            let _the_session_has_ended = self.session.with(|owner| owner.report_omissions());
        }
    }

    fn copy_all(&self, copier: &mut Copier, stream: usize) {
        for _ in 0..MOST_CHUNKS_PER_DRAIN {
            if !self.copy_chunk(copier, stream).unwrap_or(false) {
                return;
            }
        }
    }

    /// Passes on one chunk of a stream, and says whether there was one. An error means that the stream has ended.
    fn copy_chunk(
        &self,
        Copier { peeker, partial_lines, destination }: &mut Copier,
        stream: usize,
    ) -> io::Result<bool> {
        peeker.consume(&self.pipes[stream], |chunk| self.pass_on(destination, stream, partial_lines[stream].add(chunk)))
    }

    fn finish_lines(&self, Copier { partial_lines, destination, .. }: &mut Copier) {
        for (stream, line) in partial_lines.iter_mut().enumerate().filter(|(_, line)| !line.is_empty()) {
            self.pass_on(destination, stream, line.add(b"\n"));
        }
    }

    fn pass_on(&self, destination: &mut Destination, stream: usize, lines: Vec<String>) {
        let _a_full_disk_must_not_stop_the_task =
            lines::write_labelled(&mut destination.log, &destination.label, &lines);
        if !lines.is_empty() {
            destination.has_printed = true;
            let printed =
                PrintedLines { label: destination.label.clone(), is_stderr: stream == STDERR, lines, omitted: 0 };
            if self.session.with(|owner| owner.print(clock::now(), printed)).is_ok() {
                self.session.flush();
            }
        }
    }
}
