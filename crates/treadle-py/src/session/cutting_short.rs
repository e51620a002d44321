//! Stops the calls of an actor that is about to be killed, and says which file that leaves unfinished.
//!
//! Nothing is flushed or closed. The call may have written half of a file, or a retry may have written the same path since.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use treadle_core::protocol::timing::GIL_RELEASED_WITHIN;

use crate::outputs::{self, Output};
use crate::threads;
use crate::timing::LOOK_AT_CUT_CALLS_EVERY;

/// The main thread may be in a call that never returns, and that may never let go of the GIL.
pub(super) fn begin(patience: Duration) {
    spawn(move || {
        let (sender, receiver) = mpsc::channel();
        spawn(move || _ = Python::try_attach(|py| stop_between_files(py, Instant::now() + patience, &sender)));
        let output = receiver.recv_timeout(patience + GIL_RELEASED_WITHIN).unwrap_or_else(|_| outputs::list().pop());
        if let Some(session) = super::connect::existing() {
            _ = session.with(|owner| owner.cut_short(output.map(|it| it.name())));
            session.flush();
        }
    });
}

/// Keeps the GIL for good, from the first moment at which the program writes no file but scratch ones, or from the deadline.
fn stop_between_files(py: Python<'_>, deadline: Instant, report: &Sender<Option<Output>>) {
    let (mut seen, mut scratch) = (BTreeSet::<Output>::new(), BTreeSet::<PathBuf>::new());
    loop {
        outputs::note_logs(py);
        let open = outputs::list();
        // A file that was closed and has lost its name was renamed or deleted by the call, as a snapshot is.
        scratch.extend(seen.iter().filter(|it| !open.contains(it) && !it.has_its_name()).map(|it| it.path.clone()));
        let output = open.iter().find(|it| !scratch.contains(&it.path)).cloned();
        if output.is_none() || Instant::now() >= deadline {
            _ = report.send(output);
            loop {
                thread::park();
            }
        }
        seen.extend(open);
        py.detach(|| thread::sleep(LOOK_AT_CUT_CALLS_EVERY));
    }
}

fn spawn(run: impl FnOnce() + Send + 'static) {
    _ = thread::Builder::new().name("treadle-cut".to_owned()).spawn(|| {
        threads::block_signals();
        run()
    });
}
