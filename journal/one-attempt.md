# Start a task again only once its attempt is given up on

## The problem

Treadle took `max_retries > 0`, which is the default, to mean that a task may run twice at any time. So 2 s of silence
started a backup. [A pause of 4 s counted six tasks as nine](bugs/short-pause-ran-tasks-twice.md), and
[a loser overwrote later output](bugs/losing-attempt-overwrote-later-output.md). Dask's, Modin's and Daft's writers and the `Queue` had each been patched for this, and
users' own code could not be. The runtime cannot see whether a task has effects, so any early backup is a guess.

## The options

Only the last of each table was built.

| When to repeat | Why not |
|---|---|
| After 2 s, as before | Silent wrong answers with default settings. |
| Only after proof of death | A machine that loses power gives no proof, so its tasks would wait for an hour. |
| Have the owner confirm each start, so that queued tasks can leave a silent node | A round trip for each task, and a task that was confirmed still waits. |
| **After 15 s, or after 2 s if the task is declared `idempotent`** | Chosen. |

| What becomes of the loser | Why not |
|---|---|
| It runs to its end, as before | It overwrites later output. |
| It gets `KeyboardInterrupt` | It can catch that, and its handlers may delete what the winner wrote. |
| Its worker is killed | That loses what the worker owns. It is done only to a frozen worker that owns nothing. |
| It holds a lease, as an actor does | A driver's pause of 15 s would stop all its tasks, with nobody to replace them. |
| **It is halted, and its worker hands over** | Chosen. |

## The choice

These are all the paths to a second attempt.

| Path | Default | Idempotent |
|---|---|---|
| A suspect or degraded node | It is asked for what it has not sent to a worker. The rest waits for 15 s of silence. | A backup at once |
| A frozen worker | What it was not sent is queued again. The rest waits 15 s, and keeps its custom resources. | A backup after 2 s |
| A result that is not saved | A backup once the node has held it for 15 s and is degraded | A backup once it is degraded |
| A result with one copy, from a suspect node | Accepted | Refused, and retried |
| A rerun, by the owner or an heir | Every holder is dead or given up on, or its disk has failed for 15 s | Every holder is suspect |
| An owner that has no node | Starts no rerun, since it knows nothing of the holders | Queues reruns |
| A drain, a crash, a kill for memory, no room on any disk | The attempt is dead | The same |
| A generator that has yielded | [A retry beside it after 15 s](bugs/pause-ended-a-generator.md), which counts only if it matches | The same |

A rerun that has not been sent is withdrawn when a copy comes back. A rerun whose result is merely dropped is not a loser.
It runs to its end, since no other attempt would complete a file that it has begun.

A worker reports its tasks' repeats to the driver, which counts them and warns once for each function. The count is an
upper bound, because nobody knows what a lost node had started.

## The cost

The main job at `--size 400` on five nodes, in three alternating runs on a busy machine. Undisturbed it took 0.4 to 0.8 s in all of them.

| A fault that lasts | d757a03a | Default | Idempotent |
|---|---|---|---|
| One node is frozen | 2.5 to 2.7 s | 15.4 to 15.7 s | 2.4 to 2.8 s |
| One node is cut off | 2.5 to 2.7 s | 15.7 to 16.0 s | 2.7 to 2.8 s |

A default rerun has about 5 s before its readers get an error that is not final, where it had 18 s.

## Wrong guesses

- We expected the deadline of 30 s to be untouched. But a backup had been what told a task's waiters that its input was lost,
  when the task's own node fell silent afterwards. Such a task is now blocked while it stays in flight.
- A reader's deadline runs from when a disk failed, and the wait for a rerun ran from when the replica was stored. The early
  rerun had hidden that. Both now run from the disk's failure.
- A halt cannot by itself stop a loser in time. Whatever the task slept or waited for is over when it wakes, so it runs
  before the message is read. Hence the handler of `SIGCONT` in `_worker/waking.py`.
- Two tests used a task's worker as a reader across a long silence. That worker is now stopped, so they use an actor.

## How to measure it again

`python bench/faults.py 'freeze*' 'cut*'` runs each drill with default tasks and with idempotent ones.
