//! The socket between a node and the process that launched it, which the node has as its standard input.
//!
//! The node writes one [`Report`]. It leaves when the launcher goes, unless it has been released first, so a launcher
//! that fails or is killed leaves nothing behind.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::parent_id;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};
use treadle_net::discovery::Entry;

/// A forked child of the launcher keeps the socket open, so the node also looks at who its parent is.
const PARENT_CHECK: Duration = Duration::from_millis(500);
const REPEAT: Duration = Duration::from_millis(100);
const RELEASE: &[u8] = b"\n";

/// The node's entry, or why it could not start. One line of JSON.
pub type Report = Result<Entry, String>;

#[derive(Debug)]
pub struct Tether {
    socket: UnixStream,
    /// As it was when the tether was made.
    parent: u32,
}

impl Tether {
    fn new(socket: UnixStream) -> Self {
        Self { socket, parent: parent_id() }
    }

    /// The launcher's end, and the standard input for the node.
    pub fn pair() -> io::Result<(Self, Stdio)> {
        UnixStream::pair().map(|(near, far)| (Self::new(near), OwnedFd::from(far).into()))
    }

    /// None if the node ended without a word, or said nothing in time.
    pub fn await_report(&self, patience: Duration) -> Option<Report> {
        let mut line = String::new();
        self.socket.set_read_timeout(Some(patience)).ok()?;
        BufReader::new(&self.socket).read_line(&mut line).ok()?;
        serde_json::from_str(&line).ok()
    }

    /// Has the node leave.
    pub fn cut(&self) {
        // It fails only if the node has gone already.
        let _ = self.socket.shutdown(std::net::Shutdown::Both);
    }

    /// Lets the node outlive us.
    pub fn release(&self) -> io::Result<()> {
        (&self.socket).write_all(RELEASE)
    }

    /// The node's end. Takes it off standard input, so that workers do not inherit it.
    pub fn from_stdin() -> io::Result<Self> {
        let socket = io::stdin().as_fd().try_clone_to_owned()?;
        rustix::stdio::dup2_stdin(std::fs::File::open("/dev/null")?)?;
        Ok(Self::new(socket.into()))
    }

    pub fn report(&self, report: &Report) {
        // This fails if the launcher has gone, which `watch` deals with.
        let _ = serde_json::to_string(report).map(|line| (&self.socket).write_all((line + "\n").as_bytes()));
    }

    /// Interrupts this process when the launcher goes without having released it.
    ///
    /// Until the daemon handles SIGINT, the signal would end the process before it had removed its files. So it is
    /// ignored until then, and sent again and again.
    pub fn watch(&self) -> io::Result<()> {
        // SAFETY: ignoring a signal installs no code.
        unsafe { libc::signal(libc::SIGINT, libc::SIG_IGN) };
        let (socket, launcher) = (self.socket.try_clone()?, self.parent);
        socket.set_read_timeout(Some(PARENT_CHECK))?;
        let watch = move || {
            let released = is_released(&socket, launcher);
            while !released && kill_process(getpid(), Signal::INT).is_ok() {
                std::thread::sleep(REPEAT);
            }
        };
        std::thread::Builder::new().name("tether".into()).spawn(watch).map(drop)
    }
}

fn is_released(mut socket: &UnixStream, launcher: u32) -> bool {
    loop {
        // Looked at before reading, because a launcher releases us just before it exits.
        let orphaned = parent_id() != launcher;
        match socket.read(&mut [0]) {
            Err(error) if !orphaned && matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            outcome => return matches!(outcome, Ok(1)),
        }
    }
}
