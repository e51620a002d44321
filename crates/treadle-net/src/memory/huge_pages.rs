//! Whether fresh memory is cheaper in huge pages just now.
//!
//! They spare the kernel nearly all its work of supplying and freeing pages. But a virtual machine may have handed its large
//! free blocks back to its host, and then touching one costs several times more than that work. Small pages come first
//! from fragments, which the host still backs. So huge pages pay only once the fragments have been used up.

use std::fs;

use rustix::param::page_size;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// For a request of this size. It also wants large blocks to spare, or the kernel would stop to make some.
pub(super) fn are_cheaper(bytes: usize) -> bool {
    let switch = std::env::var("TREADLE_HUGE_PAGES").unwrap_or_default();
    let (fragments, blocks) = free_bytes(&fs::read_to_string("/proc/buddyinfo").unwrap_or_default(), page_size());
    switch == "always" || (switch == "auto" && fragments < 2 * bytes && blocks > 4 * bytes)
}

/// What is free in blocks smaller than a huge page, and in the others. Each line counts one zone's blocks by their order.
fn free_bytes(buddyinfo: &str, page_bytes: usize) -> (usize, usize) {
    let (mut fragments, mut blocks) = (0, 0);
    for (order, count) in buddyinfo.lines().flat_map(|line| line.split_whitespace().skip(4).enumerate()) {
        let size = page_bytes << order;
        *(if size < HUGE_PAGE_BYTES { &mut fragments } else { &mut blocks }) += size * count.parse().unwrap_or(0);
    }
    (fragments, blocks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_blocks_of_all_zones_are_counted_by_size() {
        let zones = "Node 0, zone DMA32 1 0 0 0 0 0 0 0 1 0 2\nNode 0, zone Normal 0 1 0 0 0 0 0 0 0 1 0\n";
        assert_eq!(free_bytes(zones, 4096), ((1 + 256 + 2) * 4096, 10 << 20));
        assert_eq!(free_bytes("", 4096), (0, 0));
    }
}
