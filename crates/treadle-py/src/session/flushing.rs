//! Flushes a dropped actor's files beside calls that are about to be cut short, or says that it could not.

use std::sync::mpsc;
use std::thread;

use pyo3::prelude::*;
use treadle_core::protocol::timing::{FLUSH_LIMIT, KILLED_CALLS_LIMIT};

use crate::{descriptors, interpreter};

/// The main thread may be in a call that never returns, and that may never let go of the GIL.
pub(super) fn begin() {
    spawn(|| {
        let (sender, receiver) = mpsc::channel();
        spawn(move || _ = sender.send(Python::try_attach(|py| flush(py).is_ok())));
        let ends_within = |limit| receiver.recv_timeout(limit) == Ok(Some(true));
        let mut is_complete = ends_within(KILLED_CALLS_LIMIT);
        let mut unflushed = None;
        if !is_complete && let Some(file) = descriptors::any_file_being_written() {
            is_complete = ends_within(FLUSH_LIMIT - KILLED_CALLS_LIMIT);
            unflushed = Some(file).filter(|_| !is_complete);
        }
        let Some(session) = super::connect::existing() else { return };
        _ = session.with(|owner| {
            if let Some(file) = unflushed {
                owner.report_failed_ending(&format!(
                    "had no handle left, and was cut short in a call that kept it from flushing its files, such as {}. Wait for \
                     the call, or end the actor with kill().",
                    file.display()
                ));
            }
            owner.flush_ended(is_complete);
        });
        session.flush();
    });
}

fn spawn(run: impl FnOnce() + Send + 'static) {
    _ = thread::Builder::new().name("treadle-flush".to_owned()).spawn(run);
}

fn flush(py: Python<'_>) -> PyResult<()> {
    interpreter::call(&interpreter::import(py, "treadle._worker.wind_down")?.getattr("flush_files")?, (), None)
        .map(drop)
}
