//! Finds out how large a task's stored inputs are, before any of them is read.
//!
//! A record's mean piece says little, since one reducer of a shuffle may get twenty times the others' share. The node knows the
//! size of each piece that it holds, and a task is placed beside its inputs, so those are added up. A piece that is held only
//! elsewhere is taken to be as much above its record's mean as the pieces here are.

use std::cmp::Reverse;

use crate::node::reader::BULK_FROM_BYTES;
use crate::node::store::PartTable;
use crate::protocol::message::{InputIndices, Sources};
use crate::protocol::outcome::Outcome;
use crate::protocol::scale::Scale;

/// A list of up to this many inputs is looked at piece by piece for every task, and the size of each piece is kept.
const MOST_ITEMISED_INPUTS: usize = 64;
/// In a longer list, this many evenly spaced records and this many of the largest show whether a task's inputs may be bulk.
/// Only then are all of them looked at, so a shuffle of tiny pieces costs the core loop nothing for each.
const PROBES: usize = 32;
/// Fewer pieces than this say too little about their siblings on other nodes.
const LEAST_PIECES_TO_GENERALISE: usize = 8;

#[derive(Debug, Default)]
pub(super) struct InputSize {
    pub bytes: u64,
    pub is_bulk: bool,
    /// The size of each input, if the inputs are bulk and few.
    pub items: Box<[u64]>,
}

/// What measuring needs to know of one input list.
#[derive(Debug)]
pub(super) struct InputMeter {
    mean_bytes: u64,
    /// The positions of the largest records, if the list is long.
    largest: Vec<usize>,
}

impl InputMeter {
    pub fn new(sources: &Sources) -> Self {
        let mut largest = Vec::new();
        if sources.0.len() > MOST_ITEMISED_INPUTS {
            let bytes =
                |&at: &usize| if let Outcome::Stored(locations) = &sources.0[at].1 { locations.bytes } else { 0 };
            let mut positions = Vec::from_iter(0..sources.0.len());
            largest = positions.select_nth_unstable_by_key(PROBES, |at| Reverse(bytes(at))).0.to_vec();
        }
        Self { mean_bytes: sources.expected_bytes(), largest }
    }

    pub fn measure(&self, scale: Scale, parts: &PartTable, sources: &Sources, indices: &InputIndices) -> InputSize {
        let (count, bulk_from) = (sources.0.len(), scale.of(BULK_FROM_BYTES));
        let piece = |position| Piece::look_up(parts, sources, indices, position);
        if count > MOST_ITEMISED_INPUTS && self.mean_bytes <= bulk_from {
            let spaced: u64 = (0..PROBES).map(|nth| piece(nth * count / PROBES).bytes).sum();
            let largest: u64 = self.largest.iter().map(|&position| piece(position).bytes).sum();
            if spaced * count as u64 / PROBES as u64 + largest <= bulk_from / 2 {
                return InputSize { bytes: self.mean_bytes, ..InputSize::default() };
            }
        }
        let (mut bytes, mut siblings_elsewhere) = (0, 0);
        let (mut siblings_here, mut their_bytes, mut their_means) = (0, 0, 0);
        for piece in (0..count).map(piece) {
            bytes += piece.bytes;
            match piece.mean_of_siblings {
                Some(mean) if piece.is_here => {
                    (siblings_here, their_bytes, their_means) =
                        (siblings_here + 1, their_bytes + piece.bytes, their_means + mean)
                }
                mean => siblings_elsewhere += mean.unwrap_or(0),
            }
        }
        if matches!(indices, InputIndices::Same(_)) && siblings_here >= LEAST_PIECES_TO_GENERALISE {
            let excess = (their_bytes as f64 / their_means.max(1) as f64 - 1.0).max(0.0);
            bytes += (siblings_elsewhere as f64 * excess) as u64;
        }
        let is_bulk = bytes > bulk_from;
        let itemised = if is_bulk && count <= MOST_ITEMISED_INPUTS { count } else { 0 };
        InputSize { bytes, is_bulk, items: (0..itemised).map(|position| piece(position).bytes).collect() }
    }
}

#[derive(Default)]
pub(super) struct Piece {
    /// The exact size if the piece is here, and otherwise its record's mean. It is zero unless the piece is stored.
    pub bytes: u64,
    pub is_here: bool,
    /// It is `None` unless the piece is one of several in its record.
    mean_of_siblings: Option<u64>,
}

impl Piece {
    pub fn look_up(parts: &PartTable, sources: &Sources, indices: &InputIndices, position: usize) -> Self {
        let (record, Outcome::Stored(locations)) = &sources.0[position] else { return Self::default() };
        let mean = locations.mean_piece_bytes();
        if locations.pieces == 1 {
            return Self { bytes: mean, ..Self::default() };
        }
        let exact = parts.find(locations.stored_as(*record), indices.at(position)).map(|extent| extent.bytes());
        Self { bytes: exact.unwrap_or(mean), is_here: exact.is_some(), mean_of_siblings: Some(mean) }
    }
}
