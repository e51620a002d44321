//! Reads and changes the registry's entry for a published name.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use treadle_core::protocol::publishing::{KEY_PREFIX, NameEntry};
use treadle_core::protocol::registry::{Entry, LONGEST_KEY, RegistryCall, RegistryError, RegistryReply};
use treadle_core::protocol::timing::{PROMISED_LIMIT, REGISTRY_ANSWERS_WITHIN};

use crate::calls::registry;
use crate::clock;

pub fn check(name: &str) -> PyResult<()> {
    const LONGEST: usize = LONGEST_KEY - KEY_PREFIX.len();
    match name.len() {
        1..=LONGEST => Ok(()),
        length => Err(PyValueError::new_err(format!("A published name needs 1 to {LONGEST} bytes, not {length}."))),
    }
}

fn stored(py: Python<'_>, name: &str) -> PyResult<Option<Entry>> {
    check(name)?;
    match registry::ask(py, NameEntry::call_to_read(name))? {
        RegistryReply::Entries(mut entries) => Ok(entries.pop()),
        reply => unreachable!("a read was answered by {reply:?}"),
    }
}

pub fn read(py: Python<'_>, name: &str) -> PyResult<NameEntry> {
    Ok(NameEntry::of(stored(py, name)?.as_ref()))
}

/// Makes a change atomically, and returns the entry as it was just before and just after.
pub fn change(py: Python<'_>, name: &str, change: impl Fn(&mut NameEntry)) -> PyResult<[NameEntry; 2]> {
    let mut found = stored(py, name)?;
    loop {
        let before = NameEntry::of(found.as_ref());
        let mut after = before.clone();
        change(&mut after);
        match (after != before).then(|| write(py, after.call_to_write(name, found.as_ref()))).transpose()? {
            Some((RegistryReply::Conflict(now), was_repeated))
                if !(was_repeated && NameEntry::of(now.as_ref()).shows_change(&before, &after)) =>
            {
                found = now
            }
            _ => return Ok([before, after]),
        }
    }
}

/// A driver that moves to another node does not hear how its write ended, and a short pause must cause no error. So the write is
/// repeated while there is time for an answer. Returns whether it was, since it may then be in conflict with itself.
fn write(py: Python<'_>, call: RegistryCall) -> PyResult<(RegistryReply, bool)> {
    let (repeat_until, mut was_repeated) = (clock::now() + (PROMISED_LIMIT - REGISTRY_ANSWERS_WITHIN), false);
    loop {
        match registry::answer_to(py, call.clone())? {
            Ok(reply) => return Ok((reply, was_repeated)),
            Err(RegistryError::OutcomeUnknown) if clock::now() < repeat_until => was_repeated = true,
            Err(_) if was_repeated => return Err(registry::exception(py, RegistryError::OutcomeUnknown)),
            Err(error) => return Err(registry::exception(py, error)),
        }
    }
}
