//! Reads the memory limits that apply to this process: the machine's size, and the limit of each enclosing control
//! group. A container, a systemd unit or a Slurm job is killed at its own limit, however much memory the machine has
//! left.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

const LEAST_AVAILABLE_PERCENT: u64 = 10;
/// This much of the available memory is never for pages that wait to be written. It is what the store keeps free.
const KEPT_CLEAN_BYTES: u64 = 128 << 20;
/// Such pages may take this fraction of the rest, which leaves room for workers to grow before they are written.
const UNWRITTEN_DIVISOR: u64 = 8;

/// The memory of the machine or of one control group, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct MemoryLimit {
    size: u64,
    available: u64,
    /// The part of what is available that can be used only once it has been written to a disk.
    unwritten: u64,
}

/// The names of the files and fields in one version of control groups.
#[derive(Debug)]
struct Names {
    limit: &'static str,
    usage: &'static str,
    /// The fields of `memory.stat` that count cached files and their metadata. Those count as used, but the kernel drops them before it
    /// kills.
    cache: &'static [&'static str],
    unwritten: &'static [&'static str],
}

const V1: Names = Names {
    limit: "memory.limit_in_bytes",
    usage: "memory.usage_in_bytes",
    cache: &["total_active_file", "total_inactive_file"],
    unwritten: &["total_dirty", "total_writeback"],
};
const V2: Names = Names {
    limit: "memory.max",
    usage: "memory.current",
    cache: &["active_file", "inactive_file", "slab_reclaimable"],
    unwritten: &["file_dirty", "file_writeback"],
};

/// Returns the smallest of the limits, in bytes.
pub fn tightest() -> u64 {
    let system = rustix::system::sysinfo();
    limits(Path::new("/")).iter().map(|limit| limit.size).fold(system.totalram * u64::from(system.mem_unit), u64::min)
}

/// Whether less than a tenth of any limit is still available.
pub fn any_is_near() -> bool {
    limits(Path::new("/")).iter().any(|limit| limit.available < limit.size / 100 * LEAST_AVAILABLE_PERCENT)
}

/// Returns the smallest of the limits, and how many more bytes can be used before some limit is reached.
pub fn tightest_and_least_available() -> (u64, u64) {
    let least = |(size, available): (u64, u64), it: &MemoryLimit| (size.min(it.size), available.min(it.available));
    limits(Path::new("/")).iter().fold((u64::MAX, u64::MAX), least)
}

/// Returns how many more bytes may be left in the kernel's cache for it to write later.
pub fn room_for_unwritten_pages() -> u64 {
    let room = |it: &MemoryLimit| {
        (it.available.saturating_sub(KEPT_CLEAN_BYTES) / UNWRITTEN_DIVISOR).saturating_sub(it.unwritten)
    };
    limits(Path::new("/")).iter().map(room).fold(u64::MAX, u64::min)
}

/// Whether the files in this folder take memory, which the kernel cannot reclaim as it does its cache.
pub fn is_in_memory(folder: &Path) -> bool {
    const TMPFS_AND_RAMFS: [u32; 2] = [0x0102_1994, 0x8584_58f6];
    rustix::fs::statfs(folder).is_ok_and(|it| TMPFS_AND_RAMFS.contains(&(it.f_type as u32)))
}

/// Returns how many more bytes such files may take. They leave half of every limit for everything else.
pub fn room_for_files_in_memory() -> u64 {
    limits(Path::new("/")).iter().map(|it| it.available.saturating_sub(it.size / 2)).fold(u64::MAX, u64::min)
}

/// Returns how many processes the kernel has killed for lack of memory in this process's control group, or else on the
/// whole machine.
pub fn kills_by_kernel() -> u64 {
    let in_group = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let file = match controllers {
            "" => "memory.events",
            "memory" => "memory.oom_control",
            _ => return None,
        };
        field(&read(Path::new("/sys/fs/cgroup").join(controllers).join(path).join(file)), "oom_kill")
    };
    let in_own_group = read("/proc/self/cgroup".into()).lines().find_map(in_group);
    in_own_group.or_else(|| field(&fs::read_to_string("/proc/vmstat").ok()?, "oom_kill")).unwrap_or(0)
}

fn limits(root: &Path) -> Vec<MemoryLimit> {
    let lines = read(root.join("proc/self/cgroup"));
    let groups = lines.lines().filter_map(|line| groups(&root.join("sys/fs/cgroup"), line)).flatten();
    machine(&read(root.join("proc/meminfo"))).into_iter().chain(groups).collect()
}

fn machine(meminfo: &str) -> Option<MemoryLimit> {
    Some(MemoryLimit {
        size: field(meminfo, "MemTotal:")? << 10,
        available: field(meminfo, "MemAvailable:")? << 10,
        unwritten: sum(meminfo, &["Dirty:", "Writeback:"]) << 10,
    })
}

/// Returns the limits of the group that one line of /proc/self/cgroup names, and of the groups that enclose it.
fn groups(mount: &Path, line: &str) -> Option<Vec<MemoryLimit>> {
    let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
    let names = match controllers {
        "" => &V2,
        "memory" => &V1,
        _ => return None,
    };
    Some(Path::new(path).ancestors().filter_map(|path| group(&mount.join(controllers).join(path), names)).collect())
}

fn group(folder: &Path, names: &Names) -> Option<MemoryLimit> {
    let number = |name| read(folder.join(name)).trim().parse::<u64>().ok();
    // Version 1 of control groups writes "no limit" as a number near 2^63.
    let size = number(names.limit).filter(|&limit| limit < 1 << 62)?;
    let stat = read(folder.join("memory.stat"));
    let used = number(names.usage)?.saturating_sub(sum(&stat, names.cache));
    Some(MemoryLimit { size, available: size.saturating_sub(used), unwritten: sum(&stat, names.unwritten) })
}

fn sum(text: &str, names: &[&str]) -> u64 {
    names.iter().filter_map(|name| field(text, name)).sum()
}

/// Returns the number that follows `name` at the start of a line.
pub fn field(text: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| if words.next()? == name { words.next()?.parse().ok() } else { None })
}

/// The kernel gives each of these files in one read, so this asks neither for its size nor for its end.
pub fn read(path: PathBuf) -> String {
    let mut text = [0; 8 << 10];
    let length = fs::File::open(path).and_then(|mut file| file.read(&mut text)).unwrap_or(0);
    String::from_utf8_lossy(&text[..length]).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limits_of(files: &[(&str, &str)]) -> Vec<MemoryLimit> {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            fs::write(root.path().join(path), text).unwrap();
        }
        limits(root.path())
    }

    #[test]
    fn the_machine_goes_by_what_is_available_not_by_what_is_free() {
        let limits =
            limits_of(&[("proc/meminfo", "MemTotal:  8 kB\nMemFree:  1 kB\nMemAvailable:  2 kB\nDirty: 1 kB\n")]);
        assert_eq!(limits, [MemoryLimit { size: 8192, available: 2048, unwritten: 1024 }]);
    }

    #[test]
    fn a_limit_above_our_own_group_counts_and_cached_files_do_not() {
        let limits = limits_of(&[
            ("proc/self/cgroup", "3:cpu:/outer\n0::/outer/inner\n"),
            ("sys/fs/cgroup/outer/inner/memory.max", "max\n"),
            ("sys/fs/cgroup/outer/memory.max", "1000\n"),
            ("sys/fs/cgroup/outer/memory.current", "990\n"),
            (
                "sys/fs/cgroup/outer/memory.stat",
                "shmem 400\ninactive_file 30\nactive_file 20\nfile_dirty 4\nfile_writeback 3\n",
            ),
        ]);
        assert_eq!(limits, [MemoryLimit { size: 1000, available: 60, unwritten: 7 }]);
    }

    #[test]
    fn the_first_version_has_its_own_names() {
        let limits = limits_of(&[
            ("proc/self/cgroup", "4:memory:/job\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("sys/fs/cgroup/memory/memory.usage_in_bytes", "5000\n"),
            ("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "1000\n"),
            ("sys/fs/cgroup/memory/job/memory.usage_in_bytes", "900\n"),
            ("sys/fs/cgroup/memory/job/memory.stat", "inactive_file 1\ntotal_inactive_file 30\ntotal_dirty 9\n"),
        ]);
        assert_eq!(limits, [MemoryLimit { size: 1000, available: 130, unwritten: 9 }]);
    }
}
