//! Collects the name, user, host and pid under which a driver's job appears in `treadle jobs` and on the dashboard.

use std::collections::HashMap;
use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;
use std::{env, process};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::job::JobOrigin;
use treadle_net::{host_name, unix_seconds};

pub fn of_this_process(py: Python<'_>, settings: &HashMap<String, String>) -> PyResult<JobOrigin> {
    let name = variable("TREADLE_JOB_NAME").or_else(|| script(py));
    let login = || py.import("getpass").and_then(|getpass| getpass.call_method0("getuser")?.extract()).ok();
    let user = variable("TREADLE_USER").or_else(login);
    Ok(JobOrigin {
        name: JobOrigin::truncate_name(name.as_deref().unwrap_or("python")),
        user: JobOrigin::truncate_name(user.as_deref().unwrap_or("unknown")),
        host: host_name(),
        pid: process::id(),
        started: unix_seconds(),
        submission: env::var("TREADLE_SUBMISSION").ok().and_then(|id| JobId::parse(&id)),
        life: life_of_command(),
        is_leased: variable("TREADLE_LEASED").is_some(),
        // This is off by default for the reasons that are given beside the `idempotent` option, in `_options`.
        is_idempotent: env::var_os("TREADLE_IDEMPOTENT").is_some_and(|value| value == "1"),
        priority: setting(settings, "priority", "TREADLE_PRIORITY")?,
        patience: setting(settings, "patience", "TREADLE_PATIENCE")?,
    })
}

/// Parses an argument of `init`, or else the variable that stands for it.
fn setting<T: FromStr<Err: Display> + Default>(
    given: &HashMap<String, String>,
    keyword: &str,
    name: &str,
) -> PyResult<T> {
    let (source, text) = match (given.get(keyword).cloned(), variable(name)) {
        (Some(text), _) => ("init()", text),
        (None, Some(text)) => (name, text),
        (None, None) => return Ok(T::default()),
    };
    text.parse().map_err(|error| PyValueError::new_err(format!("In {source}, {error}.")))
}

fn life_of_command() -> Option<(JobId, u32)> {
    let text = variable("TREADLE_LIFE")?;
    let (job, number) = text.split_once(' ')?;
    Some((JobId::parse(job)?, number.parse().ok()?))
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

fn script(py: Python<'_>) -> Option<String> {
    let first: String = py.import("sys").and_then(|sys| sys.getattr("argv")?.get_item(0)?.extract()).ok()?;
    Some(Path::new(&first).file_name()?.to_str()?.to_owned()).filter(|name| !name.starts_with('-'))
}
