//! The socket between a node and the process that launched it. The node has the socket as its standard input.
//!
//! The node writes one [`StartReport`]. The node leaves when the launcher exits, unless the launcher has released it
//! first, so a launcher that fails or is killed leaves no node behind.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::parent_id;
use std::process::Stdio;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Signal, getpid, kill_process};
use treadle_net::discovery::Entry;
use treadle_node::timing::{CHECK_PARENT_EVERY, REPEAT_OWN_INTERRUPT_EVERY};

const RELEASE: &[u8] = b"\n";

/// The node's discovery entry, or the reason why the node could not start. It is sent as one line of JSON.
pub type StartReport = Result<Entry, String>;

#[derive(Debug)]
pub struct LauncherSocket {
    socket: UnixStream,
    /// The id of this process's parent at the time when the socket was opened.
    parent: u32,
}

impl LauncherSocket {
    fn new(socket: UnixStream) -> Self {
        Self { socket, parent: parent_id() }
    }

    /// Returns the launcher's end of a new socket, and the standard input to give to the node.
    pub fn pair() -> io::Result<(Self, Stdio)> {
        UnixStream::pair().map(|(near, far)| (Self::new(near), OwnedFd::from(far).into()))
    }

    /// Returns whether, within the time, the node has begun its report or has exited.
    pub fn has_news_within(&self, time: Duration) -> bool {
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], time.try_into().ok().as_ref())
            .is_ok_and(|ready| ready > 0)
    }

    /// Waits for the node's report. Returns `None` if the node exited without sending one, or sent none in time.
    pub fn await_report(&self, time_limit: Duration) -> Option<StartReport> {
        let mut line = String::new();
        self.socket.set_read_timeout(Some(time_limit)).ok()?;
        BufReader::new(&self.socket).read_line(&mut line).ok()?;
        serde_json::from_str(&line).ok()
    }

    /// Closes the socket, which makes the node leave.
    pub fn close(&self) {
        // The shutdown fails only if the node has already exited.
        let _ = self.socket.shutdown(std::net::Shutdown::Both);
    }

    /// Lets the node outlive the launcher.
    pub fn release(&self) -> io::Result<()> {
        (&self.socket).write_all(RELEASE)
    }

    /// Returns the node's end of the socket, and replaces standard input so that workers do not inherit the socket.
    pub fn from_stdin() -> io::Result<Self> {
        let socket = io::stdin().as_fd().try_clone_to_owned()?;
        rustix::stdio::dup2_stdin(std::fs::File::open("/dev/null")?)?;
        Ok(Self::new(socket.into()))
    }

    pub fn report(&self, report: &StartReport) {
        // The write fails if the launcher has exited, which `watch` deals with.
        let _ = serde_json::to_string(report).map(|line| (&self.socket).write_all((line + "\n").as_bytes()));
    }

    /// Sends SIGINT to this process when the launcher exits without having released it.
    ///
    /// Until the daemon has installed its handler, SIGINT would end the process before it had removed its files. So the
    /// signal is ignored until then, and is sent repeatedly.
    pub fn watch(&self) -> io::Result<()> {
        // SAFETY: ignoring a signal installs no code.
        unsafe { libc::signal(libc::SIGINT, libc::SIG_IGN) };
        let (socket, launcher) = (self.socket.try_clone()?, self.parent);
        socket.set_read_timeout(Some(CHECK_PARENT_EVERY))?;
        let watch = move || {
            let released = is_released(&socket, launcher);
            while !released && kill_process(getpid(), Signal::INT).is_ok() {
                std::thread::sleep(REPEAT_OWN_INTERRUPT_EVERY);
            }
        };
        std::thread::Builder::new().name("launcher-watch".into()).spawn(watch).map(drop)
    }
}

fn is_released(mut socket: &UnixStream, launcher: u32) -> bool {
    loop {
        // The parent is checked before the read, because a launcher releases the node just before it exits.
        let orphaned = parent_id() != launcher;
        match socket.read(&mut [0]) {
            Err(error) if !orphaned && matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            outcome => return matches!(outcome, Ok(1)),
        }
    }
}
