//! Calls the functions of `treadle._hooks`, which do the work that is better written in Python, such as building
//! exceptions. `Hooks` in `_native.pyi` lists them.

use std::fmt::Display;

use pyo3::prelude::*;

use crate::interpreter::{self, Arguments, Cached};

pub fn call<'py>(py: Python<'py>, name: &str, arguments: impl Arguments<'py>) -> PyResult<Bound<'py, PyAny>> {
    static HOOKS: Cached<Py<PyAny>> = Cached::new();
    let hooks = HOOKS.get_or_compute(|| interpreter::import(py, "treadle._hooks").map(Bound::unbind))?;
    interpreter::call(&hooks.bind(py).getattr(name)?, arguments, None)
}

/// Calls a hook that returns an exception. If the hook itself raises, that exception is returned instead.
pub fn error<'py>(py: Python<'py>, name: &str, arguments: impl Arguments<'py>) -> PyErr {
    call(py, name, arguments).map_or_else(|raised| raised, PyErr::from_value)
}

/// An error that the extension itself finds. Python chooses the exception class for each kind.
#[derive(Clone, Copy, Debug)]
pub enum Problem {
    Timeout,
    Backpressure,
    PendingCalls,
    StaleRef,
    Disconnected,
    Stopped,
    Corrupt,
    Unreachable,
    Refused,
    OutOfMemory,
}

impl Problem {
    /// Builds the exception. This runs Python code, so the caller must hold no lock.
    pub fn error(self, message: impl Display) -> PyErr {
        let name = match self {
            Self::Timeout => "timeout",
            Self::Backpressure => "backpressure",
            Self::PendingCalls => "pending_calls",
            Self::StaleRef => "stale_ref",
            Self::Disconnected => "disconnected",
            Self::Stopped => "stopped",
            Self::Corrupt => "corrupt",
            Self::Unreachable => "unreachable",
            Self::Refused => "refused",
            Self::OutOfMemory => "out_of_memory",
        };
        Python::attach(|py| error(py, "problem_error", (name, message.to_string())))
    }
}
