//! Checks that a trickle of small buffers does not keep a large freed range resident. This file has only one test,
//! because the test measures the whole process.

use std::time::{Duration, Instant};
use std::{fs, thread};

use treadle_net::memory::Buffer;

fn resident_pages() -> usize {
    fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn a_trickle_of_small_buffers_does_not_keep_the_pages_of_a_burst() {
    let idle = resident_pages();
    Buffer::private(48 << 20).unwrap().fill(1);
    let (burst, deadline) = (resident_pages() - idle, Instant::now() + Duration::from_secs(90));
    while resident_pages() > idle + burst / 4 {
        assert!(Instant::now() < deadline, "the burst's pages are still held");
        Buffer::private(64 << 10).unwrap().fill(2);
        thread::sleep(Duration::from_millis(100));
    }
}
