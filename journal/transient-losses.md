# A loss that may pass is not an outcome

**The problem.** A driver was paused for 20 s while tasks read its refs. After 15 s their gets raised `OwnerDiedError`, as
promised. The exception then became each task's outcome, so the job failed although nothing had been lost. The same held for a
queued task, for a call to an actor on a paused node, for a generator whose driver had no node, and for a rerun, which forgot
its lineage when an input was out of reach. At 2f282e7 the driver in `tests/test_transient_losses.py` ends with
`RayTaskError(OwnerDiedError)`.

## The design

Each cause of a loss is final (`OwnerDied`, `NoCopy`, `Freed`) or transient (all others). A transient loss is never recorded, and
`resolve` asserts that. A task that meets one stays pending and is *blocked*: its waiters get the loss, and so do its dependents,
through the watchers that already carry outcomes (`owner/faults/blocked.rs`). A task whose own code raised the loss is *parked*
until its owner sees that the source is back (`owner/attempts/parking.rs`).

Only this design was built (1739f87). These were weighed and dropped:

| Option | Why not |
|---|---|
| Let a `get` inside a task wait in silence | A waiter must be told within 30 s, and the task would keep its process for as long as the fault lasts. |
| Run the task again on a timer | It repeats the task's side effects every few seconds, for ever if a machine has vanished. |
| Let the worker that met the loss say when it is over | Its view is the right one, but it could not retire, and its death would need another rule. |

The owner's view can be better than the worker's, so the parked task also waits out a backoff of 1 s, doubling to 8 s.

## Measured

Five nodes of two CPUs, on a machine with a load of about 120. Single runs, at b958119.

| | Result |
|---|---|
| 3,000 tasks read the driver's puts or call its actor, and the driver is paused for 20 s | right answer in 24.1 s; 38 attempts were told, the last after 15.2 s |
| The same, paused for 60 s | right answer in 63.9 s; 40 attempts were told |
| 50,000 tasks and one that sums them wait for a ref whose owner is paused | all told after 15.2 s; the sum comes 0.5 s after the owner resumes |
| The driver's CPU time while those are blocked | 8 ms in 10 s |

`TREADLE_TEST_PAUSE_S=60 .venv/bin/pytest tests/test_transient_losses.py` checks the same behaviour with fewer tasks.

## What we got wrong

- **A wrapped error can be an outcome.** A child with `max_retries=0` records the transient error for good. Its parent should run
  again, since it will make a new child. But a task that was *given* that ref would run again for ever. So each raised loss has a
  number, and a task that fails twice in a row with the same number fails for good.
- **A task tied to a silent node** first gave its waiters a transient error (1739f87). The simulator's ledger refused that: such a
  task has lost nothing. It now waits with a warning, as a task that no node can run does (25d7715).
- **A process ignored every report of its own silence,** so that a driver that resumes gets no stale error. The simulator found a
  hang in which the report kept being true. The report now takes effect if it is not withdrawn within 5 s.
- **A call behind a blocked call** was given that call's error although its own input was lost too, so the error named the wrong
  object. `test_those_whose_turn_to_read_is_far_off_are_told_in_thirty_seconds` caught it.

## The price

A vanished machine is only silent, so what waits for it never fails for good, and calls queued behind such a call wait too. `cancel`
ends a blocked task at once, and one that nobody holds is dropped after an hour. A caller that *repeats* a call after
`ActorUnavailableError` now runs it twice, because the first is still queued; the message says to get the same ref again.
