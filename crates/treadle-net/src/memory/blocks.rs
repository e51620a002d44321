//! Processes a long buffer block by block, on several threads. Each thread takes a run of neighbouring blocks.

use std::sync::Mutex;
use std::{iter, thread};

/// More threads than this would only wait for memory, or contend for a file's page table.
const MOST_THREADS: usize = 8;
/// Less work than this does not pay for starting a thread.
const LEAST_BYTES_A_THREAD: usize = 4 << 20;

/// Runs `fill` on each block, with the block's offset, and returns the results in order.
pub fn fill_blocks<T: Send>(
    bytes: &mut [u8],
    block_bytes: usize,
    fill: impl Fn(usize, &mut [u8]) -> T + Sync,
) -> Vec<T> {
    let run_bytes = run_bytes(bytes.len(), block_bytes, bytes.len() / LEAST_BYTES_A_THREAD);
    in_parallel(bytes.chunks_mut(run_bytes), |nth, run| {
        let offsets = (nth * run_bytes..).step_by(block_bytes);
        iter::zip(offsets, run.chunks_mut(block_bytes)).map(|(offset, block)| fill(offset, block)).collect()
    })
}

/// Runs `read` on each block, and returns the results in order.
pub fn read_blocks<T: Send>(bytes: &[u8], block_bytes: usize, read: impl Fn(&[u8]) -> T + Sync) -> Vec<T> {
    let run_bytes = run_bytes(bytes.len(), block_bytes, bytes.len().div_ceil(LEAST_BYTES_A_THREAD));
    in_parallel(bytes.chunks(run_bytes), |_, run| run.chunks(block_bytes).map(&read).collect())
}

fn run_bytes(len: usize, block_bytes: usize, wanted_threads: usize) -> usize {
    let threads = if wanted_threads < 2 { 1 } else { wanted_threads.min(MOST_THREADS).min(crate::cores()) };
    len.div_ceil(threads).max(1).next_multiple_of(block_bytes)
}

/// Runs `work` on each run. The calling thread works too, and does all the work if no other thread can be started.
fn in_parallel<R, T: Send>(
    runs: impl ExactSizeIterator<Item = R> + Send,
    work: impl Fn(usize, R) -> Vec<T> + Sync,
) -> Vec<T> {
    let (count, runs) = (runs.len(), Mutex::new(runs.enumerate()));
    let next = || runs.lock().expect("nothing panics with the runs locked").next();
    let help = || iter::from_fn(next).map(|(nth, run)| (nth, work(nth, run))).collect::<Vec<_>>();
    let mut done = thread::scope(|scope| {
        let others: Vec<_> = (1..count).map_while(|_| thread::Builder::new().spawn_scoped(scope, help).ok()).collect();
        let mut done = help();
        done.extend(others.into_iter().flat_map(|other| other.join().expect("working on a block panicked")));
        done
    });
    done.sort_by_key(|&(nth, _)| nth);
    done.into_iter().flat_map(|(_, results)| results).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_block_is_visited_once_and_reported_in_order() {
        const BLOCK: usize = 1_000_003;
        for len in [0, 1, BLOCK, 9 << 20, 40 << 20] {
            let mut bytes = vec![0; len];
            let filled = fill_blocks(&mut bytes, BLOCK, |offset, block| {
                block.fill((offset / BLOCK) as u8);
                (offset, block.len())
            });
            let expected: Vec<_> = (0..len).step_by(BLOCK).map(|offset| (offset, BLOCK.min(len - offset))).collect();
            assert_eq!(filled, expected);
            assert_eq!(read_blocks(&bytes, BLOCK, |block| (usize::from(block[0]) * BLOCK, block.len())), expected);
        }
    }
}
