//! A worker's standard output and error are pipes, so that what C code and child processes write is caught too.
//! A thread that needs no GIL copies each line to the node's log and hands it to the owner, for the driver.

mod lines;
mod peephole;

use std::fs::File;
use std::os::fd::{FromRawFd, RawFd};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use rustix::event::{self, PollFd, PollFlags};
use treadle_core::protocol::message::PrintedLines;

use self::lines::Unfinished;
use self::peephole::Peephole;
use crate::session::{self, Session, background};
use crate::{clock, lock};

/// How long a line without an end waits for one.
const UNFINISHED_FOR: Duration = Duration::from_millis(100);
/// Enough to empty a pipe of the largest usual size, and yet return while another thread floods it.
const CHUNKS_A_DRAIN: usize = 16;
const STDOUT: usize = 0;
const STDERR: usize = 1;

static RELAY: OnceLock<Relay> = OnceLock::new();

struct Relay {
    session: Arc<Session>,
    pipes: [File; 2],
    /// The `flush` methods of Python's own two streams.
    flushes: [Py<PyAny>; 2],
    to_driver: bool,
    copier: Mutex<Copier>,
}

struct Copier {
    peephole: Peephole,
    unfinished: [Unfinished; 2],
    outlet: Outlet,
}

struct Outlet {
    log: File,
    label: String,
    has_printed: bool,
}

#[pyfunction]
pub fn relay_output(py: Python<'_>, descriptors: [RawFd; 3], label: String, to_driver: bool) -> PyResult<()> {
    let flush = |stream| Ok::<_, PyErr>(py.import("sys")?.getattr(stream)?.getattr("flush")?.unbind());
    let (session, flushes) = (session::connect::current(py)?, [flush("stdout")?, flush("stderr")?]);
    // SAFETY: the caller gives these up, and they are never closed, since a static is never dropped.
    let [stdout, stderr, log] = descriptors.map(|descriptor| unsafe { File::from_raw_fd(descriptor) });
    let outlet = Outlet { log, label, has_printed: false };
    let copier = Mutex::new(Copier { peephole: Peephole::default(), unfinished: Default::default(), outlet });
    let relay = Relay { session, pipes: [stdout, stderr], flushes, to_driver, copier };
    RELAY.set(relay).map_err(|_| PyRuntimeError::new_err("This worker's output is already being relayed."))?;
    buffer_c_output_by_line();
    thread::Builder::new().name("treadle-output".into()).spawn(|| RELAY.get().map(Relay::serve))?;
    Ok(())
}

#[pyfunction]
pub fn label_output(label: String) {
    if let Some(relay) = RELAY.get() {
        relay.drain();
        lock(&relay.copier).outlet.label = label;
    }
}

/// Passes on all that has been printed, so that it reaches the driver ahead of the task's result.
#[pyfunction]
pub fn drain_output(py: Python<'_>) {
    // A forked child has none of this process's threads, and one of them may have been holding the copier.
    if let Some(relay) = RELAY.get().filter(|relay| relay.session.ledger.is_open()) {
        relay.flushes.iter().for_each(|flush| drop(flush.call0(py))); // A task may have closed its stream.
        relay.drain();
    }
}

/// The C library would otherwise hold a pipe's output back until it had a page of it.
fn buffer_c_output_by_line() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    // SAFETY: this is the C library's own stream, and given no buffer it makes its own.
    unsafe { libc::setvbuf(stdout, ptr::null_mut(), libc::_IOLBF, 0) };
}

impl Relay {
    /// The zygote keeps no writing end, so this ends if a task closes both streams.
    fn serve(&self) {
        background::leave_signals_to_python();
        let mut open = vec![STDOUT, STDERR];
        while !open.is_empty() {
            let is_unfinished = lock(&self.copier).unfinished.iter().any(|line| !line.is_empty());
            let mut watched: Vec<_> = open.iter().map(|&at| PollFd::new(&self.pipes[at], PollFlags::IN)).collect();
            if event::poll(&mut watched, is_unfinished.then(|| clock::timespec(UNFINISHED_FOR)).as_ref()) == Ok(0) {
                self.finish_lines(&mut lock(&self.copier));
            }
            open.retain(|&stream| self.copy_chunk(&mut lock(&self.copier), stream).is_ok());
        }
    }

    /// One system call, when nothing was printed.
    fn drain(&self) {
        let mut watched = self.pipes.each_ref().map(|pipe| PollFd::new(pipe, PollFlags::IN));
        let is_quiet = event::poll(&mut watched, Some(&clock::timespec(Duration::ZERO))) == Ok(0);
        let mut copier = lock(&self.copier);
        if !is_quiet {
            [STDOUT, STDERR].into_iter().for_each(|stream| self.copy_all(&mut copier, stream));
        }
        self.finish_lines(&mut copier);
        if mem::take(&mut copier.outlet.has_printed) {
            let _the_session_has_ended = self.session.with(|owner| owner.report_omissions());
        }
    }

    fn copy_all(&self, copier: &mut Copier, stream: usize) {
        for _ in 0..CHUNKS_A_DRAIN {
            if !self.copy_chunk(copier, stream).unwrap_or(false) {
                return;
            }
        }
    }

    /// Says whether there was one. An error is the end of the stream.
    fn copy_chunk(&self, Copier { peephole, unfinished, outlet }: &mut Copier, stream: usize) -> io::Result<bool> {
        peephole.consume(&self.pipes[stream], |chunk| self.pass_on(outlet, stream, unfinished[stream].add(chunk)))
    }

    fn finish_lines(&self, Copier { unfinished, outlet, .. }: &mut Copier) {
        for (stream, line) in unfinished.iter_mut().enumerate().filter(|(_, line)| !line.is_empty()) {
            self.pass_on(outlet, stream, line.add(b"\n"));
        }
    }

    fn pass_on(&self, outlet: &mut Outlet, stream: usize, lines: Vec<String>) {
        let _a_full_disk_must_not_stop_the_task = lines::write_labelled(&mut outlet.log, &outlet.label, &lines);
        if self.to_driver && !lines.is_empty() {
            outlet.has_printed = true;
            let printed = PrintedLines { label: outlet.label.clone(), is_stderr: stream == STDERR, lines, omitted: 0 };
            if self.session.with(|owner| owner.print(clock::now(), printed)).is_ok() {
                self.session.flush();
            }
        }
    }
}
