//! `treadle logs`: prints the end of one node's log, or of all nodes' logs merged by time, or of one job's
//! output.

use std::path::PathBuf;
use std::process;
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Instant;

use bytesize::ByteSize;
use serde_json::{Map, Value};
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::output_tail::OutputTail;
use treadle_core::protocol::timing::PROMISED_LIMIT;
use treadle_net::discovery::Home;
use treadle_node::daemon::admin::Follower;
use treadle_node::exact_text;
use treadle_node::job_view::JobView;
use treadle_node::logs::{Log, LogCursor, Tail};
use treadle_node::timing::{KEEP_FOLLOWING_FOR, POLL_LOGS_EVERY, TIMEOUT_FOR_EACH_NODE};

use super::cluster::{Admin, ClusterOptions, Directory, in_parallel};
use super::history::History;
use super::{Error, say, text};

const MOST_BYTES_AT_ONCE: usize = 16 << 20;

/// The fields of one log line, with an added field "node".
type Line = Map<String, Value>;

#[derive(Debug, clap::Args)]
pub struct Logs {
    /// A node's address or id. One that was killed on this machine can still be read [default: every node]
    node: Option<String>,
    /// How many of the latest lines to print. Only the last 256 KiB of each log is read
    #[arg(short = 'n', long, value_name = "N", default_value_t = 100)]
    lines: usize,
    /// Go on printing lines as they are written, by the nodes that are there now. With --job, stop when the job ends
    #[arg(short, long)]
    follow: bool,
    /// Only the lines about this job, and then the end of its output. Give its id, or a name for the job of that name
    /// that is running or that ran last
    #[arg(long, value_name = "JOB")]
    job: Option<String>,
    /// Instead, what workers printed, or with --job only that job's output. A node in the foreground leaves that on its own standard output
    #[arg(long)]
    output: bool,
    /// Print a JSON object on each line
    #[arg(long)]
    json: bool,
    /// Leave the control characters in a job's lines as they are, for a reader that is no terminal.
    #[arg(long, hide = true, requires = "job")]
    verbatim: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Debug)]
struct Source {
    node_id: String,
    address: String,
    location: LogLocation,
    reader: Mutex<Reader>,
}

#[derive(Debug)]
enum LogLocation {
    Running(Arc<Directory>),
    /// The folder of a node that was killed on this machine.
    KilledNodeFolder(PathBuf),
}

impl Source {
    fn new(node_id: String, address: String, location: LogLocation) -> Self {
        Self { node_id, address, location, reader: Mutex::default() }
    }

    fn is_called(&self, name: &str) -> bool {
        self.node_id == name || self.address == name
    }
}

#[derive(Debug, Default)]
struct Reader {
    link: Option<Admin>,
    cursor: Option<LogCursor>,
    failing: bool,
}

/// A job, and how much of its output has been printed.
#[derive(Debug)]
struct JobOutput {
    history: History,
    job: JobView,
    /// `None` until the first lines have been taken.
    position: Option<u64>,
    /// When the job was last known to be running, or to be behind a silence that may end.
    current_at: Instant,
    has_missed_some: bool,
}

impl JobOutput {
    fn refresh(&mut self) -> Result<(), Error> {
        match self.history.reread(self.job.id, self.job.node) {
            Some(job) => {
                self.position =
                    self.position.map(|position| if job.life_id == self.job.life_id { position } else { 0 });
                self.job = job;
                if self.job.is_current() {
                    self.current_at = Instant::now();
                }
                self.add_live_output();
            }
            None if self.current_at.elapsed() > KEEP_FOLLOWING_FOR => return Err(Error::CannotFollow(self.job.id)),
            None => {}
        }
        // A driver whose node has died would have moved to another node by now.
        let has_vanished =
            self.job.may_be_running && self.job.is_node_gone && self.current_at.elapsed() > PROMISED_LIMIT;
        let is_overdue = self.job.awaits_next_life() && self.current_at.elapsed() > KEEP_FOLLOWING_FOR;
        if has_vanished || is_overdue { Err(Error::JobLost(self.job.id)) } else { Ok(()) }
    }

    /// The history has only the end of the output. The node that runs a command keeps much more of it for followers.
    fn add_live_output(&mut self) -> Option<()> {
        let (kept, position) = (&mut self.job.details.as_mut()?.output, self.position.unwrap_or(0));
        if self.job.is_submitted && kept.start > position {
            let (mut node, mut output) =
                (self.history.reconnect_to(self.job.node)?, OutputTail { start: position, text: String::new() });
            while output.end() < kept.start {
                let mut live = node
                    .live_output(self.job.life_id, output.end(), Follower::Onlooker)
                    .filter(|it| !it.output.text.is_empty())?
                    .output;
                live.text = exact_text::readable(&live.text);
                output.extend(&live, MOST_BYTES_AT_ONCE);
            }
            output.extend(kept, MOST_BYTES_AT_ONCE);
            *kept = output;
        }
        Some(())
    }

    /// Returns the last `most` of the lines that have not been taken yet. If more output will be read, a line that the
    /// job has not finished is left for later.
    fn take_lines(&mut self, most: usize, is_following: bool) -> Vec<String> {
        let position = self.position.unwrap_or(0);
        let mut new = self.job.details.as_ref().map(|it| it.output.range(position, usize::MAX)).unwrap_or_default();
        if is_following && self.job.may_be_running {
            new.text.truncate(new.text.rfind('\n').map_or(0, |last| last + 1));
        }
        let earlier_lives = self.job.details.as_ref().filter(|_| self.position.is_none());
        if self.position.replace(position.max(new.end())).is_some() && new.start > position {
            self.has_missed_some = true;
            tell!(
                "error: {} of the job's output were missed here. Read faster, or have the job write to a file.",
                ByteSize(new.start - position)
            );
        }
        // If earlier output is missing, the first line has probably lost its beginning.
        let outputs = earlier_lives.into_iter().flat_map(|details| &details.earlier_output).chain([&new]);
        let lines: Vec<&str> =
            outputs.flat_map(|it| it.text.split_terminator('\n').skip(usize::from(it.start > position))).collect();
        let lacks_beginning =
            earlier_lives.is_some_and(|it| new.start > 0 || it.earlier_output.iter().any(|it| it.start > 0));
        if is_following && lacks_beginning && lines.len() < most {
            tell!("warning: the job's first output is gone. Follow it sooner, or have it write to a file.");
        }
        lines[lines.len().saturating_sub(most)..].iter().map(|&line| line.to_owned()).collect()
    }
}

impl Logs {
    pub fn run(self) -> Result<(), Error> {
        let killed_node = self.killed_node()?;
        let (job_ids, mut job_output) = match &self.job {
            // The log of a killed node may be all that is left of its cluster, so an id needs no other node.
            Some(id) if killed_node.is_some() && JobId::parse(id).is_some() => (vec![id.clone()], None),
            Some(name) => {
                let history = History::connect(&self.cluster)?;
                let job = history.find(name)?;
                (
                    job.ids().map(|id| id.to_string()).collect(),
                    Some(JobOutput {
                        history,
                        job,
                        position: None,
                        current_at: Instant::now(),
                        has_missed_some: false,
                    }),
                )
            }
            None => (Vec::new(), None),
        };
        let sources = match killed_node {
            _ if self.output && job_output.is_some() => Vec::new(),
            Some(source) => vec![source],
            None => self.running_nodes()?,
        };
        job_output.iter_mut().filter(|_| self.follow).for_each(|output| _ = output.add_live_output());
        let mut most = self.lines;
        loop {
            let read = in_parallel(&sources, |source| self.read(source, &job_ids, most));
            let mut lines = Vec::new();
            for result in read {
                match result {
                    Ok(more) => lines.extend(more),
                    Err(error) if self.node.is_some() && !self.follow => return Err(error),
                    Err(error) => tell!("warning: {error}"),
                }
            }
            lines.sort_by(|a, b| field(a, "timestamp").cmp(field(b, "timestamp")));
            lines.drain(lines.len().saturating_sub(most)..).try_for_each(|line| self.print(line))?;
            if let Some(job_output) = &mut job_output {
                job_output.take_lines(most, self.follow).iter().try_for_each(|line| self.print_output(line))?;
            }
            if !self.follow
                || job_output.as_ref().is_some_and(|it| !it.job.may_be_running && !it.job.awaits_next_life())
            {
                // Each gap has been reported in its place, so the job's own last line stays the last.
                if let Some(JobOutput { job, has_missed_some: true, .. }) = job_output {
                    process::exit(Error::OutputMissed(job.id).exit_status().into());
                }
                return Ok(());
            }
            most = usize::MAX;
            sleep(POLL_LOGS_EVERY);
            job_output.iter_mut().try_for_each(JobOutput::refresh)?;
        }
    }

    /// Returns the node that the user named, if it was killed on this machine and no other node has taken its address.
    fn killed_node(&self) -> Result<Option<Source>, Error> {
        let (home, Some(name)) = (Home::open()?, &self.node) else { return Ok(None) };
        if home.live()?.iter().any(|entry| entry.address == *name) {
            return Ok(None);
        }
        let mut killed = home
            .stale()?
            .into_iter()
            .map(|it| Source::new(it.node_id, it.address, LogLocation::KilledNodeFolder(it.folder)));
        Ok(killed.find(|source| source.is_called(name)))
    }

    fn running_nodes(&self) -> Result<Vec<Source>, Error> {
        let membership = self.cluster.connect_to_cluster()?.membership()?;
        let directory = Arc::new(self.cluster.directory()?);
        let members = membership
            .iter()
            .filter(|member_state| member_state.status != MemberStatus::Dead)
            .map(|member_state| &member_state.member);
        let all =
            members.map(|it| Source::new(it.id.to_string(), it.address(), LogLocation::Running(directory.clone())));
        let chosen: Vec<_> =
            all.filter(|source| self.node.as_ref().is_none_or(|name| source.is_called(name))).collect();
        match &self.node {
            Some(name) if chosen.is_empty() => Err(Error::NoSuchNode(name.clone())),
            _ => Ok(chosen),
        }
    }

    /// Returns the last `most` of the source's new lines. Of several failures in a row, only the first is reported.
    fn read(&self, source: &Source, job_ids: &[String], most: usize) -> Result<Vec<Line>, Error> {
        let mut reader = source.reader.lock().expect("reading a log does not panic");
        let tail = self.fetch(source, &mut reader);
        let was_failing = std::mem::replace(&mut reader.failing, tail.is_err());
        let Tail { text, cursor, has_gap } =
            tail.or_else(|error| if was_failing { Ok(Tail::default()) } else { Err(error) })?;
        if has_gap {
            tell!("warning: some lines of {} were missed here, because they came too fast.", source.address);
        }
        reader.cursor = cursor.or(reader.cursor);

        let parse = |text: &str| {
            let event = if self.output { None } else { serde_json::from_str(text).ok() };
            let mut line = event.unwrap_or_else(|| Line::from_iter([("message".to_owned(), text.into())]));
            line.insert("node".to_owned(), source.address.as_str().into());
            line
        };
        let wanted = |line: &Line| self.job.is_none() || job_ids.iter().any(|id| field(line, "job") == id);
        let mut lines: Vec<_> = text.lines().rev().map(parse).filter(wanted).take(most).collect();
        lines.reverse();
        Ok(lines)
    }

    fn fetch(&self, source: &Source, reader: &mut Reader) -> Result<Tail, Error> {
        let log = if self.output { Log::Output } else { Log::Events };
        let mut link = match (&source.location, reader.link.take()) {
            (LogLocation::KilledNodeFolder(folder), _) => {
                return Tail::read(log, folder, reader.cursor).map_err(Error::file(folder));
            }
            (LogLocation::Running(_), Some(link)) => link,
            (LogLocation::Running(directory), None) => {
                directory.connect(&source.node_id, &source.address, TIMEOUT_FOR_EACH_NODE)?
            }
        };
        let tail = link.log(log, reader.cursor)?;
        reader.link = self.follow.then_some(link);
        Ok(tail)
    }

    fn print_output(&self, line: &str) -> Result<(), Error> {
        if self.verbatim {
            return say(line);
        }
        // A progress bar redraws itself after each carriage return, so only its last state is worth a line.
        let last_state = line.strip_suffix('\r').unwrap_or(line).rsplit('\r').next();
        self.print(Line::from_iter([("message".to_owned(), last_state.into())]))
    }

    fn print(&self, mut line: Line) -> Result<(), Error> {
        if self.json {
            return say(Value::Object(line));
        }
        let words = |value: Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        let leading = ["timestamp", "level", "node", "message"].map(|name| line.remove(name).map(words));
        let rest = line.into_iter().map(|(name, value)| format!("{name}={}", words(value)));
        say(text::escape_controls(&leading.into_iter().flatten().chain(rest).collect::<Vec<_>>().join("  ")))
    }
}

fn field<'l>(line: &'l Line, name: &str) -> &'l str {
    line.get(name).and_then(Value::as_str).unwrap_or_default()
}
