# A tester's attempts on resumed runs, submitting once, and the profile

These ran on real processes at `bccaeacd`, on one busy machine with up to seven nodes. The random scripts, the libraries and the profile ran after the fixes.

## What broke

| Finding | Outcome |
|---|---|
| [A reader of a file that the run had written again was adopted](../bugs/resume-kept-a-reader-of-a-rewritten-file.md) | Fixed, except for listings and files with old times |
| [A change to a module that only workers find was missed](../bugs/resume-missed-a-module-that-only-workers-find.md), in four forms | Fixed |
| [A package installed again under its version was missed](../bugs/resume-missed-a-reinstalled-package.md) | Fixed, except for edits by hand |
| [The job's folder was not in the key](../bugs/resume-ignored-the-jobs-folder.md) | Fixed |
| [A retry that skipped its write was adopted](../bugs/resume-adopted-a-retry-that-skipped-its-write.md) | Fixed |
| [An id could not name its run](../bugs/id-of-a-job-could-not-name-its-run.md) | Fixed |
| [A hot key beside a shared input was denied](../bugs/profile-denied-a-hot-key-beside-a-shared-input.md) | The sentence is true now |
| With `--retries`, a command that runs two drivers at once stops itself | The manual says so |

The first five gave wrong answers in silence.

## What held

- About 100 pairs of calls that differ slightly: in a type, a shape, a schema, the order of a dict, the grouping of refs, a stream, a keyword, a default, a closure or a class. None was taken for the other.
- Writes by pyarrow, Polars, SQLite, a mapping, a thread, a child, a background job, `O_TMPFILE` and a result's own reducer were all seen.
- 40 random scripts of three lives each, with unseeded draws, dropped refs, actors, generators, subtasks and streams. Half also lost the first driver's node. None saw a mixture
  or hung. One life ended with `ResumeError`, and the next was clean.
- `tables.py` with three libraries, `treadle.tables` with random maps, and Dask's frames and arrays resumed with right answers.
- 16 ways to end, among them `sys.exit(1)`, `os._exit`, SIGINT, SIGTERM and a forked child's exit. A script that calls `shutdown()` and fails afterwards is forgotten, as the manual says.
  No part was left in a store after a success or a stop.
- Pools of `multiprocessing`, a terminal, `unshare`, a node of its own and 70 threads that open files all work in a watched worker.
- Nine submits at once with one id, in eight rounds, two of them while a node joined, each ran once. So did a job that was stopped or signalled between two lives, and one whose node died as it succeeded.
  SIGTERM at 15 moments in the first 60 ms of `submit --stop-on-signal` left nothing running.
- The profile named a hot key in a stream and in merged tables, and a slow node. It blamed nothing for cold imports or a log-normal spread.

Other users, expiry, partitions, a paused earlier driver and GPUs were not tried beyond the existing tests.

## Changed tests

None is weaker. `conftest.py` also clears `TREADLE_RESUME`, and the tests of the dashboard and the history only gained cases. The manual had counted a file that the script writes, and a module
with a computed name, as outside inputs. That was a narrower promise, and both exceptions are gone.

## What a name costs after the fixes

`shuffle.py --size 1500 --mean-bytes 128 --defer-check` ran on four nodes and four cores at a load of 57, six times each in turn. Unnamed it took 1.82 to 2.33 s, with a median of 1.98.
Named it took 1.69 to 2.58 s, with a median of 2.04.
