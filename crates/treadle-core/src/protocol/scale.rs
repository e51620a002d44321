//! Shrinks the sizes from which data takes the bulk paths, so that the simulator's small values take those paths too.
//!
//! All the sizes shrink together, since some must stay multiples of others. Every node and process of a cluster must have the
//! same scale, and in a real one that is the default. A new threshold on the data path should go through [`Scale::of`].

/// Each threshold is divided by two this many times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scale(pub u8);

impl Scale {
    pub(crate) fn of<T: std::ops::Shr<u8, Output = T>>(self, threshold: T) -> T {
        threshold >> self.0
    }

    /// The inverse of [`Self::of`]: how much these bytes count for against a threshold that is not scaled.
    pub(crate) fn weigh(self, bytes: u64) -> u64 {
        bytes << self.0
    }
}
