# A job ends with its last process, and nothing of it is destroyed in silence

## The problem

A submitted job could have status 0 although Treadle had killed its work or deleted its output. The runner ended whatever a command left
running, and tried to spare what mattered by rebuilding the shell's pipelines from `/proc`. That took 145 lines, with an exception for the
name `sleep`. Four rounds of fixes ([1](bugs/submitted-job-kills-its-filters.md), [2](bugs/submitted-job-still-ends-some-filters.md),
[3](bugs/background-pipeline-committed-a-part.md), [4](bugs/submitted-job-succeeded-with-work-undone.md)) left two losses and
[a wait of ten minutes](bugs/here-document-keeps-its-job.md). No fifth could work: `(sleep 8; echo done > out) &` and an idle server show the same state.

## Processes

| Option | What happens to a late filter | What happens to a forgotten server |
|---|---|---|
| Guess from `/proc` | Usually spared, and sometimes lost in silence | Ended after 3 s, or after ten minutes |
| End everything, and fail the job | Lost, loudly. `report > >(gzip)` fails by a race | The job fails |
| **Wait for everything** | It finishes | The job runs until someone stops it, and says why after 3 s |

Waiting is the only one that destroys nothing, and its bad case is visible. `--kill-leftovers` asks for the other behaviour.

Two things followed that were not foreseen.

- The notice cannot go in the job's output, which is promised byte for byte: a job that succeeds after four seconds would have had a line of English in
  its gzip stream. So the runner's standard error became a channel for notices, which `submit` prints on its own standard error. A notice that
  begins with `error: ` fails the job and becomes its error in the history.
- Treadle leaves a process of its own. While other machines are silent, a driver starts `treadle last-report`, which tries for an hour. A submitted
  job would have waited for it, so its drivers start none. The job's outcome is its command's anyway.

## Files

These files were deleted up to b26e5de2, and are now [kept](kept-files.md).

| Option | Why not |
|---|---|
| Keep the folder if the job wrote in it | Every job with a log file would leak a copy of up to 256 MiB, on a node that its user may not be able to reach. |
| Make the copy read-only | Root ignores that, and scratch files are legitimate. |
| Compare with the archive | It reads every file again, and needs the archive at the end. |
| Compare with a listing made after unpacking | The kernel's file times advance only once a tick, so a quick rewrite of the same size is missed. |
| One fixed date for all unpacked files | Built first. It missed `gzip data`, which gives its output the date of its input. |
| **A fixed day, and a time that follows from the file's size** | Chosen. Any other time means a write, and whoever looks needs no listing. |

The list of exceptions is `__pycache__`, which is never shipped either. A name in `.gitignore` is not one, because that is just where results go.
