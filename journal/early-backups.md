# No early backup is safe by default

## The problem

A task that is not idempotent [waits 15 s to be given up on](one-attempt.md), so one vanished machine costs a job that long. Most maps have no
effects. The idea was to start a backup after 2 s in a worker that the kernel stops at its first write, connection or process, and to accept its result
if it gets to the end. [The kernel can do that](watching-effects.md). It is not enough.

## Why a backup without effects is not safe

A clean backup proves something about its own run, and nothing about the first attempt's.

| What the first attempt has done | The task | What the backup does |
|---|---|---|
| Half of a file | `if not exists(path): make(path)`, then read it | It finds the file, writes nothing, and returns the half. |
| It took another path | `if random() < p: write(path); return True` | It draws again, writes nothing, and returns `False` beside the file. |

We ran both, ten tasks each, and paused each worker for 5 s once it had begun to write. `idempotent=True` gave the early backups. Each was watched by the
kernel, and one that was about to write was held back.

| | Wrong results with no backup | Wrong results from backups that the kernel found free of effects |
|---|---|---|
| Half of a file | 0 of 10 paused | 10 of 10 |
| Another path | 0 of 6 | 4 of 8 |

The first can be closed by stopping the backup at every look at the file system, `stat` included. That shuts out every map that reads its input from a file.
Allowing files that are older than the attempt is a guess: it compares the clocks of two machines through a cache of attributes, and a missing file has no age.

The second cannot be closed. It needs proof that both attempts took one path. But a path may depend on `random`, whose state is in the worker's memory, on
the clock, which is read with no system call, or on a global such as "this worker has written its header". The kernel sees none of those. And the loser is not
only mixed with the winner: it is halted in the middle of its write, after a pause that today does no harm at all.

## What would be safe

The proof has to be about the *first* attempt. Neither of these was built.

| Design | Why it is not the default |
|---|---|
| Every attempt is held at its first effect until its owner permits it. The owner backs up only attempts that have no permit, and then gives a permit to just one. Reading files is then safe too. | Every worker of every job needs the filter. That breaks `sudo` in tasks, and lets a signal interrupt `mkdir` (7 calls of 20,000 under a timer). Every writer pays a round trip, and stalls while its driver is silent. Programs that work today would fail with no fault at all. |
| Functions that have seemed pure run in separate workers with the filter. At its first effect the attempt is dropped, and runs again in an ordinary worker. | Each job needs a second set of workers, with their imports and caches, on machines of 4 GiB. A function's first wave is unprotected, and a task that writes after an hour runs twice. |

Both also leave one effect unseen. A task may add to a buffer in its worker, which a later task or an exit hook flushes. If the first attempt has ended behind a
partition, its worker and the backup's both have the row. So a worker would also have to ask about all its unacknowledged attempts before any later effect.

As an option, the first design would serve only jobs whose authors cannot say which functions are idempotent, and would still need them to vouch for the above.

## The choice

The rule stays: no repeat before 15 s, unless the task is declared idempotent. Both checkers' rules on repeats are unchanged.
These are three runs each of the main job at `--size 400` on five nodes, on four cores of a busy machine. Undisturbed it took 0.6 to 1.0 s.

| What one node's silence adds | Default | Idempotent |
|---|---|---|
| It is frozen | 14.6 to 15.2 s | 2.0 to 2.2 s |
| It is cut off | 15.0 to 15.1 s | 2.0 to 2.2 s |

## Wrong guesses

- We thought that the hard part was to stop the backup in time. That is the easy part, and it confines the wrong attempt.

## How to measure it again

`python bench/faults.py freeze freeze-idempotent cut cut-idempotent --size 400 --nodes 5 --repeats 3`
