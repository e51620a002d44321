//! The version that each side of a link sends in its greeting. Two processes talk only if their versions are equal.

use std::fmt;

use treadle_core::PROTOCOL_VERSION;

/// A release of Treadle and the version of its protocol, as the decimal digits of one number: 0.12.3 with protocol 45 is
/// 0_12_03_045. The release is included because releases may differ in what only Python reads, such as a job's
/// settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version(pub u32);

impl Version {
    pub const OURS: Self = Self::new(
        number(env!("CARGO_PKG_VERSION_MAJOR")),
        number(env!("CARGO_PKG_VERSION_MINOR")),
        number(env!("CARGO_PKG_VERSION_PATCH")),
        PROTOCOL_VERSION,
    );

    const fn new(major: u32, minor: u32, patch: u32, protocol: u32) -> Self {
        assert!(minor < 100 && patch < 100 && protocol < 1000);
        Self(((major * 100 + minor) * 100 + patch) * 1000 + protocol)
    }
}

const fn number(digits: &str) -> u32 {
    match u32::from_str_radix(digits, 10) {
        Ok(number) => number,
        Err(_) => panic!("each part of the crate's version is a number"),
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let protocol = self.0 % 1000;
        let release = match self.0 / 1000 {
            // Early builds of 0.1.0 send only the version of their protocol.
            0 => 100,
            release => release,
        };
        write!(f, "Treadle {}.{}.{} (protocol {protocol})", release / 10_000, release / 100 % 100, release % 100)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_named_by_its_release_and_its_protocol() {
        assert_eq!(Version::new(3, 12, 4, 45).to_string(), "Treadle 3.12.4 (protocol 45)");
        assert_eq!(Version(9).to_string(), "Treadle 0.1.0 (protocol 9)");
        let ours = format!("Treadle {} (protocol {PROTOCOL_VERSION})", env!("CARGO_PKG_VERSION"));
        assert_eq!(Version::OURS.to_string(), ours);
    }
}
