//! Sets up a node's logging. A background thread does the writing, and lines are dropped if that thread falls behind,
//! because a stalled disk must not stall the node.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::{env, panic};

use tracing::Subscriber;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::{self, MakeWriter};
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::registry::LookupSpan;
use tracing_subscriber::util::SubscriberInitExt;
use treadle_node::logs::{Log, Relay, Rotating};

const MOST_WAITING_LINES: usize = 512;

/// Dropping this guard writes the lines that are still queued.
#[derive(Debug)]
pub struct Logging {
    _writers: Vec<WorkerGuard>,
}

/// Starts logging to the node's folder. A node in the foreground also logs to standard error: as text to a terminal,
/// and as JSON to a supervisor.
pub fn start(folder: &Path, foreground: bool) -> io::Result<Logging> {
    let (file, guard) = in_background(Rotating::open(Log::Events, folder)?);
    let (mut layers, mut writers) = (vec![json(file)], vec![guard]);
    if foreground {
        let (stderr, guard) = in_background(io::stderr());
        let prose = fmt::layer().with_target(false).with_writer(stderr.clone()).boxed();
        layers.push(if io::stderr().is_terminal() { prose } else { json(stderr) });
        writers.push(guard);
    }
    // `TREADLE_LOG=debug` adds detail, such as each sample of a link's progress. Neither its gain nor its cost was
    // measured. It is off by default because the extra lines push older ones out of a log of bounded size. Turn it on
    // while you study a slow or lossy link. See journal/transfer-progress.md.
    let level = env::var("TREADLE_LOG").ok().and_then(|level| level.parse().ok()).unwrap_or(LevelFilter::INFO);
    tracing_subscriber::registry().with(layers).with(level).init();
    log_panics(folder);
    Ok(Logging { _writers: writers })
}

fn in_background(writer: impl Write + Send + 'static) -> (NonBlocking, WorkerGuard) {
    NonBlockingBuilder::default().buffered_lines_limit(MOST_WAITING_LINES).thread_name("log").finish(writer)
}

fn json<S>(writer: impl for<'w> MakeWriter<'w> + Send + Sync + 'static) -> Box<dyn Layer<S> + Send + Sync>
where
    S: Subscriber + for<'s> LookupSpan<'s>,
{
    fmt::layer().json().flatten_event(true).with_target(false).with_writer(writer).boxed()
}

/// Logs a panic from the panicking thread. A panic ends the process at once, so the background thread would not get to
/// write it.
fn log_panics(folder: &Path) {
    let (report, folder) = (panic::take_hook(), folder.to_owned());
    panic::set_hook(Box::new(move |panic| {
        if let Ok(log) = Rotating::open(Log::Events, &folder) {
            let direct = tracing_subscriber::registry().with(json(std::sync::Mutex::new(log)));
            tracing::subscriber::with_default(direct, || tracing::error!("{panic}"));
        }
        report(panic);
    }));
}

/// Redirects this process's standard output to the output log. Workers copy what they print to the node's standard
/// output.
pub fn capture_output(folder: &Path) -> io::Result<()> {
    relay_standard_output_to(Rotating::open(Log::Output, folder)?).map(drop)
}

/// Stands between the workers of a node in the foreground and its standard output, which may stall. Dropping this guard
/// writes the lines that are still queued.
#[derive(Debug)]
pub struct ForegroundOutput(Relay);

impl ForegroundOutput {
    pub fn start() -> io::Result<Self> {
        relay_standard_output_to(File::from(io::stdout().as_fd().try_clone_to_owned()?)).map(Self)
    }
}

impl Drop for ForegroundOutput {
    fn drop(&mut self) {
        // The workers are gone, so this closes the last end through which the pipe could be written.
        let _ = File::create("/dev/null").map(rustix::stdio::dup2_stdout);
        self.0.finish();
    }
}

fn relay_standard_output_to(log: impl Write + Send + 'static) -> io::Result<Relay> {
    let (pipe, far_end) = io::pipe()?;
    rustix::stdio::dup2_stdout(&far_end)?;
    Relay::start(pipe, log)
}

/// Detaches this process from its terminal, and redirects standard error to standard output.
pub fn detach() -> io::Result<()> {
    rustix::process::setsid()?;
    Ok(rustix::stdio::dup2_stderr(io::stdout())?)
}
