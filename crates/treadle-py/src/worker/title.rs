//! Sets the worker's process title, so that `ps` and `top -c` show what the worker is doing.
//!
//! Linux shows a title to every user of the machine, so it has the names of functions only if the operator allows that.
//!
//! Linux reads a process's command line from the memory that first held its arguments, so the title is written there.
//! That takes no system call, which matters because a worker may go idle after every task. Python has its own copy of
//! the arguments. The environment, which follows them in memory, is left alone.

use std::io::Write;
use std::{env, fs};

use treadle_core::protocol::task::{Kind, Template};

const PREFIX: &str = "treadle::";
// Set to 1, this makes `ps` and `top` name each worker's function. That is a convenience, and was not measured. It is
// off by default because every user of the machine would see those names. Turn it on where all of them may know what
// runs. See journal/bugs/other-users-see-titles-and-settings.md.
const ALLOWS_NAMES: &str = "TREADLE_PUBLIC_TITLES";
/// The position of `arg_start` among the fields of `/proc/self/stat` that follow the command's name. `arg_end` is next.
const ARG_START_FIELD: usize = 45;

#[derive(Debug)]
pub struct ProcessTitle {
    /// The memory that held the arguments. It is empty if `/proc` does not say where that memory is.
    memory: &'static mut [u8],
    shows_names: bool,
    when_idle: String,
}

impl ProcessTitle {
    /// Takes over the memory of the process's arguments.
    ///
    /// # Safety
    ///
    /// No other `ProcessTitle` may exist in this process.
    pub unsafe fn take_over() -> Self {
        let memory = argument_addresses().map_or(&mut [][..], |(start, end)| {
            // SAFETY: the kernel mapped this range, writable, for the whole life of the process, and the caller promises
            // that nothing else writes to it.
            unsafe { std::slice::from_raw_parts_mut(std::ptr::with_exposed_provenance_mut(start), end - start) }
        });
        let shows_names = env::var_os(ALLOWS_NAMES).is_some_and(|value| value == "1");
        Self { memory, shows_names, when_idle: "IDLE".to_owned() }
    }

    pub fn show_running(&mut self, template: &Template) {
        let name = match template.kind {
            _ if self.shows_names => &*template.name,
            Kind::Function => "TASK",
            Kind::Actor | Kind::Method => "ACTOR",
        };
        if template.kind == Kind::Actor {
            self.when_idle = name.trim_end_matches(".__init__").to_owned();
        }
        Self::write(self.memory, name);
    }

    pub fn show_idle(&mut self) {
        Self::write(self.memory, &self.when_idle);
    }

    /// Shows `activity`, or as much of it as fits.
    fn write(memory: &mut [u8], activity: &str) {
        // The last byte stays zero. Otherwise Linux would take the title to continue into the environment.
        let Some((_, mut room)) = memory.split_last_mut() else { return };
        room.fill(0);
        let _is_cut_short = room.write_all(PREFIX.as_bytes()).and_then(|()| room.write_all(activity.as_bytes()));
    }
}

fn argument_addresses() -> Option<(usize, usize)> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace().skip(ARG_START_FIELD).map(str::parse::<usize>);
    let (start, end) = (fields.next()?.ok()?, fields.next()?.ok()?);
    (0 < start && start < end).then_some((start, end))
}
