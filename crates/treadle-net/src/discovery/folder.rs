//! Creates folders that hold keys, code and objects, and that must therefore belong to one user.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use super::error::{DiscoveryError, unusable};
use crate::trust::{Trust, user_id, weak_spot};

/// Makes the folder if need be, closes it to other users, and returns its absolute path.
pub fn private_folder(path: &Path) -> Result<PathBuf, DiscoveryError> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(unusable(path))?;
    // Anyone can plant a folder or a symbolic link in /tmp, so both the name and its target must belong to this user.
    let (name, folder) = (path.symlink_metadata().map_err(unusable(path))?, path.metadata().map_err(unusable(path))?);
    if name.uid() != user_id() || folder.uid() != user_id() {
        return Err(DiscoveryError::NotOurs(path.to_owned()));
    }
    // Other users may have left code in a world-writable folder for this user to run, or may need the folder, as they
    // need /tmp.
    if folder.mode() & libc::S_IWOTH != 0 {
        return Err(DiscoveryError::Shared(path.to_owned()));
    }
    // Whoever can change a folder further up can move this one aside, and put one of their own in its place.
    let real = path.canonicalize().map_err(unusable(path))?;
    if let Some(spot) = weak_spot(path, Trust::Ourselves, None).filter(|spot| *spot != real) {
        return Err(DiscoveryError::Replaceable { path: path.to_owned(), spot });
    }
    fs::set_permissions(path, fs::Permissions::from_mode(0o700)).map_err(unusable(path))?;
    std::path::absolute(path).map_err(unusable(path))
}
