//! Checks that freed buffers go back to the kernel. This file has only one test, because the test measures the whole
//! process.

use std::time::{Duration, Instant};
use std::{fs, thread};

use bytes::Bytes;
use treadle_net::memory::Buffer;

fn resident_mib() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap().parse::<usize>().unwrap() >> 10
}

fn filled(nth: usize) -> (u8, Bytes) {
    let mut buffer = Buffer::private(40_000 + nth * 7919 % 200_000).unwrap();
    buffer.fill(nth as u8);
    (nth as u8, buffer.freeze())
}

#[test]
fn memory_goes_back_to_the_kernel_around_the_buffers_that_are_kept() {
    let idle = resident_mib();
    let mut buffers: Vec<_> = (0..2000).map(filled).collect();
    buffers.retain(|(mark, _)| mark % 2 == 0);
    buffers.extend((2000..3000).map(filled));
    assert!(resident_mib() > idle + 200);
    assert!(resident_mib() < idle + 350, "the holes were not used again");

    buffers.retain(|(mark, _)| mark % 100 == 0);
    let kept = buffers.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() >> 20;
    let deadline = Instant::now() + Duration::from_secs(30);
    while resident_mib() > idle + kept + 4 {
        assert!(Instant::now() < deadline, "{} MiB are held for {kept}", resident_mib() - idle);
        thread::sleep(Duration::from_millis(100));
    }
    assert!(buffers.iter().all(|(mark, bytes)| bytes.iter().all(|byte| byte == mark)));
}
