//! Tokens let a browser or Prometheus look at a cluster without having its key. A token consists of its expiry time and
//! an HMAC over that time and its scope, so any node can check a token and no node stores any.

use crate::key::{ClusterKey, Purpose};

/// What a token lets its bearer see. No token lets its bearer change anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Dashboard,
    /// The list of the nodes' addresses, for Prometheus.
    Targets,
    /// The dashboard, together with jobs' commands, errors and output.
    DashboardWithDetails,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("The token is missing, or is not one of this cluster's")]
    Wrong,
    #[error("The token has expired")]
    Expired,
}

/// The times `expires` and `now` are in seconds since 1970.
impl Scope {
    pub fn issue(self, key: &ClusterKey, expires: u64) -> String {
        format!("{expires:x}-{}", hex::encode(key.prove(Purpose::Token, &self.claims(expires))))
    }

    pub fn check(self, key: &ClusterKey, token: &str, now: u64) -> Result<(), Refusal> {
        let parse = |(expires, proof)| Some((u64::from_str_radix(expires, 16).ok()?, hex::decode(proof).ok()?));
        match token.split_once('-').and_then(parse) {
            Some((expires, proof)) if key.accepts(Purpose::Token, &self.claims(expires), &proof) => {
                (now < expires).then_some(()).ok_or(Refusal::Expired)
            }
            _ => Err(Refusal::Wrong),
        }
    }

    fn claims(self, expires: u64) -> Vec<u8> {
        [&[self as u8][..], &expires.to_le_bytes()].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_holds_for_one_key_and_one_scope_until_it_expires() {
        let key = ClusterKey::generate();
        let token = Scope::Dashboard.issue(&key, 0x10);
        assert_eq!(Scope::Dashboard.check(&key, &token, 0x0f), Ok(()));
        assert_eq!(Scope::Dashboard.check(&key, &token, 0x10), Err(Refusal::Expired));
        assert_eq!(Scope::Targets.check(&key, &token, 0), Err(Refusal::Wrong));
        assert_eq!(Scope::Dashboard.check(&ClusterKey::generate(), &token, 0), Err(Refusal::Wrong));
        for forged in [&token.replacen("10-", "20-", 1), &token[..token.len() - 2], "10-", "-", ""] {
            assert_eq!(Scope::Dashboard.check(&key, forged, 0), Err(Refusal::Wrong), "{forged}");
        }
    }
}
