//! Damages an encoding in the ways that are most likely to confuse a decoder: by changing its tags, lengths and counts.

use fastrand::Rng;
use treadle_core::protocol::wire;

use crate::generate::boundary_number;

/// Returns `original` with up to three mutations. The result may happen to equal the original.
pub fn mutated(rng: &mut Rng, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..rng.u8(1..4) {
        // Half of the positions are near the start, where the structure is. A long payload would otherwise take them all.
        let reach = if rng.bool() { bytes.len().min(64) } else { bytes.len() };
        let start = rng.usize(..=reach);
        let (replaced, replacement) = match rng.u8(..8) {
            0 => (1, vec![bytes.get(start).map_or(0, |byte| byte ^ 1 << rng.u8(..8))]),
            1 => (1, vec![rng.u8(..40)]),
            2 => (1, wire::to_bytes(&boundary_number(rng))),
            3 => (4, (boundary_number(rng) as u32).to_le_bytes().into()),
            4 => (8, boundary_number(rng).to_le_bytes().into()),
            5 => (rng.usize(1..16), Vec::new()),
            6 => (0, original.iter().copied().skip(rng.usize(..=original.len())).take(rng.usize(..32)).collect()),
            _ => (bytes.len(), Vec::new()),
        };
        bytes.splice(start..bytes.len().min(start + replaced), replacement);
    }
    bytes
}
