# Each job has its own copy of its files

## The problem

A node unpacked each archive once, under its digest, and a machine built each environment once. Every job with the same digest was given
that same folder. So [one job's write changed what the next one read](bugs/job-read-another-jobs-files.md), with no error. The manual said
"do not write to that copy", but the job that suffered was not the one that had written.

## The options

| Option | Result |
|---|---|
| Read-only permissions | Root ignores them, and tasks in containers usually are root. |
| A read-only or overlay mount for each worker | It needs a mount namespace, which most containers refuse. |
| Hard links to one cached original | A write in place goes through the link. |
| Verify the shared copy before a job uses it | It protects the next job, but not one that is running beside the writer. |
| Keep the archive on the node, and unpack it for each job | Safe. It saves only the fetch, and the driver has just sent the archive to two nodes anyway. Not built. |
| **Unpack, and copy the environment, for each job** | Chosen. A copy's name begins with its job's id, so no rule is needed about who may use it. |

The environment is still built once for a machine, and no task ever runs in that original.

## What it costs

Seconds from the first `.remote()` of a job to its result, on one node, in three runs of four jobs each, the two versions in turn. The machine was busy.
Bytecode was compiled beforehand in both versions.

| | 0.1.0, first job | Now | 0.1.0, later jobs | Now |
|---|---|---|---|---|
| A `working_dir` of 2,000 files and 20 MB | 0.36 to 0.39 | 0.31 to 0.34 | 0.02 to 0.03 | 0.20 to 0.48 |
| `pip: [pandas]`, 158 MB in 6,400 entries, with its import | 1.6 to 2.5 | 2.9 to 3.2 | 0.33 to 0.50 | 0.75 to 1.28 |

The copy grows with the environment, so one of several gigabytes costs each job that much time and disk on each node. That was not measured.

## What went wrong on the way

- The first version made later jobs with pandas take 2.3 to 2.4 s. The copy was not the cause. Python had written its bytecode into the shared environment at the first
  import, and now each job compiled pandas again. So uv compiles it as part of the build.
- A copy for each job did not close the hole. Local packages were built from the job's own copy, which its tasks could already have changed, and the result was
  cached under the digest of the archive as sent. Builds now get a copy of their own. That also keeps their `build` folders from
  [counting as the job's output](job-endings.md).
