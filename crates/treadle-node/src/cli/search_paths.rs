//! Keeps the processes that a node starts from loading code out of places that other users of the machine can write to.
//!
//! Those processes inherit the node's environment. An empty or relative entry in one of its search paths, as
//! `PYTHONPATH=$PYTHONPATH:/opt/lib` leaves, would stand for whichever folder is current when it is searched.

use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use treadle_net::trust::{Trust, weak_spot};

/// Each variable, with the value that makes it search nothing of the user's. An empty `PATH` means the current folder.
const SEARCH_PATHS: [(&str, &str); 4] =
    [("PATH", "/usr/bin:/bin"), ("PYTHONPATH", ""), ("LD_LIBRARY_PATH", ""), ("PYTHONPYCACHEPREFIX", "")];

/// Returns the variables to set for every process that the node starts.
pub fn safe_variables(python: &Path) -> Vec<(String, PathBuf)> {
    // Whoever can replace the Python that the operator chose runs every task already. Leaving out the rest of that place,
    // such as a virtual environment in a CI checkout, would only make tasks find other programs of the same names.
    let accepted = python.is_absolute().then(|| weak_spot(python, Trust::ItsOwners, None)).flatten();
    let made_safe = |(name, nothing): (&str, &str)| {
        let value = env::var_os(name).filter(|value| !value.is_empty() || name == "PATH")?;
        let entries =
            env::join_paths(env::split_paths(&value).filter_map(|entry| safe_entry(name, entry, accepted.as_deref())));
        let value = entries.ok().filter(|value| !value.is_empty()).unwrap_or_else(|| OsString::from(nothing));
        Some((name.to_owned(), value.into()))
    };
    let mut variables: Vec<_> = SEARCH_PATHS.into_iter().filter_map(made_safe).collect();
    // Python runs the .pth files in the user's own site-packages, and a container's HOME is often /tmp.
    let user_base = env::var_os("PYTHONUSERBASE").filter(|base| !base.is_empty()).map(PathBuf::from);
    let user_base = user_base.or_else(|| Some(env::home_dir()?.join(".local")));
    if user_base.is_some_and(|base| base.is_relative() || weak_spot(&base, Trust::ItsOwners, None).is_some()) {
        variables.push(("PYTHONNOUSERSITE".to_owned(), "1".into()));
    }
    variables
}

/// Finds a program in the `PATH` of these variables.
pub fn find_program(program: &Path, variables: &[(String, PathBuf)]) -> Option<PathBuf> {
    let path = variables.iter().find(|(name, _)| name == "PATH").map(|(_, value)| value);
    which::which_in(program, path, env::current_dir().unwrap_or_else(|_| "/".into())).ok()
}

fn safe_entry(variable: &str, entry: PathBuf, accepted: Option<&Path>) -> Option<PathBuf> {
    // The dynamic linker replaces this word with the folder of the library that is searching.
    if entry.starts_with("$ORIGIN") || entry.starts_with("${ORIGIN}") {
        return Some(entry);
    }
    let trust = if entry.is_absolute() { Trust::ItsOwners } else { Trust::Ourselves };
    let entry = if entry.is_absolute() { entry } else { env::current_dir().ok()?.join(entry) };
    let Some(spot) = weak_spot(&entry, trust, None).filter(|spot| Some(&**spot) != accepted) else {
        return Some(entry);
    };
    tracing::warn!("left {} out of {variable}, because other users can change {}", entry.display(), spot.display());
    None
}
