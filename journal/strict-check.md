# Make the black-box check able to fail

## The problem

An independent audit of 2f282e7 found single faults that lost saved data or hung a job, while
[the black-box check](../check/PROMISES.md) reported nothing. An *excuse* is a rule by which that check accepts an
error. The check held Treadle to its documents, and the documents had been narrowed to fit each failure. Any two faults
within 30 s excused the loss of a `put`, even a healed partition of 1 s and one kill, and the last clean run used that
excuse 468 times. Any fault of a reader, an owner or a driver excused any error. Any later fault started the 30 s again.

## The options

Only one design was built (aa92d32). A damaged replica is due for repair from when the damage is detected, which the
clients' history cannot show. So the fault injector undoes the damage after 6 s. The alternative, searching the spill
files for each object's bytes, was not tried.

## The choice

- The excuses are the exceptions that [the promises](../docs/promises.md) list, and nothing else. The report counts each
  under the name of its clause.
- An error that is not final is allowed only from 10 s into a fault until 5 s after it. A driver reads again whatever it
  was told is lost.
- A fault that destroys copies waits until the last one is repaired, and other faults are injected meanwhile. Two
  machines die together only at the start of a run, when there is no earlier loss to hide.
- The schedule of faults gained packet loss, reset and forwarded links, a machine of three nodes, failing reads, paused
  drivers and rolling restarts.

### It fails on 2f282e7

Seeds 1 to 3, for 420 s each, injected 78 faults under 520,000 requests. Of 21 faults that destroyed copies, 3 came so
soon after another that they could excuse the loss of every replica, and that excuse was used 49 times. These rules
fired:

| Rule | Findings | What the histories show |
|---|---|---|
| `no_needless_error` | 28,012 | About 27,400 follow from four jobs that never recovered after their driver's link closed: three behind the forwarder, and one that was reset and could not call for 20 s. About 550 are refs that a task returned and that died with its worker. |
| `nothing_stays_lost` | 26,371 | The same objects, read again after the heal. |
| `failures_have_a_cause` | 113 | A task met a lost error while its driver was paused or cut off, and that became its outcome. Later reads of one task count again. |
| `thirty_seconds` | 7 | Waiters hung for up to 41 s while one machine lost its large packets. |
| `healthy_nodes_stay`, `everything_recovers`, `backlog_is_bounded` | 11, 4, 56 | All in the four jobs above. |

A job that has ended goes on failing, so those counts measure time more than bugs. Runs of about a minute with one kind
of fault each separate the causes. Each also lost returned refs, since timeouts kill workers in every run.

| `--only` | What else it found |
|---|---|
| `freeze-workers` | 7 waiters hung until the workers thawed, 38 s later. |
| `kill-unattended` | Nobody repaired a paused driver's objects, so two kills 36 s apart lost some for good. Tasks that read its refs or called its actor failed for good. |
| `read-errors` | 10 only copies were deleted because a read failed for a few seconds. |
| `drain` | A task with one retry failed with `NodeDiedError` after two drains. |
| `rolling-restart` | The forwarded driver's job ended when its node restarted. |
| `power`, `lose-random` | Nothing else. |

**What it did not show.** A rolling restart lost no copies, since this load is small and the links are fast, so the old
repair was in time. The remote driver left a machine of three nodes that was powered off. Random loss was slow but broke
no rule, since no rule limits what a fault costs below 30 s. Tests of their own cover those three.

### On the new code

At af06759, 74 faults lost no data and gave 16 findings, all around packet loss. Twelve were errors that came up to 13 s
after the heal. Four were reads that hung for 38 s, by a driver whose own machine lost large packets. At 30bf05e the
same seeds injected 86 faults and gave none. At aa648f2, seeds 4 to 6 injected 91 faults and gave none. The excuse for
the loss of every replica was used 18 and 39 times in those two runs, all after the double kill at the start.

## Wrong guesses

We took each of these findings for the check's own mistake.

- Failing every read of a disk also kept new workers from reading the key, and an actor died as it started. The promises
  allow an actor to die with its process, so the fault now hits only spilled files.
- A task's one retry went to another node of the machine that had just been killed. That was Treadle's fault after all,
  and [is fixed](unlisted-excuses.md).
- `get` names the actor, and not the ref, when an actor is out of reach. Only `wait` has to name refs.
- A running task that is partitioned from an actor, or calls a frozen one, passes that on to its waiters. The rules had
  counted only the reader and the owner.

One mistake hid errors instead. Pids are reused within minutes on a busy machine, so a driver was taken for a dead
actor, and the excuse for a dead owner was used 224 times where 80 was right. The count for each excuse is what showed
it.

## Measuring it again

```sh
make check-promises
PYTHONPATH=tests python -m check run --seconds 60 --only freeze-workers
```

For 2f282e7, run the same commands from this checkout with the Python of a checkout that has that commit built. The
machine had 32 cores and other work on it, with a load average of 40 to 400.
