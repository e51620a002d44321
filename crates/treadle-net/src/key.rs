//! The cluster key, which is a cluster's only secret. Anyone who has the key can run code on every node.

use std::ffi::OsString;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::{constant_time, hmac};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::trust::{self, Trust};

const SHORTEST_SECRET: usize = 16;

pub(crate) type Proof = [u8; 32];

/// Separates the uses of the key, so that a proof made for one purpose is useless for another.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Purpose {
    Caller,
    Answerer,
    Heartbeat,
    Fingerprint,
    Token,
    Machine,
}

/// A key can be serialised, so that a process can give it to its own child through a pipe.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Source", into = "Source")]
pub struct ClusterKey(hmac::Key, Arc<Source>);

#[derive(Clone, Serialize, Deserialize)]
struct Source {
    secret: Vec<u8>,
    file: Option<OsString>,
}

impl From<Source> for ClusterKey {
    fn from(source: Source) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &source.secret), source.into())
    }
}

impl From<ClusterKey> for Source {
    fn from(key: ClusterKey) -> Self {
        Arc::unwrap_or_clone(key.1)
    }
}

impl fmt::Debug for ClusterKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ClusterKey").finish_non_exhaustive()
    }
}

impl ClusterKey {
    /// Returns a random key that no other process has.
    pub fn generate() -> Self {
        Self::from_secret(&crate::random::<32>())
    }

    /// Writes a new key to a new file that only this user can read.
    pub fn create(path: &Path) -> Result<Self> {
        let secret = hex::encode(crate::random::<32>());
        let file = File::options().write(true).create_new(true).mode(0o600).open(path);
        file.and_then(|mut file| writeln!(file, "{secret}")).map_err(|cause| bad_file(path, cause))?;
        Ok(Self::from_secret(secret.as_bytes()))
    }

    /// Loads a key from any file that has enough random bytes. White space around the bytes is ignored. The file may be
    /// shared with a group, whose members then hold the key, but not with every user of the machine.
    pub fn load(path: &Path) -> Result<Self> {
        let contents = fs::read(path).map_err(|cause| bad_file(path, cause))?;
        let secret = contents.trim_ascii();
        if secret.len() < SHORTEST_SECRET {
            return Err(bad_file(path, io::Error::other(format!("it must hold {SHORTEST_SECRET} bytes or more"))));
        }
        if let Some(spot) = trust::weak_spot(path, Trust::ItsOwners, None) {
            let cause = format!("another user may have put it there, through {}. Use a private folder", spot.display());
            return Err(bad_file(path, io::Error::other(cause)));
        }
        if trust::is_public(path) {
            return Err(bad_file(
                path,
                io::Error::other("every user of this machine can read it. Run `chmod 600` on it"),
            ));
        }
        Ok(Source { secret: secret.to_vec(), file: std::path::absolute(path).ok().map(Into::into) }.into())
    }

    /// Returns the file from which the key was loaded.
    pub fn file(&self) -> Option<&Path> {
        self.1.file.as_ref().map(Path::new)
    }

    /// Returns a value that tells clusters apart, and reveals nothing about the key.
    pub fn fingerprint(&self) -> [u8; 8] {
        *self.prove(Purpose::Fingerprint, &[]).first_chunk().expect("a proof is longer")
    }

    /// Whether the file holds this key.
    pub fn is_in(&self, file: &Path) -> bool {
        Self::load(file).is_ok_and(|it| it.fingerprint() == self.fingerprint())
    }

    fn from_secret(secret: &[u8]) -> Self {
        Source { secret: secret.to_vec(), file: None }.into()
    }

    pub(crate) fn prove(&self, purpose: Purpose, subject: &[u8]) -> Proof {
        let mut context = hmac::Context::with_key(&self.0);
        context.update(&[purpose as u8]);
        context.update(subject);
        context.sign().as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub(crate) fn accepts(&self, purpose: Purpose, subject: &[u8], proof: &[u8]) -> bool {
        constant_time::verify_slices_are_equal(&self.prove(purpose, subject), proof).is_ok()
    }
}

fn bad_file(path: &Path, cause: io::Error) -> Error {
    Error::KeyFile { path: path.to_owned(), cause }
}
