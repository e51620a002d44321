//! Checks the folder for the job history before a node starts, since the node itself uses it only once a job has run.

use treadle_net::discovery::{DiscoveryError, check_private_folder};

use super::Error;
use super::options::NodeOptions;

/// Refuses a folder that the user named and that a node could not use. The default folder gets only a warning, because
/// a node needs no home folder.
pub fn check(options: &NodeOptions) -> Result<(), Error> {
    let Some(path) = options.lasting_history_dir() else { return Ok(()) };
    let cause = match check_private_folder(&path) {
        Ok(()) => return Ok(()),
        Err(DiscoveryError::Unusable { source, .. }) => source.to_string(),
        Err(_) => "another user owns it, or can write to it or replace it".to_owned(),
    };
    let error = Error::HistoryFolder { path, cause };
    if options.history_dir.is_some() {
        return Err(error);
    }
    tell!("warning: {error}");
    Ok(())
}
