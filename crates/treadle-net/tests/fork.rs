//! Checks that a forked child can use the memory module. This file has only one test, because the test forks.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use treadle_net::memory::{self, Buffer};

fn use_memory() {
    drop(Buffer::private(64 << 10).unwrap().freeze());
}

/// Returns false if the child hung.
fn a_child_can_use_memory() -> bool {
    let mut status = 0;
    // SAFETY: the child only uses memory, which is what the test is about, and ends without running anything else.
    unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::alarm(20);
            use_memory();
            libc::_exit(0);
        }
        libc::waitpid(child, &mut status, 0) == child && status == 0
    }
}

#[test]
fn a_forked_child_finds_no_lock_held() {
    memory::expect_forks();
    use_memory();
    let done = AtomicBool::new(false);
    let all_could = thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                use_memory();
            }
        });
        let all_could = (0..200).all(|_| a_child_can_use_memory());
        done.store(true, Ordering::Relaxed);
        all_could
    });
    assert!(all_could);
}
