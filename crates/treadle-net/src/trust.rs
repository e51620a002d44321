//! Decides whether another user of this machine could choose what a path leads to.
//!
//! Code, configuration and keys are loaded only from paths that pass this test, and private files are kept only there.
//! A path is judged by every folder and link on the way to it, because whoever can change one of those can put
//! something else at the path. A path that does not exist yet is judged by who could create it.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use nix::unistd::{Group, User};

use crate::system;

/// The kernel follows no more links than this in one path.
const MOST_LINKS: u32 = 40;
/// The kernel shows this id in place of any user or group that it cannot map.
const NOBODY: u32 = 65534;

/// Whom a path may depend on, besides root, this process's user and the job's user.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// Nobody.
    Ourselves,
    /// The owners and groups of a place that an operator or a job has named, such as a shared installation. That excludes
    /// a place which anyone could have taken first, as they can in /tmp.
    ItsOwners,
}

/// Returns the first folder or file on the way to `path` through which an untrusted user could change what is there.
/// `job_user` is what [`this_user`] gave on the job's own machine.
pub fn weak_spot(path: &Path, trust: Trust, job_user: Option<&str>) -> Option<PathBuf> {
    Walk::along(path, trust, job_user).err()
}

/// Whether any user of the machine can read the file.
pub fn is_public(path: &Path) -> bool {
    let is_reachable = !Walk::along(path, Trust::ItsOwners, None).is_ok_and(|walk| walk.is_sheltered());
    is_reachable && path.metadata().is_ok_and(|file| file.mode() & libc::S_IROTH != 0)
}

/// Describes this process's user, so that another machine can tell whether it has the same one.
pub fn this_user() -> Option<String> {
    describe_user(user_id())
}

pub fn user_name() -> Option<String> {
    User::from_uid(user_id().into()).ok()?.map(|user| user.name)
}

/// Returns a text that is equal in two processes if `path` leads both to the very same file or folder, on one machine
/// or on a shared file system.
///
/// Unrelated file systems repeat each other's inode numbers, so the text also names everyone who can write to the file.
/// If they have no names, as when anyone can write, the text is tied to this machine and to the file's device.
pub fn identity(path: &Path) -> Option<String> {
    let file = path.metadata().ok()?;
    let place = || Some(format!("{} {}", file.dev(), system::boot_id()?));
    Some(format!("{} {}", file.ino(), name_writers(&file).or_else(place)?))
}

fn name_writers(file: &Metadata) -> Option<String> {
    if file.mode() & libc::S_IWOTH != 0 || file.uid() == NOBODY {
        return None;
    }
    let owner = describe_user(file.uid())?;
    if file.mode() & libc::S_IWGRP == 0 {
        return Some(owner);
    }
    let group = Group::from_gid(file.gid().into()).ok()?.filter(|_| file.gid() != NOBODY)?;
    Some(format!("{owner}:{} {}", group.gid, group.name))
}

pub fn user_id() -> u32 {
    rustix::process::geteuid().as_raw()
}

/// A number alone may stand for different people on two machines, so the name is included.
fn describe_user(id: u32) -> Option<String> {
    User::from_uid(id.into()).ok()?.map(|user| format!("{id} {}", user.name))
}

struct Walk<'a> {
    trust: Trust,
    job_user: Option<&'a str>,
    /// The folders from the root down to where the walk has come. None of them is a link.
    steps: Vec<(PathBuf, Metadata)>,
    links: u32,
}

impl<'a> Walk<'a> {
    fn along(path: &Path, trust: Trust, job_user: Option<&'a str>) -> Result<Self, PathBuf> {
        let root = PathBuf::from("/");
        let (Ok(absolute), Ok(metadata)) = (std::path::absolute(path), root.metadata()) else {
            return Err(path.into());
        };
        let mut walk = Self { trust, job_user, steps: vec![(root, metadata)], links: 0 };
        walk.follow(&absolute)?;
        if walk.is_open() { Err(walk.here().0.clone()) } else { Ok(walk) }
    }

    /// Goes as far along `path` as exists, and returns whether that is all of it.
    fn follow(&mut self, path: &Path) -> Result<bool, PathBuf> {
        for component in path.components() {
            match component {
                Component::RootDir => self.steps.truncate(1),
                Component::ParentDir => self.steps.truncate((self.steps.len() - 1).max(1)),
                Component::Normal(name) if !self.enter(self.here().0.join(name))? => return Ok(false),
                _ => {}
            }
        }
        Ok(true)
    }

    fn enter(&mut self, path: PathBuf) -> Result<bool, PathBuf> {
        let Ok(entry) = path.symlink_metadata() else { return Ok(false) };
        let (folder, metadata) = self.here();
        let is_open = self.is_open();
        // In a folder with the sticky bit, others can add entries of their own, but cannot replace ours.
        if is_open && metadata.mode() & libc::S_ISVTX == 0 {
            return Err(folder.clone());
        }
        if (is_open || self.trust == Trust::Ourselves) && !self.is_ours(entry.uid()) {
            return Err(path);
        }
        if !entry.is_symlink() {
            self.steps.push((path, entry));
            return Ok(true);
        }
        self.links += 1;
        let target = path.read_link().ok().filter(|_| self.links <= MOST_LINKS).ok_or(path)?;
        self.follow(&target)
    }

    fn here(&self) -> &(PathBuf, Metadata) {
        self.steps.last().expect("the root is never left")
    }

    /// Whether untrusted users can write to the place that the walk has come to.
    fn is_open(&self) -> bool {
        let (_, place) = self.here();
        let by_group = || self.trust == Trust::Ourselves && place.mode() & libc::S_IWGRP != 0 && !has_own_group(place);
        !self.is_sheltered() && (place.mode() & libc::S_IWOTH != 0 || by_group())
    }

    /// Whether a folder further up keeps out all users but its owner.
    fn is_sheltered(&self) -> bool {
        self.steps.iter().rev().skip(1).any(|(_, folder)| folder.mode() & (libc::S_IXGRP | libc::S_IXOTH) == 0)
    }

    /// In a user namespace root's files show another owner, which is then the owner of the root folder too.
    fn is_ours(&self, owner: u32) -> bool {
        [0, user_id(), self.steps[0].1.uid()].contains(&owner)
            || self.job_user.is_some_and(|user| describe_user(owner).is_some_and(|owner| owner == user))
    }
}

/// Whether the file's group is root's, or is the group that many systems make for each user alone.
fn has_own_group(file: &Metadata) -> bool {
    let names = || Some((User::from_uid(file.uid().into()).ok()??.name, Group::from_gid(file.gid().into()).ok()??));
    file.gid() == 0 || names().is_some_and(|(user, group)| group.name == user && group.mem.iter().all(|it| *it == user))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    fn folder(path: PathBuf, mode: u32) -> PathBuf {
        fs::create_dir_all(&path).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        path
    }

    #[test]
    fn a_path_is_as_weak_as_the_weakest_place_on_the_way() {
        let scratch = tempfile::tempdir_in("/tmp").unwrap();
        let top = folder(scratch.path().canonicalize().unwrap(), 0o755);
        let (open, sticky) = (folder(top.join("open"), 0o777), folder(top.join("sticky"), 0o1777));
        let [in_open, in_sticky] = [&open, &sticky].map(|parent| folder(parent.join("ours"), 0o700));
        symlink("open/ours", top.join("link")).unwrap();
        symlink("loop", top.join("loop")).unwrap();
        for trust in [Trust::Ourselves, Trust::ItsOwners] {
            let weak_spot = |path: &Path| weak_spot(path, trust, None);
            assert_eq!(weak_spot(&in_sticky), None);
            assert_eq!(weak_spot(&in_sticky.join("missing")), None);
            assert_eq!(weak_spot(&sticky), Some(sticky.clone()));
            assert_eq!(weak_spot(&sticky.join("missing")), Some(sticky.clone()));
            assert_eq!(weak_spot(&in_sticky.join("..")), Some(sticky.clone()));
            assert_eq!(weak_spot(&in_open), Some(open.clone()));
            assert_eq!(weak_spot(&top.join("link")), Some(open.clone()));
            assert_eq!(weak_spot(&top.join("loop")), Some(top.join("loop")));
        }
        folder(top, 0o700);
        assert_eq!(weak_spot(&in_open, Trust::Ourselves, None), None, "nobody else can get that far");
    }
}
