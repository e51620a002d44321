//! `treadle last-report`, which a driver leaves behind if it must exit before the cluster knows how its job has ended.

use std::io::{Read, stdin};
use std::{env, fs, thread};

use treadle_core::protocol::wire;
use treadle_net::courier::Courier;
use treadle_node::timing::CHECK_LAST_REPORT_EVERY;

use super::Error;

/// Reads a [`Courier`] from standard input, and lets it work. Whoever deletes the key file has done with the cluster, and
/// would not expect the key to live on, so that ends the attempt.
pub fn run() -> Result<(), Error> {
    close_inherited_descriptors();
    let mut input = Vec::new();
    stdin().read_to_end(&mut input).map_err(Error::Launch)?;
    let courier: Courier = wire::from_bytes(&input).map_err(|_| Error::Reported)?;
    let _ = env::set_current_dir("/");
    let key_file = courier.key.file().filter(|file| file.exists()).map(ToOwned::to_owned);
    let delivery = thread::Builder::new().spawn(|| courier.deliver(|| (), |_| ())).map_err(Error::Launch)?;
    while !delivery.is_finished() && key_file.as_ref().is_none_or(|file| file.exists()) {
        thread::sleep(CHECK_LAST_REPORT_EVERY);
    }
    Ok(())
}

/// The driver may have been given a lock or a pipe, and whoever waits for its release must not wait for this process.
fn close_inherited_descriptors() {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let descriptors: Vec<i32> = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    for descriptor in descriptors.into_iter().filter(|&descriptor| descriptor > libc::STDERR_FILENO) {
        // SAFETY: the process has one thread, and no value in it owns a descriptor.
        unsafe { libc::close(descriptor) };
    }
}
