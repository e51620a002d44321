//! The `treadle` program.

/// Prints a line to standard error. Unlike `eprintln!` it never panics, which would change the command's exit status.
macro_rules! tell {
    ($($words:tt)*) => {{
        use std::io::Write;
        let _nobody_to_tell = writeln!(std::io::stderr(), $($words)*);
    }};
}

mod cli;
mod init;

use std::process::ExitCode;

use clap::Parser;

/// The daemon avoids glibc's allocator, which grows a thread's heap with a system call that holds up every other
/// thread's page faults.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// C code still calls glibc's allocator now and then. By default that allocator gives each thread an arena of its own
/// and never frees one, so this function limits it to a single arena.
fn share_one_c_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this only sets a number, and no other thread has started.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1)
    };
}

fn main() -> ExitCode {
    treadle_core::node::set_trial(std::env::var("TREADLE_TRIAL").ok());
    init::leave_reaping_to_a_parent();
    share_one_c_heap();
    match cli::Command::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        // The program that was reading the output, such as `head`, has seen enough.
        Err(cli::Error::Output(error)) if error.kind() == std::io::ErrorKind::BrokenPipe => ExitCode::SUCCESS,
        Err(cli::Error::Reported) => ExitCode::FAILURE,
        Err(error) => {
            tell!("error: {error}");
            error.exit_status().into()
        }
    }
}
