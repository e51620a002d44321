//! The `treadle` program.

mod cli;

use std::process::ExitCode;

use clap::Parser;

/// glibc's grows a thread's heap with a system call that holds up every other thread's page faults.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// C code still calls glibc's now and then, which would give each thread an arena of its own, and never take one back.
fn share_one_c_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this only sets a number, and no other thread has started.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1)
    };
}

fn main() -> ExitCode {
    share_one_c_heap();
    match cli::Command::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        // Whoever was reading, such as `head`, has seen enough.
        Err(cli::Error::Output(error)) if error.kind() == std::io::ErrorKind::BrokenPipe => ExitCode::SUCCESS,
        Err(cli::Error::Reported) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
    }
}
