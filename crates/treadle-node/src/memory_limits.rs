//! How much memory there is: the machine's, and that of each control group that we are in. A container, a systemd unit
//! or a Slurm job is killed at its own limit, however much the machine has left.

use std::fs;
use std::path::{Path, PathBuf};

const LEAST_AVAILABLE_PERCENT: u64 = 10;

/// In bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Pool {
    size: u64,
    available: u64,
}

/// What one version of control groups calls things.
#[derive(Debug)]
struct Names {
    limit: &'static str,
    usage: &'static str,
    /// In `memory.stat`: cached files, which count as used but which the kernel drops before it kills.
    cache: [&'static str; 2],
}

const V1: Names = Names {
    limit: "memory.limit_in_bytes",
    usage: "memory.usage_in_bytes",
    cache: ["total_active_file", "total_inactive_file"],
};
const V2: Names = Names { limit: "memory.max", usage: "memory.current", cache: ["active_file", "inactive_file"] };

/// In bytes.
pub fn tightest() -> u64 {
    let system = rustix::system::sysinfo();
    pools(Path::new("/")).iter().map(|pool| pool.size).fold(system.totalram * u64::from(system.mem_unit), u64::min)
}

pub fn any_is_near() -> bool {
    pools(Path::new("/")).iter().any(|pool| pool.available < pool.size / 100 * LEAST_AVAILABLE_PERCENT)
}

fn pools(root: &Path) -> Vec<Pool> {
    let lines = read(root.join("proc/self/cgroup"));
    let groups = lines.lines().filter_map(|line| groups(&root.join("sys/fs/cgroup"), line)).flatten();
    machine(&read(root.join("proc/meminfo"))).into_iter().chain(groups).collect()
}

fn machine(meminfo: &str) -> Option<Pool> {
    Some(Pool { size: field(meminfo, "MemTotal:")? << 10, available: field(meminfo, "MemAvailable:")? << 10 })
}

/// The group that one line of /proc/self/cgroup names, and those above it, as far as they have limits.
fn groups(mount: &Path, line: &str) -> Option<Vec<Pool>> {
    let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
    let names = match controllers {
        "" => &V2,
        "memory" => &V1,
        _ => return None,
    };
    Some(Path::new(path).ancestors().filter_map(|path| group(&mount.join(controllers).join(path), names)).collect())
}

fn group(folder: &Path, names: &Names) -> Option<Pool> {
    let number = |name| read(folder.join(name)).trim().parse::<u64>().ok();
    // The first version writes "no limit" as a number near 2^63.
    let size = number(names.limit).filter(|&limit| limit < 1 << 62)?;
    let stat = read(folder.join("memory.stat"));
    let cache: u64 = names.cache.iter().filter_map(|name| field(&stat, name)).sum();
    Some(Pool { size, available: size.saturating_sub(number(names.usage)?.saturating_sub(cache)) })
}

fn field(text: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| if words.next()? == name { words.next()?.parse().ok() } else { None })
}

fn read(path: PathBuf) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pools_of(files: &[(&str, &str)]) -> Vec<Pool> {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            fs::write(root.path().join(path), text).unwrap();
        }
        pools(root.path())
    }

    #[test]
    fn the_machine_goes_by_what_is_available_not_by_what_is_free() {
        let pools = pools_of(&[("proc/meminfo", "MemTotal:  8 kB\nMemFree:  1 kB\nMemAvailable:  2 kB\n")]);
        assert_eq!(pools, [Pool { size: 8192, available: 2048 }]);
    }

    #[test]
    fn a_limit_above_our_own_group_counts_and_cached_files_do_not() {
        let pools = pools_of(&[
            ("proc/self/cgroup", "3:cpu:/outer\n0::/outer/inner\n"),
            ("sys/fs/cgroup/outer/inner/memory.max", "max\n"),
            ("sys/fs/cgroup/outer/memory.max", "1000\n"),
            ("sys/fs/cgroup/outer/memory.current", "990\n"),
            ("sys/fs/cgroup/outer/memory.stat", "shmem 400\ninactive_file 30\nactive_file 20\n"),
        ]);
        assert_eq!(pools, [Pool { size: 1000, available: 60 }]);
    }

    #[test]
    fn the_first_version_has_its_own_names() {
        let pools = pools_of(&[
            ("proc/self/cgroup", "4:memory:/job\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("sys/fs/cgroup/memory/memory.usage_in_bytes", "5000\n"),
            ("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "1000\n"),
            ("sys/fs/cgroup/memory/job/memory.usage_in_bytes", "900\n"),
            ("sys/fs/cgroup/memory/job/memory.stat", "inactive_file 1\ntotal_inactive_file 30\n"),
        ]);
        assert_eq!(pools, [Pool { size: 1000, available: 130 }]);
    }
}
