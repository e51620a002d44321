//! `treadle node`: sets up a daemon's folder, key, logs and discovery entry, runs the daemon, and removes them when it
//! has left.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use treadle_net::ClusterKey;
use treadle_net::discovery::{self, AUTO, Entry, Home, Registration};
use treadle_node::daemon::{Config, Daemon};
use treadle_node::processes::Process;

use super::folder::{self, Folder};
use super::launcher_socket::LauncherSocket;
use super::logging::{self, ForegroundOutput, Logging};
use super::options::NodeOptions;
use super::{Error, history_folder, say_meanwhile, search_paths, spill_folder};

#[derive(Debug, clap::Args)]
pub struct Node {
    #[command(flatten)]
    options: NodeOptions,
    /// The folder for its socket, logs, job history and spilled objects. It is closed to other users, and `spill` inside it is
    /// emptied. Repeat it to spill to further disks too [default: a new one in TREADLE_HOME]
    #[arg(long, value_name = "FOLDER")]
    dir: Vec<PathBuf>,
    /// The kind of process that holds the other end of the launcher socket on standard input.
    #[arg(long, hide = true)]
    launcher: Option<Launcher>,
    /// The major and the minor version of `--python`.
    #[arg(long, hide = true, value_delimiter = '.')]
    python_version: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Launcher {
    Up,
    Cluster,
    Driver,
}

struct Started {
    daemon: Daemon,
    entry: Entry,
    files: Files,
}

/// The fields are dropped in this order, so no process finds a discovery entry whose files have been removed.
struct Files {
    _registration: Registration,
    _logging: Logging,
    _folder: Folder,
    _further_folders: Vec<Folder>,
    _key_folder: Option<Folder>,
}

impl Node {
    pub fn run(self) -> Result<(), Error> {
        let _output = self.launcher.is_none().then(ForegroundOutput::start).transpose().map_err(Error::Launch)?;
        let started = if self.launcher.is_some() { self.start_for_launcher()? } else { self.start()? };
        if self.launcher.is_none() {
            say_meanwhile(&started.entry.address);
        }
        let Started { daemon, files, .. } = started;
        let drain_callers = daemon.run()?;
        drop(files);
        drop(drain_callers);
        Ok(())
    }

    fn start_for_launcher(&self) -> Result<Started, Error> {
        let launcher_socket = LauncherSocket::from_stdin().map_err(Error::Launch)?;
        launcher_socket.watch().map_err(Error::Launch)?;
        let started = self.start();
        launcher_socket.report(&started.as_ref().map(|started| started.entry.clone()).map_err(Error::to_string));
        started.map_err(|_| Error::Reported)
    }

    fn start(&self) -> Result<Started, Error> {
        let home = Home::open()?;
        // `treadle up` checks the folder once for all of its nodes.
        if self.options.history_dir.is_some() && self.launcher != Some(Launcher::Up)
            || self.launcher.is_none() && self.dir.is_empty()
        {
            history_folder::check(&self.options)?;
        }
        let mut folder = Folder::create(&home, self.dir.first().map(PathBuf::as_path))?;
        let further = self.dir.iter().skip(1).filter_map(|path| Folder::for_spills(&home, path).transpose());
        let mut further: Vec<Folder> = further.collect::<Result<_, _>>()?;
        let spill_folders = Vec::from_iter(further.iter().map(|it| it.path().to_owned()));
        if !self.dir.is_empty() {
            forget_predecessors(&home, folder.path())?;
        }
        let logging = logging::start(folder.path(), self.launcher.is_none()).map_err(Error::file(folder.path()))?;
        if self.launcher.is_some() {
            folder.note_output_captured();
            logging::capture_output(folder.path()).map_err(Error::file(folder.path()))?;
        }
        if self.launcher == Some(Launcher::Up) {
            logging::detach().map_err(Error::Launch)?;
        }
        // Every command, driver and worker reads the key as it starts. The key is therefore kept in the state folder,
        // which they read anyway, so that a stalled disk under `--dir` does not block them.
        let key_folder = self.dir.first().map(|_| Folder::create(&home, None)).transpose()?;
        let key_file = key_folder.as_ref().unwrap_or(&folder).path().join(folder::KEY);
        let mut config = self.config(&home, folder.path(), key_file)?;
        config.spill.extend(spill_folders.iter().map(|it| it.join(folder::SPILL)));
        if let Some(on_disk) = self.dir.is_empty().then(|| spill_folder::instead_of(folder.path())).flatten() {
            config.spill = vec![on_disk.path().join(folder::SPILL)];
            further.push(on_disk);
        }
        let daemon = Daemon::start(config.clone())?;
        folder.note_node_started();
        let entry = Entry {
            node_id: daemon.member().id.to_string(),
            pid: std::process::id(),
            pid_namespace: treadle_net::pid_namespace(),
            pid_started: Process::running(std::process::id()).map(|process| process.started),
            boot_id: treadle_net::boot_id(),
            address: daemon.member().address(),
            listen: config.listen.ip(),
            folder: folder.path().to_owned(),
            spill_folders,
            socket: config.socket,
            key_file: config.key_file,
            embedded: self.launcher == Some(Launcher::Driver),
            started: SystemTime::now(),
        };
        let files = Files {
            _registration: home.register(&entry)?,
            _logging: logging,
            _folder: folder,
            _further_folders: further,
            _key_folder: key_folder,
        };
        Ok(Started { daemon, entry, files })
    }

    fn config(&self, home: &Home, folder: &Path, key_file: PathBuf) -> Result<Config, Error> {
        let options = &self.options;
        let socket = folder.join(folder::SOCKET);
        SocketAddr::from_pathname(&socket).map_err(|_| Error::FolderTooLong(folder.to_owned()))?;
        let (join, seed_key) = match &options.join[..] {
            // If a key file was given, the state folder is not searched. A thousand nodes starting together would each
            // search it.
            [address] if options.key_file.is_none() || address == AUTO => {
                home.locate(address, None).map(|seed| (vec![seed.address], Some(seed.key_file)))?
            }
            addresses => {
                addresses.iter().try_for_each(|address| discovery::split_address(address).map(drop))?;
                let needs_key = options.key_file.is_none() && discovery::key_file_from_env().is_none();
                let seed = addresses.iter().filter(|_| needs_key).find_map(|address| home.locate(address, None).ok());
                (addresses.to_vec(), seed.map(|seed| seed.key_file))
            }
        };
        let source = options.key_file.clone().or(seed_key).or_else(discovery::key_file_from_env);
        install_key(source.as_deref(), &key_file)?;
        let mut environment = search_paths::safe_variables(&options.python);
        let python = search_paths::find_program(&options.python, &environment);
        environment.push((folder::MARK.to_owned(), folder.to_owned()));
        environment.push(("TREADLE_HOME".to_owned(), home.path().to_owned()));
        Ok(Config {
            listen: (options.listen(), options.port.unwrap_or(0)).into(),
            http_port: options.http_port.unwrap_or(0),
            advertise: options.advertise(),
            join,
            key_file,
            resources: options.resources(),
            labels: options.labels(),
            store_bytes: options.store_bytes(),
            warm_bytes: options.warm_bytes(),
            worker_memory_bytes: options.memory,
            drain_deadline: options.drain_deadline.map(|seconds| Duration::from_secs(seconds.into())),
            socket,
            spill: vec![folder.join(folder::SPILL)],
            spill_limit_bytes: options.spill_limit,
            logs: folder.to_owned(),
            history: self.history_dir(folder),
            is_history_lasting: options.history_dir.is_some(),
            submitted: folder.join(treadle_node::daemon::job_folders::SUBMITTED),
            python: python.ok_or_else(|| Error::NoPython(options.python.clone()))?,
            python_version: <[u8; 2]>::try_from(&self.python_version[..]).ok().map(Into::into),
            environment,
        })
    }

    fn history_dir(&self, folder: &Path) -> Option<PathBuf> {
        let chosen = match self.launcher {
            // A node that a driver has started for itself ends with that driver, so nobody could read its history.
            Some(Launcher::Driver) => return None,
            None if self.dir.is_empty() => self.options.lasting_history_dir(),
            _ => self.options.history_dir.clone(),
        };
        Some(chosen.unwrap_or_else(|| folder.join(folder::HISTORY)))
    }
}

/// Removes the discovery entries and keys of dead nodes that used this folder. Other dead nodes' entries stay, for `treadle
/// logs` and `treadle down`.
fn forget_predecessors(home: &Home, folder: &Path) -> Result<(), Error> {
    let folder = folder.canonicalize().map_err(Error::file(folder))?;
    let had_it = |entry: &&Entry| entry.folder.canonicalize().is_ok_and(|theirs| theirs == folder);
    for entry in home.stale()?.iter().filter(had_it) {
        // Dropping a claimed folder removes it.
        drop(entry.key_file.parent().map(|key_folder| Folder::claim(home, key_folder)));
        home.forget(entry)?;
    }
    Ok(())
}

/// Copies the cluster key to `path`, or creates a new key there. Every node keeps its own copy, so the
/// cluster stays joinable whichever nodes leave, and the original file is never touched.
fn install_key(source: Option<&Path>, path: &Path) -> Result<(), Error> {
    let read = |source: &Path| {
        ClusterKey::load(source)?;
        fs::read(source).map_err(Error::file(source))
    };
    let secret = source.map(read).transpose()?;
    let Some(secret) = secret else { return Ok(ClusterKey::create(path).map(drop)?) };
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(&secret)).map_err(Error::file(path))
}
