# A node deletes only what it has unpacked

## The problem

A job's copy of its folder was deleted whole, and [a watch](job-endings.md) failed the job if it had written there. So each write that the watch
missed was a silent loss: a daemon thread's after its node's last result, one through a child's mapping, one on another cluster, and one nine folders up.
Even a write that was seen was destroyed, perhaps after hours of work.

## The options

| Option | Result |
|---|---|
| Extend the watch (b26e5de2) | Each extension left a later moment or another way to write. |
| A read-only copy | Root writes through it, and scratch files are legitimate. |
| Keep the whole copy if the job wrote there | It leaks up to 256 MiB for a log, and still rests on seeing the write. |
| Move the files to the node's current folder | That is `/` under systemd, and often another disk, where a move is a copy that can fail halfway. |
| **Unlink what is proved to be ours, `rmdir`, and rename the rest on its own disk** | Chosen. Doubt keeps a file. |

The watch stays as it is, since a job whose result is on some node should still not succeed. It now decides only a status.

- **Every file is read before it is unlinked.** On a tmpfs a write through a mapping changes no time. The hash has 20 bits, in the file's time, and a file system
  that keeps whole seconds has none. There, and once in a million, a change that restores both size and time would be missed.
  Such a file system is known by the inode's own time. Going by the file's time lost a rewrite that `touch -d` had given its old second.
- **`--discard-files` is a file in the enclosure.** A flag in the job's record would not reach another cluster, or the node that clears up after a crash.
- **A job's end waits only for the reading.** A copy with nothing to keep is removed afterwards, as before.
- **Nothing limits the kept bytes,** since any limit would delete. They are on the spill folder's disk, whose free space the node measures.
- **Tune's and Train's working folders are kept too,** as Ray keeps them. They fail no job.

From a submitted job's last line to its status, in seconds, in three runs on a machine with a load of 160:

| `--working-dir` | b26e5de2 | Now |
|---|---|---|
| 10 files | 0.21 to 0.23 | 0.15 to 0.18 |
| 10,000 files of 20 KB | 0.50 to 0.65 | 0.59 to 0.67 |

## An ignored file that is too large to send

A task's `test -e` is told that such a file is missing. No stand-in does better:

| Stand-in | Why not |
|---|---|
| A link to an impossible name (kept) | Libraries raise, but a shell hides the error. |
| A socket or a folder | `test -e` is true, but `test -f` and `Path.is_file` are false, and readers of a folder skip it in silence. |
| A sparse file with mode 0 | Root reads zeros. |
| Refuse the job, or send the file whatever its size | An ignore file is the documented way to keep large data out of an archive. A job whose driver alone reads a download would fail, or fill each node. |

The answer is true of the task's machine, and is what the user's ignore file asked for. Ray 2.61.0 gives the same: with `cache/` ignored and a file of 300 MiB
in it, a task got status 1 from `test -e` and `False` from `os.path.exists`, with no warning.
