//! Creates folders that hold keys, code and objects, and that must therefore belong to one user.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::Access;

use super::error::{DiscoveryError, unusable};
use crate::trust::{Trust, user_id, weak_spot};

/// Makes the folder if need be, closes it to other users, and returns its absolute path.
pub fn private_folder(path: &Path) -> Result<PathBuf, DiscoveryError> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(unusable(path))?;
    check_existing(path)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o700)).map_err(unusable(path))?;
    std::path::absolute(path).map_err(unusable(path))
}

/// Checks that [`private_folder`] would give a folder that can be written to. It writes nothing, so a disk that takes no
/// writes just now does not hold it up.
pub fn check_private_folder(path: &Path) -> Result<(), DiscoveryError> {
    let path = &std::path::absolute(path).map_err(unusable(path))?;
    let nearest = path.ancestors().find(|it| it.symlink_metadata().is_ok()).unwrap_or(path);
    if nearest == path {
        check_existing(path)?;
    } else if let Some(spot) = weak_spot(path, Trust::Ourselves, None).filter(|spot| !is_safe_once_made(spot, nearest))
    {
        return Err(DiscoveryError::Replaceable { path: path.to_owned(), spot });
    }
    rustix::fs::access(nearest.join("."), Access::WRITE_OK).map_err(|errno| unusable(path)(errno.into()))
}

/// A folder such as /tmp is a weak spot only until this user has made a folder in it.
fn is_safe_once_made(spot: &Path, nearest: &Path) -> bool {
    let is_sticky = spot.metadata().is_ok_and(|folder| folder.mode() & libc::S_ISVTX != 0);
    is_sticky && nearest.canonicalize().is_ok_and(|nearest| nearest == spot)
}

fn check_existing(path: &Path) -> Result<(), DiscoveryError> {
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
    Ok(())
}
