//! A worker's standard output and error are pipes, so that what C code and child processes write is caught too.
//! A thread that needs no GIL copies each line to the node's log and hands it to the owner, for the driver.
//!
//! Whole lines leave a pipe only after they have been passed on. The zygote holds its other end as well, and so finds the
//! last words of a worker that crashes. A line that is still waiting for its end can be lost with the worker.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{FromRawFd, RawFd};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use std::{mem, ptr, thread};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use rustix::event::{self, PollFd, PollFlags};
use rustix::io::Errno;
use rustix::pipe::{self, SpliceFlags};
use treadle_core::message::Printed;

use crate::session::{self, Session, background};
use crate::{clock, lock};

const CHUNK_BYTES: usize = 64 << 10;
/// A longer line is split.
const LINE_BYTES: usize = 4096;
/// How long a line without an end waits for one.
const UNFINISHED_FOR: Duration = Duration::from_millis(100);
/// Enough to empty a pipe of the largest usual size, and yet return while another thread floods it.
const CHUNKS_A_DRAIN: usize = 16;

static RELAY: OnceLock<Relay> = OnceLock::new();

struct Relay {
    session: Arc<Session>,
    /// Standard output, then standard error.
    pipes: [File; 2],
    /// The `flush` methods of Python's own two streams.
    flushes: [Py<PyAny>; 2],
    to_driver: bool,
    copier: Mutex<Copier>,
}

struct Copier {
    log: File,
    label: String,
    unfinished: [Vec<u8>; 2],
    /// What a pipe is peeked at through. Most workers never print, and never make it.
    scratch: Option<(PipeReader, PipeWriter)>,
    has_printed: bool,
}

#[pyfunction]
pub fn relay_output(py: Python<'_>, descriptors: [RawFd; 3], label: String, to_driver: bool) -> PyResult<()> {
    let flush = |stream| Ok::<_, PyErr>(py.import("sys")?.getattr(stream)?.getattr("flush")?.unbind());
    let (session, flushes) = (session::connect::current(py)?, [flush("stdout")?, flush("stderr")?]);
    // SAFETY: the caller gives these up, and they are never closed, since a static is never dropped.
    let [stdout, stderr, log] = descriptors.map(|descriptor| unsafe { File::from_raw_fd(descriptor) });
    let (unfinished, scratch, has_printed) = Default::default();
    let copier = Mutex::new(Copier { log, label, unfinished, scratch, has_printed });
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
        lock(&relay.copier).label = label;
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
        let mut open = vec![0, 1];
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
        for stream in (0..self.pipes.len()).filter(|_| !is_quiet) {
            (0..CHUNKS_A_DRAIN).take_while(|_| self.copy_chunk(&mut copier, stream).is_ok_and(|more| more)).count();
        }
        self.finish_lines(&mut copier);
        if mem::take(&mut copier.has_printed) {
            let _the_session_has_ended = self.session.with(|owner| owner.report_omissions());
        }
    }

    /// Says whether there was one. An error is the end of the stream.
    fn copy_chunk(&self, copier: &mut Copier, stream: usize) -> io::Result<bool> {
        let scratch = match &mut copier.scratch {
            Some(scratch) => scratch,
            none => none.insert(io::pipe()?),
        };
        let mut chunk = match pipe::tee(&self.pipes[stream], &scratch.1, CHUNK_BYTES, SpliceFlags::NONBLOCK) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(Errno::AGAIN | Errno::INTR) => return Ok(false),
            count => vec![0; count?],
        };
        scratch.0.read_exact(&mut chunk)?;
        let lines = split_lines(&mut copier.unfinished[stream], &chunk);
        self.pass_on(copier, stream, lines);
        (&self.pipes[stream]).read_exact(&mut chunk)?;
        Ok(true)
    }

    fn finish_lines(&self, copier: &mut Copier) {
        for stream in 0..self.pipes.len() {
            if !copier.unfinished[stream].is_empty() {
                let lines = split_lines(&mut copier.unfinished[stream], b"\n");
                self.pass_on(copier, stream, lines);
            }
        }
    }

    fn pass_on(&self, copier: &mut Copier, stream: usize, lines: Vec<String>) {
        let _a_full_disk_must_not_stop_the_task = copier.write_to_log(&lines);
        if self.to_driver && !lines.is_empty() {
            copier.has_printed = true;
            let printed = Printed { label: copier.label.clone(), is_stderr: stream == 1, lines, omitted: 0 };
            if self.session.with(|owner| owner.print(clock::now(), printed)).is_ok() {
                self.session.flush();
            }
        }
    }
}

impl Copier {
    /// All of a node's workers share one pipe, which keeps a write in one piece only up to `PIPE_BUF`.
    fn write_to_log(&mut self, lines: &[String]) -> io::Result<()> {
        let mut batch = String::new();
        for line in lines {
            let labelled = ["(", &self.label, ") ", line, "\n"];
            if batch.len() + labelled.iter().map(|part| part.len()).sum::<usize>() > pipe::PIPE_BUF {
                self.log.write_all(batch.as_bytes())?;
                batch.clear();
            }
            batch.extend(labelled);
        }
        self.log.write_all(batch.as_bytes())
    }
}

/// Adds `chunk` to the line so far, and returns the lines that are then complete.
fn split_lines(unfinished: &mut Vec<u8>, chunk: &[u8]) -> Vec<String> {
    let mut lines = Vec::new();
    for &byte in chunk {
        let starts_a_character = byte & 0xc0 != 0x80;
        let is_full = unfinished.len() >= if starts_a_character { LINE_BYTES } else { LINE_BYTES + 3 };
        if byte == b'\n' || is_full {
            lines.push(String::from_utf8_lossy(&mem::take(unfinished)).into_owned());
        }
        unfinished.extend((byte != b'\n').then_some(byte));
    }
    lines
}
